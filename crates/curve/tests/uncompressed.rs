//! The four guards of the uncompressed encoding, checked with arbitrary-precision integers.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use curve25519_dalek::constants::{EIGHT_TORSION, RISTRETTO_BASEPOINT_POINT};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use nilhaven_curve::{Backend, TRANSFER_FACTOR, UncompressedPoint};
use num_bigint::BigUint;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

static MODULUS: LazyLock<BigUint> = LazyLock::new(|| (BigUint::from(1u8) << 255) - 19u8);

fn compute_quotient(numerator: BigUint, denominator: &BigUint) -> BigUint {
    numerator * denominator.modinv(&MODULUS).unwrap() % &*MODULUS
}

fn encode_integer(value: BigUint) -> [u8; 32] {
    let mut bytes = value.to_bytes_le();
    bytes.resize(32, 0);
    bytes.try_into().unwrap()
}

/// Returns the affine coordinates of `point`, by the decoding of RFC 8032, section 5.1.3.
fn encode_edwards(point: &EdwardsPoint) -> UncompressedPoint {
    let modulus = &*MODULUS;
    let mut y = BigUint::from_bytes_le(point.compress().as_bytes());
    let is_x_odd = y.bit(255);
    y.set_bit(255, false);
    let d = compute_quotient(modulus - 121_665u32, &121_666u32.into());
    let x_squared = compute_quotient(&y * &y + modulus - 1u8, &(d * &y * &y + 1u8));
    let mut x = x_squared.modpow(&((modulus + 3u8) / 8u8), modulus);
    if &x * &x % modulus != x_squared {
        x = x * BigUint::from(2u8).modpow(&(modulus / 4u8), modulus) % modulus;
    }
    if x.bit(0) != is_x_odd {
        x = modulus - x;
    }
    let encoding = [x, y, 1u8.into()].map(encode_integer);
    assert_eq!(decode_edwards(&encoding), *point);
    encoding
}

fn decode_edwards(encoding: &UncompressedPoint) -> EdwardsPoint {
    let [x, y, z] = encoding.map(|bytes| BigUint::from_bytes_le(&bytes));
    let mut compressed = compute_quotient(y, &z);
    compressed.set_bit(255, compute_quotient(x, &z).bit(0));
    CompressedEdwardsY(encode_integer(compressed))
        .decompress()
        .unwrap()
}

#[test]
fn invalid_encoding_is_refused_in_any_lane_without_affecting_the_others() {
    let valid = encode_edwards(&EdwardsPoint::mul_base(&Scalar::ONE));
    let mut invalid_encodings: Vec<_> = EIGHT_TORSION.iter().map(encode_edwards).collect();
    // With Z = 0, these satisfy the projective curve equation.
    for zero in [[0; 32], encode_integer(MODULUS.clone())] {
        invalid_encodings.extend([[zero; 3], [valid[0], zero, zero], [zero, valid[1], zero]]);
    }
    for bit in (0..3 * 256).filter(|bit| bit % 256 != 255) {
        let mut modified = valid;
        modified.as_flattened_mut()[bit / 8] ^= 1 << (bit % 8);
        invalid_encodings.push(modified);
    }
    for backend in Backend::list_supported() {
        let expected = backend.import_point(&(RISTRETTO_BASEPOINT_POINT * Scalar::from(8u8)));
        for (index, invalid) in invalid_encodings.iter().enumerate() {
            let mut encodings = [valid; 9];
            encodings[index % 9] = *invalid;
            let mut points = backend.decode_points(&encodings);
            assert!(
                points.remove(index % 9).is_none(),
                "{backend:?}, encoding {index}"
            );
            assert!(
                points
                    .iter()
                    .all(|point| backend.are_equal(&point.unwrap(), &expected))
            );
        }
    }
}

#[test]
fn small_order_component_does_not_reach_a_product() {
    let point = EdwardsPoint::mul_base(&Scalar::from(5u8));
    let encodings = EIGHT_TORSION.map(|torsion| encode_edwards(&(point + torsion)));
    for backend in Backend::list_supported() {
        let points: Vec<_> = backend
            .decode_points(&encodings)
            .into_iter()
            .map(Option::unwrap)
            .collect();
        assert!(
            points
                .iter()
                .all(|point| backend.are_equal(point, &points[0]))
        );
        for scalar in (1..=8u8).map(Scalar::from) {
            let products = backend.multiply_points(&points, &scalar);
            for encoding in backend.encode_points(&products, &mut |bytes| bytes.fill(1)) {
                assert_eq!(
                    decode_edwards(&encoding),
                    point * scalar * Scalar::from(TRANSFER_FACTOR)
                );
            }
        }
    }
}

#[test]
fn encodings_of_hashed_inputs_have_prime_order() {
    let rng = &mut StdRng::seed_from_u64(1);
    for backend in Backend::list_supported() {
        let points = backend.derive_points(&rng.random::<[[u8; 64]; 64]>());
        for encoding in backend.encode_points(&points, &mut |bytes| rng.fill(bytes)) {
            assert!(decode_edwards(&encoding).is_torsion_free());
        }
    }
}

#[test]
fn each_encoding_of_one_point_has_its_own_scale() {
    let rng = &mut StdRng::seed_from_u64(2);
    for backend in Backend::list_supported() {
        let points = backend.derive_points(&[[1; 64]; 20]);
        let encodings = backend.encode_points(&points, &mut |bytes| rng.fill(bytes));
        assert_eq!(
            BTreeSet::from_iter(encodings.as_flattened()).len(),
            3 * points.len()
        );
        assert!(
            encodings
                .iter()
                .all(|encoding| decode_edwards(encoding) == decode_edwards(&encodings[0]))
        );
    }
}
