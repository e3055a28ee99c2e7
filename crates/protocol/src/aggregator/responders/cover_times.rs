//! Schedules a member's spare request and its cover backwards from the cut-off.
//!
//! A member that is hedged only once it is late needs its round trip, the timeout and its holders' round trip, which
//! together often exceed a query's time (journal/design/hedge-schedule.md).

use nilhaven_manifest::MemberId;

use super::Responders;
use crate::consortium::Consortium;
use crate::time::Micros;
use crate::timing::MIN_MARGIN;

impl Responders {
    /// Updates each member's round trip to the nearest holders of both kinds. `round_trips` is by member index.
    pub(super) fn update_cover_round_trips(
        &mut self,
        consortium: &Consortium,
        round_trips: &[Option<Micros>],
    ) {
        let find_nearest =
            |holders: &[usize]| holders.iter().filter_map(|&index| round_trips[index]).min();
        for (member, holders) in consortium.manifest.members.iter().zip(&consortium.holders) {
            if let Some(replicas) = self.members.get_mut(&member.id) {
                let nearest = find_nearest(&holders.table).zip(find_nearest(&holders.key));
                replicas.cover_round_trip = nearest.map(|(table, key)| table.max(key));
            }
        }
    }

    /// Returns whether `member` has answered nothing since a request that is now late. Its other nodes may seem
    /// on time only because they have not been asked.
    pub fn is_silent(&self, member: MemberId, now: Micros) -> bool {
        let replicas = self.members.get(&member);
        let expected_at = replicas.and_then(|replicas| replicas.list_expected_times().min());
        expected_at.is_some_and(|time| time + self.get_timeout() < now)
    }

    /// Returns whether a batch asks two nodes of `member` at once: if it would otherwise wait for that member last,
    /// or if the consortium is small, cores are idle, and `available_time` may be too short for a cover once the member is overdue.
    pub fn needs_spare_node(&self, member: MemberId, available_time: Micros, now: Micros) -> bool {
        let replicas = self.members.get(&member);
        (replicas.zip(self.get_round_trip(member, now))).is_some_and(|(replicas, round_trip)| {
            let hedge_round_trip = replicas.cover_round_trip.unwrap_or(round_trip);
            let delay = self.get_usual_delay() + self.short_margin.get();
            let lacks_time = round_trip + hedge_round_trip + 2 * delay > available_time;
            let has_capacity = !self.lacks_idle_cores && !self.is_large_consortium();
            replicas.send_rank.is_far || (lacks_time && has_capacity)
        })
    }

