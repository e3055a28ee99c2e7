//! Scorers, which map the features of a member's reports to consortium-wide levels.

mod built_in;
mod config;
mod injection;
mod level;
mod service;
mod settings;
#[cfg(feature = "testing")]
pub mod testing;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use nilhaven_crypto::Token;
use nilhaven_index::Features;
use tokio::time::Sleep;

pub use crate::built_in::{BuiltInScorer, convert_to_unix_day};
pub use crate::config::{CategoryWeights, ScorerConfig, ScorerConfigError, Thresholds};
pub use crate::injection::{DelaySampler, ScoringInjection};
pub use crate::level::Level;
use crate::service::ServiceScorer;
pub use crate::service::{ScoringError, ServiceConfig, messages};
pub use crate::settings::ScorerSettings;

/// Mean time by which `tokio::time::sleep` overshoots: it rounds both the deadline and the
/// `epoll_wait` timeout up to a millisecond. Measured in journal/scoring.md.
const TIMER_OVERSHOOT: Duration = Duration::from_millis(1);

enum Backend {
    BuiltIn(BuiltInScorer),
    Service(Box<ServiceScorer>),
}

/// A member node's scorer, with any injected delay. Batches may be scored concurrently.
pub struct Scorer {
    backend: Backend,
    delay_sampler: Option<DelaySampler>,
    extra_delay_us: AtomicU64,
}

impl Scorer {
    /// Validates `config` and `injection`, and reads any TLS files. Does not connect to a service.
    pub fn new(
        config: &ScorerConfig,
        injection: Option<ScoringInjection>,
    ) -> Result<Self, ScorerConfigError> {
        let backend = match config {
            ScorerConfig::Grpc(service) => Backend::Service(Box::new(ServiceScorer::new(service)?)),
            _ => Backend::BuiltIn(BuiltInScorer::new(config)?),
        };
        Ok(Self {
            backend,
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

    /// Returns the scorer if it is built in. It needs no task; pair it with [`Self::start_delay`].
    pub fn get_built_in(&self) -> Option<&BuiltInScorer> {
        match &self.backend {
            Backend::BuiltIn(scorer) => Some(scorer),
            Backend::Service(_) => None,
        }
    }

    /// Starts the injected delay of one batch, if there is any.
    pub fn start_delay(&self) -> Option<Sleep> {
        let delay = Duration::from_micros(self.extra_delay_us.load(Ordering::Relaxed))
            + self
                .delay_sampler
                .as_ref()
                .map_or(Duration::ZERO, DelaySampler::sample_delay);
        (delay > TIMER_OVERSHOOT / 2)
            .then(|| tokio::time::sleep(delay.saturating_sub(TIMER_OVERSHOOT)))
    }

    /// Returns one level per token, after a time that does not depend on `features`. `features[i]`
    /// is the index's entry for `tokens[i]`, and `unix_ms` is the batch's timestamp.
    ///
    /// # Panics
    /// If `tokens` and `features` differ in length.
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
        if let Some(timer) = self.start_delay() {
            timer.await;
        }
        match &self.backend {
            Backend::BuiltIn(scorer) => {
                Ok(scorer.score_all(features, convert_to_unix_day(unix_ms)))
            }
            Backend::Service(scorer) => scorer.score_batch(tokens, features, unix_ms).await,
        }
    }
}
