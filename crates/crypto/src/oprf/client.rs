//! The combination and verification of partial evaluations.

use std::fmt;
use std::sync::{Arc, LazyLock};

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::{RistrettoPoint, Scalar};
use nilhaven_curve::{Backend, BaseTable, Point};
use rand::CryptoRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::blinding::Blind;
use super::group::{decompress_key, derive_tokens, generate_scalar, hash_to_group};
use super::interpolation::{compute_coefficients, compute_evaluation_scale};
use super::{Blinds, Element, OprfError, PublicKeys, Verification};
use crate::Token;

static GENERATOR_TABLE: LazyLock<BaseTable> =
    LazyLock::new(|| create_table(&RISTRETTO_BASEPOINT_POINT));

/// The secret state of an element whose correct evaluation the client can compute.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Canary(Scalar);

impl fmt::Debug for Canary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Canary(<redacted>)")
    }
}

/// One quorum's decoded evaluations of one request.
struct Evaluations {
    quorum: Vec<u8>,
    /// All of the first server's points, then all of the second's, and so on.
    points: Vec<Point>,
    aggregator_count: u8,
}

impl Evaluations {
    /// Returns each server and its points.
    pub fn iter(&self) -> impl Iterator<Item = (u8, &[Point])> {
        let length = self.points.len() / self.quorum.len();
        let servers = self.quorum.iter().enumerate();
        servers.map(move |(index, &server)| (server, &self.points[index * length..][..length]))
    }

    /// Returns D times the evaluations under the key polynomial's value at `target`.
    pub fn interpolate_at(&self, target: u8) -> Vec<Point> {
        let rows: Vec<_> = compute_coefficients(&self.quorum, self.aggregator_count, target)
            .zip(self.iter().map(|(_, points)| points))
            .collect();
        Backend::get_active().combine_rows(&rows)
    }
}

/// The gateway's side of the threshold OPRF. Clones share one precomputed table.
#[derive(Clone)]
pub struct Client {
    public_keys: PublicKeys,
    /// Multiples of -K / 2.
    unblinding_table: Arc<BaseTable>,
    /// Each server's correct evaluation of the generator.
    generator_evaluations: Vec<Point>,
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
    /// Creates a client for the key of `public_keys`, and computes its table.
    pub fn new(public_keys: &PublicKeys) -> Self {
        let decompress = |key| decompress_key(key).expect("PublicKeys holds valid elements");
        let half_key = decompress(public_keys.group_key()) * Scalar::ONE.div_by_2();
        let scale = compute_evaluation_scale(public_keys.aggregator_count());
        Self {
            public_keys: public_keys.clone(),
            unblinding_table: Arc::new(create_table(&-half_key)),
            generator_evaluations: (0..)
                .map_while(|aggregator| public_keys.get_verification_share(aggregator))
                .map(|share| Backend::get_active().import_point(&(decompress(share) * scale)))
                .collect(),
        }
    }

    /// Returns the public keys that the client was created with.
    pub fn public_keys(&self) -> &PublicKeys {
        &self.public_keys
    }

    /// Blinds `inputs`. The same elements go to every server. For many small requests, a
    /// [`BlindPool`](super::BlindPool) is faster.
    pub fn blind(
        &self,
        inputs: &[&[u8]],
        verification: Verification,
        rng: &mut impl CryptoRng,
    ) -> (Blinds, Vec<Element>) {
        let entries = self.generate_blinds(verification.count_elements(inputs.len()), rng);
        Blinds::apply(entries, &hash_to_group(inputs), verification, rng)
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
        if inputs.len() != blinds.input_count() {
            return Err(OprfError::InputCountMismatch {
                expected: blinds.input_count(),
                actual: inputs.len(),
            });
        }
        let evaluations = self.decode_evaluations(blinds, partials)?;
        let combined = evaluations.interpolate_at(0);
        if blinds.check_weights.is_some()
            && !is_check_satisfied(blinds, &combined, |blind| blind.unblinding_term)
        {
            return Err(self.check_each_server(blinds, &evaluations).expect_err(
                "the check is linear and PublicKeys is consistent, so one server fails it",
            ));
        }
        Ok(derive_tokens(inputs, &blinds.unblind_points(&combined)))
    }

