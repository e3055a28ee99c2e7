//! Calls the member's scoring service for changed identifiers and in sweeps, and replicates its levels.
//!
//! The leader calls its own instance. A follower takes over while the leader makes no progress.

mod rechecker;

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use nilhaven_scoring::messages::{Item, ScoreBatchRequest};
use nilhaven_scoring::{
    Level, ReportedForm, ScorerConfigError, ScoringError, ServiceClient, ServiceConfig,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::rechecker::Rechecker;
use crate::error::{StoreError, Unavailability};
use crate::network::messages::Request;
use crate::node::Node;
use crate::raft_types::{LogPosition, Operation, Outcome};
use crate::recovery::history::HistoryError;
use crate::refusals::{RetrySchedule, SweepRefusals};
use crate::replica::Replica;
use crate::storage::machine::AppliedState;
use crate::storage::schema::{PROGRESS_KEY, Progress};
use crate::storage::service_levels::{ScoringBatch, ServiceReply};
use crate::storage::state::State;
use crate::store::Store;
use crate::writer::withdraw_cover;

const MAX_BATCH_SIZE: usize = 1000;
/// Limits the service to 20,000 identifiers and the log to 20 entries per second.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// Identifiers that are tried after a failure, to tell refused ones from a service that refuses all.
const CONTROL_CANDIDATE_COUNT: usize = 8;
/// Batches that are read in search of those, in a store whose reports have mostly expired.
const MAX_SAMPLE_BATCH_COUNT: usize = 100;
/// How often the levels of one call are proposed while other nodes' replies come first.
const MAX_COMMIT_ATTEMPTS: usize = 5;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// The default time between sweeps is 1 ms per identifier, within these limits.
const MIN_SWEEP_INTERVAL_MS: u64 = 60_000;
const MAX_SWEEP_INTERVAL_MS: u64 = 86_400_000;
/// After a retokenization or a refusal, the time between sweeps starts at this value and doubles,
/// because the service may learn the new tokens, or recover, at any later time.
const FIRST_REPEAT_INTERVAL_MS: u64 = 5_000;

/// This node's instance of the member's scoring service.
pub(crate) struct ScoringService {
    client: ServiceClient,
    sweep_interval_s: Option<u32>,
    /// Why the latest call failed, while identifiers wait for a level.
    error: Mutex<Option<String>>,
    retries: Mutex<RetrySchedule>,
    /// See [`Self::queue_rechecks`].
    queued_rechecks: Mutex<VecDeque<u64>>,
}

#[derive(Debug, thiserror::Error)]
enum BatchError {
    #[error(transparent)]
    Service(#[from] ScoringError),
    #[error(transparent)]
    Store(#[from] Unavailability),
    #[error("the scoring service refuses an identifier of the report {0:?}")]
    Refused(String),
    #[error(
        "the scoring service fails on an identifier of the report {0:?}; a restore waits until it gives a level or INVALID_ARGUMENT"
    )]
    BlocksRestore(String),
}

/// The position in the unscored identifiers, or in a sweep.
struct Cursor {
    is_sweep: bool,
    next_hash: u64,
    /// Halved after a timeout, which also isolates an identifier for which the service never replies.
    batch_size: usize,
    /// A failure delays only its own cursor.
    retry_at: Instant,
    /// Why the cursor's latest batch failed.
    error: Option<String>,
}

impl Cursor {
    fn new(is_sweep: bool) -> Self {
        Self {
            is_sweep,
            next_hash: 0,
            batch_size: MAX_BATCH_SIZE,
            retry_at: Instant::now(),
            error: None,
        }
    }

    fn has_work(&self, progress: &Progress) -> bool {
        match self.is_sweep {
            true => progress.service.sweep.is_some(),
            false => progress.service.unscored_count > 0,
        }
    }
}

impl Store {
    /// Has the scoring service score every identifier again, with the durability of a save. That
    /// is complete once [`crate::StoreStatus::rescored_index`] reaches the result.
    pub async fn request_rescoring(&self) -> Result<u64, StoreError> {
        match self.write_operation(Operation::RequestSweep).await? {
            Outcome::RequestSweep { .. } if self.has_unused_service().await? => {
                Err(StoreError::UnusedService)
            }
            Outcome::RequestSweep { log_index } => Ok(log_index),
            _ => Err(Unavailability::InvalidMessage.into()),
        }
    }

    /// Returns whether this node has a scoring service, and the member's scorer is a built-in one.
    async fn has_unused_service(&self) -> Result<bool, StoreError> {
        if self.inner.node.scoring_service.is_none() {
            return Ok(false);
        }
        let progress = self.read_records(|state| state.read_value::<Progress>(PROGRESS_KEY));
        Ok(!progress
            .await?
            .is_some_and(|progress| progress.uses_service()))
    }
}

fn has_work(progress: &Progress) -> bool {
    progress.uses_service()
        && (progress.service.unscored_count > 0 || progress.service.sweep.is_some())
}

pub(crate) async fn run_rescoring(node: &Node, replica: &Replica) {
    let Some(service) = &node.scoring_service else {
        return;
    };
    let machine = &replica.storage.machine;
    let mut cursors = [false, true].map(Cursor::new);
    let mut next_warning_at = Instant::now();
    let mut wrote_last_reply = false;
    let mut rechecker = Rechecker::new();
    let get_request_index = || machine.inspect_progress(|progress| progress.service.request_index);
    let mut request_index = get_request_index();
    loop {
        if service.request_sweep_if_due(node, replica).await {
            request_index = get_request_index();
        }
        let idle_timeout = match rechecker.run_batch(service, node, replica).await {
            true => BATCH_INTERVAL,
            false => POLL_INTERVAL,
        };
        if !machine.inspect_progress(has_work) {
            (*service.error.lock(), wrote_last_reply) = (rechecker.get_error(), false);
            *service.retries.lock() = RetrySchedule::default();
            cursors.iter_mut().for_each(|cursor| cursor.error = None);
            let _ = timeout(
                idle_timeout,
                machine.wait_for_state(|current| has_work(&current.progress)),
            )
            .await;
            continue;
        }
        if !replica.raft.is_leader() && !wrote_last_reply && !detect_stall(replica).await {
            continue;
        }
        if !node.can_request_levels() {
            sleep(BATCH_INTERVAL).await;
            continue;
        }
        // Changes and the sweep alternate, so that neither delays the other by more than a batch.
        let current = machine.get_current();
        cursors.reverse();
        // An operator asks for a sweep after a repair, so no refused identifier waits any longer. They
        // go first, since the sweep would have to isolate again each one on which the service hangs.
        let latest_request_index = current.progress.service.request_index;
        if std::mem::replace(&mut request_index, latest_request_index) != latest_request_index {
            *service.retries.lock() = RetrySchedule::default();
            cursors = [false, true].map(Cursor::new);
        }
        let started_at = Instant::now();
        let is_due =
            |cursor: &Cursor| cursor.has_work(&current.progress) && cursor.retry_at <= started_at;
        if !is_due(&cursors[0]) {
            cursors.reverse();
        }
        if is_due(&cursors[0]) {
            let cursor = &mut cursors[0];
            if let Some((_, next_hash)) = current.progress.service.sweep.filter(|_| cursor.is_sweep)
            {
                cursor.next_hash = next_hash;
            }
            let result = service.score_batch(node, replica, current, cursor).await;
            let is_refused = matches!(result, Err(BatchError::Refused(_)));
            // A refusal shows that the service works, so a follower continues.
            wrote_last_reply = matches!(result, Ok(true)) || (is_refused && wrote_last_reply);
            if wrote_last_reply && !cursor.is_sweep && !replica.raft.is_leader() {
                rechecker.record_takeover();
            }
            cursor.error = result.err().map(|error| error.to_string());
            if let Some(error) = &cursor.error {
                if !is_refused || cursor.next_hash == 0 {
                    cursor.retry_at = started_at + POLL_INTERVAL;
                }
                if next_warning_at <= started_at {
                    next_warning_at = started_at + WARNING_INTERVAL;
                    tracing::warn!(%error, "cannot update levels from the scoring service");
                }
            }
        }
        *service.error.lock() = machine.inspect_progress(|progress| {
            let mut busy_cursors = cursors.iter().filter(|cursor| cursor.has_work(progress));
            busy_cursors
                .find_map(|cursor| cursor.error.clone())
                .or_else(|| rechecker.get_error())
        });
        sleep_until(started_at + BATCH_INTERVAL).await;
    }
}

/// Returns whether no reply is applied within [`TAKEOVER_DELAY`].
async fn detect_stall(replica: &Replica) -> bool {
    let machine = &replica.storage.machine;
    let reply_index = machine.inspect_progress(|progress| progress.service.reply_index);
    let reply =
        machine.wait_for_state(|current| current.progress.service.reply_index != reply_index);
    timeout(TAKEOVER_DELAY, reply).await.is_err()
}

/// Reads some live identifiers, from a random search hash on.
fn read_sample(state: &State) -> io::Result<Vec<(Item, Vec<ReportedForm>)>> {
    let (mut items, mut next_hash, mut wrap_count) = (Vec::new(), rand::random(), 0);
    let mut batch_size = CONTROL_CANDIDATE_COUNT;
    for _ in 0..MAX_SAMPLE_BATCH_COUNT {
        let batch = state.read_scoring_batch(true, next_hash, batch_size)?;
        items.extend(batch.items.into_iter().zip(batch.forms));
        (next_hash, batch_size) = (batch.last_hash.wrapping_add(1), MAX_BATCH_SIZE);
        wrap_count += u8::from(next_hash == 0);
        if items.len() >= CONTROL_CANDIDATE_COUNT || wrap_count == 2 {
            break;
        }
    }
    let distinct_items = items.into_iter().unique_by(|(item, _)| item.token.clone());
    Ok(distinct_items.take(CONTROL_CANDIDATE_COUNT).collect())
}

impl ScoringService {
    pub(crate) fn new(config: &ServiceConfig) -> Result<Self, ScorerConfigError> {
        Ok(Self {
            client: ServiceClient::new(config)?,
            sweep_interval_s: config.sweep_interval_s,
            error: Mutex::default(),
            retries: Mutex::default(),
            queued_rechecks: Mutex::default(),
        })
    }

    pub(crate) fn get_error(&self) -> Option<String> {
        self.error.lock().clone()
    }

    /// Returns whether it has requested one.
    async fn request_sweep_if_due(&self, node: &Node, replica: &Replica) -> bool {
        let AppliedState { state, progress } = replica.storage.machine.get_current();
        if !progress.uses_service()
            || progress.service.sweep.is_some()
            || !replica.raft.is_leader()
            || !node.is_up_to_date()
        {
            return false;
        }
        let mut interval_ms = match self.sweep_interval_s {
            Some(interval_s) => u64::from(interval_s) * 1000,
            None => (state.index.len() as u64).clamp(MIN_SWEEP_INTERVAL_MS, MAX_SWEEP_INTERVAL_MS),
        };
        if let Some(duration) = node.sweep_records.get_refusal_duration() {
            interval_ms =
                interval_ms.min((duration.as_millis() as u64).max(FIRST_REPEAT_INTERVAL_MS));
        }
        if state
            .rechecks
            .lock()
            .is_sweep_due(Instant::now().into_std())
        {
            interval_ms = 0;
        }
        let requested_at_ms = progress.service.requested_at_ms;
        let read = move || state.read_retokenization_time();
        if let Ok(Some(retokenized_at_ms)) = replica.storage.disk.run(read).await {
            let age_ms = requested_at_ms.saturating_sub(retokenized_at_ms).max(0) as u64;
            interval_ms = interval_ms.min(age_ms.max(FIRST_REPEAT_INTERVAL_MS));
        }
        // The absolute difference keeps a clock that was set back from suspending sweeps.
        let is_due = (node.get_unix_time_ms())
            .is_some_and(|time_ms| time_ms.abs_diff(requested_at_ms) >= interval_ms);
        // A failure is retried on the next pass.
        is_due
            && (replica
                .commit_operation(node, Operation::RequestSweep)
                .await)
                .is_ok()
    }

    /// Returns a level for each of `items`, or `None` if the service refuses it and scores others.
    /// Only with `isolates_timeout` does it test whether a timeout is such a refusal, which takes more timeouts.
    async fn score_items(
        &self,
        node: &Node,
        replica: &Replica,
        state: Arc<State>,
        items: Vec<Item>,
        forms: &[Vec<ReportedForm>],
        isolates_timeout: bool,
    ) -> Result<Vec<Option<Level>>, BatchError> {
        let request = create_request(node, items)?;
        let client = &self.client;
        let error = match client.score_reported_forms(&request, forms).await {
            Ok(levels) => return Ok(levels.into_iter().map(Some).collect()),
            Err(error @ ScoringError::Timeout { .. }) if !isolates_timeout => {
                return Err(error.into());
            }
            Err(error) if error.may_be_refusal(request.items.len()) => error,
            Err(error) => return Err(error.into()),
        };
        let sample = replica.storage.disk.run(move || read_sample(&state)).await;
        let sample = sample.map_err(Unavailability::from)?;
        let candidates = sample
            .into_iter()
            .map(|(item, forms)| forms[0].convert_item(&item))
            .collect();
        // A first sweep must end, whereas a later one can wait for a node whose service works.
        let needs_control = !replica
            .storage
            .machine
            .inspect_progress(Progress::is_in_first_sweep);
        let levels =
            client.score_around_refusals(&request, forms, candidates, needs_control, error);
        let results = levels.await?;
        // The holders still have the right level, which a new history would replace by a provisional one.
        let may_be_transient = |result: &Result<_, ScoringError>| {
            result
                .as_ref()
                .is_err_and(|error| !error.is_invalid_argument())
        };
        if node.history.get_result() == Err(HistoryError::Behind)
            && let Some(index) = results.iter().position(may_be_transient)
        {
            return Err(BatchError::BlocksRestore(
                request.items[index].report_ids[0].clone(),
            ));
        }
        Ok(results.into_iter().map(Result::ok).collect())
    }

    /// Like [`Self::score_items`], without sending the items whose retry is not due.
    async fn score_due_items(
        &self,
        node: &Node,
        replica: &Replica,
        state: Arc<State>,
        batch: &ScoringBatch,
        cursor: &mut Cursor,
    ) -> Result<Vec<Option<Level>>, BatchError> {
        let mut levels = vec![None; batch.items.len()];
        let due_indexes = Vec::from_iter(
            batch
                .items
                .iter()
                .positions(|item| self.retries.lock().is_due(item)),
        );
        if due_indexes.is_empty() {
            return Ok(levels);
        }
        let copy_item = |&index: &usize| (batch.items[index].clone(), batch.forms[index].clone());
        let (items, forms): (_, Vec<_>) = due_indexes.iter().map(copy_item).unzip();
        let (started_at, batch_size) = (Instant::now(), cursor.batch_size);
        let result = self
            .score_items(node, replica, state, items, &forms, true)
            .await;
        cursor.batch_size = match result {
            Ok(_) => MAX_BATCH_SIZE.min(batch_size + batch_size.div_ceil(8)),
            Err(BatchError::Service(ScoringError::Timeout { .. })) => {
                batch.levels.len().div_ceil(2)
            }
            Err(_) => batch_size,
        };
        let mut retries = self.retries.lock();
        retries.remove_outdated();
        for (index, level) in due_indexes.into_iter().zip(result?) {
            levels[index] = level;
            if level.is_none() && !cursor.is_sweep {
                retries.record_refusal(&batch.items[index], started_at.elapsed());
            }
        }
        Ok(levels)
    }

    /// Scores the identifiers at `cursor`, and returns whether the reply was applied.
    async fn score_batch(
        &self,
        node: &Node,
        replica: &Replica,
        current: AppliedState,
        cursor: &mut Cursor,
    ) -> Result<bool, BatchError> {
        let Cursor {
            is_sweep,
            next_hash,
            batch_size,
            ..
        } = *cursor;
        let state = current.state.clone();
        let read = move || match state.read_scoring_batch(is_sweep, next_hash, batch_size)? {
            batch if batch.levels.is_empty() && !is_sweep => {
                state.read_scoring_batch(false, 0, batch_size)
            }
            batch => Ok(batch),
        };
        let mut batch = replica
            .storage
            .disk
            .run(read)
            .await
            .map_err(Unavailability::from)?;
        cursor.next_hash = batch.last_hash.wrapping_add(1);
        // An empty reply would count as progress, and keep the other nodes from taking over.
        if !is_sweep && batch.levels.is_empty() {
            return Ok(false);
        }
        let (mut refused_report_ids, mut answers) = (Vec::new(), Answers::new());
        if !batch.items.is_empty() {
            let new_levels =
                (self.score_due_items(node, replica, current.state, &batch, cursor)).await?;
            refused_report_ids.extend(
                (batch.items.iter().zip(&new_levels))
                    .filter(|(_, level)| level.is_none())
                    .map(|(item, _)| item.report_ids[0].clone()),
            );
            answers = record_answers(&mut batch, new_levels);
            if !is_sweep
                && batch.levels.is_empty()
                && let Some(report_id) = refused_report_ids.first()
            {
                return Err(BatchError::Refused(report_id.clone()));
            }
        }
        let last_hash = batch.last_hash;
        if is_sweep && last_hash == u64::MAX && current.progress.is_switching_to_service() {
            withdraw_cover(node).await?;
        }
        let swept_hash = is_sweep.then_some(last_hash);
        let is_applied = commit_answers(
            node,
            replica,
            &current.progress,
            batch,
            &answers,
            swept_hash,
        )
        .await?;
        if is_sweep
            && is_applied
            && let Some((request_index, _)) = current.progress.service.sweep
        {
            let part = SweepRefusals::new(next_hash..=last_hash, &refused_report_ids);
            node.sweep_records.record_part(request_index, &part);
        }
        Ok(is_applied)
    }
}

/// The service's level for each item, by token.
type Answers = HashMap<Vec<u8>, (Item, Option<Level>)>;

/// Sets the new `levels` in `batch`, and moves its items to the result.
fn record_answers(batch: &mut ScoringBatch, levels: Vec<Option<Level>>) -> Answers {
    batch.set_new_levels(levels.iter().copied());
    let answers = batch.items.drain(..).zip(levels);
    answers
        .map(|(item, level)| (item.token.clone(), (item, level)))
        .collect()
}

/// Commits the new levels of `batch`, which was read at `progress`, and returns whether they were applied.
///
/// Any other reply since the read voids this one. The `answers` for unchanged items are then proposed
/// again without a call, because a slow call would never finish between two replies of other nodes.
async fn commit_answers(
    node: &Node,
    replica: &Replica,
    progress: &Progress,
    mut batch: ScoringBatch,
    answers: &Answers,
    swept_hash: Option<u64>,
) -> Result<bool, Unavailability> {
    let (machine, is_sweep) = (&replica.storage.machine, swept_hash.is_some());
    let mut read_index = progress.get_position().index;
    for _ in 0..MAX_COMMIT_ATTEMPTS {
        // Outside a sweep, a hash without a new level still has an unscored row to delete.
        batch
            .levels
            .retain(|(_, levels)| !is_sweep || !levels.is_empty());
        let hashes = Vec::from_iter(batch.levels.iter().map(|&(hash, _)| hash));
        if !is_sweep && hashes.is_empty() {
            break;
        }
        let reply = ServiceReply {
            read_index,
            levels: batch.levels,
            swept_hash,
        };
        if commit_reply(node, replica, Operation::ApplyServiceReply(reply)).await? {
            return Ok(true);
        }
        let has_other_reply =
            |current: &AppliedState| current.progress.service.reply_index > read_index;
        let _ = timeout(POLL_INTERVAL, machine.wait_for_state(has_other_reply)).await;
        let current = machine.get_current();
        let (earlier, latest) = (progress.service, current.progress.service);
        // A sweep that was requested during the call may have written newer levels.
        let is_outdated = match is_sweep {
            true => latest.sweep != earlier.sweep,
            false => latest.request_index != earlier.request_index,
        };
        if is_outdated {
            break;
        }
        read_index = current.progress.get_position().index;
        let read = move || current.state.reread_batch(hashes);
        batch = replica.storage.disk.run(read).await?;
        let find_level = |item: Item| {
            answers
                .get(&item.token)
                .filter(|(scored, _)| *scored == item)?
                .1
        };
        let items = std::mem::take(&mut batch.items);
        batch.set_new_levels(items.into_iter().map(find_level));
    }
    Ok(false)
}

fn create_request(node: &Node, items: Vec<Item>) -> Result<ScoreBatchRequest, Unavailability> {
    let unix_ms = node.get_unix_time_ms().ok_or(Unavailability::Recovering)? as u64;
    Ok(ScoreBatchRequest { items, unix_ms })
}

async fn commit_reply(
    node: &Node,
    replica: &Replica,
    operation: Operation,
) -> Result<bool, Unavailability> {
    if replica.raft.is_leader() {
        return replica.commit_operation(node, operation).await;
    }
    let request = Request::Write(Arc::new(vec![operation]));
    let (_, outcomes): (LogPosition, Vec<Outcome>) = replica
        .call_leader(|leader| node.links.call(leader, request, node.get_request_timeout()))
        .await?;
    Ok(outcomes == [Outcome::Applied(true)])
}
