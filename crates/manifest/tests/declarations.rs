//! What follows from members' declarations: holders, OPRF budgets and required approvals.

use std::collections::BTreeSet;

use nilhaven_manifest::{
    Declaration, Holders, Manifest, ManifestError, MemberId, NamedHolders, Weakening,
    list_unapproved_versions, testing::generate_consortium,
};

fn create_manifest(member_count: u16) -> Manifest {
    generate_consortium(member_count, 3, 2, 2, &mut rand::rng()).manifest
}

fn name_holders(manifest: &mut Manifest, table: &[&str], key: &[&str]) {
    let [table, key] = [table, key].map(|names| names.iter().map(ToString::to_string).collect());
    manifest.members[0].declaration.holders = Some(NamedHolders { table, key });
}

/// Returns each (owner, holder, whether it holds tables).
fn list_duties(manifest: &Manifest) -> BTreeSet<(MemberId, MemberId, bool)> {
    let mut duties = BTreeSet::new();
    for (owner, holders) in manifest.members.iter().zip(manifest.assign_holders()) {
        for (indices, holds_tables) in [(holders.table, true), (holders.key, false)] {
            duties.extend(
                indices
                    .into_iter()
                    .map(|index| (owner.id, manifest.members[index].id, holds_tables)),
            );
        }
    }
    duties
}

#[test]
fn holders_are_distinct_and_every_member_holds_for_equally_many_owners() {
    let mut manifest = create_manifest(40);
    for (member_count, expected) in [
        (40, [4, 4]),
        (9, [4, 4]),
        (6, [3, 2]),
        (3, [1, 1]),
        (2, [0, 0]),
        (1, [0, 0]),
    ] {
        manifest.members.truncate(member_count);
        let duties = list_duties(&manifest);
        for &(owner, holder, holds_tables) in &duties {
            assert!(owner != holder && !duties.contains(&(owner, holder, !holds_tables)));
        }
        for entry in &manifest.members {
            for (holds_tables, expected) in [true, false].into_iter().zip(expected) {
                let of_kind = duties.iter().filter(|duty| duty.2 == holds_tables);
                assert_eq!(
                    of_kind.clone().filter(|duty| duty.0 == entry.id).count(),
                    expected
                );
                assert_eq!(of_kind.filter(|duty| duty.1 == entry.id).count(), expected);
            }
        }
    }
}

#[test]
fn leaving_member_moves_only_its_own_duties() {
    let manifest = create_manifest(40);
    let before = list_duties(&manifest);
    for index in 0..40 {
        let mut smaller = manifest.clone();
        let removed = smaller.members.remove(index).id;
        let after = list_duties(&smaller);
        assert!(
            before
                .difference(&after)
                .all(|&(owner, holder, _)| owner == removed || holder == removed)
        );
        assert_eq!(after.difference(&before).count(), 8);
    }
}

/// Every node derives the holders itself, so the rule is part of the wire protocol.
#[test]
fn assignment_is_the_same_in_every_release() {
    assert_eq!(
        create_manifest(40).assign_holders()[0],
        Holders {
            table: vec![30, 14, 11, 9],
            key: vec![17, 32, 12, 1]
        }
    );
}

#[test]
fn owner_names_its_holders_and_an_aggregators_operator_is_none() {
    let mut manifest = create_manifest(12);
    manifest.members[2].declaration.runs_aggregator = true;
    name_holders(&mut manifest, &["m01", "m02"], &["m03", "departed"]);
    manifest.validate().unwrap();
    let assignment = manifest.assign_holders();
    assert_eq!(
        assignment[0],
        Holders {
            table: vec![1],
            key: vec![3]
        }
    );
    assert!(
        assignment[1..]
            .iter()
            .all(|holders| holders.table.len() == 4 && holders.key.len() == 4)
    );
    assert!(
        list_duties(&manifest)
            .iter()
            .all(|duty| duty.1 != MemberId(2))
    );
    for (table, key) in [(&["m01"][..], &["m02"][..]), (&[], &[])] {
        name_holders(&mut manifest, table, key);
        assert_eq!(manifest.assign_holders()[0], Holders::default());
    }
    for key in [
        &["m01"][..],
        &["m00"],
        &[],
        &["m03", "m04", "m05", "m06", "m07"],
        &["M03"],
    ] {
        name_holders(&mut manifest, &["m01"], key);
        assert!(
            matches!(
                manifest.validate(),
                Err(ManifestError::InvalidField {
                    field: "holders",
                    ..
                })
            ),
            "{key:?}"
        );
    }
}