    /// Creates an element that a server cannot distinguish from a blinded input.
    pub fn create_canary(&self, rng: &mut impl CryptoRng) -> (Canary, Element) {
        let backend = Backend::get_active();
        let canary = Canary(generate_scalar(rng));
        let points = backend.multiply_base(&GENERATOR_TABLE, &[canary.0]);
        let elements = backend.encode_points(&points, &mut |bytes| rng.fill_bytes(bytes));
        (canary, elements[0])
    }

    /// Returns whether `evaluation` is `aggregator`'s correct evaluation of the canary's element.
    pub fn verify_canary(&self, canary: &Canary, aggregator: u8, evaluation: &Element) -> bool {
        let backend = Backend::get_active();
        aggregator < self.public_keys.aggregator_count()
            && backend.decode_points(&[*evaluation])[0].is_some_and(|point| {
                backend.are_equal(&point, &self.predict_evaluation(aggregator, &canary.0))
            })
    }

    pub(super) fn generate_blinds(&self, count: usize, rng: &mut impl CryptoRng) -> Vec<Blind> {
        let backend = Backend::get_active();
        let scalars: Zeroizing<Vec<Scalar>> =
            Zeroizing::new((0..count).map(|_| generate_scalar(rng)).collect());
        let [blinding_terms, unblinding_terms] = [&*GENERATOR_TABLE, &self.unblinding_table]
            .map(|table| Zeroizing::new(backend.multiply_base(table, &scalars)));
        (0..count)
            .map(|index| Blind {
                scalar: scalars[index],
                blinding_term: blinding_terms[index],
                unblinding_term: unblinding_terms[index],
            })
            .collect()
    }

    /// Decodes the first t of `partials`.
    fn decode_evaluations(
        &self,
        blinds: &Blinds,
        partials: &[(u8, &[Element])],
    ) -> Result<Evaluations, OprfError> {
        let element_count = blinds.entries.len();
        let quorum = self
            .public_keys
            .select_quorum(partials.iter().map(|partial| partial.0))?;
        let mut all_elements = Vec::with_capacity(quorum.len() * element_count);
        for &(aggregator, elements) in &partials[..quorum.len()] {
            if elements.len() != element_count {
                return Err(OprfError::MalformedEvaluation { aggregator });
            }
            all_elements.extend_from_slice(elements);
        }
        let decoded = Backend::get_active().decode_points(&all_elements);
        let points = decoded.into_iter().enumerate().map(|(index, point)| {
            point.ok_or_else(|| OprfError::MalformedEvaluation {
                aggregator: quorum[index / element_count],
            })
        });
        Ok(Evaluations {
            points: points.collect::<Result<_, _>>()?,
            quorum,
            aggregator_count: self.public_keys.aggregator_count(),
        })
    }

    /// Returns `aggregator`'s correct evaluation of `scalar` times the generator.
    fn predict_evaluation(&self, aggregator: u8, scalar: &Scalar) -> Point {
        let generator_evaluation = self.generator_evaluations[usize::from(aggregator)];
        Backend::get_active().multiply_points(&[generator_evaluation], scalar)[0]
    }

    /// Applies the check of a checked request to each server's own evaluations.
    fn check_each_server(
        &self,
        blinds: &Blinds,
        evaluations: &Evaluations,
    ) -> Result<(), OprfError> {
        for (aggregator, points) in evaluations.iter() {
            if !is_check_satisfied(blinds, points, |blind| {
                self.predict_evaluation(aggregator, &-blind.scalar)
            }) {
                return Err(OprfError::WrongKeyShare { aggregator });
            }
        }
        Ok(())
    }
}

/// Returns whether the last of `points`, once unblinded, is the weighted sum of the others.
fn is_check_satisfied(
    blinds: &Blinds,
    points: &[Point],
    get_unblinding_term: impl FnOnce(&Blind) -> Point,
) -> bool {
    let backend = Backend::get_active();
    let weights = blinds
        .check_weights
        .as_ref()
        .expect("the request is checked");
    let (input_points, check_points) = points.split_at(weights.len());
    let term = get_unblinding_term(&blinds.entries[weights.len()]);
    backend.are_equal(
        &backend.add_points(check_points, &[term])[0],
        &backend.compute_weighted_sum(input_points, weights),
    )
}

fn create_table(base: &RistrettoPoint) -> BaseTable {
    let backend = Backend::get_active();
    backend.create_table(&backend.import_point(base))
}
