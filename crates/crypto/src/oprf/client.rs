//! Blinding, and the combination and verification of partial evaluations.

use std::fmt;
use std::sync::Arc;

use curve25519_dalek::ristretto::RistrettoBasepointTable;
use curve25519_dalek::traits::MultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::CryptoRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::group::{decode_element, derive_tokens, encode_doubled, generate_scalar, hash_to_group};
use super::interpolation::{Interpolator, compute_evaluation_scale};
use super::{Element, OprfError, PublicKeys};
use crate::Token;

/// Points per multiscalar multiplication. Each has a table of 1,280 bytes, and all fit the L2 cache.
const MULTISCALAR_CHUNK_LENGTH: usize = 128;

/// Whether a request verifies its own result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verification {
    /// A wrong key share gives wrong tokens. Canaries detect such a server separately.
    Unchecked,
    /// One more element is sent, and `finalize` names a server that evaluates any element wrongly.
    Checked,
}

/// The secret state of one request, between [`Client::blind`] and [`Client::finalize`].
#[derive(Clone)]
pub struct Blinds {
    scalars: Zeroizing<Vec<Scalar>>,
    check: Option<Check>,
}

/// The check element is a random multiple of G plus the weighted sum of the blinded elements. It is
/// uniformly random, so a server learns nothing about the weights and cannot make errors cancel.
#[derive(Clone, ZeroizeOnDrop)]
struct Check {
    offset: Scalar,
    weights: Vec<Scalar>,
}

impl Check {
    /// Returns the weighted sum of the first `weights.len()` of `points`, in constant time.
    fn compute_weighted_sum(&self, points: &[RistrettoPoint]) -> RistrettoPoint {
        self.weights
            .chunks(MULTISCALAR_CHUNK_LENGTH)
            .zip(points[..self.weights.len()].chunks(MULTISCALAR_CHUNK_LENGTH))
            .map(|(weights, points)| RistrettoPoint::multiscalar_mul(weights, points))
            .sum()
    }

    /// Returns whether the last of `points` is the weighted sum of the others plus `offset_point`.
    fn is_satisfied(&self, points: &[RistrettoPoint], offset_point: RistrettoPoint) -> bool {
        points[self.weights.len()] == self.compute_weighted_sum(points) + offset_point
    }
}

/// The secret state of an element whose correct evaluation the client can compute.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Canary(Scalar);

impl fmt::Debug for Blinds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Blinds(<redacted>)")
    }
}

impl fmt::Debug for Canary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Canary(<redacted>)")
    }
}

/// The gateway's side of the threshold OPRF. Clones share one precomputed table.
#[derive(Clone)]
pub struct Client {
    public_keys: PublicKeys,
    /// Multiples of half the group key, for unblinding.
    half_key_table: Arc<RistrettoBasepointTable>,
    /// Each server's correct evaluation of the generator.
    generator_evaluations: Vec<RistrettoPoint>,
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Client")
            .field("public_keys", &self.public_keys)
            .finish_non_exhaustive()
    }
}

impl Client {
    /// Creates a client for the key of `public_keys`. Computing its table takes about 1 ms.
    pub fn new(public_keys: &PublicKeys) -> Self {
        let decode = |element| decode_element(element).expect("PublicKeys holds valid elements");
        let half_key = decode(public_keys.group_key()) * Scalar::ONE.div_by_2();
        let scale = compute_evaluation_scale(public_keys.aggregator_count());
        Self {
            public_keys: public_keys.clone(),
            half_key_table: Arc::new(RistrettoBasepointTable::create(&half_key)),
            generator_evaluations: (0..)
                .map_while(|aggregator| public_keys.get_verification_share(aggregator))
                .map(|share| decode(share) * scale)
                .collect(),
        }
    }

    /// Returns the public keys that the client was created with.
    pub fn public_keys(&self) -> &PublicKeys {
        &self.public_keys
    }

