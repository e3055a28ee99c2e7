//! Refuses queries at the gateway while the exchange is overloaded, before they cost any work.

use super::surge::SurgeDetector;
use crate::time::{GATEWAY_TIMEOUT, MILLISECOND, Micros, smooth_queue_time};

/// How often the limit changes. A change shows in latencies only after about this long.
const ADJUSTMENT_INTERVAL: Micros = 120 * MILLISECOND;
/// How long congestion must last before anything is refused. Shorter episodes come from scheduling
/// or from a node's failure or start, and pass by themselves.
const CONGESTION_TIME: Micros = 360 * MILLISECOND;
/// The same while queries surge or are already being refused, which makes an overload likely.
const SHORT_CONGESTION_TIME: Micros = 35 * MILLISECOND;
/// A gap between queries after which earlier evidence of congestion is void.
const GAP_TIME: Micros = 150 * MILLISECOND;
/// How long congestion must be absent before the limit grows quickly.
const CALM_TIME: Micros = 700 * MILLISECOND;
/// A latency that the cut-off rules out, unless work waits in queues.
const OVERDUE_LATENCY: Micros = GATEWAY_TIMEOUT - MILLISECOND;
/// How long an overdue query counts as evidence of congestion.
const OVERDUE_MEMORY: Micros = 80 * MILLISECOND;
/// Overdue queries are evidence only if at least one in this many recent queries was overdue.
const OVERDUE_PERIOD: usize = 50;
const MIN_LIMIT: usize = 4;
const MAX_LIMIT: usize = 8_192;

/// A limit on a gateway's queries in flight, with additive increase and multiplicative decrease.
///
/// There is congestion if threads wait for longer than the target, or for over a sixth of it while
/// queries finish overdue: a query passes a dozen queues. Overdue queries alone are no evidence,
/// since refusing queries does not help against a slow link or disk.
///
/// Every gateway meets the same aggregators' queues, so their limits converge: each gets an equal
/// share, and one that needs less than that is not refused.
#[derive(Debug)]
pub struct Admission {
    queue_target: Micros,
    queue_time: Micros,
    surge: SurgeDetector,
    in_flight_count: usize,
    limit: usize,
    /// The most queries in flight since the last adjustment.
    peak_count: usize,
    adjusted_at: Micros,
    /// Recently ended queries, and those of them that were overdue. Each adjustment halves both.
    released_count: usize,
    overdue_count: usize,
    overdue_until: Micros,
    congested_at: Micros,
    uncongested_at: Micros,
}

impl Admission {
    /// Creates a limit that keeps queueing times below `queue_target`.
    pub fn new(queue_target: Micros) -> Self {
        Self {
            queue_target,
            queue_time: 0,
            surge: SurgeDetector::default(),
            in_flight_count: 0,
            limit: MAX_LIMIT,
            peak_count: 0,
            adjusted_at: 0,
            released_count: 0,
            overdue_count: 0,
            overdue_until: 0,
            congested_at: 0,
            uncongested_at: 0,
        }
    }

    /// Admits a query unless the limit is reached. `queue_time` is the current wait for a thread, at
    /// this node or at the aggregators. Each admission needs one call of [`Self::release`].
    pub fn try_admit(&mut self, queue_time: Micros, now: Micros) -> bool {
        self.queue_time = smooth_queue_time(self.queue_time, queue_time);
        self.surge.add_arrival(now);
        let threshold = self.queue_target / if now < self.overdue_until { 6 } else { 1 };
        let is_first_after_gap = now >= self.congested_at.max(self.uncongested_at) + GAP_TIME;
        if self.queue_time <= threshold || is_first_after_gap {
            self.uncongested_at = now;
        } else {
            self.congested_at = now;
        }
        let is_first_cut =
            self.limit > 2 * self.peak_count.max(MIN_LIMIT) && self.is_overloaded(now);
        if is_first_cut || now >= self.adjusted_at + ADJUSTMENT_INTERVAL {
            self.adjust_limit(now);
        }
        let is_admitted = self.in_flight_count < self.limit;
        self.in_flight_count += usize::from(is_admitted);
        self.peak_count = self.peak_count.max(self.in_flight_count);
        is_admitted
    }

    /// Ends a query that was received at `received_at`.
    pub fn release(&mut self, received_at: Micros, now: Micros) {
        self.in_flight_count -= 1;
        self.released_count += 1;
        let is_overdue = now >= received_at + OVERDUE_LATENCY;
        self.overdue_count += usize::from(is_overdue);
        if is_overdue && self.overdue_count * OVERDUE_PERIOD >= self.released_count {
            self.overdue_until = now + OVERDUE_MEMORY;
        }
    }

    fn is_limiting(&self) -> bool {
        self.peak_count >= self.limit
    }

    fn is_overloaded(&self, now: Micros) -> bool {
        let is_likely = self.is_limiting() || self.surge.is_surging();
        now >= self.uncongested_at
            + if is_likely {
                SHORT_CONGESTION_TIME
            } else {
                CONGESTION_TIME
            }
    }

