//! Stages reports and commits them. [`crate::state::standby::staging`] has the replicated part.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::api::store::Store;
use crate::replication::node::Node;
use crate::replication::recovery::history::HistoryRequirement::Current;
use crate::replication::writer::{commit_operation, commit_operations, take_batch};
use crate::state::applied::State;
use crate::state::operations::{Operation, Outcome};
use crate::state::schema::{PROGRESS_KEY, Progress};
use crate::state::standby::staging::REBUILD_CHANGE_COUNT;
use crate::tasks::staging::{COMMIT_ALL, MAX_CHANGE_COUNT};
use crate::types::error::{StoreError, Unavailability};
use crate::types::log_ids::LogPosition;
use crate::types::recovery_rules::is_in_history;
use crate::types::report::{SaveOutcome, StoredReport};

/// How long a tokenized batch waits for its turn, and then for room in the delta. A retry would use the import budget again.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// The shortest time between two requests for one commit.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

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
