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
    /// Whether a majority listed the value under one ballot.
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

    /// Returns the chosen values of `key`. If the records show none, returns every accepted value instead: an acceptor
    /// may keep only its highest ballot, so the evidence for a chosen value can be overwritten.
    pub(super) fn find_candidates(&self, key: QueryKey) -> SmallVec<[Candidate<'a>; 2]> {
        let proposals = self.iter_proposals(key);
        let mut candidates: SmallVec<[Candidate; 2]> = SmallVec::new();
        for proposal in proposals.clone() {
            let is_same_vote = |other: &&Proposal| {
                (other.committee, other.ballot, &other.value)
                    == (proposal.committee, proposal.ballot, &proposal.value)
            };
            let votes = proposals.clone().filter(is_same_vote);
            let is_chosen = votes
                .fold(0, |mask, other| mask | other.acceptors)
                .count_ones()
                >= self.majority;
            match candidates
                .iter_mut()
                .find(|candidate| *candidate.value == proposal.value)
            {
                Some(candidate) => candidate.is_chosen |= is_chosen,
                None => candidates.push(Candidate {
                    value: &proposal.value,
                    is_chosen,
                }),
            }
        }
        if candidates.iter().any(|candidate| candidate.is_chosen) {
            candidates.retain(|candidate| candidate.is_chosen);
        }
        candidates
    }
}
