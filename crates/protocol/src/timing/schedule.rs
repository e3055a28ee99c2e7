//! A committee's one stream of batches: slots of equal length, which its aggregators own in turn.
//!
//! A slow or failed aggregator keeps its slot, and gateways skip it. The others then send no more batches than before, and
//! no slot moves (journal/design/slow-aggregators.md).

use serde::{Deserialize, Serialize};

use super::MAX_MARGIN;
use crate::time::Micros;

/// The longest slot.
pub const MAX_SLOT_LENGTH: Micros = MAX_MARGIN;

/// The slots on one aggregator node's monotonic clock. Nodes that disagree on them only cause extra batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// The number of aggregators. Each has one slot in each period, in the order of their numbers.
    pub slot_count: u8,
    /// The time between two batches of the committee.
    pub slot_length: Micros,
    /// The time of aggregator 0's batch, modulo the period.
    pub phase: Micros,
}

impl Schedule {
    pub(crate) fn is_valid(&self) -> bool {
        self.slot_length <= MAX_SLOT_LENGTH && self.phase < self.get_period()
    }

    /// Returns the time between two slots of one aggregator.
    pub(crate) fn get_period(&self) -> Micros {
        self.slot_length * Micros::from(self.slot_count)
    }

    /// Returns the time from `time` until the next slot of `aggregator`.
    pub(crate) fn get_slot_delay(&self, aggregator: u8, time: Micros) -> Micros {
        let period = self.get_period();
        let offset = self.phase + Micros::from(aggregator) * self.slot_length;
        (offset + period - time % period) % period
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
        (self.slot_count, self.slot_length) == (other.slot_count, other.slot_length)
            && difference.min(self.get_period() - difference) <= tolerance
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCHEDULE: Schedule = Schedule {
        slot_count: 3,
        slot_length: 10,
        phase: 25,
    };

    #[test]
    fn aggregators_have_their_slots_in_turn_on_any_clock() {
        for clock_offset in [0, 7, -7, -3_000, i64::MAX - 4_000] {
            let schedule = SCHEDULE.convert_clock(clock_offset);
            let time = (3_025 + clock_offset) as Micros;
            let delays = [0, 1, 2].map(|aggregator| schedule.get_slot_delay(aggregator, time));
            assert_eq!(delays, [0, 10, 20]);
        }
    }

    #[test]
    fn phases_are_compared_modulo_the_period() {
        assert!(SCHEDULE.is_close_to(&SCHEDULE.convert_clock(6), 6));
        assert!(!SCHEDULE.is_close_to(&SCHEDULE.convert_clock(7), 6));
    }

    #[test]
    fn a_schedule_needs_a_slot_and_a_bounded_slot_length() {
        assert!(SCHEDULE.is_valid());
        for (slot_count, slot_length) in [(0, 10), (3, 0), (3, Micros::MAX), (1, 25)] {
            assert!(
                !Schedule {
                    slot_count,
                    slot_length,
                    ..SCHEDULE
                }
                .is_valid()
            );
        }
    }
}
