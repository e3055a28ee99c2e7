//! Pooled blinds, and the deferred verification of unchecked requests.

mod common;

use std::collections::BTreeSet;

use common::{add_point, borrow_partials, create_rng, decode_element, evaluate_at, list_subsets};
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as GENERATOR;
use nilhaven_crypto::dkg::run_local_ceremony;
use nilhaven_crypto::oprf::{
    BlindPool, Challenge, ChallengeOutcome, Client, CombinedKey, Element, EvaluationLog, KeyShare,
    OprfError, Verification,
};
use nilhaven_crypto::{MAX_AGGREGATORS, Token, get_threshold};
use rand::rngs::StdRng;

const INPUTS: [&[u8]; 3] = [b"first", b"second", b"third"];

/// An aggregator, and the index of an element to whose evaluation it adds the generator.
type Fault = (u8, usize);
type Request = (Challenge, Vec<Element>);

struct Fixture {
    pool: BlindPool,
    log: EvaluationLog,
    shares: Vec<KeyShare>,
    rng: StdRng,
}

impl Fixture {
    fn new(aggregator_count: u8) -> Self {
        let mut rng = create_rng(aggregator_count.into());
        let (public_keys, shares) = run_local_ceremony(aggregator_count, &mut rng).unwrap();
        Self {
            pool: BlindPool::new(Client::new(&public_keys)),
            log: EvaluationLog::default(),
            shares,
            rng,
        }
    }

    fn evaluate_elements(
        &self,
        elements: &[Element],
        quorum: &[u8],
        faults: &[Fault],
    ) -> Vec<(u8, Vec<Element>)> {
        let mut evaluations = evaluate_at(&self.shares, quorum, elements);
        for (aggregator, evaluation) in &mut evaluations {
            for (_, index) in faults.iter().filter(|fault| fault.0 == *aggregator) {
                add_point(&mut evaluation[*index], GENERATOR);
            }
        }
        evaluations
    }

    fn tokenize_inputs(&mut self, quorum: &[u8], faults: &[Fault]) -> Vec<Token> {
        let (blinds, elements) = self
            .pool
            .blind(&INPUTS, Verification::Unchecked, &mut self.rng);
        let evaluations = self.evaluate_elements(&elements, quorum, faults);
        let partials = borrow_partials(&evaluations);
        self.pool
            .client()
            .finalize_and_log(&blinds, &INPUTS, &partials, &mut self.log)
            .unwrap()
    }

    fn create_challenge(&mut self) -> Request {
        std::mem::take(&mut self.log).into_challenge(&self.pool, &mut self.rng)
    }

    fn run_challenge(
        &mut self,
        request: &Request,
        quorum: &[u8],
        faults: &[Fault],
    ) -> Result<ChallengeOutcome, OprfError> {
        let evaluations = self.evaluate_elements(&request.1, quorum, faults);
        request
            .0
            .verify(&borrow_partials(&evaluations), &self.pool, &mut self.rng)
    }

    /// Returns the request that follows the failed verification of the log.
    fn expect_failure(&mut self, quorum: &[u8], faults: &[Fault]) -> Request {
        let request = self.create_challenge();
        match self.run_challenge(&request, quorum, faults) {
            Ok(ChallengeOutcome::Failed(challenge, elements)) => (challenge, elements),
            outcome => panic!("expected Failed, got {outcome:?}"),
        }
    }

    fn identify_servers(&mut self, request: &Request, quorum: &[u8]) -> Vec<u8> {
        match self.run_challenge(request, quorum, &[]) {
            Ok(ChallengeOutcome::Identified(aggregators)) => aggregators,
            outcome => panic!("expected Identified, got {outcome:?}"),
        }
    }
}

