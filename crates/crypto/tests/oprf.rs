//! The threshold OPRF against RFC 9497, the `voprf` crate and faulty servers.

mod common;

use common::{
    add_point, borrow_partials, create_rng, decode_element, decode_hex, encode_element,
    evaluate_at, list_subsets, run_oprf,
};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use nilhaven_crypto::oprf::{
    Client, CombinedKey, CompressedPoint, Element, KeyShare, OprfError, PublicKeys, Verification,
};
use nilhaven_crypto::{MAX_AGGREGATORS, Token, get_threshold};
use rand::RngExt;
use rand::rngs::StdRng;
use voprf::{OprfServer, Ristretto255};

/// RFC 9497, appendix A.1.1.
const RFC_KEY: &str = "5ebcea5ee37023ccb9fc2d2019f9d7737be85591ae8652ffa9ef0f4d37063b0e";
const RFC_INPUTS: [&[u8]; 2] = [&[0], &[0x5a; 17]];
const RFC_BLINDED_ELEMENTS: [&str; 2] = [
    "609a0ae68c15a3cf6903766461307e5c8bb2f95e7e6550e1ffa2dc99e412803c",
    "da27ef466870f5f15296299850aa088629945a17d1f5b7f5ff043f76b3c06418",
];
const RFC_EVALUATED_ELEMENTS: [&str; 2] = [
    "7ec6578ae5120958eb2db1745758ff379e77cb64fe77b0b2d8cc917ea0869c7e",
    "b4cbf5a4f1eeda5a63ce7b77c7d23f461db3fcab0dd28e4e17cecb5c90d02c25",
];
const RFC_OUTPUT_PREFIXES: [&str; 2] = [
    "527759c3d9366f277d8c6020418d96bb",
    "f4a74c9c592497375e796aa837e907b1",
];

const VERIFICATIONS: [Verification; 2] = [Verification::Unchecked, Verification::Checked];
const INPUTS: [&[u8]; 3] = [b"first", b"second", b"third"];

fn generate_scalar(rng: &mut StdRng) -> Scalar {
    Scalar::from_bytes_mod_order(rng.random())
}

fn multiply_generator(scalar: &Scalar) -> CompressedPoint {
    RistrettoPoint::mul_base(scalar).compress().to_bytes()
}

fn decompress_hex(text: &str) -> RistrettoPoint {
    CompressedRistretto(decode_hex(text)).decompress().unwrap()
}

/// Shamir-shares `key` with a majority threshold.
fn split_key(key: Scalar, aggregator_count: u8, rng: &mut StdRng) -> (PublicKeys, Vec<KeyShare>) {
    let threshold = get_threshold(aggregator_count);
    let coefficients: Vec<Scalar> = (1..threshold)
        .map(|_| generate_scalar(rng))
        .chain([key])
        .collect();
    let scalars: Vec<Scalar> = (1..=aggregator_count)
        .map(|point| {
            coefficients.iter().fold(Scalar::ZERO, |sum, coefficient| {
                sum * Scalar::from(point) + coefficient
            })
        })
        .collect();
    let verification_shares: Vec<CompressedPoint> =
        scalars.iter().map(multiply_generator).collect();
    let shares = (0..).zip(&scalars).map(|(index, scalar)| {
        KeyShare::from_bytes(index, aggregator_count, scalar.to_bytes()).unwrap()
    });
    (
        PublicKeys::new(threshold, multiply_generator(&key), &verification_shares).unwrap(),
        shares.collect(),
    )
}

fn create_committee(rng: &mut StdRng) -> (Client, Vec<KeyShare>) {
    let (public_keys, shares) = split_key(generate_scalar(rng), 5, rng);
    (Client::new(&public_keys), shares)
}

fn generate_wrong_share(aggregator: u8, rng: &mut StdRng) -> KeyShare {
    KeyShare::from_bytes(aggregator, 5, generate_scalar(rng).to_bytes()).unwrap()
}

/// No point at all, the identity, a point at infinity, and a point that is not on the curve.
fn list_invalid_elements() -> [Element; 4] {
    [[0u8, 0, 0], [0, 1, 1], [1, 0, 0], [2, 3, 1]]
        .map(|element| element.map(|value| Scalar::from(value).to_bytes()))
}

