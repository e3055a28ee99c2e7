//! The rules for staged members and their activation.

use std::collections::BTreeSet;

use nilhaven_manifest::testing::{create_enrolment, generate_consortium};
use nilhaven_manifest::{
    Manifest, MemberId, Quotas, Role, SecretKeys, SuccessionError, Weakening, list_weakenings,
};

/// Returns a genesis with six members, and a version that stages four more.
fn create_chain(cohort_size: u16) -> [Manifest; 2] {
    let genesis = generate_consortium(6, 3, cohort_size, 3, &mut rand::rng()).manifest;
    let mut staging = genesis.draft_successor();
    for index in 6..10 {
        let keys = SecretKeys::generate(&mut rand::rng());
        let enrolment = create_enrolment(Role::Member, &format!("m{index:02}"), &keys);
        staging.add_member(enrolment, Quotas::default());
        staging.members[index].is_staged = true;
    }
    staging.sealing_key = None;
    staging.reassign_cohorts();
    [genesis, staging]
}

fn activate_members(staging: &Manifest, count: usize) -> Manifest {
    let mut draft = staging.draft_successor();
    (draft.members[6..6 + count].iter_mut()).for_each(|entry| entry.is_staged = false);
    draft.set_grouping(draft.derive_grouping(&[staging]));
    draft
}

#[test]
fn a_staged_member_has_holders_and_changes_no_cohort_or_holder_of_another() {
    let [genesis, staging] = create_chain(2);
    staging.validate_draft().unwrap();
    staging.check_succession(&genesis).unwrap();
    assert_eq!((genesis.get_format(), staging.get_format()), (3, 4));
    assert_eq!(staging.get_grouping(), genesis.get_grouping());
    let holders = staging.assign_holders();
    assert_eq!(holders[..6], genesis.assign_holders());
    for holders in &holders[6..] {
        let mut indices = [&holders.table[..], &holders.key].concat();
        indices.sort_unstable();
        assert_eq!(indices, [0, 1, 2, 3, 4, 5]);
    }
}

#[test]
fn activated_members_form_their_own_cohorts_and_successors() {
    let [_, staging] = create_chain(2);
    for (count, successors) in [(3, vec![(2, 0)]), (4, vec![(2, 0), (4, 3)])] {
        let active = activate_members(&staging, count);
        active.validate_draft().unwrap();
        active.check_succession(&staging).unwrap();
        assert_eq!(active.cohorts[..3], staging.cohorts);
        assert_eq!(Vec::from_iter(active.cohort_successors.clone()), successors);
        assert_eq!(active.find_exposure(&[&staging]), Default::default());
    }
}

/// Returns the ID of each member that complete sums expose, with the first version of those sums and the queriers' IDs.
fn list_disclosures(draft: &Manifest, earlier: &[&Manifest]) -> Vec<(u16, u32, Vec<u16>)> {
    let list_ids = |members: BTreeSet<MemberId>| members.iter().map(|id| id.0).collect();
    (draft
        .find_exposure(earlier)
        .by_complete_verdicts
        .into_iter())
    .map(|(id, disclosure)| {
        (
            id.0,
            disclosure.first_version,
            list_ids(disclosure.queriers),
        )
    })
    .collect()
}

fn remove_members(previous: &Manifest, removed_ids: &[u16]) -> Manifest {
    let mut draft = previous.draft_successor();
    (draft.members).retain(|entry| !removed_ids.contains(&entry.id.0));
    draft.set_grouping(draft.derive_grouping(&[previous]));
    draft
}

#[test]
fn a_removal_that_leaves_one_difference_from_an_older_version_names_that_member() {
    let [genesis, staging] = create_chain(2);
    let active = activate_members(&staging, 3);
    assert_eq!(list_disclosures(&active, &[&genesis, &staging]), []);
    for (removed_ids, expected) in [
        (&[6, 7][..], vec![(8, 2, vec![0, 1, 2, 3, 4, 5, 9])]),
        (&[0, 6, 7, 8], vec![(0, 2, vec![1, 2, 3, 4, 5, 9])]),
        (&[6, 7, 8], vec![]),
        (&[0, 1], vec![]),
    ] {
        let draft = remove_members(&active, removed_ids);
        let chain = [&genesis, &staging, &active, &draft];
        assert_eq!(list_disclosures(&draft, &chain[..3]), expected);
        assert_eq!(list_disclosures(&draft.draft_successor(), &chain), []);
    }
}

