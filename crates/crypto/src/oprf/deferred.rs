//! Verification of many unchecked requests at once, after their tokens are in use.
//!
//! 1. The client sums all blinded elements under secret 64-bit weights, and has the sum evaluated
//!    like an input. The result must be the same sum of the combined evaluations. The element is
//!    uniformly random, so after any wrong token it passes with a probability of at most 2^-64.
//! 2. After a failure, it forms one such sum for each server, over the elements that the server
//!    evaluated, that of step 1 included. Any t servers evaluate the sums in a checked request.
//!    Interpolation then gives every server's correct result, so a server cannot evade by silence.

use std::fmt;

use nilhaven_curve::{Backend, Point};
use rand::CryptoRng;
use zeroize::Zeroizing;

use super::client::Evaluations;
use super::group::generate_weights;
use super::interpolation::compute_common_denominator;
use super::{BlindPool, Blinds, Client, Element, OprfError, Verification};

/// Evaluations that are not verified yet.
#[derive(Clone, Default)]
pub struct EvaluationLog {
    blinded_points: Vec<Point>,
    combined_points: Vec<Point>,
    partials: Vec<PartialEvaluation>,
}

#[derive(Clone)]
struct PartialEvaluation {
    aggregator: u8,
    /// The index in `blinded_points`.
    index: usize,
    point: Point,
}

impl EvaluationLog {
    /// Returns the number of elements.
    pub fn len(&self) -> usize {
        self.blinded_points.len()
    }

    /// Returns whether there is nothing to verify.
    pub fn is_empty(&self) -> bool {
        self.blinded_points.is_empty()
    }

    /// Adds the evaluations of `other`.
    pub fn merge(&mut self, mut other: Self) {
        for partial in &mut other.partials {
            partial.index += self.len();
        }
        self.partials.append(&mut other.partials);
        self.blinded_points.append(&mut other.blinded_points);
        self.combined_points.append(&mut other.combined_points);
    }

    /// Creates the request that verifies the whole log. Any t servers can evaluate its elements.
    pub fn into_challenge(
        self,
        pool: &BlindPool,
        rng: &mut impl CryptoRng,
    ) -> (Challenge, Vec<Element>) {
        let (sum, claimed) = compute_random_sums(&self.blinded_points, &self.combined_points, rng);
        let (blinds, elements) = pool.blind_points(&[sum], Verification::Unchecked, rng);
        let claimed_sums = Zeroizing::new(vec![claimed]);
        (
            Challenge {
                blinds,
                claimed_sums,
                step: Step::Detection(self),
            },
            elements,
        )
    }

    pub(super) fn append(
        &mut self,
        blinds: &Blinds,
        evaluations: &Evaluations,
        combined: &[Point],
    ) {
        for (aggregator, points) in evaluations.iter() {
            let indexed_points = (self.len()..).zip(points);
            self.partials
                .extend(indexed_points.map(|(index, &point)| PartialEvaluation {
                    aggregator,
                    index,
                    point,
                }));
        }
        self.blinded_points.extend(&blinds.blinded_points);
        self.combined_points.extend(combined);
    }

    fn create_identification(
        &self,
        pool: &BlindPool,
        rng: &mut impl CryptoRng,
    ) -> (Challenge, Vec<Element>) {
        let (sums, claimed_sums): (Vec<_>, Vec<_>) =
            (0..pool.client().public_keys().aggregator_count())
                .map(|aggregator| {
                    let (points, evaluations): (Vec<_>, Vec<_>) = self
                        .partials
                        .iter()
                        .filter(|partial| partial.aggregator == aggregator)
                        .map(|partial| (self.blinded_points[partial.index], partial.point))
                        .unzip();
                    compute_random_sums(&points, &evaluations, rng)
                })
                .unzip();
        let (blinds, elements) = pool.blind_points(&sums, Verification::Checked, rng);
        let claimed_sums = Zeroizing::new(claimed_sums);
        (
            Challenge {
                blinds,
                claimed_sums,
                step: Step::Identification,
            },
            elements,
        )
    }
}

/// The secret state of a request that verifies an [`EvaluationLog`].
pub struct Challenge {
    blinds: Blinds,
    /// The evaluation of each sum, if the logged evaluations are correct.
    claimed_sums: Zeroizing<Vec<Point>>,
    step: Step,
}

enum Step {
    Detection(EvaluationLog),
    Identification,
}

/// The result of a [`Challenge`].
#[derive(Debug)]
pub enum ChallengeOutcome {
    /// Every token from the logged evaluations is correct.
    Verified,
    /// Some evaluation was wrong. This further request identifies the servers.
    Failed(Challenge, Vec<Element>),
    /// Exactly these aggregators returned a wrong evaluation.
    Identified(Vec<u8>),
}

impl Challenge {
    /// Verifies the first t of `partials`. Errors are handled as those of [`Client::finalize`].
    pub fn verify(
        &self,
        partials: &[(u8, &[Element])],
        pool: &BlindPool,
        rng: &mut impl CryptoRng,
    ) -> Result<ChallengeOutcome, OprfError> {
        let evaluations = pool.client().decode_evaluations(&self.blinds, partials)?;
        let Step::Detection(log) = &self.step else {
            return self
                .identify_servers(pool.client(), &evaluations)
                .map(ChallengeOutcome::Identified);
        };
        let combined = evaluations.interpolate_at(0);
        let sum = self.blinds.unblind_points(&combined)[0];
        if Backend::get_active().are_equal(&sum, &self.claimed_sums[0]) {
            return Ok(ChallengeOutcome::Verified);
        }
        let mut log = log.clone();
        log.append(&self.blinds, &evaluations, &combined);
        let (challenge, elements) = log.create_identification(pool, rng);
        Ok(ChallengeOutcome::Failed(challenge, elements))
    }

    fn identify_servers(
        &self,
        client: &Client,
        evaluations: &Evaluations,
    ) -> Result<Vec<u8>, OprfError> {
        // Checking only the combination would let two servers whose errors cancel frame a third.
        client.check_each_server(&self.blinds, evaluations)?;
        let backend = Backend::get_active();
        let aggregator_count = client.public_keys().aggregator_count();
        let denominator = compute_common_denominator(aggregator_count);
        let is_faulty = |&aggregator: &u8| {
            let index = usize::from(aggregator);
            let blind_evaluation =
                client.predict_evaluation(aggregator, &self.blinds.entries[index].scalar);
            let claimed = backend.combine_rows(&[
                (denominator, &[self.claimed_sums[index]]),
                (denominator, &[blind_evaluation]),
            ]);
            !backend.are_equal(
                &claimed[0],
                &evaluations.interpolate_at(aggregator + 1)[index],
            )
        };
        Ok((0..aggregator_count).filter(is_faulty).collect())
    }
}

/// Returns the sums of `points` and of `evaluations` under the same fresh weights.
fn compute_random_sums(
    points: &[Point],
    evaluations: &[Point],
    rng: &mut impl CryptoRng,
) -> (Point, Point) {
    let backend = Backend::get_active();
    let weights = Zeroizing::new(generate_weights(points.len(), rng));
    (
        backend.compute_weighted_sum(points, &weights),
        backend.compute_weighted_sum(evaluations, &weights),
    )
}

impl fmt::Debug for EvaluationLog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "EvaluationLog({} elements)", self.len())
    }
}

impl fmt::Debug for Challenge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Challenge(<redacted>)")
    }
}
