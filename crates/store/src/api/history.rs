//! The store's interface for a member whose disks may all be empty or old.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use itertools::Itertools;
use openraft::async_runtime::WatchReceiver;
use tokio::time::Instant;

use crate::api::store::Store;
use crate::replication::node::Node;
use crate::replication::recovery::history::{
    HistoryRequirement, HistorySettings, Witness, has_history_ended,
};
use crate::replication::replica::Replica;
use crate::replication::write_copies::{list_copies, replay_group_copies};
use crate::replication::writer::{
    BATCH_BYTES, commit_operation, commit_operations, take_batch, wait_for_publication,
};
use crate::state::applied::State;
use crate::state::operations::{Operation, Outcome};
use crate::state::schema::Progress;
use crate::tasks::token_exchange::commit_known_tokens;
use crate::types::error::{HistoryError, StoreError, Unavailability};
use crate::types::log_ids::{HistoryIdentity, RaftId, get_history_number};
use crate::types::recovery_rules;
use crate::types::report::{
    ReportRecord, ReportState, RetractOutcome, StoredReport, validate_report_id,
};

const SWEEP_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a read waits for the fence's lease, and for the history check that follows an accepted loss.
const RECHECK_TIMEOUT: Duration = Duration::from_secs(1);

impl Store {
    /// Sets the settings of the history check, before [`Self::set_host`]. Later calls are ignored.
    pub fn set_history_settings(&self, settings: HistorySettings) {
        let _ = self.inner.node.history.settings.set(settings);
    }

    /// Returns whether the store is known to have every write that its member has acknowledged.
    /// Until then this node is not ready, answers no lookup and publishes nothing.
    pub fn check_history(&self) -> Result<(), HistoryError> {
        self.inner.node.history.get_result()
    }

    /// Like [`Self::check_history`], with the identity of the log once it has been compared.
    pub fn identify_history(&self) -> (Result<(), HistoryError>, Option<HistoryIdentity>) {
        self.inner.node.history.get_identified_result()
    }

    /// Like [`Self::check_history`], after a check that is in progress. The caller's runtime needs a timer.
    pub async fn wait_for_history_check(&self) -> Result<(), HistoryError> {
        self.inner.node.wait_for_history_check().await
    }

    /// Fails if a read may lack acknowledged reports. The caller's runtime needs a timer.
    ///
    /// Without the witness, it passes if this node has held every write since it last had the witness.
    /// It always needs the fence's lease, because other machines may have replaced this one.
    pub async fn check_history_for_read(&self) -> Result<(), StoreError> {
        let node = &self.inner.node;
        let result = node.wait_for_history_check().await;
        if matches!(result, Ok(()) | Err(HistoryError::NoWitness)) {
            (tokio::time::timeout(RECHECK_TIMEOUT, node.history.fence.wait_for_lease()).await)
                .map_err(|_| HistoryError::UnverifiedRead)?;
        }
        match result {
            Ok(()) if node.history.fence.is_check_outdated() => {
                let recheck = node.history.fence.wait_for_recheck();
                (tokio::time::timeout(RECHECK_TIMEOUT, recheck).await)
                    .map_err(|_| HistoryError::UnverifiedRead.into())
            }
            Err(HistoryError::NoWitness) => {
                let is_complete = holds_every_write(node)
                    && !has_history_ended(node)
                    && list_copies(node, &*node.get_replica()?)
                        .await
                        .is_ok_and(|copies| copies.is_empty());
                (is_complete.then_some(())).ok_or(HistoryError::UnverifiedRead.into())
            }
            result => Ok(result?),
        }
    }

