//! Estimates the rest of the import budget. OPRF servers reject a spent budget like an exceeded rate.

use nilhaven_protocol::member::AggregatorAddress;
use nilhaven_protocol::message::{Allowance, BudgetPercents};

use super::node::Node;
use crate::clock::read_clocks;

impl Node {
    /// Returns an upper bound on the identifiers that the member can still import.
    pub fn count_remaining_import_identifiers(&self) -> Option<u64> {
        let state = self.driver.lock_node();
        let manifest = &state.get_versions().get_newest().manifest;
        let declaration = &manifest.get_member(self.member)?.declaration;
        let budget = u128::from(declaration.compute_oprf_budget().import_total);
        let compute_remainder = |aggregator| {
            let remaining_percents = (0..manifest.count_routed_committees()).map(|committee| {
                let used = state.get_budget_use(AggregatorAddress {
                    committee,
                    aggregator,
                });
                100u128.saturating_sub(used.map_or(0, |used| used.import.into()))
            });
            budget * remaining_percents.sum::<u128>()
                / 100
                / u128::from(manifest.count_routed_committees())
        };
        let remainders = (0..manifest.aggregators.len() as u8).map(compute_remainder);
        let count = count_evaluable_identifiers(remainders.collect(), manifest.threshold().into())?;
        Some(count.try_into().unwrap_or(u64::MAX))
    }

    /// Returns whether too few OPRF servers are known to have the budget for `identifier_count` more.
    pub fn may_exceed_import_budget(&self, identifier_count: usize) -> bool {
        let versions = self.manifests.get_versions();
        let manifest = &versions.get_newest().manifest;
        let Some(entry) = manifest.get_member(self.member) else {
            return false;
        };
        let budget = entry.declaration.compute_oprf_budget().import_total;
        // A request has a check element, and each committee has an equal share of the budget.
        let cost = (identifier_count + 1) * usize::from(manifest.count_routed_committees());
        let cost_percent = 100.0 * cost as f64 / budget as f64;
        // The reported percentage is rounded down.
        !self.has_budget_quorum(Allowance::Import, |used| {
            f64::from(used.import) + 1.0 + cost_percent <= 100.0
        })
    }

    /// Returns whether a threshold of aggregators each have a server for `allowance` whose budget use is
    /// unknown or satisfies `is_sufficient`.
    pub fn has_budget_quorum(
        &self,
        allowance: Allowance,
        is_sufficient: impl Fn(BudgetPercents) -> bool,
    ) -> bool {
        let state = self.driver.lock_node();
        let manifest = &state.get_versions().get_newest().manifest;
        let home = manifest.get_oprf_home(self.member, state.get_committee_unix_ms(read_clocks()));
        let committees = (0..manifest.count_routed_committees())
            .filter(|&number| allowance == Allowance::Import || home.get_share(number) > 0.0);
        let has_budget = |&aggregator: &u8| {
            committees.clone().any(|committee| {
                (state.get_budget_use(AggregatorAddress {
                    committee,
                    aggregator,
                }))
                .is_none_or(&is_sufficient)
            })
        };
        (0..manifest.aggregators.len() as u8)
            .filter(has_budget)
            .count()
            >= usize::from(manifest.threshold())
    }
}

/// Each identifier needs one element of `threshold` different `remainders`. Without the largest few
/// of them, it still needs as many fewer of the others.
fn count_evaluable_identifiers(mut remainders: Vec<u128>, threshold: usize) -> Option<u128> {
    remainders.sort_unstable();
    let compute_bound = |skipped_count| {
        let sum: u128 = remainders.iter().rev().skip(skipped_count).sum();
        sum / (threshold - skipped_count) as u128
    };
    (0..threshold).map(compute_bound).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_identifier_needs_the_budget_of_distinct_servers() {
        for (remainders, expected) in [([10, 10, 10], 15), ([100, 3, 4], 7), ([0, 100, 0], 0)] {
            assert_eq!(
                count_evaluable_identifiers(remainders.into(), 2),
                Some(expected)
            );
        }
    }
}
