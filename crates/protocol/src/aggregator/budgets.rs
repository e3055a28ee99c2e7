//! Enforces each member's daily OPRF budget and its total import budget.
//!
//! The daily use decreases continuously, by one budget per day of the monotonic clock. No wall clock
//! can renew it, and a member that has exhausted it is still served at that rate.

use std::collections::BTreeMap;

use nilhaven_manifest::{CANARIES_PER_DAY, MemberId, OprfBudget};
use serde::{Deserialize, Serialize};

use crate::consortium::Consortium;
use crate::message::{Allowance, BudgetPercents};
use crate::time::{Micros, SECOND};

const DAY: Micros = 86_400 * SECOND;

/// The elements that count against one member's budgets. It must be kept across restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BudgetUse {
    /// The live and background elements that time has not yet refunded.
    pub daily: f64,
    /// All import elements.
    pub import: f64,
}

#[derive(Clone, Copy, Default)]
struct Account {
    used: BudgetUse,
    updated_at: Micros,
}

/// The budgets of all members at one aggregator node.
#[derive(Clone, Default)]
pub struct Budgets(BTreeMap<MemberId, Account>);

impl Budgets {
    /// Continues from the result of [`Self::list_uses`] in an earlier process.
    pub fn restore(uses: BTreeMap<MemberId, BudgetUse>, now: Micros) -> Self {
        Self(
            uses.into_iter()
                .map(|(member, used)| {
                    (
                        member,
                        Account {
                            used,
                            updated_at: now,
                        },
                    )
                })
                .collect(),
        )
    }

    /// Returns the use of every member of `consortium`.
    pub fn list_uses(&self, consortium: &Consortium, now: Micros) -> BTreeMap<MemberId, BudgetUse> {
        (consortium.manifest.members.iter())
            .filter_map(|entry| Some((entry.id, self.compute_use(consortium, entry.id, now)?.0)))
            .collect()
    }

    /// Returns how much of its budgets `member` has used.
    pub fn compute_percents(
        &self,
        consortium: &Consortium,
        member: MemberId,
        now: Micros,
    ) -> BudgetPercents {
        let convert = |used: f64, limit: u64| (100.0 * used / limit as f64).min(100.0) as u8;
        (self.compute_use(consortium, member, now))
            .map(|(used, budget)| BudgetPercents {
                daily: convert(used.daily, budget.per_day),
                import: convert(used.import, budget.import_total.max(1)),
            })
            .unwrap_or_default()
    }

    /// Returns the use after `element_count` more elements, or `None` if that exceeds the budget.
    /// The node grants `share` of the budget, and without one only canaries.
    pub(super) fn check_request(
        &self,
        consortium: &Consortium,
        member: MemberId,
        allowance: Allowance,
        element_count: usize,
        share: f64,
        now: Micros,
    ) -> Option<BudgetUse> {
        let (mut used, budget) = self.compute_use(consortium, member, now)?;
        let (counter, limit) = match allowance {
            Allowance::Live => (&mut used.daily, budget.per_day),
            // The other half holds a whole day of the declared volume, so live traffic is never refused for these.
            Allowance::Background => (&mut used.daily, budget.per_day / 2),
            Allowance::Import => (&mut used.import, budget.import_total),
        };
        *counter += element_count as f64 / if share > 0.0 { share } else { 1.0 };
        (*counter <= limit as f64).then_some(used)
    }

    /// Records a result of [`Self::check_request`].
    pub(super) fn set_use(&mut self, member: MemberId, used: BudgetUse, now: Micros) {
        self.0.insert(
            member,
            Account {
                used,
                updated_at: now,
            },
        );
    }

