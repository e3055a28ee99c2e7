//! Spreads a batch's requests over time, farthest member first.
//!
//! Hundreds of frames take a thread and an interface several milliseconds. Sent at once, they would delay votes and
//! heartbeats, and the last members would seem late (journal/design/many-members.md).

use std::cmp::Reverse;

use nilhaven_manifest::MemberId;

use super::Responders;
use crate::time::{MILLISECOND, Micros};
use crate::timing::{MIN_MARGIN, SMALL_CONSORTIUM_SIZE};

/// The time between two empty requests, which a virtual machine with a user-space network keeps up with.
const FRAME_TIME: Micros = 45;
/// How much later than the farthest members a delayed one may answer.
const MAX_EXCESS_TIME: Micros = MIN_MARGIN * 3 / 8;
/// 4 Gbit/s.
const BYTES_PER_MICROSECOND: usize = 500;

/// A member's position among the receivers of a batch.
#[derive(Clone, Copy, Default)]
pub(super) struct SendRank {
    /// The members that are asked earlier; 0 in a small consortium.
    rank: Micros,
    /// The longest delay with which it answers at most [`MAX_EXCESS_TIME`] after the farthest members.
    max_delay: Micros,
    /// Whether it is in the farthest quarter of the members.
    pub is_far: bool,
}

impl Responders {
    /// Ranks the members of `round_trips`, of which the farthest have `longest_round_trip`.
    pub(super) fn rank_receivers(
        &mut self,
        round_trips: impl Iterator<Item = (Micros, MemberId)>,
        longest_round_trip: Micros,
    ) {
        let mut round_trips = Vec::from_iter(round_trips);
        round_trips.sort_unstable_by_key(|&(round_trip, member)| (Reverse(round_trip), member));
        let far_count = round_trips.len() / 4;
        let is_large = round_trips.len() > SMALL_CONSORTIUM_SIZE;
        for (index, (round_trip, member)) in round_trips.into_iter().enumerate() {
            self.members.entry(member).or_default().send_rank = SendRank {
                rank: if is_large { index as Micros } else { 0 },
                max_delay: longest_round_trip.saturating_sub(round_trip) + MAX_EXCESS_TIME,
                is_far: index < far_count,
            };
        }
    }

    /// Returns how long after a batch's start its request of `byte_count` bytes leaves for `member`.
    pub fn get_send_delay(&self, member: MemberId, byte_count: usize) -> Micros {
        let frame_time = FRAME_TIME + (byte_count / BYTES_PER_MICROSECOND) as Micros;
        self.members.get(&member).map_or(0, |replicas| {
            let SendRank {
                rank, max_delay, ..
            } = replicas.send_rank;
            // Several requests share a step.
            (rank * frame_time).min(max_delay) / MILLISECOND * MILLISECOND
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delays in milliseconds of members whose round trips fall by `step` from 40 ms.
    fn list_delays(member_count: u16, step: Micros, byte_count: usize) -> Vec<Micros> {
        let (mut responders, longest) = (Responders::new(), 40 * MILLISECOND);
        let members = (0..member_count).map(MemberId);
        let round_trips = (members.clone()).map(|id| (longest - Micros::from(id.0) * step, id));
        responders.rank_receivers(round_trips, longest);
        let delays = members.map(|member| responders.get_send_delay(member, byte_count));
        delays.map(|delay| delay / MILLISECOND).collect()
    }

    #[test]
    fn nearer_members_are_asked_later_but_answer_hardly_later_than_the_farthest() {
        let delays = list_delays(400, 75, 2_000);
        assert!(delays.is_sorted());
        assert_eq!([delays[0], delays[100], delays[399]], [0, 4, 19]);
        assert_eq!(list_delays(400, 75, 64_000)[399], 32);
        assert_eq!(list_delays(400, 0, 64_000)[399], 3);
    }

    #[test]
    fn a_small_consortium_is_asked_at_once() {
        assert_eq!(list_delays(64, 400, 64_000), [0; 64]);
    }
}
