//! Connects the [`Dispatcher`] to the queue's rows, the nodes' instances and the log.

use std::collections::HashSet;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use nilhaven_scoring::CallFailure;
use nilhaven_scoring::messages::ScoreBatchRequest;
use tokio::time::{Instant, sleep_until, timeout};

use super::dispatcher::{CallContent, CallId, CallRequest, CallResult, Dispatcher};
use super::instance::{ServiceCall, ServiceResult};
use super::queue_row::FAILING_LANE;
use super::sweep::Sweep;
use crate::error::Unavailability;
use crate::network::messages::Request;
use crate::node::Node;
use crate::raft_types::Operation;
use crate::recovery::history::HistoryError;
use crate::replica::Replica;
use crate::staging::request_rebuild_for_scoring;
use crate::storage::machine::AppliedState;
use crate::storage::schema::Progress;
use crate::storage::scoring_items::ScoringBatch;
use crate::storage::scoring_queue::{Answer, AnswerBatch};
use crate::writer::withdraw_cover;

/// Each step takes one batch and commits one entry, which limits the service to 20,000 identifiers
/// and the log to 20 entries per second.
const STEP_INTERVAL: Duration = Duration::from_millis(50);
/// The further time between steps without work.
const IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// Exceeds any node's `timeout_ms`. A call also ends when its link does.
const LINK_TIMEOUT: Duration = Duration::from_secs(3600);

struct FinishedCall {
    id: CallId,
    result: CallResult,
    /// One for each hash of the call.
    answers: Vec<Answer>,
    /// The hashes that had a row in the queue when they were read.
    queued_hashes: HashSet<u64>,
    /// The hashes that did not fit in the call.
    excess_hashes: Vec<u64>,
}

pub(super) struct Driver<'a> {
    node: &'a Node,
    replica: &'a Replica,
    dispatcher: Dispatcher,
    sweep: Option<Sweep>,
    /// Rows and the sweep alternate, so that neither delays the other by more than a batch.
    is_sweep_next: bool,
    /// The answers of finished jobs, until they are committed.
    answers: Vec<Answer>,
}

impl<'a> Driver<'a> {
    pub(super) fn new(node: &'a Node, replica: &'a Replica) -> Self {
        let nodes = [node.number].into_iter().chain(node.group.iter().copied());
        Self {
            node,
            replica,
            dispatcher: Dispatcher::new(nodes.unique(), Instant::now().into_std()),
            sweep: None,
            is_sweep_next: false,
            answers: Vec::new(),
        }
    }

    pub(super) async fn run_calls(mut self) {
        let (node, replica) = (self.node, self.replica);
        let (mut calls, mut next_step_at) = (FuturesUnordered::new(), Instant::now());
        loop {
            let is_idle = calls.is_empty()
                && self.answers.is_empty()
                && self.dispatcher.iter_hashes().next().is_none();
            tokio::select! {
                Some(call) = calls.next() => self.handle_finished_call(call),
                () = wait_for_step(replica, next_step_at, is_idle) => {
                    next_step_at = Instant::now() + STEP_INTERVAL;
                    if let Err(cause) = self.run_step().await {
                        tracing::debug!(%cause, "the store cannot advance the scoring queue");
                    }
                }
            }
            // A call that has finished during the step is not overdue.
            while let Some(Some(call)) = calls.next().now_or_never() {
                self.handle_finished_call(call);
            }
            let requests = self.dispatcher.poll_calls(Instant::now().into_std());
            calls.extend(
                requests
                    .into_iter()
                    .map(|request| run_call(node, replica, request)),
            );
        }
    }

    fn handle_finished_call(&mut self, call: FinishedCall) {
        self.dispatcher.return_hashes(call.id, call.excess_hashes);
        let hashes =
            (self.dispatcher).handle_result(call.id, call.result, Instant::now().into_std());
        let hashes = HashSet::<u64>::from_iter(hashes);
        for answer in call
            .answers
            .into_iter()
            .filter(|answer| hashes.contains(&answer.hash))
        {
            match answer.outcome.changes_only_row() && !call.queued_hashes.contains(&answer.hash) {
                true => self.pass_to_sweep(&answer),
                false => self.answers.push(answer),
            }
        }
    }

