//! Reports and the outcomes of writing them.

mod encoding;

use std::fmt;

use nilhaven_api::{
    Category, FIRST_REVISION, NormalizedIdentifier, Provenance, PurgedRevision, ValidReport,
};
use nilhaven_crypto::Token;
use nilhaven_index::Features;
use serde::{Deserialize, Serialize};

use super::error::StoreError;

pub use nilhaven_api::{ReportOutcome as SaveOutcome, ReportState};

pub(crate) use crate::types::report::encoding::ReportWithoutId;

/// Most identifiers in one report.
pub const MAX_IDENTIFIERS_PER_REPORT: usize = 1024;
/// Longest report ID.
pub const MAX_REPORT_ID_BYTES: usize = 1024;
/// Largest estimated size of one report, which keeps a log entry well under the frame limit.
const MAX_REPORT_BYTES: usize = 1 << 20;

/// A normalized and tokenized fraud report.
#[derive(Clone, PartialEq, Eq)]
pub struct StoredReport {
    /// What the client sent. The identifiers are kept so that tokens can be recomputed, and in a
    /// report from before normalization version 3, [other forms](Self::find_reported_form) may follow them.
    pub content: ValidReport,
    /// The token of each identifier, in the same order.
    pub tokens: Vec<Token>,
}

impl StoredReport {
    /// Returns a report without identifiers, which changes no level.
    pub(crate) fn create_empty(report_id: String) -> Self {
        let content = ValidReport {
            report_id,
            identifiers: Vec::new(),
            category: Category::Other,
            confirmed_at_ms: 0,
            amount_minor: None,
            currency: None,
            expires_at_ms: None,
            level: None,
            revision: FIRST_REVISION,
            victims: Vec::new(),
        };
        Self {
            content,
            tokens: Vec::new(),
        }
    }

    /// Returns what this report contributes to the features of each of its tokens.
    pub fn to_features(&self) -> Features {
        if let Some(level) = self.content.level {
            return Features::from_own_level(level);
        }
        let confirmed_unix_s = self.content.confirmed_at_ms.div_euclid(1000);
        Features::from_report(
            self.content.category.to_index(),
            confirmed_unix_s,
            self.content.amount_minor,
        )
    }

    /// Returns each token once: a report that repeats an identifier still counts once.
    pub(crate) fn list_distinct_tokens(&self) -> Vec<Token> {
        let mut tokens = self.tokens.clone();
        tokens.sort_unstable();
        tokens.dedup();
        tokens
    }

    /// Returns the index of the identifier that the client sent, if the one at `index` is only
    /// another form of it.
    pub fn find_reported_form(&self, index: usize) -> Option<usize> {
        let identifiers = &self.content.identifiers;
        let added = &identifiers[index];
        let resolved = added.resolve_device_form();
        let canonical = resolved.as_ref().unwrap_or(added);
        identifiers[..index].iter().position(|reported| {
            reported != added
                && reported.resolve_device_form().as_ref().unwrap_or(reported) == canonical
        })
    }

    /// Compares what the client sent. Identifier order and tokens are not part of that, and
    /// neither is the normalization version, since a retry can precede the report's retokenization.
    /// Levels of different revisions are not compared, so a pushed level makes no retry a conflict.
    pub(crate) fn has_same_content(&self, other: &Self) -> bool {
        (self.content.level == other.content.level
            || self.content.revision != other.content.revision)
            && self.has_same_content_except_level(other)
    }

    pub(crate) fn has_same_content_except_level(&self, other: &Self) -> bool {
        let (this, other) = (&self.content, &other.content);
        this.category == other.category
            && this.confirmed_at_ms == other.confirmed_at_ms
            && this.amount_minor == other.amount_minor
            && this.currency == other.currency
            && this.expires_at_ms == other.expires_at_ms
            && this.victims == other.victims
            && (this.identifiers == other.identifiers
                || this.list_current_forms() == other.list_current_forms())
    }

    /// Returns an upper estimate of the encoded size.
    pub(crate) fn estimate_bytes(&self) -> usize {
        let identifier_bytes: usize = self
            .content
            .identifiers
            .iter()
            .chain(&self.content.victims)
            .map(|identifier| identifier.as_bytes().len() + 20)
            .sum();
        48 + self.content.report_id.len()
            + identifier_bytes
            + self.content.currency.as_ref().map_or(0, String::len)
    }

    pub(crate) fn validate(&self, position: usize) -> Result<(), StoreError> {
        validate_report_id(&self.content.report_id, position)?;
        let identifier_count = self.content.identifiers.len();
        let total_count = identifier_count + self.content.victims.len();
        let cause = if !(1..=MAX_IDENTIFIERS_PER_REPORT).contains(&total_count) {
            format!("it has {total_count} identifiers; expected 1 to {MAX_IDENTIFIERS_PER_REPORT}")
        } else if self.tokens.len() != identifier_count {
            format!(
                "it has {} tokens for {identifier_count} identifiers",
                self.tokens.len()
            )
        } else if self.estimate_bytes() > MAX_REPORT_BYTES {
            format!(
                "it has about {} bytes; expected at most {MAX_REPORT_BYTES}",
                self.estimate_bytes()
            )
        } else {
            return Ok(());
        };
        Err(StoreError::InvalidReport { position, cause })
    }
}

pub(crate) fn validate_report_id(report_id: &str, position: usize) -> Result<(), StoreError> {
    if (1..=MAX_REPORT_ID_BYTES).contains(&report_id.len()) {
        return Ok(());
    }
    let cause = format!(
        "report_id has {} bytes; expected 1 to {MAX_REPORT_ID_BYTES}",
        report_id.len()
    );
    Err(StoreError::InvalidReport { position, cause })
}

impl fmt::Debug for StoredReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("StoredReport")
            .field("identifier_count", &self.content.identifiers.len())
            .finish_non_exhaustive()
    }
}

/// Everything the store knows about one report ID.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportRecord {
    /// The client's ID.
    pub report_id: String,
    /// `None` if the ID is retracted.
    pub report: Option<StoredReport>,
    /// Whether the report counts. It is never `Suspended`, which only the API derives.
    pub state: ReportState,
    /// The tokens for which it does not count, because a dispute suspends them.
    pub suspended_tokens: Vec<Token>,
    /// What a purge has erased, unless the ID is retracted otherwise.
    pub purge: Option<PurgedRevision>,
    /// That of `report`.
    pub provenance: Provenance,
}

impl ReportRecord {
    /// Returns whether the report counts for `identifier`. It does not for a victim's.
    pub(crate) fn is_flagging(&self, identifier: &NormalizedIdentifier) -> bool {
        let report = self
            .report
            .iter()
            .filter(|_| self.state == ReportState::Live);
        (report.flat_map(|report| report.content.identifiers.iter().zip(&report.tokens)))
            .any(|(other, token)| other == identifier && !self.suspended_tokens.contains(token))
    }
}

/// Result of retracting one report ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetractOutcome {
    /// The report no longer counts.
    Retracted,
    /// The report had been retracted before.
    AlreadyRetracted,
    /// No report has this ID. A tombstone now stops a delayed save from creating one.
    Unknown,
}
