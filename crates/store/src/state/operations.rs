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

use crate::state::api_tokens::TokenChange;
use crate::state::audit::log::{AuditRecord, AuditRequest};
use crate::state::audit::restore::RestoredAuditEntry;
use crate::state::disputes::rows::{DisputeChange, DisputeOutcome};
use crate::state::expiry::report_age::MaxReportAge;
use crate::state::reports::restore::RestoredReport;
use crate::state::reports::unfinished_restores::RestoreId;
use crate::state::scoring::queue::AnswerBatch;
use crate::state::scoring::service_levels::ServiceReply;
use crate::state::standby::shards::{BuildId, ShardLabel};
use crate::types::log_ids::RaftId;
use crate::types::report::{RetractOutcome, SaveOutcome, StoredReport};
use crate::types::runtime::RaftRuntime;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Command,
        R = Vec<Outcome>,
        NodeId = RaftId,
        Node = openraft::EmptyNode,
        AsyncRuntime = RaftRuntime,
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;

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
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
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

/// Logs and write copies store the variant's index, so new variants go last. [`crate::state::write_policy`] says what each needs.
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
    /// Like [`Self::Retract`], but a saved report with another revision stays, which is a conflict.
    RetractRevision {
        report_id: String,
        revision: u64,
    },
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
            Self::Purge { report_id, .. } | Self::RetractRevision { report_id, .. } => {
                report_id.len() + 24
            }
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
