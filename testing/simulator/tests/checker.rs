//! Hand-built histories that break each promise, to show that the checker reports it.

use nilhaven_crypto::sharing::{Contribution, FieldElement};
use nilhaven_protocol::member::{AggregatorAddress, Outcome};
use nilhaven_protocol::message::QueryShares;
use nilhaven_protocol::query::PerIdentifier;
use nilhaven_protocol::value::{Ballot, MemberCounts, Proposal};
use nilhaven_simulator::{
    Checker, Fixture, Mode, Request, START_UNIX_MS, Scenario, SimulationRng, Violation,
    create_value,
};
use rand::SeedableRng as _;

/// One register in a committee of three.
struct History {
    fixture: std::sync::Arc<Fixture>,
    checker: Checker,
    rng: SimulationRng,
    request: Request,
}

impl History {
    fn new() -> Self {
        let fixture = Fixture::load(Scenario {
            mode: Mode::Registers,
            aggregator_count: 3,
            committee_count: 1,
            retention_s: 3600,
        });
        Self {
            checker: Checker::new(fixture.clone()),
            fixture,
            rng: SimulationRng::seed_from_u64(0),
            request: Request::new(0, START_UNIX_MS, 2),
        }
    }

    fn create_proposal(&mut self, round: u64, responder_count: usize) -> Proposal {
        let (basis, entry) = create_value(
            &self.fixture,
            self.request,
            responder_count,
            &mut self.checker,
            &mut self.rng,
        );
        Proposal {
            ballot: Ballot {
                round,
                ..Ballot::default()
            },
            basis,
            entries: vec![entry],
        }
    }

    /// Returns the sums themselves, which are a valid sharing of degree 0.
    fn remove_masks(&self, proposal: &Proposal) -> PerIdentifier<Contribution> {
        let (entry, Some(scoring)) = (&proposal.entries[0], &proposal.basis.scoring) else {
            return PerIdentifier::new();
        };
        let labels = entry
            .key
            .derive_labels(&entry.fingerprint, 1, entry.masked_sums.len());
        let mut masks = vec![FieldElement::ZERO; labels.len()];
        for (secrets, &nonce) in self.fixture.member_secrets.iter().zip(&scoring.nonces) {
            secrets
                .seeds
                .add_masks(&scoring.digest, nonce, &labels, &mut masks);
        }
        let pairs = entry.masked_sums.iter().zip(masks);
        pairs
            .map(|(&sum, mask)| Contribution {
                tally: sum - mask,
                flag: FieldElement::ZERO,
            })
            .collect()
    }

    fn vote_with(
        &mut self,
        proposal: &Proposal,
        voters: &[u8],
        shares: PerIdentifier<Contribution>,
    ) -> Result<(), Violation> {
        self.checker.observe_proposal(0, proposal)?;
        let scoring = proposal.basis.scoring.as_ref();
        let shares = QueryShares {
            proposed_at_ms: 0,
            has_flags: false,
            is_time_lagging: false,
            synced: Default::default(),
            query_id: self.request.key.query_id,
            ballot: proposal.ballot,
            fingerprint: self.request.compute_fingerprint(),
            manifest_version: 1,
            counts: scoring
                .map(|scoring| scoring.nonces.len() as u16)
                .map(|live| MemberCounts {
                    live,
                    counted: live,
                }),
            shares,
        };
        voters.iter().try_for_each(|&aggregator| {
            let acceptor = AggregatorAddress {
                committee: 0,
                aggregator,
            };
            self.checker
                .observe_vote(acceptor, self.request.key.member, &shares)
        })
    }

    fn vote_for(&mut self, proposal: &Proposal, voters: &[u8]) -> Result<(), Violation> {
        self.vote_with(proposal, voters, self.remove_masks(proposal))
    }
}

#[test]
fn a_second_value_after_the_chosen_one_is_reported() {
    let mut history = History::new();
    let key = history.request.key;
    let [earlier, chosen, rival, later] =
        [1, 2, 2, 3].map(|round| history.create_proposal(round, 2));
    assert_eq!(history.vote_for(&earlier, &[0]), Ok(()));
    assert_eq!(history.vote_for(&chosen, &[1, 2]), Ok(()));
    assert_eq!(history.checker.check_unchosen_values(), Ok(()));
    assert_eq!(
        history.vote_for(&earlier, &[1]),
        Err(Violation::TwoValuesChosen(key))
    );
    assert_eq!(
        history.vote_for(&rival, &[]),
        Err(Violation::BallotReused(key))
    );
    assert_eq!(
        history.vote_for(&later, &[]),
        Err(Violation::ChosenValueOverridden(key))
    );
}

#[test]
fn shares_that_combine_across_ballots_are_reported() {
    let mut history = History::new();
    let mut proposal = history.create_proposal(1, 2);
    history.vote_for(&proposal, &[0]).unwrap();
    proposal.ballot.round = 2;
    history.vote_for(&proposal, &[1]).unwrap();
    let expected = Violation::UnchosenValueOpened(history.request.key);
    assert_eq!(history.checker.check_unchosen_values(), Err(expected));
}

#[test]
fn a_vote_below_k_and_a_wrong_sum_are_reported() {
    let mut history = History::new();
    let key = history.request.key;
    let small = history.create_proposal(1, 1);
    assert_eq!(
        history.vote_for(&small, &[0]),
        Err(Violation::InvalidVote(key))
    );
    let proposal = history.create_proposal(2, 2);
    let mut shares = history.remove_masks(&proposal);
    shares[2].tally += FieldElement::new(1);
    assert_eq!(
        history.vote_with(&proposal, &[0, 1], shares),
        Err(Violation::WrongSum(key))
    );
}

#[test]
fn an_outcome_must_follow_from_the_chosen_value() {
    let mut history = History::new();
    let (request, refusal) = (
        history.request,
        Outcome::TooFewResponders { min_responders: 2 },
    );
    let proposal = history.create_proposal(1, 0);
    history.vote_for(&proposal, &[0]).unwrap();
    assert!(history.checker.observe_outcome(request, &refusal).is_err());
    history.vote_for(&proposal, &[1]).unwrap();
    for (request, outcome, is_valid) in [
        (request, &refusal, true),
        (request, &Outcome::Conflict, false),
        (request, &Outcome::InvalidValue, false),
        (request.create_conflict(), &refusal, false),
        (request.create_conflict(), &Outcome::Conflict, true),
    ] {
        assert_eq!(
            history.checker.observe_outcome(request, outcome).is_ok(),
            is_valid,
            "{outcome:?}"
        );
    }
}
