//! A proof by interval arithmetic that no limb overflows and no floating-point operation loses a bit.
//!
//! The real field and group code runs on vectors that hold bounds instead of values, and every load
//! yields all possible words. No formula branches on its data, so one run covers all inputs. Carries
//! are widened to fixed bounds, so a reduced product's bounds do not depend on a batch's length.

mod interpreter;

use std::sync::LazyLock;

use curve25519_dalek::Scalar;

use self::interpreter::Program;
use super::{Floats, IfmaWords, MAX_LANE_COUNT, Words};
use crate::field::Field;
use crate::field::fma::FmaField;
use crate::field::ifma::IfmaField;
use crate::{edwards, fixed_base, ristretto, uncompressed, variable_base};

#[derive(Clone, Copy, Debug)]
struct WordBounds {
    min: u64,
    max: u64,
    /// Whether the bounds are those of the low 52 bits only, so that the word is valid only as a factor.
    has_ignored_bits: bool,
}

const ANY_WORD: WordBounds = WordBounds::from_max(u64::MAX);

impl WordBounds {
    const fn from_max(max: u64) -> Self {
        Self::from_range(0, max)
    }

    const fn from_range(min: u64, max: u64) -> Self {
        Self {
            min,
            max,
            has_ignored_bits: false,
        }
    }

    fn assert_all_bits_valid(self, other: Self) {
        assert!(
            !self.has_ignored_bits && !other.has_ignored_bits,
            "a term has ignored bits"
        );
    }

    fn compute_max_product(self, other: Self) -> u128 {
        assert!(
            self.max.max(other.max) < 1 << 52,
            "a factor exceeds 52 bits"
        );
        u128::from(self.max) * u128::from(other.max)
    }
}

impl Words for WordBounds {
    const LANE_COUNT: usize = 2;

    fn call<T, R>(left: &T, right: &T, function: impl FnOnce(&T, &T) -> R) -> R {
        function(left, right)
    }

    fn splat(value: u64) -> Self {
        Self::from_range(value, value)
    }

    fn load(_: &[u64; MAX_LANE_COUNT]) -> Self {
        ANY_WORD
    }

    fn store(self) -> [u64; MAX_LANE_COUNT] {
        [self.max; MAX_LANE_COUNT]
    }

    fn add(self, other: Self) -> Self {
        self.assert_all_bits_valid(other);
        let max = self
            .max
            .checked_add(other.max)
            .expect("a sum exceeds 64 bits");
        Self::from_range(self.min + other.min, max)
    }

    fn sub(self, other: Self) -> Self {
        self.assert_all_bits_valid(other);
        let min = self
            .min
            .checked_sub(other.max)
            .expect("a difference is negative");
        Self::from_range(min, self.max - other.min)
    }

    fn and(self, other: Self) -> Self {
        Self::from_max(self.max.min(other.max))
    }

    fn or(self, _: Self) -> Self {
        ANY_WORD
    }

    fn xor(self, _: Self) -> Self {
        ANY_WORD
    }

    fn shl(self, bit_count: usize) -> Self {
        Self::from_max(self.max.saturating_mul(1 << bit_count))
    }

    fn shr(self, bit_count: usize) -> Self {
        self.assert_all_bits_valid(self);
        Self::from_max(u64::MAX >> bit_count)
    }

    fn compare_equal(self, _: Self) -> Self {
        ANY_WORD
    }

    fn select(self, _: Self, other: Self) -> Self {
        Self {
            min: self.min.min(other.min),
            max: self.max.max(other.max),
            has_ignored_bits: self.has_ignored_bits || other.has_ignored_bits,
        }
    }

    fn look_up(_: &[u64; 16], _: Self) -> Self {
        ANY_WORD
    }
}

impl IfmaWords for WordBounds {
    fn add_low_product(self, left: Self, right: Self) -> Self {
        self.add(Self::from_max(
            left.compute_max_product(right).min((1 << 52) - 1) as u64,
        ))
    }

