//! Makes the calls of the [`crate::rechecks::RecheckSchedule`].
//!
//! They leave no replicated state in which a follower could see a stall, so a leader whose instance
//! fails sends the due hashes to its peers.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use nilhaven_scoring::ScoringError;
use tokio::time::Instant;

use super::failed_rechecks::FailedRechecks;
use super::{
    BatchError, MAX_BATCH_SIZE, POLL_INTERVAL, ScoringService, commit_answers, grow_batch_size,
    read_sample, record_answers,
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
/// The assumed downtime of a service that has exited during a call.
const RESTART_DURATION: Duration = Duration::from_secs(10);

pub(super) struct Rechecker {
    /// The size of a batch that is not a retry. It is halved after a timeout.
    batch_size: usize,
    failed_rechecks: FailedRechecks,
    /// Failed retries take at most half of the time.
    next_retry_at: Instant,
    /// Retries alternate with other batches.
    was_retry: bool,
    takeover_ends_at: Instant,
    /// When and why the latest call failed, unless the service has answered since.
    failure: Option<(Instant, String)>,
}

impl Rechecker {
    pub(super) fn new() -> Self {
        Self {
            batch_size: MAX_BATCH_SIZE,
            failed_rechecks: FailedRechecks::default(),
            next_retry_at: Instant::now(),
            was_retry: false,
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
        let retry_hashes = match self.next_retry_at <= Instant::now() {
            true => self.failed_rechecks.select_due_batch(Instant::now()),
            false => BTreeSet::new(),
        };
        if std::mem::take(&mut self.was_retry) || retry_hashes.is_empty() {
            let hashes = self.take_new_hashes(service, node, replica).await;
            if !hashes.is_empty() {
                return self.run_new_batch(service, node, replica, hashes).await;
            }
        }
        if !retry_hashes.is_empty() {
            self.was_retry = true;
            let started_at = Instant::now();
            let result = self
                .score_hashes(service, node, replica, &retry_hashes, true)
                .await;
            if result.is_err() {
                self.next_retry_at = started_at + POLL_INTERVAL.max(2 * started_at.elapsed());
            }
            return result.is_ok();
        }
        // A probe that hangs would use up the time that a failed retry leaves to other calls.
        if self.next_retry_at <= Instant::now()
            && (self.failure.as_ref())
                .is_some_and(|(failed_at, _)| failed_at.elapsed() >= POLL_INTERVAL)
        {
            self.record_result(&service.probe_service(node, replica).await);
        }
        false
    }

    /// Takes queued and due hashes. Those on which this node's instance may hang or exit are left to the
    /// retries and the peers.
    async fn take_new_hashes(
        &mut self,
        service: &ScoringService,
        node: &Node,
        replica: &Replica,
    ) -> BTreeSet<u64> {
        let queued = std::iter::from_fn(|| service.queued_rechecks.lock().pop_front());
        let mut hashes = BTreeSet::from_iter(queued.take(self.batch_size));
        if replica.raft.is_leader() || Instant::now() < self.takeover_ends_at {
            hashes.extend(take_due_hashes(replica, self.batch_size - hashes.len()));
        }
        let (excluded_hashes, hashes) =
            (hashes.into_iter()).partition(|&hash| self.failed_rechecks.is_excluded(hash));
        (self.failed_rechecks).advance_retries(&excluded_hashes, Instant::now());
        if replica.raft.is_leader() {
            delegate_rechecks(node, excluded_hashes).await;
        }
        hashes
    }

    /// Returns whether it has scored `hashes`.
    async fn run_new_batch(
        &mut self,
        service: &ScoringService,
        node: &Node,
        replica: &Replica,
        mut hashes: BTreeSet<u64>,
    ) -> bool {
        match self
            .score_hashes(service, node, replica, &hashes, false)
            .await
        {
            Ok(()) => {
                self.batch_size = grow_batch_size(self.batch_size);
                return true;
            }
            Err(BatchError::Service(error)) => {
                if matches!(error, ScoringError::Timeout { .. }) && hashes.len() > 1 {
                    self.batch_size = hashes.len().div_ceil(2);
                }
                if replica.raft.is_leader() {
                    let due_hashes = take_due_hashes(replica, MAX_DELEGATED_COUNT);
                    hashes.extend(&due_hashes);
                    service.queue_rechecks(due_hashes);
                    delegate_rechecks(node, hashes).await;
                }
            }
            Err(_) => service.queue_rechecks(hashes),
        }
        false
    }

    /// Scores `hashes`, and schedules their retry if the service fails.
    async fn score_hashes(
        &mut self,
        service: &ScoringService,
        node: &Node,
        replica: &Replica,
        hashes: &BTreeSet<u64>,
        is_retry: bool,
    ) -> Result<(), BatchError> {
        let started_at = Instant::now();
        let result = (service.recheck_identifiers(node, replica, hashes.clone(), is_retry)).await;
        self.record_result(&result);
        let (failed, now) = (&mut self.failed_rechecks, Instant::now());
        match &result {
            Err(BatchError::Service(ScoringError::Timeout { .. })) => {
                failed.record_failure(hashes, Some(now - started_at), now);
            }
            Err(BatchError::Service(error))
                if error.is_disconnection() && replica.raft.is_leader() =>
            {
                failed.record_failure(hashes, Some(RESTART_DURATION), now);
            }
            Err(BatchError::Service(_)) if replica.raft.is_leader() => {
                failed.record_failure(hashes, None, now);
            }
            // A follower leaves the retry to the leader.
            Ok(()) | Err(BatchError::Service(_)) => failed.remove_hashes(hashes),
            Err(_) => {}
        }
        result
    }

    fn record_result(&mut self, result: &Result<(), BatchError>) {
        match result {
            Ok(()) => self.failure = None,
            Err(BatchError::Service(error)) => {
                let failure = (Instant::now(), error.to_string());
                if self.failure.replace(failure).is_none() {
                    tracing::warn!(%error, "cannot score recently changed identifiers again");
                }
            }
            Err(error) => tracing::debug!(%error, "the store cannot complete a recheck"),
        }
    }
}

fn take_due_hashes(replica: &Replica, limit: usize) -> BTreeSet<u64> {
    let state = replica.storage.machine.get_current().state;
    state
        .rechecks
        .lock()
        .take_due_hashes(limit, Instant::now().into_std())
}

async fn delegate_rechecks(node: &Node, hashes: BTreeSet<u64>) {
    let peers = (node.links.list_connected_peers().into_iter())
        .filter(|&peer| !hashes.is_empty() && node.links.has_protocol_4(peer));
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
        is_retry: bool,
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
            // The leader may have newer levels by now, so a follower's retry only ends the exclusion.
            if is_retry {
                return Ok(());
            }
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
        if is_retry {
            // The instance may just have started without its cases, so a changed level gets all rounds again.
            let mut schedule = state.rechecks.lock();
            for &(hash, _) in &batch.levels {
                schedule.add_hash(hash, Instant::now().into_std());
            }
        }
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
