//! Repeats recent accepts for the other nodes of a member whose gateway has failed.
//!
//! The gateway's clients resend their queries to those nodes, but the shares went to the failed one.
//! A repeated accept has the same ballot and values, so to an acceptor it is a duplicated frame. It
//! saves the retry hop 3 and a round of phase 1, whichever coordinator the retry goes to.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use nilhaven_manifest::MemberId;

use crate::message::{Accept, NodeBits};
use crate::time::Micros;
use crate::timing::QUERY_DEADLINE;
use crate::value::Proposal;

/// How long an accept is repeated: hops 6 and 7, and then the OPRF of the retry.
const ACCEPT_LIFETIME: Micros = QUERY_DEADLINE / 2;
/// The time between two repetitions. A node ignores shares that arrive before it has its tokens.
const REPLAY_INTERVAL: Micros = ACCEPT_LIFETIME / 5;
/// The repetitions after one failure, which outlast the queries that were in flight.
const REPLAY_COUNT: u8 = 6;

/// One member's recently disconnected nodes. They share a schedule, so a member whose nodes keep
/// reconnecting cannot multiply the acceptors' work, which no quota covers.
struct FailedGateways {
    nodes: NodeBits,
    /// The member's other nodes.
    siblings: NodeBits,
    next_replay_at: Micros,
    remaining_count: u8,
}

/// The accepts that one coordinator has just sent.
#[derive(Default)]
pub(super) struct RecentAccepts {
    /// Each with the time of sending, oldest first.
    accepts: VecDeque<(Micros, Arc<Accept>)>,
    failed_gateways: BTreeMap<MemberId, FailedGateways>,
}

impl RecentAccepts {
    pub fn add_accept(&mut self, accept: Arc<Accept>, now: Micros) {
        self.remove_expired(now);
        self.accepts.push_back((now, accept));
    }

    fn remove_expired(&mut self, now: Micros) {
        let is_expired = |entry: &mut (Micros, Arc<Accept>)| now >= entry.0 + ACCEPT_LIFETIME;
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
        let failed = self
            .failed_gateways
            .entry(member)
            .or_insert(FailedGateways {
                nodes: 0,
                siblings,
                next_replay_at: now + REPLAY_INTERVAL / 2,
                remaining_count: 0,
            });
        failed.nodes |= 1 << node;
        failed.siblings = siblings;
        failed.remaining_count = if siblings == 0 { 0 } else { REPLAY_COUNT };
    }

    /// Returns the accepts that are due.
    pub fn poll_replays(&mut self, now: Micros) -> Vec<Accept> {
        self.remove_expired(now);
        self.failed_gateways
            .retain(|_, failed| failed.remaining_count > 0);
        let mut replays = Vec::new();
        for (&member, failed) in &mut self.failed_gateways {
            if now >= failed.next_replay_at {
                failed.next_replay_at = now + REPLAY_INTERVAL;
                failed.remaining_count -= 1;
                let accepts = self.accepts.iter();
                replays
                    .extend(accepts.filter_map(|(_, accept)| failed.create_replay(member, accept)));
            }
        }
        replays
    }
}

impl FailedGateways {
    /// Returns the part of `accept` that these nodes of `member` waited for, addressed to their siblings.
    fn create_replay(&self, member: MemberId, accept: &Accept) -> Option<Accept> {
        let entries = accept.proposal.entries.iter().zip(&accept.gateways);
        let entries: Vec<_> = entries
            .filter(|(entry, gateways)| entry.key.member == member && *gateways & self.nodes != 0)
            .map(|(entry, _)| entry.clone())
            .collect();
        (!entries.is_empty()).then(|| Accept {
            roster: accept.roster,
            gateways: vec![self.siblings; entries.len()],
            share_slacks: vec![Default::default(); entries.len()],
            proposal: Proposal {
                ballot: accept.proposal.ballot,
                basis: accept.proposal.basis.clone(),
                entries,
            },

            ..*accept
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::query::{Fingerprint, QueryId, QueryKey};
    use crate::value::{Ballot, Basis, Entry};

    /// Has one entry of member 0 and one of member 1, for which all their nodes wait.
    fn create_accept() -> Accept {
        let create_entry = |member| Entry {
            key: QueryKey {
                query_id: QueryId([1; 16]),
                member: MemberId(member),
            },
            fingerprint: Fingerprint([2; 16]),
            masked_sums: Default::default(),
        };
        Accept {
            roster: 0,
            proposal: Proposal {
                ballot: Ballot::default(),
                basis: Arc::new(Basis {
                    manifest_version: 1,
                    scoring: None,
                }),
                entries: [0, 1].map(create_entry).into(),
            },
            gateways: vec![NodeBits::MAX; 2],
            share_slacks: vec![Default::default(); 2],
            zero_seed: [3; 32],

            proposed_at_ms: 0,
        }
    }

    #[test]
    fn reconnecting_nodes_get_one_replay_per_interval_of_their_own_entries() {
        let (accept, mut recent) = (create_accept(), RecentAccepts::default());
        recent.add_accept(accept.clone().into(), 0);
        let mut replays = Vec::new();
        for now in (0..2 * ACCEPT_LIFETIME).step_by(REPLAY_INTERVAL as usize / 2) {
            replays.extend(recent.poll_replays(now));
            for node in 1..16 {
                recent.handle_disconnect(MemberId(0), node, 0b1, now);
            }
        }
        assert_eq!(replays.len() as u64, ACCEPT_LIFETIME / REPLAY_INTERVAL);
        for replay in replays {
            assert_eq!(replay.proposal.entries, accept.proposal.entries[..1]);
            assert_eq!(replay.gateways, [0b1]);
        }
    }
}
