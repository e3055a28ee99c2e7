//! Connects the [`Dispatcher`] to the queue's rows, the nodes' instances and the log.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use nilhaven_scoring::CallFailure;
use nilhaven_scoring::messages::ScoreBatchRequest;
use tokio::time::{Instant, sleep_until, timeout};

use super::confirmations::Confirmations;
use super::dispatcher::{CallContent, CallId, CallRequest, CallResult, Dispatcher};
use super::sweep::Sweep;
use crate::replication::network::messages::Request;
use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::replication::scoring_service::ServiceCall;
use crate::replication::writer::withdraw_cover;
use crate::state::operations::Operation;
use crate::state::schema::Progress;
use crate::state::scoring::items::ScoringBatch;
use crate::state::scoring::job::ServiceResult;
use crate::state::scoring::queue::{Answer, AnswerBatch, AnswerOutcome};
use crate::state::scoring::queue_row::{BACKLOG_LANES, FAILING_LANES, LIVE_LANE, REPEAT_LANES};
use crate::storage::machine::AppliedState;
use crate::tasks::staging::request_rebuild_for_scoring;
use crate::types::error::{HistoryError, Unavailability};

/// Each step takes at most a batch of jobs and commits one entry, which limits the service to 20,000 identifiers
/// and the log to 20 entries per second.
const STEP_INTERVAL: Duration = Duration::from_millis(50);
/// The further time between steps without work.
const IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// Exceeds any node's `timeout_ms`. A call also ends when its link does.
const LINK_TIMEOUT: Duration = Duration::from_secs(3600);

/// These sources take turns, so that none delays another by more than three batches.
const SOURCES: [Source; 4] = [
    Source::Lanes(BACKLOG_LANES),
    Source::Sweep,
    Source::Lanes(BACKLOG_LANES),
    Source::Lanes(REPEAT_LANES),
];

enum Source {
    Lanes(RangeInclusive<u8>),
    Sweep,
}

struct FinishedCall {
    /// `None` for a call of [`Confirmations`].
    id: Option<CallId>,
    node: u8,
    result: CallResult,
    /// One for each hash of the call.
    answers: Vec<Answer>,
    /// The hashes that had a row in the queue when they were read.
    queued_hashes: HashSet<u64>,
    /// The hashes whose answers may start a hold.
    changed_hashes: HashSet<u64>,
    /// The hashes that did not fit in the call.
    excess_hashes: Vec<u64>,
}

