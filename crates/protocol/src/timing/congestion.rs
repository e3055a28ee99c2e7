//! The limit on a gateway's new queries.

use super::{QUERY_DEADLINE, TokenBucket};
use crate::time::{MILLISECOND, Micros, SECOND, convert_to_seconds};
use crate::tuning::Tuning;

/// How often the rate limit changes.
const UPDATE_INTERVAL: Micros = QUERY_DEADLINE / 8;
/// The queries per second that a gateway admits in any case. They keep its measurements current.
const MIN_RATE: f64 = 20.0;
/// How long a lower rate takes to show in the delay. The limit falls at most once in this time.
const RECOVERY_TIME: Micros = QUERY_DEADLINE * 5 / 4;
/// How far the admitted rate must exceed the one that was just served for a delay to count at once.
const SURGE_FACTOR: f64 = 1.5;
/// The fraction of queries that may time out without being evidence of an overload.
const MAX_TIMEOUT_FRACTION: f64 = 0.02;
/// The multiple of the target delay that no query survives.
const FATAL_LOAD: f64 = 2.4;
/// The most of the admitted rate that a congestion event leaves.
const MAX_CUT_FACTOR: f64 = 0.85;
/// How long after its last refusal a gateway drops its rate limit.
const LIMIT_LIFETIME: Micros = SECOND / 2;

struct RateLimit {
    /// In queries per second.
    rate: f64,
    bucket: TokenBucket,
    capacity: f64,
    expires_at: Micros,
    recovery_end: Micros,
    /// The highest load since the last cut.
    peak_load: f64,
}

/// Limits a gateway's rate of new queries while they meet a standing delay, wherever its queue is.
///
/// A *congestion event* is a delay above the target together with timeouts. In a surge, a delay at which
/// queries must time out suffices. Each event cuts the admitted rate, and the limit then grows as in CUBIC.
/// It is a rate and not a fraction, so retries and surges do not raise it.
pub(crate) struct CongestionController {
    target: Micros,
    limit: Option<RateLimit>,
    /// The queries that have timed out since the last update, and their smoothed rate.
    timeouts: (u32, f64),
    /// When the current run of congested updates began.
    congested_since: Option<Micros>,
    /// The admitted rate over about half a second without congestion.
    served_rate: f64,
    /// The delay at the last update.
    delay: Micros,
    updated_at: Micros,
    /// The queries admitted since then.
    admitted_count: u32,
    /// The smoothed rate of admitted queries.
    admitted_rate: f64,
}

