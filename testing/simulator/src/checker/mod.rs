//! Checks the protocol's promises against everything that was ever sent, delivered or not.

mod attempts;
mod covers;
mod refusals;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools as _;
use nilhaven_crypto::sharing::{Contribution, Nonce, SumKey, reconstruct_contribution};
use nilhaven_manifest::{Manifest, MemberId, NodeId};
use nilhaven_protocol::member::{AggregatorAddress, Outcome};
use nilhaven_protocol::message::QueryShares;
use nilhaven_protocol::query::{PerIdentifier, QueryKey};
use nilhaven_protocol::tally::Tally;
use nilhaven_protocol::value::{Ballot, Basis, Entry, MemberCounts, Proposal, SumFormat};

use self::attempts::AttemptLog;
pub use self::attempts::Attempts;
pub(crate) use self::covers::{CoverChecker, Snapshot};
pub(crate) use self::refusals::RefusalChecker;
use crate::{Fixture, Levels, Request};

/// A broken promise or invariant.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// P2.
    #[error("TwoValuesChosen: two values got a quorum of votes for {0:?}")]
    TwoValuesChosen(QueryKey),
    /// P2.
    #[error("UnchosenValueOpened: shares from different ballots open an unchosen value of {0:?}")]
    UnchosenValueOpened(QueryKey),
    /// The Paxos invariant behind P2, which fails a few steps before P2 itself.
    #[error(
        "ChosenValueOverridden: a ballot above the chosen one proposes another value for {0:?}"
    )]
    ChosenValueOverridden(QueryKey),
    /// The other Paxos invariant behind P2.
    #[error("BallotReused: one ballot proposes two values for {0:?}")]
    BallotReused(QueryKey),
    /// The invariant behind P6: every quorum that may vote knows of a chosen value.
    #[error("ChosenValueLost: fewer than a quorum of acceptors keep the chosen value of {0:?}")]
    ChosenValueLost(QueryKey),
    /// P1.
    #[error(
        "InvalidVote: a vote on {0:?} has no proposal, fewer than k responders or a wrong count"
    )]
    InvalidVote(QueryKey),
    /// The shares do not open to the sum over the recorded set.
    #[error("WrongSum: the chosen value of {0:?} does not open to the sum over its set")]
    WrongSum(QueryKey),
    /// P1, P2 or P6, as a client sees them.
    #[error("WrongOutcome: a gateway returned {1:?} for {0:?}, which is not the chosen value")]
    WrongOutcome(QueryKey, Box<Outcome>),
    /// P1.
    #[error("MissedDeadline: a gateway did not answer {0:?} at its timeout")]
    MissedDeadline(QueryKey),
    /// A cover does not stand for levels that its owner ever had.
    #[error(
        "InvalidCover: a cover of {0:?} has no key holder's reply, or levels that were never written"
    )]
    InvalidCover(MemberId),
    /// A cover lacks a write that was acknowledged over 3 s earlier.
    #[error("StaleCover: a cover of {0:?} lacks an acknowledged write")]
    StaleCover(MemberId),
    /// A final refusal, or a heartbeat that supports one, although k members were reachable.
    #[error("UnfoundedRefusal: {0} claims a shortfall of members that its inputs do not show")]
    UnfoundedRefusal(NodeId),
    /// P2: query IDs expire early, although the fault model has held.
    #[error("FalseLoss: {0} takes a restart for a loss of values")]
    FalseLoss(NodeId),
    /// An honest OPRF server or holder was reported as faulty.
    #[error("FalseAccusation: {0} is honest")]
    FalseAccusation(String),
    /// A state machine sent a frame that its receiver refuses, or misused its store.
    #[error("BrokenContract: {0}")]
    BrokenContract(String),
    /// Liveness.
    #[error("NoProgress: after the last fault, {0}")]
    NoProgress(&'static str),
}

impl Violation {
    pub(crate) fn from_error(error: impl std::error::Error) -> Self {
        Self::BrokenContract(error.to_string())
    }
}

