//! A committee's one stream of batches: slots of equal length, which its coordinators own in turn.

use serde::{Deserialize, Serialize};

use super::MAX_MARGIN;
use crate::message::NodeBits;
use crate::time::Micros;

/// The longest slot.
pub const MAX_SLOT_LENGTH: Micros = MAX_MARGIN;

/// The slots on one aggregator node's monotonic clock. Nodes that disagree on them only cause extra batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// The aggregators that have one slot in each period, in the order of their numbers.
    pub owners: NodeBits,
    /// The time between two batches of the committee.
    pub slot_length: Micros,
    /// The time of the first owner's batch, modulo the period.
    pub phase: Micros,
}

impl Schedule {
    pub(crate) fn is_valid(&self) -> bool {
        self.slot_length <= MAX_SLOT_LENGTH && self.phase < self.get_period()
    }

    /// Returns the time between two slots of one owner.
    pub(crate) fn get_period(&self) -> Micros {
        self.slot_length * Micros::from(self.owners.count_ones())
    }

    /// Returns the time from `time` until the next batch of `aggregator`, if it is an owner.
    pub(crate) fn get_slot_delay(&self, aggregator: u8, time: Micros) -> Option<Micros> {
        let (bit, period) = (1 << aggregator, self.get_period());
        let index = Micros::from((self.owners & (bit - 1)).count_ones());
        let offset = self.phase + index * self.slot_length;
        (self.owners & bit != 0).then(|| (offset + period - time % period) % period)
    }

    /// Returns the same slots on a clock that is `clock_offset` ahead.
    pub(crate) fn convert_clock(self, clock_offset: i64) -> Self {
        let period = self.get_period();
        let phase = (self.phase + clock_offset.rem_euclid(period as i64) as Micros) % period;
        Self { phase, ..self }
    }

    /// Returns whether `other` has the same slots, at most `tolerance` earlier or later.
    pub(crate) fn is_close_to(&self, other: &Self, tolerance: Micros) -> bool {
        let difference = self.phase.abs_diff(other.phase);
        (self.owners, self.slot_length) == (other.owners, other.slot_length)
            && difference.min(self.get_period() - difference) <= tolerance
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCHEDULE: Schedule = Schedule {
        owners: 0b10101,
        slot_length: 10,
        phase: 25,
    };

    #[test]
    fn owners_have_their_slots_in_turn_on_any_clock() {
        for clock_offset in [0, 7, -7, -3_000, i64::MAX - 4_000] {
            let schedule = SCHEDULE.convert_clock(clock_offset);
            let time = (3_025 + clock_offset) as Micros;
            let delays = [0, 1, 2, 4].map(|aggregator| schedule.get_slot_delay(aggregator, time));
            assert_eq!(delays, [Some(0), None, Some(10), Some(20)]);
        }
    }

    #[test]
    fn phases_are_compared_modulo_the_period() {
        assert!(SCHEDULE.is_close_to(&SCHEDULE.convert_clock(6), 6));
        assert!(!SCHEDULE.is_close_to(&SCHEDULE.convert_clock(7), 6));
    }

    #[test]
    fn a_schedule_needs_an_owner_and_a_bounded_slot_length() {
        assert!(SCHEDULE.is_valid());
        for (owners, slot_length) in [(0, 10), (7, 0), (7, Micros::MAX), (1, 25)] {
            assert!(
                !Schedule {
                    owners,
                    slot_length,
                    ..SCHEDULE
                }
                .is_valid()
            );
        }
    }
}
