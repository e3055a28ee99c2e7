//! Bodies of the `/v1/reports` routes, and the validation of a report.

mod device_forms;
mod expiry;
mod roles;

use std::str::FromStr;

use jiff::Timestamp;
use nilhaven_identifier::{NormalizedIdentifier, Rules};
use serde::{Deserialize, Serialize};

use self::expiry::{deserialize_expiry, is_zero_time};
use crate::limits::{MAX_CONFIRMATION_LEAD_HOURS, MAX_ID_CHARACTERS, MAX_REPORT_IDENTIFIERS};
use crate::revision::{
    FIRST_REVISION, deserialize_revision, get_first_revision, is_first_revision, validate_level,
    validate_revision,
};
use crate::{FieldError, Identifier, Role, normalize_identifiers};

/// The kind of fraud. The order of the variants is part of the disk format: only append.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Category {
    /// An account that receives and forwards the proceeds of fraud.
    MuleAccount,
    /// The victim was deceived into sending the payment.
    AuthorizedPushPayment,
    /// A third party took control of a genuine account.
    AccountTakeover,
    /// A stolen or synthetic identity was used.
    IdentityFraud,
    /// A card or its details were used without authorization.
    CardFraud,
    /// The account holder committed the fraud in their own name.
    FirstParty,
    /// Any other fraud.
    Other,
}

impl Category {
    /// All categories, in index order.
    pub const ALL: [Self; 7] = [
        Self::MuleAccount,
        Self::AuthorizedPushPayment,
        Self::AccountTakeover,
        Self::IdentityFraud,
        Self::CardFraud,
        Self::FirstParty,
        Self::Other,
    ];

    /// Returns the stable index of the category in [`Self::ALL`].
    pub fn to_index(self) -> u8 {
        self as u8
    }

    /// Inverts [`Self::to_index`].
    pub fn from_index(index: u8) -> Option<Self> {
        Self::ALL.get(usize::from(index)).copied()
    }

    /// Returns the category as it appears in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::MuleAccount => "mule_account",
            Self::AuthorizedPushPayment => "authorized_push_payment",
            Self::AccountTakeover => "account_takeover",
            Self::IdentityFraud => "identity_fraud",
            Self::CardFraud => "card_fraud",
            Self::FirstParty => "first_party",
            Self::Other => "other",
        }
    }
}

impl std::fmt::Display for Category {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// The error of parsing a [`Category`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("unknown category, expected one of {}", Category::ALL.map(Category::as_str).join(", "))]
pub struct UnknownCategory;

impl FromStr for Category {
    type Err = UnknownCategory;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::ALL
            .into_iter()
            .find(|category| category.as_str() == name)
            .ok_or(UnknownCategory)
    }
}

/// A fraud report as a client sends it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportRequest {
    /// The client's own reference, unique within the member. Retries must repeat it.
    pub report_id: String,
    /// The identifiers involved in the fraud.
    #[serde(with = "roles")]
    pub identifiers: Vec<Identifier>,
    /// The kind of fraud.
    pub category: Category,
    /// When the fraud was confirmed.
    pub confirmed_at: Timestamp,
    /// The loss, in minor units of `currency`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub amount_minor: Option<u64>,
    /// ISO 4217 code; present exactly when `amount_minor` is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub currency: Option<String>,
    /// When the report stops counting. A zero date, such as 0001-01-01, means never.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "deserialize_expiry")]
    pub expires_at: Option<Timestamp>,
    /// The report's own level, from 1 to 4. Without one, the member's scorer reads the report.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub level: Option<u8>,
    /// [`FIRST_REVISION`] in a save. Only a higher revision replaces a saved one.
    #[serde(
        default = "get_first_revision",
        skip_serializing_if = "is_first_revision"
    )]
    #[serde(deserialize_with = "deserialize_revision")]
    pub revision: u64,
}