/// How much of the protocol a simulation has exercised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Frames sent. In a [`crate::Load`], the real ones that they stand for.
    pub frame_count: u64,
    /// Their total size.
    pub byte_count: u64,
    /// The microseconds of CPU time that a [`crate::Load`] has used.
    pub cpu_time: u64,
    /// Batches in them.
    pub batch_request_count: u64,
    /// OPRF requests in them.
    pub oprf_request_count: u64,
    /// Registers with a chosen value.
    pub chosen_count: u64,
    /// Proposals of a second or later distinct value for a register.
    pub rival_count: u64,
    /// Proposals that repeat an earlier ballot's value.
    pub adoption_count: u64,
    /// Those of them whose value came from another committee.
    pub handover_count: u64,
    /// Proposed values with a covered member.
    pub cover_count: u64,
    /// Proposed values that are refusals.
    pub refusal_count: u64,
    /// Queries that a successor took over.
    pub takeover_count: u64,
    /// Messages with an aggregator's shares for a peer's audit.
    pub audit_reply_count: u64,
    /// Final outcomes at gateways.
    pub outcome_count: u64,
    /// Completed recoveries.
    pub recovery_count: u64,
    /// Those of them that started from a bad disk.
    pub bad_disk_count: u64,
}

impl std::ops::AddAssign for Statistics {
    fn add_assign(&mut self, other: Self) {
        self.frame_count += other.frame_count;
        self.byte_count += other.byte_count;
        self.cpu_time += other.cpu_time;
        self.cover_count += other.cover_count;
        self.refusal_count += other.refusal_count;
        self.batch_request_count += other.batch_request_count;
        self.oprf_request_count += other.oprf_request_count;
        self.chosen_count += other.chosen_count;
        self.rival_count += other.rival_count;
        self.adoption_count += other.adoption_count;
        self.handover_count += other.handover_count;
        self.takeover_count += other.takeover_count;
        self.audit_reply_count += other.audit_reply_count;
        self.outcome_count += other.outcome_count;
        self.recovery_count += other.recovery_count;
        self.bad_disk_count += other.bad_disk_count;
    }
}

/// An aggregator's number and its share of each sum.
type Vote = (u8, PerIdentifier<Contribution>);

/// The member counts and the sums of a value that is not a refusal.
type Sums = (MemberCounts, PerIdentifier<Tally>);

struct Value {
    basis: Arc<Basis>,
    entry: Entry,
    first_committee: u8,
    /// `None` for a refusal, and for a set that is smaller than k.
    expected: Option<Sums>,
    sum_keys: Vec<SumKey>,
}

struct Poll {
    committee: u8,
    ballot: Ballot,
    value_index: usize,
    votes: Vec<Vote>,
}

#[derive(Default)]
struct Register {
    values: Vec<Value>,
    polls: Vec<Poll>,
    /// For each lookup and each earlier ballot, the ballot of the lookup's shares.
    lookup_ballots: Vec<Ballot>,
    /// The lowest ballot with a quorum of votes, and the index of its value.
    chosen: Option<(Ballot, usize)>,
}

impl Register {
    fn check_later_proposals(&self, key: QueryKey) -> Result<(), Violation> {
        let is_overridden = self.chosen.is_some_and(|(ballot, value_index)| {
            let mut polls = self.polls.iter();
            polls.any(|poll| poll.ballot > ballot && poll.value_index != value_index)
        });
        require(!is_overridden, Violation::ChosenValueOverridden(key))
    }
}

/// The history of every register.
pub struct Checker {
    fixture: Arc<Fixture>,
    responses: BTreeMap<(usize, Nonce), Levels>,
    /// The keys of `responses` whose member said that its time lags.
    pub(crate) lagging_responses: BTreeSet<(usize, Nonce)>,
    registers: BTreeMap<QueryKey, Register>,
    pub(crate) attempts: AttemptLog,
    /// The counts so far.
    pub statistics: Statistics,
}

