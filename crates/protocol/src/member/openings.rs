//! The openings by which a member node shows that a committee has lost values. See [`Witness`].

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

/// For each committee, witnesses with the times at which their ages were 0.
#[derive(Default)]
pub(super) struct Openings {
    last: BTreeMap<u8, (Witness, Micros)>,
    /// Those with the latest query ID. The last opening may be the retry of an old ID.
    highest: BTreeMap<u8, (Witness, Micros)>,
}

impl Openings {
    /// Records that `shares` have completed a quorum of `committee`.
    pub fn insert(&mut self, committee: u8, shares: &QueryShares, now: Micros) {
        let witness = Witness {
            query_id: shares.query_id,
            ballot: shares.ballot,
            age: 0,
            opened_at_ms: None,
        };
        self.insert_witness(committee, witness, now);
    }

    pub fn restore(&mut self, committee: u8, opening: SavedOpening, now: Micros) {
        let witness = Witness {
            query_id: opening.query_id,
            ballot: opening.ballot,
            age: 0,
            opened_at_ms: Some(opening.opened_at_ms),
        };
        self.insert_witness(committee, witness, now);
    }

    fn insert_witness(&mut self, committee: u8, witness: Witness, now: Micros) {
        self.last.insert(committee, (witness, now));
        let highest = self.highest.entry(committee).or_insert((witness, now));
        if witness.query_id.get_timestamp_ms() >= highest.0.query_id.get_timestamp_ms() {
            *highest = (witness, now);
        }
    }

    pub fn list_witnesses(&self, committee: u8, now: Micros) -> impl Iterator<Item = Witness> {
        let last = self.last.get(&committee);
        let highest = (self.highest.get(&committee)).filter(|&highest| Some(highest) != last);
        (highest.into_iter().chain(last)).map(move |&(witness, recorded_at)| Witness {
            age: now.saturating_sub(recorded_at),
            ..witness
        })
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
        self.last.iter().map(convert).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::query::QueryKey;

    #[test]
    fn later_id_replaces_an_opening_that_was_saved_while_the_clock_was_ahead() {
        let create_id = |bucket| QueryKey::create_first_in_bucket(bucket).query_id;
        let saved = SavedOpening {
            query_id: create_id(1),
            ballot: Ballot::default(),
            opened_at_ms: 86_400_000,
        };
        let expected = Witness {
            query_id: create_id(2),
            ballot: Ballot::default(),
            age: 0,
            opened_at_ms: None,
        };
        let mut openings = Openings::default();
        openings.restore(0, saved, 0);
        openings.insert_witness(0, expected, 0);
        assert_eq!(Vec::from_iter(openings.list_witnesses(0, 0)), [expected]);
    }
}
