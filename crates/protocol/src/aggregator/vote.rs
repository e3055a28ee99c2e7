//! An acceptor's votes on one accept, and the messages that carry their shares.

use std::sync::Arc;

use nilhaven_manifest::{AggregatorSecrets, NodeId};

use super::shares::CheckedAccept;
use crate::consortium::Version;
use crate::log_history::RunPosition;
use crate::message::{Accept, AggregatorMessage, Outbox, list_nodes};
use crate::time::{MILLISECOND, Micros};

/// All that the shares of some accepted entries depend on, so that any thread can compute them.
#[derive(Clone)]
pub(super) struct Vote {
    pub version: Arc<Version<AggregatorSecrets>>,
    pub accept: Arc<Accept>,
    /// The entries that the acceptor has voted for.
    pub indices: Vec<usize>,
    pub aggregator: u8,
    /// The position of the log once the votes are synced.
    pub synced: RunPosition,
    pub voted_at: Micros,
}

impl Vote {
    /// Computes the shares, and queues them in `outbox`, whose frames must wait for the sync of the votes.
    pub fn send_shares(&self, outbox: &mut Outbox) {
        let accept = &*self.accept;
        let checked = CheckedAccept::new(&self.version, accept);
        let all_shares = checked.compute_shares(self.aggregator, &self.indices, self.synced);
        for (&index, shares) in self.indices.iter().zip(&all_shares) {
            let member = accept.proposal.entries[index].key.member;
            let slacks_ms = &accept.share_slacks[index];
            let slack = Micros::from(slacks_ms[usize::from(self.aggregator)]) * MILLISECOND;
            for node in list_nodes(accept.gateways[index]) {
                outbox.send_by(
                    NodeId::Member { member, node },
                    AggregatorMessage::Shares(shares.clone()),
                    self.voted_at + slack,
                );
            }
        }
    }
}