    fn add_high_product(self, left: Self, right: Self) -> Self {
        self.add(Self::from_max(
            (left.compute_max_product(right) >> 52) as u64,
        ))
    }

    fn add_product(self, left: Self, right: Self) -> Self {
        assert!(
            left.compute_max_product(right) < 1 << 52,
            "a product exceeds 52 bits"
        );
        self.add_low_product(left, right)
    }

    fn ignore_high_bits(self) -> Self {
        Self {
            has_ignored_bits: true,
            ..Self::from_max((1 << 52) - 1)
        }
    }
}

/// The multiples of `unit`, a power of two, from `min` to `max`.
#[derive(Clone, Copy, Debug)]
struct FloatBounds {
    min: f64,
    max: f64,
    unit: f64,
}

const MAX_CARRY: f64 = 4096.0;

impl FloatBounds {
    /// Asserts that every value is representable, so the operation that gave it was exact.
    fn from_exact(min: f64, max: f64, unit: f64) -> Self {
        assert!(
            max.max(-min) < unit * 2f64.powi(53),
            "{min}..{max} in units of {unit} is inexact"
        );
        assert!(unit.is_normal(), "subnormal numbers take variable time");
        Self { min, max, unit }
    }

    /// Asserts that all values have one exponent, so they are rounded to the same unit.
    fn from_rounded(min: f64, max: f64) -> Self {
        assert!(
            min > 0.0 && min.to_bits() >> 52 == max.to_bits() >> 52,
            "{min}..{max} spans two exponents"
        );
        Self::from_exact(min, max, min.next_up() - min)
    }

    /// Returns the extremes of `self * factor + addend`. Rounding is monotonic, so they bound the
    /// rounded results.
    fn compute_extremes(self, factor: Self, addend: Self) -> (f64, f64) {
        let corners = [self.min, self.max].map(|left| [(left, factor.min), (left, factor.max)]);
        let compute_results = |addend| {
            corners
                .as_flattened()
                .iter()
                .map(move |(left, right)| left.mul_add(*right, addend))
        };
        (
            compute_results(addend.min).fold(f64::MAX, f64::min),
            compute_results(addend.max).fold(f64::MIN, f64::max),
        )
    }

    /// Returns `self + left * right` rounded, and its rounding error, after asserting that `self` and
    /// the sum have the same exponent and that the error fits 53 bits.
    fn add_product_with_error(self, left: Self, right: Self) -> (Self, Self) {
        let (min, max) = left.compute_extremes(right, self);
        let sum = Self::from_rounded(min.min(self.min), max.max(self.max));
        let error_unit = sum.unit.min(left.unit * right.unit);
        (
            sum,
            Self::from_exact(-sum.unit / 2.0, sum.unit / 2.0, error_unit),
        )
    }
}

impl Floats for FloatBounds {
    type Words = WordBounds;

    fn splat(value: f64) -> Self {
        let lowest_bit = (value.to_bits() | 1 << 52).trailing_zeros() as i32;
        let exponent = (value.to_bits() >> 52 & 0x7ff) as i32 - 1075 + lowest_bit;
        let unit = 2f64.powi(if value == 0.0 { 100 } else { exponent });
        Self::from_exact(value, value, unit)
    }

    fn from_bits(bits: WordBounds) -> Self {
        Self::from_rounded(f64::from_bits(bits.min), f64::from_bits(bits.max))
    }

    fn to_bits(self) -> WordBounds {
        let Self { min, max, .. } = Self::from_rounded(self.min, self.max);
        WordBounds::from_range(min.to_bits(), max.to_bits())
    }

    fn add(self, other: Self) -> Self {
        other.mul_add(Self::splat(1.0), self)
    }

    fn sub(self, other: Self) -> Self {
        other.mul_add(Self::splat(-1.0), self)
    }