impl Checker {
    /// Creates a checker with an empty history.
    pub fn new(fixture: Arc<Fixture>) -> Self {
        Self {
            fixture,
            responses: BTreeMap::new(),
            lagging_responses: BTreeSet::new(),
            registers: BTreeMap::new(),
            attempts: AttemptLog::default(),
            statistics: Statistics::default(),
        }
    }

    /// Records the plaintext behind the response of `member_index` that carries `nonce`.
    pub fn record_response(&mut self, member_index: usize, nonce: Nonce, levels: Levels) {
        self.responses.insert((member_index, nonce), levels);
    }

    pub(crate) fn has_refusal(&self, key: &QueryKey) -> bool {
        let mut values = self
            .registers
            .get(key)
            .into_iter()
            .flat_map(|register| &register.values);
        values.any(|value| value.basis.scoring.is_none())
    }

    /// Returns the number of ballots in which `key` got a quorum of votes.
    pub fn count_quorums(&self, key: &QueryKey) -> usize {
        self.list_quorums()
            .filter(|quorum| quorum.0 == *key)
            .count()
    }

    /// Returns the number of proposals for `key` that lack a quorum of votes, and that a higher prepare has met.
    pub(crate) fn count_rejected_accepts(&self, key: &QueryKey) -> usize {
        let highest_ballot = self.attempts.get_attempts(key).highest_ballot;
        let polls = self
            .registers
            .get(key)
            .into_iter()
            .flat_map(|register| &register.polls);
        polls
            .filter(|poll| {
                poll.votes.len() < self.fixture.get_threshold()
                    && Some(poll.ballot) < highest_ballot
            })
            .count()
    }

    /// Lists the key, the committee and the ballot of every quorum of votes.
    pub(crate) fn list_quorums(&self) -> impl Iterator<Item = (QueryKey, u8, Ballot)> {
        self.registers.iter().flat_map(|(&key, register)| {
            let polls = register
                .polls
                .iter()
                .filter(|poll| poll.votes.len() >= self.fixture.get_threshold());
            polls.map(move |poll| (key, poll.committee, poll.ballot))
        })
    }

    /// Records a proposal that a coordinator of `committee` sent.
    pub fn observe_proposal(
        &mut self,
        committee: u8,
        proposal: &Proposal,
    ) -> Result<(), Violation> {
        let Proposal { ballot, basis, .. } = proposal;
        for entry in &proposal.entries {
            let register = self.registers.entry(entry.key).or_default();
            let known_index = (register.values.iter())
                .position(|value| value.basis == *basis && value.entry == *entry);
            let mut polls = register.polls.iter();
            if let Some(poll) =
                polls.find(|poll| (poll.committee, poll.ballot) == (committee, *ballot))
            {
                require(
                    known_index == Some(poll.value_index),
                    Violation::BallotReused(entry.key),
                )?;
                continue;
            }
            register.polls.push(Poll {
                committee,
                ballot: *ballot,
                value_index: known_index.unwrap_or(register.values.len()),
                votes: Vec::new(),
            });
            if let Some(index) = known_index {
                self.statistics.adoption_count += 1;
                self.statistics.handover_count +=
                    u64::from(register.values[index].first_committee != committee);
            } else {
                self.statistics.rival_count += u64::from(!register.values.is_empty());
                match &basis.scoring {
                    Some(scoring) => {
                        self.statistics.cover_count += u64::from(!scoring.covers.is_empty())
                    }
                    None => self.statistics.refusal_count += 1,
                }
                register.values.push(Value {
                    sum_keys: Request::from_entry(entry)
                        .zip(basis.scoring.as_ref())
                        .map_or_else(Vec::new, |(request, scoring)| {
                            request.derive_sum_keys(
                                &self.fixture,
                                basis.manifest_version,
                                scoring.format,
                            )
                        }),
                    expected: compute_sums(&self.fixture, &self.responses, basis, entry),
                    basis: basis.clone(),
                    entry: entry.clone(),
                    first_committee: committee,
                });
            }
            register.check_later_proposals(entry.key)?;
        }
        Ok(())
    }

