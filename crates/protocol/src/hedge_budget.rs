//! Limits hedges to a fraction of all requests.
//!
//! When a network queues, every request is late at once, and hedging them all lengthens the queue.

/// How many requests earn one hedge.
const REQUESTS_PER_HEDGE: usize = 20;

/// A token bucket that requests fill. It starts full.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct HedgeBudget {
    /// The requests that it takes to fill the bucket.
    deficit: usize,
}

impl HedgeBudget {
    pub fn add_requests(&mut self, request_count: usize) {
        self.deficit = self.deficit.saturating_sub(request_count);
    }

    /// Grants hedges that no request has earned. After a pause in the traffic, nothing is known of stalls.
    pub fn add_hedges(&mut self, hedge_count: usize) {
        self.add_requests(hedge_count * REQUESTS_PER_HEDGE);
    }

    /// Pays for one hedge, unless `burst_count` hedges have yet to be earned.
    pub fn try_spend(&mut self, burst_count: usize) -> bool {
        let is_allowed = self.deficit + REQUESTS_PER_HEDGE <= burst_count * REQUESTS_PER_HEDGE;
        self.deficit += usize::from(is_allowed) * REQUESTS_PER_HEDGE;
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_followed_by_a_fixed_fraction_of_requests() {
        let mut budget = HedgeBudget::default();
        budget.add_requests(1_000);
        assert_eq!((0..100).filter(|_| budget.try_spend(5)).count(), 5);
        let hedges = (0..10 * REQUESTS_PER_HEDGE).filter(|_| {
            budget.add_requests(1);
            budget.try_spend(5)
        });
        assert_eq!(hedges.count(), 10);
    }
}
