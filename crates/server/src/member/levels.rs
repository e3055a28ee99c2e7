//! The member's store as the responder sees it, with any injected delay.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use nilhaven_crypto::Token;
use nilhaven_protocol::member::LevelSource;
use nilhaven_protocol::time::Micros;
use nilhaven_scoring::DelaySampler;
use nilhaven_store::Store;

/// What the node changes while the responder runs.
#[derive(Default)]
pub struct ResponderControls {
    /// Whether the node is shutting down, so that coordinators should ask its siblings.
    pub is_draining: AtomicBool,
    /// The injected delay of every reply, beyond the sampled one.
    pub extra_delay: AtomicU64,
}

pub struct StoredLevels {
    pub store: Store,
    pub delay_sampler: Option<DelaySampler>,
    pub controls: Arc<ResponderControls>,
}

impl LevelSource for StoredLevels {
    fn is_ready(&self) -> bool {
        self.store.is_ready() && !self.controls.is_draining.load(Relaxed)
    }

    fn look_up_levels(&self, tokens: &[Token], levels: &mut [u8]) -> bool {
        self.store.look_up_levels(tokens, levels).is_ok()
    }

    fn sample_reply_delay(&mut self, _now: Micros) -> Micros {
        let sampled = self.delay_sampler.as_ref().map(DelaySampler::sample_delay);
        sampled.unwrap_or_default().as_micros() as Micros + self.controls.extra_delay.load(Relaxed)
    }
}
