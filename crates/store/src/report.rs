//! Reports and the outcomes of writing them.

use std::collections::HashSet;
use std::fmt;

use nilhaven_api::Category;
pub use nilhaven_api::{ReportOutcome as SaveOutcome, ReportState};
use nilhaven_crypto::Token;
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_index::Features;
use serde::{Deserialize, Serialize};

use crate::error::StoreError;

/// Most identifiers in one report.
pub const MAX_IDENTIFIERS_PER_REPORT: usize = 1024;
/// Longest report ID.
pub const MAX_REPORT_ID_BYTES: usize = 1024;
/// Largest estimated size of one report, which keeps a log entry well under the frame limit.
const MAX_REPORT_BYTES: usize = 1 << 20;

/// A normalized and tokenized fraud report.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredReport {
    /// The client's ID, unique within the member.
    pub report_id: String,
    /// The flagged identifiers, kept so that tokens can be recomputed.
    pub identifiers: Vec<NormalizedIdentifier>,
    /// The token of each identifier, in the same order.
    pub tokens: Vec<Token>,
    /// Kind of fraud.
    pub category: Category,
    /// When the fraud was confirmed, in Unix milliseconds.
    pub confirmed_at_ms: i64,
    /// Amount in minor units of `currency`.
    pub amount_minor: Option<u64>,
    /// ISO 4217 code.
    pub currency: Option<String>,
    /// When the report stops counting, in Unix milliseconds.
    pub expires_at_ms: Option<i64>,
}

impl StoredReport {
    /// Returns what this report contributes to the features of each of its tokens.
    pub fn to_features(&self, saved_at_s: u32) -> Features {
        let confirmed_unix_s = self.confirmed_at_ms.div_euclid(1000);
        Features::from_report(
            self.category.to_index(),
            confirmed_unix_s,
            self.amount_minor,
            saved_at_s,
        )
    }

    /// Returns each token once: a report that repeats an identifier still counts once.
    pub(crate) fn list_distinct_tokens(&self) -> Vec<Token> {
        let mut tokens = self.tokens.clone();
        tokens.sort_unstable();
        tokens.dedup();
        tokens
    }

    /// Compares what the client sent. Identifier order and tokens are not part of that.
    pub(crate) fn has_same_content(&self, other: &Self) -> bool {
        self.category == other.category
            && self.confirmed_at_ms == other.confirmed_at_ms
            && self.amount_minor == other.amount_minor
            && self.currency == other.currency
            && self.expires_at_ms == other.expires_at_ms
            && (self.identifiers == other.identifiers
                || self.identifiers.iter().collect::<HashSet<_>>()
                    == other.identifiers.iter().collect())
    }

    /// Returns an upper estimate of the encoded size.
    pub(crate) fn estimate_bytes(&self) -> usize {
        let identifier_bytes: usize = self
            .identifiers
            .iter()
            .map(|identifier| identifier.as_bytes().len() + 20)
            .sum();
        48 + self.report_id.len() + identifier_bytes + self.currency.as_ref().map_or(0, String::len)
    }

    pub(crate) fn validate(&self, position: usize) -> Result<(), StoreError> {
        validate_report_id(&self.report_id, position)?;
        let identifier_count = self.identifiers.len();
        let cause = if !(1..=MAX_IDENTIFIERS_PER_REPORT).contains(&identifier_count) {
            format!(
                "it has {identifier_count} identifiers; expected 1 to {MAX_IDENTIFIERS_PER_REPORT}"
            )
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
            .field("identifier_count", &self.identifiers.len())
            .finish_non_exhaustive()
    }
}

/// Everything the store knows about one report ID.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportRecord {
    /// The client's ID.
    pub report_id: String,
    /// `None` if the ID was retracted before any report arrived under it.
    pub report: Option<StoredReport>,
    /// Whether the report counts.
    pub state: ReportState,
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
