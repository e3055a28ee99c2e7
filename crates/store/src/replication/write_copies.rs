//! The third copy of a write while one of three nodes is catching up (journal/design/node-replacement.md).
//!
//! That node cannot append to its log before it has the state. So the leader sends it each committed write,
//! which it syncs to a file. It deletes the file once its own log has the entry. If the group's history
//! lacks the entry, both other disks were lost, and the node commits the write again before a new history starts.
//!
//! A larger group needs no copies. They would also be unsafe there: a recovery compares only logs, and
//! two nodes that lack a write could be its only participants with good disks.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use nilhaven_api::ApprovalOutcome;
use openraft::RaftMetrics;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::engine::executor::Failure;
use crate::replication::api_tokens::inheritance::Inheritance;
use crate::replication::network::messages::{RaftMessage, Request};
use crate::replication::node::Node;
use crate::replication::recovery::history::HistoryRequirement;
use crate::replication::replica::Replica;
use crate::replication::writer::{BATCH_BYTES, commit_operations};
use crate::state::api_tokens::TokenChange;
use crate::state::applied::State;
use crate::state::disputes::rows::DisputeOutcome;
use crate::state::operations::{Operation, Outcome, Types};
use crate::state::reports::restore::RestoredReport;
use crate::state::write_policy::{ChangedRows, CopyContent};
use crate::storage::write_copies::WriteCopy;
use crate::types::error::Unavailability;
use crate::types::log_ids::{LogId, RaftId};
use crate::types::recovery_rules::{count_copies, get_required_copy_count};
use crate::types::report::SaveOutcome;
use crate::types::runtime::spawn_blocking;

const GROUP_SIZE: usize = 3;
/// Bounds the duration of one call of [`remove_copies`].
const MAX_COPIES_PER_STEP: usize = 256;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct WriteCopies {
    /// As leader, the newest entry that is in two logs and has a copy on the third node.
    newest_copied: Mutex<Option<LogId>>,
    additions: Notify,
    /// Held while copies are replayed and deleted.
    removal_lock: tokio::sync::Mutex<()>,
}

impl WriteCopies {
    pub(crate) fn get_newest_copied(&self) -> Option<LogId> {
        *self.newest_copied.lock()
    }
}

/// Returns whether the operation with `outcome` is in effect, also by an earlier attempt.
fn has_succeeded(outcome: Outcome) -> bool {
    use SaveOutcome::{Amended, Created, Duplicate};
    match outcome {
        Outcome::Save(outcome) | Outcome::Statistics(outcome) => {
            matches!(outcome, Created | Duplicate | Amended)
        }
        Outcome::Dispute(outcome) => matches!(
            outcome,
            DisputeOutcome::Applied | DisputeOutcome::Decided | DisputeOutcome::Duplicate
        ),
        Outcome::Approval(outcome) => outcome == ApprovalOutcome::Applied,
        Outcome::Applied(is_applied) => is_applied,
        Outcome::ChangeApiToken(result) => result.is_ok(),
        Outcome::Retract(_) | Outcome::RequestSweep { .. } | Outcome::Compact { .. } => true,
    }
}

/// Returns the [`CopyContent`] of the operations that have succeeded. `state` has applied them. It blocks.
pub(crate) fn select_copy_operations(
    state: &State,
    (operations, outcomes): (&[Operation], &[Outcome]),
    unix_time_ms: Option<i64>,
) -> io::Result<Vec<Operation>> {
    let mut selected = Vec::new();
    for (operation, _) in
        (operations.iter().zip(outcomes)).filter(|(_, outcome)| has_succeeded(**outcome))
    {
        let policy = operation.get_policy();
        match (policy.copy_content, operation) {
            (CopyContent::Nothing, _) => {}
            (CopyContent::Operation, Operation::AuditRequest(request)) => {
                let mut request = request.clone();
                request.unix_time_ms = request.unix_time_ms.or(unix_time_ms);
                selected.push(Operation::AuditRequest(request));
            }
            // It must succeed in a table that lacks the other tokens with the scope `admin`.
            (
                CopyContent::Operation,
                &Operation::ChangeApiToken(TokenChange::RevokeAfter(name, _)),
            ) => {
                selected.push(Operation::ChangeApiToken(TokenChange::InheritRevocation(
                    name,
                )));
            }
            // It must succeed in a store that lacks that revision.
            (CopyContent::Operation, Operation::RetractRevision { report_id, .. }) => {
                let report_id = report_id.clone();
                selected.push(Operation::Retract { report_id });
            }
            (CopyContent::Operation, _) => selected.push(operation.clone()),
            (CopyContent::Report, _) => {
                if let ChangedRows::Report(report_id) = policy.changed_rows {
                    let record = state.read_report(report_id.to_owned())?;
                    let restored = record.and_then(|record| {
                        let (report, provenance) = (record.report?, record.provenance);
                        Some(RestoredReport { report, provenance })
                    });
                    selected.extend(restored.map(Operation::Restore));
                }
            }
        }
    }
    Ok(selected)
}

