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

/// The scoring service's level for one identifier of a report, as a backup has it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceLevel {
    /// The ID of a restored report.
    pub report_id: String,
    /// One of its identifiers.
    pub identifier: crate::Identifier,
    /// From 1 to 4.
    pub level: u8,
}

/// Body of `POST /v1/service-level-restores`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceLevelRestore {
    /// Up to [`crate::limits::MAX_BATCH_REPORTS`] levels.
    pub levels: Vec<ServiceLevel>,
}

/// The answer to `POST /v1/service-level-restores`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceLevelReceipt {
    /// Whether the store is behind. No other takes the levels.
    pub restored: bool,
}
