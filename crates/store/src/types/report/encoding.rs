//! The layout of a report on disk and between nodes, which must not follow the API type.

use std::borrow::Cow;

use nilhaven_api::{Category, FIRST_REVISION, NormalizedIdentifier, ValidReport};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::StoredReport;

/// Up to data directory version 3, this field was a [`Category`]. The fields of version 4 are in a
/// further variant, so earlier records and log entries need no conversion.
#[derive(Serialize, Deserialize)]
enum Attributes<'a> {
    MuleAccount,
    AuthorizedPushPayment,
    AccountTakeover,
    IdentityFraud,
    CardFraud,
    FirstParty,
    Other,
    Version4 {
        category: Category,
        level: Option<u8>,
        revision: u64,
        victims: Cow<'a, [NormalizedIdentifier]>,
    },
}

impl<'a> Attributes<'a> {
    fn from_report(report: &'a ValidReport) -> Self {
        let has_only_category = report.level.is_none()
            && report.revision == FIRST_REVISION
            && report.victims.is_empty();
        match report.category {
            category if !has_only_category => Self::Version4 {
                category,
                level: report.level,
                revision: report.revision,
                victims: Cow::Borrowed(&report.victims),
            },
            Category::MuleAccount => Self::MuleAccount,
            Category::AuthorizedPushPayment => Self::AuthorizedPushPayment,
            Category::AccountTakeover => Self::AccountTakeover,
            Category::IdentityFraud => Self::IdentityFraud,
            Category::CardFraud => Self::CardFraud,
            Category::FirstParty => Self::FirstParty,
            Category::Other => Self::Other,
        }
    }

    /// Returns the category, the level, the revision and the victims.
    fn into_fields(self) -> (Category, Option<u8>, u64, Vec<NormalizedIdentifier>) {
        let category = match self {
            Self::MuleAccount => Category::MuleAccount,
            Self::AuthorizedPushPayment => Category::AuthorizedPushPayment,
            Self::AccountTakeover => Category::AccountTakeover,
            Self::IdentityFraud => Category::IdentityFraud,
            Self::CardFraud => Category::CardFraud,
            Self::FirstParty => Category::FirstParty,
            Self::Other => Category::Other,
            Self::Version4 {
                category,
                level,
                revision,
                victims,
            } => {
                return (category, level, revision, victims.into_owned());
            }
        };
        (category, None, FIRST_REVISION, Vec::new())
    }
}

impl StoredReport {
    fn serialize_with_id<S: Serializer>(
        &self,
        report_id: &str,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let content = &self.content;
        let fields = (
            report_id,
            &content.identifiers,
            &self.tokens,
            Attributes::from_report(content),
            content.confirmed_at_ms,
            content.amount_minor,
            &content.currency,
            content.expires_at_ms,
        );
        fields.serialize(serializer)
    }
}

impl Serialize for StoredReport {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.serialize_with_id(&self.content.report_id, serializer)
    }
}

/// Serializes as a report with an empty ID.
pub(crate) struct ReportWithoutId<'a>(pub &'a StoredReport);

impl Serialize for ReportWithoutId<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize_with_id("", serializer)
    }
}

impl<'de> Deserialize<'de> for StoredReport {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (
            report_id,
            identifiers,
            tokens,
            attributes,
            confirmed_at_ms,
            amount_minor,
            currency,
            expires_at_ms,
        ) = Deserialize::deserialize(deserializer)?;
        let (category, level, revision, victims) = Attributes::into_fields(attributes);
        let content = ValidReport {
            report_id,
            identifiers,
            category,
            confirmed_at_ms,
            amount_minor,
            currency,
            expires_at_ms,
            level,
            revision,
            victims,
        };
        Ok(Self { content, tokens })
    }
}
