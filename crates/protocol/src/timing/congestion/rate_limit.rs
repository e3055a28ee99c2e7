//! How the limit on the rate follows the standing wait: a proportional-integral controller of its logarithm.
//!
//! A queue grows by the excess of the rate over the capacity, as a fraction. The gains therefore hold for any capacity
//! and any number of gateways.

use super::UPDATE_INTERVAL;
use crate::time::{MILLISECOND, Micros, SECOND, convert_to_seconds};
use crate::timing::{QUERY_LIFETIME, TokenBucket};

/// The wait that a large gateway maintains.
pub(super) const TARGET_WAIT: Micros = 10 * MILLISECOND;
/// What the smallest gateway tolerates in addition. Large ones thus yield first, and the shares converge.
const MAX_EXTRA_WAIT: Micros = 8 * MILLISECOND;
/// The queries per second of a gateway that tolerates half of that.
const SMALL_SHARE: f64 = 300.0;
/// The queries per second that keep the measurements current.
const MIN_SHARE: f64 = 20.0;
/// The fraction of the served rate that is the first share. An overload lowers the capacity for a while.
const INITIAL_FRACTION: f64 = 0.85;
/// The excess wait that divides the rate by e. It exceeds the time in which a change of the rate shows.
const PROPORTIONAL_TIME: f64 = 0.09;
/// The seconds in which the share takes over that correction.
const INTEGRAL_TIME: f64 = 0.4;
/// The least fraction of the share that is admitted.
const MIN_ADMITTED_FRACTION: f64 = 0.2;
/// The most excess wait in seconds that lowers the share. A full queue would otherwise empty it.
const MAX_INTEGRATED_EXCESS: f64 = 0.04;
/// The multiple of the served rate towards which a larger share falls while a queue stands.
const MAX_SHARE_FACTOR: f64 = 1.3;
/// The part of that distance which one update covers.
const CEILING_GAIN: f64 = 0.3;
/// How fast the share's growth per second rises with each second without a queue.
const PROBE_ACCELERATION: f64 = 2.5;
/// The queries per second that the share also gains in such a second.
const ADDITIVE_GROWTH: f64 = 100.0;
/// The time without a queue after which the limit ends.
const RELEASE_TIME: Micros = SECOND * 6 / 5;
/// The queries that are admitted at once, beyond those of one [`UPDATE_INTERVAL`].
const MIN_BURST: f64 = 8.0;

/// What a gateway has measured by an update.
pub(super) struct Feedback {
    pub wait: Micros,
    /// Whether the wait is falling, so that the current rate is already below the capacity.
    pub is_draining: bool,
    /// The highest recent rate at which queries have left the gateway.
    pub served_rate: f64,
    pub admitted_rate: f64,
    /// The time since the previous update.
    pub elapsed: Micros,
}

pub(super) struct RateLimit {
    /// The estimate of the gateway's part of the capacity, in queries per second.
    share: f64,
    pub per_second: f64,
    bucket: TokenBucket,
    /// The last update with a wait near or above the target.
    delayed_at: Micros,
    /// The last update with an admitted rate near the limit.
    needed_at: Micros,
}

impl RateLimit {
    pub fn new(served_rate: f64, now: Micros) -> Self {
        let share = INITIAL_FRACTION * served_rate;
        Self {
            share,
            per_second: share,
            bucket: TokenBucket::new(share, compute_burst(share)),
            delayed_at: now,
            needed_at: now,
        }
    }

    /// Returns how many queries may be admitted at `now`.
    pub fn count_vacancies(&mut self, now: Micros) -> f64 {
        self.bucket.refill(now);
        self.bucket.get_balance()
    }

    pub fn admit_query(&mut self) {
        self.bucket.spend(1.0);
    }

    /// Returns when an empty bucket admits a query again.
    pub fn get_refill_time(&self) -> Option<Micros> {
        self.bucket.get_refill_time()
    }

    /// Returns whether the queue has ended. A limit that refuses nothing ends sooner, since the next pause would use it.
    pub fn is_expired(&self, now: Micros) -> bool {
        now >= self.delayed_at + RELEASE_TIME || now >= self.needed_at + QUERY_LIFETIME
    }

    /// Returns the wait that the limit maintains.
    pub fn get_target(&self) -> Micros {
        TARGET_WAIT + (MAX_EXTRA_WAIT as f64 / (1.0 + self.share / SMALL_SHARE)) as Micros
    }

    pub fn adjust_rate(&mut self, feedback: &Feedback, now: Micros) {
        let target = convert_to_seconds(self.get_target());
        let headroom = target - convert_to_seconds(feedback.wait);
        let elapsed = convert_to_seconds(feedback.elapsed.min(2 * UPDATE_INTERVAL));
        let integrate = |error: f64| (error / PROPORTIONAL_TIME * elapsed / INTEGRAL_TIME).exp();
        if headroom < target / 4.0 {
            self.delayed_at = now;
        }
        if MAX_SHARE_FACTOR * feedback.admitted_rate > self.per_second {
            self.needed_at = now;
        }
        if headroom < 0.0 {
            let ceiling = MAX_SHARE_FACTOR * feedback.served_rate + MIN_SHARE;
            self.share -= CEILING_GAIN * (self.share - ceiling).max(0.0);
            if !feedback.is_draining {
                self.share *= integrate(headroom.max(-MAX_INTEGRATED_EXCESS));
            }
        } else {
            let idle_time = elapsed * headroom / target;
            let probe_gain = PROBE_ACCELERATION * convert_to_seconds(now - self.delayed_at);
            self.share *= integrate(headroom) * (probe_gain * idle_time).exp();
            self.share += ADDITIVE_GROWTH * idle_time;
        }
        self.share = self.share.max(MIN_SHARE);
        let fraction = (headroom / PROPORTIONAL_TIME).exp();
        self.per_second = self.share * fraction.max(MIN_ADMITTED_FRACTION);
        self.bucket.refill(now);
        (self.bucket).set_limits(self.per_second, compute_burst(self.per_second));
    }
}

fn compute_burst(rate: f64) -> f64 {
    MIN_BURST + rate * convert_to_seconds(UPDATE_INTERVAL)
}
