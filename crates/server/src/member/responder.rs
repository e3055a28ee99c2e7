//! Scores coordinators' batches against the member's reports.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::clock::{read_clocks, read_monotonic};
use nilhaven_index::Features;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::member::{BatchError, OpenedBatch};
use nilhaven_protocol::message::{Batch, MemberMessage, Scores};
use nilhaven_protocol::time::{Micros, SECOND};
use nilhaven_scoring::{BuiltInScorer, Level, Scorer, ScoringError, convert_to_unix_day};
use nilhaven_store::{Stale, Store};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::member::exchange::Exchange;

/// The most batches that wait for the scorer: more than a second of every coordinator's traffic.
const MAX_PENDING_BATCHES: usize = 2_048;

/// The least time between two warnings of a declined batch.
const WARNING_INTERVAL: Micros = 10 * SECOND;

/// How long the status shows a decline. Coordinators avoid the node, so no scored batch may follow.
const DECLINE_STATUS_DURATION: Micros = 60 * SECOND;

const DECLINES_METRIC: &str = "nilhaven_batches_declined_total";

/// Why the node declines a batch. Its member is then left out, never counted as 0.
#[derive(Debug, thiserror::Error)]
enum Decline {
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error(transparent)]
    Stale(#[from] Stale),
    #[error(transparent)]
    Scoring(#[from] ScoringError),
    #[error("{MAX_PENDING_BATCHES} batches already wait for the scorer")]
    Backlog,
}

impl Decline {
    fn get_label(&self) -> &'static str {
        match self {
            Self::Batch(_) => "invalid_batch",
            Self::Stale(_) => "stale_store",
            Self::Scoring(_) => "scorer_failed",
            Self::Backlog => "backlog",
        }
    }
}

/// An opened batch with the index's entry for each of its tokens.
struct MatchedBatch {
    batch: OpenedBatch,
    features: Vec<Option<Features>>,
    store_time_s: u32,
}

impl MatchedBatch {
    fn create_scores(&self, levels: impl IntoIterator<Item = Level>) -> Scores {
        let scores = levels
            .into_iter()
            .zip(&self.features)
            .map(|(level, features)| {
                let age_s = features.map_or(u32::MAX, |features| {
                    self.store_time_s.saturating_sub(features.saved_at_s())
                });
                (level.value(), age_s)
            });
        self.batch.create_scores(scores, &mut rand::rng())
    }
}

/// The member's side of hops 4 and 5.
pub struct Responder {
    exchange: Arc<Exchange>,
    store: Store,
    pub scorer: Scorer,
    capacity: Arc<Semaphore>,
    next_warning_at: AtomicU64,
    /// When and why the latest batch was declined, or `None` if it was scored.
    latest_decline: Mutex<Option<(Micros, Decline)>>,
}

impl Responder {
    pub fn new(exchange: Arc<Exchange>, store: Store, scorer: Scorer) -> Arc<Self> {
        // Alerts on a rate need the series to exist before its first increment.
        metrics::counter!(DECLINES_METRIC, "cause" => "scorer_failed").increment(0);
        Arc::new(Self {
            exchange,
            store,
            scorer,
            capacity: Arc::new(Semaphore::new(MAX_PENDING_BATCHES)),
            next_warning_at: AtomicU64::new(0),
            latest_decline: Mutex::default(),
        })
    }

    /// Returns why the latest batch was declined, if that was within [`DECLINE_STATUS_DURATION`].
    pub fn get_decline_cause(&self) -> Option<String> {
        let latest_decline = self.latest_decline.lock();
        let (declined_at, cause) = latest_decline.as_ref()?;
        (read_monotonic() < declined_at + DECLINE_STATUS_DURATION).then(|| cause.to_string())
    }

    /// Answers `batch`: at once with a built-in scorer, and from a task with a scoring service.
    pub fn handle_batch(self: &Arc<Self>, coordinator: NodeId, batch: Batch) {
        let batch_id = batch.batch_id;
        let result = self
            .match_batch(batch)
            .and_then(|matched| match self.scorer.get_built_in() {
                Some(scorer) => self.score_inline(coordinator, &matched, scorer),
                None => self.score_in_task(coordinator, batch_id, matched),
            });
        if let Err(cause) = result {
            self.decline_batch(coordinator, batch_id, cause);
        }
    }

    fn match_batch(&self, batch: Batch) -> Result<MatchedBatch, Decline> {
        let mut batch = self
            .exchange
            .read_gateway(|gateway| OpenedBatch::open(batch, gateway, read_clocks()))?;
        let mut features = vec![None; batch.tokens.len()];
        let store_time_s = self.store.lookup_all(&batch.tokens, &mut features)?;
        let fresh_start_s = self.store.get_fresh_start_s()?;
        batch.fresh_window = batch.fresh_window.extend_to(fresh_start_s, store_time_s);
        Ok(MatchedBatch {
            batch,
            features,
            store_time_s,
        })
    }

    /// Computes the response while the batch is in the CPU cache. An injected delay holds only the result.
    fn score_inline(
        self: &Arc<Self>,
        coordinator: NodeId,
        matched: &MatchedBatch,
        scorer: &BuiltInScorer,
    ) -> Result<(), Decline> {
        let today_unix_day = convert_to_unix_day(matched.batch.unix_ms);
        let scores = matched.create_scores(scorer.iter_levels(&matched.features, today_unix_day));
        let Some(delay) = self.scorer.start_delay() else {
            self.send_scores(coordinator, scores);
            return Ok(());
        };
        let (responder, permit) = (Arc::clone(self), self.acquire_permit()?);
        tokio::spawn(async move {
            delay.await;
            responder.send_scores(coordinator, scores);
            drop(permit);
        });
        Ok(())
    }

    fn score_in_task(
        self: &Arc<Self>,
        coordinator: NodeId,
        batch_id: u64,
        matched: MatchedBatch,
    ) -> Result<(), Decline> {
        let (responder, permit) = (Arc::clone(self), self.acquire_permit()?);
        tokio::spawn(async move {
            let MatchedBatch {
                batch, features, ..
            } = &matched;
            match responder
                .scorer
                .score_batch(&batch.tokens, features, batch.unix_ms)
                .await
            {
                Ok(levels) => responder.send_scores(coordinator, matched.create_scores(levels)),
                Err(error) => responder.decline_batch(coordinator, batch_id, error.into()),
            }
            drop(permit);
        });
        Ok(())
    }

    fn acquire_permit(&self) -> Result<OwnedSemaphorePermit, Decline> {
        Arc::clone(&self.capacity)
            .try_acquire_owned()
            .map_err(|_| Decline::Backlog)
    }

    fn send_scores(&self, coordinator: NodeId, scores: Scores) {
        *self.latest_decline.lock() = None;
        self.exchange
            .network
            .send_message(coordinator, MemberMessage::Scores(scores));
    }

    fn decline_batch(&self, coordinator: NodeId, batch_id: u64, cause: Decline) {
        let now = read_monotonic();
        if now >= self.next_warning_at.load(Ordering::Relaxed) {
            self.next_warning_at
                .store(now + WARNING_INTERVAL, Ordering::Relaxed);
            tracing::warn!(%coordinator, %cause, "declining a batch");
        }
        metrics::counter!(DECLINES_METRIC, "cause" => cause.get_label()).increment(1);
        *self.latest_decline.lock() = Some((now, cause));
        self.exchange
            .network
            .send_message(coordinator, MemberMessage::Decline { batch_id });
    }
}
