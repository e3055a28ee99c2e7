//! The types that the store plugs into `openraft`.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use nilhaven_api::{
    Approval, ApprovalOutcome, AuditPosition, LevelChange, PurgedRevision, ScopeSet, StatisticsRow,
    TokenError,
};
use nilhaven_scoring::ScorerSettings;
use openraft::alias;
use serde::{Deserialize, Serialize};

use crate::api_tokens::table::TokenChange;
use crate::report::{RetractOutcome, SaveOutcome, StoredReport};
use crate::storage::audit::{AuditRecord, AuditRequest};
use crate::storage::audit_restore::RestoredAuditEntry;
use crate::storage::disputes::{DisputeChange, DisputeOutcome};
use crate::storage::machine::StateMachine;
use crate::storage::report_age::MaxReportAge;
use crate::storage::restored_reports::RestoredReport;
use crate::storage::scoring_queue::AnswerBatch;
use crate::storage::service_levels::ServiceReply;
use crate::storage::shards::{BuildId, ShardLabel};
use crate::storage::unfinished_restores::RestoreId;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Command,
        R = Vec<Outcome>,
        NodeId = RaftId,
        Node = openraft::EmptyNode,
);

pub(crate) type Raft = openraft::Raft<Types, StateMachine>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;

/// The identity of one run of Raft on one node: 56 random bits, then the node number.
///
/// An ID is never used again after its run stops, so to Raft a node never restarts and can never
/// forget a vote or an entry.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct RaftId(u64);

impl RaftId {
    pub(crate) fn new(incarnation: u64, node: u8) -> Self {
        Self(incarnation << 8 | u64::from(node))
    }

    pub(crate) fn generate(node: u8) -> Self {
        Self::new(rand::random(), node)
    }

    pub(crate) fn get_node(self) -> u8 {
        self.0 as u8
    }
}

impl From<u64> for RaftId {
    fn from(value: u64) -> Self {
        Self(value)
    }
}

impl From<RaftId> for u64 {
    fn from(raft_id: RaftId) -> Self {
        raft_id.0
    }
}

impl fmt::Display for RaftId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{:x}", self.get_node(), self.0 >> 8)
    }
}

pub(crate) fn create_log_id(term: u64, leader: RaftId, index: u64) -> LogId {
    LogId::new(
        alias::LeaderIdOf::<Types> {
            term,
            node_id: leader,
        },
        index,
    )
}

/// The position of a log entry, totally ordered across leaders, generations and restores.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    /// Starts at 0, and is raised by [`crate::Store::advance_past`] and [`crate::Store::accept_loss`].
    pub epoch: u64,
    /// The Raft term, whose upper half is the generation.
    pub term: u64,
    /// The leader's Raft ID. One term can have several leaders, in ascending order of ID.
    pub leader: u64,
    /// The entry's index.
    pub index: u64,
}

impl LogPosition {
    pub(crate) fn new(epoch: u64, log_id: LogId) -> Self {
        Self {
            epoch,
            term: log_id.leader_id.term,
            leader: log_id.leader_id.node_id.0,
            index: log_id.index,
        }
    }

    pub(crate) fn to_log_id(self) -> LogId {
        create_log_id(self.term, self.leader.into(), self.index)
    }
}

/// Replicas are upgraded at different log positions, so an entry must keep the effect that it had in
/// the release that wrote it. A release that changes an effect raises this, and keeps the earlier
/// effect for entries with a lower version (journal/bugs/upgrade-diverges-replicas.md).
pub(crate) const RULES_VERSION: u8 = 1;

