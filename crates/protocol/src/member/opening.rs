//! The opening of one query: collects the acceptors' shares, and reconstructs the sums.

use nilhaven_crypto::Token;
use nilhaven_crypto::sharing::reconstruct_contribution;
use nilhaven_manifest::{MemberSecrets, Verdict};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::conflicts::Vote;
use super::links::AggregatorAddress;
use crate::consortium::Versions;
use crate::message::{NodeBits, QueryShares, Rejection};
use crate::query::{Fingerprint, PerIdentifier, QueryKey};
use crate::tally::{Tally, decide_verdict};
use crate::value::{Ballot, MemberCounts};

/// The most ballots whose shares a query keeps for one acceptor. Each coordinator sends one.
const MAX_BALLOTS_PER_ACCEPTOR: usize = 16;

/// How a query ended at a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Final: the sums over a responder set of at least k.
    Verdict {
        /// The sum and its verdict for each identifier.
        identifiers: PerIdentifier<(Tally, Verdict)>,
        /// The size of the responder set.
        counts: MemberCounts,
        /// Whether a member is covered, or its time lags. It is false for a value of an earlier release, whose answer must not change.
        may_include_expired: bool,
        /// `allows_former_report_age`, in the manifest version of the value.
        may_use_former_report_age: bool,
        /// The number of members in the manifest version of the value.
        member_count: u16,
        /// k, in the manifest version of the value.
        min_responders: u16,
    },
    /// Final: fewer than k members counted.
    TooFewResponders {
        /// k, in the manifest version of the value.
        min_responders: u16,
    },
    /// Final: the query ID was decided for other identifiers.
    Conflict,
    /// The query ID's timestamp is ahead of the committee's clock.
    FutureId,
    /// The opened value is impossible, so a member or an aggregator is faulty. Nothing is returned.
    InvalidValue,
    /// Nothing was opened. A value may have been chosen all the same, and a retry returns it.
    Rejected(Rejection),
}

impl Outcome {
    /// Returns whether the outcome is that of an opened value.
    pub(super) fn is_final(&self) -> bool {
        matches!(
            self,
            Self::Verdict { .. } | Self::TooFewResponders { .. } | Self::Conflict
        )
    }

    /// Returns whether an opened sum is impossible or tampered, which an audit may explain.
    pub(super) fn has_invalid_sum(&self) -> bool {
        match self {
            Self::Verdict { identifiers, .. } => identifiers
                .iter()
                .any(|&(tally, verdict)| tally.is_tampered(verdict)),
            outcome => *outcome == Self::InvalidValue,
        }
    }
}

/// The shares that one query has received.
pub(super) struct Opening {
    key: QueryKey,
    fingerprint: Fingerprint,
    tokens: PerIdentifier<Token>,
    committee: u8,
    shares: SmallVec<[(u8, QueryShares); 3]>,
    /// If set, only the votes of lower epochs count.
    pub end_epoch: Option<u32>,
    /// See [`Query::needs_former_format`](super::Query::needs_former_format).
    pub needs_former_format: bool,
    /// The acceptors that have no such vote.
    abstainers: NodeBits,
}

impl Opening {
    pub fn new(key: QueryKey, fingerprint: Fingerprint, tokens: &[Token], committee: u8) -> Self {
        Self {
            key,
            fingerprint,
            tokens: tokens.into(),
            committee,
            shares: SmallVec::new(),
            end_epoch: None,
            needs_former_format: false,
            abstainers: 0,
        }
    }

    /// Records that `acceptor` has no vote below [`Self::end_epoch`].
    pub fn add_abstainer(&mut self, acceptor: AggregatorAddress) {
        self.abstainers |=
            NodeBits::from(acceptor.committee == self.committee) << acceptor.aggregator;
    }

    /// Returns whether no ballot below [`Self::end_epoch`] can have a quorum, whatever the remaining acceptors reply.
    pub fn is_lookup_exhausted(&self, aggregator_count: usize) -> bool {
        let replied = (self.shares.iter()).fold(self.abstainers, |bits, vote| bits | 1 << vote.0);
        // Each lookup gives a ballot another incarnation.
        let count_voters = |ballot: Ballot| {
            let votes = (self.shares.iter()).filter(|(_, vote)| {
                (vote.ballot.epoch, vote.ballot.round) == (ballot.epoch, ballot.round)
            });
            votes
                .fold(0 as NodeBits, |bits, vote| bits | 1 << vote.0)
                .count_ones() as usize
        };
        let max_count = self
            .shares
            .iter()
            .map(|(_, vote)| count_voters(vote.ballot))
            .max();
        let remaining_count = aggregator_count.saturating_sub(replied.count_ones() as usize);
        self.end_epoch.is_some()
            && 2 * (max_count.unwrap_or(0) + remaining_count) <= aggregator_count
    }

    pub fn has_shares(&self) -> bool {
        !self.shares.is_empty()
    }

    /// Selects the votes for the ballot and the value of `shares`.
    fn select_votes(
        &self,
        shares: &QueryShares,
    ) -> impl Iterator<Item = &(u8, QueryShares)> + Clone {
        self.shares.iter().filter(|(_, vote)| {
            vote.ballot == shares.ballot
                && vote.fingerprint == shares.fingerprint
                && vote.manifest_version == shares.manifest_version
                && vote.counts == shares.counts
                && vote.has_flags == shares.has_flags
                && vote.is_time_lagging == shares.is_time_lagging
                && vote.shares.len() == shares.shares.len()
        })
    }