    /// Records shares that `acceptor` sent to a node of `member`.
    pub fn observe_vote(
        &mut self,
        acceptor: AggregatorAddress,
        member: MemberId,
        shares: &QueryShares,
    ) -> Result<(), Violation> {
        let key = QueryKey {
            query_id: shares.query_id,
            member,
        };
        let register = self.registers.entry(key).or_default();
        // These shares repeat a vote under another zero seed. `observe_outcome` checks what they open to.
        if register.lookup_ballots.contains(&shares.ballot) {
            return Ok(());
        }
        let poll = (register.polls.iter_mut())
            .find(|poll| (poll.committee, poll.ballot) == (acceptor.committee, shares.ballot))
            .ok_or(Violation::InvalidVote(key))?;
        let value = &register.values[poll.value_index];
        require(
            value.expected.is_some() == value.basis.scoring.is_some()
                && value.expected.as_ref().map(|sums| sums.0) == shares.counts,
            Violation::InvalidVote(key),
        )?;
        if poll.votes.iter().any(|vote| vote.0 == acceptor.aggregator) {
            return Ok(());
        }
        poll.votes
            .push((acceptor.aggregator, shares.shares.clone()));
        let threshold = self.fixture.get_threshold();
        if poll.votes.len() < threshold {
            return Ok(());
        }
        let quorum = poll.votes.iter().rev().take(threshold).collect_vec();
        let is_exact = value
            .expected
            .as_ref()
            .is_none_or(|sums| opens_to(&quorum, &value.sum_keys, sums));
        require(is_exact, Violation::WrongSum(key))?;
        self.statistics.chosen_count += u64::from(register.chosen.is_none());
        let chosen = register
            .chosen
            .get_or_insert((poll.ballot, poll.value_index));
        require(
            chosen.1 == poll.value_index,
            Violation::TwoValuesChosen(key),
        )?;
        chosen.0 = chosen.0.min(poll.ballot);
        register.check_later_proposals(key)
    }

    /// Permits the shares by which acceptors answer `lookup`.
    pub fn observe_lookup(&mut self, lookup: &nilhaven_protocol::message::VoteLookup) {
        let register = self.registers.entry(lookup.key).or_default();
        let polls = (register.polls.iter()).filter(|poll| poll.ballot.epoch < lookup.end_epoch);
        (register.lookup_ballots).extend(polls.map(|poll| lookup.derive_ballot(poll.ballot).0));
    }

    /// Checks that a final `outcome` of `request` is the one that the chosen value gives.
    pub fn observe_outcome(
        &mut self,
        request: Request,
        outcome: &Outcome,
    ) -> Result<(), Violation> {
        if matches!(outcome, Outcome::Rejected(_) | Outcome::FutureId) {
            return Ok(());
        }
        self.statistics.outcome_count += 1;
        let register = self.registers.get(&request.key);
        let chosen = register.and_then(|register| Some(&register.values[register.chosen?.1]));
        let expected = chosen.map(|value| {
            let manifest = self.fixture.get_manifest(value.basis.manifest_version);
            let min_responders = manifest.min_responders;
            let classify = |&tally: &Tally| {
                (
                    tally,
                    manifest.policy.classify(tally.score_sum, tally.flagged_by),
                )
            };
            match &value.expected {
                _ if value.entry.fingerprint != request.compute_fingerprint() => Outcome::Conflict,
                None => Outcome::TooFewResponders { min_responders },
                Some((counts, tallies)) => Outcome::Verdict {
                    identifiers: tallies.iter().map(classify).collect(),
                    counts: *counts,
                    may_use_former_report_age: false,
                    may_include_expired: (value.basis.scoring.as_ref()).is_some_and(|scoring| {
                        let mut live = scoring.answered.iter().zip(scoring.nonces.iter().copied());
                        live.any(|response| self.lagging_responses.contains(&response))
                            || (counts.counted > counts.live
                                && scoring.format == SumFormat::WithFlags)
                    }),
                    member_count: manifest.list_counted_ids().count() as u16,
                    min_responders,
                },
            }
        });
        let violation = Violation::WrongOutcome(request.key, Box::new(outcome.clone()));
        require(expected.as_ref() == Some(outcome), violation)
    }

