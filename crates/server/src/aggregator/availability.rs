//! Predicts each member's verdicts, now and after one more member has stopped.

use std::sync::Arc;
use std::time::Duration;

use nilhaven_manifest::Holders;
use nilhaven_protocol::cohort_rule::WholeCohorts;
use nilhaven_protocol::consortium::Consortium;
use nilhaven_protocol::member_set::MemberSet;
use nilhaven_protocol::value::MemberCounts;
use nilhaven_publishing::Maintenance;

use super::node::Node;
use crate::clock::read_monotonic;

/// The most that an assessment lags this node's knowledge of an absence.
const ASSESSMENT_INTERVAL: Duration = Duration::from_millis(250);

impl Node {
    pub fn read_availability(&self, consortium: &Consortium) -> Availability {
        let (members, now) = (&consortium.manifest.members, read_monotonic());
        let (live, linked) = {
            let state = self.driver.lock_node();
            let get_health = |index: usize| {
                state
                    .get_coordinator()
                    .get_member_health(members[index].id, now)
            };
            let is_live = |&index: &usize| {
                let health = get_health(index);
                health.is_answering() && !health.misses_cut_off
            };
            let live = (0..members.len()).filter(is_live).collect();
            let is_linked = |&index: &usize| get_health(index).linked_node_count > 0;
            (live, (0..members.len()).filter(is_linked).collect())
        };
        let plan = self.standby.cover_plan.borrow();
        let holders = members.iter().enumerate().map(|(index, member)| {
            let cover = plan.find_cover(member.id, now);
            cover.map_or_else(Holders::default, |cover| {
                consortium.list_cover_holders(index, cover)
            })
        });
        Availability {
            live,
            linked,
            holders: holders.collect(),
        }
    }

    /// Keeps this node's assessments current.
    pub async fn assess_maintenance_repeatedly(self: Arc<Self>) {
        let mut assessed = None;
        loop {
            let versions = self.manifests.get_versions();
            let availability = self.read_availability(versions.get_newest());
            let input = Some((versions.get_newest().manifest.version, availability.clone()));
            if input != assessed {
                assessed = input;
                let assess = move || {
                    let consortium = versions.get_newest();
                    let ids = consortium.manifest.members.iter().map(|member| member.id);
                    ids.zip(availability.assess_maintenance(consortium))
                        .collect()
                };
                let effects = tokio::task::spawn_blocking(assess).await;
                self.standby.set_maintenance(effects.unwrap_or_default());
            }
            tokio::time::sleep(ASSESSMENT_INTERVAL).await;
        }
    }
}

/// What one coordinator knows of the members, by member index.
#[derive(Clone, PartialEq)]
pub struct Availability {
    pub live: MemberSet,
    /// The members with a connected node. They can query even if they are not live.
    pub linked: MemberSet,
    /// The holders that have a usable version of each member, whether or not they are live.
    pub holders: Vec<Holders>,
}

/// The live holders of one absent member.
struct Cover {
    owner_index: usize,
    /// A holder has no vote in its own queries, so they lack the owner if it is the last of its kind.
    sole_holders: Vec<usize>,
}

fn get_counted(counts: Option<MemberCounts>) -> Option<u16> {
    Some(counts?.counted)
}

impl Availability {
    fn find_cover(&self, owner_index: usize, live: &MemberSet) -> Option<Cover> {
        let mut sole_holders = Vec::new();
        for holders in [
            &self.holders[owner_index].table,
            &self.holders[owner_index].key,
        ] {
            let mut live_holders = holders.iter().filter(|&&index| live.contains(index));
            let first = *live_holders.next()?;
            sole_holders.extend(live_holders.next().is_none().then_some(first));
        }
        Some(Cover {
            owner_index,
            sole_holders,
        })
    }

    /// Returns how many members a query of each member counts, or `None` if it is refused.
    pub fn count_members(&self, consortium: &Consortium) -> Vec<Option<u16>> {
        let counts = self.count_members_with(&self.live, consortium).into_iter();
        counts.map(get_counted).collect()
    }

    fn count_members_with(
        &self,
        live: &MemberSet,
        consortium: &Consortium,
    ) -> Vec<Option<MemberCounts>> {
        let indices = 0..self.holders.len();
        let absent_indices = indices.clone().filter(|&index| !live.contains(index));
        let covers =
            Vec::from_iter(absent_indices.filter_map(|index| self.find_cover(index, live)));
        let owner_indices = covers.iter().map(|cover| cover.owner_index);
        let usual_cohorts = WholeCohorts::new(consortium, live, owner_indices);
        let sole_holders: MemberSet = (covers.iter())
            .flat_map(|cover| cover.sole_holders.iter().copied())
            .collect();
        let count_for = |querier_index| {
            let is_usable = |cover: &&Cover| !cover.sole_holders.contains(&querier_index);
            let set = if !sole_holders.contains(querier_index) {
                usual_cohorts.select_set(querier_index)
            } else {
                let owner_indices = covers
                    .iter()
                    .filter(is_usable)
                    .map(|cover| cover.owner_index);
                WholeCohorts::new(consortium, live, owner_indices).select_set(querier_index)
            };
            Some(set?.counts)
        };
        indices.map(count_for).collect()
    }