#[test]
fn default_budget_takes_over_a_month_to_enumerate_ten_digits() {
    let budget = Declaration::default().compute_oprf_budget();
    // A token needs 4 of 7 aggregators, and each of them has its own budget.
    assert!((budget.import_total + 31 * budget.per_day) * 7 / 4 < 10_000_000_000);
    let largest = Declaration {
        identifiers_per_day: Some(u64::MAX),
        ..Declaration::default()
    };
    assert_eq!(largest.compute_oprf_budget().per_day, u64::MAX);
}

#[test]
fn only_changes_that_weaken_privacy_need_approval() {
    let mut approved = create_manifest(12);
    name_holders(&mut approved, &["m01"], &["m11"]);
    let list_weakenings = |member, edit: fn(&mut Manifest)| {
        let mut manifest = approved.draft_successor();
        edit(&mut manifest);
        manifest.reassign_cohorts();
        let weakenings =
            nilhaven_manifest::list_weakenings(&[&approved, &manifest], MemberId(member), |_| {
                false
            });
        weakenings
            .iter()
            .map(Weakening::to_string)
            .collect::<Vec<_>>()
            .join(", ")
    };
    assert_eq!(
        list_weakenings(0, |manifest| manifest.min_responders = 3),
        ""
    );
    assert_eq!(list_weakenings(0, |manifest| manifest.cohort_size = 3), "");
    assert_eq!(
        list_weakenings(0, |manifest| drop(manifest.members.remove(1))),
        ""
    );
    assert_eq!(
        list_weakenings(0, |manifest| manifest.min_responders = 1),
        "min_responders is lowered from 2 to 1"
    );
    assert_eq!(
        list_weakenings(0, |manifest| manifest.cohort_size = 1),
        "cohort_size is lowered from 2 to 1"
    );
    assert_eq!(
        list_weakenings(0, |manifest| manifest.cohorts.swap(1, 2)),
        "cohorts are regrouped"
    );
    let reuse_name = |manifest: &mut Manifest| manifest.members[11].id = MemberId(12);
    assert_eq!(list_weakenings(0, reuse_name), "m11 becomes a holder");
    assert_eq!(list_weakenings(1, reuse_name), "");
}

type Edit = fn(&mut Manifest);

/// Applies each of `edits` in a version of its own, as a draft does, and returns the versions that
/// member 0 must approve if it approves only those in `approved_versions`.
fn list_pending_versions(
    genesis: &Manifest,
    edits: &[Edit],
    approved_versions: &[u32],
) -> Vec<u32> {
    let mut chain = vec![genesis.clone()];
    for edit in edits {
        let mut draft = chain.last().unwrap().draft_successor();
        edit(&mut draft);
        if draft.cohorts == chain.last().unwrap().cohorts {
            draft.set_grouping(draft.derive_grouping(&Vec::from_iter(&chain)));
        }
        chain.push(draft);
    }
    let is_approved = |index: usize| approved_versions.contains(&chain[index].version);
    let unapproved = list_unapproved_versions(&Vec::from_iter(&chain), MemberId(0), is_approved);
    unapproved.into_iter().map(|(version, _)| version).collect()
}

#[test]
fn a_revert_needs_no_approval_whatever_lies_between() {
    let remove_second: Edit = |draft| drop(draft.members.remove(1));
    let remove_last: Edit = |draft| drop(draft.members.pop());
    let lower_and_revert: [[Edit; 2]; 2] = [
        [|draft| draft.cohort_size = 1, |draft| draft.cohort_size = 2],
        [
            |draft| draft.min_responders = 1,
            |draft| draft.min_responders = 2,
        ],
    ];
    for member_count in 5..=12 {
        let genesis = create_manifest(member_count);
        for [lower, revert] in lower_and_revert {
            assert_eq!(list_pending_versions(&genesis, &[lower, revert], &[]), [2]);
            let edits = [lower, remove_second, remove_last, revert];
            assert_eq!(list_pending_versions(&genesis, &edits, &[]), [2, 3, 4]);
            assert!(list_pending_versions(&genesis, &edits, &[2]).is_empty());
        }
    }
}