    fn adjust_limit(&mut self, now: Micros) {
        let limit = if self.is_overloaded(now) {
            let percent = if self.queue_time > self.queue_target / 2 {
                75
            } else {
                90
            };
            self.limit.min(self.peak_count) * percent / 100
        } else if now >= self.congested_at + CALM_TIME {
            self.limit + self.limit / 4 + 1
        } else {
            self.limit
                + usize::from(self.is_limiting() && now >= self.congested_at + ADJUSTMENT_INTERVAL)
        };
        self.limit = limit.clamp(MIN_LIMIT, MAX_LIMIT);
        self.peak_count = self.in_flight_count;
        self.released_count /= 2;
        self.overdue_count /= 2;
        self.adjusted_at = now;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::ops::Range;

    use super::*;
    use crate::time::SECOND;

    const TARGET: Micros = 12 * MILLISECOND;
    const EPISODE: Range<Micros> = 2 * SECOND..3 * SECOND;
    const NO_REFUSALS: [Micros; 0] = [];

    /// Offers one query per millisecond, and returns the times of refusals. While `is_episode`
    /// holds, queues and queries take the given times.
    fn list_refusals(
        is_episode: impl Fn(Micros) -> bool,
        queue_time: Micros,
        latency: Micros,
    ) -> Vec<Micros> {
        let mut admission = Admission::new(TARGET);
        let (mut in_flight, mut refusals) = (VecDeque::new(), Vec::new());
        for now in (SECOND..8 * SECOND).step_by(MILLISECOND as usize) {
            let (queue_time, latency) = if is_episode(now) {
                (queue_time, latency)
            } else {
                (0, 100 * MILLISECOND)
            };
            while let Some(received_at) = in_flight.pop_front_if(|time| now >= *time + latency) {
                admission.release(received_at, now);
            }
            if admission.try_admit(queue_time, now) {
                in_flight.push_back(now);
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
            list_refusals(is_spike, 5 * TARGET, 150 * MILLISECOND),
            NO_REFUSALS
        );
    }

    #[test]
    fn timeouts_without_queueing_refuse_nothing() {
        assert_eq!(
            list_refusals(|now| EPISODE.contains(&now), 0, GATEWAY_TIMEOUT),
            NO_REFUSALS
        );
    }

    #[test]
    fn short_queues_without_timeouts_refuse_nothing() {
        assert_eq!(
            list_refusals(|now| EPISODE.contains(&now), TARGET / 2, 150 * MILLISECOND),
            NO_REFUSALS
        );
    }

    #[test]
    fn lasting_congestion_refuses_until_shortly_after_it_ends() {
        for (queue_time, latency) in [
            (2 * TARGET, 100 * MILLISECOND),
            (TARGET / 2, GATEWAY_TIMEOUT),
        ] {
            let refusals = list_refusals(|now| EPISODE.contains(&now), queue_time, latency);
            assert!(refusals.len() > 100, "{} refusals", refusals.len());
            assert!((EPISODE.start..EPISODE.start + SECOND / 2).contains(&refusals[0]));
            assert!(refusals[refusals.len() - 1] < EPISODE.end + 2 * SECOND);
        }
    }

    #[test]
    fn rare_overdue_queries_at_a_busy_gateway_refuse_nothing() {
        let mut admission = Admission::new(TARGET);
        let mut in_flight = VecDeque::new();
        for index in 1..20_000 {
            let now = SECOND + index * 200;
            assert!(
                admission.try_admit(TARGET / 2, now),
                "query {index} was refused"
            );
            in_flight.push_back(now);
            if let Some(received_at) =
                in_flight.pop_front_if(|time| now >= *time + 150 * MILLISECOND)
            {
                let is_overdue = index % 200 == 0;
                admission.release(
                    if is_overdue {
                        now - GATEWAY_TIMEOUT
                    } else {
                        received_at
                    },
                    now,
                );
            }
        }
    }

    #[test]
    fn congestion_of_a_quarter_second_refuses_only_after_a_surge() {
        for (queries_per_ms, expected) in [(1, false), (3, true)] {
            let mut admission = Admission::new(TARGET);
            let mut in_flight = VecDeque::new();
            let mut first_refusal = None;
            for now in (SECOND..EPISODE.start + SECOND / 4).step_by(MILLISECOND as usize) {
                while let Some(received_at) =
                    in_flight.pop_front_if(|time| now >= *time + 100 * MILLISECOND)
                {
                    admission.release(received_at, now);
                }
                let (query_count, queue_time) = if EPISODE.contains(&now) {
                    (queries_per_ms, 2 * TARGET)
                } else {
                    (1, 0)
                };
                for _ in 0..query_count {
                    if admission.try_admit(queue_time, now) {
                        in_flight.push_back(now);
                    } else {
                        first_refusal.get_or_insert(now);
                    }
                }
            }
            assert_eq!(first_refusal.is_some(), expected);
            assert!(first_refusal < Some(EPISODE.start + 50 * MILLISECOND));
        }
    }
}
