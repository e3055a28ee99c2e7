//! One querier's sums under two consecutive manifest versions. Unknowns are indexed by member ID.

use std::collections::BTreeSet;

use nilhaven_manifest::{Manifest, MemberId};
use nilhaven_privacy_model::{QuerierView, create_consortium, list_contributors};
use nilhaven_protocol::consortium::Consortium;

/// Lists the IDs in the sum of every set of answering members that lacks `absent`.
fn list_sums(version: &Consortium, querier: MemberId, absent: &[MemberId]) -> BTreeSet<Vec<usize>> {
    let members = &version.manifest.members;
    let querier_index = version.get_member_index(querier).unwrap();
    let list_ids = |bits: u32| {
        let answered = (0..members.len())
            .filter(|&index| bits >> index & 1 == 1 && !absent.contains(&members[index].id));
        let indices = list_contributors(version, &answered.collect(), &[], querier_index);
        Vec::from_iter((indices.into_iter().flatten()).map(|index| members[index].id.0.into()))
    };
    (0..1_u32 << members.len()).map(list_ids).collect()
}

fn add_sums(view: &mut QuerierView, version: &Consortium, querier: MemberId, absent: &[MemberId]) {
    for sum in list_sums(version, querier, absent) {
        view.add_sum(&sum);
    }
}

/// Lists the members that `querier` isolates from both `versions`, if `absent` is in no sum of the second.
fn list_isolated(
    versions: [&Consortium; 2],
    querier: MemberId,
    absent: &[MemberId],
) -> Vec<MemberId> {
    let id_count = versions[1].manifest.next_member_id.into();
    let mut view = QuerierView::new(id_count, querier.0.into());
    add_sums(&mut view, versions[0], querier, &[]);
    add_sums(&mut view, versions[1], querier, absent);
    let mut isolated = BTreeSet::from_iter(view.list_isolated());
    // Every querier knows that a newcomer starts with level 0.
    let first_newcomer = usize::from(versions[0].manifest.next_member_id);
    for newcomer in first_newcomer..id_count {
        view.add_sum(&[newcomer]);
    }
    isolated.extend((view.list_isolated().into_iter()).filter(|&id| id < first_newcomer));
    isolated.into_iter().map(|id| MemberId(id as u16)).collect()
}

/// Lists the members that `querier` isolates if it has the sums of `new` both before and after the newcomers import.
fn list_isolated_during_imports([old, new]: [&Consortium; 2], querier: MemberId) -> Vec<MemberId> {
    let mut view = QuerierView::new(new.manifest.next_member_id.into(), querier.0.into());
    if old.get_member_index(querier).is_some() {
        add_sums(&mut view, old, querier, &[]);
    }
    for mut sum in list_sums(new, querier, &[]) {
        view.add_sum(&sum);
        sum.retain(|&id| id < old.manifest.next_member_id.into());
        view.add_sum(&sum);
    }
    let isolated = view.list_isolated().into_iter();
    isolated.map(|id| MemberId(id as u16)).collect()
}

fn derive_successor(previous: &Consortium, edit: impl FnOnce(&mut Manifest)) -> Consortium {
    let mut manifest = previous.manifest.draft_successor();
    edit(&mut manifest);
    manifest.reassign_cohorts();
    Consortium::new(manifest)
}

fn add_members(manifest: &mut Manifest, count: u16) {
    for _ in 0..count {
        let template = &manifest.members[0];
        manifest.add_member(template.to_enrolment(&manifest.consortium), template.quotas);
    }
}

#[test]
fn the_review_of_a_change_names_exactly_the_members_that_it_exposes() {
    for (member_count, cohort_size) in [(5, 2), (6, 2), (7, 2), (7, 3)] {
        let old = create_consortium(member_count, cohort_size, 1);
        let removals = (0..1_u32 << member_count).filter(|bits| bits.count_ones() <= 2);
        for (removed, added_count) in
            removals.flat_map(|bits| (0..3).map(move |count| (bits, count)))
        {
            let new = derive_successor(&old, |manifest| {
                (manifest.members).retain(|entry| removed >> entry.id.0 & 1 == 0);
                add_members(manifest, added_count);
            });
            let queriers = (0..member_count).filter(|id| removed >> id & 1 == 0);
            let two_sided: BTreeSet<_> = (queriers.clone())
                .flat_map(|id| list_isolated([&old, &new], MemberId(id), &[]))
                .collect();
            let isolated: BTreeSet<_> = (queriers.chain(member_count..member_count + added_count))
                .flat_map(|id| list_isolated_during_imports([&old, &new], MemberId(id)))
                .collect();
            let exposure = new.manifest.find_exposure(&[&old.manifest]);
            let case = format!("{:?} to {:?}", old.manifest.cohorts, new.manifest.cohorts);
            // Of two newcomers, each subtracts its own level.
            let mut expected = BTreeSet::new();
            if removed.count_ones() == 1 {
                expected.insert(removed.trailing_zeros() as u16);
            }
            expected.extend(member_count..member_count + added_count);
            let by_complete = exposure.by_complete_verdicts.keys().map(|id| id.0);
            assert_eq!(BTreeSet::from_iter(by_complete), expected, "{case}");
            assert!(isolated.is_superset(&two_sided), "{case}");
            assert_eq!(exposure.list_members(), isolated, "{case}");
        }
    }
}

