//! The member's store as the responder sees it, with any injected delay.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use nilhaven_crypto::Token;
use nilhaven_http::VariantError;
use nilhaven_protocol::member::LevelSource;
use nilhaven_protocol::time::{MILLISECOND, Micros};
use nilhaven_scoring::{DelaySampler, ScorerConfigError, ScoringInjection};
use nilhaven_store::Store;
use parking_lot::Mutex;

use crate::clock::read_monotonic;

/// How long a ready store is not asked again. Every step asks, and the answer reads state that other
/// threads write. Each lookup still checks the lease.
const READINESS_CACHE_TIME: Micros = 50 * MILLISECOND;

/// What the node changes while the responder runs.
pub struct ResponderControls {
    /// The injected delay of every reply, beyond the sampled one.
    pub extra_delay: AtomicU64,
    /// Until when the store counts as ready without being asked.
    ready_until: AtomicU64,
    configured_delays: Option<ScoringInjection>,
    delay_sampler: Mutex<Option<DelaySampler>>,
}

impl ResponderControls {
    pub fn new(configured_delays: Option<ScoringInjection>) -> Result<Self, ScorerConfigError> {
        let delay_sampler = configured_delays.clone().map(DelaySampler::new);
        Ok(Self {
            extra_delay: AtomicU64::default(),
            ready_until: AtomicU64::default(),
            delay_sampler: Mutex::new(delay_sampler.transpose()?),
            configured_delays,
        })
    }

    /// Makes the sampled delays those of the configuration, with the overrides of `variant`.
    pub fn apply_variant(&self, variant: &nilhaven_api::Variant) -> Result<(), VariantError> {
        match (&self.configured_delays, &mut *self.delay_sampler.lock()) {
            (Some(delays), Some(sampler)) => {
                let delays = crate::variant::override_keys("scoring", delays, &variant.scoring)?;
                (sampler.set_parameters(delays))
                    .map_err(|error| VariantError::Invalid(error.to_string()))
            }
            _ if variant.scoring.is_empty() => Ok(()),
            _ => Err(VariantError::Invalid(
                "scoring: the node's configuration has no [injection.scoring] table".to_owned(),
            )),
        }
    }
}

pub struct StoredLevels {
    pub store: Store,
    pub controls: Arc<ResponderControls>,
    pub faults: Arc<super::faults::MemberFaults>,
}

impl LevelSource for StoredLevels {
    fn is_ready(&self) -> bool {
        let (controls, now) = (&*self.controls, read_monotonic());
        if now >= controls.ready_until.load(Relaxed) {
            if !self.store.is_ready() || self.store.check_fence().is_err() {
                return false;
            }
            controls
                .ready_until
                .store(now + READINESS_CACHE_TIME, Relaxed);
        }
        true
    }

    fn resolve_time(&self, batch_unix_ms: u64) -> nilhaven_time::LevelTime {
        self.store.get_time().resolve_batch_time(batch_unix_ms)
    }

    fn look_up_levels(&self, unix_ms: u64, tokens: &[Token], levels: &mut [u8]) -> bool {
        let result = self.store.look_up_levels(unix_ms, tokens, levels);
        result
            .inspect_err(|_| self.controls.ready_until.store(0, Relaxed))
            .is_ok()
    }

    fn sample_reply_delay(&mut self, now: Micros) -> Micros {
        let sampled = (self.controls.delay_sampler.lock().as_ref()).map(DelaySampler::sample_delay);
        let delay = sampled.unwrap_or_default().as_micros() as Micros
            + self.controls.extra_delay.load(Relaxed);
        // The reply is complete, and `now` is when its batch was read.
        let work_time = crate::clock::read_monotonic().saturating_sub(now);
        self.faults.record_answer(work_time + delay);
        delay
    }
}
