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
use crate::query::QueryKey;
use crate::time::Micros;
use crate::value::Ballot;

/// The rates of two monotonic clocks differ by less than one part in this many.
const CLOCK_DRIFT_DIVISOR: Micros = 1_000;

struct Opening {
    key: QueryKey,
    ballot: Ballot,
    /// The value was chosen before this time of the local monotonic clock.
    chosen_before: Micros,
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
            chosen_before: now.saturating_sub(witness.age - witness.age / CLOCK_DRIFT_DIVISOR),
        };
        self.0.insert((member, node), opening);
    }

    pub fn append(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    /// Removes all witnesses, and returns a member whose value `registers` lack although it was chosen before
    /// `merged_through`. Only query IDs before `end_ms` count, since a watermark of `end_ms` must end the finding.
    pub fn find_lost_value(
        &mut self,
        registers: &Registers<impl DecisionStore>,
        merged_through: Micros,
        end_ms: u64,
    ) -> io::Result<Option<MemberId>> {
        let timestamps_ms = registers.store.get_marks().watermark_ms..end_ms;
        for Opening {
            key,
            ballot,
            chosen_before,
        } in std::mem::take(&mut self.0).into_values()
        {
            if chosen_before < merged_through
                && timestamps_ms.contains(&key.query_id.get_timestamp_ms())
                && registers.store.get(&key)?.map(|value| value.ballot) < Some(ballot)
            {
                return Ok(Some(key.member));
            }
        }
        Ok(None)
    }
}
