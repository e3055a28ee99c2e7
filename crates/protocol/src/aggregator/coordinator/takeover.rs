//! Hands queries to their successors, and takes over those of failed peers.
//!
//! A takeover is an ordinary second ballot or a repeated accept, so safety does not depend on it.

use super::Coordinator;
use crate::message::{
    Accept, AcceptorMessage, CoordinatorMessage, Handoff, MAX_HANDOFF_QUERIES, MemberQuery,
    NodeBits, Outbox, Prepare, PrepareKind, list_nodes,
};
use crate::time::{Micros, Now};
use crate::timing::{HEARTBEAT_INTERVAL, MIN_MARGIN};

/// Most pauses are over by then. A longer wait would delay the queries of a coordinator that has failed.
const MAX_PREPARE_DELAY: Micros = 4 * HEARTBEAT_INTERVAL;

impl Coordinator {
    /// Queues a copy of `query` for each of its successors.
    pub(super) fn queue_handoffs(&mut self, query: &MemberQuery) {
        for &peer in &query.submit.successors {
            if let Some(queries) = self.handoffs.get_mut(usize::from(peer))
                && peer != self.position.aggregator
            {
                queries.push(query.clone());
            }
        }
    }

    /// Sends the queries that were admitted since the last call to their successors.
    pub(super) fn send_handoffs(&mut self, now: Micros, outbox: &mut Outbox) {
        for (peer, queries) in (0..).zip(&mut self.handoffs) {
            while !queries.is_empty() {
                let count = queries.len().min(MAX_HANDOFF_QUERIES);
                let queries = queries.drain(..count).collect();
                let handoff = Handoff {
                    sent_at: now,
                    queries,
                };
                outbox.send(
                    self.position.get_node(peer),
                    CoordinatorMessage::Handoff(handoff),
                );
            }
        }
    }

    /// Returns when to prepare a query of another coordinator. A prepare voids that coordinator's accept, so it
    /// waits as long as the promises still arrive by the query's `cut_off`, or with the scores of k members.
    pub(super) fn get_prepare_time(&self, cut_off: Micros, now: Micros) -> Micros {
        let needed_at = cut_off.max(now + self.scoring_times.quorum);
        let phase_1_time = self.peers.get_quorum_round_trip(now) + MIN_MARGIN;
        needed_at
            .saturating_sub(phase_1_time)
            .min(now + MAX_PREPARE_DELAY)
    }

    /// Makes `prepare` ordinary if it takes over from coordinators that work. One lost packet silences a
    /// link for longer than the suspicion timeout, but only that link.
    pub(in crate::aggregator) fn demote_false_takeover(&self, prepare: &mut Prepare, now: Micros) {
        if let PrepareKind::Takeover(suspected) = prepare.kind {
            let local = NodeBits::from(!self.is_isolated()) << self.position.aggregator;
            if suspected & !(self.peers.get_working(now) | local) == 0 {
                prepare.kind = PrepareKind::Ordinary;
            }
        }
    }

    /// Starts a second attempt at the queries of suspected peers that can still finish in time. It only
    /// scores them at first; see [`Self::get_prepare_time`].
    pub(super) fn take_over_queries(&mut self, now: Now, outbox: &mut Outbox) {
        let time = now.monotonic;
        self.received_handoffs.remove_expired(time);
        let failed = self.suspected;
        if failed == 0 || self.is_isolated() {
            return;
        }
        let earlier_count = self.takeover_count;
        for peer in list_nodes(failed) {
            let working_at = self.peers.get_working_time(peer);
            for accept in self
                .received_handoffs
                .take_unconfirmed_accepts(peer, working_at, time)
            {
                let accept = Accept {
                    share_slacks: vec![Default::default(); accept.gateways.len()],
                    ..accept.clone()
                };
                outbox.send_to_all(
                    self.position.list_nodes(),
                    AcceptorMessage::Accept(accept.into()),
                );
            }
            for query in self.received_handoffs.take_orphans(peer, failed) {
                // Preempting a query that cannot be saved would only lose it if the peer resumes.
                let is_in_time = time + self.scoring_times.quorum
                    < query.submit.cut_off.saturating_add(4 * MIN_MARGIN);
                if is_in_time || self.peers.is_disconnected(peer) {
                    // If the query is refused, its gateway's hedge remains.
                    let key = query.get_key();
                    let result = self.admit_query(query, Origin::Takeover, now, outbox);
                    self.proposer.observe_handoff(peer, [key], time);
                    self.takeover_count += u64::from(result.is_ok());
                }
            }
        }
        if self.takeover_count > earlier_count {
            self.send_batches(now, outbox);
        }
    }
}

/// How a query has reached this coordinator.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Gateway,
    Takeover,
}
