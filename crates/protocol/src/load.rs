//! Measures the committee's query rate, and derives from it how long work waits to be combined.
//!
//! A packet or a batch costs far more than the queries in it, so a busy node trades latency for CPU
//! time. Waiting for queues to form would react too late: they already cost the latency that is to be
//! traded (journal/wake-ups.md).

use serde::{Deserialize, Serialize};

use crate::time::{MILLISECOND, Micros, SECOND};

/// How often the rate is measured. Several batches of every coordinator fit in it.
const MEASUREMENT_INTERVAL: Micros = 100 * MILLISECOND;
/// The query rate up to which nothing waits for a shared write.
const WRITE_PACING_RATE: u64 = 6_000;
/// The further queries per second that add one millisecond to the write interval.
const RATE_PER_WRITE_MS: u64 = 4_000;
/// The query rate up to which batch and wake intervals are not extended.
const EXTENSION_RATE: u64 = 14_000;
/// The further queries per second that add one millisecond to the batch interval.
const RATE_PER_BATCH_MS: u64 = 1_500;
/// The further queries per second that add a tenth of the configured wake interval.
const RATE_PER_WAKE_TENTH: u64 = 260;

/// The queries per second of one committee. The intervals that follow from it have no upper limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRate(pub u32);

impl QueryRate {
    fn get_excess_over(self, queries_per_s: u64) -> u64 {
        u64::from(self.0).saturating_sub(queries_per_s)
    }

    /// Returns the interval between paced writes to one member node.
    pub fn get_write_interval_ms(self) -> u64 {
        self.get_excess_over(WRITE_PACING_RATE) / RATE_PER_WRITE_MS
    }

    /// Returns what the rate adds to the batch interval.
    pub fn get_batch_extension(self) -> Micros {
        self.get_excess_over(EXTENSION_RATE) / RATE_PER_BATCH_MS * MILLISECOND
    }

    /// Returns the lowest rate with the same wake extension, which is all that a member node needs.
    /// An exact rate would tell it how many queries the tokens of a small batch belong to.
    pub fn round_for_members(self) -> Self {
        match self.get_excess_over(EXTENSION_RATE) {
            excess if excess < RATE_PER_WAKE_TENTH => Self(0),
            excess => Self(self.0 - (excess % RATE_PER_WAKE_TENTH) as u32),
        }
    }

    /// Returns what the rate adds to a wake interval of `base_interval`.
    pub fn get_wake_extension(self, base_interval: Micros) -> Micros {
        self.get_excess_over(EXTENSION_RATE) / RATE_PER_WAKE_TENTH * base_interval / 10
    }
}

#[derive(Default)]
pub(crate) struct LoadMeter {
    query_count: u64,
    measured_at: Micros,
    pub rate: QueryRate,
}

impl LoadMeter {
    pub fn add_queries(&mut self, query_count: usize) {
        self.query_count += query_count as u64;
    }

    pub fn handle_tick(&mut self, now: Micros) {
        let elapsed = now.saturating_sub(self.measured_at);
        if elapsed >= MEASUREMENT_INTERVAL {
            self.measured_at = now;
            let queries_per_s = std::mem::take(&mut self.query_count) * SECOND / elapsed;
            self.rate = QueryRate(queries_per_s.try_into().unwrap_or(u32::MAX));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounded_rate_reveals_only_the_wake_extension() {
        let get_extension = |rate: QueryRate| rate.get_wake_extension(MILLISECOND);
        for queries_per_s in 1..60_000 {
            let rates = [queries_per_s - 1, queries_per_s].map(QueryRate);
            let (extensions, rounded) = (
                rates.map(get_extension),
                rates.map(QueryRate::round_for_members),
            );
            assert_eq!(rounded.map(get_extension), extensions);
            assert_eq!(rounded[0] == rounded[1], extensions[0] == extensions[1]);
        }
    }

    #[test]
    fn intervals_follow_the_query_rate_up_and_down() {
        let mut meter = LoadMeter::default();
        let cases = [
            (1_000, [0, 0, 0]),
            (12_000, [1, 0, 0]),
            (27_000, [5, 8_000, 5_000]),
            (0, [0, 0, 0]),
        ];
        for (second, (queries_per_s, expected)) in (1..).zip(cases) {
            meter.add_queries(queries_per_s);
            meter.handle_tick(second * SECOND);
            let rate = meter.rate;
            assert_eq!(
                [
                    rate.get_write_interval_ms(),
                    rate.get_batch_extension(),
                    rate.get_wake_extension(MILLISECOND)
                ],
                expected
            );
        }
    }
}
