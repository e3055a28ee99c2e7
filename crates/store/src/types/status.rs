//! The state of a store node, as shown to operators.

use nilhaven_crypto::storage::StorageKeyId;
use serde::{Deserialize, Serialize};

/// A node's part in its group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Opening its storage, frozen for a group recovery, or stopped.
    #[default]
    Recovering,
    /// Catching up, and not yet a voter.
    Joining,
    /// A voter that does not lead.
    Follower,
    /// The leader.
    Leader,
}

/// The state of a store node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStatus {
    /// This node's part in the group.
    pub role: Role,
    /// Whether the node is a voter and holds a lease.
    pub is_ready: bool,
    /// Number of the leader, if one is known.
    pub leader: Option<u8>,
    /// Numbers of the nodes that vote.
    pub voters: Vec<u8>,
    /// Numbers of the peers that are connected.
    pub connected_peers: Vec<u8>,
    /// Rises with each recovery of the group.
    pub generation: u32,
    /// Index of the last applied log entry.
    pub applied_index: Option<u64>,
    /// The node's files hold no content that was erased before this log index.
    pub compacted_index: u64,
    /// The storage key of the node's files. During a rotation it is the previous one.
    pub storage_key: Option<StorageKeyId>,
    /// Time since the node last confirmed that it was up to date.
    pub lease_age_ms: Option<u64>,
    /// Whether the replicated scorer differs from this node's `[scorer]` table.
    pub is_scorer_overridden: bool,
    /// Identifiers that the scoring service has not scored since their reports last changed.
    pub unscored_count: u64,
    /// Whether the member has no levels until its scoring service has scored every identifier.
    pub awaits_first_sweep: bool,
    /// Every identifier has been scored at or after this log index.
    pub rescored_index: u64,
    /// Identifiers that the scoring service fails on, although it scores others.
    pub failing_count: u64,
    /// The search hash that a running sweep has reached.
    pub sweep_position: Option<u64>,
    /// Why this node's latest attempt to update levels from its scoring service failed.
    pub scoring_error: Option<String>,
    /// Why this node's latest attempt to open or to compact its files failed.
    pub storage_error: Option<String>,
    /// Reports that count.
    pub live_report_count: u64,
    /// Tokens in the index.
    pub token_count: u64,
    /// Memory of the index.
    pub index_memory_bytes: u64,
}
