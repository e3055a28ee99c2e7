//! Successor manifests.

use nilhaven_manifest::testing::generate_consortium;
use nilhaven_manifest::{Manifest, ManifestError, MemberId, RoutingEntry};
use nilhaven_setup::{
    ManifestChanges, Prerequisite, QuotaChange, SetupError,
    proposal::Proposal,
    review::{
        MIN_ROUTING_NOTICE_MS, check_routing_notice, list_change_warnings, list_changes,
        list_warnings,
    },
};

use crate::{create_consortium, list_names};

#[test]
fn a_review_lists_exactly_the_requested_changes() {
    let (_root, mut consortium) = create_consortium(3);
    let genesis = consortium.get_manifest().clone();
    consortium
        .open_organization("m04")
        .unwrap()
        .add_ca()
        .unwrap();
    let changes = ManifestChanges {
        add_members: list_names(&["new-member"]),
        remove_members: list_names(&["m02"]),
        update_enrolments: list_names(&["m04"]),
        rotate_seeds: list_names(&["m01"]),
        min_responders: Some(3),
        known_fraud_score_sum: Some(7),
        quotas: QuotaChange {
            members: list_names(&["m00"]),
            import_per_s: Some(0),
            ..QuotaChange::default()
        },
        ..ManifestChanges::default()
    };
    let successor = consortium.sign_successor(&changes).unwrap();
    successor.verify_successor(&genesis).unwrap();
    let added_member = successor.manifest().find_member("new-member").unwrap();
    assert_eq!(added_member.id, MemberId(6));
    let budget = "OPRF budget 2000000276480 per day and 2000000000000 for imports, shares details";
    let addition = format!(
        "add member new-member: fingerprint {}, quotas 12000/48000/250000, {budget}",
        added_member.keys.format_fingerprint()
    );
    assert_eq!(
        list_changes(successor.manifest(), genesis.manifest()),
        [
            "min_responders: 2 -> 3",
            "known_fraud_score_sum: 5 -> 7",
            "remove member m02",
            "quotas of m00: 12000/48000/250000 -> 12000/48000/0",
            "new mask seeds of m01",
            &addition,
            "holders of m00: tables m01+m04+m05, keys m03+new-member",
            "holders of m01: tables m00+m03+new-member, keys m04+m05",
            "holders of m03: tables m00+m05+new-member, keys m01+m04",
            "holders of m04: tables m01+m03+new-member, keys m00+m05",
            "holders of m05: tables m01+m03+m04, keys m00+new-member",
            "holders of new-member: tables m00+m04+m05, keys m01+m03",
            &format!("update m04: [serial 1, 1 CA, {budget}] -> [serial 2, 2 CA, {budget}]"),
            "new sealing key",
            "new cohort m03+new-member",
        ]
    );
    let removed = consortium.open_organization("m02").unwrap();
    assert!(matches!(
        removed.accept_manifests(&consortium.get_exchange(), None),
        Err(SetupError::NotListed { .. })
    ));
}

#[test]
fn a_new_maximum_report_age_allows_the_former_one_until_a_version_ends_that() {
    let (_root, mut consortium) = create_consortium(3);
    for (days, option, is_expected) in [
        (Some(Some(30)), None, true),
        (None, None, true),
        (None, Some(false), false),
        (Some(Some(30)), None, false),
        (Some(Some(60)), Some(false), false),
        (Some(None), None, true),
    ] {
        let changes = ManifestChanges {
            max_report_age_days: days,
            allows_former_report_age: option,
            ..ManifestChanges::default()
        };
        let successor = consortium.sign_successor(&changes).unwrap();
        let is_allowed = successor.manifest().allows_former_report_age;
        assert_eq!(is_allowed, is_expected, "{days:?} {option:?}");
    }
}

#[test]
fn a_review_warns_once_when_a_member_ends_flag_details_for_everybody() {
    let (_root, consortium) = create_consortium(3);
    let genesis = consortium.get_manifest().manifest();
    let mut draft = genesis.draft_successor();
    assert_eq!(list_change_warnings(&draft, genesis), [""; 0]);
    draft.members[4].declaration.shares_details = false;
    assert_eq!(
        list_change_warnings(&draft, genesis),
        ["this version ends flag details for every member, because these do not share theirs: m04"]
    );
    assert_eq!(
        list_change_warnings(&draft.draft_successor(), &draft),
        [""; 0]
    );
    draft.members[4].is_staged = true;
    assert_eq!(list_change_warnings(&draft, genesis), [""; 0]);
}

#[test]
fn a_review_warns_of_a_committee_that_removals_have_left_small() {
    let mut manifest = generate_consortium(10, 3, 2, 2, &mut rand::rng()).manifest;
    manifest.routing[0].committee_count = 2;
    manifest.assign_homes(None, true);
    let warns = |manifest: &Manifest| {
        let expected = "only 4 members query through committee 1";
        (list_warnings(manifest).iter()).any(|warning| warning.starts_with(expected))
    };
    assert!(!warns(&manifest));
    manifest.members.pop();
    manifest.reassign_cohorts();
    assert!(warns(&manifest));
}