/// A report in canonical form: two spellings of one report give equal values.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidReport {
    /// The client's own reference.
    pub report_id: String,
    /// The identifiers that the report flags, sorted by their bytes, without duplicates.
    pub identifiers: Vec<NormalizedIdentifier>,
    /// The kind of fraud.
    pub category: Category,
    /// Unix time of the confirmation; not negative.
    pub confirmed_at_ms: i64,
    /// The loss, in minor units of `currency`.
    pub amount_minor: Option<u64>,
    /// Three upper-case letters; present exactly when `amount_minor` is.
    pub currency: Option<String>,
    /// Unix time of the expiry; after `confirmed_at_ms`.
    pub expires_at_ms: Option<i64>,
    /// The report's own level, from 1 to 4.
    pub level: Option<u8>,
    /// At least [`FIRST_REVISION`].
    pub revision: u64,
    /// Identifiers that flag nothing, sorted like `identifiers`.
    pub victims: Vec<NormalizedIdentifier>,
}

impl ReportRequest {
    /// Checks every field and returns the canonical form.
    pub fn validate(&self) -> Result<ValidReport, FieldError> {
        self.validate_under(Rules::Current)
    }

    /// Like [`Self::validate`], with the identifiers normalized under `rules`.
    pub fn validate_under(&self, rules: Rules) -> Result<ValidReport, FieldError> {
        let normalized = normalize_identifiers(&self.identifiers, MAX_REPORT_IDENTIFIERS, rules)?;
        let (mut suspects, mut victims) = (Vec::new(), Vec::new());
        for (identifier, normalized) in self.identifiers.iter().zip(normalized) {
            match identifier.role {
                Role::Suspect => suspects.push(normalized),
                Role::Victim => victims.push(normalized),
            }
        }
        let mut report = self.validate_with(suspects)?;
        report.set_victims(victims)?;
        Ok(report)
    }

    /// Like [`Self::validate`], with `identifiers` instead of the request's. Their count is unchecked.
    pub fn validate_with(
        &self,
        mut identifiers: Vec<NormalizedIdentifier>,
    ) -> Result<ValidReport, FieldError> {
        validate_report_id(&self.report_id)?;
        identifiers.sort_unstable_by(|left, right| left.as_bytes().cmp(right.as_bytes()));
        identifiers.dedup();
        let confirmed_at_ms = self.confirmed_at.as_millisecond();
        if confirmed_at_ms < 0 {
            return Err(FieldError::new(
                "confirmed_at",
                "must not be before 1970-01-01",
            ));
        }
        let expires_at_ms = (self.expires_at)
            .filter(|&time| time > self.confirmed_at || !is_zero_time(time))
            .map(Timestamp::as_millisecond);
        if expires_at_ms.is_some_and(|expires_at_ms| expires_at_ms <= confirmed_at_ms) {
            return Err(FieldError::new("expires_at", "must be after confirmed_at"));
        }
        Ok(ValidReport {
            report_id: self.report_id.clone(),
            identifiers,
            category: self.category,
            confirmed_at_ms,
            amount_minor: self.amount_minor,
            currency: validate_currency(self.amount_minor, self.currency.as_deref())?,
            expires_at_ms,
            level: validate_level(self.level)?,
            revision: validate_revision(self.revision)?,
            victims: Vec::new(),
        })
    }
}

/// Returns `currency` in upper case. It must be present exactly when `amount_minor` is.
pub(crate) fn validate_currency(
    amount_minor: Option<u64>,
    currency: Option<&str>,
) -> Result<Option<String>, FieldError> {
    match (amount_minor, currency) {
        (None, None) => Ok(None),
        (Some(_), None) => Err(FieldError::new("currency", "is required with amount_minor")),
        (None, Some(_)) => Err(FieldError::new("amount_minor", "is required with currency")),
        (Some(_), Some(code))
            if code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_alphabetic()) =>
        {
            Ok(Some(code.to_ascii_uppercase()))
        }
        _ => Err(FieldError::new(
            "currency",
            "expected a three-letter ISO 4217 code",
        )),
    }
}

impl ValidReport {
    /// Sorts and sets `victims`. Fails if the report flags one of them.
    pub fn set_victims(
        &mut self,
        mut victims: Vec<NormalizedIdentifier>,
    ) -> Result<(), FieldError> {
        if victims
            .iter()
            .any(|victim| self.identifiers.contains(victim))
        {
            return Err(FieldError::new(
                "identifiers",
                "one identifier occurs both with and without the role victim",
            ));
        }
        victims.sort_unstable_by(|left, right| left.as_bytes().cmp(right.as_bytes()));
        victims.dedup();
        self.victims = victims;
        Ok(())
    }

