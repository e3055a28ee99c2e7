//! Scores coordinators' batches against the member's reports.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use nilhaven_manifest::NodeId;
use nilhaven_node::clock::{read_clocks, read_monotonic};
use nilhaven_protocol::member::{BatchError, OpenedBatch};
use nilhaven_protocol::message::{Batch, MemberMessage, Scores};
use nilhaven_protocol::time::{Micros, SECOND};
use nilhaven_scoring::{Scorer, ScoringError};
use nilhaven_store::{Stale, Store};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::exchange::Exchange;

/// The most batches that wait for the scorer: more than a second of every coordinator's traffic.
const MAX_PENDING_BATCHES: usize = 2_048;

/// The least time between two warnings of a declined batch.
const WARNING_INTERVAL: Micros = 10 * SECOND;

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

/// The member's side of hops 4 and 5.
pub struct Responder {
    exchange: Arc<Exchange>,
    store: Store,
    pub scorer: Scorer,
    capacity: Arc<Semaphore>,
    next_warning_at: AtomicU64,
}

impl Responder {
    pub fn new(exchange: Arc<Exchange>, store: Store, scorer: Scorer) -> Arc<Self> {
        Arc::new(Self {
            exchange,
            store,
            scorer,
            capacity: Arc::new(Semaphore::new(MAX_PENDING_BATCHES)),
            next_warning_at: AtomicU64::new(0),
        })
    }

    /// Answers `batch` from a task.
    pub fn handle_batch(self: &Arc<Self>, coordinator: NodeId, batch: Batch) {
        let responder = Arc::clone(self);
        let permit = Arc::clone(&self.capacity).try_acquire_owned().ok();
        tokio::spawn(async move {
            let batch_id = batch.batch_id;
            let message = match responder.score_batch(batch, permit).await {
                Ok(scores) => MemberMessage::Scores(scores),
                Err(cause) => {
                    responder.log_decline(coordinator, &cause);
                    metrics::counter!("nilhaven_batches_declined_total", "cause" => cause.get_label()).increment(1);
                    MemberMessage::Decline { batch_id }
                }
            };
            responder
                .exchange
                .network
                .send_message(coordinator, message);
        });
    }

    fn log_decline(&self, coordinator: NodeId, cause: &Decline) {
        let now = read_monotonic();
        if now >= self.next_warning_at.load(Ordering::Relaxed) {
            self.next_warning_at
                .store(now + WARNING_INTERVAL, Ordering::Relaxed);
            tracing::warn!(%coordinator, %cause, "declining a batch");
        }
    }

    async fn score_batch(
        &self,
        batch: Batch,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Result<Scores, Decline> {
        let _permit = permit.ok_or(Decline::Backlog)?;
        let mut batch = self
            .exchange
            .read_gateway(|gateway| OpenedBatch::open(batch, gateway, read_clocks()))?;
        let mut features = vec![None; batch.tokens.len()];
        let store_time_s = self.store.lookup_all(&batch.tokens, &mut features)?;
        let fresh_start_s = self.store.get_fresh_start_s()?;
        batch.fresh_window = batch.fresh_window.extend_to(fresh_start_s, store_time_s);
        let levels = self
            .scorer
            .score_batch(&batch.tokens, &features, batch.unix_ms)
            .await?;
        let scores = levels.iter().zip(&features).map(|(level, features)| {
            let age_s = features.map_or(u32::MAX, |features| {
                store_time_s.saturating_sub(features.saved_at_s())
            });
            (level.value(), age_s)
        });
        Ok(batch.create_scores(scores, &mut rand::rng()))
    }
}
