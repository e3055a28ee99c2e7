//! The rules for staged members and their activation.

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
        assert_eq!(active.find_exposure(&staging), Default::default());
    }
}

#[test]
fn a_removal_that_leaves_one_difference_from_an_older_version_names_that_member() {
    let [genesis, staging] = create_chain(2);
    let active = activate_members(&staging, 3);
    assert!((active.find_lone_differences(&[&genesis, &staging])).is_empty());
    for (removed_ids, exposed_id) in [
        (&[6, 7][..], Some(8)),
        (&[0, 6, 7, 8], Some(0)),
        (&[6, 7, 8], None),
        (&[0, 1], None),
        (&[6], None),
    ] {
        let mut draft = active.draft_successor();
        (draft.members).retain(|entry| !removed_ids.contains(&entry.id.0));
        assert_eq!(
            Vec::from_iter(draft.find_lone_differences(&[&genesis, &staging, &active])),
            Vec::from_iter(exposed_id.map(|id| (MemberId(id), staging.version))),
            "removed_ids = {removed_ids:?}"
        );
        let chain = [&genesis, &staging, &active, &draft];
        assert!((draft.draft_successor().find_lone_differences(&chain)).is_empty());
    }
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
