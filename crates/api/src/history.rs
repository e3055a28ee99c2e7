//! Whether a member's store has its acknowledged writes, and the bodies of `POST /v1/loss-acceptances`.

use serde::{Deserialize, Serialize};

/// How a member's store compares with the record that the aggregators keep of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryState {
    /// The comparison has not finished.
    Unverified,
    /// The store has every acknowledged write.
    Current,
    /// The nodes' data directories are empty or old.
    Behind,
}

impl HistoryState {
    /// Every state.
    pub const ALL: [Self; 3] = [Self::Unverified, Self::Current, Self::Behind];
}

/// Body of `POST /v1/loss-acceptances`.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LossAcceptanceRequest {
    /// A store with another [`crate::StoreState::generation_id`] is left unchanged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation_id: Option<String>,
}

/// The answer to `POST /v1/loss-acceptances`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossAcceptanceReceipt {
    /// Whether this request started a new history. Otherwise the store was not behind.
    /// With a `generation_id`, it is whether the store has that ID and is current now.
    pub new_history: bool,
}
