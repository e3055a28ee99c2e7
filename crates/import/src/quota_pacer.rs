//! Spaces out requests so that the aggregators refuse none.
//!
//! The aggregators charge a batch in parts. Without pacing, each attempt under a low quota would
//! use the quota up on its first parts and be refused for the rest, so none would ever succeed.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::upload::BATCH_IDENTIFIERS;

/// The aggregators allow a burst of one second's quota. The other half is for uneven delays.
const MAX_BURST: Duration = Duration::from_millis(500);

/// A token bucket that starts full and holds the quota of [`MAX_BURST`].
pub(crate) struct QuotaPacer {
    identifiers_per_s: u32,
    /// When the bucket is full again.
    full_at: Mutex<Instant>,
}

impl QuotaPacer {
    pub fn new(identifiers_per_s: u32, now: Instant) -> Self {
        Self {
            identifiers_per_s,
            full_at: Mutex::new(now),
        }
    }

    /// Returns the number of identifiers at which a request is closed.
    pub fn get_batch_identifiers(&self) -> usize {
        let burst_identifiers = f64::from(self.identifiers_per_s) * MAX_BURST.as_secs_f64();
        BATCH_IDENTIFIERS.min(burst_identifiers.ceil() as usize)
    }

    /// Returns the time at which `identifier_count` identifiers may be sent.
    pub fn reserve_quota(&self, identifier_count: usize, now: Instant) -> Instant {
        let cost_s = identifier_count as f64 / f64::from(self.identifiers_per_s);
        let cost = Duration::from_secs_f64(cost_s);
        let mut full_at = self.full_at.lock();
        let deficit = full_at.saturating_duration_since(now);
        *full_at = now + deficit + cost;
        // A request that is larger than the bucket waits until it is full.
        now + deficit.saturating_sub(MAX_BURST.saturating_sub(cost))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay of each request, in milliseconds, if all are made at `now`.
    fn list_delays_ms<const N: usize>(
        pacer: &QuotaPacer,
        identifier_counts: [usize; N],
        now: Instant,
    ) -> [u128; N] {
        identifier_counts.map(|count| (pacer.reserve_quota(count, now) - now).as_millis())
    }

    #[test]
    fn a_burst_has_half_a_second_of_quota_even_after_a_long_pause() {
        let start = Instant::now();
        let pacer = QuotaPacer::new(8000, start);
        assert_eq!(pacer.get_batch_identifiers(), 1000);
        for now in [start, start + Duration::from_secs(60)] {
            let delays_ms = list_delays_ms(&pacer, [1000; 6], now);
            assert_eq!(delays_ms, [0, 0, 0, 0, 125, 250]);
        }
    }

    #[test]
    fn a_request_above_the_burst_waits_for_the_earlier_ones() {
        let now = Instant::now();
        let pacer = QuotaPacer::new(1, now);
        assert_eq!(pacer.get_batch_identifiers(), 1);
        assert_eq!(list_delays_ms(&pacer, [64, 1, 1], now), [0, 64_000, 65_000]);
    }
}