#[test]
fn correct_evaluations_from_every_quorum_are_verified_with_one_element() {
    let mut fixture = Fixture::new(5);
    let key = CombinedKey::from_shares(fixture.pool.client().public_keys(), &fixture.shares);
    let expected = key.unwrap().tokenize(&INPUTS);
    for quorum in list_subsets(5, 3).iter().cycle().take(50) {
        assert_eq!(fixture.tokenize_inputs(quorum, &[]), expected);
    }
    assert_eq!(fixture.log.len(), 150);
    let request = fixture.create_challenge();
    assert_eq!(request.1.len(), 1);
    let outcome = fixture.run_challenge(&request, &[4, 0, 2], &[]);
    assert!(matches!(outcome, Ok(ChallengeOutcome::Verified)));
}

#[test]
fn pool_never_repeats_a_blind() {
    let Fixture { pool, mut rng, .. } = Fixture::new(3);
    let input_counts = [1, 62, 2, 63, 200, 0, 1];
    let points: BTreeSet<_> = input_counts
        .iter()
        .flat_map(|&count| {
            pool.blind(&vec![INPUTS[0]; count], Verification::Unchecked, &mut rng)
                .1
        })
        .map(|element| decode_element(&element).compress().0)
        .collect();
    assert_eq!(points.len(), input_counts.iter().sum::<usize>());
}

#[test]
fn one_wrong_evaluation_is_attributed_without_its_server() {
    for aggregator_count in [3, 4, 5, MAX_AGGREGATORS] {
        let mut fixture = Fixture::new(aggregator_count);
        let quorums = list_subsets(aggregator_count, get_threshold(aggregator_count));
        for faulty in 0..aggregator_count {
            let (including, excluding): (Vec<_>, Vec<_>) =
                quorums.iter().partition(|quorum| quorum.contains(&faulty));
            fixture.tokenize_inputs(including[1], &[]);
            fixture.tokenize_inputs(including[0], &[(faulty, usize::from(faulty) % 3)]);
            fixture.tokenize_inputs(excluding[0], &[]);
            let request = fixture.expect_failure(excluding[0], &[]);
            assert_eq!(
                fixture.identify_servers(&request, excluding.last().unwrap()),
                [faulty]
            );
        }
    }
}

#[test]
fn two_servers_with_wrong_evaluations_are_both_identified() {
    let mut fixture = Fixture::new(5);
    fixture.tokenize_inputs(&[0, 1, 2], &[(1, 0)]);
    fixture.tokenize_inputs(&[2, 3, 4], &[(4, 2)]);
    let request = fixture.expect_failure(&[1, 3, 4], &[]);
    assert_eq!(fixture.identify_servers(&request, &[0, 1, 4]), [1, 4]);
}

#[test]
fn server_that_corrupts_only_the_challenge_is_identified() {
    let mut fixture = Fixture::new(5);
    fixture.tokenize_inputs(&[0, 1, 2], &[]);
    let request = fixture.expect_failure(&[2, 3, 4], &[(3, 0)]);
    assert_eq!(fixture.identify_servers(&request, &[0, 1, 2]), [3]);
}

#[test]
fn wrong_share_used_for_the_challenge_too_is_detected() {
    let mut fixture = Fixture::new(5);
    fixture.shares[1] = KeyShare::from_bytes(1, 5, [7; 32]).unwrap();
    fixture.tokenize_inputs(&[0, 1, 2], &[]);
    let request = fixture.expect_failure(&[0, 1, 2], &[]);
    assert_eq!(fixture.identify_servers(&request, &[0, 2, 3]), [1]);
}

#[test]
fn errors_that_cancel_in_the_combination_do_not_implicate_a_correct_server() {
    let mut fixture = Fixture::new(5);
    fixture.tokenize_inputs(&[0, 3, 4], &[(0, 0)]);
    let request = fixture.expect_failure(&[0, 1, 2], &[]);
    // In this quorum, the Lagrange coefficients of aggregators 0 and 1 are 3 and -3.
    let outcome = fixture.run_challenge(&request, &[0, 1, 2], &[(0, 4), (1, 4)]);
    assert_eq!(
        outcome.unwrap_err(),
        OprfError::WrongKeyShare { aggregator: 0 }
    );
    assert_eq!(fixture.identify_servers(&request, &[2, 3, 4]), [0]);
}