#[test]
fn rfc_outputs_match_through_every_quorum_of_every_committee_size() {
    let rng = &mut create_rng(1);
    let key = Scalar::from_canonical_bytes(decode_hex(RFC_KEY)).unwrap();
    let expected = RFC_OUTPUT_PREFIXES.map(|prefix| Token(decode_hex(prefix)));
    for aggregator_count in 1..=MAX_AGGREGATORS {
        let (public_keys, shares) = split_key(key, aggregator_count, rng);
        let client = Client::new(&public_keys);
        for mut quorum in list_subsets(aggregator_count, public_keys.threshold()) {
            for verification in VERIFICATIONS {
                let tokens = run_oprf(&client, &shares, &quorum, &RFC_INPUTS, verification, rng);
                assert_eq!(
                    tokens.unwrap(),
                    expected,
                    "quorum {quorum:?} of {aggregator_count}"
                );
                quorum.reverse();
            }
        }
        let combined_key = CombinedKey::from_shares(&public_keys, &shares).unwrap();
        assert_eq!(combined_key.tokenize(&RFC_INPUTS), expected);
    }
}

#[test]
fn evaluation_matches_the_rfc_elements() {
    let share = KeyShare::from_bytes(0, 1, decode_hex(RFC_KEY)).unwrap();
    let evaluated = share
        .evaluate(&RFC_BLINDED_ELEMENTS.map(|text| encode_element(&decompress_hex(text))))
        .unwrap();
    // The only server of a committee of 1 evaluates with half of the key, once the result is transferred.
    let unscaled = evaluated
        .iter()
        .map(|element| decode_element(element) * Scalar::from(2 * nilhaven_curve::TRANSFER_FACTOR));
    assert_eq!(
        unscaled.collect::<Vec<_>>(),
        RFC_EVALUATED_ELEMENTS.map(decompress_hex)
    );
}

#[test]
fn random_inputs_agree_with_the_voprf_crate() {
    let rng = &mut create_rng(2);
    for input_count in (0..20).chain([63, 64, 65, 300]) {
        let key = generate_scalar(rng);
        let (public_keys, shares) = split_key(key, 5, rng);
        let reference = OprfServer::<Ristretto255>::new_with_key(key.as_bytes()).unwrap();
        let inputs: Vec<Vec<u8>> = (0..input_count)
            .map(|_| {
                (0..rng.random_range(0..300))
                    .map(|_| rng.random())
                    .collect()
            })
            .collect();
        let inputs: Vec<&[u8]> = inputs.iter().map(Vec::as_slice).collect();
        let expected: Vec<Token> = inputs
            .iter()
            .map(|input| Token(reference.evaluate(input).unwrap()[..16].try_into().unwrap()))
            .collect();
        let client = Client::new(&public_keys);
        let quorum = &list_subsets(5, 3)[input_count % 10];
        for verification in VERIFICATIONS {
            assert_eq!(
                run_oprf(&client, &shares, quorum, &inputs, verification, rng).unwrap(),
                expected
            );
        }
        assert_eq!(
            CombinedKey::from_shares(&public_keys, &shares)
                .unwrap()
                .tokenize(&inputs),
            expected
        );
    }
}

#[test]
fn equal_inputs_are_blinded_to_distinct_elements() {
    let rng = &mut create_rng(3);
    let (client, _) = create_committee(rng);
    let inputs: [&[u8]; 4] = [b"same"; 4];
    let elements: std::collections::BTreeSet<Element> = (0..2)
        .flat_map(|_| client.blind(&inputs, Verification::Unchecked, rng).1)
        .collect();
    assert_eq!(elements.len(), 8);
}

#[test]
fn checked_request_names_a_wrong_share_and_succeeds_without_it() {
    let rng = &mut create_rng(4);
    let (client, correct_shares) = create_committee(rng);
    let expected = run_oprf(
        &client,
        &correct_shares,
        &[0, 1, 2],
        &INPUTS,
        Verification::Checked,
        rng,
    )
    .unwrap();
    for faulty in 0..5 {
        let mut shares = correct_shares.clone();
        shares[usize::from(faulty)] = generate_wrong_share(faulty, rng);
        let (blinds, elements) = client.blind(&INPUTS, Verification::Checked, rng);
        for quorum in list_subsets(5, 3) {
            let evaluations = evaluate_at(&shares, &quorum, &elements);
            let result = client.finalize(&blinds, &INPUTS, &borrow_partials(&evaluations));
            if quorum.contains(&faulty) {
                assert_eq!(result, Err(OprfError::WrongKeyShare { aggregator: faulty }));
                assert_eq!(result.unwrap_err().faulty_aggregator(), Some(faulty));
            } else {
                assert_eq!(result.unwrap(), expected);
            }
        }
    }
}

