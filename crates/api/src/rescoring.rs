//! Bodies of `POST /v1/rescorings`.

use serde::{Deserialize, Serialize};

/// Body of `POST /v1/rescorings`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RescoringRequest {}

/// The answer to `POST /v1/rescorings`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RescoringReceipt {
    /// The rescoring is complete once `store.rescored_index` in the status is at least this.
    pub log_index: u64,
}