    /// Blinds `inputs`. The same elements go to every server.
    pub fn blind(
        &self,
        inputs: &[&[u8]],
        verification: Verification,
        rng: &mut impl CryptoRng,
    ) -> (Blinds, Vec<Element>) {
        let scalars = Zeroizing::new(generate_scalars(inputs.len(), rng));
        let mut points: Vec<RistrettoPoint> = inputs
            .iter()
            .zip(scalars.iter())
            .map(|(input, scalar)| hash_to_group(input) + RistrettoPoint::mul_base(scalar))
            .collect();
        let check = (verification == Verification::Checked).then(|| Check {
            offset: generate_scalar(rng),
            weights: generate_scalars(inputs.len(), rng),
        });
        if let Some(check) = &check {
            points.push(
                check.compute_weighted_sum(&points) + RistrettoPoint::mul_base(&check.offset),
            );
        }
        (Blinds { scalars, check }, encode_doubled(&points))
    }

    /// Combines the first t of `partials`, each an aggregator and its evaluation, into tokens.
    ///
    /// After an error with a [`faulty_aggregator`](OprfError::faulty_aggregator), call it again
    /// with the same `blinds` and another server's evaluation instead.
    ///
    /// # Panics
    /// If an input is longer than [`MAX_INPUT_LENGTH`](super::MAX_INPUT_LENGTH).
    pub fn finalize(
        &self,
        blinds: &Blinds,
        inputs: &[&[u8]],
        partials: &[(u8, &[Element])],
    ) -> Result<Vec<Token>, OprfError> {
        if inputs.len() != blinds.scalars.len() {
            return Err(OprfError::InputCountMismatch {
                expected: blinds.scalars.len(),
                actual: inputs.len(),
            });
        }
        let element_count = inputs.len() + usize::from(blinds.check.is_some());
        let quorum = self
            .public_keys
            .select_quorum(partials.iter().map(|partial| partial.0))?;
        let evaluations = partials[..quorum.len()]
            .iter()
            .map(|&(aggregator, elements)| {
                decode_evaluation(elements, element_count)
                    .ok_or(OprfError::MalformedEvaluation { aggregator })
            })
            .collect::<Result<Vec<_>, _>>()?;
        let interpolator = Interpolator::new(&quorum, self.public_keys.aggregator_count());
        let mut points: Vec<RistrettoPoint> = (0..element_count)
            .map(|index| interpolator.combine_points(|server| &evaluations[server][index]))
            .collect();
        if let Some(check) = &blinds.check
            && !check.is_satisfied(&points, &*self.half_key_table * &check.offset)
        {
            return Err(self.find_wrong_share(check, &quorum, &evaluations));
        }
        points.truncate(inputs.len());
        for (point, scalar) in points.iter_mut().zip(blinds.scalars.iter()) {
            *point -= &*self.half_key_table * scalar;
        }
        Ok(derive_tokens(inputs, &points))
    }

    /// Creates an element that a server cannot distinguish from a blinded input.
    pub fn create_canary(&self, rng: &mut impl CryptoRng) -> (Canary, Element) {
        let canary = Canary(generate_scalar(rng));
        let element = RistrettoPoint::mul_base(&canary.0).compress().to_bytes();
        (canary, element)
    }

    /// Returns whether `evaluation` is `aggregator`'s correct evaluation of the canary's element.
    pub fn verify_canary(&self, canary: &Canary, aggregator: u8, evaluation: &Element) -> bool {
        self.generator_evaluations
            .get(usize::from(aggregator))
            .is_some_and(|point| decode_element(evaluation) == Some(point * canary.0))
    }

    /// Repeats for each server a check that failed on the combination of `evaluations`.
    fn find_wrong_share(
        &self,
        check: &Check,
        quorum: &[u8],
        evaluations: &[Vec<RistrettoPoint>],
    ) -> OprfError {
        let doubled_offset = Zeroizing::new(check.offset + check.offset);
        let (&aggregator, _) = quorum
            .iter()
            .zip(evaluations)
            .find(|&(&aggregator, points)| {
                !check.is_satisfied(
                    points,
                    self.generator_evaluations[usize::from(aggregator)] * *doubled_offset,
                )
            })
            .expect("the check is linear and PublicKeys is consistent, so one server fails it");
        OprfError::WrongKeyShare { aggregator }
    }
}

fn generate_scalars(count: usize, rng: &mut impl CryptoRng) -> Vec<Scalar> {
    (0..count).map(|_| generate_scalar(rng)).collect()
}

fn decode_evaluation(elements: &[Element], expected_count: usize) -> Option<Vec<RistrettoPoint>> {
    if elements.len() != expected_count {
        return None;
    }
    elements.iter().map(decode_element).collect()
}
