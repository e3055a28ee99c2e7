//! A node's outgoing frames. Small messages leave at once. Payloads wait in bounded queues, and leave
//! in chunks by priority, under a relay's bandwidth budget.
//!
//! The budget also covers the shards that a relay receives: it pays for the acknowledgements that
//! open the senders' windows, and sends them only while it has nothing to forward.

pub(crate) mod link;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::time::convert_to_seconds;
use nilhaven_protocol::timing::TokenBucket;
use serde::Serialize;

use crate::message::{FrameError, MemberNodeId, Transmit, decode_value, encode_value};
use crate::payload::PayloadId;
use crate::timing::{BURST_DURATION, MAX_SHARD_QUEUE_TIME, MAX_VERSION_QUEUE_TIME, Micros};
pub(crate) use link::LINK_MESSAGE_TAG;
pub(crate) use link::Lane;
use link::{CHUNK_BYTES, Link, LinkMessage};

/// The shards that may wait for one peer. A holder fetches those that were dropped.
const MAX_LINK_QUEUE_BYTES: usize = 64 << 20;
/// The shards that may wait for all peers. The copies of a payload count apart, but share memory.
const MAX_QUEUE_BYTES: usize = 512 << 20;
/// The room beyond those limits that only versions may use.
const VERSION_RESERVE_BYTES: usize = 16 << 20;
/// Shards get one byte for this many of versions, because only new shards shrink the deltas.
const VERSION_BYTES_PER_SHARD_BYTE: usize = 3;

/// A queued payload, and the node that would repeat its request if it waited too long.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ticket {
    pub id: PayloadId,
    /// `None` for this node.
    pub requester: Option<MemberNodeId>,
}

struct Transfer {
    destination: NodeId,
    frame: Bytes,
    offset: usize,
    ticket: Option<Ticket>,
    queued_at: Micros,
}

/// A lane, and the order of arrival.
type TransferKey = (Lane, u64);

/// A complete frame from a peer.
pub(crate) struct Received<'a> {
    pub frame: Cow<'a, [u8]>,
    /// Where to queue a payload of the frame.
    pub lane: Lane,
}

#[derive(Default)]
pub(crate) struct Outbox {
    messages: VecDeque<Transmit>,
    transfers: BTreeMap<TransferKey, Transfer>,
    transfer_count: u64,
    queued_bytes: usize,
    links: BTreeMap<NodeId, Link>,
    /// The peers that wait for an acknowledgement.
    ack_requesters: BTreeSet<NodeId>,
    /// `None` if there is no budget.
    bucket: Option<TokenBucket>,
    /// While it is at least a chunk, shards precede versions.
    shard_credit_bytes: i64,
    dropped_count: u64,
    now: Micros,
}

impl Outbox {
    pub fn handle_connect(&mut self, peer: NodeId) {
        self.handle_disconnect(peer);
        self.links.insert(peer, Link::default());
    }

    pub fn handle_disconnect(&mut self, peer: NodeId) {
        self.remove_transfers(|_, transfer| transfer.destination == peer);
        self.links.remove(&peer);
        self.ack_requesters.remove(&peer);
    }

    pub fn list_peers(&self) -> Vec<NodeId> {
        self.links.keys().copied().collect()
    }

    pub fn set_rate(&mut self, bytes_per_s: u64, now: Micros) {
        self.advance_time(now);
        let rate = bytes_per_s.max(1) as f64;
        let capacity = rate * convert_to_seconds(BURST_DURATION);
        (self.bucket)
            .get_or_insert_with(|| TokenBucket::new_empty(rate, capacity, now))
            .set_limits(rate, capacity);
    }

    /// Refills the budget, and drops the payloads that have waited too long.
    pub fn advance_time(&mut self, now: Micros) {
        self.now = now;
        if let Some(bucket) = &mut self.bucket {
            bucket.refill(now);
        }
        self.dropped_count += self.remove_transfers(|lane, transfer| {
            let timeout = match lane {
                Lane::Shard => MAX_SHARD_QUEUE_TIME,
                _ => MAX_VERSION_QUEUE_TIME,
            };
            transfer.offset == 0 && now >= transfer.queued_at + timeout
        });
    }

    /// Returns the number of removed transfers.
    fn remove_transfers(&mut self, should_remove: impl Fn(Lane, &Transfer) -> bool) -> u64 {
        let keys = (self.transfers.iter()).filter(|(key, transfer)| should_remove(key.0, transfer));
        let keys = Vec::from_iter(keys.map(|(&key, _)| key));
        keys.iter().for_each(|key| self.remove_transfer(key));
        keys.len() as u64
    }

    fn remove_transfer(&mut self, key: &TransferKey) {
        let transfer = self.transfers.remove(key).expect("the transfer is queued");
        self.queued_bytes -= transfer.frame.len();
        let link = self.links.entry(transfer.destination).or_default();
        link.queued_bytes -= transfer.frame.len();
    }

    pub fn push_message(&mut self, destination: impl Into<NodeId>, message: &impl Serialize) {
        self.push_frame(destination, encode_value(message));
    }

    /// Sends `frame` ahead of all payloads, and outside the budget.
    pub fn push_frame(&mut self, destination: impl Into<NodeId>, frame: Bytes) {
        let destination = destination.into();
        self.messages.push_back(Transmit { destination, frame });
    }