/// The payload of one log entry: a batch of operations and the leader's clock.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Command {
    /// The expiry cursor moves towards this time after the operations. `None` if the leader does not know the time.
    pub unix_time_ms: Option<i64>,
    pub operations: Arc<Vec<Operation>>,
    /// Whether `operations` is omitted to save memory, so that the state machine must read the entry again.
    #[serde(skip)]
    pub is_unloaded: bool,
    /// The [`RULES_VERSION`] of the leader. Entries of release 0.6.0 and earlier lack it, and so have 0.
    #[serde(deserialize_with = "crate::codec::deserialize_appended")]
    pub rules_version: u8,
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} operations", self.operations.len())
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Logs and write copies store the variant's index, so new variants go last. [`crate::write_policy`] says what each needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Operation {
    Save(StoredReport),
    Retract {
        report_id: String,
    },
    SetScorer(ScorerSettings),
    RaiseEpoch(u64),
    BeginShard {
        id: BuildId,
        buckets: Range<u16>,
    },
    CommitShard {
        id: BuildId,
        label: ShardLabel,
    },
    DiscardShards,
    RequestSweep,
    ApplyServiceReply(ServiceReply),
    Retokenize(StoredReport),
    SetNormalizationVersion(u16),
    Compact,
    ChangeApiToken(TokenChange),
    ChangeLevel(LevelChange),
    RecordAnswers(AnswerBatch),
    /// The write gate has passed `log_index`, at which the last complete sweep was `rescored_index`.
    ActivateLevels {
        log_index: u64,
        rescored_index: u64,
    },
    StartPeriodicSweep,
    /// `hash` is the search hash of one of the report's identifiers.
    RestoreServiceLevel {
        report_id: String,
        hash: u64,
        level: u8,
    },
    Stage(StoredReport),
    CommitStaged {
        log_index: u64,
    },
    StartLookAhead,
    Amend(StoredReport),
    Dispute(Box<DisputeChange>),
    Audit(AuditRecord),
    PruneAudit(AuditPosition),
    SetApproval(Approval),
    ApplyReportAge(MaxReportAge),
    MergeStatistics(StatisticsRow),
    /// Retracts a report that still has this revision and expiry, is expired, and is not suspended, except during a restore.
    Purge {
        report_id: String,
        revision: u64,
        expires_at_ms: i64,
    },
    /// Changes nothing. It makes its write, and so every earlier entry, wait for the write gate.
    Barrier,
    RestoreAuditEntry(Box<RestoredAuditEntry>),
    Restore(RestoredReport),
    /// Like [`Self::Audit`], which only logs of earlier releases have, but a retry adds no entry.
    AuditRequest(Box<AuditRequest>),
    /// Follows the [`Self::RaiseEpoch`] that accepts a loss. Logs of earlier releases lack it.
    StartHistory,
    /// Like [`Self::SetApproval`], which only logs of earlier releases have, but a delayed grant is refused.
    ChangeApproval(Approval),
    /// Repeats the purge of a backup, also for an unknown ID, unless the report is newer.
    RestorePurge(PurgedRevision),
    /// Like [`Self::Restore`], but if it changes a report, the store gives no levels until [`Self::FinishRestores`].
    RestorePart(RestoredReport, RestoreId),
    /// Ends the restores of these backups, or with `None` of all.
    FinishRestores(Option<Vec<RestoreId>>),
}

impl Operation {
    /// Returns the report that this operation creates if its ID is new.
    pub(crate) fn get_saved_report(&self) -> Option<&StoredReport> {
        match self {
            Self::Save(report) | Self::Stage(report) => Some(report),
            Self::Restore(restored) | Self::RestorePart(restored, _) => Some(&restored.report),
            _ => None,
        }
    }

    pub(crate) fn estimate_bytes(&self) -> usize {
        match self {
            Self::Save(report)
            | Self::Stage(report)
            | Self::Amend(report)
            | Self::Retokenize(report) => report.estimate_bytes(),
            Self::Restore(restored) | Self::RestorePart(restored, _) => {
                restored.report.estimate_bytes() + 32
            }
            Self::Retract { report_id } => report_id.len() + 4,
            Self::Purge { report_id, .. } => report_id.len() + 24,
            Self::RestorePurge(purge) => purge.report_id.len() + 24,
            Self::ChangeLevel(change) => change.report_id.len() + 16,
            Self::Dispute(change) => change.estimate_bytes(),
            Self::Audit(record) => record.estimate_bytes(),
            Self::RestoreAuditEntry(entry) => entry.record.estimate_bytes() + 160,
            Self::AuditRequest(request) => request.record.estimate_bytes(),
            _ => 128,
        }
    }
}

/// The result of one [`Operation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Save(SaveOutcome),
    Retract(RetractOutcome),
    RequestSweep {
        log_index: u64,
    },
    /// Whether any other operation is in effect.
    Applied(bool),
    Compact {
        log_index: u64,
    },
    ChangeApiToken(Result<ScopeSet, TokenError>),
    Dispute(DisputeOutcome),
    Statistics(SaveOutcome),
    Approval(ApprovalOutcome),
}