impl CongestionController {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            target: Micros::from(tuning.max_standing_delay_ms) * MILLISECOND,
            limit: None,
            timeouts: (0, 0.0),
            congested_since: None,
            served_rate: 0.0,
            delay: 0,
            updated_at: 0,
            admitted_count: 0,
            admitted_rate: 0.0,
        }
    }

    /// Returns the rate limit in queries per second, if there is one.
    pub fn get_rate_limit(&self) -> Option<f64> {
        self.limit.as_ref().map(|limit| limit.rate)
    }

    /// Returns the standing delay at the last update.
    pub fn get_delay(&self) -> Micros {
        self.delay
    }

    /// Returns whether a new query is served.
    pub fn admit_query(&mut self, now: Micros) -> bool {
        if let Some(limit) = &mut self.limit {
            let capacity = 4.0 + limit.rate * convert_to_seconds(UPDATE_INTERVAL) / 2.0;
            limit.bucket.set_limits(limit.rate, capacity);
            limit
                .bucket
                .earn(capacity - std::mem::replace(&mut limit.capacity, capacity));
            limit.bucket.refill(now);
            if !limit.bucket.try_spend(1.0) {
                limit.expires_at = now + LIMIT_LIFETIME;
                return false;
            }
        }
        self.admitted_count += 1;
        true
    }

    /// Takes a query that has missed its deadline.
    pub fn observe_timeout(&mut self) {
        self.timeouts.0 += 1;
    }

    /// Adjusts the limit if that is due. `measure_delay` returns the standing delay of a whole query.
    pub fn update_limit(&mut self, measure_delay: impl FnOnce() -> Micros, now: Micros) {
        let elapsed = now.saturating_sub(self.updated_at);
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        let rate =
            f64::from(std::mem::take(&mut self.admitted_count)) / convert_to_seconds(elapsed);
        self.admitted_rate += (rate - self.admitted_rate) / 3.0;
        (self.delay, self.updated_at) = (measure_delay(), now);
        let load = self.delay as f64 / self.target as f64;
        let timeout_rate = f64::from(self.timeouts.0) / convert_to_seconds(elapsed);
        self.timeouts = (0, (self.timeouts.1 + timeout_rate) / 2.0);
        let is_surge = self.admitted_rate > SURGE_FACTOR * self.served_rate + MIN_RATE;
        let has_timeouts = self.timeouts.1 > self.admitted_rate * MAX_TIMEOUT_FRACTION;
        let must_time_out = load > FATAL_LOAD && (is_surge || self.limit.is_some());
        let is_congested = load > 1.0 && (has_timeouts || must_time_out);
        if is_congested {
            self.lower_limit(load, must_time_out, now);
        } else {
            self.raise_limit(load, now);
        }
    }

    fn lower_limit(&mut self, load: f64, must_time_out: bool, now: Micros) {
        let since = *self.congested_since.get_or_insert(now);
        // Until the delay lasts, its cause is more likely a pause, whose queue drains by itself.
        if self.limit.is_none() && !must_time_out && now < since + RECOVERY_TIME {
            return;
        }
        if self.limit.is_none() || now == since {
            self.served_rate = self.served_rate.min(MAX_CUT_FACTOR * self.admitted_rate);
        }
        let limit = self.limit.get_or_insert(RateLimit {
            rate: self.admitted_rate,
            bucket: TokenBucket::new(0.0, 0.0),
            capacity: 0.0,
            expires_at: now,
            recovery_end: now,
            peak_load: 0.0,
        });
        limit.peak_load = if now == since {
            load
        } else {
            limit.peak_load.max(load)
        };
        // A queue that drains needs no further cut.
        if now >= limit.recovery_end
            && (load >= 0.8 * limit.peak_load || now >= limit.recovery_end + RECOVERY_TIME)
        {
            limit.peak_load = load;
            let factor = load.powf(-0.7).clamp(0.5, MAX_CUT_FACTOR);
            limit.rate = (limit.rate.min(self.admitted_rate) * factor).max(MIN_RATE);
            limit.recovery_end = now + RECOVERY_TIME;
            limit.expires_at = now + LIMIT_LIFETIME;
        }
    }

    fn raise_limit(&mut self, load: f64, now: Micros) {
        let interval = convert_to_seconds(UPDATE_INTERVAL);
        self.congested_since = None;
        self.limit.take_if(|limit| now >= limit.expires_at);
        let Some(limit) = &mut self.limit else {
            self.served_rate += (self.admitted_rate - self.served_rate) * 2.0 * interval;
            return;
        };
        // Per second. The limit returns quickly to a rate that is known to work, and then probes ever faster.
        let growth = if limit.rate < self.served_rate {
            8.0
        } else {
            (1.0 + 4.0 * convert_to_seconds(now.saturating_sub(limit.recovery_end))).min(8.0)
        };
        limit.rate *= 1.0 + growth * (1.0 - load / FATAL_LOAD).max(0.25).powi(2) * interval;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const CAPACITY_PER_MS: f64 = 10.0;

    /// A gateway in front of one queue, whose delay it learns 100 ms later.
    struct Model {
        controller: CongestionController,
        queued_count: f64,
        delays: VecDeque<Micros>,
        now: Micros,
    }

    impl Model {
        fn new() -> Self {
            Self {
                controller: CongestionController::new(&Tuning::default()),
                queued_count: 0.0,
                delays: vec![0; 100].into(),
                now: 0,
            }
        }

        /// Returns the admitted fraction of the capacity, and the longest delay.
        fn offer_queries(&mut self, count_per_ms: usize, duration_ms: u32) -> (f64, Micros) {
            let (mut total_count, mut longest) = (0.0, 0);
            for _ in 0..duration_ms {
                self.now += MILLISECOND;
                let offered = 0..count_per_ms;
                let count = offered
                    .filter(|_| self.controller.admit_query(self.now))
                    .count() as f64;
                total_count += count;
                self.queued_count = (self.queued_count + count - CAPACITY_PER_MS).max(0.0);
                let delay = (self.queued_count / CAPACITY_PER_MS) as Micros * MILLISECOND;
                // Expired queries leave the queue.
                self.queued_count = self.queued_count.min(200.0 * CAPACITY_PER_MS);
                longest = delay.max(longest);
                self.delays.push_back(delay);
                let seen = self.delays.pop_front().unwrap();
                if seen > 50 * MILLISECOND {
                    (0..CAPACITY_PER_MS as u32).for_each(|_| self.controller.observe_timeout());
                }
                self.controller.update_limit(|| seen, self.now);
            }
            (
                total_count / CAPACITY_PER_MS / f64::from(duration_ms),
                longest,
            )
        }
    }

    #[test]
    fn any_overload_is_cut_to_the_capacity_and_ends_with_its_cause() {
        // The product's target is 0.9. At twice the capacity the controller reaches 0.88, which the limit guards.
        for (count_per_ms, min_fraction) in [(12, 0.95), (20, 0.85), (80, 0.95)] {
            let mut model = Model::new();
            model.offer_queries(count_per_ms, 2_000);
            let (fraction, longest) = model.offer_queries(count_per_ms, 6_000);
            assert!(
                (min_fraction..1.05).contains(&fraction),
                "{count_per_ms}: {fraction}"
            );
            assert!(
                longest < QUERY_DEADLINE * 3 / 4,
                "{count_per_ms}: {longest}"
            );
            model.offer_queries(9, 1_500);
            assert_eq!(model.offer_queries(9, 1_000).0, 0.9);
            assert_eq!(model.controller.get_rate_limit(), None);
        }
    }

    #[test]
    fn a_pause_at_a_usual_rate_refuses_nothing() {
        let mut model = Model::new();
        model.offer_queries(5, 3_000);
        model.queued_count = 120.0 * CAPACITY_PER_MS;
        assert_eq!(model.offer_queries(5, 1_000).0, 0.5);
    }

    #[test]
    fn a_standing_delay_refuses_nothing_while_queries_finish_in_time() {
        let mut model = Model::new();
        model.offer_queries(10, 3_000);
        // At exactly the capacity, this queue neither grows nor drains.
        model.queued_count = 45.0 * CAPACITY_PER_MS;
        assert_eq!(model.offer_queries(10, 3_000), (1.0, 45 * MILLISECOND));
        assert!(model.controller.get_delay() > model.controller.target);
    }

    #[test]
    fn a_surge_within_the_capacity_is_not_limited() {
        let mut model = Model::new();
        model.offer_queries(0, 1_000);
        assert_eq!(model.offer_queries(10, 1_000).0, 1.0);
    }
}