#[test]
fn invalid_changes_leave_no_draft() {
    let (_root, consortium) = create_consortium(3);
    let exchange = consortium.get_exchange();
    let default = ManifestChanges::default;
    let cases = [
        (
            "\"m09\" is not listed",
            ManifestChanges {
                remove_members: list_names(&["m09"]),
                ..default()
            },
        ),
        (
            "m05 is already a member",
            ManifestChanges {
                stage_members: list_names(&["m05"]),
                ..default()
            },
        ),
        (
            "queries_per_s and oprf_per_s of m05 must be at least 1",
            ManifestChanges {
                quotas: QuotaChange {
                    members: list_names(&["m05"]),
                    queries_per_s: Some(0),
                    ..QuotaChange::default()
                },
                ..default()
            },
        ),
        (
            "the region of a routed committee cannot change",
            ManifestChanges {
                committee_regions: vec![(0, "west".to_owned())],
                ..default()
            },
        ),
        (
            "m00 is already a member",
            ManifestChanges {
                add_members: list_names(&["m00"]),
                ..default()
            },
        ),
        (
            "a0 does not have the role member",
            ManifestChanges {
                add_members: list_names(&["a0"]),
                ..default()
            },
        ),
        (
            "invalid name",
            ManifestChanges {
                add_members: list_names(&["../m00"]),
                ..default()
            },
        ),
        (
            "invalid min_responders",
            ManifestChanges {
                remove_members: list_names(&["m00"]),
                min_responders: Some(6),
                ..default()
            },
        ),
        (
            "invalid cohort_size",
            ManifestChanges {
                cohort_size: Some(0),
                ..default()
            },
        ),
        (
            "invalid routing",
            ManifestChanges {
                add_routing: Some(RoutingEntry {
                    from_ms: 1,
                    committee_count: 2,
                }),
                ..default()
            },
        ),
    ];
    for (expected, changes) in cases {
        let message = Proposal::create(&exchange, &changes, false)
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
        assert!(matches!(
            Proposal::open(&exchange),
            Err(SetupError::OutOfOrder(Prerequisite::DraftCreated))
        ));
    }
}

#[test]
fn an_aggregator_signs_one_manifest_per_version() {
    let (_root, consortium) = create_consortium(3);
    let (exchange, a0) = (
        consortium.get_exchange(),
        consortium.open_organization("a0").unwrap(),
    );
    let propose = |min_responders, replace| {
        let changes = ManifestChanges {
            min_responders: Some(min_responders),
            ..ManifestChanges::default()
        };
        let proposal = Proposal::create(&exchange, &changes, replace)?;
        Ok::<_, SetupError>((proposal.assemble_manifest()?.hash(), proposal))
    };
    let (first_hash, first) = propose(3, false).unwrap();
    first.sign_manifest(&a0, first_hash, None).unwrap();
    first.sign_manifest(&a0, first_hash, None).unwrap();
    let result = first.finalize_manifest();
    assert!(matches!(
        result,
        Err(SetupError::Manifest(ManifestError::TooFewSignatures {
            found: 1,
            required: 2
        }))
    ));

    assert!(matches!(propose(4, false), Err(SetupError::DraftExists)));
    let (second_hash, second) = propose(4, true).unwrap();
    assert!(matches!(
        second.sign_manifest(&a0, first_hash, None),
        Err(SetupError::HashMismatch(_))
    ));
    assert!(matches!(
        second.sign_manifest(&a0, second_hash, None),
        Err(SetupError::AlreadySigned { version: 2, .. })
    ));
    second
        .sign_manifest(&a0, second_hash, Some(first_hash))
        .unwrap();
}

#[test]
fn a_committee_needs_every_aggregators_address_and_advance_notice() {
    let (_root, mut consortium) = create_consortium(3);
    let genesis = consortium.get_manifest().clone();
    let names = list_names(&["a0", "a1", "a2"]);
    for name in &names {
        let addresses = vec![
            format!("{name}.example:7400"),
            format!("{name}.example:7401"),
        ];
        consortium
            .open_organization(name)
            .unwrap()
            .set_addresses(addresses)
            .unwrap();
    }
    let from_ms = 1_800_000_000_000;
    let mut changes = ManifestChanges {
        update_enrolments: names[..2].to_vec(),
        add_routing: Some(RoutingEntry {
            from_ms,
            committee_count: 2,
        }),
        ..ManifestChanges::default()
    };
    assert!(consortium.sign_successor(&changes).is_err());
    changes.update_enrolments = names;
    let successor = consortium.sign_successor(&changes).unwrap();
    assert_eq!(successor.manifest().get_committee_count_at(from_ms), 2);
    let changes = list_changes(successor.manifest(), genesis.manifest());
    for line in [
        "committee 1: 6 members, 50% of the declared volume, 17% of that from one member",
        "home of m05: 0+1",
    ] {
        assert!(changes.iter().any(|change| change == line), "{changes:?}");
    }
    let check_at = |now_ms| check_routing_notice(successor.manifest(), genesis.manifest(), now_ms);
    check_at(from_ms - MIN_ROUTING_NOTICE_MS).unwrap();
    assert!(matches!(
        check_at(from_ms - MIN_ROUTING_NOTICE_MS + 1),
        Err(SetupError::RoutingTooEarly { .. })
    ));
}