    /// Returns the quorum's votes, once [`Self::add_shares`] has returned an outcome for `shares`.
    pub fn list_quorum_votes(&self, shares: &QueryShares) -> Vec<Vote> {
        let get_address = |aggregator| AggregatorAddress {
            committee: self.committee,
            aggregator,
        };
        let votes = self.select_votes(shares);
        votes
            .map(|(aggregator, vote)| (get_address(*aggregator), vote.clone()))
            .collect()
    }

    /// Takes one acceptor's shares. Returns the outcome once a quorum has voted in one ballot, which
    /// is exactly when the value is chosen.
    pub fn add_shares(
        &mut self,
        acceptor: AggregatorAddress,
        shares: &QueryShares,
        versions: &Versions<MemberSecrets>,
    ) -> Option<Outcome> {
        let version = versions.get(shares.manifest_version)?;
        let consortium = &version.consortium;
        let is_duplicate = |(aggregator, earlier): &(u8, QueryShares)| {
            *aggregator == acceptor.aggregator && earlier.ballot == shares.ballot
        };
        let is_too_new = (self.end_epoch).is_some_and(|epoch| shares.ballot.epoch >= epoch);
        if acceptor.committee != self.committee
            || is_too_new
            || self.shares.iter().any(is_duplicate)
        {
            return None;
        }
        let is_from_acceptor = |vote: &(u8, QueryShares)| vote.0 == acceptor.aggregator;
        if self
            .shares
            .iter()
            .filter(|vote| is_from_acceptor(vote))
            .count()
            >= MAX_BALLOTS_PER_ACCEPTOR
        {
            self.shares
                .remove(self.shares.iter().position(is_from_acceptor)?);
        }
        self.shares.push((acceptor.aggregator, shares.clone()));
        let votes = self.select_votes(shares);
        if votes.clone().count() < consortium.get_threshold() {
            return None;
        }
        if shares.fingerprint != self.fingerprint {
            return Some(Outcome::Conflict);
        }
        let manifest = &consortium.manifest;
        let min_responders = manifest.min_responders;
        let Some(counts) = shares.counts else {
            return Some(Outcome::TooFewResponders { min_responders });
        };
        if self.needs_former_format && shares.has_flags {
            return Some(Outcome::Conflict);
        }
        if counts.live < min_responders || shares.shares.len() != self.tokens.len() {
            return Some(Outcome::InvalidValue);
        }
        // A retry's value may be of another manifest version than its submission.
        let labels =
            (self.key).derive_labels(&shares.fingerprint, manifest.version, self.tokens.len());
        let sealing_key = &version.secrets.sealing_key;
        let sum_keys = if shares.has_flags {
            sealing_key.derive_sum_keys(&labels, &self.tokens)
        } else {
            manifest.derive_sum_keys(sealing_key, &labels, &self.tokens)
        };
        let open_sum = |position: usize| {
            let points = votes
                .clone()
                .map(|(aggregator, vote)| (*aggregator, vote.shares[position]));
            decide_verdict(
                reconstruct_contribution(points),
                sum_keys[position],
                counts.live,
                manifest,
            )
        };
        let identifiers: Option<PerIdentifier<_>> =
            (0..shares.shares.len()).map(open_sum).collect();
        Some(
            identifiers.map_or(Outcome::InvalidValue, |identifiers| Outcome::Verdict {
                identifiers,
                counts,
                may_include_expired: shares.is_time_lagging
                    || (shares.has_flags && counts.counted > counts.live),
                may_use_former_report_age: manifest.allows_former_report_age,
                member_count: version.consortium.counted_member_count as u16,
                min_responders,
            }),
        )
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;

    use super::*;
    use crate::consortium::{Consortium, Version};
    use crate::query::QueryId;

    #[test]
    fn shares_of_many_ballots_are_bounded_and_displace_no_other_acceptor() {
        let mut consortium = generate_consortium(4, 3, 2, 2, &mut rand::rng());
        let versions = Versions::new(Version {
            consortium: Consortium::new(consortium.manifest),
            secrets: consortium.member_secrets.remove(0),
            installed_at: None,
        });
        let (query_id, fingerprint) = (QueryId([1; 16]), Fingerprint([2; 16]));
        let member = nilhaven_manifest::MemberId(0);
        let mut opening = Opening::new(QueryKey { query_id, member }, fingerprint, &[], 0);
        let mut add_refusal = |aggregator, round| {
            let shares = QueryShares {
                query_id,
                ballot: Ballot {
                    round,
                    ..Ballot::default()
                },
                fingerprint,
                manifest_version: 1,
                counts: None,
                proposed_at_ms: 0,
                synced: Default::default(),
                shares: PerIdentifier::new(),
                has_flags: true,
                is_time_lagging: false,
            };
            opening.add_shares(
                AggregatorAddress {
                    committee: 0,
                    aggregator,
                },
                &shares,
                &versions,
            )
        };
        assert_eq!(add_refusal(0, 0), None);
        assert!((1..1_000).all(|round| add_refusal(1, round).is_none()));
        assert_eq!(
            add_refusal(2, 0),
            Some(Outcome::TooFewResponders { min_responders: 2 })
        );
        assert_eq!(opening.shares.len(), 2 + MAX_BALLOTS_PER_ACCEPTOR);
    }
}
