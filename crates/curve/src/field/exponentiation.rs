//! Square roots and inverses.

use super::Field;
use super::constants::{ONE, SQRT_M1};
use crate::vector::Words;

/// Returns `bases^(2^squaring_count) * factors`.
fn square_and_multiply<F: Field, const N: usize>(
    bases: &[F; N],
    squaring_count: usize,
    factors: &[F; N],
) -> [F; N] {
    out_of_line!(F, {
        let mut powers = *bases;
        for _ in 0..squaring_count {
            for power in &mut powers {
                *power = power.square_unreduced().reduce_to_factor();
            }
        }
        for index in 0..N {
            powers[index] = powers[index].mul(&factors[index]);
        }
        powers
    })
}

/// Returns `bases^((p - 5) / 8)`. The exponent is 2^252 - 3.
fn compute_root_power<F: Field, const N: usize>(bases: &[F; N]) -> [F; N] {
    // `ones_n` has the exponent 2^n - 1.
    let ones_2 = square_and_multiply(bases, 1, bases);
    let ones_4 = square_and_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(&ones_4, 1, bases);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(&ones_10, 10, &ones_10);
    let ones_25 = square_and_multiply(&ones_20, 5, &ones_5);
    let ones_50 = square_and_multiply(&ones_25, 25, &ones_25);
    let ones_100 = square_and_multiply(&ones_50, 50, &ones_50);
    let ones_125 = square_and_multiply(&ones_100, 25, &ones_25);
    let ones_250 = square_and_multiply(&ones_125, 125, &ones_125);
    square_and_multiply(&ones_250, 2, bases)
}

/// `SQRT_RATIO_M1` (RFC 9496, section 4.2) of each numerator and denominator in `ratios`.
/// Returns the mask of the ratios that are squares, and the roots.
pub fn compute_square_roots<F: Field>(ratios: &[(F, F)]) -> Vec<(F::Words, F)> {
    out_of_line!(F, {
        let mut roots = Vec::with_capacity(ratios.len());
        let mut powers = Vec::with_capacity(ratios.len());
        for (u, v) in ratios {
            let v_squared = v.square();
            let u_v_cubed = u.mul(v).mul(&v_squared);
            roots.push((Words::splat(0), u_v_cubed));
            powers.push(u_v_cubed.mul(&v_squared.square()));
        }
        // One chain of squarings is limited by latency, so up to four are interleaved.
        let (quadruples, remainder) = powers.as_chunks_mut::<4>();
        for quadruple in quadruples {
            *quadruple = compute_root_power(quadruple);
        }
        let (pairs, remainder) = remainder.as_chunks_mut::<2>();
        for pair in pairs {
            *pair = compute_root_power(pair);
        }
        for power in remainder {
            [*power] = compute_root_power(&[*power]);
        }
        let sqrt_m1 = F::splat(SQRT_M1);
        for (index, (u, v)) in ratios.iter().enumerate() {
            let root = roots[index].1.mul(&powers[index]);
            let check = v.mul(&root.square());
            let is_flipped = check.add(u).is_zero();
            let is_rotated = is_flipped.or(check.add(&u.mul(&sqrt_m1)).is_zero());
            roots[index] = (
                check.is_equal(u).or(is_flipped),
                root.select(is_rotated, &root.mul(&sqrt_m1)).abs(),
            );
        }
        roots
    })
}

/// Inverts all of `values` with one exponentiation. A zero stays zero.
pub fn invert_all<F: Field>(values: &mut [F]) {
    out_of_line!(F, {
        let one = F::splat(ONE);
        let mut product = one;
        let mut prefixes = Vec::with_capacity(values.len());
        for value in values.iter() {
            let is_zero = value.is_zero();
            prefixes.push((product, is_zero));
            product = product.mul(&value.select(is_zero, &one));
        }
        // p - 2 = 8 (p - 5) / 8 + 3
        let cube = product.square().mul(&product);
        let [mut inverse] = square_and_multiply(&compute_root_power(&[product]), 3, &[cube]);
        for (value, (prefix, is_zero)) in values.iter_mut().zip(&prefixes).rev() {
            let factor = value.select(*is_zero, &one);
            *value = inverse.mul(prefix).select(*is_zero, value);
            inverse = inverse.mul(&factor);
        }
    })
}
