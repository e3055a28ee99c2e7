//! What each kind of write needs: its copies, its witness, its write copy, and its changed rows for backups.
//!
//! No match in this file has a wildcard for the operation, so a new kind does not compile without an entry.

use nilhaven_api::StatisticsRow;

use crate::state::disputes::rows::DisputeChange;
use crate::state::operations::Operation;

/// What precedes the acknowledgement of a write, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Durability {
    /// A majority of the nodes has synced it.
    Committed,
    /// The required number of machines have synced it, so it survives the loss of two disks.
    Replicated,
    /// The write gate has also passed it: disks that lack it are behind, and no standby answer omits it.
    Witnessed,
}

/// What a [write copy](crate::replication::write_copies) keeps of an operation that has succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CopyContent {
    /// The leader derives it again, or a later history does not need it.
    Nothing,
    /// The operation, which is safe to repeat in a later history.
    Operation,
    /// A restore of the resulting report, because a later history may lack the revision that it changed.
    Report,
}

/// The rows that an operation can change, of those that a backup has.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ChangedRows<'a> {
    Nothing,
    /// The record with this ID.
    Report(&'a str),
    /// Own or matched disputes, and the reports of [`DisputeChange::list_changed_reports`].
    Disputes(&'a DisputeChange),
    ApiTokens,
    Statistics(&'a StatisticsRow),
    AuditLog,
    ServiceLevels,
}

pub(crate) struct WritePolicy<'a> {
    pub durability: Durability,
    pub copy_content: CopyContent,
    pub changed_rows: ChangedRows<'a>,
}

impl Operation {
    pub(crate) fn get_policy(&self) -> WritePolicy<'_> {
        use ChangedRows as Rows;
        use CopyContent as Copy;
        use Durability::{Committed, Replicated, Witnessed};
        let (durability, copy_content, changed_rows) = match self {
            Self::Save(report) | Self::Amend(report) => {
                let rows = Rows::Report(&report.content.report_id);
                (Witnessed, Copy::Report, rows)
            }
            Self::Restore(restored) | Self::RestorePart(restored, _) => {
                let rows = Rows::Report(&restored.report.content.report_id);
                (Witnessed, Copy::Report, rows)
            }
            // Its commit has the witness.
            Self::Stage(report) => {
                let rows = Rows::Report(&report.content.report_id);
                (Replicated, Copy::Report, rows)
            }
            Self::Retract { report_id }
            | Self::RetractRevision { report_id, .. }
            | Self::Purge { report_id, .. } => {
                (Witnessed, Copy::Operation, Rows::Report(report_id))
            }
            Self::RestorePurge(purge) => {
                (Witnessed, Copy::Operation, Rows::Report(&purge.report_id))
            }
            Self::ChangeLevel(change) => (Witnessed, Copy::Report, Rows::Report(&change.report_id)),
            Self::Dispute(change) => match &**change {
                DisputeChange::Open(_)
                | DisputeChange::Close(_)
                | DisputeChange::Decide(_)
                | DisputeChange::DecideV4 { .. }
                | DisputeChange::Lift(..)
                | DisputeChange::Freeze(..)
                | DisputeChange::Merge(_)
                | DisputeChange::RestoreV4(_) => {
                    (Witnessed, Copy::Operation, Rows::Disputes(change))
                }
                // The relays offer a notice until it expires, and its ballot has the witness.
                DisputeChange::Match(_) | DisputeChange::ResolveV4(..) => {
                    (Replicated, Copy::Operation, Rows::Disputes(change))
                }
                DisputeChange::Receive(_) | DisputeChange::Flag(_) => {
                    (Replicated, Copy::Operation, Rows::Nothing)
                }
                // A restore searches again.
                DisputeChange::Search { .. } => (Committed, Copy::Nothing, Rows::Nothing),
                DisputeChange::Delete(_) => (Replicated, Copy::Nothing, Rows::Nothing),
            },
            Self::MergeStatistics(row) => match row {
                StatisticsRow::Outcome(..) | StatisticsRow::LaterOutcome { .. } => {
                    (Witnessed, Copy::Operation, Rows::Statistics(row))
                }
                // No client is told of a node's counts.
                StatisticsRow::Counts { .. } => {
                    (Replicated, Copy::Operation, Rows::Statistics(row))
                }
            },
            // The write follows it in the log, and has the witness.
            Self::AuditRequest(request) if request.precedes_write => {
                (Replicated, Copy::Operation, Rows::AuditLog)
            }
            // Reads must outlast a missing node.
            Self::AuditRequest(_) | Self::Audit(_) => (Committed, Copy::Nothing, Rows::AuditLog),
            Self::PruneAudit(_) => (Witnessed, Copy::Nothing, Rows::AuditLog),
            // A later history inherits no approval, so it needs no copy.
            Self::ChangeApproval(_) | Self::SetApproval(_) => {
                (Witnessed, Copy::Nothing, Rows::Nothing)
            }
            // No other organization may prevent a revocation. `api_tokens` adds the fence and the witness.
            Self::ChangeApiToken(_) => (Replicated, Copy::Operation, Rows::ApiTokens),
            Self::RestoreServiceLevel { .. } => (Replicated, Copy::Nothing, Rows::ServiceLevels),
            Self::RestoreAuditEntry(_) => (Witnessed, Copy::Operation, Rows::AuditLog),
            Self::Barrier | Self::FinishRestores(Some(_)) => {
                (Witnessed, Copy::Nothing, Rows::Nothing)
            }
            // The operator must be able to abandon a restore that a node's failure has ended. Disks that lack it give no levels.
            Self::FinishRestores(None) => (Committed, Copy::Nothing, Rows::Nothing),
            Self::RaiseEpoch(_)
            | Self::StartHistory
            | Self::RequestSweep
            | Self::Compact
            | Self::CommitStaged { .. } => (Replicated, Copy::Nothing, Rows::Nothing),
            // The leader's own tasks, which a successor repeats.
            Self::Retokenize(report) => {
                let rows = Rows::Report(&report.content.report_id);
                (Committed, Copy::Nothing, rows)
            }
            Self::ApplyServiceReply(_) | Self::RecordAnswers(_) | Self::ActivateLevels { .. } => {
                (Committed, Copy::Nothing, Rows::ServiceLevels)
            }
            Self::SetScorer(_)
            | Self::BeginShard { .. }
            | Self::CommitShard { .. }
            | Self::DiscardShards
            | Self::SetNormalizationVersion(_)
            | Self::StartPeriodicSweep
            | Self::StartLookAhead
            | Self::ApplyReportAge(_) => (Committed, Copy::Nothing, Rows::Nothing),
        };
        WritePolicy {
            durability,
            copy_content,
            changed_rows,
        }
    }
}

/// Returns the highest durability that one of `operations` needs.
pub(crate) fn get_durability(operations: &[Operation]) -> Durability {
    let durabilities = (operations.iter()).map(|operation| operation.get_policy().durability);
    durabilities.max().unwrap_or(Durability::Committed)
}