    /// Returns the worst that it would do to the queries at any committee if each member stopped.
    pub fn assess_maintenance(&self, consortium: &Consortium) -> Vec<Maintenance> {
        let effects = self.assess_committee(consortium);
        // Only the relays' committee uses former key holders.
        let mut other = self.clone();
        if (consortium.manifest.routing.iter()).any(|entry| entry.committee_count > 1) {
            for (holders, assigned) in other.holders.iter_mut().zip(&consortium.holders) {
                holders.key.retain(|index| assigned.key.contains(index));
            }
        }
        if other == *self {
            return effects;
        }
        let pairs = effects.into_iter().zip(other.assess_committee(consortium));
        pairs.map(|(first, second)| first.max(second)).collect()
    }

    /// Takes constant time for a member whose stop is evidently safe, and a recount of all queries for any other.
    fn assess_committee(&self, consortium: &Consortium) -> Vec<Maintenance> {
        let current_counts = self.count_members_with(&self.live, consortium);
        let has_spare_responder = (current_counts.iter()).all(|counts| {
            counts.is_some_and(|counts| counts.live > consortium.manifest.min_responders)
        });
        let required_holders = self.list_required_holders();
        let assess_member = |index| {
            // Unless the member is staged, every query then keeps its set, in which at most one more member is covered instead of live.
            if !consortium.is_counted(index)
                || (has_spare_responder
                    && !required_holders.contains(index)
                    && self.is_covered_in_all_queries(index))
            {
                Maintenance::Safe
            } else {
                self.assess_stop(index, &current_counts, consortium)
            }
        };
        (0..self.holders.len()).map(assess_member).collect()
    }

    /// Returns whether live holders of both kinds can answer for the member.
    pub fn is_covered(&self, owner_index: usize) -> bool {
        self.find_cover(owner_index, &self.live).is_some()
    }

    fn is_covered_in_all_queries(&self, owner_index: usize) -> bool {
        (self.find_cover(owner_index, &self.live))
            .is_some_and(|cover| cover.sole_holders.is_empty())
    }

    /// Returns the holders of each kind of which an absent member has at most two live ones.
    fn list_required_holders(&self) -> MemberSet {
        (self.holders.iter().enumerate())
            .filter(|&(owner_index, _)| !self.live.contains(owner_index))
            .flat_map(|(_, holders)| [&holders.table, &holders.key])
            .filter(|holders| {
                holders
                    .iter()
                    .filter(|&&index| self.live.contains(index))
                    .count()
                    <= 2
            })
            .flatten()
            .copied()
            .collect()
    }