/// Returns whether some querier isolates one of `protected` while `absent` is in no sum of `new`.
fn is_any_isolated(
    [old, new]: [&Consortium; 2],
    absent: &[MemberId],
    protected: &[MemberId],
    keeps_former_cohorts: bool,
) -> bool {
    let mut queriers = old.manifest.members.iter().map(|entry| entry.id);
    queriers.any(|querier| {
        let mut excluded = absent.to_vec();
        for &member in absent.iter().filter(|_| keeps_former_cohorts) {
            excluded.extend(
                new.manifest
                    .list_former_dependents(&old.manifest, querier, member),
            );
        }
        (list_isolated([old, new], querier, &excluded).iter()).any(|id| protected.contains(id))
    })
}

#[test]
fn a_member_that_withholds_its_approval_is_hidden_by_its_former_cohorts() {
    for (member_count, cohort_size) in [(4, 2), (6, 2), (7, 2), (7, 3), (8, 4)] {
        let old = create_consortium(member_count, cohort_size, 1);
        let new = derive_successor(&old, |manifest| manifest.cohort_size = 1);
        for member in (0..member_count).map(|id| [MemberId(id)]) {
            assert!(is_any_isolated([&old, &new], &member, &member, false));
            assert!(!is_any_isolated([&old, &new], &member, &member, true));
        }
    }
}

#[test]
fn no_exchange_of_two_members_isolates_one_that_withholds_its_approval() {
    let old = create_consortium(7, 2, 1);
    let mut unprotected_count = 0;
    for (first, second) in [(0, 1), (0, 2), (1, 2)] {
        let new = derive_successor(&old, |manifest| {
            manifest.cohorts[first][0] = old.manifest.cohorts[second][1];
            manifest.cohorts[second][1] = old.manifest.cohorts[first][0];
        });
        for member in (0..7).map(|id| [MemberId(id)]) {
            unprotected_count +=
                usize::from(is_any_isolated([&old, &new], &member, &member, false));
            assert!(!is_any_isolated([&old, &new], &member, &member, true));
        }
    }
    assert!(unprotected_count > 0);
}

#[test]
fn newcomers_that_have_not_started_isolate_nobody() {
    for (member_count, added_count) in [(4, 1), (6, 1), (6, 2), (7, 1), (8, 2)] {
        let old = create_consortium(member_count, 2, 1);
        let new = derive_successor(&old, |manifest| add_members(manifest, added_count));
        let ids = Vec::from_iter((0..member_count + added_count).map(MemberId));
        let (founders, newcomers) = ids.split_at(member_count.into());
        assert!(is_any_isolated([&old, &new], newcomers, founders, false));
        assert!(!is_any_isolated([&old, &new], newcomers, founders, true));
    }
}

#[test]
fn a_revert_does_not_isolate_a_withholding_member_whose_mates_have_left() {
    for (member_count, cohort_size) in [(8, 2), (9, 2), (9, 3)] {
        let old = create_consortium(member_count, cohort_size, 1);
        let removals = (0..1_u32 << member_count).filter(|bits| bits.count_ones() <= 2);
        for (removed, added_count) in
            removals.flat_map(|bits| (0..5).map(move |count| (bits, count)))
        {
            let lowered = derive_successor(&old, |manifest| {
                (manifest.members).retain(|entry| removed >> entry.id.0 & 1 == 0);
                add_members(manifest, added_count);
                manifest.cohort_size = 1;
            });
            let ids = Vec::from_iter(lowered.manifest.members.iter().map(|entry| entry.id));
            for &querier in &ids {
                for &absent in ids
                    .iter()
                    .filter(|&&id| id != querier && id.0 < member_count)
                {
                    // A complete sum after the revert exceeds the last one before it by these members.
                    let omitted =
                        (lowered.manifest).list_former_dependents(&old.manifest, querier, absent);
                    // Every querier knows that a newcomer starts with level 0.
                    let mut founders = omitted.iter().filter(|id| id.0 < member_count);
                    assert!(
                        founders.any(|id| *id != absent && ids.contains(id)),
                        "{querier:?} isolates {absent:?} among {ids:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn the_review_of_a_revert_names_the_mate_of_a_member_that_has_left_alone() {
    let old = create_consortium(8, 2, 1);
    let lowered = derive_successor(&old, |manifest| {
        manifest.members.remove(4);
        manifest.cohort_size = 1;
    });
    let earlier: [&Manifest; 2] = [&old.manifest, &lowered.manifest];
    let mut reverted = lowered.manifest.draft_successor();
    reverted.cohort_size = 2;
    reverted.set_grouping(reverted.derive_grouping(&earlier));
    let named = reverted.find_exposure(&earlier).by_incomplete_verdicts;
    assert!(named.contains(&MemberId(5)));
}

#[test]
#[should_panic(expected = "sums of two versions isolate members that stay")]
fn known_issue_incomplete_sums_of_two_versions_isolate_a_member_that_stays() {
    let old = create_consortium(6, 2, 3);
    let new = derive_successor(&old, |manifest| add_members(manifest, 2));
    let mut isolated = list_isolated([&old, &new], MemberId(4), &[]);
    isolated.retain(|&member| old.manifest.get_member(member).is_some());
    assert!(
        isolated.is_empty(),
        "sums of two versions isolate members that stay: {isolated:?}"
    );
}
