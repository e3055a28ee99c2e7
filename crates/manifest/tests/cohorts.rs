//! Cohort assignment and the tolerance of absences.

use nilhaven_manifest::{
    MemberId,
    cohorts::{assign_cohorts, count_tolerated_absences},
};
use proptest::prelude::*;

fn list_members(ids: impl IntoIterator<Item = u16>) -> Vec<MemberId> {
    ids.into_iter().map(MemberId).collect()
}

fn build_cohorts(cohorts: &[&[u16]]) -> Vec<Vec<MemberId>> {
    cohorts
        .iter()
        .map(|cohort| list_members(cohort.iter().copied()))
        .collect()
}

#[test]
fn leftover_members_join_the_last_cohort() {
    assert_eq!(
        assign_cohorts(&[], &list_members(0..7), 2),
        build_cohorts(&[&[0, 1], &[2, 3], &[4, 5, 6]])
    );
    assert_eq!(
        assign_cohorts(&[], &list_members(0..8), 3),
        build_cohorts(&[&[0, 1, 2], &[3, 4, 5, 6, 7]])
    );
}

#[test]
fn a_new_member_takes_the_index_of_a_removed_one() {
    let previous = assign_cohorts(&[], &list_members(0..6), 2);
    let cohorts = assign_cohorts(&previous, &list_members([0, 1, 3, 4, 5, 6]), 2);
    assert_eq!(cohorts, build_cohorts(&[&[0, 1], &[3, 6], &[4, 5]]));
}

#[test]
fn a_cohort_splits_once_it_can_fill_two() {
    let previous = assign_cohorts(&[], &list_members(0..5), 2);
    let cohorts = assign_cohorts(&previous, &list_members(0..6), 2);
    assert_eq!(cohorts, build_cohorts(&[&[0, 1], &[2, 3], &[4, 5]]));
}

#[test]
fn tolerance_includes_the_queriers_coupled_cohort() {
    let count = |cohort_size, min_responders| {
        count_tolerated_absences(
            &assign_cohorts(&[], &list_members(0..40), cohort_size),
            min_responders,
        )
    };
    // One absence excludes 3 members and 8 more exclude 2 each; a tenth leaves 19.
    assert_eq!(count(2, 20), Some(9));
    assert_eq!(count(1, 20), Some(20));
    assert_eq!(count(3, 20), Some(6));
    assert_eq!(count(2, 38), Some(0));
    assert_eq!(count(2, 41), None);
}

/// Counts the responders of a query from `querier`, when bit i of `absent` marks member i.
fn count_responders(cohorts: &[Vec<MemberId>], querier: MemberId, absent: u32) -> usize {
    let mut units = cohorts.to_vec();
    let own = units
        .iter()
        .position(|unit| unit.contains(&querier))
        .unwrap();
    units[own].retain(|&member| member != querier);
    if units[own].len() == 1 {
        let mate = units[own].remove(0);
        units[(own + 1) % cohorts.len()].push(mate);
    }
    units.push(vec![querier]);
    units.retain(|unit| unit.iter().all(|member| absent >> member.0 & 1 == 0));
    units.concat().len()
}

#[test]
fn tolerance_matches_an_exhaustive_search() {
    for member_count in 1..=10u16 {
        for cohort_size in 1..=member_count.min(4) {
            let cohorts = assign_cohorts(&[], &list_members(0..member_count), cohort_size);
            for min_responders in 1..=member_count {
                let causes_refusal = |absent: &u32| {
                    (0..member_count).map(MemberId).any(|querier| {
                        count_responders(&cohorts, querier, *absent) < min_responders.into()
                    })
                };
                let fewest_absences = (0..1 << member_count)
                    .filter(causes_refusal)
                    .map(u32::count_ones)
                    .min();
                assert_eq!(
                    count_tolerated_absences(&cohorts, min_responders),
                    fewest_absences.map(|count| count as usize - 1),
                    "member_count {member_count}, cohort_size {cohort_size}, k {min_responders}"
                );
            }
        }
    }
}

proptest! {
    #[test]
    fn each_membership_change_alters_at_most_two_cohorts(
        cohort_size in 1..=4u16,
        initial_count in 8..30u16,
        removals in prop::collection::vec(any::<Option<prop::sample::Index>>(), 1..30),
    ) {
        let size = usize::from(cohort_size);
        let mut members = list_members(0..initial_count);
        let mut cohorts = assign_cohorts(&[], &members, cohort_size);
        for (new_id, removal) in (initial_count..).zip(removals) {
            match removal {
                Some(index) if members.len() > size => drop(members.remove(index.index(members.len()))),
                _ => members.push(MemberId(new_id)),
            }
            let next = assign_cohorts(&cohorts, &members, cohort_size);
            let mut assigned = next.concat();
            assigned.sort();
            prop_assert_eq!(&assigned, &members);
            prop_assert!(next.iter().all(|cohort| (size..2 * size).contains(&cohort.len())));
            prop_assert!(cohorts.iter().filter(|cohort| !next.contains(cohort)).count() <= 2);
            prop_assert_eq!(&assign_cohorts(&next, &members, cohort_size), &next);
            cohorts = next;
        }
    }
}
