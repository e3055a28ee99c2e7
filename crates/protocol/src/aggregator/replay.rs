//! Repeats recent accepts for the other nodes of a member whose gateway has failed.
//!
//! The gateway's clients resend their queries to those nodes, but the shares went to the failed one.
//! A repeated accept has the same ballot and values, so to an acceptor it is a duplicated frame. It
//! saves the retry hop 3 and a round of phase 1, whichever coordinator the retry goes to.

use std::collections::VecDeque;

use nilhaven_manifest::MemberId;

use crate::message::{Accept, NodeBits};
use crate::time::{MILLISECOND, Micros};
use crate::value::Proposal;

/// How long an accept is repeated: hops 6 and 7, and then the OPRF of the retry.
const ACCEPT_LIFETIME: Micros = 100 * MILLISECOND;
/// The time between two repetitions. A node ignores shares that arrive before it has its tokens.
const REPLAY_INTERVAL: Micros = 20 * MILLISECOND;
/// The repetitions after one failure, which outlast the queries that were in flight.
const REPLAY_COUNT: u8 = 6;

struct FailedGateway {
    member: MemberId,
    node: u8,
    /// The member's other nodes.
    siblings: NodeBits,
    next_replay_at: Micros,
    remaining_count: u8,
}

/// The accepts that one coordinator has just sent.
#[derive(Default)]
pub(super) struct RecentAccepts {
    /// Each with the time of sending, oldest first.
    accepts: VecDeque<(Micros, Accept)>,
    failed_gateways: Vec<FailedGateway>,
}

impl RecentAccepts {
    pub fn add_accept(&mut self, accept: Accept, now: Micros) {
        self.remove_expired(now);
        self.accepts.push_back((now, accept));
    }

    fn remove_expired(&mut self, now: Micros) {
        let is_expired = |entry: &mut (Micros, Accept)| now >= entry.0 + ACCEPT_LIFETIME;
        while self.accepts.pop_front_if(is_expired).is_some() {}
    }

    /// Handles the loss of the link to `node` of `member`, whose linked nodes are `siblings`.
    pub fn handle_disconnect(
        &mut self,
        member: MemberId,
        node: u8,
        siblings: NodeBits,
        now: Micros,
    ) {
        self.failed_gateways
            .retain(|failed| (failed.member, failed.node) != (member, node));
        self.failed_gateways.push(FailedGateway {
            member,
            node,
            siblings,
            next_replay_at: now + REPLAY_INTERVAL / 2,
            remaining_count: if siblings == 0 { 0 } else { REPLAY_COUNT },
        });
    }

    /// Returns the accepts that are due.
    pub fn poll_replays(&mut self, now: Micros) -> Vec<Accept> {
        self.remove_expired(now);
        self.failed_gateways
            .retain(|failed| failed.remaining_count > 0);
        let mut replays = Vec::new();
        for failed in &mut self.failed_gateways {
            if now >= failed.next_replay_at {
                failed.next_replay_at = now + REPLAY_INTERVAL;
                failed.remaining_count -= 1;
                let accepts = self.accepts.iter();
                replays.extend(accepts.filter_map(|(_, accept)| failed.create_replay(accept)));
            }
        }
        replays
    }
}

impl FailedGateway {
    /// Returns the part of `accept` that this gateway waited for, addressed to its siblings.
    fn create_replay(&self, accept: &Accept) -> Option<Accept> {
        let entries = accept.proposal.entries.iter().zip(&accept.gateways);
        let entries: Vec<_> = entries
            .filter(|(entry, gateways)| {
                entry.key.member == self.member && *gateways & (1 << self.node) != 0
            })
            .map(|(entry, _)| entry.clone())
            .collect();
        (!entries.is_empty()).then(|| Accept {
            gateways: vec![self.siblings; entries.len()],
            share_senders: vec![NodeBits::MAX; entries.len()],
            proposal: Proposal {
                ballot: accept.proposal.ballot,
                basis: accept.proposal.basis.clone(),
                entries,
            },
            is_new: false,
            ..*accept
        })
    }
}
