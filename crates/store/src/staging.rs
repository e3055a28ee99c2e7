//! Stages reports and commits them. [`crate::storage::staging`] has the replicated part.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::error::{StoreError, Unavailability};
use crate::node::Node;
use crate::raft_types::{LogPosition, Operation, Outcome};
use crate::recovery::history::HistoryRequirement::Current;
use crate::recovery::rules::is_in_history;
use crate::replica::Replica;
use crate::report::{SaveOutcome, StoredReport};
use crate::storage::schema::{PROGRESS_KEY, Progress};
use crate::storage::staging::REBUILD_CHANGE_COUNT;
use crate::storage::state::State;
use crate::store::Store;
use crate::writer::{commit_operation, commit_operations, take_batch};

/// How long a tokenized batch waits for its turn, and then for room in the delta. A retry would use the import budget again.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// The level changes at which even a tokenized batch waits. The rest of the delta is for live writes.
const MAX_CHANGE_COUNT: usize = REBUILD_CHANGE_COUNT * 3 / 2;
/// The shortest time between two requests for one commit.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Checks for an abandoned import within `staging_idle_timeout_ms`.
const IDLE_CHECK_COUNT: u32 = 10;

/// Commits everything that precedes it.
const COMMIT_ALL: Operation = Operation::CommitStaged {
    log_index: u64::MAX,
};

