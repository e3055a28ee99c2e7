//! Lagrange interpolation with small integer coefficients, which are public.

use curve25519_dalek::Scalar;

/// Returns (n - 1)!, a multiple of the denominator of every Lagrange coefficient over points in 1..=n.
pub(super) fn compute_common_denominator(aggregator_count: u8) -> i32 {
    (1..i32::from(aggregator_count)).product()
}

/// Returns the factor by which an evaluation scales a share: 1 / 2D in the module documentation.
pub(super) fn compute_evaluation_scale(aggregator_count: u8) -> Scalar {
    convert_to_scalar(2 * compute_common_denominator(aggregator_count)).invert()
}

/// Returns the Lagrange coefficients of `quorum` at `target`, multiplied by the common denominator.
/// The key is at 0, and aggregator i's share at i + 1.
pub(super) fn compute_coefficients(
    quorum: &[u8],
    aggregator_count: u8,
    target: u8,
) -> impl Iterator<Item = i32> {
    let common_denominator = compute_common_denominator(aggregator_count);
    let points = || quorum.iter().map(|&aggregator| i32::from(aggregator) + 1);
    points().map(move |point| {
        let multiply_distances = |origin: i32| -> i32 {
            let others = points().filter(|&other| other != point);
            others.map(|other| other - origin).product()
        };
        common_denominator / multiply_distances(point) * multiply_distances(target.into())
    })
}

/// Like [`compute_coefficients`], divided by the common denominator.
pub(crate) fn compute_lagrange_coefficients(
    quorum: &[u8],
    aggregator_count: u8,
    target: u8,
) -> Vec<Scalar> {
    let scale = convert_to_scalar(compute_common_denominator(aggregator_count)).invert();
    compute_coefficients(quorum, aggregator_count, target)
        .map(|coefficient| convert_to_scalar(coefficient) * scale)
        .collect()
}

pub(super) fn convert_to_scalar(value: i32) -> Scalar {
    let magnitude = Scalar::from(value.unsigned_abs());
    if value < 0 { -magnitude } else { magnitude }
}
