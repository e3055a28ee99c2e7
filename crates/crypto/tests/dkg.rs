//! Key generation and share repair.

mod common;

use std::collections::BTreeMap;

use common::{create_rng, list_subsets, run_oprf};
use nilhaven_crypto::dkg::{
    self, DkgError, RepairKey, RepairTerm, Round1Package, Round1Secret, Round2Package, Round2Secret,
};
use nilhaven_crypto::oprf::{Client, CombinedKey, KeyShare, PublicKeys, Verification};
use rand::RngExt;
use rand::rngs::StdRng;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Passes `value` through JSON and postcard, as a file or a message would.
fn round_trip<T: Serialize + DeserializeOwned>(value: &T) -> T {
    let value: T = serde_json::from_str(&serde_json::to_string(value).unwrap()).unwrap();
    postcard::from_bytes(&postcard::to_vec(&value).unwrap()).unwrap()
}

fn run_all_round1(rng: &mut StdRng) -> (Vec<Round1Secret>, BTreeMap<u8, Round1Package>) {
    (0..3)
        .map(|aggregator| {
            let (secret, package) = round_trip(&dkg::run_round1(aggregator, 3, rng).unwrap());
            (secret, (aggregator, package))
        })
        .unzip()
}

/// Returns each aggregator's state, and the packages that it received.
fn run_all_round2(
    secrets: Vec<Round1Secret>,
    round1_packages: &BTreeMap<u8, Round1Package>,
) -> (Vec<Round2Secret>, Vec<BTreeMap<u8, Round2Package>>) {
    let mut received = vec![BTreeMap::new(); secrets.len()];
    let mut states = Vec::new();
    for (sender, secret) in (0..).zip(secrets) {
        let (state, packages) = round_trip(&dkg::run_round2(secret, round1_packages).unwrap());
        for (recipient, package) in packages {
            received[usize::from(recipient)].insert(sender, package);
        }
        states.push(state);
    }
    (states, received)
}

fn compute_terms(
    public_keys: &PublicKeys,
    shares: &[KeyShare],
    helpers: &[u8],
    target: u8,
    rng: &mut StdRng,
) -> Vec<RepairTerm> {
    let session = rng.random();
    let keys = derive_keys(shares, helpers, &session);
    let compute_term = |&helper: &u8| {
        let share = &shares[usize::from(helper)];
        round_trip(&dkg::compute_repair_term(share, public_keys, &keys, target, &session).unwrap())
    };
    helpers.iter().map(compute_term).collect()
}

fn derive_keys(shares: &[KeyShare], helpers: &[u8], session: &[u8; 32]) -> BTreeMap<u8, RepairKey> {
    let derive_key = |&helper: &u8| {
        let share = &shares[usize::from(helper) % shares.len()];
        (helper, round_trip(&dkg::derive_repair_key(share, session)))
    };
    helpers.iter().map(derive_key).collect()
}

#[test]
fn ceremony_shares_give_one_token_through_every_quorum() {
    let rng = &mut create_rng(1);
    let inputs: [&[u8]; 1] = [b"input"];
    for (aggregator_count, threshold) in [(3, 2), (4, 3), (5, 3), (7, 4)] {
        let (public_keys, shares) = dkg::run_local_ceremony(aggregator_count, rng).unwrap();
        assert_eq!(public_keys.threshold(), threshold);
        assert!(shares.iter().all(|share| share.matches(&public_keys)));
        let expected = CombinedKey::from_shares(&public_keys, &shares)
            .unwrap()
            .tokenize(&inputs);
        let client = Client::new(&public_keys);
        for quorum in list_subsets(aggregator_count, threshold) {
            assert_eq!(
                run_oprf(
                    &client,
                    &shares,
                    &quorum,
                    &inputs,
                    Verification::Checked,
                    rng
                )
                .unwrap(),
                expected
            );
        }
    }
}

#[test]
fn serialized_rounds_agree_on_keys_and_transcript() {
    let rng = &mut create_rng(2);
    let (secrets, round1_packages) = run_all_round1(rng);
    let (states, received) = run_all_round2(secrets, &round1_packages);
    let outputs: Vec<_> = states
        .iter()
        .zip(&received)
        .map(|(state, packages)| dkg::run_round3(state, &round1_packages, packages).unwrap())
        .collect();
    for output in &outputs {
        assert_eq!(output.public_keys, outputs[0].public_keys);
        assert_eq!(output.transcript_hash, outputs[0].transcript_hash);
        assert!(output.key_share.matches(&outputs[0].public_keys));
    }
    let mut other_view = round1_packages;
    other_view.insert(2, dkg::run_round1(2, 3, rng).unwrap().1);
    assert_ne!(
        dkg::compute_transcript_hash(&other_view).unwrap(),
        outputs[0].transcript_hash
    );
}

