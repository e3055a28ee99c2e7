//! A member's levels as its responders see them, with the delays of a workload file.

use std::sync::{Arc, Mutex};

use nilhaven_crypto::Token;
use nilhaven_protocol::member::LevelSource;
use nilhaven_protocol::tally::MAX_LEVEL;
use nilhaven_protocol::time::{MILLISECOND, Micros};
use nilhaven_scoring::ScoringInjection;
use rand::RngExt as _;
use rand_distr::LogNormal;

use crate::SimulationRng;

/// The number of identifiers that members report. It is small, so that batches repeat tokens.
pub(crate) const REPORTED_COUNT: usize = 8;

/// One member's level of each reported identifier. Every other identifier has level 0.
pub type Levels = [u8; REPORTED_COUNT];

pub(crate) fn draw_levels(rng: &mut SimulationRng) -> Levels {
    std::array::from_fn(|_| rng.random_range(0..=MAX_LEVEL))
}

pub(crate) struct SimulatedLevels {
    pub reported_tokens: Vec<Token>,
    pub levels: Arc<Mutex<Levels>>,
    /// The distribution of reply delays, and a fixed delay on top of it.
    pub delays: Option<(ScoringInjection, Micros)>,
    pub rng: SimulationRng,
}

impl LevelSource for SimulatedLevels {
    fn is_ready(&self) -> bool {
        true
    }

    fn look_up_levels(&self, _unix_ms: u64, tokens: &[Token], levels: &mut [u8]) -> bool {
        let reported_levels = *self.levels.lock().expect("no thread has panicked");
        for (token, level) in tokens.iter().zip(levels) {
            let index = self
                .reported_tokens
                .iter()
                .position(|reported| reported == token);
            *level = index.map_or(0, |index| reported_levels[index]);
        }
        true
    }

    fn sample_reply_delay(&mut self, now: Micros) -> Micros {
        let Some((scoring, fixed_delay)) = &self.delays else {
            return 0;
        };
        let ratio = self
            .rng
            .sample(LogNormal::new(0.0, scoring.sigma).expect("sigma is finite"));
        let delay_ms = scoring.compute_stall_wait_ms(now as f64 / MILLISECOND as f64)
            + scoring.median_ms * ratio;
        fixed_delay + (delay_ms * MILLISECOND as f64) as Micros
    }
}
