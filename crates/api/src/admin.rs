//! Bodies of the routes for operators and for the history checker.

use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// The answer to `PUT /v1/manifest`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestReceipt {
    /// Version of the submitted manifest.
    pub version: u32,
    /// False if the node already had this manifest.
    pub installed: bool,
}

/// Body of `POST /v1/manifest-approvals`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManifestApproval {
    /// The manifest's hash, in JSON as 64 hexadecimal digits.
    #[serde(with = "hex")]
    pub hash: [u8; 32],
}

/// The answer to `POST /v1/manifest-approvals`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovalReceipt {
    /// The approved version, if the node has installed it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<u32>,
}

/// Body of `PUT /v1/attestation`: the node holds the disk with which it last voted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attestation {
    /// The start of the node that is attested, in JSON as 16 hexadecimal digits.
    #[serde(with = "hex")]
    pub incarnation: [u8; 8],
}

/// Body of `PUT /v1/injection`, which replaces all injected faults of a local cluster's node.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Injection {
    /// Cuts traffic from other nodes.
    #[serde(deserialize_with = "crate::deserialize_or_default")]
    pub partition_inbound: bool,
    /// Cuts traffic to other nodes.
    #[serde(deserialize_with = "crate::deserialize_or_default")]
    pub partition_outbound: bool,
    /// Limits both partitions to the nodes of the members with these IDs. `None` means all peers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partition_members: Option<Vec<u16>>,
    /// Extra one-way delay on all links.
    #[serde(deserialize_with = "crate::deserialize_or_default")]
    pub link_delay_ms: u32,
    /// Extra delay of the scorer; no effect on an aggregator.
    #[serde(deserialize_with = "crate::deserialize_or_default")]
    pub scoring_delay_ms: u32,
    /// Extra time of each sync of the decision log; no effect on a member node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sync_delay_ms: Option<u32>,
    /// Makes the links behave as in a process that is resumed from a memory snapshot. It cannot be removed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memory_rollback: Option<bool>,
}

/// One line of `GET /v1/decisions`: a proposal that the aggregator voted for or copied.
///
/// A value is chosen when a majority of the committee voted for it with one ballot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecisionRecord {
    /// Epoch, round and coordinator incarnation.
    pub ballot: [u64; 3],
    /// Version of the manifest under which the batch ran.
    pub manifest_version: u32,
    /// The batch digest in hexadecimal, or `None` for a refusal.
    pub digest: Option<String>,
    /// IDs of the members that answered the batch.
    pub answered: Vec<u16>,
    /// The members for which their holders answered.
    #[serde(default)]
    pub covered: Vec<Cover>,
    /// The querying member's ID and the query ID of each query.
    pub queries: Vec<(u16, Uuid)>,
    /// Whether a recovery read the proposal from a peer, so that this line is no vote.
    #[serde(default)]
    pub copied: bool,
}

/// A covered member in a [`DecisionRecord`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cover {
    /// ID of the covered member.
    pub owner: u16,
    /// ID of the key holder whose masked share is in the sums.
    pub key_holder: u16,
}
