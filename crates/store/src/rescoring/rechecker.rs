//! Makes the calls of the [`crate::rechecks::RecheckSchedule`].
//!
//! They leave no replicated state in which a follower could see a stall, so a leader whose instance
//! fails sends the due hashes to its peers.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use nilhaven_scoring::ScoringError;
use tokio::time::Instant;

use super::{
    BatchError, MAX_BATCH_SIZE, POLL_INTERVAL, ScoringService, commit_answers, read_sample,
    record_answers,
};
use crate::error::Unavailability;
use crate::network::messages::Request;
use crate::node::Node;
use crate::rechecks::MAX_ENTRY_COUNT;
use crate::replica::Replica;
use crate::storage::machine::AppliedState;
use crate::storage::schema::Progress;

/// Hashes that the leader delegates besides those of its failed call, which may have taken `timeout_ms`.
const MAX_DELEGATED_COUNT: usize = 1 << 14;
/// How long a follower follows its own schedule after it has scored a change in place of the leader.
const TAKEOVER_DURATION: Duration = Duration::from_secs(1024);

pub(super) struct Rechecker {
    /// Halved after a timeout, which also isolates an identifier for which the service never replies.
    batch_size: usize,
    takeover_ends_at: Instant,
    /// When and why the latest call failed, unless the service has answered since.
    failure: Option<(Instant, String)>,
}

impl Rechecker {
    pub(super) fn new() -> Self {
        Self {
            batch_size: MAX_BATCH_SIZE,
            takeover_ends_at: Instant::now(),
            failure: None,
        }
    }

    /// The leader may be in a long call, during which it delegates nothing.
    pub(super) fn record_takeover(&mut self) {
        self.takeover_ends_at = Instant::now() + TAKEOVER_DURATION;
    }

    pub(super) fn get_error(&self) -> Option<String> {
        self.failure.as_ref().map(|(_, error)| error.clone())
    }

    /// Scores a batch of the identifiers that are due, or else probes a service that has failed.
    /// Returns whether it has scored a batch, so that more may be due.
    pub(super) async fn run_batch(
        &mut self,
        service: &ScoringService,
        node: &Node,
        replica: &Replica,
    ) -> bool {
        let machine = &replica.storage.machine;
        if !node.is_up_to_date() || !machine.inspect_progress(Progress::uses_service) {
            self.failure = None;
            return false;
        }
        let queued = std::iter::from_fn(|| service.queued_rechecks.lock().pop_front());
        let mut hashes = BTreeSet::from_iter(queued.take(self.batch_size));
        if replica.raft.is_leader() || Instant::now() < self.takeover_ends_at {
            hashes.extend(take_due_hashes(replica, self.batch_size - hashes.len()));
        }
        let result = match &self.failure {
            _ if !hashes.is_empty() => {
                (service.recheck_identifiers(node, replica, hashes.clone())).await
            }
            Some((failed_at, _)) if failed_at.elapsed() >= POLL_INTERVAL => {
                service.probe_service(node, replica).await
            }
            _ => return false,
        };
        match result {
            Ok(()) => {
                self.failure = None;
                self.batch_size = MAX_BATCH_SIZE.min(2 * self.batch_size);
                return !hashes.is_empty();
            }
            Err(BatchError::Service(error)) => {
                let failure = (Instant::now(), error.to_string());
                if self.failure.replace(failure).is_none() {
                    tracing::warn!(%error, "cannot score recently changed identifiers again");
                }
                if matches!(error, ScoringError::Timeout { .. }) && hashes.len() > 1 {
                    self.batch_size = hashes.len().div_ceil(2);
                    service.queue_rechecks(hashes.clone());
                }
                if replica.raft.is_leader() {
                    hashes.extend(take_due_hashes(replica, MAX_DELEGATED_COUNT));
                    delegate_rechecks(node, hashes).await;
                }
            }
            Err(error) => {
                tracing::debug!(%error, "the store cannot complete a recheck");
                service.queue_rechecks(hashes);
            }
        }
        false
    }
}

fn take_due_hashes(replica: &Replica, limit: usize) -> BTreeSet<u64> {
    let state = replica.storage.machine.get_current().state;
    state
        .rechecks
        .lock()
        .take_due_hashes(limit, Instant::now().into_std())
}

/// If no peer scores `hashes` either, the schedule's next round repeats the call.
async fn delegate_rechecks(node: &Node, hashes: BTreeSet<u64>) {
    let peers = (node.links.list_connected_peers().into_iter()).filter(|_| !hashes.is_empty());
    let send_request = |peer| {
        let request = Request::Recheck(hashes.clone());
        node.links.call::<()>(peer, request, POLL_INTERVAL)
    };
    join_all(peers.map(send_request)).await;
}

impl ScoringService {
    /// Has this node score the identifiers with the search `hashes` again, also as a follower.
    pub(crate) fn queue_rechecks(&self, hashes: impl IntoIterator<Item = u64>) {
        let mut queued = self.queued_rechecks.lock();
        let free_count = MAX_ENTRY_COUNT - queued.len();
        queued.extend(hashes.into_iter().take(free_count));
    }

    /// Scores the identifiers with `hashes`, and commits the levels that differ.
    async fn recheck_identifiers(
        &self,
        node: &Node,
        replica: &Replica,
        hashes: BTreeSet<u64>,
    ) -> Result<(), BatchError> {
        let AppliedState { state, progress } = replica.storage.machine.get_current();
        let read_state = state.clone();
        let read = (replica.storage.disk).run(move || read_state.read_recheck_batch(hashes));
        let (mut batch, excess_hashes) = read.await.map_err(Unavailability::from)?;
        self.queue_rechecks(excess_hashes);
        let items = batch.items.clone();
        let call = self.score_items(node, replica, state.clone(), items, &batch.forms, false);
        let mut levels = call.await?;
        // The leader's levels always apply, because no other instance is asked while its own works.
        if !replica.raft.is_leader() {
            let superseded_levels = &mut state.rechecks.lock().superseded_levels;
            let current_levels = batch.levels.iter().flat_map(|(_, levels)| levels);
            for (level, &(token, current_level)) in levels.iter_mut().zip(current_levels) {
                *level = level.filter(|level| {
                    superseded_levels.accept_level(token, current_level, level.value())
                });
            }
        }
        let answers = record_answers(&mut batch, levels);
        batch.levels.retain(|(_, levels)| !levels.is_empty());
        commit_answers(node, replica, &progress, batch, &answers, None).await?;
        Ok(())
    }

    /// Scores one identifier, and discards its level.
    async fn probe_service(&self, node: &Node, replica: &Replica) -> Result<(), BatchError> {
        let state = replica.storage.machine.get_current().state;
        let read_state = state.clone();
        let read = (replica.storage.disk).run(move || read_sample(&read_state));
        let sample = read.await.map_err(Unavailability::from)?;
        let (items, forms): (_, Vec<_>) = sample.into_iter().take(1).unzip();
        (self.score_items(node, replica, state, items, &forms, false)).await?;
        Ok(())
    }
}