#[test]
fn round2_names_the_sender_of_a_missing_or_invalid_package() {
    let (secrets, mut packages) = run_all_round1(&mut create_rng(3));
    packages.remove(&2);
    assert_eq!(
        dkg::run_round2(secrets[0].clone(), &packages).err(),
        Some(DkgError::MissingPackage { aggregator: 2 })
    );
    packages.insert(2, packages[&1].clone());
    assert_eq!(
        dkg::run_round2(secrets[0].clone(), &packages).err(),
        Some(DkgError::InvalidPackage { aggregator: 2 })
    );
}

#[test]
fn round3_names_the_sender_of_an_invalid_package() {
    let rng = &mut create_rng(4);
    let (secrets, mut round1_packages) = run_all_round1(rng);
    let (states, received) = run_all_round2(secrets, &round1_packages);
    let mut misaddressed = received[0].clone();
    misaddressed.insert(1, received[2][&1].clone());
    let error = dkg::run_round3(&states[0], &round1_packages, &misaddressed).unwrap_err();
    assert_eq!(error, DkgError::InvalidPackage { aggregator: 1 });

    round1_packages.insert(0, dkg::run_round1(0, 3, rng).unwrap().1);
    let error = dkg::run_round3(&states[0], &round1_packages, &received[0]).unwrap_err();
    assert_eq!(error, DkgError::InvalidPackage { aggregator: 0 });
}

#[test]
fn invalid_committees_are_refused() {
    for (aggregator, aggregator_count) in [(0, 0), (0, 1), (5, 5), (0, 10)] {
        let error = dkg::run_round1(aggregator, aggregator_count, &mut create_rng(5)).err();
        assert_eq!(
            error,
            Some(DkgError::InvalidCommittee {
                aggregator,
                aggregator_count
            })
        );
    }
}

#[test]
fn any_three_helpers_repair_any_other_share() {
    let rng = &mut create_rng(6);
    let (public_keys, shares) = dkg::run_local_ceremony(5, rng).unwrap();
    for mut helpers in list_subsets(5, 3) {
        helpers.rotate_left(1);
        for target in (0..5).filter(|target| !helpers.contains(target)) {
            let terms = compute_terms(&public_keys, &shares, &helpers, target, rng);
            assert_eq!(
                dkg::recover_share(&terms, target, &public_keys).unwrap(),
                shares[usize::from(target)]
            );
        }
    }
}

#[test]
fn repair_refuses_incomplete_or_mixed_terms() {
    let rng = &mut create_rng(7);
    let (public_keys, shares) = dkg::run_local_ceremony(5, rng).unwrap();
    let mut terms = compute_terms(&public_keys, &shares, &[0, 1, 2], 4, rng);
    terms[2] = compute_terms(&public_keys, &shares, &[0, 1, 2], 4, rng).remove(2);
    for count in [0, 2, 3] {
        let result = dkg::recover_share(&terms[..count], 4, &public_keys);
        assert_eq!(result, Err(DkgError::ShareMismatch { aggregator: 4 }));
    }
}

#[test]
fn repair_refuses_invalid_helper_sets() {
    let rng = &mut create_rng(8);
    let (public_keys, shares) = dkg::run_local_ceremony(5, rng).unwrap();
    for helpers in [&[0, 1][..], &[0, 1, 1], &[1, 2, 3], &[0, 1, 4], &[0, 1, 5]] {
        let keys = derive_keys(&shares, helpers, &[0; 32]);
        let error = dkg::compute_repair_term(&shares[0], &public_keys, &keys, 4, &[0; 32]).err();
        assert_eq!(
            error,
            Some(DkgError::InvalidHelpers { threshold: 3 }),
            "helpers {helpers:?}"
        );
    }
}

#[test]
fn any_majority_of_the_largest_committee_repairs_a_share() {
    let rng = &mut create_rng(9);
    let (public_keys, shares) = dkg::run_local_ceremony(9, rng).unwrap();
    for (helpers, target) in [(&[0, 1, 2, 3, 4][..], 8), (&[1, 2, 3, 4, 5, 6, 7, 8], 0)] {
        let terms = compute_terms(&public_keys, &shares, helpers, target, rng);
        let share = dkg::recover_share(&terms, target, &public_keys).unwrap();
        assert_eq!(share, shares[usize::from(target)]);
    }
}

#[test]
fn repair_refuses_a_key_that_would_make_a_mask_public() {
    let (public_keys, shares) = dkg::run_local_ceremony(3, &mut create_rng(10)).unwrap();
    let mut keys = derive_keys(&shares, &[0, 1], &[0; 32]);
    let identity = serde_json::Value::from("00".repeat(32));
    keys.insert(1, serde_json::from_value(identity).unwrap());
    let error = dkg::compute_repair_term(&shares[0], &public_keys, &keys, 2, &[0; 32]).err();
    assert_eq!(error, Some(DkgError::InvalidPackage { aggregator: 1 }));
}