    fn assess_stop(
        &self,
        stopped_index: usize,
        current_counts: &[Option<MemberCounts>],
        consortium: &Consortium,
    ) -> Maintenance {
        let live: MemberSet = (self.live.iter())
            .filter(|&index| index != stopped_index)
            .collect();
        let counts = self.count_members_with(&live, consortium);
        let mut queriers = (0..self.holders.len()).filter(|&index| {
            let gets_verdicts = self.linked.contains(index) && current_counts[index].is_some();
            live.contains(index) || (gets_verdicts && index != stopped_index)
        });
        if queriers.clone().any(|index| counts[index].is_none()) {
            Maintenance::QueriesRefused
        } else if !self.is_covered_in_all_queries(stopped_index) {
            Maintenance::NotCovered
        } else if queriers
            .any(|index| get_counted(counts[index]) < get_counted(current_counts[index]))
        {
            Maintenance::OthersNotCovered
        } else {
            Maintenance::Safe
        }
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Applies the rules of a coordinator to one query, without the shortcuts of [`Availability`].
    fn count_members(consortium: &Consortium, stopped: &[usize], querier: usize) -> Option<u16> {
        let live = (0..consortium.holders.len()).filter(|index| !stopped.contains(index));
        let can_vote = |index: &usize| *index != querier && !stopped.contains(index);
        let covered = stopped.iter().copied().filter(|&owner| {
            let holders = &consortium.holders[owner];
            holders.table.iter().any(can_vote) && holders.key.iter().any(can_vote)
        });
        let set = WholeCohorts::new(consortium, &live.collect(), covered).select_set(querier)?;
        Some(set.counts.counted)
    }

    #[test]
    fn maintenance_is_safe_exactly_if_every_query_stays_complete() {
        let mut results = std::collections::BTreeSet::new();
        for (member_count, min_responders) in [(5, 2), (6, 2), (6, 4), (7, 3), (8, 6), (12, 6)] {
            let generated =
                generate_consortium(member_count, 3, 2, min_responders, &mut rand::rng());
            let consortium = Consortium::new(generated.manifest);
            let indices = 0..usize::from(member_count);
            let list_counts = |stopped: &[usize]| {
                let queriers = indices.clone().filter(|index| !stopped.contains(index));
                Vec::from_iter(queriers.map(|querier| count_members(&consortium, stopped, querier)))
            };
            for first in indices.clone() {
                let availability = Availability {
                    live: indices.clone().filter(|&index| index != first).collect(),
                    linked: MemberSet::default(),
                    holders: consortium.holders.clone(),
                };
                let claims = availability.assess_maintenance(&consortium);
                for second in indices.clone().filter(|&index| index != first) {
                    let (claim, counts) = (claims[second], list_counts(&[first, second]));
                    let is_complete = counts.iter().all(|&count| count == Some(member_count));
                    assert_eq!(claim == Maintenance::Safe, is_complete, "{first}, {second}");
                    assert_eq!(claim == Maintenance::QueriesRefused, counts.contains(&None));
                    results.insert(claim);
                }
            }
        }
        assert_eq!(results.len(), 4, "{results:?}");
    }

    #[test]
    fn maintenance_counts_the_queries_of_a_member_that_is_linked_but_not_live() {
        let generated = generate_consortium(10, 3, 2, 6, &mut rand::rng());
        let consortium = Consortium::new(generated.manifest);
        let (querier, uncovered) = (consortium.cohorts[0][0], &consortium.cohorts[1]);
        let is_running = |index: &usize| !uncovered.contains(index);
        let mut availability = Availability {
            live: (0..10)
                .filter(is_running)
                .filter(|&index| index != querier)
                .collect(),
            linked: MemberSet::default(),
            holders: consortium.holders.clone(),
        };
        for &index in uncovered {
            availability.holders[index] = Holders::default();
        }
        let stopped = consortium.cohorts[3][0];
        assert_eq!(
            availability.assess_maintenance(&consortium)[stopped],
            Maintenance::Safe
        );
        availability.linked = (0..10).filter(is_running).collect();
        assert_eq!(
            availability.assess_maintenance(&consortium)[stopped],
            Maintenance::QueriesRefused
        );
    }

    #[test]
    fn assessment_equals_a_recount_for_every_stop() {
        let rng = &mut StdRng::seed_from_u64(1);
        for (cohort_size, min_responders) in [(2, 4), (2, 18), (3, 12)] {
            let generated = generate_consortium(24, 3, cohort_size, min_responders, rng);
            let consortium = Consortium::new(generated.manifest);
            for _ in 0..500 {
                let live_fraction = rng.random_range(0.5..1.0);
                let mut availability = Availability {
                    live: (0..24).filter(|_| rng.random_bool(live_fraction)).collect(),
                    linked: (0..24).filter(|_| rng.random()).collect(),
                    holders: consortium.holders.clone(),
                };
                availability.holders[rng.random_range(0..24)]
                    .key
                    .truncate(rng.random_range(0..4));
                let counts = availability.count_members_with(&availability.live, &consortium);
                let expected =
                    (0..24).map(|index| availability.assess_stop(index, &counts, &consortium));
                assert_eq!(
                    availability.assess_committee(&consortium),
                    Vec::from_iter(expected)
                );
            }
        }
    }

    #[test]
    fn former_key_holders_count_only_with_one_committee() {
        for (committee_count, expected) in
            [(1, Maintenance::Safe), (2, Maintenance::OthersNotCovered)]
        {
            let mut manifest = generate_consortium(12, 3, 2, 2, &mut rand::rng()).manifest;
            manifest.routing[0].committee_count = committee_count;
            let consortium = Consortium::new(manifest);
            let mut holders = consortium.holders.clone();
            let former_key_holder = holders[0].table.pop().unwrap();
            holders[0].key.truncate(2);
            holders[0].key.push(former_key_holder);
            let stopped = holders[0].key[0];
            let availability = Availability {
                live: (1..12).collect(),
                linked: (1..12).collect(),
                holders,
            };
            assert_eq!(
                availability.assess_maintenance(&consortium)[stopped],
                expected
            );
        }
    }
}
