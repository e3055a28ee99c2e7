//! Gives each member its own phase for periodic messages.
//!
//! A start of the committee or a new manifest restarts all members' intervals at once. With hundreds of members, their
//! messages would then fill the aggregators' interfaces once in each interval (journal/design/many-members.md).

use nilhaven_manifest::MemberId;

use crate::time::Micros;

/// 2^16 divided by the golden ratio, whose multiples are evenly spread for any number of members.
pub const GOLDEN_RATIO_STEP: u16 = 40_503;

/// The members whose messages may coincide. They cause no queue.
const UNPHASED_MEMBER_COUNT: u16 = 8;

/// Returns when a node of `member` repeats work that it does at `now`: after at most `interval`, and at least three
/// quarters of it. From the fourth repetition on, the times have the member's phase on the node's clock.
/// The first `UNPHASED_MEMBER_COUNT` members need no phase.
pub fn compute_repeat_time(member: MemberId, interval: Micros, now: Micros) -> Micros {
    if member.0 < UNPHASED_MEMBER_COUNT {
        return now + interval;
    }
    let phase = (Micros::from(member.0.wrapping_mul(GOLDEN_RATIO_STEP)) * interval) >> u16::BITS;
    now + interval - ((now + phase) % interval).min(interval / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Micros = 1_000;

    #[test]
    fn members_that_start_together_spread_evenly_over_the_interval() {
        let mut counts = [0; 10];
        for member in (64..464).map(MemberId) {
            let mut time = 123_456;
            for repetition in 0..8 {
                let gap = compute_repeat_time(member, INTERVAL, time) - time;
                let min_gap = if repetition < 4 { 750 } else { INTERVAL };
                assert!((min_gap..=INTERVAL).contains(&gap), "{member:?}: {gap}");
                time += gap;
            }
            counts[(time % INTERVAL / 100) as usize] += 1;
        }
        assert!(counts.iter().all(|count| (37..=43).contains(count)));
    }
}