    /// Like [`Self::check_history_for_read`], for a caller that accepts an old store: one that has
    /// any report passes once the witness is overdue.
    pub async fn check_history_for_unverified_read(&self) -> Result<(), StoreError> {
        match self.check_history_for_read().await {
            Err(StoreError::History(HistoryError::UnverifiedRead)) => {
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
        let replica = node.get_replica().ok()?;
        let metrics = replica.raft.metrics();
        let metrics = metrics.borrow_watched();
        let logs = (metrics.replication.iter().flatten()).map(|(raft_id, last)| (*raft_id, *last));
        let required = recovery_rules::get_required_copy_count(node.group.len());
        let durable = (logs
            .clone()
            .filter_map(|(_, last)| last.min(metrics.last_applied)))
        .filter(|&log_id| recovery_rules::count_copies(logs.clone(), log_id) >= required)
        .chain(replica.write_copies.get_newest_copied())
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

    /// Starts a new history from the present contents of a store that is behind, and returns `true`
    /// once the write gate has passed it and the fence has stored it.
    /// Returns `false` if the store is not behind. Either way, unfinished restores then count as they are.
    ///
    /// With `expected_founder`, it changes no store with another [`HistoryIdentity::generation_founder`],
    /// ends no unfinished restore, and returns whether that generation is current. The caller's runtime needs a timer.
    pub async fn accept_loss(&self, expected_founder: Option<u64>) -> Result<bool, StoreError> {
        let node = &self.inner.node;
        let _ = node.wait_for_history_check().await;
        let (result, identity) = self.identify_history();
        let is_behind = match result {
            Err(HistoryError::Behind) => true,
            result => result.map(|()| false)?,
        };
        let founder = identity
            .ok_or(Unavailability::Recovering)?
            .generation_founder;
        if expected_founder.is_some_and(|expected| expected != founder) {
            return Ok(false);
        }
        if expected_founder.is_none() {
            self.end_restores(None).await?;
        }
        if is_behind {
            self.run_on_store_thread(|node| async move { replay_group_copies(&node).await })
                .await?;
            self.wait_for_restored_levels().await?;
            self.run_on_store_thread(|node| async move { start_history(&node, founder).await })
                .await?;
        }
        // Until the aggregators have a witness of the new history, the old one can continue.
        if is_behind || node.history.may_be_unpublished(get_epoch(node)?) {
            let result = self.wait_for_witness().await;
            result.inspect_err(|_| node.history.request_recheck())?;
        }
        let (fence, history) = (&node.history.fence, get_history_number(get_epoch(node)?));
        if fence.is_enabled() {
            if fence.get_newest_history() < history {
                node.history.request_recheck();
            }
            tokio::time::timeout(node.get_request_timeout(), fence.wait_for_history(history))
                .await
                .map_err(|_| StoreError::UnfencedHistory)?;
        }
        Ok(is_behind || expected_founder.is_some())
    }

    /// Fails until a scoring service has scored every identifier since the last restore. The levels
    /// of a backup or an old disk may be outdated, so the holders must answer until then.
    async fn wait_for_restored_levels(&self) -> Result<(), StoreError> {
        let node = &self.inner.node;
        if !inspect_progress(node, Progress::uses_service)? {
            return Ok(());
        }
        let read_index = |state: &State| Ok(state.last_write_index.load(Ordering::Acquire));
        let last_write_index = self.read_records(read_index).await?;
        let request_index = match node.history.get_restore_sweep_index(last_write_index) {
            Some(log_index) => log_index,
            None => {
                let request = |node: Arc<Node>| async move {
                    let requirement = HistoryRequirement::Behind;
                    commit_operation(&node, Operation::RequestSweep, requirement).await
                };
                let Outcome::RequestSweep { log_index } = self.run_on_store_thread(request).await?
                else {
                    return Err(Unavailability::InvalidMessage.into());
                };
                node.history.set_restore_sweep_index(log_index);
                log_index
            }
        };
        let deadline = Instant::now() + node.get_request_timeout();
        while inspect_progress(node, Progress::get_published_sweep_index)? < request_index {
            if Instant::now() >= deadline {
                return Err(StoreError::UnscoredRestore);
            }
            tokio::time::sleep(SWEEP_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns a live report of a store that is behind, once [`Self::accept_loss`] has requested a sweep. The
    /// scoring service may need it for the level with which the new history starts.
    pub async fn get_report_for_scoring(&self, report_id: &str) -> Option<ReportRecord> {
        let history = &self.inner.node.history;
        history.is_behind_since_before(u64::MAX).then_some(())?;
        // A change of the scorer starts a sweep too, but without an operator.
        let read_index = |state: &State| Ok(state.last_sweep_request_index.load(Ordering::Acquire));
        let request_index = self.read_records(read_index).await.ok()?;
        let uses_service = inspect_progress(&self.inner.node, Progress::uses_service).ok()?;
        (uses_service && history.is_behind_since_before(request_index)).then_some(())?;
        let record = self.get_report(report_id).await.ok()??;
        (record.state == ReportState::Live).then_some(record)
    }

    /// Waits until the aggregators have a witness of every committed entry.
    pub(crate) async fn wait_for_witness(&self) -> Result<(), Unavailability> {
        self.run_on_store_thread(|node| async move { wait_for_publication(&node).await })
            .await
    }

    /// Returns the number of losses that the member had accepted at the last applied entry.
    pub fn get_history_number(&self) -> Result<u64, Unavailability> {
        Ok(get_history_number(get_epoch(&self.inner.node)?))
    }

    /// Returns [`Progress::write_history`], or 0 while the node has no state and so takes no write.
    pub(crate) fn get_write_history(&self) -> u32 {
        inspect_progress(&self.inner.node, |progress| progress.write_history).unwrap_or(0)
    }

    /// Retracts reports that a backup lists as retracted, also in a store that is behind.
    ///
    /// After an error some of them may have been retracted. Repeating the call is safe.
    pub async fn restore_retractions(
        &self,
        report_ids: Vec<String>,
    ) -> Result<Vec<RetractOutcome>, StoreError> {
        (report_ids.iter().enumerate())
            .try_for_each(|(position, report_id)| validate_report_id(report_id, position))?;
        let (node, queue) = (&self.inner.node, &self.inner.imports);
        let mut outcomes = Vec::new();
        for batch in build_retraction_batches(report_ids) {
            outcomes.extend(match self.check_history() {
                Err(HistoryError::Behind) => self.write_while_behind(batch.into_iter()).await?,
                _ => queue.write(node, batch.into_iter(), true).await?,
            });
        }
        let convert_outcomes = |(_, outcome)| match outcome {
            Outcome::Retract(outcome) => Ok(outcome),
            _ => Err(Unavailability::InvalidMessage.into()),
        };
        outcomes
            .into_iter()
            .tuples()
            .map(convert_outcomes)
            .collect()
    }

    /// Returns the siblings that this node ignores, because their fingerprint key differs from its own.
    pub fn list_foreign_peers(&self) -> Vec<u8> {
        Vec::from_iter(self.inner.node.links.list_foreign_peers())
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
    pub(crate) async fn write_while_behind(
        &self,
        operations: impl Iterator<Item = Operation>,
    ) -> Result<Vec<Outcome>, Unavailability> {
        let (mut operations, mut outcomes) = (operations.peekable(), Vec::new());
        while operations.peek().is_some() {
            let (batch, _) = take_batch(&mut operations);
            let commit = |node: Arc<Node>| async move {
                commit_operations(&node, batch, HistoryRequirement::Behind).await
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

/// Precedes each retraction by the save of an empty report, so that the tombstone is not that of an
/// unknown ID. No batch exceeds [`BATCH_BYTES`], so each is one log entry and no empty report can remain.
fn build_retraction_batches(report_ids: Vec<String>) -> Vec<Vec<Operation>> {
    let (mut batches, mut byte_count) = (Vec::<Vec<Operation>>::new(), 0);
    for report_id in report_ids {
        let placeholder = StoredReport::create_empty(report_id.clone());
        let pair = [
            Operation::Save(placeholder),
            Operation::Retract { report_id },
        ];
        let pair_bytes: usize = pair.iter().map(Operation::estimate_bytes).sum();
        byte_count += pair_bytes;
        match batches.last_mut() {
            Some(batch) if byte_count <= BATCH_BYTES => batch.extend(pair),
            _ => {
                batches.push(pair.into());
                byte_count = pair_bytes;
            }
        }
    }
    batches
}

/// The marker shows only that the disk is unaltered. If the node has since voted on another machine,
/// the disks that know it keep this run from voting together with every node.
fn holds_every_write(node: &Node) -> bool {
    let votes_with_every_node = |replica: Arc<Replica>| {
        let count_nodes = |progress: &Progress| {
            let voters = progress.membership.voter_ids();
            voters.map(RaftId::get_node).unique().count()
        };
        replica.is_voter()
            && replica.storage.machine.inspect_progress(count_nodes) == node.group.len()
    };
    recovery_rules::get_required_copy_count(node.group.len()) == node.group.len()
        && node.directory.attestor.has_verified_history()
        && node.get_replica().is_ok_and(votes_with_every_node)
}

fn inspect_progress<T>(node: &Node, inspect: fn(&Progress) -> T) -> Result<T, Unavailability> {
    Ok(node
        .get_replica()?
        .storage
        .machine
        .inspect_progress(inspect))
}

fn get_epoch(node: &Node) -> Result<u64, Unavailability> {
    inspect_progress(node, |progress| progress.epoch)
}

async fn start_history(node: &Node, generation_founder: u64) -> Result<(), Unavailability> {
    // A later history inherits no API tokens.
    commit_known_tokens(node).await?;
    let epoch = node.history.select_replacement_epoch(get_epoch(node)?);
    let mut operations = vec![
        Operation::RaiseEpoch(epoch.ok_or(Unavailability::Recovering)?),
        Operation::StartHistory,
    ];
    // The service could not export or search the reports during the last sweep.
    operations
        .extend(inspect_progress(node, Progress::uses_service)?.then_some(Operation::RequestSweep));
    let requirement = HistoryRequirement::BehindInGeneration(generation_founder);
    commit_operations(node, operations, requirement).await?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::report::MAX_REPORT_ID_BYTES;

    #[test]
    fn restored_retraction_shares_a_log_entry_with_its_empty_report() {
        for id_length in (4..=MAX_REPORT_ID_BYTES).step_by(17) {
            let report_ids =
                Vec::from_iter((0..1000).map(|number| format!("{number:0id_length$}")));
            let mut retracted_ids = Vec::new();
            for batch in build_retraction_batches(report_ids.clone()) {
                let (entry, _) = take_batch(&mut batch.into_iter());
                for pair in entry.chunks(2) {
                    let [Operation::Save(report), Operation::Retract { report_id }] = pair else {
                        panic!("id_length {id_length} gives the operations {pair:?}");
                    };
                    assert_eq!(report.content.report_id, *report_id);
                    retracted_ids.push(report_id.clone());
                }
            }
            assert_eq!(retracted_ids, report_ids);
        }
        assert_eq!(
            build_retraction_batches(vec!["0".repeat(36); 1000]).len(),
            1
        );
    }
}
