//! Asks the peers for a chosen value that the local store lacks, to distinguish a missed accept from a loss.
//!
//! Every quorum of voting acceptors has one that holds a chosen value or has expired it. The lookup uses the
//! requests of a recovery, which release 0.4.0 answers too.

use std::collections::BTreeMap;

use rand::Rng as _;
use rand::rngs::StdRng;

use crate::aggregator::position::Position;
use crate::message::{AcceptorMessage, Outbox, RecoveryReply, RecoveryRequest};
use crate::query::QueryKey;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::value::Ballot;

/// How often a peer is asked whether it votes.
const STATE_REQUEST_INTERVAL: Micros = 100 * MILLISECOND;
/// How often each later request is sent. A page of values can take 8 MiB.
const RETRANSMISSION_INTERVAL: Micros = SECOND;

pub(super) enum LookupResult {
    /// A peer holds the value.
    Found,
    /// A peer has expired the key with this watermark.
    Expired(u64),
    /// A quorum lacks the value.
    Lost,
}

/// The requests to one peer: for its state, its values and then its watermark.
struct PeerRead {
    request: RecoveryRequest,
    /// `None` until `request` has been sent.
    request_id: Option<u64>,
    send_at: Micros,
    /// The incarnation and the epoch in which the peer has said that it votes.
    voter: Option<(u64, u32)>,
}

impl PeerRead {
    fn new(send_at: Micros) -> Self {
        Self {
            request: RecoveryRequest::ReadEpoch,
            request_id: None,
            send_at,
            voter: None,
        }
    }
}

pub(super) struct Lookup {
    position: Position,
    pub key: QueryKey,
    pub ballot: Ballot,
    /// The peers that are not known to lack the value.
    reads: BTreeMap<u8, PeerRead>,
}

impl Lookup {
    pub fn new(position: Position, key: QueryKey, ballot: Ballot) -> Self {
        let peers = (0..position.aggregator_count).filter(|&peer| peer != position.aggregator);
        Self {
            position,
            key,
            ballot,
            reads: peers.map(|peer| (peer, PeerRead::new(0))).collect(),
        }
    }

    /// Sends the requests that are due.
    pub fn send_requests(
        &mut self,
        roster: u32,
        rng: &mut StdRng,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        for (&peer, read) in self
            .reads
            .iter_mut()
            .filter(|(_, read)| now >= read.send_at)
        {
            read.send_at = now
                + read
                    .voter
                    .map_or(STATE_REQUEST_INTERVAL, |_| RETRANSMISSION_INTERVAL);
            let request = AcceptorMessage::RecoveryRequest {
                request_id: *read.request_id.get_or_insert_with(|| rng.next_u64()),
                roster,
                request: read.request.clone(),
            };
            outbox.send(self.position.get_node(peer), request);
        }
    }

    pub fn is_expected(&self, peer: u8, request_id: u64) -> bool {
        (self.reads.get(&peer)).is_some_and(|read| read.request_id == Some(request_id))
    }

    /// Handles a reply for which [`Self::is_expected`] holds.
    pub fn handle_reply(
        &mut self,
        peer: u8,
        incarnation: u64,
        reply: RecoveryReply,
        local_epoch: u32,
        now: Micros,
    ) -> Option<LookupResult> {
        use {RecoveryReply as Reply, RecoveryRequest as Request};

        let (key, read) = (self.key, self.reads.get_mut(&peer)?);
        if read.voter.is_some_and(|voter| voter.0 != incarnation) {
            *read = PeerRead::new(now);
            return None;
        }
        read.request = match (&read.request, reply) {
            (Request::ReadEpoch, Reply::Epoch(state)) if state.is_voting => {
                read.voter = Some((incarnation, state.epoch));
                Request::ReadValues {
                    buckets: vec![key.get_bucket()],
                    from: Some(key),
                }
            }
            (Request::ReadValues { .. }, Reply::Values { proposals, .. }) => {
                let proposals =
                    (proposals.iter()).filter(|proposal| proposal.ballot >= self.ballot);
                let mut entries = proposals.flat_map(|proposal| &proposal.entries);
                if entries.any(|entry| entry.key == key) {
                    return Some(LookupResult::Found);
                }
                Request::ReadWatermark
            }
            (Request::ReadWatermark, Reply::Watermark(watermark_ms)) => {
                if key.query_id.get_timestamp_ms() < watermark_ms {
                    return Some(LookupResult::Expired(watermark_ms));
                }
                // The process with the lower epoch may be superseded, and lack its replacement's votes.
                if read.voter != Some((incarnation, local_epoch)) {
                    *read = PeerRead::new(now + RETRANSMISSION_INTERVAL);
                    return None;
                }
                self.reads.remove(&peer);
                let lacking_count = usize::from(self.position.aggregator_count) - self.reads.len();
                return (lacking_count >= self.position.get_threshold())
                    .then_some(LookupResult::Lost);
            }
            _ => return None,
        };
        (read.request_id, read.send_at) = (None, now);
        None
    }
}
