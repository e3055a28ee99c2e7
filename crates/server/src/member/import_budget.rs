//! Tells a spent import budget from an exceeded import rate. OPRF servers reject both alike.

use nilhaven_protocol::member::AggregatorAddress;

use super::node::Node;

impl Node {
    /// Returns whether too few OPRF servers are known to have the budget for `identifier_count` more.
    pub fn may_exceed_import_budget(&self, identifier_count: usize) -> bool {
        let state = self.driver.lock_node();
        let manifest = &state.get_versions().get_newest().manifest;
        let Some(entry) = manifest.get_member(self.member) else {
            return false;
        };
        let budget = entry.declaration.compute_oprf_budget().import_total;
        // A request has a check element, and each committee has an equal share of the budget.
        let cost = (identifier_count + 1) * usize::from(manifest.committee_count());
        let cost_percent = 100.0 * cost as f64 / budget as f64;
        let has_budget = |&aggregator: &u8| {
            (0..manifest.committee_count()).any(|committee| {
                // The reported percentage is rounded down.
                (state.get_budget_use(AggregatorAddress {
                    committee,
                    aggregator,
                }))
                .is_none_or(|used| f64::from(used.import) + 1.0 + cost_percent <= 100.0)
            })
        };
        (0..manifest.aggregators.len() as u8)
            .filter(has_budget)
            .count()
            < usize::from(manifest.threshold())
    }
}
