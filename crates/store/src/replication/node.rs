//! The state that a store node keeps for its whole life, across runs of Raft.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use itertools::Itertools;
use nilhaven_scoring::ScorerSettings;
use parking_lot::RwLock;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;

use crate::engine::directory::DataDirectory;
use crate::replication::api_tokens::cache::TokenCache;
use crate::replication::expiry_check::ExpiryCheck;
use crate::replication::host::SharedHost;
use crate::replication::lease::Lease;
use crate::replication::network::links::Links;
use crate::replication::recovery::control::Control;
use crate::replication::recovery::history::History;
use crate::replication::replica::Replica;
use crate::replication::scoring_service::ScoringService;
use crate::replication::write_timeout::TimeoutExtension;
use crate::types::config::StoreOptions;
use crate::types::error::{HistoryError, Unavailability};
use crate::types::log_ids::{LogPosition, RaftId};
use crate::types::recovery_rules;
use crate::types::status::{Role, StoreStatus};

const RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// Covers a change of leader and the withdrawal of a publisher that is behind.
pub(crate) const GATE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Node {
    pub number: u8,
    /// The configured nodes of the member, this one included.
    pub group: BTreeSet<u8>,
    pub options: StoreOptions,
    pub directory: Arc<DataDirectory>,
    pub links: Arc<Links>,
    pub lease: Lease,
    pub history: History,
    pub api_tokens: TokenCache,
    /// Notified when the lease could not be renewed, or a request for admission failed.
    pub renewal_failures: Notify,
    /// The scorer in this node's configuration, which may differ from the replicated one.
    pub scorer: ScorerSettings,
    pub scoring_service: Option<ScoringService>,
    pub host: SharedHost,
    /// See [`crate::Store::set_levels_withheld`].
    pub are_levels_withheld: AtomicBool,
    /// The result of [`Self::has_relay_majority`] at the last lease. A lookup must not call the check, which may take
    /// a lock that the lookup's caller holds.
    pub had_relay_majority: AtomicBool,
    pub expiry_check: ExpiryCheck,
    pub timeout_extension: TimeoutExtension,
    /// See [`StoreStatus::storage_error`].
    pub storage_error: RwLock<Option<String>>,
    /// `None` while storage is closed or frozen.
    pub replica: RwLock<Option<Arc<Replica>>>,
    pub controls: mpsc::Sender<Control>,
}

impl Node {
    pub(crate) fn get_replica(&self) -> Result<Arc<Replica>, Unavailability> {
        self.replica
            .read()
            .clone()
            .ok_or(Unavailability::Recovering)
    }

    /// Ends the lookups and the run of a node that stops.
    pub(crate) fn release_storage(&self) {
        self.lease.revoke();
        *self.replica.write() = None;
    }

    pub(crate) fn get_request_timeout(&self) -> Duration {
        Duration::from_millis(self.options.request_timeout_ms)
    }

    pub(crate) fn read_time(&self) -> nilhaven_time::TimeReading {
        (self.host.get().map(|host| host.read_time())).unwrap_or_default()
    }

    /// Returns the time by which reports expire. It may lag, so it must not start a period.
    pub(crate) fn get_unix_time_ms(&self) -> Option<i64> {
        self.read_time().expiry_ms
    }

    pub(crate) fn has_relay_majority(&self) -> bool {
        self.host.get().is_none_or(|host| host.has_relay_majority())
    }

    /// Returns whether as many nodes are connected, this one included, as an acknowledgement needs.
    pub(crate) fn reaches_required_copies(&self) -> bool {
        self.links.list_connected_peers().len() + 1
            >= recovery_rules::get_required_copy_count(self.group.len())
    }

    pub(crate) fn has_lease(&self) -> bool {
        self.lease.read_state(|_| ()).is_ok()
    }

    pub(crate) fn can_give_levels(&self) -> bool {
        self.history.is_current() && !self.are_levels_withheld.load(Ordering::Acquire)
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.lease.read_state(|state| state.rules.load().is_some()) == Ok(true)
            && self.is_up_to_date()
            && !self.expiry_check.is_failing()
    }

    /// Like [`Self::is_ready`], but the scorer may still lack an input, and expiry may be uncertain.
    pub(crate) fn is_up_to_date(&self) -> bool {
        self.has_lease()
            && self.can_give_levels()
            && self.get_replica().is_ok_and(|replica| {
                replica.is_admitted.load(Ordering::Relaxed) && replica.is_voter()
            })
    }

    /// Like [`Self::is_up_to_date`], or in a store that is behind, which needs levels for its new history.
    pub(crate) fn can_request_levels(&self) -> bool {
        self.is_up_to_date()
            || (self.history.get_result() == Err(HistoryError::Behind)
                && self.has_lease()
                && !self.are_levels_withheld.load(Ordering::Acquire))
    }

