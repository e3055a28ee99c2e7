//! Every field against arbitrary-precision integers.

use num_bigint::BigUint;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::constants::ZERO;
use super::exponentiation::invert_all;
use super::{Field, Integer, encode_integer};
use crate::Backend;
use crate::backend::dispatch;
use crate::vector::Words;

fn compute_power_of_two(exponent: usize) -> BigUint {
    BigUint::from(1u8) << exponent
}

fn compute_modulus() -> BigUint {
    compute_power_of_two(255) - 19u8
}

/// Lists the integers around 0, p and 2^256, those around every power of two, and those whose limbs
/// are all at an extreme of the unsigned or the signed range.
fn list_edge_values() -> Vec<BigUint> {
    let mut values = Vec::new();
    for offset in 0..40u8 {
        values.extend([
            offset.into(),
            compute_modulus() - 20u8 + offset,
            compute_power_of_two(256) - 1u8 - offset,
        ]);
    }
    for power in (0..256).map(compute_power_of_two) {
        values.extend([&power - 1u8, power]);
    }
    for offsets in [
        &[0, 52, 104, 156, 208, 255][..],
        &[0, 43, 85, 128, 170, 213, 255],
    ] {
        let limb_count = offsets.len() - 1;
        for choices in 0..1 << (2 * limb_count) {
            let limbs = (0..limb_count).map(|index| {
                let [unit, next_unit] =
                    [index, index + 1].map(|index| compute_power_of_two(offsets[index]));
                match choices >> (2 * index) & 3 {
                    0 => BigUint::ZERO,
                    1 => next_unit / 2u8 - unit * 20u8,
                    2 => next_unit / 2u8 + unit,
                    _ => next_unit - unit,
                }
            });
            values.push(limbs.sum());
        }
    }
    values
}

fn load_values<F: Field>(values: &[BigUint]) -> F {
    F::gather(values, ZERO, |value| -> Integer {
        std::array::from_fn(|index| value.iter_u64_digits().nth(index).unwrap_or(0))
    })
}

fn read_lane<F: Field>(element: &F, lane: usize) -> BigUint {
    BigUint::from_bytes_le(&encode_integer(&element.to_integers()[lane]))
}

fn check_arithmetic<F: Field>(values: &[BigUint]) {
    let (modulus, rng) = (compute_modulus(), &mut StdRng::seed_from_u64(1));
    for chunk in values
        .chunks(F::Words::LANE_COUNT)
        .cycle()
        .take(8 * values.len() / F::Words::LANE_COUNT)
    {
        let others: Vec<_> = chunk
            .iter()
            .map(|_| values[rng.random_range(..values.len())].clone())
            .collect();
        let (left, right) = (load_values::<F>(chunk), load_values::<F>(&others));
        let tripled = left.add(&left).add(&left).reduce();
        let quadrupled = right.add(&right).add(&right).add(&right).reduce();
        for lane in 0..chunk.len() {
            let [a, b] =
                [&chunk[lane], &others[lane]].map(|value| value % compute_power_of_two(255));
            for (name, actual, expected) in [
                ("conversion", left, a.clone()),
                ("sum", left.add(&right), &a + &b),
                ("difference", left.sub(&right), &a + &modulus * 2u8 - &b),
                ("product", left.mul(&right), &a * &b),
                ("square", left.square(), &a * &a),
                ("doubled square", left.square_and_double(), &a * &a * 2u8),
                ("largest product", tripled.mul(&quadrupled), &a * &b * 12u8),
                ("largest square", tripled.square(), &a * &a * 9u8),
            ] {
                assert_eq!(
                    read_lane(&actual, lane),
                    expected % &modulus,
                    "{name} of {a:x} and {b:x}"
                );
            }
        }
    }
}

#[test]
fn arithmetic_on_edge_values_matches_big_integers() {
    let values = list_edge_values();
    for backend in Backend::list_supported() {
        dispatch!(backend, check_arithmetic(&values));
    }
}

fn check_inversion<F: Field>() {
    let modulus = compute_modulus();
    let values = [
        2u8.into(),
        BigUint::ZERO,
        &modulus - 1u8,
        modulus.clone(),
        7u8.into(),
    ];
    let mut elements: Vec<F> = values.chunks(1).map(load_values).collect();
    invert_all(&mut elements);
    for (value, inverse) in values.iter().zip(&elements) {
        assert_eq!(
            read_lane(inverse, 0),
            value.modpow(&(&modulus - 2u8), &modulus)
        );
    }
}

#[test]
fn zero_does_not_affect_other_inverses() {
    for backend in Backend::list_supported() {
        dispatch!(backend, check_inversion());
    }
}
