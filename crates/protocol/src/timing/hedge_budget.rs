//! The limit on the bytes of a coordinator's speculative requests.

use super::TokenBucket;
use crate::time::Micros;

/// 100 Mbit/s, which covers five members at the peak rate.
const BYTES_PER_SECOND: f64 = 12.5e6;
/// The hedges of a few stalls that begin at once.
const BURST_BYTES: f64 = 1e6;

/// Limits a coordinator's speculative requests to as many bytes as its necessary ones, plus a fixed rate
/// that no link notices. Hedges therefore cannot multiply the traffic of a congested network.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HedgeBudget {
    bucket: TokenBucket,
    /// The bytes of necessary requests and their replies so far.
    pub necessary_bytes: u64,
    /// The same for speculative ones.
    pub speculative_bytes: u64,
}

impl Default for HedgeBudget {
    fn default() -> Self {
        Self {
            bucket: TokenBucket::new(BYTES_PER_SECOND, BURST_BYTES),
            necessary_bytes: 0,
            speculative_bytes: 0,
        }
    }
}

impl HedgeBudget {
    pub fn advance_time(&mut self, now: Micros) {
        self.bucket.refill(now);
    }

    /// Returns whether a request may be sent, which with its reply takes `byte_count` bytes.
    pub fn add_request(&mut self, byte_count: usize, is_speculative: bool) -> bool {
        if !is_speculative {
            self.bucket.earn(byte_count as f64);
            self.necessary_bytes += byte_count as u64;
        } else if self.bucket.try_spend(byte_count as f64) {
            self.speculative_bytes += byte_count as u64;
        } else {
            return false;
        }
        true
    }
}
