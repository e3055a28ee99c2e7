//! What a manifest chain accepts and refuses.

use nilhaven_crypto::{
    Label,
    sharing::{FieldElement, MaskHalf, MemberSeeds, Nonce, reconstruct},
};
use nilhaven_manifest::{
    AggregatorEntry, Blob, Manifest, ManifestError, MemberEntry, MemberId, Policy, Quotas, Role,
    RoutingEntry, SecretKeys, SignedManifest, Statement, SuccessionError, Verdict, encrypt_secret,
    testing::{Consortium, create_enrolment, fill_missing_secrets, generate_consortium},
};
use rand::rng;

fn create_consortium() -> Consortium {
    generate_consortium(6, 5, 2, 3, &mut rng())
}

/// Applies `change` to a successor, has a majority sign it, and verifies it.
fn verify_change(
    consortium: &Consortium,
    change: impl FnOnce(&mut Manifest),
) -> Result<SignedManifest, ManifestError> {
    let genesis = consortium.sign_manifest(consortium.manifest.clone());
    let mut draft = consortium.manifest.draft_successor();
    change(&mut draft);
    let successor = consortium.sign_manifest(draft);
    successor.verify_successor(&genesis).map(|()| successor)
}

#[track_caller]
fn assert_refused(
    consortium: &Consortium,
    expected: SuccessionError,
    change: impl FnOnce(&mut Manifest),
) {
    match verify_change(consortium, change) {
        Err(ManifestError::Succession(found)) => assert_eq!(found, expected),
        other => panic!("expected {expected:?}, found {:?}", other.map(drop)),
    }
}

fn remove_member(draft: &mut Manifest, consortium: &Consortium, index: usize) {
    draft.members.remove(index);
    draft.reassign_cohorts();
    draft.sealing_key = None;
    fill_missing_secrets(draft, &consortium.member_keys, &mut rng());
}

#[test]
fn the_default_policy_needs_two_members_for_known_fraud() {
    let classify = |score_sum, flagged_by| Policy::default().classify(score_sum, flagged_by);
    assert_eq!(classify(0, 0), Verdict::Clear);
    assert_eq!(classify(4, 1), Verdict::Suspicious);
    assert_eq!(classify(4, 2), Verdict::Suspicious);
    assert_eq!(classify(5, 2), Verdict::KnownFraud);
    assert_eq!(classify(3, 3), Verdict::KnownFraud);
}

#[test]
fn a_majority_of_distinct_aggregators_is_required() {
    let consortium = create_consortium();
    let mut signed = SignedManifest::new(consortium.manifest.clone());
    let sign_as = |aggregator, key_index: usize| {
        signed.create_signature(aggregator, &consortium.aggregator_keys[key_index].signing)
    };
    let signatures = [
        sign_as(0, 0),
        sign_as(4, 4),
        sign_as(2, 2),
        sign_as(1, 0),
        sign_as(5, 0),
    ];
    let [first, second, third, mislabelled, unknown] = signatures;
    signed.add_signature(first).unwrap();
    signed.add_signature(second).unwrap();
    assert!(matches!(
        signed.add_signature(mislabelled),
        Err(ManifestError::InvalidSignature(1))
    ));
    assert!(matches!(
        signed.add_signature(unknown),
        Err(ManifestError::UnknownAggregator(5))
    ));

    let mut json: serde_json::Value = serde_json::from_slice(&signed.to_bytes()).unwrap();
    let duplicate = json["signatures"][0].clone();
    json["signatures"].as_array_mut().unwrap().push(duplicate);
    let padded = SignedManifest::from_bytes(json.to_string().as_bytes()).unwrap();
    assert!(matches!(
        padded.verify_genesis(),
        Err(ManifestError::RepeatedSignature(_))
    ));

    signed.add_signature(third).unwrap();
    signed.verify_genesis().unwrap();
}

#[test]
fn an_edit_after_signing_or_a_foreign_committee_is_refused() {
    let consortium = create_consortium();
    let genesis = consortium.sign_manifest(consortium.manifest.clone());
    let text = String::from_utf8(genesis.to_bytes()).unwrap();
    let edited = text.replace("\"min_responders\": 3", "\"min_responders\": 1");
    let result = SignedManifest::from_bytes(edited.as_bytes())
        .unwrap()
        .verify_genesis();
    assert!(matches!(result, Err(ManifestError::InvalidSignature(0))));

    let other = create_consortium();
    let foreign = other.sign_manifest(Manifest {
        previous_hash: genesis.hash(),
        ..other.manifest.draft_successor()
    });
    assert!(matches!(
        foreign.verify_successor(&genesis),
        Err(ManifestError::InvalidSignature(0))
    ));
    assert!(matches!(
        foreign.verify_genesis(),
        Err(ManifestError::NotGenesis(2))
    ));
}

