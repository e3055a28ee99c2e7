//! Shamir sharing in which aggregator i holds the polynomial's value at i + 1.

use super::{Contribution, FieldElement};
use crate::{Label, MAX_AGGREGATORS, get_threshold};

/// The inverses of all evaluation points, and so of all their positive differences.
const INVERSES: [FieldElement; MAX_AGGREGATORS as usize + 1] = {
    let mut inverses = [FieldElement::ZERO; MAX_AGGREGATORS as usize + 1];
    let mut index = 1;
    while index < inverses.len() {
        inverses[index] = FieldElement::new(index as u32).invert();
        index += 1;
    }
    inverses
};

// One BLAKE3 output provides the t - 1 coefficients of a sharing of zero, at 8 bytes each.
const _: () = assert!((get_threshold(MAX_AGGREGATORS) as usize - 1) * 8 <= blake3::OUT_LEN);

pub(super) fn get_evaluation_point(aggregator: u8) -> FieldElement {
    FieldElement::new(u32::from(aggregator) + 1)
}

/// Returns `aggregator`'s share of 0, on the polynomial of degree `threshold - 1` that `seed` and
/// `label` determine. Adding it to a share makes that share useless with those of another seed.
///
/// # Panics
/// If `threshold` is 0 or exceeds a majority of [`MAX_AGGREGATORS`].
pub fn derive_zero_share(
    seed: &[u8; 32],
    label: &Label,
    aggregator: u8,
    threshold: u8,
) -> FieldElement {
    let hash = blake3::keyed_hash(seed, &label.0);
    let point = get_evaluation_point(aggregator);
    hash.as_bytes().as_chunks::<8>().0[..usize::from(threshold) - 1]
        .iter()
        .fold(FieldElement::ZERO, |share, bytes| {
            (share + FieldElement::from_u64(u64::from_le_bytes(*bytes))) * point
        })
}

/// Interpolates `(aggregator, share)` pairs at 0. The result is the secret only if the pairs come
/// from at least t distinct aggregators.
///
/// # Panics
/// If an aggregator appears twice or is not below [`MAX_AGGREGATORS`].
pub fn reconstruct(shares: &[(u8, FieldElement)]) -> FieldElement {
    let mut secret = FieldElement::ZERO;
    for (index, &(aggregator, share)) in shares.iter().enumerate() {
        assert!(
            aggregator < MAX_AGGREGATORS,
            "aggregator {aggregator} is out of range"
        );
        let mut term = share;
        for (other_index, &(other, _)) in shares.iter().enumerate() {
            if other_index != index {
                assert_ne!(other, aggregator, "shares contains an aggregator twice");
                let factor =
                    get_evaluation_point(other) * INVERSES[usize::from(other.abs_diff(aggregator))];
                term = term * if other > aggregator { factor } else { -factor };
            }
        }
        secret += term;
    }
    secret
}

/// Applies [`reconstruct`] to both elements of `shares`.
pub fn reconstruct_contribution(
    shares: impl IntoIterator<Item = (u8, Contribution)>,
) -> Contribution {
    let [mut tallies, mut flags] = [[(0, FieldElement::ZERO); MAX_AGGREGATORS as usize]; 2];
    let mut count = 0;
    for (aggregator, share) in shares {
        (tallies[count], flags[count]) = ((aggregator, share.tally), (aggregator, share.flag));
        count += 1;
    }
    Contribution {
        tally: reconstruct(&tallies[..count]),
        flag: reconstruct(&flags[..count]),
    }
}

/// Evaluates, at `aggregator`'s point, the polynomial that is 1 at 0 and 0 at the point of each of `roots`.
pub(super) fn evaluate_vanishing_polynomial(
    roots: impl Iterator<Item = u8>,
    aggregator: u8,
) -> FieldElement {
    roots.fold(FieldElement::ONE, |product, root| {
        product
            * (get_evaluation_point(root) - get_evaluation_point(aggregator))
            * INVERSES[usize::from(root) + 1]
    })
}
