//! Bodies of `GET /v1/status` and `GET /v1/traffic`.
//!
//! A member node's status says nothing about other members, and an aggregator's status says
//! nothing about identifiers, scores or verdicts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Coverage;

/// The answer to `GET /v1/status`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The state of the node. In JSON its fields are at the top level.
    #[serde(flatten)]
    pub node: NodeStatus,
    /// The node type.
    pub role: NodeRole,
    /// Software version.
    pub version: String,
    /// Time since the HTTP server started.
    pub uptime_s: u64,
    /// User and system CPU time of the process.
    pub cpu_us: u64,
    /// The system part of `cpu_us`.
    #[serde(default)]
    pub kernel_cpu_us: u64,
    /// Times that a thread of the process blocked.
    #[serde(default)]
    pub voluntary_context_switches: u64,
    /// Times that a thread of the process was preempted.
    #[serde(default)]
    pub involuntary_context_switches: u64,
    /// Current resident set size of the process.
    pub rss_bytes: u64,
    /// Largest resident set size of the process so far.
    pub peak_rss_bytes: u64,
}

/// The node type.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    /// Gateway, responder and store.
    #[default]
    Member,
    /// OPRF server, coordinator and acceptor.
    Aggregator,
}

impl NodeRole {
    /// Returns the role as it appears in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Member => "member",
            Self::Aggregator => "aggregator",
        }
    }
}

/// The part of [`Status`] that the node's protocol state provides.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's name, such as `m00-1` or `a0`.
    pub name: String,
    /// Whether `GET /readyz` returns 200.
    pub ready: bool,
    /// Why `ready` is false.
    pub not_ready_reasons: Vec<String>,
    /// What loses or weakens verdicts, whether or not the node is ready.
    #[serde(default)]
    pub faults: Vec<crate::Fault>,
    /// Version of the newest installed manifest.
    pub manifest_version: u32,
    /// Hash of that manifest, in hexadecimal.
    pub manifest_hash: String,
    /// How that manifest weakens the member's privacy, while its operator has not approved it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub required_approval: Option<String>,
    /// Whether that manifest stages the member, so that its reports count in no verdict.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub staged: bool,
    /// Number of members in that manifest that are not staged.
    pub member_count: u16,
    /// The threshold k of that manifest.
    pub min_responders: u16,
    /// For how many days after that of its confirmation a report counts, if that manifest limits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_report_age_days: Option<u32>,
    /// The `[scorer]` that the manifest recommends, as an inline TOML table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recommended_scorer: Option<String>,
    /// Bytes sent to other organizations since the process started.
    pub external_bytes_sent: u64,
    /// Links to aggregator nodes; on an aggregator, to the rest of its committee.
    pub aggregators: Vec<AggregatorLink>,
    /// The report store; member nodes only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<StoreState>,
    /// Whether the member is covered; member nodes only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub coverage: Option<Coverage>,
    /// The member's import quota, in identifiers per second; member nodes only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub import_per_s: Option<u32>,
    /// An upper bound on the identifiers that the member's import budget still allows; member nodes only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remaining_import_identifiers: Option<u64>,
    /// A member node accepts the token proofs of every node that has had this value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_proof_key: Option<String>,
    /// Why the node declined its latest batch, if it did so in the last minute; member nodes only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decline_cause: Option<String>,
    /// The health of each member that is not staged; aggregators only.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub members: Vec<MemberHealth>,
    /// The other members; aggregators only.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub staged_members: Vec<StagedMember>,
}

/// The state of the link to one aggregator node.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct AggregatorLink {
    /// The aggregator organization's name.
    pub name: String,
    /// Index of the committee in which the node serves.
    pub committee: u8,
    /// Whether the connection is established.
    pub connected: bool,
    /// Why this node's latest attempt to connect failed. Of two aggregators, only one dials.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dial_error: Option<String>,
    /// Whether the aggregator has finished recovery and votes.
    pub voting: bool,
    /// Smoothed round-trip time, once measured.
    pub round_trip_ms: Option<f64>,
    /// Result of the last check of the OPRF key share, or `None` if it was not checked.
    pub key_share_verified: Option<bool>,
}