#[test]
fn invalid_fields_are_named() {
    type Edit = fn(&mut Manifest);
    let edits: [(&str, Edit); 16] = [
        ("min_responders", |manifest| manifest.min_responders = 0),
        ("min_responders", |manifest| manifest.min_responders = 7),
        ("retention_s", |manifest| manifest.retention_s = 0),
        ("policy", |manifest| {
            manifest.policy.known_fraud_flagged_by = 0
        }),
        ("cohorts", |manifest| manifest.cohort_size = 3),
        ("cohorts", |manifest| manifest.cohorts[0][0] = MemberId(5)),
        ("routing", |manifest| {
            manifest.routing[0].committee_count = 2
        }),
        ("routing", |manifest| {
            manifest.routing.push(manifest.routing[0])
        }),
        ("aggregators", |manifest| manifest.aggregators.truncate(4)),
        ("oprf", |manifest| manifest.aggregators.truncate(3)),
        ("members", |manifest| manifest.members.swap(0, 1)),
        ("name", |manifest| {
            manifest.members[0].name = "../m00".to_owned()
        }),
        ("name", |manifest| {
            manifest.members[0].name = "a0".to_owned()
        }),
        ("keys", |manifest| {
            manifest.members[0].keys.encryption = manifest.aggregators[0].keys.encryption
        }),
        ("addresses", |manifest| {
            manifest.aggregators[0].addresses[0] = "no-port".to_owned()
        }),
        ("ca_certificates", |manifest| {
            manifest.members[0].ca_certificates.clear()
        }),
    ];
    let valid = create_consortium().manifest;
    valid.validate().unwrap();
    for (expected, edit) in edits {
        let mut manifest = valid.clone();
        edit(&mut manifest);
        let result = manifest.validate();
        assert!(
            matches!(result, Err(ManifestError::InvalidField { field, .. }) if field == expected),
            "{expected}: {result:?}"
        );
    }
}

#[test]
fn changes_that_break_stored_data_or_decisions_are_refused() {
    use SuccessionError::*;
    let consortium = &create_consortium();
    let other_key = create_consortium().manifest.oprf;
    assert_refused(consortium, ImmutableField("the OPRF key"), |draft| {
        draft.oprf = other_key
    });
    assert_refused(
        consortium,
        ImmutableField("normalization_version"),
        |draft| draft.normalization_version += 1,
    );
    assert_refused(
        consortium,
        ImmutableField("the aggregator count"),
        |draft| draft.aggregators.truncate(3),
    );
    assert_refused(
        consortium,
        ImmutableField("authenticates_sums, once true,"),
        |draft| draft.authenticates_sums = false,
    );
    assert_refused(consortium, ImmutableField("consortium"), |draft| {
        draft.consortium.push('x')
    });
    assert_refused(consortium, IdentityChanged("a3".to_owned()), |draft| {
        draft.aggregators[3].name.push('x')
    });
    assert_refused(consortium, RoutingRewritten, |draft| {
        draft.routing[0].committee_count = 2
    });
    assert_refused(
        consortium,
        VersionGap {
            previous: 1,
            found: 3,
        },
        |draft| draft.version = 3,
    );
    assert_refused(consortium, WrongPreviousHash(1), |draft| {
        draft.previous_hash[0] ^= 1
    });
    assert_refused(consortium, MemberIdReused(MemberId(5)), |draft| {
        remove_member(draft, consortium, 5);
        draft.next_member_id = 5;
    });
}

#[test]
fn a_removed_members_id_is_never_assigned_again() {
    let consortium = &create_consortium();
    let second = verify_change(consortium, |draft| remove_member(draft, consortium, 2)).unwrap();
    let enrolment = create_enrolment(
        Role::Member,
        "new-member",
        &SecretKeys::generate(&mut rng()),
    );
    let mut third = second.manifest().draft_successor();
    assert_eq!(
        third
            .clone()
            .add_member(enrolment.clone(), Quotas::default()),
        MemberId(6)
    );
    third.members.insert(
        2,
        MemberEntry::new(MemberId(2), enrolment, Quotas::default()),
    );
    assert_eq!(
        third.check_succession(second.manifest()),
        Err(SuccessionError::MemberIdReused(MemberId(2)))
    );
}