/// The leader's own position is its last synced entry, like a follower's.
fn list_durable_logs(
    metrics: &RaftMetrics<Types>,
) -> impl Iterator<Item = (RaftId, Option<LogId>)> {
    (metrics.replication.iter().flatten()).map(|(raft_id, matched)| (*raft_id, *matched))
}

/// Waits until as many machines hold the committed write with `log_id` durably as an acknowledgement needs.
pub(crate) async fn wait_for_copies(
    node: &Node,
    replica: &Replica,
    (log_id, is_small): (LogId, bool),
    write: (&Arc<Vec<Operation>>, &[Outcome]),
) -> Result<(), Unavailability> {
    let required = get_required_copy_count(node.group.len());
    // An import must not outrun the transfer: a purge of the log would make that start over.
    let max_log_bytes =
        (node.options.retained_log_bytes).saturating_mul(CATCH_UP_RETENTION_FACTOR / 2);
    let may_copy = node.group.len() == GROUP_SIZE
        && (is_small || replica.storage.log.get_total_bytes() < max_log_bytes);
    let copy = async {
        let holder = send_copy(node, replica, log_id, write).await?;
        wait_for_logs(replica, log_id, required - 1, Some(holder)).await?;
        let mut newest_copied = replica.write_copies.newest_copied.lock();
        *newest_copied = newest_copied.max(Some(log_id));
        Ok(())
    };
    tokio::select! {
        biased;
        result = wait_for_logs(replica, log_id, required, None) => result,
        result = copy, if may_copy => result,
    }
}

/// Waits until `required` machines other than `excluded_node` have synced `log_id`.
async fn wait_for_logs(
    replica: &Replica,
    log_id: LogId,
    required: usize,
    excluded_node: Option<u8>,
) -> Result<(), Unavailability> {
    wait_for_metrics(replica, |metrics| {
        let logs = list_durable_logs(metrics)
            .filter(|(raft_id, _)| Some(raft_id.get_node()) != excluded_node);
        (count_copies(logs, log_id) >= required).then_some(())
    })
    .await
}

/// Returns the first result of `find` while this node leads.
async fn wait_for_metrics<T>(
    replica: &Replica,
    find: impl Fn(&RaftMetrics<Types>) -> Option<T>,
) -> Result<T, Unavailability> {
    let mut metrics = replica.raft.metrics();
    loop {
        match &*metrics.borrow_watched() {
            current if current.replication.is_none() => return Err(Unavailability::NoLeader),
            current => {
                if let Some(value) = find(current) {
                    return Ok(value);
                }
            }
        }
        (metrics.changed().await).map_err(|_| Unavailability::Recovering)?;
    }
}

/// Waits until a node that lacks `log_id` is a learner or needs a snapshot. Returns it once it has synced a copy.
async fn send_copy(
    node: &Node,
    replica: &Replica,
    log_id: LogId,
    (operations, outcomes): (&Arc<Vec<Operation>>, &[Outcome]),
) -> Result<u8, Unavailability> {
    let find_runs = |metrics: &RaftMetrics<Types>| {
        let membership = metrics.membership_config.membership();
        let holders = Vec::from_iter(
            list_durable_logs(metrics).filter(|&(_, matched)| matched >= Some(log_id)),
        );
        let runs = Vec::from_iter(list_durable_logs(metrics).filter(|&(raft_id, matched)| {
            let is_learner = membership
                .non_write_voter_ids()
                .any(|learner| learner == raft_id);
            (is_learner || matched < metrics.purged)
                && holders
                    .iter()
                    .all(|(holder, _)| holder.get_node() != raft_id.get_node())
        }));
        (!runs.is_empty()).then_some(runs)
    };
    loop {
        let runs = wait_for_metrics(replica, find_runs).await?;
        let (operations, outcomes) = (operations.clone(), outcomes.to_vec());
        let state = replica.storage.machine.get_current().state;
        let unix_time_ms = node.get_unix_time_ms();
        let select = move || select_copy_operations(&state, (&operations, &outcomes), unix_time_ms);
        let copy = WriteCopy {
            log_id,
            operations: Arc::new(replica.storage.disk.run(select).await?),
        };
        let calls = runs.into_iter().map(|(target, _)| {
            let message = Box::new(RaftMessage::KeepCopy(copy.clone()));
            let call = (node.links).call(
                target.get_node(),
                Request::Raft { target, message },
                node.get_request_timeout(),
            );
            Box::pin(async move { call.await.map(|()| target.get_node()) })
        });
        if let Ok(holder) = select_ok(calls).await.map(|(holder, _)| holder) {
            return Ok(holder);
        }
        sleep(RETRY_INTERVAL).await;
    }
}

