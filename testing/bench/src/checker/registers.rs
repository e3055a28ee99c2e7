//! Determines, for each query, which values were accepted and which were chosen.

use rayon::prelude::*;
use smallvec::SmallVec;

use crate::record::QueryKey;
use crate::{Proposal, Value};

pub(super) struct Registers<'a> {
    proposals: &'a [Proposal],
    /// A query and the index of a proposal that names it, sorted.
    entries: Vec<(QueryKey, u32)>,
    majority: u32,
}

/// A distinct value of one register.
pub(super) struct Candidate<'a> {
    pub(super) value: &'a Value,
    /// Whether a majority voted for the value under one ballot.
    pub(super) is_chosen: bool,
}

impl<'a> Registers<'a> {
    pub(super) fn new(proposals: &'a [Proposal], aggregator_count: u8) -> Self {
        let mut entries: Vec<(QueryKey, u32)> = proposals
            .par_iter()
            .enumerate()
            .flat_map_iter(|(index, proposal)| {
                proposal.queries.iter().map(move |&key| (key, index as u32))
            })
            .collect();
        entries.par_sort_unstable();
        Self {
            proposals,
            entries,
            majority: u32::from(aggregator_count) / 2 + 1,
        }
    }

    /// Returns the proposals that name `key`.
    pub(super) fn iter_proposals(
        &self,
        key: QueryKey,
    ) -> impl Iterator<Item = &'a Proposal> + Clone {
        let start = self.entries.partition_point(|entry| entry.0 < key);
        let entries = self.entries[start..]
            .iter()
            .take_while(move |entry| entry.0 == key);
        entries.map(|entry| &self.proposals[entry.1 as usize])
    }

    /// Returns whether a majority has voted for the ballot and the value of `proposal` in register `key`.
    fn is_chosen(&self, key: QueryKey, proposal: &Proposal) -> bool {
        let votes = self.iter_proposals(key).filter(|other| {
            !other.is_copy
                && (other.committee, other.ballot, &other.value)
                    == (proposal.committee, proposal.ballot, &proposal.value)
        });
        let voters = votes.fold(0, |mask, other| mask | other.acceptors);
        voters.count_ones() >= self.majority
    }

    /// Returns the rule of Paxos that the votes and copies of `key` break, if any.
    pub(super) fn find_conflict(&self, key: QueryKey) -> Option<&'static str> {
        let proposals = self.iter_proposals(key);
        let find_cause = |first: &Proposal, second: &Proposal| {
            let is_same_committee = first.committee == second.committee;
            if is_same_committee && first.ballot == second.ballot {
                Some("one ballot has two values")
            } else if !self.is_chosen(key, first) {
                None
            } else if self.is_chosen(key, second) {
                Some("a majority voted for each of two values")
            } else {
                (is_same_committee && second.ballot > first.ballot)
                    .then_some("a ballot above that of the chosen value has another value")
            }
        };
        proposals.clone().find_map(|first| {
            let mut rivals = proposals
                .clone()
                .filter(|second| second.value != first.value);
            rivals.find_map(|second| find_cause(first, second))
        })
    }

    /// Returns the chosen values of `key`. If the records show none, because some votes could not be collected,
    /// returns those of each committee's highest ballot: every ballot above a chosen one has its value.
    pub(super) fn find_candidates(&self, key: QueryKey) -> SmallVec<[Candidate<'a>; 2]> {
        let proposals = self.iter_proposals(key);
        let is_highest = |proposal: &Proposal| {
            (proposals.clone()).all(|other| {
                other.committee != proposal.committee || other.ballot <= proposal.ballot
            })
        };
        let mut candidates: SmallVec<[Candidate; 2]> = SmallVec::new();
        for proposal in proposals.clone() {
            let (value, is_chosen) = (&proposal.value, self.is_chosen(key, proposal));
            match candidates
                .iter_mut()
                .find(|candidate| candidate.value == value)
            {
                Some(candidate) => candidate.is_chosen |= is_chosen,
                None if is_chosen || is_highest(proposal) => {
                    candidates.push(Candidate { value, is_chosen })
                }
                None => {}
            }
        }
        if candidates.iter().any(|candidate| candidate.is_chosen) {
            candidates.retain(|candidate| candidate.is_chosen);
        }
        candidates
    }
}
