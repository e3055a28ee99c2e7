//! Bodies of `POST /v1/report-purges`, `POST /v1/retraction-restores`, `POST /v1/compactions` and `POST /v1/time-confirmations`.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{FIRST_REVISION, ReportWrite};

/// Body of `POST /v1/report-purges`, which retracts one page of expired reports.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PurgeRequest {
    /// Only reports with an earlier `expires_at` are purged. It is required, so that the nodes'
    /// clocks alone cannot cause an erasure.
    pub expired_before: Timestamp,
    /// The `next_after` of the previous response.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
}

/// The answer to `POST /v1/report-purges`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeResponse {
    /// Number of reports that this request retracted.
    pub purged: u64,
    /// The `after` of the next request, or `None` at the end.
    pub next_after: Option<String>,
}

/// Body of `POST /v1/retraction-restores`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RetractionRestore {
    /// IDs that a backup lists as retracted.
    pub report_ids: Vec<String>,
    /// Further IDs, which a purge has retracted. A report that [is newer](PurgedRevision::compare_content) stays.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub purges: Vec<PurgedRevision>,
}

/// The revision of a report that a purge has erased.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PurgedRevision {
    /// The report's ID.
    pub report_id: String,
    /// The revision of its last save or amendment. A change of the level does not count.
    pub revision: u64,
    /// Its expiry, as a Unix time.
    pub expires_at_ms: i64,
    /// The [`crate::Provenance::history`] of the purge.
    #[serde(default)]
    pub history: u32,
    /// The history of `revision`.
    #[serde(default)]
    pub content_history: u32,
}

/// How a purge relates to the content of a report with its ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PurgeOrder {
    /// The purge has erased that content, or a later one.
    Erased,
    /// The content is a later write, which the purge has not seen.
    Renewed,
    /// The purged content was written later, but not under a higher revision.
    Conflict,
}

impl PurgedRevision {
    /// Returns the value for a retraction in a backup of release 0.6.0 or earlier, which may have been a purge.
    pub fn create_unmarked(report_id: String) -> Self {
        Self {
            report_id,
            revision: 0,
            expires_at_ms: 0,
            history: 0,
            content_history: 0,
        }
    }

    /// Returns whether this is from [`Self::create_unmarked`].
    pub fn is_unmarked(&self) -> bool {
        self.revision == 0
    }

    /// Returns the write whose content the purge has erased.
    pub fn get_content_write(&self) -> ReportWrite {
        let (history, revision) = (self.content_history, self.revision);
        ReportWrite { history, revision }
    }

    /// Compares the purge with the content of `write`, which has `expires_at_ms`.
    pub fn compare_content(&self, write: ReportWrite, expires_at_ms: Option<i64>) -> PurgeOrder {
        let purged = self.get_content_write();
        let is_rival =
            write.revision >= purged.revision && expires_at_ms != Some(self.expires_at_ms);
        let is_renewed = match write.revision {
            FIRST_REVISION => write.history > self.history || is_rival,
            // Backups of release 0.6.0 have no histories, so two of their writes can be equal.
            _ => write.is_later_than(purged) || (write == purged && is_rival),
        };
        match (is_renewed, is_rival) {
            (true, _) => PurgeOrder::Renewed,
            (false, true) => PurgeOrder::Conflict,
            (false, false) => PurgeOrder::Erased,
        }
    }
}

/// The answer to `POST /v1/retraction-restores`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetractionRestoreReceipt {
    /// Number of the request's IDs that are retracted, now or before. Only a purge can spare one.
    pub retracted: u64,
    /// The reports that stay because of a [`PurgeOrder::Conflict`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub conflicts: Vec<String>,
}

/// Body of `POST /v1/compactions`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CompactionRequest {}

/// The answer to `POST /v1/compactions`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionReceipt {
    /// A node has finished once the `store.compacted_index` of its status is at least this.
    pub log_index: u64,
}

/// Body of `POST /v1/time-confirmations`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimeConfirmationRequest {}

/// The answer to `POST /v1/time-confirmations`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeConfirmationReceipt {
    /// The time that the member's nodes now take to be right.
    pub time: Timestamp,
}