#[test]
fn removal_needs_a_sealing_key_that_the_removed_member_cannot_open() {
    let consortium = &create_consortium();
    assert_refused(consortium, SuccessionError::SealingKeyNotRotated, |draft| {
        draft.members.pop();
        draft.sealing_key.as_mut().unwrap().for_members.pop();
        draft.reassign_cohorts();
    });

    let successor = verify_change(consortium, |draft| remove_member(draft, consortium, 5)).unwrap();
    let manifest = successor.manifest();
    let open = |id, key_index: usize| {
        manifest.open_member_secrets(MemberId(id), &consortium.member_keys[key_index].encryption)
    };
    assert_eq!(
        open(0, 0).unwrap().sealing_key,
        open(4, 4).unwrap().sealing_key
    );
    assert_ne!(
        open(0, 0).unwrap().sealing_key,
        consortium.member_secrets[0].sealing_key
    );
    assert!((0..6).all(|id| open(id, 5).is_err()));
}

#[test]
fn aggregators_cannot_substitute_a_members_keys_or_secrets() {
    let consortium = &create_consortium();
    let aggregator_key = &consortium.aggregator_keys[0].signing;
    let assert_unendorsed = |expected: &str, change: &dyn Fn(&mut Manifest)| {
        let result = verify_change(consortium, change).map(drop);
        assert!(
            matches!(result, Err(ManifestError::InvalidEndorsement { subject, .. }) if subject == expected),
            "{result:?}"
        );
    };
    assert_unendorsed("mask seeds", &|draft| {
        draft.members[1].seeds = draft
            .generate_seeds(MemberId(1), aggregator_key, &mut rng())
            .ok();
    });
    assert_unendorsed("sealing key", &|draft| {
        draft.sealing_key = draft
            .generate_sealing_key(MemberId(1), aggregator_key, &mut rng())
            .ok();
    });
    assert_unendorsed("enrolment", &|draft| {
        draft.members[1].ca_certificates.push(Blob(vec![1]));
        draft.members[1].enrolment_serial += 1;
    });
    assert_refused(
        consortium,
        SuccessionError::IdentityChanged("m01".to_owned()),
        |draft| {
            let enrolment =
                create_enrolment(Role::Member, "m01", &SecretKeys::generate(&mut rng()));
            draft.members[1] = MemberEntry::new(MemberId(1), enrolment, Quotas::default());
        },
    );
}

#[test]
fn secrets_sealed_for_a_draft_with_a_substituted_recipient_are_invalid() {
    let consortium = create_consortium();
    let (manifest, key) = (&consortium.manifest, &consortium.member_keys[0].signing);
    let substitute = SecretKeys::generate(&mut rng())
        .derive_public_keys()
        .encryption;
    let mut draft = manifest.clone();
    draft.aggregators[2].keys.encryption = substitute;
    draft.members[3].keys.encryption = substitute;
    let seeds = draft.generate_seeds(MemberId(0), key, &mut rng()).unwrap();
    let sealing_key = draft
        .generate_sealing_key(MemberId(0), key, &mut rng())
        .unwrap();
    assert!(
        draft.verify_seeds(MemberId(0), &seeds).is_ok()
            && draft.verify_sealing_key(&sealing_key).is_ok()
    );
    assert!(manifest.verify_seeds(MemberId(0), &seeds).is_err());
    assert!(manifest.verify_sealing_key(&sealing_key).is_err());
}

#[test]
fn a_member_detects_a_sealing_key_that_differs_from_the_others() {
    let consortium = create_consortium();
    let mut manifest = consortium.manifest.clone();
    let other = manifest
        .generate_sealing_key(MemberId(0), &consortium.member_keys[0].signing, &mut rng())
        .unwrap();
    manifest.sealing_key.as_mut().unwrap().for_members[3] = other.for_members[3].clone();
    let result = manifest.open_member_secrets(MemberId(3), &consortium.member_keys[3].encryption);
    assert!(matches!(
        result,
        Err(ManifestError::UnreadableSecret {
            subject: "sealing key",
            ..
        })
    ));
}

#[test]
fn no_aggregator_opens_member_secrets_or_another_aggregators_seeds() {
    let consortium = create_consortium();
    let key = &consortium.aggregator_keys[0].encryption;
    assert!((0..6).all(|id| {
        consortium
            .manifest
            .open_member_secrets(MemberId(id), key)
            .is_err()
    }));
    assert!((1..5).all(|aggregator| {
        consortium
            .manifest
            .open_aggregator_secrets(aggregator, key)
            .is_err()
    }));
}