    /// Returns when to cover `member` unless it answers before. `requests` has the node and sending time of each
    /// request, and `find_cut_off` returns the batch's first cut-off from a given time on.
    ///
    /// A cover costs eighteen live answers, and most late ones arrive within one more [`MIN_MARGIN`]. It waits for
    /// that only while it can still meet the cut-off, and never starts before the member is overdue.
    pub fn get_cover_time(
        &self,
        member: MemberId,
        requests: &[(u8, Micros)],
        find_cut_off: impl Fn(Micros) -> Option<Micros>,
        now: Micros,
    ) -> Option<Micros> {
        let (replicas, &(node, sent_at)) = self.members.get(&member).zip(requests.first())?;
        let expected_at = sent_at + replicas.nodes.get(usize::from(node))?.allowed_round_trip;
        // A stall of the whole member may have begun with an earlier batch, at any node.
        let silent_from = (replicas.list_expected_times()).fold(expected_at, Micros::min);
        let late_at = silent_from + self.get_timeout();
        let overdue_at = if requests.get(1).is_some_and(|spare| spare.1 == sent_at) {
            late_at.min(expected_at + self.median_delay + self.short_margin.get())
        } else {
            late_at
        };

        let response_time = replicas.cover_round_trip? + self.get_usual_delay();
        let cut_off = find_cut_off(now + response_time + self.short_margin.get());
        let latest_start = cut_off.map_or(Micros::MAX, |cut_off| {
            cut_off.saturating_sub(response_time + self.margin.get() + MIN_MARGIN)
        });
        Some(latest_start.clamp(overdue_at, late_at + MIN_MARGIN))
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{PING, ROUND_TRIP};
    use super::*;
    use crate::time::MILLISECOND;
    use crate::timing::estimators::Margin;

    const MEMBER: MemberId = MemberId(0);
    const SENT_AT: Micros = 100 * MILLISECOND;

    /// The member has round trips of 20 ms to its two nodes and 10 ms to its holders. The margins are 8 and 3 ms.
    fn create_responders() -> Responders {
        let mut responders = Responders::new();
        (0..2).for_each(|node| responders.handle_ping(MEMBER, node, &PING, 0));
        responders
            .members
            .get_mut(&MEMBER)
            .unwrap()
            .cover_round_trip = Some(ROUND_TRIP / 2);
        responders.short_margin = Margin::new(3 * MILLISECOND, 0, 2);
        responders
    }

    /// Both times are milliseconds after [`SENT_AT`].
    fn get_cover_delay_ms(responders: &Responders, node_count: usize, cut_off_ms: u64) -> u64 {
        let cut_off = SENT_AT + cut_off_ms * MILLISECOND;
        let requests = &[(0, SENT_AT), (1, SENT_AT)][..node_count];
        let find_cut_off = |time| Some(cut_off).filter(|&cut_off| cut_off >= time);
        let time = responders.get_cover_time(MEMBER, requests, find_cut_off, SENT_AT);
        (time.unwrap() - SENT_AT) / MILLISECOND
    }

    #[test]
    fn a_cover_starts_earlier_for_a_near_cut_off_but_not_before_the_member_is_overdue() {
        let responders = &create_responders();
        let list_delays = |node_count| {
            [100, 58, 40].map(|cut_off_ms| get_cover_delay_ms(responders, node_count, cut_off_ms))
        };
        assert_eq!(list_delays(1), [36, 32, 28]);
        assert_eq!(list_delays(2), [36, 32, 23]);
    }

    #[test]
    fn a_delay_that_all_members_share_postpones_a_cover() {
        let mut responders = create_responders();
        responders.median_delay = 15 * MILLISECOND;
        assert_eq!(get_cover_delay_ms(&responders, 2, 40), 38);
    }

    #[test]
    fn the_silence_of_one_node_counts_for_its_member_until_a_sibling_answers() {
        let mut responders = create_responders();
        responders.start_request(MEMBER, 1, 7, None, SENT_AT - 30 * MILLISECOND);
        assert!(responders.is_silent(MEMBER, SENT_AT));
        assert_eq!(get_cover_delay_ms(&responders, 1, 100), 6);

        responders.start_request(MEMBER, 0, 8, None, SENT_AT - ROUND_TRIP);
        responders.handle_response(MEMBER, 0, 8, None, SENT_AT);
        assert!(!responders.is_silent(MEMBER, SENT_AT));
        assert_eq!(get_cover_delay_ms(&responders, 1, 100), 36);
    }

    #[test]
    fn a_near_member_needs_a_spare_node_only_if_its_cover_could_miss_the_cut_off() {
        let responders = create_responders();
        let needs_spare = |time_ms| responders.needs_spare_node(MEMBER, time_ms * MILLISECOND, 0);
        assert_eq!([35, 36].map(needs_spare), [true, false]);
    }

    #[test]
    fn only_a_far_member_gets_a_spare_node_on_scarce_cores() {
        let mut responders = create_responders();
        responders.lacks_idle_cores = true;
        assert!(!responders.needs_spare_node(MEMBER, 0, 0));
        responders
            .members
            .get_mut(&MEMBER)
            .unwrap()
            .send_rank
            .is_far = true;
        assert!(responders.needs_spare_node(MEMBER, Micros::MAX, 0));
    }
}