#[test]
fn two_that_remain_of_an_activated_group_are_named_as_exposed_to_each_other() {
    let [genesis, staging] = create_chain(2);
    let leaver = (6, 3, vec![0, 1, 2, 3, 4, 5, 7, 8, 9]);
    for (count, removed_ids, expected) in [
        (3, &[6][..], vec![leaver, (7, 2, vec![8]), (8, 2, vec![7])]),
        (4, &[6, 7], vec![(8, 2, vec![9]), (9, 2, vec![8])]),
    ] {
        let active = activate_members(&staging, count);
        let draft = remove_members(&active, removed_ids);
        assert_eq!(
            list_disclosures(&draft, &[&genesis, &staging, &active]),
            expected
        );
    }
}

#[test]
fn a_member_is_named_again_only_if_newer_sums_expose_it() {
    let [genesis, _] = create_chain(2);
    let first = remove_members(&genesis, &[5]);
    let list_exposed = |draft: &Manifest, earlier| draft.find_exposure(earlier).list_members();
    let chain = [&genesis, &first];
    assert!(list_exposed(&first, &chain[..1]).is_superset(&[4, 5].map(MemberId).into()));
    let exposed = list_exposed(&remove_members(&first, &[4]), &chain);
    assert!(exposed.contains(&MemberId(4)) && !exposed.contains(&MemberId(5)));
}

#[test]
fn too_small_an_activation_and_a_second_staging_are_refused() {
    for (cohort_size, found, required) in [(1, 2, 3), (2, 1, 3), (2, 2, 3), (4, 3, 4)] {
        let [_, staging] = create_chain(cohort_size);
        assert_eq!(
            activate_members(&staging, found).check_succession(&staging),
            Err(SuccessionError::TooFewActivated { found, required })
        );
    }
    let [genesis, mut staging] = create_chain(2);
    staging.members[0].is_staged = true;
    assert_eq!(
        staging.check_succession(&genesis),
        Err(SuccessionError::StagedAgain("m00".to_owned()))
    );
}

#[test]
fn validation_names_the_field_that_contradicts_the_staging() {
    let active = activate_members(&create_chain(2)[1], 3);
    let check_edit = |field: &str, edit: fn(&mut Manifest)| {
        let mut manifest = active.clone();
        edit(&mut manifest);
        let message = manifest.validate_draft().unwrap_err().to_string();
        assert!(
            message.starts_with(&format!("invalid {field}:")),
            "{message}"
        );
    };
    check_edit("min_responders", |manifest| manifest.min_responders = 10);
    check_edit("cohorts", |manifest| manifest.cohorts[3].push(MemberId(9)));
    check_edit("cohort_successors", |manifest| {
        manifest.cohort_successors = [(2, 2)].into()
    });
    check_edit("cohort_successors", |manifest| {
        manifest.cohort_successors = [(2, 4)].into()
    });
    check_edit("cohort_successors", |manifest| {
        manifest.cohort_successors = [(3, 0)].into()
    });
    check_edit("cohort_successors", |manifest| {
        manifest.cohort_successors = [(4, 0)].into()
    });
}

#[test]
fn another_successor_needs_approval() {
    let [genesis, staging] = create_chain(2);
    let mut active = activate_members(&staging, 3);
    let list =
        |active: &Manifest| list_weakenings(&[&genesis, &staging, active], MemberId(5), |_| false);
    assert_eq!(list(&active), []);
    active.cohort_successors.clear();
    assert_eq!(list(&active), [Weakening::RegroupedCohorts]);
}