/// Has the shards rebuilt while they have `limit` level changes. Returns false if that lasts beyond `max_wait`.
async fn wait_for_delta_capacity(
    node: &Node,
    limit: usize,
    max_wait: Duration,
) -> Result<bool, Unavailability> {
    let deadline = Instant::now() + max_wait;
    let count_changes = || {
        let state = node.get_replica()?.storage.machine.get_current().state;
        Ok::<_, Unavailability>(state.level_change_count.load(Ordering::Relaxed))
    };
    let mut has_requested_rebuild = false;
    while count_changes()? >= limit {
        if Instant::now() >= deadline {
            return Ok(false);
        }
        if !std::mem::replace(&mut has_requested_rebuild, true) {
            commit_operation(node, COMMIT_ALL, Current).await?;
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(true)
}

/// Has the shards rebuilt, and returns true, if the scoring service's levels for a backlog could overflow the delta.
/// An import leaves such a backlog, because it is faster than the service.
pub(crate) async fn request_rebuild_for_scoring(
    node: &Node,
    replica: &Replica,
) -> Result<bool, Unavailability> {
    let current = replica.storage.machine.get_current();
    let may_overflow = current.state.level_change_count.load(Ordering::Relaxed)
        >= REBUILD_CHANGE_COUNT
        && current.progress.service.unscored_count
            > (MAX_CHANGE_COUNT - REBUILD_CHANGE_COUNT) as u64;
    if may_overflow {
        replica.commit_operation(node, COMMIT_ALL).await?;
    }
    Ok(may_overflow)
}

impl Store {
    /// Fails with [`StoreError::StagingPaused`] while the delta has no room for staged reports.
    pub async fn wait_for_staging_capacity(&self) -> Result<(), StoreError> {
        let wait = |node: Arc<Node>| async move {
            wait_for_delta_capacity(&node, REBUILD_CHANGE_COUNT, node.get_request_timeout()).await
        };
        let has_capacity = self.run_on_store_thread(wait).await?;
        has_capacity.then_some(()).ok_or(StoreError::StagingPaused)
    }

    /// Like [`Store::save_reports`], but the reports need not count until [`Store::commit_staged_reports`]
    /// has returned true for the positions of the result. So the member stays covered, however many they are.
    pub async fn stage_reports(
        &self,
        reports: Vec<StoredReport>,
    ) -> Result<(Vec<SaveOutcome>, Vec<LogPosition>), StoreError> {
        for (index, report) in reports.iter().enumerate() {
            report.validate(index)?;
        }
        let mut operations = reports.into_iter().map(Operation::Stage);
        let (mut outcomes, mut positions) = (Vec::new(), Vec::new());
        while operations.len() > 0 {
            let (batch, byte_count) = take_batch(&mut operations);
            let (position, batch_outcomes) = self.stage_batch(batch, byte_count).await?;
            positions.push(position);
            for outcome in batch_outcomes {
                let Outcome::Save(outcome) = outcome else {
                    return Err(Unavailability::InvalidMessage.into());
                };
                outcomes.push(outcome);
            }
        }
        Ok((outcomes, positions))
    }

    async fn stage_batch(
        &self,
        operations: Vec<Operation>,
        byte_count: usize,
    ) -> Result<(LogPosition, Vec<Outcome>), StoreError> {
        let window = self.inner.staging_window.clone();
        let write = |node: Arc<Node>| async move {
            let mut reservation = (timeout(QUEUE_TIMEOUT, window.reserve_bytes(byte_count)).await)
                .map_err(|_| Unavailability::Overloaded)?;
            if !wait_for_delta_capacity(&node, MAX_CHANGE_COUNT, QUEUE_TIMEOUT).await? {
                return Ok(None);
            }
            reservation.started_at = Instant::now();
            (commit_operations(&node, operations, Current).await).map(Some)
        };
        (self.run_on_store_thread(write).await?).ok_or(StoreError::StagingPaused)
    }

    /// Makes the reports that were staged at `positions` count. Returns whether they are acknowledged, like
    /// saved ones; until then the call must be repeated.
    pub async fn commit_staged_reports(
        &self,
        positions: Vec<LogPosition>,
    ) -> Result<bool, StoreError> {
        let indexes = positions.iter().map(|position| position.index);
        let log_index = indexes.max().unwrap_or(0);
        let commit = |node: Arc<Node>| async move {
            let started_at = Instant::now();
            // The barrier is for an unfinished commit too: if no holder is reachable, the withdrawal lets it finish.
            let operations = vec![Operation::CommitStaged { log_index }, Operation::Barrier];
            let (position, outcomes) = commit_operations(&node, operations, Current).await?;
            let is_committed = outcomes[0] == Outcome::Applied(true);
            if !is_committed {
                sleep_until(started_at + POLL_INTERVAL).await;
            }
            Ok((position, is_committed))
        };
        let (commit_position, is_committed) = self.run_on_store_thread(commit).await?;
        // No witness waits for a staged batch, so old disks that lack only such batches pass as current.
        let check_history = move |state: &State| {
            Ok((
                state.has_entries(&[commit_position])?,
                state.has_entries(&positions)?,
            ))
        };
        match self.read_records(check_history).await? {
            (true, true) if !is_committed && self.is_restore_unfinished() => {
                Err(StoreError::UnfinishedRestore)
            }
            (true, true) => Ok(is_committed),
            (true, false) => Err(StoreError::StagedBatchesLost),
            (false, _) => Err(Unavailability::Unpublished.into()),
        }
    }
}

impl State {
    fn has_entries(&self, positions: &[LogPosition]) -> io::Result<bool> {
        let applied =
            (self.read_value::<Progress>(PROGRESS_KEY)?).and_then(|progress| progress.applied);
        for position in positions {
            let leader_start = self.find_leader_start(position.index)?;
            if !is_in_history(position.to_log_id(), applied, leader_start) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// On the leader, commits an abandoned import, whose reports would otherwise be listed and never count.
pub(crate) async fn commit_abandoned_imports(node: &Node, replica: &Replica) {
    let idle_timeout = Duration::from_millis(node.options.staging_idle_timeout_ms);
    let (mut previous_index, mut changed_at) = (None, Instant::now());
    loop {
        sleep(idle_timeout / IDLE_CHECK_COUNT).await;
        if !replica.raft.is_leader() {
            continue;
        }
        let state = replica.storage.machine.get_current().state;
        let read_index =
            move || state.read_shards(|shards, _| shards.staging.get_hidden_index())?;
        let index = tokio::task::spawn_blocking(read_index).await.ok().flatten();
        if index != previous_index {
            (previous_index, changed_at) = (index, Instant::now());
        } else if index.is_some() && changed_at.elapsed() >= idle_timeout {
            // After a failure, the next check repeats it. If no holder is reachable, the withdrawal
            // that the barrier causes lets the commit finish.
            let _ = commit_operations(node, vec![COMMIT_ALL, Operation::Barrier], Current).await;
        }
    }
}
