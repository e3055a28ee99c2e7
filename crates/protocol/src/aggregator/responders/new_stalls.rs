//! Passes members' new stalls between coordinators.
//!
//! A coordinator notices a stall only when its own request is late, which leaves the cover little time. Without
//! these reports, every stall would do that to one batch of each coordinator
//! (journal/design/many-members.md).

use nilhaven_manifest::MemberId;

use super::{Replicas, Responders, Timeliness};
use crate::time::Micros;
use crate::timing::{HEARTBEAT_INTERVAL, STALL_TIMEOUT};

/// How long a report applies. The next heartbeat renews it.
const REPORT_LIFETIME: Micros = 2 * HEARTBEAT_INTERVAL;
/// A report of more than one member in this many says more about its sender's links than about the members.
const MEMBERS_PER_STALL: usize = 32;

impl Replicas {
    /// Returns whether every available node has become over `timeout` overdue within the last [`STALL_TIMEOUT`],
    /// after an answer in time. A slow link to the local node therefore causes no covers at its peers.
    fn has_new_stall(&self, timeout: Micros, now: Micros) -> bool {
        let available = self.nodes.iter().filter(|node| node.is_available(now));
        let delays = available.map(|node| self.get_node_delay(node, now));
        self.last_delay <= timeout
            && (delays.min())
                .is_some_and(|delay| (timeout..timeout + STALL_TIMEOUT).contains(&delay))
    }
}

impl Responders {
    /// Lists, in ascending order, the members that have just stalled. It allows twice the margin, so that the
    /// responses that are late without cause rarely count.
    pub fn list_new_stalls(&self, now: Micros) -> Vec<MemberId> {
        let timeout = self.get_timeout() + self.margin.get();
        let stalled = (self.members.iter()).filter(|entry| entry.1.has_new_stall(timeout, now));
        let mut members = Vec::from_iter(stalled.map(|entry| *entry.0));
        members.sort_unstable();
        members
    }

    /// Takes a peer's [`Self::list_new_stalls`]. Those members are late, so they are both asked and covered.
    pub fn handle_new_stalls(&mut self, members: &[MemberId], now: Micros) {
        if members.len() > 1 + self.members.len() / MEMBERS_PER_STALL {
            return;
        }
        for member in members {
            if let Some(replicas) = self.members.get_mut(member) {
                self.failure_count +=
                    u64::from(replicas.get_best_timeliness(now) == Timeliness::OnTime);
                replicas.late_until = now + REPORT_LIFETIME;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{PING, ROUND_TRIP};
    use super::*;
    use crate::timing::MIN_MARGIN;

    const MEMBER: MemberId = MemberId(0);

    /// Returns eight members of two nodes each.
    fn create_responders() -> Responders {
        let mut responders = Responders::new();
        for (member, node) in (0..8).flat_map(|member| [(member, 0), (member, 1)]) {
            responders.handle_ping(MemberId(member), node, &PING, 0);
        }
        responders
    }

    #[test]
    fn a_stall_is_reported_while_it_is_new_and_affects_every_node() {
        let mut responders = create_responders();
        let overdue_at = 1 + ROUND_TRIP + 2 * MIN_MARGIN;
        responders.start_request(MEMBER, 0, 7, None, 1);
        assert_eq!(responders.list_new_stalls(overdue_at), []);
        responders.start_request(MEMBER, 1, 7, None, 1);
        assert_eq!(responders.list_new_stalls(overdue_at - 1), []);
        assert_eq!(responders.list_new_stalls(overdue_at), [MEMBER]);
        assert_eq!(responders.list_new_stalls(overdue_at + STALL_TIMEOUT), []);
    }

    #[test]
    fn a_member_whose_last_answer_was_as_late_is_not_reported() {
        let mut responders = create_responders();
        let response_time = ROUND_TRIP + 4 * MIN_MARGIN;
        responders.start_request(MEMBER, 0, 7, None, 1);
        responders.handle_response(MEMBER, 0, 7, None, response_time);
        (0..2).for_each(|node| responders.start_request(MEMBER, node, 8, None, response_time));
        assert_eq!(responders.list_new_stalls(2 * response_time), []);
    }

    #[test]
    fn only_a_short_and_recent_report_makes_its_members_late() {
        let judge_member = |report: &[MemberId], now| {
            let mut responders = create_responders();
            responders.handle_new_stalls(report, 0);
            let timeliness = responders.get_timeliness(MEMBER, 0, now, now);
            (timeliness, responders.get_failure_count())
        };
        assert_eq!(judge_member(&[MEMBER], 0), (Timeliness::Late, 1));
        assert_eq!(
            judge_member(&[MEMBER], REPORT_LIFETIME).0,
            Timeliness::OnTime
        );
        assert_eq!(
            judge_member(&[MEMBER, MemberId(1)], 0),
            (Timeliness::OnTime, 0)
        );
        assert_eq!(judge_member(&[MemberId(99)], 0), (Timeliness::OnTime, 0));
    }
}
