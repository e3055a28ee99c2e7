//! Staged batches, with which a bulk import keeps its member covered.

use serde::{Deserialize, Serialize};

use crate::{ReportReceipt, ReportRequest};

/// Body of `POST /v1/staged-batches`. If one report is invalid, none is staged.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StagedBatchRequest {
    /// The reports, within the limits of a batch. They use the import allowance.
    pub reports: Vec<ReportRequest>,
}

/// Where the store has put staged reports. It includes the lower indexes of its `log`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StagedPosition {
    /// Opaque. It changes with the store's leader.
    pub log: String,
    /// Ascends within one `log`.
    pub index: u64,
}

impl StagedPosition {
    /// Adds `self` to `positions`, which keep only the highest index of each log.
    pub fn merge_into(self, positions: &mut Vec<Self>) {
        match positions.iter_mut().find(|other| other.log == self.log) {
            Some(other) => other.index = other.index.max(self.index),
            None => positions.push(self),
        }
    }
}

/// The answer to `POST /v1/staged-batches`. It acknowledges nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedBatchResponse {
    /// One receipt per report, in the order of the request. A commit makes them final.
    pub results: Vec<ReportReceipt>,
    /// What that commit must name.
    pub positions: Vec<StagedPosition>,
}

/// Body of `POST /v1/staged-batches/commit`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StagedCommitRequest {
    /// Those of the batches to commit.
    pub positions: Vec<StagedPosition>,
}

/// The answer to `POST /v1/staged-batches/commit`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedCommitResponse {
    /// Whether the batches are acknowledged. Until then, the request must be repeated.
    pub committed: bool,
}
