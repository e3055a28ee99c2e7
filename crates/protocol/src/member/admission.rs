//! Refuses queries at the gateway while the exchange is overloaded, before they cost any work.

use crate::time::{MILLISECOND, Micros};

/// How often the limit changes.
const ADJUSTMENT_INTERVAL: Micros = 40 * MILLISECOND;
/// How long queues must stay above the target before anything is refused. Shorter spikes come from
/// scheduling, and pass by themselves.
const CONGESTION_TIME: Micros = 80 * MILLISECOND;
/// How long queues must stay below the target before the limit grows quickly.
const CALM_TIME: Micros = 400 * MILLISECOND;
const MIN_LIMIT: usize = 4;
const MAX_LIMIT: usize = 8_192;

/// A limit on a gateway's queries in flight, with additive increase and multiplicative decrease.
///
/// Every gateway reacts to the same aggregators' queues, so their limits converge: each gets an
/// equal share, and one that needs less than that is not refused.
#[derive(Debug)]
pub struct Admission {
    queue_target: Micros,
    in_flight_count: usize,
    limit: usize,
    /// The most queries in flight since the last adjustment.
    peak_count: usize,
    adjusted_at: Micros,
    congested_at: Micros,
    uncongested_at: Micros,
}

impl Admission {
    /// Creates a limit that keeps queueing times near `queue_target`.
    pub fn new(queue_target: Micros) -> Self {
        Self {
            queue_target,
            in_flight_count: 0,
            limit: MAX_LIMIT,
            peak_count: 0,
            adjusted_at: 0,
            congested_at: 0,
            uncongested_at: 0,
        }
    }

    /// Admits a query unless the limit is reached. `queue_time` is the current wait for a thread, at
    /// this node or at the aggregators. Each admission needs one call of [`Self::release`].
    pub fn try_admit(&mut self, queue_time: Micros, now: Micros) -> bool {
        // A gap without queries is no evidence of congestion.
        let is_first_after_gap = now >= self.congested_at.max(self.uncongested_at) + CALM_TIME;
        if queue_time <= self.queue_target || is_first_after_gap {
            self.uncongested_at = now;
        } else {
            self.congested_at = now;
        }
        if now >= self.adjusted_at + ADJUSTMENT_INTERVAL {
            self.adjust_limit(queue_time, now);
        }
        let is_admitted = self.in_flight_count < self.limit;
        self.in_flight_count += usize::from(is_admitted);
        self.peak_count = self.peak_count.max(self.in_flight_count);
        is_admitted
    }

    /// Ends an admitted query.
    pub fn release(&mut self) {
        self.in_flight_count -= 1;
    }

    fn adjust_limit(&mut self, queue_time: Micros, now: Micros) {
        let limit = if now >= self.uncongested_at + CONGESTION_TIME {
            let percent = if queue_time > 3 * self.queue_target {
                70
            } else {
                90
            };
            self.limit.min(self.peak_count) * percent / 100
        } else if now >= self.congested_at + CALM_TIME {
            self.limit + self.limit / 4 + 1
        } else {
            self.limit + usize::from(queue_time <= self.queue_target)
        };
        self.limit = limit.clamp(MIN_LIMIT, MAX_LIMIT);
        self.peak_count = self.in_flight_count;
        self.adjusted_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::SECOND;

    const TARGET: Micros = 10 * MILLISECOND;

    /// Offers one query per millisecond, each lasting 100 ms, and returns the times of refusals.
    fn list_refusals(get_queue_time: impl Fn(Micros) -> Micros) -> Vec<Micros> {
        let mut admission = Admission::new(TARGET);
        let mut end_times = std::collections::VecDeque::new();
        let mut refusals = Vec::new();
        for now in (SECOND..6 * SECOND).step_by(MILLISECOND as usize) {
            while end_times
                .pop_front_if(|end_time| *end_time <= now)
                .is_some()
            {
                admission.release();
            }
            if admission.try_admit(get_queue_time(now), now) {
                end_times.push_back(now + 100 * MILLISECOND);
            } else {
                refusals.push(now);
            }
        }
        refusals
    }

    #[test]
    fn short_spikes_refuse_nothing() {
        let is_spike = |now| now % (300 * MILLISECOND) < 60 * MILLISECOND;
        assert_eq!(
            list_refusals(|now| 5 * TARGET * Micros::from(is_spike(now))),
            []
        );
    }

    #[test]
    fn lasting_congestion_refuses_until_shortly_after_it_ends() {
        let congestion = 2 * SECOND..3 * SECOND;
        let refusals = list_refusals(|now| 2 * TARGET * Micros::from(congestion.contains(&now)));
        assert!(refusals.len() > 500, "{} refusals", refusals.len());
        assert!((congestion.start..congestion.start + SECOND / 5).contains(&refusals[0]));
        assert!(refusals[refusals.len() - 1] < congestion.end + SECOND);
    }
}
