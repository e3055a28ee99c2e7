//! Lagrange interpolation at 0 with small integer coefficients, which are public.

use curve25519_dalek::traits::Identity;
use curve25519_dalek::{RistrettoPoint, Scalar};

/// Returns (n - 1)!, a multiple of the denominator of every Lagrange coefficient over points in 1..=n.
pub(super) fn compute_common_denominator(aggregator_count: u8) -> u64 {
    (1..u64::from(aggregator_count)).product()
}

/// Returns the factor by which a server scales its share: 1 / 4D in the module documentation.
pub(super) fn compute_evaluation_scale(aggregator_count: u8) -> Scalar {
    Scalar::from(4 * compute_common_denominator(aggregator_count)).invert()
}

/// The Lagrange coefficients of a quorum, multiplied by the common denominator.
pub(super) struct Interpolator {
    coefficients: Vec<Coefficient>,
    bit_count: u32,
}

/// The integer `positive_bits - negative_bits`, in non-adjacent form.
struct Coefficient {
    positive_bits: u64,
    negative_bits: u64,
}

impl Coefficient {
    fn new(value: i64) -> Self {
        // The digits of the non-adjacent form are the bitwise differences of 3x and x, shifted by one.
        let (single, triple) = (value.unsigned_abs(), 3 * value.unsigned_abs());
        let (added, subtracted) = ((triple & !single) >> 1, (single & !triple) >> 1);
        let (positive_bits, negative_bits) = if value < 0 {
            (subtracted, added)
        } else {
            (added, subtracted)
        };
        Self {
            positive_bits,
            negative_bits,
        }
    }
}

impl Interpolator {
    /// Computes the coefficients of `quorum`, whose aggregators are distinct and below `aggregator_count`.
    pub fn new(quorum: &[u8], aggregator_count: u8) -> Self {
        let common_denominator = compute_common_denominator(aggregator_count) as i64;
        let points = || quorum.iter().map(|&aggregator| i64::from(aggregator) + 1);
        let coefficients: Vec<Coefficient> = points()
            .map(|point| {
                let others = || points().filter(|&other| other != point);
                let denominator: i64 = others().map(|other| other - point).product();
                Coefficient::new(common_denominator / denominator * others().product::<i64>())
            })
            .collect();
        let all_bits = coefficients.iter().fold(0, |bits, coefficient| {
            bits | coefficient.positive_bits | coefficient.negative_bits
        });
        Self {
            coefficients,
            bit_count: u64::BITS - all_bits.leading_zeros(),
        }
    }

    /// Returns the weighted sum of `get_point(i)` over the quorum's indices i, by joint
    /// double-and-add. The library's multiscalar multiplication always performs 256 doublings.
    pub fn combine_points<'a>(
        &self,
        get_point: impl Fn(usize) -> &'a RistrettoPoint,
    ) -> RistrettoPoint {
        let mut sum: Option<RistrettoPoint> = None;
        for bit in (0..self.bit_count).rev() {
            sum = sum.map(|sum| sum + sum);
            for (index, coefficient) in self.coefficients.iter().enumerate() {
                let point = get_point(index);
                if coefficient.positive_bits >> bit & 1 == 1 {
                    sum = Some(sum.map_or(*point, |sum| sum + point));
                } else if coefficient.negative_bits >> bit & 1 == 1 {
                    sum = Some(sum.map_or_else(|| -point, |sum| sum - point));
                }
            }
        }
        sum.unwrap_or_else(RistrettoPoint::identity)
    }

    /// Returns the weighted sum of `get_scalar(i)` over the quorum's indices i.
    pub fn combine_scalars(&self, get_scalar: impl Fn(usize) -> Scalar) -> Scalar {
        let terms = self
            .coefficients
            .iter()
            .enumerate()
            .map(|(index, coefficient)| {
                (Scalar::from(coefficient.positive_bits) - Scalar::from(coefficient.negative_bits))
                    * get_scalar(index)
            });
        terms.sum()
    }
}
