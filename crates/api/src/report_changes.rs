//! The answer to `GET /v1/report-changes`.

use serde::{Deserialize, Serialize};

use crate::{EncryptedDisputes, ReportPage, StatisticsRow};

/// Where a page of changes ends, and what else has changed in it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSummary {
    /// The parameter `after` of the next request, to any node.
    pub position: String,
    /// Whether the page starts at `after`. If not, it is empty, and `position` is the present.
    pub contiguous: bool,
    /// Whether the member has later changes already.
    pub has_more: bool,
    /// The own and incoming disputes that may have changed.
    pub disputes: Vec<EncryptedDisputes>,
    /// The counts and outcomes that may have changed.
    pub statistics: Vec<StatisticsRow>,
    /// Whether an API token may have changed.
    pub tokens_changed: bool,
}

/// The reports that may have changed after a position, in their present state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportChanges {
    /// The position and the other changes.
    #[serde(flatten)]
    pub summary: ChangeSummary,
    /// The reports, with the proofs of their tokens.
    pub page: ReportPage,
}
