//! Calls the member's scoring service for changed identifiers and in sweeps, and replicates its levels.
//!
//! The leader calls its own instance. A follower takes over while the leader makes no progress.

use std::sync::Arc;
use std::time::Duration;

use nilhaven_scoring::messages::ScoreBatchRequest;
use nilhaven_scoring::{Level, ScorerConfigError, ScoringError, ServiceClient, ServiceConfig};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::error::{StoreError, Unavailability};
use crate::network::messages::Request;
use crate::node::Node;
use crate::raft_types::{LogPosition, Operation, Outcome};
use crate::replica::Replica;
use crate::storage::machine::AppliedState;
use crate::storage::schema::Progress;
use crate::storage::service_levels::{ScoringBatch, ServiceReply};
use crate::storage::state::State;
use crate::store::Store;

const MAX_BATCH_SIZE: usize = 1000;
/// Limits the service to 20,000 identifiers and the log to 20 entries per second.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// Identifiers that are tried after a failure, to tell refused ones from a service that refuses all.
const CONTROL_CANDIDATE_COUNT: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// The default time between sweeps is 1 ms per identifier, within these limits.
const MIN_SWEEP_INTERVAL_MS: u64 = 60_000;
const MAX_SWEEP_INTERVAL_MS: u64 = 86_400_000;
/// After a retokenization, the time between sweeps starts at this value and doubles, because the
/// service may learn the new tokens at any later time.
const FIRST_REPEAT_INTERVAL_MS: u64 = 5_000;

/// This node's instance of the member's scoring service.
pub(crate) struct ScoringService {
    client: ServiceClient,
    sweep_interval_s: Option<u32>,
    /// Why the latest call failed, while identifiers wait for a level.
    error: Mutex<Option<String>>,
    refusals: Mutex<SweepRefusals>,
}

/// The identifiers that this node has passed without a level, in one sweep.
#[derive(Default)]
struct SweepRefusals {
    request_index: u64,
    count: usize,
    first_report_id: String,
}

