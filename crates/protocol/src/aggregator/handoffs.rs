//! The queries of other coordinators that this node takes over if they fail.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashSet;

use crate::message::{Accept, Handoff, MemberQuery, NodeBits};
use crate::query::QueryKey;
use crate::time::Micros;
use crate::timing::{MAX_SLACK, QUERY_DEADLINE};

/// What one peer has sent within the last [`QUERY_DEADLINE`], oldest first. It is only appended to
/// until the peer fails, so it costs no lookup for each query.
#[derive(Default)]
struct PeerLog {
    /// Each handoff with the local time at which it was sent.
    handoffs: VecDeque<(Micros, Handoff)>,
    query_count: usize,
    /// The peer's accepts, each with the time of its arrival.
    accepts: VecDeque<(Micros, Arc<Accept>)>,
    entry_count: usize,
    /// The accepts that arrived before this time need no forwarding.
    forwarded_until: Micros,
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

    pub fn add_accept(&mut self, sender: u8, accept: &Arc<Accept>, now: Micros) {
        if let Some(log) = self.logs.get_mut(usize::from(sender))
            && log.query_count > 0
            && log.entry_count + log.accepts.len() < self.query_limit
        {
            log.entry_count += accept.proposal.entries.len();
            log.accepts.push_back((now, Arc::clone(accept)));
        }
    }

    /// Returns, once, the accepts that `peer` sent around its failure at `working_at`. They may not have
    /// reached the farther acceptors.
    pub fn take_unconfirmed_accepts(
        &mut self,
        peer: u8,
        working_at: Micros,
        now: Micros,
    ) -> impl Iterator<Item = &Accept> {
        let log = &mut self.logs[usize::from(peer)];
        let start = std::mem::replace(&mut log.forwarded_until, now + 1)
            .max(working_at.saturating_sub(MAX_SLACK));
        log.accepts
            .iter()
            .filter(move |(time, _)| *time >= start)
            .map(|(_, accept)| &**accept)
    }

    /// Drops what is too old to be of use to a gateway.
    pub fn remove_expired(&mut self, now: Micros) {
        let is_expired = |time: Micros| now >= time + QUERY_DEADLINE;
        for log in &mut self.logs {
            while let Some((_, handoff)) = log.handoffs.pop_front_if(|entry| is_expired(entry.0)) {
                log.query_count -= handoff.queries.len();
            }
            while let Some((_, accept)) = log.accepts.pop_front_if(|entry| is_expired(entry.0)) {
                log.entry_count -= accept.proposal.entries.len();
            }
        }
    }

    /// Removes and returns the unproposed queries of `peer` for which this node is the first successor
    /// outside `failed`. Their times are on the local clock, and their `failed_coordinators` include `peer`.
    pub fn take_orphans(&mut self, peer: u8, failed: NodeBits) -> Vec<MemberQuery> {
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
                orphans.push(query);
            }
        }
        if orphans.is_empty() {
            return orphans;
        }
        log.query_count -= orphans.len();
        let entries = log
            .accepts
            .iter()
            .flat_map(|(_, accept)| &accept.proposal.entries);
        let proposed: HashSet<QueryKey> = entries.map(|entry| entry.key).collect();
        orphans.retain(|orphan| !proposed.contains(&orphan.get_key()));
        orphans
    }
}
