//! Injected scoring delays and stalls, for test clusters only.

use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::LogNormal;
use serde::{Deserialize, Serialize};

use crate::ScorerConfigError;
use crate::config::check_value;

/// Upper bound on one injected delay or stall, which keeps conversions to `Duration` in range.
const MAX_DELAY_MS: f64 = 3_600_000.0;

/// Parameters of the delay before a node answers one scoring request.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScoringInjection {
    /// Seed of the whole cluster.
    pub seed: u64,
    /// Nodes with equal `seed` and `member` share the member's stalls.
    pub member: u16,
    /// The node's number within its member.
    pub node: u8,
    /// Median of the log-normal delay.
    pub median_ms: f64,
    /// Standard deviation of the delay's natural logarithm.
    pub sigma: f64,
    /// Fraction of time that this node is stalled, independently of others.
    pub node_stall_fraction: f64,
    /// Fraction of time that all nodes of the member are stalled together.
    pub member_stall_fraction: f64,
    /// Uniform range of a stall's length.
    pub stall_ms: [f64; 2],
}

/// Reads the wall clock, the only one that a member's machines share, so that its nodes stall together.
fn read_wall_clock_ms() -> f64 {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    time.as_secs_f64() * 1e3
}

impl ScoringInjection {
    /// Checks every value.
    pub fn validate(&self) -> Result<(), ScorerConfigError> {
        let is_duration = |value: f64| (0.0..=MAX_DELAY_MS).contains(&value);
        check_value(
            is_duration(self.median_ms),
            "scoring.median_ms",
            "expected 0 to 3600000",
        )?;
        check_value(
            (0.0..=100.0).contains(&self.sigma),
            "scoring.sigma",
            "expected 0 to 100",
        )?;
        for (key, fraction) in [
            ("scoring.node_stall_fraction", self.node_stall_fraction),
            ("scoring.member_stall_fraction", self.member_stall_fraction),
        ] {
            check_value((0.0..=1.0).contains(&fraction), key, "expected 0 to 1")?;
        }
        check_value(
            self.stall_ms.is_sorted() && self.stall_ms.into_iter().all(is_duration),
            "scoring.stall_ms",
            "expected [low, high] with 0 <= low <= high <= 3600000",
        )
    }

    /// Returns how long a request that arrives at `clock_ms` waits for stalls to end. A pure
    /// function of the parameters and `clock_ms`.
    pub fn compute_stall_wait_ms(&self, clock_ms: f64) -> f64 {
        let member_wait_ms =
            self.compute_stream_wait_ms(Stream::MemberStalls, self.member_stall_fraction, clock_ms);
        let node_wait_ms =
            self.compute_stream_wait_ms(Stream::NodeStalls, self.node_stall_fraction, clock_ms);
        member_wait_ms.max(node_wait_ms)
    }

    /// Time is divided into periods, with a phase per stream. Each period has two stalls at random
    /// offsets, whose lengths add up to `low + high`. The stalled fraction is therefore exact, and
    /// any instant is evaluated without replaying earlier ones.
    fn compute_stream_wait_ms(&self, stream: Stream, fraction: f64, clock_ms: f64) -> f64 {
        let [low_ms, high_ms] = self.stall_ms;
        if fraction == 0.0 || high_ms == 0.0 {
            return 0.0;
        }
        let stalled_ms = low_ms + high_ms;
        let period_ms = stalled_ms / fraction;
        let phase: f64 = self.create_rng(stream, u64::MAX).random();
        let position = clock_ms / period_ms + phase;
        let offset_ms = position.fract() * period_ms;

        let mut rng = self.create_rng(stream, position as u64);
        let first_length_ms = rng.random_range(low_ms..=high_ms);
        let gaps = [(); 2].map(|()| rng.random::<f64>() * (period_ms - stalled_ms));
        let first_start_ms = gaps[0].min(gaps[1]);
        let second_start_ms = gaps[0].max(gaps[1]) + first_length_ms;
        [
            first_start_ms..first_start_ms + first_length_ms,
            second_start_ms..second_start_ms + stalled_ms - first_length_ms,
        ]
        .into_iter()
        .find(|stall| stall.contains(&offset_ms))
        .map_or(0.0, |stall| stall.end - offset_ms)
    }

    fn create_rng(&self, stream: Stream, period: u64) -> Xoshiro256PlusPlus {
        let node = if stream == Stream::MemberStalls {
            0
        } else {
            self.node
        };
        let stream_id = u64::from(self.member) << 16 | u64::from(node) << 8 | stream as u64;
        let derive_rng = |mut rng: Xoshiro256PlusPlus, word: u64| {
            Xoshiro256PlusPlus::seed_from_u64(rng.random::<u64>() ^ word)
        };
        [stream_id, period]
            .into_iter()
            .fold(Xoshiro256PlusPlus::seed_from_u64(self.seed), derive_rng)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Stream {
    MemberStalls,
    NodeStalls,
    Delays,
}

/// Draws the delay of successive requests at one node.
pub struct DelaySampler {
    injection: ScoringInjection,
    /// The ratio of a delay to `median_ms`.
    distribution: LogNormal<f64>,
    rng: Mutex<Xoshiro256PlusPlus>,
}

impl DelaySampler {
    /// Fails if `injection` is invalid.
    pub fn new(injection: ScoringInjection) -> Result<Self, ScorerConfigError> {
        injection.validate()?;
        Ok(Self {
            distribution: LogNormal::new(0.0, injection.sigma).expect("sigma was validated"),
            rng: Mutex::new(injection.create_rng(Stream::Delays, 0)),
            injection,
        })
    }

    /// Replaces the parameters, and continues the sequence of random numbers. Fails if `injection` is invalid.
    pub fn set_parameters(&mut self, injection: ScoringInjection) -> Result<(), ScorerConfigError> {
        let sampler = Self::new(injection)?;
        (self.injection, self.distribution) = (sampler.injection, sampler.distribution);
        Ok(())
    }

    /// Returns the remainder of any stall plus one log-normal delay.
    pub fn sample_delay(&self) -> Duration {
        let ratio = self
            .rng
            .lock()
            .expect("sampling does not panic")
            .sample(self.distribution);
        let stall_wait_ms = self.injection.compute_stall_wait_ms(read_wall_clock_ms());
        Duration::from_secs_f64(
            (stall_wait_ms + self.injection.median_ms * ratio).min(MAX_DELAY_MS) / 1e3,
        )
    }
}