    /// Waits until the write gate passes `position`. The gate only compares positions, so this fails
    /// unless the entry is in the history of the run that the gate publishes.
    pub(crate) async fn wait_for_gate(
        &self,
        position: LogPosition,
        is_import: bool,
    ) -> Result<(), Unavailability> {
        let replica = self.get_replica()?;
        let raft_id = replica.raft_id;
        if position.leader != u64::from(raft_id)
            && !replica.has_applied_entry(position.to_log_id()).await?
        {
            return Err(Unavailability::Unpublished);
        }
        // A replica that is held would keep failed storage from reopening.
        drop(replica);
        let host = self.host.get().ok_or(Unavailability::Unpublished)?;
        match tokio::time::timeout(GATE_TIMEOUT, host.wait_for_publication(position, is_import))
            .await
        {
            Ok(true) if self.get_replica()?.raft_id == raft_id => Ok(()),
            _ => Err(Unavailability::Unpublished),
        }
    }

    /// Returns the result of the history check. One that is in progress gets the request timeout to finish.
    pub(crate) async fn wait_for_history_check(&self) -> Result<(), HistoryError> {
        let (started_at, timeout) = (Instant::now(), self.get_request_timeout());
        loop {
            let result = self.history.get_result();
            let waited = match result {
                Err(HistoryError::NoWitness) => {
                    started_at.elapsed().max(self.history.get_run_age())
                }
                Err(HistoryError::Unconfirmed) => started_at.elapsed(),
                _ => return result,
            };
            if waited >= timeout {
                return result;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Sends a step of group recovery to the supervisor, which refuses it by dropping the sender.
    pub(crate) async fn send_control<T>(
        &self,
        create_control: impl FnOnce(oneshot::Sender<T>) -> Control,
    ) -> Result<T, Unavailability> {
        let (sender, receiver) = oneshot::channel();
        self.controls
            .try_send(create_control(sender))
            .map_err(|_| Unavailability::Overloaded)?;
        receiver.await.map_err(|_| Unavailability::Recovering)
    }

    /// Repeats `attempt` with the current replica until it succeeds or `deadline` passes, and then
    /// returns the last cause of failure.
    pub(crate) async fn retry_until<T, F>(
        &self,
        deadline: Instant,
        attempt: impl Fn(Arc<Replica>) -> F,
    ) -> Result<T, Unavailability>
    where
        F: Future<Output = Result<T, Unavailability>>,
    {
        self.retry_during(tokio::time::sleep_until(deadline), attempt)
            .await
    }

    /// Like [`Self::retry_until`], with the end of `timeout` as the deadline.
    pub(crate) async fn retry_during<T, F>(
        &self,
        timeout: impl Future<Output = ()>,
        attempt: impl Fn(Arc<Replica>) -> F,
    ) -> Result<T, Unavailability>
    where
        F: Future<Output = Result<T, Unavailability>>,
    {
        let mut last_cause = Unavailability::Timeout;
        let retry = async {
            loop {
                match async { attempt(self.get_replica()?).await }.await {
                    Ok(value) => return value,
                    Err(cause) => last_cause = cause,
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        };
        let result = tokio::select! {
            biased;
            value = retry => Some(value),
            () = timeout => None,
        };
        result.ok_or(last_cause)
    }

    /// Shows in the status that `action` has failed. Only the log has the error's text, which can quote stored bytes.
    pub(crate) fn record_storage_error(&self, action: &str, error: &std::io::Error) {
        let cause = error.kind();
        *self.storage_error.write() = Some(format!(
            "the store cannot {action} ({cause}), and retries; see the node's log"
        ));
    }

    pub(crate) fn get_status(&self) -> StoreStatus {
        let status = StoreStatus {
            is_ready: self.is_ready(),
            connected_peers: self.links.list_connected_peers().into_iter().collect(),
            lease_age_ms: self.lease.get_age_ms(),
            storage_error: self.storage_error.read().clone(),
            ..StoreStatus::default()
        };
        let Ok(replica) = self.get_replica() else {
            return status;
        };
        let current = replica.storage.machine.get_current();
        StoreStatus {
            role: match (replica.raft.is_leader(), replica.is_voter()) {
                (true, _) => Role::Leader,
                (false, true) => Role::Follower,
                (false, false) => Role::Joining,
            },
            leader: replica.get_leader(),
            voters: replica
                .get_membership()
                .voter_ids()
                .map(RaftId::get_node)
                .sorted()
                .dedup()
                .collect(),
            generation: replica.storage.log.get_vote().map_or(0, |vote| {
                recovery_rules::get_generation(vote.leader_id.term)
            }),
            applied_index: current.progress.applied.map(|log_id| log_id.index),
            compacted_index: current.state.get_compacted_index(),
            storage_key: Some(
                (replica.storage).find_storage_key(self.directory.keys.get_current_id()),
            ),
            is_scorer_overridden: current
                .progress
                .scorer
                .as_ref()
                .is_some_and(|scorer| !scorer.matches_configured(&self.scorer)),
            unscored_count: current
                .progress
                .count_unscored(current.state.index.len() as u64),
            awaits_first_sweep: current.progress.awaits_first_sweep(),
            rescored_index: current.progress.get_published_sweep_index(),
            failing_count: current.progress.count_failing(),
            sweep_position: current.progress.service.sweep.map(|(_, hash)| hash),
            scoring_error: (self.scoring_service.iter())
                .filter_map(ScoringService::get_error)
                .chain(current.progress.describe_failing_identifiers())
                .reduce(|first, second| format!("{first}; {second}")),
            live_report_count: current.progress.live_report_count,
            token_count: current.state.index.len() as u64,
            index_memory_bytes: current.state.index.memory_bytes() as u64,
            ..status
        }
    }
}