    fn pass_to_sweep(&mut self, answer: &Answer) {
        if let Some(sweep) = &mut self.sweep
            && let Some(job) = sweep.handle_committed_answer(answer.hash, answer.read_index)
        {
            self.dispatcher.add_jobs(vec![job]);
        }
    }

    async fn run_step(&mut self) -> Result<(), Unavailability> {
        if !self.node.can_request_levels() {
            return Ok(());
        }
        self.commit_answers().await?;
        let current = self.replica.storage.machine.get_current();
        let running = current.progress.service.sweep;
        if running.map(|(request_index, _)| request_index)
            != self.sweep.as_ref().map(|sweep| sweep.request_index)
        {
            self.sweep =
                running.map(|(request_index, next_hash)| Sweep::new(request_index, next_hash));
        }
        if current.progress.has_too_many_pending_levels()
            || request_rebuild_for_scoring(self.node, self.replica).await?
        {
            return Ok(());
        }
        self.add_due_jobs(&current, true).await?;
        self.is_sweep_next = !self.is_sweep_next;
        for is_sweep in [self.is_sweep_next, !self.is_sweep_next] {
            match is_sweep {
                true => self.add_sweep_jobs(&current).await?,
                false => self.add_due_jobs(&current, false).await?,
            }
        }
        Ok(())
    }

    /// Keeps the answers if it fails, so no row is read again while its answer may still apply.
    async fn commit_answers(&mut self) -> Result<(), Unavailability> {
        let (node, replica) = (self.node, self.replica);
        let mut sweep_position = (self.sweep.as_ref())
            .and_then(|sweep| Some((sweep.request_index, sweep.get_swept_hash()?)));
        if matches!(sweep_position, Some((_, u64::MAX)))
            && replica
                .storage
                .machine
                .inspect_progress(Progress::is_switching_to_service)
            && withdraw_cover(node).await.is_err()
        {
            sweep_position = None;
        }
        if self.answers.is_empty() && sweep_position.is_none() {
            return Ok(());
        }
        let batch = AnswerBatch {
            answers: self.answers.clone(),
            sweep_position,
        };
        replica
            .commit_operation(node, Operation::RecordAnswers(batch))
            .await?;
        for answer in std::mem::take(&mut self.answers) {
            self.pass_to_sweep(&answer);
        }
        if let Some((sweep, (_, swept_hash))) = self.sweep.as_mut().zip(sweep_position) {
            sweep.handle_committed_position(swept_hash);
        }
        Ok(())
    }

    async fn add_due_jobs(
        &mut self,
        current: &AppliedState,
        is_failing: bool,
    ) -> Result<(), Unavailability> {
        let (state, limit) = (
            current.state.clone(),
            self.dispatcher.get_capacity(is_failing),
        );
        let Some(now_ms) = self.node.get_unix_time_ms().filter(|_| limit > 0) else {
            return Ok(());
        };
        let mut lanes = state.list_due_lanes(now_ms);
        lanes.retain(|&lane| (lane == FAILING_LANE) == is_failing);
        if !lanes.is_empty() {
            let excluded_hashes = self.dispatcher.iter_hashes().collect();
            let read = move || state.read_due_jobs(&lanes, now_ms, &excluded_hashes, limit);
            self.dispatcher
                .add_jobs(self.replica.storage.disk.run(read).await?);
        }
        Ok(())
    }