#[test]
fn checked_request_detects_one_wrong_element_at_any_index() {
    let rng = &mut create_rng(5);
    let (client, shares) = create_committee(rng);
    let (blinds, elements) = client.blind(&INPUTS, Verification::Checked, rng);
    assert_eq!(elements.len(), INPUTS.len() + 1);
    for index in 0..elements.len() {
        let mut evaluations = evaluate_at(&shares, &[0, 2, 4], &elements);
        add_point(
            &mut evaluations[1].1[index],
            RistrettoPoint::mul_base(&Scalar::ONE),
        );
        let result = client.finalize(&blinds, &INPUTS, &borrow_partials(&evaluations));
        assert_eq!(
            result,
            Err(OprfError::WrongKeyShare { aggregator: 2 }),
            "index {index}"
        );
    }
}

#[test]
fn checked_request_detects_errors_that_sum_to_zero_and_reordered_elements() {
    let rng = &mut create_rng(6);
    let (client, shares) = create_committee(rng);
    let (blinds, elements) = client.blind(&INPUTS, Verification::Checked, rng);
    let mut cancelling = evaluate_at(&shares, &[1, 2, 3], &elements);
    let mut reordered = cancelling.clone();
    let error_point = RistrettoPoint::mul_base(&generate_scalar(rng));
    add_point(&mut cancelling[2].1[0], error_point);
    add_point(&mut cancelling[2].1[1], -error_point);
    reordered[2].1.swap(0, 1);
    for evaluations in [cancelling, reordered] {
        let result = client.finalize(&blinds, &INPUTS, &borrow_partials(&evaluations));
        assert_eq!(result, Err(OprfError::WrongKeyShare { aggregator: 3 }));
    }
}

#[test]
fn evaluations_that_combine_to_the_identity_do_not_affect_other_tokens() {
    let rng = &mut create_rng(13);
    let (client, shares) = create_committee(rng);
    let (blinds, elements) = client.blind(&INPUTS, Verification::Unchecked, rng);
    let mut evaluations = evaluate_at(&shares, &[0, 1, 2], &elements);
    let expected = client
        .finalize(&blinds, &INPUTS, &borrow_partials(&evaluations))
        .unwrap();
    for (scalar, (_, evaluated)) in [1u8, 2, 3].into_iter().zip(&mut evaluations) {
        evaluated[1] = encode_element(&RistrettoPoint::mul_base(&Scalar::from(scalar)));
    }
    let tokens = client
        .finalize(&blinds, &INPUTS, &borrow_partials(&evaluations))
        .unwrap();
    assert_eq!([tokens[0], tokens[2]], [expected[0], expected[2]]);
    assert_ne!(tokens[1], expected[1]);
}

#[test]
fn canary_accepts_only_the_named_aggregators_share() {
    let rng = &mut create_rng(7);
    let (client, shares) = create_committee(rng);
    let (canary, element) = client.create_canary(rng);
    for share in &shares {
        let evaluation = share.evaluate(&[element]).unwrap()[0];
        for aggregator in 0..=5 {
            assert_eq!(
                client.verify_canary(&canary, aggregator, &evaluation),
                aggregator == share.aggregator()
            );
        }
    }
    let wrong_share = generate_wrong_share(1, rng);
    assert!(!wrong_share.matches(client.public_keys()));
    assert!(!client.verify_canary(&canary, 1, &wrong_share.evaluate(&[element]).unwrap()[0]));
    assert!(
        list_invalid_elements()
            .iter()
            .all(|invalid| !client.verify_canary(&canary, 1, invalid))
    );
}

