//! The limit on the bytes of a coordinator's speculative requests.

use super::TokenBucket;
use crate::time::Micros;

/// 100 Mbit/s, which covers five members at the peak rate.
const BYTES_PER_SECOND: f64 = 12.5e6;
/// The hedges of a few stalls that begin at once.
const MIN_BURST_BYTES: f64 = 1e6;
/// The number of members that are stalled or late at once grows with the consortium.
const BURST_BYTES_PER_MEMBER: f64 = 25e3;

/// How many times as much a necessary request earns while links have no queues. At the peak rate, that covers about
/// ten members instead of four, and four are often stalled or slow at once
/// (journal/measurements/faults-by-cause.md).
const IDLE_LINK_FACTOR: f64 = 3.0;

/// Limits a coordinator's speculative requests to as many bytes as its necessary ones, plus a fixed rate
/// that no link notices. Hedges therefore cannot multiply the traffic of a congested network.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HedgeBudget {
    bucket: TokenBucket,
    /// Whether the members' delays show no queue.
    pub has_idle_links: bool,
    /// The bytes of necessary requests and their replies so far.
    pub necessary_bytes: u64,
    /// The same for speculative ones.
    pub speculative_bytes: u64,
}

impl Default for HedgeBudget {
    fn default() -> Self {
        Self {
            bucket: TokenBucket::new(BYTES_PER_SECOND, MIN_BURST_BYTES),
            has_idle_links: false,
            necessary_bytes: 0,
            speculative_bytes: 0,
        }
    }
}

impl HedgeBudget {
    pub fn advance_time(&mut self, member_count: usize, now: Micros) {
        let burst_bytes = (member_count as f64 * BURST_BYTES_PER_MEMBER).max(MIN_BURST_BYTES);
        self.bucket.set_limits(BYTES_PER_SECOND, burst_bytes);
        self.bucket.refill(now);
    }

    /// Returns whether a batch may send spare requests, which leave a reserve for the hedges of late members.
    pub fn has_surplus(&self) -> bool {
        self.bucket.get_balance() > MIN_BURST_BYTES / 2.0
    }

    /// Returns whether a request may be sent, which with its reply takes `byte_count` bytes.
    pub fn add_request(&mut self, byte_count: usize, is_speculative: bool) -> bool {
        if !is_speculative {
            let factor = if self.has_idle_links {
                IDLE_LINK_FACTOR
            } else {
                1.0
            };
            self.bucket.earn(factor * byte_count as f64);
            self.necessary_bytes += byte_count as u64;
        } else if self.bucket.try_spend(byte_count as f64) {
            self.speculative_bytes += byte_count as u64;
        } else {
            return false;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many covers of 200 kB may follow `necessary_bytes` of one batch.
    fn count_covers(member_count: usize, necessary_bytes: usize) -> usize {
        let mut budget = HedgeBudget::default();
        budget.advance_time(member_count, 0);
        budget.add_request(necessary_bytes, false);
        (0..)
            .take_while(|_| budget.add_request(200_000, true))
            .count()
    }

    #[test]
    fn a_large_consortium_keeps_the_credit_of_a_large_batch() {
        assert_eq!(count_covers(40, 5_000_000), 5);
        assert_eq!(count_covers(400, 5_000_000), 30);
        assert_eq!(count_covers(400, 0), 5);
    }

    #[test]
    fn spare_requests_leave_half_of_a_burst() {
        let mut budget = HedgeBudget::default();
        assert!(budget.has_surplus());
        assert!(budget.add_request(500_000, true));
        assert!(!budget.has_surplus());
        assert!(budget.add_request(1_000, true));
    }

    #[test]
    fn necessary_requests_pay_for_three_times_as_many_hedges_on_idle_links() {
        let hedge_counts = [false, true].map(|has_idle_links| {
            let mut budget = HedgeBudget {
                has_idle_links,
                ..HedgeBudget::default()
            };
            while budget.add_request(1_000, true) {}
            budget.add_request(10_000, false);
            (0..)
                .take_while(|_| budget.add_request(1_000, true))
                .count()
        });
        assert_eq!(hedge_counts, [10, 30]);
    }
}
