//! The token bucket behind every budget and pacer.

use crate::time::{Micros, SECOND, convert_to_seconds};

/// A balance that may go below zero once, so that a large expense is not starved by small ones.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    /// The tokens per second that time adds.
    rate: f64,
    capacity: f64,
    balance: f64,
    refilled_at: Micros,
}

impl TokenBucket {
    /// Creates a bucket that holds `capacity` tokens, and gains `rate` per second.
    pub fn new(rate: f64, capacity: f64) -> Self {
        Self {
            rate,
            capacity,
            balance: capacity,
            refilled_at: 0,
        }
    }

    /// Creates a bucket that allows one expense at `now`, and has to earn the rest of its `capacity`.
    pub fn new_empty(rate: f64, capacity: f64, now: Micros) -> Self {
        Self {
            balance: f64::MIN_POSITIVE,
            refilled_at: now,
            ..Self::new(rate, capacity)
        }
    }

    /// Replaces the rate and the capacity as of the last refill.
    pub fn set_limits(&mut self, rate: f64, capacity: f64) {
        (self.rate, self.capacity) = (rate, capacity);
    }

    /// Adds the tokens of the time since the last refill.
    pub fn refill(&mut self, now: Micros) {
        self.earn(self.rate * convert_to_seconds(now.saturating_sub(self.refilled_at)));
        self.refilled_at = self.refilled_at.max(now);
    }

    /// Adds `amount` tokens, up to the capacity.
    pub fn earn(&mut self, amount: f64) {
        self.balance = (self.balance + amount).min(self.capacity);
    }

    /// Takes `amount` tokens, whatever the balance.
    pub fn spend(&mut self, amount: f64) {
        self.balance -= amount;
    }

    /// Returns whether the balance is positive.
    pub fn has_tokens(&self) -> bool {
        self.balance > 0.0
    }

    /// Takes `amount` tokens if the balance is positive, and returns whether it was.
    pub fn try_spend(&mut self, amount: f64) -> bool {
        let is_allowed = self.has_tokens();
        if is_allowed {
            self.spend(amount);
        }
        is_allowed
    }

    /// Returns the number of tokens as of the last refill.
    pub fn get_balance(&self) -> f64 {
        self.balance
    }

    /// Returns when time will have made the balance positive, or `None` if it is positive.
    pub fn get_refill_time(&self) -> Option<Micros> {
        let wait = (-self.balance * SECOND as f64 / self.rate).ceil() as Micros;
        (self.balance <= 0.0).then(|| self.refilled_at.saturating_add(wait).saturating_add(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_allows_its_capacity_and_then_what_it_earns() {
        let mut bucket = TokenBucket::new(0.0, 100.0);
        bucket.earn(1_000.0);
        assert_eq!((0..100).filter(|_| bucket.try_spend(20.0)).count(), 5);
        let expenses = (0..200).filter(|_| {
            bucket.earn(1.0);
            bucket.try_spend(20.0)
        });
        assert_eq!(expenses.count(), 10);
    }

    #[test]
    fn an_overdrawn_bucket_allows_an_expense_at_its_refill_time() {
        let mut bucket = TokenBucket::new_empty(1_000.0, 100.0, SECOND);
        assert_eq!(bucket.get_refill_time(), None);
        assert!(bucket.try_spend(500.0));
        assert_eq!(bucket.get_refill_time(), Some(SECOND * 3 / 2 + 1));
        bucket.refill(SECOND * 3 / 2 - 1);
        assert!(!bucket.try_spend(1.0));
        bucket.refill(SECOND * 3 / 2 + 1);
        assert!(bucket.try_spend(1.0));
    }
}
