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
const MEMBERS_PER_STALL: usize = 24;

impl Replicas {
    /// Returns whether a node, or with `needs_all_nodes` every available one, has become over `timeout` overdue within
    /// the last [`STALL_TIMEOUT`], after an answer in time and with no newer one. A slow link to the local node
    /// therefore causes no covers at its peers.
    fn has_new_stall(&self, needs_all_nodes: bool, timeout: Micros, now: Micros) -> bool {
        let available = self.nodes.iter().filter(|node| node.is_available(now));
        let delays = available.map(|node| self.get_node_delay(node, now));
        let delay = if needs_all_nodes {
            delays.min()
        } else {
            delays.max()
        };
        self.last_delay <= timeout
            && delay.is_some_and(|delay| (timeout..timeout + STALL_TIMEOUT).contains(&delay))
    }
}

impl Responders {
    /// Allows more than a hedge does, so that the responses that are late without cause rarely count.
    fn get_report_timeout(&self) -> Micros {
        self.get_timeout() + self.margin.get() / if self.is_large_consortium() { 2 } else { 1 }
    }

    /// Lists, in ascending order, the nodes of a large consortium with an overdue request.
    pub fn list_overdue_nodes(&self, now: Micros) -> Vec<(MemberId, u8)> {
        let timeout = self.get_report_timeout();
        let mut overdue_nodes = Vec::new();
        for (&member, replicas) in self.members.iter().filter(|_| self.is_large_consortium()) {
            let overdue = (0..).zip(&replicas.nodes).filter(|(_, node)| {
                !node.outstanding.is_empty() && node.get_delay(now, now) > timeout
            });
            overdue_nodes.extend(overdue.map(|(number, _)| (member, number)));
        }
        overdue_nodes.sort_unstable();
        overdue_nodes
    }

    /// Takes a peer's [`Self::list_overdue_nodes`]. Those nodes are asked last, so a false report causes no cover.
    pub fn avoid_nodes(&mut self, nodes: &[(MemberId, u8)], now: Micros) {
        for &(member, number) in nodes {
            if let Some(node) = self.get_node_mut(member, number) {
                node.avoided_until = node.avoided_until.max(now + REPORT_LIFETIME);
            }
        }
    }

    /// Lists, in ascending order, the members that have just stalled. A large consortium asks few spare nodes, and
    /// nearly every batch meets a new stall, so it does not wait to see whether the other nodes answer.
    pub fn list_new_stalls(&self, now: Micros) -> Vec<MemberId> {
        let timeout = self.get_report_timeout();
        let stalled = (self.members.iter()).filter(|entry| {
            entry
                .1
                .has_new_stall(!self.is_large_consortium(), timeout, now)
        });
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
        create_members(8)
    }

    fn create_members(member_count: u16) -> Responders {
        let mut responders = Responders::new();
        for (member, node) in (0..member_count).flat_map(|member| [(member, 0), (member, 1)]) {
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
    fn a_large_consortium_reports_the_stall_of_one_node_until_a_sibling_answers() {
        let mut responders = create_members(200);
        let overdue_at = 1 + ROUND_TRIP + 3 * MIN_MARGIN / 2;
        responders.start_request(MEMBER, 0, 7, None, 1);
        assert_eq!(responders.list_new_stalls(overdue_at - 1), []);
        assert_eq!(responders.list_new_stalls(overdue_at), [MEMBER]);
        assert_eq!(responders.list_new_stalls(overdue_at + STALL_TIMEOUT), []);
        responders.start_request(MEMBER, 1, 7, None, 2);
        responders.handle_response(MEMBER, 1, 7, None, ROUND_TRIP);
        assert_eq!(responders.list_new_stalls(overdue_at), []);
    }

    #[test]
    fn a_peer_asks_an_overdue_node_last_while_the_report_lasts() {
        let (mut reporter, mut peer) = (create_members(200), create_members(200));
        reporter.start_request(MEMBER, 0, 7, None, 1);
        assert_eq!(reporter.list_overdue_nodes(ROUND_TRIP + MIN_MARGIN), []);
        let now = 2 * STALL_TIMEOUT;
        peer.avoid_nodes(&reporter.list_overdue_nodes(now), now);
        let selected =
            [now, now + REPORT_LIFETIME].map(|time| peer.select_node(MEMBER, 0b11, 1, time));
        assert_eq!(
            selected,
            [1, 0].map(|node| Some((Timeliness::OnTime, node)))
        );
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