    /// Returns the flagged identifiers, and then the victims'.
    pub fn iter_all_identifiers(&self) -> impl Iterator<Item = &NormalizedIdentifier> {
        self.identifiers.iter().chain(&self.victims)
    }

    /// Rejects a `confirmed_at` that is too far after `now_unix_ms` for clock skew or a wrong time
    /// zone to explain. Such a report would count as the newest one until that date.
    ///
    /// It is not part of [`ReportRequest::validate`], whose result must not depend on a clock.
    pub fn check_confirmation_time(&self, now_unix_ms: i64) -> Result<(), FieldError> {
        let lead_ms = self.confirmed_at_ms.saturating_sub(now_unix_ms);
        if lead_ms > MAX_CONFIRMATION_LEAD_HOURS * 3_600_000 {
            let cause =
                format!("must not be more than {MAX_CONFIRMATION_LEAD_HOURS} hours in the future");
            return Err(FieldError::new("confirmed_at", cause));
        }
        Ok(())
    }
}

impl From<ValidReport> for ReportRequest {
    /// Returns a request that validates to `report` again.
    fn from(report: ValidReport) -> Self {
        // `validate` only produces times within the range of `Timestamp`.
        let to_timestamp = |unix_ms| Timestamp::from_millisecond(unix_ms).unwrap_or(Timestamp::MAX);
        let suspects = report
            .identifiers
            .iter()
            .map(|identifier| (identifier, Role::Suspect));
        let victims = report
            .victims
            .iter()
            .map(|identifier| (identifier, Role::Victim));
        Self {
            report_id: report.report_id,
            identifiers: suspects
                .chain(victims)
                .map(|(identifier, role)| {
                    Identifier::new(identifier.identifier_type(), identifier.value())
                        .with_role(role)
                })
                .collect(),
            category: report.category,
            confirmed_at: to_timestamp(report.confirmed_at_ms),
            amount_minor: report.amount_minor,
            currency: report.currency,
            expires_at: report.expires_at_ms.map(to_timestamp),
            level: report.level,
            revision: report.revision,
        }
    }
}

/// Checks that `report_id` is within the length limit and usable as a URL path segment.
pub fn validate_report_id(report_id: &str) -> Result<(), FieldError> {
    let length = report_id.chars().count();
    let cause = if !(1..=MAX_ID_CHARACTERS).contains(&length) {
        format!("expected 1 to {MAX_ID_CHARACTERS} characters, found {length}")
    } else if report_id.chars().any(char::is_control) {
        "must not contain control characters".to_owned()
    } else if matches!(report_id, "." | "..") {
        "must not be \".\" or \"..\", which a URL path cannot address".to_owned()
    } else {
        return Ok(());
    };
    Err(FieldError::new("report_id", cause))
}

/// What a write did to a report. The order of the variants is part of the store's wire format: only
/// append.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReportOutcome {
    /// The report is now saved.
    Created,
    /// The report was saved before, with the same content.
    Duplicate,
    /// The ID belongs to a report with other content, which is unchanged.
    Conflict,
    /// The ID is retracted, and the report does not count.
    Retracted,
    /// A higher revision has replaced the saved one.
    Amended,
    /// A change names an ID that has no report.
    NotFound,
}

impl ReportOutcome {
    /// All outcomes, in declaration order.
    pub const ALL: [Self; 6] = [
        Self::Created,
        Self::Duplicate,
        Self::Conflict,
        Self::Retracted,
        Self::Amended,
        Self::NotFound,
    ];

    /// Returns the outcome as it appears in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Created => "created",
            Self::Duplicate => "duplicate",
            Self::Conflict => "conflict",
            Self::Retracted => "retracted",
            Self::Amended => "amended",
            Self::NotFound => "not_found",
        }
    }
}

/// The answer to saving or retracting one report.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportReceipt {
    /// The ID from the request.
    pub report_id: String,
    /// What the write did.
    pub outcome: ReportOutcome,
}

/// The quota to which the tokenization of reports is charged.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Allowance {
    /// The quota shared with queries.
    #[default]
    Live,
    /// The quota for bulk loading, which yields to live traffic.
    Import,
}