#[derive(Debug, thiserror::Error)]
enum BatchError {
    #[error(transparent)]
    Service(#[from] ScoringError),
    #[error(transparent)]
    Store(#[from] Unavailability),
    #[error("the scoring service refuses an identifier of the report {0:?}")]
    Refused(String),
}

/// The position in the unscored identifiers, or in a sweep.
struct Cursor {
    is_sweep: bool,
    next_hash: u64,
    /// Halved after a timeout, which also isolates an identifier for which the service never replies.
    batch_size: usize,
}

impl Cursor {
    fn new(is_sweep: bool) -> Self {
        Self {
            is_sweep,
            next_hash: 0,
            batch_size: MAX_BATCH_SIZE,
        }
    }
}

impl Store {
    /// Has the scoring service score every identifier again, with the durability of a save. That
    /// is complete once [`crate::StoreStatus::rescored_index`] reaches the result.
    pub async fn request_rescoring(&self) -> Result<u64, StoreError> {
        match self.write_operation(Operation::RequestSweep).await? {
            Outcome::RequestSweep { log_index } => Ok(log_index),
            _ => Err(Unavailability::InvalidMessage.into()),
        }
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
    loop {
        service.request_sweep_if_due(node, replica).await;
        if !machine.inspect_progress(has_work) {
            (*service.error.lock(), wrote_last_reply) = (None, false);
            let _ = timeout(
                POLL_INTERVAL,
                machine.wait_for_state(|current| has_work(&current.progress)),
            )
            .await;
            continue;
        }
        if !replica.raft.is_leader() && !wrote_last_reply && !detect_stall(replica).await {
            continue;
        }
        if !node.is_up_to_date() {
            sleep(BATCH_INTERVAL).await;
            continue;
        }
        // Changes and the sweep alternate, so that neither delays the other by more than a batch.
        let current = machine.get_current();
        cursors.reverse();
        let cursor = &mut cursors[0];
        match current.progress.service.sweep {
            Some((_, next_hash)) if cursor.is_sweep => cursor.next_hash = next_hash,
            _ if !cursor.is_sweep && current.progress.service.unscored_count > 0 => {}
            _ => continue,
        }
        let started_at = Instant::now();
        let result = service.score_batch(node, replica, current, cursor).await;
        wrote_last_reply = matches!(result, Ok(true));
        *service.error.lock() = result.as_ref().err().map(ToString::to_string);
        if let Err(error) = &result
            && next_warning_at <= started_at
        {
            next_warning_at = started_at + WARNING_INTERVAL;
            tracing::warn!(%error, "cannot update levels from the scoring service");
        }
        sleep_until(started_at + result.map_or(POLL_INTERVAL, |_| BATCH_INTERVAL)).await;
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

impl ScoringService {
    pub(crate) fn new(config: &ServiceConfig) -> Result<Self, ScorerConfigError> {
        Ok(Self {
            client: ServiceClient::new(config)?,
            sweep_interval_s: config.sweep_interval_s,
            error: Mutex::default(),
            refusals: Mutex::default(),
        })
    }

    /// Returns why the latest call failed, or else what the latest sweep could not score.
    pub(crate) fn describe_error(&self, progress: &Progress) -> Option<String> {
        let refusals = self.refusals.lock();
        let is_latest = refusals.request_index >= progress.service.rescored_index;
        let summary = (is_latest && refusals.count > 0).then(|| {
            format!(
                "the scoring service refused {} identifiers in a sweep, the first of them in the report {:?}; they keep their last or provisional levels",
                refusals.count, refusals.first_report_id
            )
        });
        self.error.lock().clone().or(summary)
    }

    async fn request_sweep_if_due(&self, node: &Node, replica: &Replica) {
        let AppliedState { state, progress } = replica.storage.machine.get_current();
        if !progress.uses_service()
            || progress.service.sweep.is_some()
            || !replica.raft.is_leader()
            || !node.is_up_to_date()
        {
            return;
        }
        let mut interval_ms = match self.sweep_interval_s {
            Some(interval_s) => u64::from(interval_s) * 1000,
            None => (state.index.len() as u64).clamp(MIN_SWEEP_INTERVAL_MS, MAX_SWEEP_INTERVAL_MS),
        };
        let requested_at_ms = progress.service.requested_at_ms;
        let read = move || state.read_retokenization_time();
        if let Ok(Some(retokenized_at_ms)) = replica.storage.disk.run(read).await {
            let age_ms = requested_at_ms.saturating_sub(retokenized_at_ms).max(0) as u64;
            interval_ms = interval_ms.min(age_ms.max(FIRST_REPEAT_INTERVAL_MS));
        }
        // The absolute difference keeps a clock that was set back from suspending sweeps.
        if (node.get_unix_time_ms())
            .is_some_and(|time_ms| time_ms.abs_diff(requested_at_ms) >= interval_ms)
        {
            // A failure is retried on the next pass.
            let _ = replica
                .commit_operation(node, Operation::RequestSweep)
                .await;
        }
    }

    /// Returns a level for each item of `batch`, or `None` if the service refuses it and scores others.
    async fn score_items(
        &self,
        node: &Node,
        replica: &Replica,
        state: Arc<State>,
        batch: &ScoringBatch,
    ) -> Result<Vec<Option<Level>>, BatchError> {
        let request = ScoreBatchRequest {
            items: batch.items.clone(),
            unix_ms: node.get_unix_time_ms().ok_or(Unavailability::Recovering)? as u64,
        };
        let (client, former_tokens) = (&self.client, &batch.former_tokens);
        let error = match client
            .score_with_former_tokens(request.clone(), former_tokens)
            .await
        {
            Ok(levels) => return Ok(levels.into_iter().map(Some).collect()),
            Err(error) if error.may_be_refusal(batch.items.len()) => error,
            Err(error) => return Err(error.into()),
        };
        let read_sample = move || {
            let read_from = |hash| state.read_scoring_batch(true, hash, CONTROL_CANDIDATE_COUNT);
            let mut items = read_from(rand::random())?.items;
            items.extend(read_from(0)?.items);
            items.truncate(CONTROL_CANDIDATE_COUNT);
            Ok(items)
        };
        let sample = replica.storage.disk.run(read_sample).await;
        let candidates = sample.map_err(Unavailability::from)?;
        let levels = client.score_around_refusals(&request, former_tokens, candidates, error);
        Ok(levels.await?)
    }

    fn record_refusals(&self, request_index: u64, count: usize, first_report_id: &str) {
        let mut refusals = self.refusals.lock();
        if refusals.request_index != request_index {
            tracing::warn!(
                report_id = first_report_id,
                "the scoring service refuses an identifier of this report; the sweep passes those that it refuses"
            );
            *refusals = SweepRefusals {
                request_index,
                count: 0,
                first_report_id: first_report_id.to_owned(),
            };
        }
        refusals.count += count;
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
        } = *cursor;
        let state = current.state.clone();
        let read = move || state.read_scoring_batch(is_sweep, next_hash, batch_size);
        let mut batch = replica
            .storage
            .disk
            .run(read)
            .await
            .map_err(Unavailability::from)?;
        cursor.next_hash = batch.last_hash.wrapping_add(1);
        if !batch.items.is_empty() {
            let result = self.score_items(node, replica, current.state, &batch).await;
            cursor.batch_size = match result {
                Ok(_) => MAX_BATCH_SIZE.min(batch_size + batch_size.div_ceil(8)),
                Err(BatchError::Service(ScoringError::Timeout { .. })) => {
                    batch.levels.len().div_ceil(2)
                }
                Err(_) => batch_size,
            };
            let new_levels = result?;
            let refused_report_ids = Vec::from_iter(
                (batch.items.iter().zip(&new_levels))
                    .filter(|(_, level)| level.is_none())
                    .map(|(item, _)| &item.report_ids[0]),
            );
            let mut new_levels = new_levels.into_iter().map(|level| level.map(Level::value));
            // A refused identifier stays out of the reply, so it keeps its level and any unscored row.
            batch.levels.retain_mut(|(_, levels)| {
                let mut is_refused = false;
                levels.retain_mut(|(_, level)| {
                    let new_level = new_levels.next().flatten();
                    is_refused |= new_level.is_none();
                    new_level
                        .is_some_and(|new_level| std::mem::replace(level, new_level) != new_level)
                });
                !is_refused
            });
            match (refused_report_ids.first(), current.progress.service.sweep) {
                (Some(report_id), Some((request_index, _))) if is_sweep => {
                    self.record_refusals(request_index, refused_report_ids.len(), report_id);
                }
                (Some(&report_id), _) if batch.levels.is_empty() => {
                    return Err(BatchError::Refused(report_id.clone()));
                }
                _ => {}
            }
        }
        // Outside a sweep, a hash without a new level still has an unscored row to delete.
        batch
            .levels
            .retain(|(_, levels)| !is_sweep || !levels.is_empty());
        let operation = Operation::ApplyServiceReply(ServiceReply {
            read_index: current.progress.get_position().index,
            levels: batch.levels,
            swept_hash: is_sweep.then_some(batch.last_hash),
        });
        if replica.raft.is_leader() {
            return Ok(replica.commit_operation(node, operation).await?);
        }
        let request = Request::Write(Arc::new(vec![operation]));
        let (_, outcomes): (LogPosition, Vec<Outcome>) = replica
            .call_leader(|leader| node.links.call(leader, request, node.get_request_timeout()))
            .await?;
        Ok(outcomes == [Outcome::Applied(true)])
    }
}
