//! The token bucket of a relay's bandwidth budget.

use crate::timing::{MILLISECOND, Micros, SECOND};

/// The bucket holds the budget of this time, which is two wake intervals of a busy relay.
const BURST_DURATION: Micros = 16 * MILLISECOND;

/// A frame may be sent while the balance is positive, and may overdraw it.
pub(super) struct TokenBucket {
    bytes_per_s: i64,
    /// In millionths of a byte, so that no refill is rounded away.
    balance: i64,
    refilled_at: Micros,
}

impl TokenBucket {
    pub fn new(bytes_per_s: u64, now: Micros) -> Self {
        let mut bucket = Self {
            bytes_per_s: 0,
            balance: 1,
            refilled_at: now,
        };
        bucket.set_rate(bytes_per_s);
        bucket
    }

    pub fn set_rate(&mut self, bytes_per_s: u64) {
        self.bytes_per_s = bytes_per_s.clamp(1, 1 << 40) as i64;
    }

    pub fn refill_balance(&mut self, now: Micros) {
        let elapsed = now.saturating_sub(self.refilled_at) as i64;
        self.refilled_at = self.refilled_at.max(now);
        let balance = (self.balance).saturating_add(elapsed.saturating_mul(self.bytes_per_s));
        self.balance = balance.min(BURST_DURATION as i64 * self.bytes_per_s);
    }

    pub fn charge_bytes(&mut self, byte_count: usize) {
        self.balance -= byte_count as i64 * SECOND as i64;
    }

    /// Returns when the balance will be positive, or `None` if it is.
    pub fn get_refill_time(&self) -> Option<Micros> {
        let wait = || (-self.balance / self.bytes_per_s) as Micros + 1;
        (self.balance <= 0).then(|| self.refilled_at + wait())
    }
}
