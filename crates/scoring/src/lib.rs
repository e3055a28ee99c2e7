//! Scorers, which map the features of a member's reports to consortium-wide levels.

mod built_in;
mod config;
mod injection;
mod level;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use nilhaven_crypto::Token;
use nilhaven_index::Features;

pub use crate::built_in::{BuiltInScorer, convert_to_unix_day};
pub use crate::config::{
    CategoryWeights, ScorerConfig, ScorerConfigError, ServiceConfig, Thresholds,
};
use crate::injection::DelaySampler;
pub use crate::injection::{ScoringInjection, read_machine_clock_ms};
pub use crate::level::Level;

/// Mean time by which `tokio::time::sleep` overshoots on an otherwise idle runtime.
const TIMER_OVERSHOOT: Duration = Duration::from_millis(1);

/// Failure to score a batch. The caller must not answer that batch, so that the member is left
/// out of the responder set instead of being counted as level 0.
#[derive(Debug, thiserror::Error)]
pub enum ScoringError {
    /// The scoring service did not reply in time.
    #[error("the scoring service did not reply within response_time_ms = {response_time_ms}")]
    Timeout {
        /// The configured limit.
        response_time_ms: u64,
    },
}

/// A member node's scorer, with any injected delay. Batches may be scored concurrently.
pub struct Scorer {
    scorer: BuiltInScorer,
    delay_sampler: Option<DelaySampler>,
    extra_delay_us: AtomicU64,
}

impl Scorer {
    /// Validates `config` and `injection`. Does not connect to a service.
    pub fn new(
        config: &ScorerConfig,
        injection: Option<ScoringInjection>,
    ) -> Result<Self, ScorerConfigError> {
        Ok(Self {
            scorer: BuiltInScorer::new(config)?,
            delay_sampler: injection.map(DelaySampler::new).transpose()?,
            extra_delay_us: AtomicU64::new(0),
        })
    }

    /// Adds `delay` to every later batch, replacing the previous extra delay.
    pub fn set_extra_delay(&self, delay: Duration) {
        self.extra_delay_us.store(
            delay.as_micros().try_into().unwrap_or(u64::MAX),
            Ordering::Relaxed,
        );
    }

    /// Returns one level per token. `features[i]` is the index's entry for `tokens[i]`, and
    /// `unix_ms` is the batch's timestamp.
    pub async fn score_batch(
        &self,
        tokens: &[Token],
        features: &[Option<Features>],
        unix_ms: u64,
    ) -> Result<Vec<Level>, ScoringError> {
        assert_eq!(
            tokens.len(),
            features.len(),
            "tokens and features must have equal lengths"
        );
        let delay = Duration::from_micros(self.extra_delay_us.load(Ordering::Relaxed))
            + self
                .delay_sampler
                .as_ref()
                .map_or(Duration::ZERO, DelaySampler::sample_delay);
        if delay > TIMER_OVERSHOOT / 2 {
            tokio::time::sleep(delay.saturating_sub(TIMER_OVERSHOOT)).await;
        }
        Ok(self
            .scorer
            .score_all(features, convert_to_unix_day(unix_ms)))
    }
}