    fn mul_add(self, factor: Self, addend: Self) -> Self {
        let (min, max) = self.compute_extremes(factor, addend);
        Self::from_exact(min, max, addend.unit.min(self.unit * factor.unit))
    }

    fn select(self, _: WordBounds, other: Self) -> Self {
        Self::from_exact(
            self.min.min(other.min),
            self.max.max(other.max),
            self.unit.min(other.unit),
        )
    }

    fn split_integer(self) -> (Self, Self) {
        assert!(
            self.max.max(-self.min) <= MAX_CARRY,
            "{self:?} exceeds MAX_CARRY"
        );
        (
            Self::from_exact(-MAX_CARRY, MAX_CARRY, 1.0),
            Self::from_exact(-0.5, 0.5, self.unit),
        )
    }

    fn multiply_limbs(left: &[Self; 6], right: &[Self; 6]) -> [Self; 6] {
        static PROGRAM: LazyLock<Program> =
            LazyLock::new(|| Program::parse(assemble_multiplication!()));
        PROGRAM.run(&[left, right])
    }

    fn square_limbs(limbs: &[Self; 6]) -> [Self; 6] {
        static PROGRAM: LazyLock<Program> = LazyLock::new(|| Program::parse(assemble_squaring!()));
        PROGRAM.run(&[limbs])
    }

    fn square_and_double_limbs(limbs: &[Self; 6]) -> [Self; 6] {
        static PROGRAM: LazyLock<Program> =
            LazyLock::new(|| Program::parse(assemble_squaring!(doubled)));
        PROGRAM.run(&[limbs])
    }
}

fn run_every_operation<F: Field>() {
    let points = ristretto::derive_points::<F>(&[[0; 64]; 5]);
    ristretto::decompress_point::<F>(&[0; 32]);
    ristretto::compress_doubled::<F>(&points);
    ristretto::are_equal::<F>(&points[0], &points[1]);
    uncompressed::decode_points::<F>(&uncompressed::encode_points::<F>(&points, &[[0; 32]; 5]));
    edwards::add_points::<F>(&points, &points);
    variable_base::multiply_points::<F>(&points[..1], &Scalar::ONE);
    variable_base::compute_weighted_sum::<F>(&points.repeat(2), &[0; 10]);
    // These digits put additions and doublings in every order.
    variable_base::combine_rows::<F>(&[(73, &points), (-72, &points)]);
    fixed_base::multiply_base::<F>(&fixed_base::create_table::<F>(&points[0]), &[Scalar::ONE]);
}

#[test]
fn integer_limbs_never_overflow() {
    run_every_operation::<IfmaField<WordBounds>>();
}

#[test]
fn floating_point_limbs_stay_exact() {
    run_every_operation::<FmaField<FloatBounds>>();
}

#[test]
#[should_panic(expected = "a factor exceeds 52 bits")]
fn missing_reduction_is_detected() {
    IfmaField::from_words([ANY_WORD; 4])
        .square_unreduced()
        .square();
}

#[test]
#[should_panic(expected = "a term has ignored bits")]
fn factor_used_as_a_term_is_detected() {
    let value = IfmaField::from_words([ANY_WORD; 4]);
    value.add(&value.reduce_to_factor());
}

/// A doubling multiplies two sums of 3 terms.
#[test]
#[should_panic(expected = "is inexact")]
fn product_of_two_sums_of_four_terms_is_detected() {
    let value = FmaField::<FloatBounds>::from_words([ANY_WORD; 4]);
    let sum = value.add(&value).add(&value).add(&value);
    sum.mul(&sum);
}

#[test]
#[should_panic(expected = "spans two exponents")]
fn column_that_leaves_the_range_of_its_bias_is_detected() {
    let value = FmaField::<FloatBounds>::from_words([ANY_WORD; 4]);
    let sum = value.add(&value).add(&value).add(&value);
    sum.square();
}