#[test]
fn a_regrouping_needs_approval_in_every_version_that_continues_it() {
    let edits: [Edit; 3] = [
        |draft| draft.cohorts.swap(1, 2),
        |draft| drop(draft.members.pop()),
        |draft| draft.cohort_size = 3,
    ];
    let genesis = create_manifest(12);
    assert_eq!(list_pending_versions(&genesis, &edits, &[]), [2, 3, 4]);
    assert!(list_pending_versions(&genesis, &edits, &[2]).is_empty());
}

#[test]
fn a_substituted_holder_needs_approval_however_it_becomes_one() {
    fn substitute_holder(draft: &mut Manifest) {
        draft.members[11].id = MemberId(12);
        draft.members[11].keys = draft.members[10].keys;
    }
    let mut genesis = create_manifest(12);
    name_holders(&mut genesis, &["m01"], &["m11"]);
    let ineligible_at_first: [Edit; 2] = [
        |draft| {
            substitute_holder(draft);
            draft.members[11].declaration.runs_aggregator = true;
        },
        |draft| draft.members[11].declaration.runs_aggregator = false,
    ];
    assert_eq!(
        list_pending_versions(&genesis, &ineligible_at_first, &[]),
        [2, 3]
    );
    let with_own_change: Edit = |draft| {
        substitute_holder(draft);
        name_holders(draft, &["m02"], &["m11"]);
    };
    assert_eq!(
        list_pending_versions(&genesis, &[with_own_change], &[]),
        [2]
    );
    let before_own_change: [Edit; 2] = [substitute_holder, |draft| {
        name_holders(draft, &["m02"], &["m11"]);
    }];
    assert_eq!(
        list_pending_versions(&create_manifest(12), &before_own_change, &[]),
        [3]
    );
}

#[test]
fn a_size_that_reverts_nothing_continues_the_previous_cohorts() {
    let edits: [Edit; 2] = [|draft| draft.cohort_size = 1, |draft| draft.cohort_size = 3];
    assert_eq!(
        list_pending_versions(&create_manifest(12), &edits, &[]),
        [2, 3]
    );
    assert!(list_pending_versions(&create_manifest(12), &edits, &[2]).is_empty());

    let mut chain = vec![create_manifest(12)];
    for cohort_size in [4, 2, 3] {
        let mut draft = Manifest {
            cohort_size,
            ..chain.last().unwrap().draft_successor()
        };
        let derived = draft.derive_grouping(&Vec::from_iter(&chain)).cohorts;
        draft.reassign_cohorts();
        assert_eq!(derived, draft.cohorts, "{cohort_size}");
        chain.push(draft);
    }
}

#[test]
fn a_member_that_declared_nothing_on_one_machine_is_no_holder_once_an_aggregator_has_left_it() {
    let mut manifest = generate_consortium(6, 3, 2, 3, &mut rand::rng()).manifest;
    manifest.members[2].declaration.assumes_no_aggregator = true;
    assert_eq!(manifest.get_format(), 5);
    for (entry, host) in (manifest.aggregators.iter_mut()).zip(["127.0.0.2", "[::1]", "localhost"])
    {
        entry.addresses = vec![format!("{host}:7400")];
    }
    let is_holder = |manifest: &Manifest| {
        (manifest.assign_holders().iter())
            .any(|holders| holders.table.contains(&2) || holders.key.contains(&2))
    };
    assert!(is_holder(&manifest));
    (manifest.aggregators[1].addresses).push("clearing.example:7400".to_owned());
    assert!(!is_holder(&manifest));
    manifest.members[2].declaration.assumes_no_aggregator = false;
    assert!(is_holder(&manifest));
}