#[test]
fn server_refuses_invalid_elements_at_any_index() {
    let rng = &mut create_rng(8);
    let (client, shares) = create_committee(rng);
    let (_, valid_elements) = client.blind(&[&b"input"[..]; 11], Verification::Unchecked, rng);
    for invalid in list_invalid_elements() {
        for index in 0..valid_elements.len() {
            let mut elements = valid_elements.clone();
            elements[index] = invalid;
            assert_eq!(
                shares[0].evaluate(&elements),
                Err(OprfError::InvalidBlindedElement { index })
            );
        }
    }
}

#[test]
fn client_names_the_server_of_a_malformed_evaluation() {
    let rng = &mut create_rng(9);
    let (client, shares) = create_committee(rng);
    for verification in VERIFICATIONS {
        let (blinds, elements) = client.blind(&INPUTS, verification, rng);
        let mut evaluations = evaluate_at(&shares, &[4, 3, 0], &elements);
        let valid = evaluations[1].1.clone();
        let with_invalid_element =
            list_invalid_elements().map(|invalid| [&valid[1..], &[invalid]].concat());
        for malformed in with_invalid_element
            .into_iter()
            .chain([valid[1..].to_vec(), valid.repeat(2)])
        {
            evaluations[1].1 = malformed;
            let result = client.finalize(&blinds, &INPUTS, &borrow_partials(&evaluations));
            assert_eq!(
                result,
                Err(OprfError::MalformedEvaluation { aggregator: 3 })
            );
        }
    }
}

#[test]
fn caller_errors_name_no_faulty_aggregator() {
    let rng = &mut create_rng(10);
    let (client, shares) = create_committee(rng);
    let (blinds, elements) = client.blind(&INPUTS, Verification::Unchecked, rng);
    let evaluated = shares[0].evaluate(&elements).unwrap();
    let cases: [(&[u8], usize, OprfError); 4] = [
        (
            &[0, 1],
            3,
            OprfError::BelowThreshold {
                count: 2,
                threshold: 3,
            },
        ),
        (
            &[0, 1, 0],
            3,
            OprfError::InvalidAggregator { aggregator: 0 },
        ),
        (
            &[0, 1, 5],
            3,
            OprfError::InvalidAggregator { aggregator: 5 },
        ),
        (
            &[0, 1, 2],
            2,
            OprfError::InputCountMismatch {
                expected: 3,
                actual: 2,
            },
        ),
    ];
    for (quorum, input_count, expected) in cases {
        let partials: Vec<_> = quorum
            .iter()
            .map(|&aggregator| (aggregator, evaluated.as_slice()))
            .collect();
        assert_eq!(
            client.finalize(&blinds, &INPUTS[..input_count], &partials),
            Err(expected)
        );
        assert_eq!(expected.faulty_aggregator(), None);
    }
}

#[test]
fn inconsistent_public_keys_are_refused() {
    let rng = &mut create_rng(11);
    let (public_keys, _) = split_key(generate_scalar(rng), 5, rng);
    let group_key = *public_keys.group_key();
    let shares: Vec<CompressedPoint> = (0..5)
        .map(|index| *public_keys.get_verification_share(index).unwrap())
        .collect();
    let unrelated = multiply_generator(&generate_scalar(rng));
    for index in 0..5 {
        let mut modified = shares.clone();
        modified[index] = unrelated;
        assert_eq!(
            PublicKeys::new(3, group_key, &modified),
            Err(OprfError::InvalidPublicKeys)
        );
    }
    for (threshold, key) in [
        (0, group_key),
        (2, group_key),
        (6, group_key),
        (3, unrelated),
        (3, [0; 32]),
    ] {
        assert_eq!(
            PublicKeys::new(threshold, key, &shares),
            Err(OprfError::InvalidPublicKeys)
        );
    }
}

#[test]
fn invalid_key_shares_are_refused() {
    for (aggregator, bytes) in [(0, [0; 32]), (0, [0xff; 32]), (5, [1; 32])] {
        assert_eq!(
            KeyShare::from_bytes(aggregator, 5, bytes),
            Err(OprfError::InvalidKeyShare)
        );
    }
    let rng = &mut create_rng(12);
    let (client, mut shares) = create_committee(rng);
    shares[2] = generate_wrong_share(2, rng);
    let error = CombinedKey::from_shares(client.public_keys(), &shares).unwrap_err();
    assert_eq!(error, OprfError::WrongKeyShare { aggregator: 2 });
}