/// The state of a member node's replica of the report store.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreState {
    /// Whether the replica is fresh enough to answer queries.
    pub ready: bool,
    /// The replica's role, such as `leader`, `follower` or `recovering`.
    pub role: String,
    /// Node index of the leader, if one is known.
    pub leader: Option<u8>,
    /// Number of the member's nodes that this node can reach, itself included.
    pub connected_nodes: u8,
    /// Number of the member's nodes.
    pub node_count: u8,
    /// Index of the last applied log entry.
    pub applied_index: u64,
    /// The node's files hold no content that was erased before this log index.
    #[serde(default)]
    pub compacted_index: u64,
    /// The ID of the storage key of the node's files. During a rotation it is the previous one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage_key: Option<String>,
    /// Number of distinct identifiers in the index.
    pub identifier_count: u64,
    /// Whether the member's replicated scorer differs from this node's `[scorer]` table.
    #[serde(default)]
    pub scorer_overridden: bool,
    /// Whether the member's replicated scorer is not the manifest's `recommended_scorer`.
    #[serde(default)]
    pub scorer_differs_from_recommended: bool,
    /// Whether some reports still expire by the `max_report_age_days` of an earlier manifest.
    #[serde(default)]
    pub report_age_pending: bool,
    /// Whether verdicts omit the member, because a restore has changed its reports and has not ended.
    #[serde(default)]
    pub restore_unfinished: bool,
    /// Identifiers that the scoring service has not scored since their reports last changed.
    #[serde(default)]
    pub unscored_count: u64,
    /// Every identifier has been scored at or after this log index.
    #[serde(default)]
    pub rescored_index: u64,
    /// Identifiers that the scoring service fails on, although it scores others.
    #[serde(default)]
    pub failing_count: u64,
    /// While the scoring service sweeps all identifiers, an opaque value that changes as that advances.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sweep_position: Option<String>,
    /// Why the node's latest attempt to update levels from its scoring service failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scoring_error: Option<String>,
    /// Why the node's latest attempt to open or to compact its files failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage_error: Option<String>,
    /// Whether the store has the member's acknowledged writes. Release 0.3.0 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<crate::HistoryState>,
    /// Present while the store is current. It changes only if acknowledged writes may have been lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_id: Option<String>,
    /// Present while the store is current or behind. It changes if a restored report may have been
    /// lost, and also when most of the member's nodes restart together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation_id: Option<String>,
    /// Quarantined stores that may hold the only copy of a report, and that only an operator deletes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept_quarantines: Vec<String>,
    /// Why the time is unknown, or how far the node's wall clock is from the aggregators'.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_error: Option<String>,
}

/// One member, as an aggregator sees it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberHealth {
    /// The member's ID in the manifest.
    pub id: u16,
    /// The member's name.
    pub name: String,
    /// Index of the member's cohort.
    pub cohort: u16,
    /// Number of the member's nodes that are connected to this aggregator.
    pub connected_nodes: u8,
    /// Whether the coordinator expects the member to answer batches.
    pub answering: bool,
    /// Whether the coordinator can get standby answers for the member.
    #[serde(default)]
    pub covered: bool,
    /// What the member's own queries get at this aggregator, if a node of it is connected.
    #[serde(default)]
    pub queries: Option<crate::QueryForecast>,
    /// The `members_counted` of the member's own verdicts at this aggregator, if `queries` expects any.
    #[serde(default)]
    pub members_counted: Option<u16>,
    /// Duration of the ongoing absence, if `answering` is false.
    pub absent_for_ms: Option<u64>,
    /// Queries of the member that this aggregator has counted since it started.
    pub query_count: u64,
}

/// A member that counts in no verdict yet, as an aggregator sees it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagedMember {
    /// The member's ID in the manifest.
    pub id: u16,
    /// The member's name.
    pub name: String,
    /// Number of the member's nodes that are connected to this aggregator.
    pub connected_nodes: u8,
    /// Whether the member would answer batches.
    pub ready: bool,
    /// Whether its holders have its tables.
    pub covered: bool,
    /// Queries of the member that this aggregator has counted since it started.
    pub query_count: u64,
}

/// The answer to `GET /v1/traffic` on a member node: the queries that its gateway served lately.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct TrafficWindow {
    /// One sample per completed second, oldest first.
    pub seconds: Vec<TrafficSample>,
    /// All of `seconds` together.
    pub total: TrafficSample,
}

/// The queries that were answered in one interval.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct TrafficSample {
    /// Number of verdicts.
    pub verdicts: u64,
    /// Number of refusals, by cause. Causes with no refusal are omitted.
    pub refusals: BTreeMap<String, u64>,
    /// Median latency of verdicts and refusals, rounded up to a whole millisecond.
    pub p50_ms: Option<u32>,
    /// 99th percentile of the same latency.
    pub p99_ms: Option<u32>,
    /// Mean responder count of the verdicts.
    pub mean_responders: Option<f64>,
}
