//! Bodies of `POST /v1/report-purges`, `POST /v1/retraction-restores`, `POST /v1/compactions` and `POST /v1/time-confirmations`.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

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
    /// Further IDs, which a purge has retracted. A report that [is newer](PurgedRevision::is_replaced_by) stays.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub purges: Vec<PurgedRevision>,
}

/// The revision of a report that a purge has erased.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PurgedRevision {
    /// The report's ID.
    pub report_id: String,
    /// Its revision.
    pub revision: u64,
    /// Its expiry, as a Unix time.
    pub expires_at_ms: i64,
    /// The [`crate::Provenance::history`] of the purge.
    #[serde(default)]
    pub history: u32,
}

impl PurgedRevision {
    /// Returns whether a report with this ID, `revision`, `expires_at_ms` and `history` is a write that the purge has not seen.
    pub fn is_replaced_by(&self, revision: u64, expires_at_ms: Option<i64>, history: u32) -> bool {
        history > self.history
            || revision > self.revision
            || (revision == self.revision && expires_at_ms != Some(self.expires_at_ms))
    }
}

/// The answer to `POST /v1/retraction-restores`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetractionRestoreReceipt {
    /// Number of the request's IDs that are retracted, now or before. Only a purge can spare one.
    pub retracted: u64,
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