    async fn add_sweep_jobs(&mut self, current: &AppliedState) -> Result<(), Unavailability> {
        let (state, limit) = (current.state.clone(), self.dispatcher.get_capacity(false));
        if let Some(sweep) = self.sweep.as_mut().filter(|_| limit > 0)
            && let Some(next_hash) = sweep.get_next_hash()
        {
            let read = move || state.read_sweep_jobs(next_hash, limit);
            let (mut jobs, last_hash) = self.replica.storage.disk.run(read).await?;
            // An operator requests a sweep after a repair, so that ends the delays of failing identifiers.
            jobs.retain(|job| !job.is_failing || current.progress.is_rescoring_requested());
            sweep.add_range(&jobs, last_hash);
            self.dispatcher.add_jobs(jobs);
        }
        Ok(())
    }
}

async fn wait_for_step(replica: &Replica, next_step_at: Instant, is_idle: bool) {
    sleep_until(next_step_at).await;
    if is_idle {
        let machine = &replica.storage.machine;
        let has_work = |current: &AppliedState| {
            let service = current.progress.service;
            service.unscored_count > 0 || service.sweep.is_some()
        };
        machine
            .wait_for_state(|current| {
                current.progress.uses_service() || current.state.may_have_queue_rows()
            })
            .await;
        let _ = timeout(IDLE_INTERVAL, machine.wait_for_state(has_work)).await;
    }
}

async fn run_call(node: &Node, replica: &Replica, request: CallRequest) -> FinishedCall {
    let AppliedState { state, progress } = replica.storage.machine.get_current();
    let (read_index, uses_service) = (progress.get_position().index, progress.uses_service());
    // These sweeps must end even if the service calls every identifier invalid.
    let accepts_invalid_control = matches!(request.content, CallContent::Control(_))
        && (progress.is_in_first_sweep() || node.history.get_result() == Err(HistoryError::Behind));
    let read = move || {
        let hashes = match request.content {
            CallContent::Batch(hashes) => hashes,
            CallContent::Control(hash) => {
                Vec::from_iter(state.find_control_hash(hash.unwrap_or_else(rand::random))?)
            }
        };
        // Under a built-in scorer, the answers only delete the remaining rows.
        state.read_scoring_batch(&hashes, uses_service)
    };
    let (batch, levels) = match replica.storage.disk.run(read).await {
        Ok(mut batch) => {
            let levels = score_items(node, request.node, &mut batch).await;
            (batch, levels)
        }
        Err(_) => (ScoringBatch::default(), Err(CallFailure::Outage)),
    };
    let success = batch
        .find_scored_hash()
        .map_or(CallResult::Empty, CallResult::Scored);
    let result = match levels {
        Ok(_) => success,
        Err(CallFailure::InvalidArgument) if accepts_invalid_control => success,
        Err(failure) => CallResult::Failed(failure),
    };
    let create_answer = |(hash, outcome)| Answer {
        hash,
        read_index,
        node: request.node,
        outcome,
    };
    FinishedCall {
        id: request.id,
        result,
        answers: batch
            .list_outcomes(&levels)
            .into_iter()
            .map(create_answer)
            .collect(),
        queued_hashes: batch.queued_hashes,
        excess_hashes: batch.excess_hashes,
    }
}

/// Moves the items out of `batch`, and has the instance of `instance_node` score them.
async fn score_items(node: &Node, instance_node: u8, batch: &mut ScoringBatch) -> ServiceResult {
    let (items, forms) = (
        std::mem::take(&mut batch.items),
        std::mem::take(&mut batch.forms),
    );
    let item_count = items.len();
    if item_count == 0 {
        return Ok(Vec::new());
    }
    let unix_ms = node.get_unix_time_ms().ok_or(CallFailure::Outage)? as u64;
    let call = ServiceCall {
        request: ScoreBatchRequest { items, unix_ms },
        forms,
    };
    let reply = (node.links).call::<ServiceResult>(
        instance_node,
        Request::CallService(Box::new(call)),
        LINK_TIMEOUT,
    );
    let levels = reply.await.or(Err(CallFailure::Outage))??;
    (levels.len() == item_count)
        .then_some(levels)
        .ok_or(CallFailure::Outage)
}