pub(super) struct Driver<'a> {
    node: &'a Node,
    replica: &'a Replica,
    dispatcher: Dispatcher,
    sweep: Option<Sweep>,
    confirmations: Confirmations,
    /// The index in [`SOURCES`] of the next turn.
    source_index: usize,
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
            confirmations: Confirmations::new(node.group.iter().copied()),
            source_index: 0,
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
            for CallRequest {
                id,
                node: instance_node,
                content,
            } in requests
            {
                calls.push(run_call(node, replica, Some(id), instance_node, content));
            }
            for (instance_node, hashes) in self.confirmations.poll_calls() {
                let content = CallContent::Batch(hashes);
                calls.push(run_call(node, replica, None, instance_node, content));
            }
        }
    }

    fn handle_finished_call(&mut self, call: FinishedCall) {
        let Some(id) = call.id else {
            return self.handle_confirmations(call);
        };
        self.dispatcher.return_hashes(id, call.excess_hashes);
        let hashes = (self.dispatcher).handle_result(id, call.result, Instant::now().into_std());
        let hashes = HashSet::<u64>::from_iter(hashes);
        let changed_hashes = Vec::from_iter(hashes.intersection(&call.changed_hashes).copied());
        self.confirmations.add_hashes(call.node, &changed_hashes);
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

    fn handle_confirmations(&mut self, call: FinishedCall) {
        self.confirmations
            .finish_call(call.node, call.excess_hashes);
        for answer in call.answers {
            if let AnswerOutcome::Scored(levels) = answer.outcome {
                let outcome = AnswerOutcome::Confirmed(levels);
                self.answers.push(Answer { outcome, ..answer });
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
        if current.progress.has_too_many_pending_levels() {
            return Ok(());
        }
        // Like live writes, their levels have the rest of the delta during a rebuild.
        let limit = self.dispatcher.get_capacity(true);
        let live_count = (self.add_due_jobs(&current, LIVE_LANE..=LIVE_LANE, limit)).await?;
        if request_rebuild_for_scoring(self.node, self.replica).await? {
            return Ok(());
        }
        let limit = self.dispatcher.get_failing_capacity();
        (self.add_due_jobs(&current, FAILING_LANES, limit)).await?;
        for _ in 0..SOURCES.len() {
            let limit = (self.dispatcher.get_capacity(false)).saturating_sub(live_count);
            if limit == 0 {
                break;
            }
            match &SOURCES[self.source_index] {
                Source::Sweep => self.add_sweep_jobs(&current, limit).await?,
                Source::Lanes(lanes) => {
                    self.add_due_jobs(&current, lanes.clone(), limit).await?;
                }
            }
            self.source_index = (self.source_index + 1) % SOURCES.len();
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
            if !matches!(answer.outcome, AnswerOutcome::Confirmed(_)) {
                self.pass_to_sweep(&answer);
            }
        }
        if let Some((sweep, (_, swept_hash))) = self.sweep.as_mut().zip(sweep_position) {
            sweep.handle_committed_position(swept_hash);
        }
        Ok(())
    }

    /// Returns the number of jobs.
    async fn add_due_jobs(
        &mut self,
        current: &AppliedState,
        lanes: RangeInclusive<u8>,
        limit: usize,
    ) -> Result<usize, Unavailability> {
        let state = current.state.clone();
        let Some(now_ms) = self.node.get_unix_time_ms().filter(|_| limit > 0) else {
            return Ok(0);
        };
        let mut due_lanes = state.list_due_lanes(now_ms);
        due_lanes.retain(|lane| lanes.contains(lane));
        if due_lanes.is_empty() {
            return Ok(0);
        }
        let excluded_hashes = self.dispatcher.iter_hashes().collect();
        let read = move || state.read_due_jobs(&due_lanes, now_ms, &excluded_hashes, limit);
        let jobs = self.replica.storage.disk.run(read).await?;
        let job_count = jobs.len();
        self.dispatcher.add_jobs(jobs);
        Ok(job_count)
    }

    async fn add_sweep_jobs(
        &mut self,
        current: &AppliedState,
        limit: usize,
    ) -> Result<(), Unavailability> {
        let state = current.state.clone();
        if let Some(sweep) = &mut self.sweep
            && let Some(next_hash) = sweep.get_next_hash()
        {
            let read = move || state.read_sweep_jobs(next_hash, limit);
            let (mut jobs, last_hash) = self.replica.storage.disk.run(read).await?;
            // An operator requests a sweep after a repair, so that ends the delays of failing identifiers.
            jobs.retain(|job| !job.is_failing() || current.progress.is_rescoring_requested());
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

async fn run_call(
    node: &Node,
    replica: &Replica,
    id: Option<CallId>,
    instance_node: u8,
    content: CallContent,
) -> FinishedCall {
    let AppliedState { state, progress } = replica.storage.machine.get_current();
    let (read_index, uses_service) = (progress.get_position().index, progress.uses_service());
    // These sweeps must end even if the service calls every identifier invalid.
    let accepts_invalid_control = matches!(content, CallContent::Control(_))
        && (progress.is_in_first_sweep() || node.history.get_result() == Err(HistoryError::Behind));
    let read = move || {
        let hashes = match content {
            CallContent::Batch(hashes) => hashes,
            CallContent::Control(candidate) => Vec::from_iter(state.find_control_hash(candidate)?),
        };
        // Under a built-in scorer, the answers only delete the remaining rows.
        state.read_scoring_batch(&hashes, uses_service)
    };
    let (batch, levels) = match replica.storage.disk.run(read).await {
        Ok(mut batch) => {
            let levels = score_items(node, instance_node, &mut batch).await;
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
        node: instance_node,
        outcome,
    };
    FinishedCall {
        id,
        node: instance_node,
        changed_hashes: batch.list_changed_hashes(&levels),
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