#[test]
fn superseded_secrets_and_enrolments_cannot_be_replayed() {
    let consortium = &create_consortium();
    let genesis = &consortium.manifest;
    let second = verify_change(consortium, |draft| {
        (draft.members[1].seeds, draft.sealing_key) = (None, None);
        fill_missing_secrets(draft, &consortium.member_keys, &mut rng());
        let mut enrolment = draft.aggregators[0]
            .to_enrolment(&draft.consortium)
            .statement;
        enrolment.serial += 1;
        enrolment.ca_certificates = vec![Blob(vec![2])];
        draft.aggregators[0] =
            AggregatorEntry::new(enrolment.sign_with(&consortium.aggregator_keys[0].signing));
    })
    .unwrap();
    let check_replay = |replay: &dyn Fn(&mut Manifest)| {
        let mut third = second.manifest().draft_successor();
        replay(&mut third);
        third.check_succession(second.manifest()).unwrap_err()
    };
    let error = check_replay(&|draft| draft.members[1].seeds = genesis.members[1].seeds.clone());
    assert!(matches!(
        error,
        SuccessionError::StaleSecret { version: 1, .. }
    ));
    let error = check_replay(&|draft| draft.sealing_key = genesis.sealing_key.clone());
    assert!(matches!(
        error,
        SuccessionError::StaleSecret {
            subject: "sealing key",
            ..
        }
    ));
    let error = check_replay(&|draft| draft.aggregators[0] = genesis.aggregators[0].clone());
    assert_eq!(error, SuccessionError::StaleEnrolment("a0".to_owned()));
}

#[test]
fn the_last_routing_entry_at_or_before_a_timestamp_applies() {
    let mut manifest = create_consortium().manifest;
    manifest.routing.push(RoutingEntry {
        from_ms: 1000,
        committee_count: 2,
    });
    assert_eq!(
        [0, 999, 1000, u64::MAX].map(|time_ms| manifest.get_committee_count_at(time_ms)),
        [1, 1, 2, 2]
    );
}

#[test]
fn a_routing_entry_cannot_remove_a_committee() {
    let mut manifest = create_consortium().manifest;
    let create_entry = |(from_ms, committee_count)| RoutingEntry {
        from_ms,
        committee_count,
    };
    manifest.routing = [(0, 2), (1000, 1)].map(create_entry).to_vec();
    let message = manifest.validate().unwrap_err().to_string();
    assert!(message.contains("must not decrease"), "{message}");
}

/// A coordinator names the version under which acceptors open a response. With equal masks in two
/// versions, it could open current scores under superseded cohorts.
#[test]
fn masks_cancel_only_under_the_version_of_the_response() {
    let consortium = create_consortium();
    let (genesis, successor) = (&consortium.manifest, consortium.manifest.draft_successor());
    let (digest, nonce, labels) = ([1; 32], Nonce([2; 8]), [Label([3; 16])]);
    let mut masks = [FieldElement::default()];
    let member_key = &consortium.member_keys[0].encryption;
    let secrets = successor
        .open_member_secrets(MemberId(0), member_key)
        .unwrap();
    secrets.seeds.add_masks(&digest, nonce, &labels, &mut masks);

    let reconstruct_mask = |manifest: &Manifest| {
        let shares = [0, 2, 4].map(|aggregator| {
            let key = &consortium.aggregator_keys[usize::from(aggregator)].encryption;
            let secrets = manifest.open_aggregator_secrets(aggregator, key).unwrap();
            let mut shares = [FieldElement::default()];
            secrets.seeds[0].derive_mask_shares(
                &digest,
                nonce,
                &labels,
                MaskHalf::First,
                &mut shares,
            );
            (aggregator, shares[0])
        });
        reconstruct(&shares)
    };
    assert_eq!(reconstruct_mask(&successor), masks[0]);
    assert_ne!(reconstruct_mask(genesis), masks[0]);
}

#[test]
fn seeds_for_another_aggregator_or_committee_size_are_refused() {
    let consortium = create_consortium();
    let keys = &consortium.aggregator_keys[1];
    let can_open = |aggregator_count, aggregator| {
        let seeds = MemberSeeds::generate(aggregator_count, &mut rng()).select_for(aggregator);
        let context = "nilhaven v1 mask seeds of member 0 in test";
        let sealed = encrypt_secret(&keys.encryption.public_key(), context, &seeds, &mut rng());
        let mut manifest = consortium.manifest.clone();
        manifest.members[0].seeds.as_mut().unwrap().for_aggregators[1] = sealed.unwrap();
        manifest
            .open_aggregator_secrets(1, &keys.encryption)
            .is_ok()
    };
    assert!(can_open(5, 1));
    assert!(!can_open(5, 2));
    assert!(!can_open(9, 1));
}
