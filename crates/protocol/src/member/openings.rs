//! The last value that a member node has opened in each committee. See [`Witness`].

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::message::{QueryShares, Witness};
use crate::query::QueryId;
use crate::time::{MILLISECOND, Micros};
use crate::value::Ballot;

/// An opening as it outlives its process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedOpening {
    /// See [`Witness::query_id`].
    pub query_id: QueryId,
    /// See [`Witness::ballot`].
    pub ballot: Ballot,
    /// See [`Witness::opened_at_ms`].
    pub opened_at_ms: u64,
}

/// For each committee, a witness and the time at which its age was 0.
#[derive(Default)]
pub(super) struct Openings(BTreeMap<u8, (Witness, Micros)>);

impl Openings {
    /// Records that `shares` have completed a quorum of `committee`.
    pub fn insert(&mut self, committee: u8, shares: &QueryShares, now: Micros) {
        let witness = Witness {
            query_id: shares.query_id,
            ballot: shares.ballot,
            age: 0,
            opened_at_ms: None,
        };
        self.0.insert(committee, (witness, now));
    }

    pub fn restore(&mut self, committee: u8, opening: SavedOpening, now: Micros) {
        let witness = Witness {
            query_id: opening.query_id,
            ballot: opening.ballot,
            age: 0,
            opened_at_ms: Some(opening.opened_at_ms),
        };
        self.0.insert(committee, (witness, now));
    }

    pub fn get_witness(&self, committee: u8, now: Micros) -> Option<Witness> {
        let &(witness, recorded_at) = self.0.get(&committee)?;
        let age = now.saturating_sub(recorded_at);
        Some(Witness { age, ..witness })
    }

    /// `unix_ms` is the committee's clock at `now`.
    pub fn list_saved(&self, unix_ms: u64, now: Micros) -> BTreeMap<u8, SavedOpening> {
        let convert = |(&committee, &(witness, recorded_at)): (&u8, &(Witness, Micros))| {
            let age_ms = now.saturating_sub(recorded_at) / MILLISECOND;
            let opening = SavedOpening {
                query_id: witness.query_id,
                ballot: witness.ballot,
                opened_at_ms: (witness.opened_at_ms).unwrap_or(unix_ms.saturating_sub(age_ms)),
            };
            (committee, opening)
        };
        self.0.iter().map(convert).collect()
    }
}
