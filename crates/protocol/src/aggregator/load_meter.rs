//! Measures the committee's query rate, and derives from it how long work waits to be combined.
//!
//! A packet or a batch costs far more than the queries in it, so a busy node trades latency for CPU
//! time. Waiting for queues to form would react too late: they already cost the latency that is to be
//! traded (journal/wake-ups.md).

use crate::time::{MILLISECOND, Micros, SECOND};

/// How often the rate is measured. Several batches of every coordinator fit in it.
const MEASUREMENT_INTERVAL: Micros = 100 * MILLISECOND;
/// The query rate up to which nothing waits for a shared write.
const WRITE_PACING_RATE: u64 = 6_000;
/// The further queries per second that add one millisecond to the write interval.
const RATE_PER_WRITE_MS: u64 = 4_000;
/// The query rate up to which the batch interval is not extended.
const BATCH_EXTENSION_RATE: u64 = 14_000;
/// The further queries per second that add one millisecond to the batch interval.
const RATE_PER_BATCH_MS: u64 = 1_500;

#[derive(Default)]
pub(super) struct LoadMeter {
    query_count: u64,
    measured_at: Micros,
    queries_per_s: u64,
}

impl LoadMeter {
    pub fn add_queries(&mut self, query_count: usize) {
        self.query_count += query_count as u64;
    }

    pub fn handle_tick(&mut self, now: Micros) {
        let elapsed = now.saturating_sub(self.measured_at);
        if elapsed >= MEASUREMENT_INTERVAL {
            self.measured_at = now;
            self.queries_per_s = std::mem::take(&mut self.query_count) * SECOND / elapsed;
        }
    }

    /// Returns the interval between writes to one member node, before any upper limit.
    pub fn get_write_interval_ms(&self) -> u64 {
        self.queries_per_s.saturating_sub(WRITE_PACING_RATE) / RATE_PER_WRITE_MS
    }

    /// Returns what the rate adds to the batch interval, before any upper limit.
    pub fn get_batch_extension(&self) -> Micros {
        self.queries_per_s.saturating_sub(BATCH_EXTENSION_RATE) / RATE_PER_BATCH_MS * MILLISECOND
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intervals_follow_the_query_rate_up_and_down() {
        let mut meter = LoadMeter::default();
        let cases = [(1_000, 0, 0), (12_000, 1, 0), (26_000, 5, 8), (0, 0, 0)];
        for (second, (queries_per_s, write_ms, batch_ms)) in (1..).zip(cases) {
            meter.add_queries(queries_per_s);
            meter.handle_tick(second * SECOND);
            assert_eq!(meter.get_write_interval_ms(), write_ms);
            assert_eq!(meter.get_batch_extension(), batch_ms * MILLISECOND);
        }
    }
}