    /// Queues `frame` in `lane`, unless a queue is full or `ticket` is already queued for `destination`.
    pub fn push_payload(
        &mut self,
        destination: impl Into<NodeId>,
        lane: Lane,
        frame: Bytes,
        ticket: Option<Ticket>,
    ) {
        let destination = destination.into();
        if ticket.is_some_and(|ticket| self.is_queued(destination, ticket)) {
            return;
        }
        let link = self.links.entry(destination).or_default();
        let reserve_bytes = usize::from(lane != Lane::Shard) * VERSION_RESERVE_BYTES;
        if link.queued_bytes + frame.len() > MAX_LINK_QUEUE_BYTES + reserve_bytes
            || self.queued_bytes + frame.len() > MAX_QUEUE_BYTES + 8 * reserve_bytes
        {
            self.dropped_count += 1;
            return;
        }
        link.queued_bytes += frame.len();
        self.queued_bytes += frame.len();
        self.transfer_count += 1;
        let transfer = Transfer {
            destination,
            frame,
            offset: 0,
            ticket,
            queued_at: self.now,
        };
        self.transfers.insert((lane, self.transfer_count), transfer);
    }

    pub fn is_queued(&self, destination: impl Into<NodeId>, ticket: Ticket) -> bool {
        let expected = (destination.into(), Some(ticket));
        (self.transfers.values())
            .any(|transfer| (transfer.destination, transfer.ticket) == expected)
    }

    /// Returns the tickets of the shards that have waited since `time` or longer.
    pub fn list_delayed_shards(&self, time: Micros) -> impl Iterator<Item = Ticket> {
        let shards = self.transfers.range((Lane::Shard, 0)..);
        shards
            .filter_map(move |(_, transfer)| transfer.ticket.filter(|_| transfer.queued_at <= time))
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Returns the number of payloads that a full queue or their age has dropped so far.
    pub fn get_dropped_count(&self) -> u64 {
        self.dropped_count
    }

    /// Handles a chunk or an acknowledgement, and returns any frame that is complete.
    pub fn receive_frame<'a>(
        &mut self,
        sender: NodeId,
        frame: &'a [u8],
        now: Micros,
    ) -> Result<Option<Received<'a>>, FrameError> {
        self.advance_time(now);
        let Some((&LINK_MESSAGE_TAG, message)) = frame.split_first() else {
            let (frame, lane) = (frame.into(), Lane::SmallVersion);
            return Ok(Some(Received { frame, lane }));
        };
        let link = self.links.entry(sender).or_default();
        match decode_value(message)? {
            LinkMessage::Ack(sequence) => {
                link.handle_ack(sequence);
                Ok(None)
            }
            LinkMessage::Chunk(chunk) => {
                if chunk.is_ack_requested {
                    self.ack_requesters.insert(sender);
                }
                let lane = chunk.lane;
                let frame = link.handle_chunk(chunk, now)?.map(Cow::Owned);
                Ok(frame.map(|frame| Received { frame, lane }))
            }
        }
    }

    /// Returns when the budget allows more, if something waits for it.
    pub fn get_next_timeout(&self) -> Option<Micros> {
        let is_waiting = !self.transfers.is_empty() || !self.ack_requesters.is_empty();
        (self.bucket.as_ref()?.get_refill_time()).filter(|_| is_waiting)
    }

    pub fn pop_transmit(&mut self) -> Option<Transmit> {
        if let Some(transmit) = self.messages.pop_front() {
            return Some(transmit);
        }
        if self.get_next_timeout().is_some() {
            return None;
        }
        let version = self.transfers.first_key_value().map(|(&key, _)| key);
        let version = version.filter(|key| key.0 != Lane::Shard);
        let is_shard_turn = version.is_none() || self.shard_credit_bytes >= CHUNK_BYTES as i64;
        let shard_output = is_shard_turn.then(|| self.pop_shard_output()).flatten();
        let (transmit, cost_bytes) = match shard_output {
            Some((transmit, cost_bytes)) => {
                self.shard_credit_bytes -= version.map_or(0, |_| cost_bytes as i64);
                (transmit, cost_bytes)
            }
            None => {
                let (transmit, cost_bytes) = self.pop_chunk(version?);
                self.shard_credit_bytes += (cost_bytes / VERSION_BYTES_PER_SHARD_BYTE) as i64;
                self.shard_credit_bytes = self.shard_credit_bytes.min(CHUNK_BYTES as i64);
                (transmit, cost_bytes)
            }
        };
        if let Some(bucket) = &mut self.bucket {
            bucket.spend(cost_bytes as f64);
        }
        Some(transmit)
    }

    /// Returns a chunk of the oldest shard that its window allows, or else the acknowledgement for
    /// the oldest incoming one, with its cost in bytes.
    fn pop_shard_output(&mut self) -> Option<(Transmit, usize)> {
        let can_send = |peer| self.links[peer].can_send_shard(self.now);
        let mut shards = self.transfers.range((Lane::Shard, 0)..);
        if let Some((&key, _)) = shards.find(|(_, transfer)| can_send(&transfer.destination)) {
            return Some(self.pop_chunk(key));
        }
        let requesters = self.ack_requesters.iter().copied();
        let destination = requesters.min_by_key(|peer| self.links[peer].shard_started_at)?;
        self.ack_requesters.remove(&destination);
        let (frame, cost_bytes) = self.links.get_mut(&destination)?.take_ack();
        Some((Transmit { destination, frame }, cost_bytes))
    }

    fn pop_chunk(&mut self, key: TransferKey) -> (Transmit, usize) {
        let transfer = (self.transfers.get_mut(&key)).expect("the transfer is queued");
        let destination = transfer.destination;
        let link = self.links.entry(destination).or_default();
        let frame = link.take_chunk(key.0, &transfer.frame, &mut transfer.offset, self.now);
        if transfer.offset == transfer.frame.len() {
            self.remove_transfer(&key);
        }
        let cost_bytes = frame.len();
        (Transmit { destination, frame }, cost_bytes)
    }
}