/// Body of `POST /v1/reports/batch`. If one report is invalid, none is saved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportBatchRequest {
    /// The reports, within the batch limits of [`crate::limits`].
    pub reports: Vec<ReportRequest>,
    /// The quota to charge.
    #[serde(default, deserialize_with = "crate::deserialize_or_default")]
    pub allowance: Allowance,
    /// Whether the reports come from a backup, and may have identifiers that only an earlier
    /// release accepted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[serde(deserialize_with = "crate::deserialize_or_default")]
    pub restore: bool,
    /// With `restore`, the [`ReportPage::token_proofs`] of the reports. A proven token needs no OPRF.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "crate::deserialize_or_default")]
    pub token_proofs: Vec<String>,
    /// With `restore`, the backup of which this is a part. Verdicts omit the member from the first changed report
    /// until `POST /v1/restore-completions` names that backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial: Option<crate::BackupVersion>,
}

/// The answer to `POST /v1/reports/batch`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportBatchResponse {
    /// One receipt per report, in the order of the request.
    pub results: Vec<ReportReceipt>,
}

/// Whether a saved report counts. The order of the variants is part of the disk format: only append.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReportState {
    /// It counts.
    Live,
    /// It was retracted.
    Retracted,
    /// Its `expires_at` has passed, or it is older than the manifest's `max_report_age_days`.
    Expired,
    /// It would be live, but disputes suspend every identifier that it flags. No record stores this.
    Suspended,
}

/// A saved report. In JSON the fields of `report` are at the top level, beside `state`.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct ReportRecord {
    /// The content, with identifiers in normalized spelling.
    #[serde(flatten)]
    pub report: ReportRequest,
    /// Whether the report counts.
    pub state: ReportState,
    /// The token of each identifier but the victims', which come last, in hex. A scoring service finds
    /// its own records by them.
    #[serde(default)]
    pub tokens: Vec<String>,
    /// The scoring service's last level for each of `tokens`, or 0. Empty if it has given none.
    #[serde(default)]
    pub service_levels: Vec<u8>,
    /// The identifiers for which the report does not count, because a dispute suspends them.
    #[serde(default)]
    pub suspended_identifiers: Vec<Identifier>,
}

/// Unlike a request, a record also states the first revision.
impl Serialize for ReportRecord {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Fields<'a> {
            #[serde(flatten)]
            report: &'a ReportRequest,
            #[serde(skip_serializing_if = "Option::is_none")]
            revision: Option<u64>,
            state: ReportState,
            #[serde(skip_serializing_if = "<[_]>::is_empty")]
            tokens: &'a [String],
            #[serde(skip_serializing_if = "<[_]>::is_empty")]
            service_levels: &'a [u8],
            #[serde(skip_serializing_if = "<[_]>::is_empty")]
            suspended_identifiers: &'a [Identifier],
        }
        let fields = Fields {
            report: &self.report,
            revision: (self.report.revision == FIRST_REVISION).then_some(FIRST_REVISION),
            state: self.state,
            tokens: &self.tokens,
            service_levels: &self.service_levels,
            suspended_identifiers: &self.suspended_identifiers,
        };
        fields.serialize(serializer)
    }
}

/// One page of an export or a search, ordered by report ID.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportPage {
    /// The live and expired reports of this page.
    pub reports: Vec<ReportRecord>,
    /// The retracted IDs in the range of this page of an export.
    #[serde(default)]
    pub retracted_ids: Vec<String>,
    /// Those of `retracted_ids` that only a purge has retracted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub purges: Vec<crate::PurgedRevision>,
    /// The `after` parameter of the next page, or `None` at the end.
    pub next_after: Option<String>,
    /// In an export with `token_proofs=true`, one opaque string for each of `reports`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub token_proofs: Vec<String>,
    /// In an export with `rebuild=true`, the details of those of `reports` that have any, in the same order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rebuild_details: Vec<crate::RebuildDetails>,
}

/// Body of `POST /v1/report-searches`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportSearchRequest {
    /// The identifier, in any spelling.
    pub identifier: Identifier,
    /// The `next_after` of the previous page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
    /// Most reports in the page; by default [`crate::limits::MAX_PAGE_REPORTS`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
}