pub(crate) async fn keep_copy(
    node: &Node,
    replica: &Replica,
    copy: WriteCopy,
) -> Result<(), Unavailability> {
    let directory = node.directory.clone();
    let result = spawn_blocking(move || directory.write_copy(&copy)).await;
    replica.write_copies.additions.notify_one();
    let result = result.map_err(io::Error::from).flatten();
    Ok(result.inspect_err(|error| tracing::warn!(%error, "cannot store a write copy"))?)
}

/// Removes this node's copies whenever it is up to date.
pub(crate) async fn run_copy_removal(node: &Node, replica: &Replica) {
    loop {
        let result = match node.is_up_to_date() {
            true => remove_copies(node, replica, HistoryRequirement::Current).await,
            false => Err(Unavailability::Recovering),
        };
        match result {
            Ok(true) => {}
            Ok(false) => replica.write_copies.additions.notified().await,
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

pub(crate) async fn list_copies(node: &Node, replica: &Replica) -> io::Result<Vec<LogId>> {
    let directory = node.directory.clone();
    (replica.storage.disk)
        .run(move || directory.list_copies())
        .await
}

/// Has every node of a store that is behind commit its copies, so that the new history starts with them.
pub(crate) async fn replay_group_copies(node: &Node) -> Result<(), Unavailability> {
    if node.group.len() == GROUP_SIZE {
        for &peer in &node.group {
            let timeout = 2 * node.get_request_timeout();
            while (node.links.call(peer, Request::ReplayCopies, timeout)).await? {}
        }
    }
    Ok(())
}

/// Deletes some of the oldest copies, after it has committed those that the history lacks.
/// Returns whether there were any.
pub(crate) async fn remove_copies(
    node: &Node,
    replica: &Replica,
    requirement: HistoryRequirement,
) -> Result<bool, Unavailability> {
    let _exclusive = replica.write_copies.removal_lock.lock().await;
    let log_ids = list_copies(node, replica).await?;
    if log_ids.is_empty() {
        return Ok(false);
    }
    // The state then has each listed write that is in the group's history.
    crate::replication::lease::read_current_state(node, replica, true).await?;
    let (mut removable_ids, mut operations, mut byte_count) = (Vec::new(), Vec::new(), 0);
    for log_id in log_ids.into_iter().take(MAX_COPIES_PER_STEP) {
        if !replica.has_applied_entry(log_id).await? {
            let lost = read_lost_write(node, log_id).await?;
            byte_count += lost.iter().map(Operation::estimate_bytes).sum::<usize>();
            operations.extend(lost);
        }
        removable_ids.push(log_id);
        if byte_count >= BATCH_BYTES {
            break;
        }
    }
    // The tokens of a copy are inherited like those of a node's file.
    let is_token_change = |operation: &Operation| matches!(operation, Operation::ChangeApiToken(_));
    if operations.iter().any(is_token_change) {
        match Inheritance::read(node, replica).1 {
            Inheritance::Allowed => {}
            Inheritance::Refused => operations.retain(|operation| !is_token_change(operation)),
            Inheritance::Undecided => return Err(Unavailability::UnverifiedHistory),
        }
    }
    if !operations.is_empty() {
        let operation_count = operations.len();
        tracing::warn!(
            operation_count,
            "committing writes again that the store's history lacks"
        );
        commit_operations(node, operations, requirement).await?;
    }
    replica.storage.sync_state().await?;
    let directory = node.directory.clone();
    let delete = move || directory.delete_copies(&removable_ids);
    replica.storage.disk.run(delete).await?;
    Ok(true)
}

async fn read_lost_write(node: &Node, log_id: LogId) -> io::Result<Vec<Operation>> {
    let directory = node.directory.clone();
    match spawn_blocking(move || directory.read_copy(log_id)).await? {
        Err(error) if Failure::from_error(&error) == Failure::Corrupt => {
            tracing::error!(%error, %log_id, "discarding a write copy that is incomplete or corrupt");
            Ok(Vec::new())
        }
        result => result,
    }
}

/// While a learner catches up, the log may grow to this multiple of `retained_log_bytes`, so that
/// the entries after its snapshot are still there when it has installed it.
pub(crate) const CATCH_UP_RETENTION_FACTOR: u64 = 16;