    /// Plays a member that kept every share: tries each quorum of shares of each unchosen value.
    pub fn check_unchosen_values(&self) -> Result<(), Violation> {
        for (&key, register) in &self.registers {
            for (index, value) in register.values.iter().enumerate() {
                let is_chosen = register.chosen.is_some_and(|chosen| chosen.1 == index);
                let Some(sums) = value.expected.as_ref().filter(|_| !is_chosen) else {
                    continue;
                };
                let polls = register
                    .polls
                    .iter()
                    .filter(|poll| poll.value_index == index);
                let is_opened = polls
                    .flat_map(|poll| &poll.votes)
                    .combinations(self.fixture.get_threshold())
                    .filter(|votes| votes.iter().map(|vote| vote.0).all_unique())
                    .any(|votes| opens_to(&votes, &value.sum_keys, sums));
                require(!is_opened, Violation::UnchosenValueOpened(key))?;
            }
        }
        Ok(())
    }
}

fn require(condition: bool, violation: Violation) -> Result<(), Violation> {
    condition.then_some(()).ok_or(violation)
}

fn opens_to(votes: &[&Vote], sum_keys: &[SumKey], (counts, tallies): &Sums) -> bool {
    tallies.iter().enumerate().all(|(position, tally)| {
        let points = votes.iter().map(|vote| (vote.0, vote.1[position]));
        let sum = sum_keys[position].decode_sum(reconstruct_contribution(points), counts.live);
        Tally::decode(sum, usize::MAX) == Some(*tally)
    })
}

/// Lists the members that count for `querier`, independently of the protocol's cohort rule.
fn list_counted(
    manifest: &Manifest,
    present: &BTreeMap<usize, Nonce>,
    querier: MemberId,
) -> Vec<MemberId> {
    let is_whole =
        |cohort: &Vec<MemberId>| cohort.iter().all(|id| present.contains_key(&id.0.into()));
    let mut groups = manifest.cohorts.clone();
    let own = groups.iter().position(|cohort| cohort.contains(&querier));
    if let Some(own) = own.filter(|&own| groups[own].len() == 2) {
        let tied = std::mem::take(&mut groups[(own + 1) % manifest.cohorts.len()]);
        groups[own].extend(tied);
    }
    for group in &mut groups {
        group.retain(|&member| member != querier);
    }
    groups.push(vec![querier]);
    groups.into_iter().filter(is_whole).flatten().collect()
}

fn compute_sums(
    fixture: &Fixture,
    responses: &BTreeMap<(usize, Nonce), Levels>,
    basis: &Basis,
    entry: &Entry,
) -> Option<Sums> {
    let (manifest, scoring) = (
        fixture.get_manifest(basis.manifest_version),
        basis.scoring.as_ref()?,
    );
    let live = scoring.answered.iter().zip(scoring.nonces.iter().copied());
    let covered = scoring
        .covers
        .iter()
        .map(|cover| (cover.owner_index.into(), cover.nonce));
    let present = BTreeMap::from_iter(live.chain(covered));
    let counted = list_counted(manifest, &present, entry.key.member);
    let counts = MemberCounts {
        live: counted
            .iter()
            .filter(|member| scoring.answered.contains(member.0.into()))
            .count() as u16,
        counted: counted.len() as u16,
    };
    if counts.live < manifest.min_responders
        || present.len() != scoring.nonces.len() + scoring.covers.len()
    {
        return None;
    }
    let request = Request::from_entry(entry)?;
    let mut tallies = PerIdentifier::from_elem(
        Tally {
            score_sum: 0,
            flagged_by: 0,
        },
        request.count_identifiers(),
    );
    for member_index in counted.into_iter().map(|member| usize::from(member.0)) {
        let levels = responses.get(&(member_index, present[&member_index]))?;
        for (tally, level) in tallies.iter_mut().zip(request.list_levels(*levels)) {
            tally.score_sum += u32::from(level);
            tally.flagged_by += u32::from(level > 0);
        }
    }
    Some((counts, tallies))
}
