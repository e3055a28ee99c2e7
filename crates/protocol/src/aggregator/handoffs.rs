//! The queries of other coordinators that this node takes over if they fail.

use std::collections::VecDeque;

use foldhash::HashSet;

use crate::message::{Handoff, MemberQuery, NodeBits};
use crate::query::QueryKey;
use crate::time::Micros;
use crate::timing::{MAX_SLACK, QUERY_DEADLINE};
use crate::value::Proposal;

/// A query whose coordinator has failed.
pub(super) struct Orphan {
    /// Its times are on the local clock, and its `failed_coordinators` include that coordinator.
    pub query: MemberQuery,
    /// Whether the coordinator has proposed a value, so that no member needs to answer.
    pub is_proposed: bool,
}

/// What one peer has sent within the last [`QUERY_DEADLINE`], oldest first. It is only appended to
/// until the peer fails, so it costs no lookup for each query.
#[derive(Default)]
struct PeerLog {
    /// Each handoff with the local time at which it was sent.
    handoffs: VecDeque<(Micros, Handoff)>,
    query_count: usize,
    /// The keys of the peer's accepts, each with the time of its arrival.
    proposed: VecDeque<(Micros, QueryKey)>,
}

pub(super) struct Handoffs {
    local: u8,
    /// The most queries kept for one peer.
    query_limit: usize,
    /// Indexed by aggregator number.
    logs: Vec<PeerLog>,
}

impl Handoffs {
    pub fn new(local: u8, aggregator_count: u8, query_limit: usize) -> Self {
        Self {
            local,
            query_limit,
            logs: (0..aggregator_count).map(|_| PeerLog::default()).collect(),
        }
    }

    /// Keeps `handoff`, which `sender` sent at the local time `sent_at`.
    pub fn add_handoff(&mut self, sender: u8, handoff: Handoff, sent_at: Micros) {
        if let Some(log) = self.logs.get_mut(usize::from(sender))
            && log.query_count + handoff.queries.len() <= self.query_limit
        {
            log.query_count += handoff.queries.len();
            log.handoffs.push_back((sent_at, handoff));
        }
    }

    pub fn observe_proposal(&mut self, sender: u8, proposal: &Proposal, now: Micros) {
        if let Some(log) = self.logs.get_mut(usize::from(sender))
            && log.query_count > 0
            && log.proposed.len() < self.query_limit
        {
            let keys = proposal.entries.iter().map(|entry| (now, entry.key));
            log.proposed.extend(keys);
        }
    }

    /// Drops what is too old to be of use to a gateway.
    pub fn remove_expired(&mut self, now: Micros) {
        let is_expired = |time: Micros| now >= time + QUERY_DEADLINE;
        for log in &mut self.logs {
            while let Some((_, handoff)) = log.handoffs.pop_front_if(|entry| is_expired(entry.0)) {
                log.query_count -= handoff.queries.len();
            }
            while (log.proposed.pop_front_if(|entry| is_expired(entry.0))).is_some() {}
        }
    }

    /// Removes and returns the possibly unfinished queries of `peer` for which this node is the first
    /// successor outside `failed`. `peer` last showed that it works at `working_at`.
    pub fn take_orphans(&mut self, peer: u8, failed: NodeBits, working_at: Micros) -> Vec<Orphan> {
        let log = &mut self.logs[usize::from(peer)];
        let is_next_successor = |query: &mut MemberQuery| {
            let mut successors = query.submit.successors.iter();
            successors.find(|&&successor| failed & (1 << successor) == 0) == Some(&self.local)
        };
        let mut orphans = Vec::new();
        for (sent_at, handoff) in &mut log.handoffs {
            let clock_offset = sent_at.wrapping_sub(handoff.sent_at) as i64;
            for mut query in handoff.queries.extract_if(.., is_next_successor) {
                let submit = &mut query.submit;
                submit.cut_off = submit.cut_off.saturating_add_signed(clock_offset);
                submit.expires_at = submit.expires_at.saturating_add_signed(clock_offset);
                submit.failed_coordinators |= 1 << peer;
                (submit.successors)
                    .retain(|node| *node != self.local && failed & (1 << *node) == 0);
                orphans.push(Orphan {
                    query,
                    is_proposed: false,
                });
            }
        }
        if orphans.is_empty() {
            return orphans;
        }
        log.query_count -= orphans.len();
        // An accept that left just before the failure may not have reached the farther acceptors.
        let collect_keys = |is_finished: bool| -> HashSet<QueryKey> {
            let proposed = log.proposed.iter();
            proposed
                .filter(|(time, _)| (time + MAX_SLACK <= working_at) == is_finished)
                .map(|(_, key)| *key)
                .collect()
        };
        let (finished, unconfirmed) = (collect_keys(true), collect_keys(false));
        orphans.retain_mut(|orphan| {
            orphan.is_proposed = unconfirmed.contains(&orphan.query.get_key());
            !finished.contains(&orphan.query.get_key())
        });
        orphans
    }
}