    fn compute_use(
        &self,
        consortium: &Consortium,
        member: MemberId,
        now: Micros,
    ) -> Option<(BudgetUse, OprfBudget)> {
        let entry = &consortium.manifest.members[consortium.get_member_index(member)?];
        let mut budget = entry.declaration.compute_oprf_budget();
        // Every routed committee's node gets all canaries, and the declared budget holds those of one.
        let added_count = u64::from(consortium.manifest.count_routed_committees()) - 1;
        budget.per_day = budget
            .per_day
            .saturating_add(added_count * CANARIES_PER_DAY);
        let Account {
            mut used,
            updated_at,
        } = self.0.get(&member).copied().unwrap_or_default();
        let elapsed_days = now.saturating_sub(updated_at) as f64 / DAY as f64;
        used.daily = (used.daily - elapsed_days * budget.per_day as f64).max(0.0);
        Some((used, budget))
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;

    use super::*;

    const MEMBER: MemberId = MemberId(0);

    /// Requests a million elements at a time, and returns how many requests are granted.
    fn exhaust_budget(
        budgets: &mut Budgets,
        consortium: &Consortium,
        allowance: Allowance,
        now: Micros,
    ) -> usize {
        let mut granted_count = 0;
        while let Some(used) =
            budgets.check_request(consortium, MEMBER, allowance, 1_000_000, 1.0, now)
        {
            budgets.set_use(MEMBER, used, now);
            granted_count += 1;
        }
        granted_count
    }

    #[test]
    fn canaries_of_the_largest_member_use_none_of_its_declared_volume() {
        let mut manifest = generate_consortium(2, 3, 2, 2, &mut rand::rng()).manifest;
        manifest.members[0].declaration.identifiers_per_day = Some(1_000);
        for aggregator in &mut manifest.aggregators {
            aggregator.addresses.resize(4, "localhost:1".to_owned());
        }
        manifest.routing[0].committee_count = 4;
        let (consortium, mut budgets) = (Consortium::new(manifest), Budgets::default());
        let mut charge = |element_count, now| {
            let used = budgets.check_request(
                &consortium,
                MEMBER,
                Allowance::Live,
                element_count,
                0.25,
                now,
            );
            budgets.set_use(MEMBER, used.expect("the budget suffices"), now);
        };
        for now in (0..7 * DAY).step_by(5 * SECOND as usize) {
            charge(nilhaven_manifest::MAX_MEMBER_NODES.into(), now);
        }
        charge(2 * 1_000 / 4, 7 * DAY);
    }

    #[test]
    fn addresses_of_a_committee_that_is_not_routed_take_no_budget() {
        let mut manifest = generate_consortium(2, 3, 2, 2, &mut rand::rng()).manifest;
        for aggregator in &mut manifest.aggregators {
            aggregator.addresses.resize(2, "localhost:1".to_owned());
        }
        let (consortium, mut budgets) = (Consortium::new(manifest), Budgets::default());
        let counts = [Allowance::Live, Allowance::Import]
            .map(|allowance| exhaust_budget(&mut budgets, &consortium, allowance, DAY));
        assert_eq!(counts, [120, 500]);
    }

    #[test]
    fn background_queries_leave_half_of_the_daily_budget() {
        let consortium =
            &Consortium::new(generate_consortium(2, 3, 2, 2, &mut rand::rng()).manifest);
        let mut budgets = Budgets::default();
        let counts = [Allowance::Background, Allowance::Live]
            .map(|allowance| exhaust_budget(&mut budgets, consortium, allowance, DAY));
        assert_eq!(counts, [60, 60]);
    }

    #[test]
    fn only_time_renews_the_daily_budget_and_nothing_the_import_budget() {
        let consortium =
            &Consortium::new(generate_consortium(2, 3, 2, 2, &mut rand::rng()).manifest);
        let exhaust_both = |budgets: &mut Budgets, now| {
            [Allowance::Live, Allowance::Import]
                .map(|allowance| exhaust_budget(budgets, consortium, allowance, now))
        };
        let mut budgets = Budgets::default();
        assert_eq!(exhaust_both(&mut budgets, DAY), [120, 500]);
        assert_eq!(
            budgets.compute_percents(consortium, MemberId(1), DAY),
            BudgetPercents::default()
        );

        let mut restarted = Budgets::restore(budgets.list_uses(consortium, DAY), 0);
        assert_eq!(exhaust_both(&mut restarted, 0), [0, 0]);
        assert_eq!(
            restarted.compute_percents(consortium, MEMBER, DAY / 4),
            BudgetPercents {
                daily: 74,
                import: 100
            }
        );
        assert_eq!(exhaust_both(&mut restarted, DAY / 4), [30, 0]);
        assert_eq!(exhaust_both(&mut restarted, 10 * DAY), [120, 0]);
    }
}
