//! Blinding, and the combination and verification of partial evaluations.

use std::fmt;

use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::CryptoRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::group::{
    compute_lagrange_coefficients, decode_element, generate_scalar, hash_to_group, hash_to_token,
};
use super::{Element, OprfError, PublicKeys};
use crate::Token;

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

/// The check element is `offset * G + sum(weights[i] * blinded[i])`. It is uniformly random, so a
/// server learns nothing about the weights, and wrong evaluations cancel with probability 2^-64.
#[derive(Clone, ZeroizeOnDrop)]
struct Check {
    offset: Scalar,
    weights: Vec<Scalar>,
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

/// The gateway's side of the threshold OPRF.
#[derive(Clone, Debug)]
pub struct Client {
    public_keys: PublicKeys,
    verification_points: Vec<RistrettoPoint>,
}

impl Client {
    /// Creates a client for the key of `public_keys`.
    pub fn new(public_keys: &PublicKeys) -> Self {
        let verification_points = (0..public_keys.aggregator_count())
            .filter_map(|aggregator| public_keys.get_verification_share(aggregator))
            .map(|share| decode_element(share).expect("PublicKeys holds valid elements"))
            .collect();
        Self {
            public_keys: public_keys.clone(),
            verification_points,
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
        let scalars: Vec<Scalar> = inputs.iter().map(|_| generate_scalar(rng)).collect();
        let mut points: Vec<RistrettoPoint> = inputs
            .iter()
            .zip(&scalars)
            .map(|(input, scalar)| hash_to_group(input) * scalar)
            .collect();
        let check = (verification == Verification::Checked).then(|| Check {
            offset: generate_scalar(rng),
            weights: inputs
                .iter()
                .map(|_| Scalar::from(rng.next_u64()))
                .collect(),
        });
        if let Some(check) = &check {
            let weighted_sum = RistrettoPoint::vartime_multiscalar_mul(&check.weights, &points);
            points.push(weighted_sum + RistrettoPoint::mul_base(&check.offset));
        }
        let elements = points
            .iter()
            .map(|point| point.compress().to_bytes())
            .collect();
        (
            Blinds {
                scalars: Zeroizing::new(scalars),
                check,
            },
            elements,
        )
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
        let quorum = self
            .public_keys
            .select_quorum(partials.iter().map(|partial| partial.0))?;
        let evaluations = partials[..quorum.len()]
            .iter()
            .map(|&(aggregator, elements)| self.decode_evaluation(blinds, aggregator, elements))
            .collect::<Result<Vec<_>, _>>()?;
        let coefficients = compute_lagrange_coefficients(&quorum);
        let tokens =
            inputs
                .iter()
                .zip(blinds.scalars.iter())
                .enumerate()
                .map(|(index, (input, scalar))| {
                    let partial_points = evaluations.iter().map(|points| points[index]);
                    let combined =
                        RistrettoPoint::vartime_multiscalar_mul(&coefficients, partial_points);
                    hash_to_token(input, &(combined * scalar.invert()).compress())
                });
        Ok(tokens.collect())
    }

    /// Creates an element that a server cannot distinguish from a blinded input.
    pub fn create_canary(&self, rng: &mut impl CryptoRng) -> (Canary, Element) {
        let canary = Canary(generate_scalar(rng));
        let element = RistrettoPoint::mul_base(&canary.0).compress().to_bytes();
        (canary, element)
    }

    /// Returns whether `evaluation` is the canary's element multiplied by `aggregator`'s key share.
    pub fn verify_canary(&self, canary: &Canary, aggregator: u8, evaluation: &Element) -> bool {
        self.verification_points
            .get(usize::from(aggregator))
            .is_some_and(|point| decode_element(evaluation) == Some(point * canary.0))
    }

    fn decode_evaluation(
        &self,
        blinds: &Blinds,
        aggregator: u8,
        elements: &[Element],
    ) -> Result<Vec<RistrettoPoint>, OprfError> {
        let malformed = OprfError::MalformedEvaluation { aggregator };
        let input_count = blinds.scalars.len();
        if elements.len() != input_count + usize::from(blinds.check.is_some()) {
            return Err(malformed);
        }
        let points: Vec<RistrettoPoint> = elements
            .iter()
            .map(decode_element)
            .collect::<Option<_>>()
            .ok_or(malformed)?;
        if let Some(check) = &blinds.check {
            let expected =
                RistrettoPoint::vartime_multiscalar_mul(&check.weights, &points[..input_count])
                    + self.verification_points[usize::from(aggregator)] * check.offset;
            if points[input_count] != expected {
                return Err(OprfError::WrongKeyShare { aggregator });
            }
        }
        Ok(points)
    }
}
