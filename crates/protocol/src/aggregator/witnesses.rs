//! Detects a loss of values that no disk shows, as when all disks are empty or old.
//!
//! A recovery finds every value that was chosen before it. Each member node names the last value that it has
//! opened. If the store lacks one that precedes the recovery, the fault model has been exceeded.

use std::collections::BTreeMap;
use std::io;

use nilhaven_manifest::MemberId;

use super::registers::Registers;
use crate::decision_store::DecisionStore;
use crate::message::Witness;
use crate::query::{MAX_FUTURE_MS, QueryKey};
use crate::time::Micros;
use crate::value::Ballot;

/// The rates of two monotonic clocks differ by less than one part in this many.
const CLOCK_DRIFT_DIVISOR: Micros = 1_000;

struct Opening {
    key: QueryKey,
    ballot: Ballot,
    /// The value was chosen before this time of the local monotonic clock.
    chosen_before: Micros,
    /// See [`Witness::opened_at_ms`].
    opened_at_ms: Option<u64>,
}

/// A recovery's finished merge of its sources' values.
#[derive(Clone, Copy)]
pub(super) struct Merge {
    /// The merge finds every value that was chosen before this time.
    pub started_at: Micros,
    /// The same on the committee's clock.
    pub started_at_ms: u64,
    /// Whether a quorum of the sources was voting or attested.
    pub has_intact_quorum: bool,
}

impl Merge {
    /// Returns a timestamp above that of every query ID which was decided before the merge.
    pub fn get_id_limit_ms(&self) -> u64 {
        self.started_at_ms.saturating_add(MAX_FUTURE_MS)
    }
}

/// The unchecked witness of each member node.
#[derive(Default)]
pub(super) struct Witnesses(BTreeMap<(MemberId, u8), Opening>);

impl Witnesses {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds a `witness` that has arrived at `now`.
    pub fn insert(&mut self, member: MemberId, node: u8, witness: Witness, now: Micros) {
        let opening = Opening {
            key: QueryKey {
                query_id: witness.query_id,
                member,
            },
            ballot: witness.ballot,
            opened_at_ms: witness.opened_at_ms,
            chosen_before: now.saturating_sub(witness.age - witness.age / CLOCK_DRIFT_DIVISOR),
        };
        self.0.insert((member, node), opening);
    }

    pub fn append(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    /// Removes all witnesses, and returns a member whose value `registers` lack although `merge` should have found it.
    pub fn find_lost_value(
        &mut self,
        registers: &Registers<impl DecisionStore>,
        merge: Merge,
    ) -> io::Result<Option<MemberId>> {
        // The watermark that follows a loss must end the finding.
        let timestamps_ms = registers.store.get_marks().watermark_ms..merge.get_id_limit_ms();
        for opening in std::mem::take(&mut self.0).into_values() {
            let key = opening.key;
            // A wrong wall clock must not cast doubt on an intact quorum.
            let is_earlier = opening.chosen_before < merge.started_at
                || (!merge.has_intact_quorum
                    && (opening.opened_at_ms).is_some_and(|unix_ms| unix_ms < merge.started_at_ms));
            if is_earlier
                && timestamps_ms.contains(&key.query_id.get_timestamp_ms())
                && registers.store.get(&key)?.map(|value| value.ballot) < Some(opening.ballot)
            {
                return Ok(Some(key.member));
            }
        }
        Ok(None)
    }
}
