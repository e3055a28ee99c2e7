//! The votes that have recently shown a conflict.
//!
//! After a conflict, the HTTP layer looks for the answer under other forms of the identifiers. These votes answer
//! such lookups, since a second ballot would often miss the request's deadline.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::links::AggregatorAddress;
use crate::message::QueryShares;
use crate::query::{Fingerprint, QueryId};
use crate::time::Micros;
use crate::timing::QUERY_DEADLINE;

/// One acceptor's shares.
pub(super) type Vote = (AggregatorAddress, QueryShares);

#[derive(Default)]
pub(super) struct Conflicts {
    /// For each query ID, the time of its last conflict, and a quorum's votes in one ballot.
    votes: HashMap<QueryId, (Micros, Vec<Vote>)>,
    /// Every insertion, oldest first.
    insertions: VecDeque<(Micros, QueryId)>,
}

impl Conflicts {
    pub fn insert(&mut self, query_id: QueryId, votes: Vec<Vote>, now: Micros) {
        self.votes.insert(query_id, (now, votes));
        self.insertions.push_back((now, query_id));
    }

    /// Returns the votes that have chosen the value of `query_id`, or none without a recent conflict.
    pub fn get_votes(&self, query_id: QueryId) -> &[Vote] {
        self.votes.get(&query_id).map_or(&[], |(_, votes)| votes)
    }

    pub fn get_chosen_fingerprint(&self, query_id: QueryId) -> Option<Fingerprint> {
        Some(self.get_votes(query_id).first()?.1.fingerprint)
    }

    pub fn remove_expired(&mut self, now: Micros) {
        while let Some((inserted_at, query_id)) =
            (self.insertions).pop_front_if(|(inserted_at, _)| now >= *inserted_at + QUERY_DEADLINE)
        {
            if (self.votes.get(&query_id)).is_some_and(|entry| entry.0 == inserted_at) {
                self.votes.remove(&query_id);
            }
        }
    }
}
