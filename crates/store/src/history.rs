//! The store's interface for a member whose disks may all be empty or old.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::Instant;

use crate::error::{StoreError, Unavailability};
use crate::node::Node;
use crate::raft_types::{Operation, Outcome};
use crate::recovery::history::{HistoryError, Witness, WitnessSource, get_next_history_epoch};
use crate::recovery::rules;
use crate::report::{RetractOutcome, SaveOutcome, StoredReport, validate_report_id};
use crate::store::Store;
use crate::writer::{commit_operations, commit_ungated_operation, take_batch};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Store {
    /// Sets where the witness is read. The store verifies no history before the first call, and
    /// ignores later calls.
    pub fn set_witness_source(&self, source: WitnessSource) {
        let _ = self.inner.node.history.source.set(source);
    }

    /// Returns whether the store is known to have every write that its member has acknowledged.
    /// Until then this node is not ready, answers no lookup and publishes nothing.
    pub fn check_history(&self) -> Result<(), HistoryError> {
        self.inner.node.history.get_result()
    }

    /// Fails if an export may lack acknowledged reports. The caller's runtime needs a timer.
    ///
    /// Without the witness, it passes if this node has held every write since it last had the witness.
    pub async fn check_history_for_export(&self) -> Result<(), StoreError> {
        let node = &self.inner.node;
        let holds_every_write =
            rules::get_required_copy_count(node.group.len()) == node.group.len();
        match wait_for_result(node).await {
            Err(HistoryError::NoWitness) => (holds_every_write
                && node.directory.attestor.has_verified_history())
            .then_some(())
            .ok_or(HistoryError::UnverifiedExport.into()),
            result => Ok(result?),
        }
    }

    /// Like [`Self::check_history_for_export`], for a read that must work without the aggregators:
    /// a store that has any report passes once the witness is overdue.
    pub async fn check_history_for_read(&self) -> Result<(), StoreError> {
        match self.check_history_for_export().await {
            Err(StoreError::History(HistoryError::UnverifiedExport)) => {
                let has_report = !self.export_reports(None, 1).await?.is_empty();
                has_report
                    .then_some(())
                    .ok_or(HistoryError::NoWitness.into())
            }
            result => result,
        }
    }

    /// Returns the witness for the next minimum, if this node leads and knows one.
    pub fn get_leader_witness(&self) -> Option<Witness> {
        let (node, position) = (&self.inner.node, self.get_leader_position()?);
        let metrics = node.get_replica().ok()?.raft.metrics();
        let metrics = metrics.borrow_watched();
        let logs = (metrics.replication.iter().flatten()).map(|(raft_id, last)| (*raft_id, *last));
        let required = rules::get_required_copy_count(node.group.len());
        let durable = (logs
            .clone()
            .filter_map(|(_, last)| last.min(metrics.last_applied)))
        .filter(|&log_id| rules::count_copies(logs.clone(), log_id) >= required)
        .max();
        match durable.filter(|log_id| log_id.leader_id.term == position.term) {
            Some(log_id) if u64::from(log_id.leader_id.node_id) == position.leader => {
                Some(Witness::new(position.epoch, log_id))
            }
            _ => node
                .history
                .get_inherited_witness(position.term, position.epoch),
        }
    }

    /// Starts a new history from the present contents of a store that is behind, and returns `true`.
    /// Returns `false` if the store is not behind. The caller's runtime needs a timer.
    pub async fn accept_loss(&self) -> Result<bool, StoreError> {
        match wait_for_result(&self.inner.node).await {
            Err(HistoryError::Behind) => {}
            result => return Ok(result.map(|()| false)?),
        }
        self.run_on_store_thread(|node| async move {
            let witness = (node.history.get_witness()).ok_or(Unavailability::Recovering)?;
            let operation = Operation::RaiseEpoch(get_next_history_epoch(witness.epoch));
            commit_ungated_operation(&node, operation).await
        })
        .await?;
        Ok(true)
    }

    /// Saves reports from a backup in a store that is behind. They count after [`Self::accept_loss`].
    pub async fn restore_reports(
        &self,
        reports: Vec<StoredReport>,
    ) -> Result<Vec<SaveOutcome>, StoreError> {
        (reports.iter().enumerate())
            .try_for_each(|(position, report)| report.validate(position))?;
        let outcomes = self
            .write_while_behind(reports.into_iter().map(Operation::Save))
            .await?;
        let convert_outcome = |outcome| match outcome {
            Outcome::Save(outcome) => Ok(outcome),
            _ => Err(Unavailability::InvalidMessage.into()),
        };
        outcomes.into_iter().map(convert_outcome).collect()
    }

    /// Like [`Self::restore_reports`], for a retraction.
    pub async fn restore_retraction(&self, report_id: &str) -> Result<RetractOutcome, StoreError> {
        validate_report_id(report_id, 0)?;
        let report_id = report_id.to_owned();
        match self
            .write_while_behind([Operation::Retract { report_id }].into_iter())
            .await?[..]
        {
            [Outcome::Retract(outcome)] => Ok(outcome),
            _ => Err(Unavailability::InvalidMessage.into()),
        }
    }

    /// Returns the quarantines that no compaction deletes, because they may hold the only copy of a
    /// report. It reads the data directory.
    pub fn list_kept_quarantines(&self) -> Vec<PathBuf> {
        let directory = &self.inner.node.directory;
        let paths = self
            .check_history()
            .ok()
            .and_then(|()| directory.list_kept_quarantines().ok());
        paths.unwrap_or_default()
    }

    /// A store that is behind publishes nothing, so these writes bypass the write gate.
    async fn write_while_behind(
        &self,
        operations: impl Iterator<Item = Operation>,
    ) -> Result<Vec<Outcome>, Unavailability> {
        let (mut operations, mut outcomes) = (operations.peekable(), Vec::new());
        while operations.peek().is_some() {
            let (batch, _) = take_batch(&mut operations);
            let commit = |node: Arc<Node>| async move {
                let deadline = Instant::now() + node.get_request_timeout();
                commit_operations(&node, Arc::new(batch), deadline).await
            };
            outcomes.extend(self.run_on_store_thread(commit).await?.1);
        }
        // Otherwise the store may be publishing, and the retry waits for that.
        let is_behind = self.check_history() == Err(HistoryError::Behind);
        is_behind
            .then_some(outcomes)
            .ok_or(Unavailability::Recovering)
    }
}

/// Gives a check that is in progress the request timeout to finish.
async fn wait_for_result(node: &Node) -> Result<(), HistoryError> {
    let (started_at, timeout) = (Instant::now(), node.get_request_timeout());
    loop {
        let result = node.history.get_result();
        let waited = match result {
            Err(HistoryError::NoWitness) => started_at.elapsed().max(node.history.get_run_age()),
            Err(HistoryError::Unconfirmed) => started_at.elapsed(),
            _ => return result,
        };
        if waited >= timeout {
            return result;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
