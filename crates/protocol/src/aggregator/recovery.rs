//! Brings an acceptor whose disk may be old or empty back to a state in which it may vote.
//!
//! The acceptor picks its sources: a quorum of voting peers, or else every node. It moves them to a
//! new epoch, which voids the promises that it may have forgotten, and merges their accepted values.
//! Every round needs every source's reply, from the incarnation that answered the first round.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use rand::Rng as _;
use rand::rngs::StdRng;

use super::position::Position;
use super::registers::Registers;
use crate::decision_store::{BucketDigest, DecisionStore, Sequence};
use crate::message::{
    AcceptorMessage, NodeBits, Outbox, RecoveryReply, RecoveryRequest, list_nodes,
};
use crate::time::{MILLISECOND, Micros, QUERY_DEADLINE, SECOND};

/// How often the first round is sent again, while peers start and connect.
const DISCOVERY_INTERVAL: Micros = 100 * MILLISECOND;
/// How often a later round is sent again to the sources that have not replied.
const RETRANSMIT_INTERVAL: Micros = SECOND;
/// How long a later round may take before recovery starts over with new sources.
const ROUND_TIMEOUT: Micros = 4 * SECOND;
/// The wait before the fence: coordinators learn the epoch, and their earlier queries finish.
const EPOCH_SWITCH_TIME: Micros = QUERY_DEADLINE + 150 * MILLISECOND;

/// A source's answer to the first round.
struct Source {
    incarnation: u64,
    epoch: u32,
    is_voting: bool,
    /// Its buckets when it was fenced. Taken when its values are requested.
    digests: Vec<BucketDigest>,
}

/// One request, and the sources that have yet to answer it.
struct Round {
    request_id: u64,
    request: RecoveryRequest,
    awaited: NodeBits,
    send_at: Micros,
    expires_at: Micros,
}

pub(super) struct Recovery {
    position: Position,
    rng: StdRng,
    sources: BTreeMap<u8, Source>,
    round: Round,
    /// The epoch that the current attempt introduces.
    epoch: u32,
    usable_epoch: u32,
    /// Set at the end: the last write, which must be synced before the acceptor votes.
    final_sequence: Option<Sequence>,
}

impl Recovery {
    pub fn new(position: Position, mut rng: StdRng, now: Micros) -> Self {
        Self {
            position,
            round: create_first_round(position, &mut rng, now),
            rng,
            sources: BTreeMap::new(),
            epoch: 0,
            usable_epoch: 0,
            final_sequence: None,
        }
    }

    pub fn is_complete(&self, synced_sequence: Sequence) -> bool {
        self.final_sequence
            .is_some_and(|sequence| sequence <= synced_sequence)
    }

    pub fn get_usable_epoch(&self) -> u32 {
        self.usable_epoch
    }

    /// Returns whether a reply from `sender` to `request_id` belongs to the current round.
    pub fn is_expected(&self, sender: u8, request_id: u64) -> bool {
        self.final_sequence.is_none()
            && request_id == self.round.request_id
            && self.round.awaited & (1 << sender) != 0
    }

    /// Sends the current round's request when it is due, and starts over if the round has expired.
    pub fn poll(&mut self, now: Micros, outbox: &mut Outbox) {
        if self.final_sequence.is_some() {
            return;
        }
        if now >= self.round.expires_at {
            self.start_over(now);
        }
        let round = &mut self.round;
        if now >= round.send_at {
            round.send_at = now
                + match round.request {
                    RecoveryRequest::ReadEpoch => DISCOVERY_INTERVAL,
                    _ => RETRANSMIT_INTERVAL,
                };
            outbox.send_to_all(
                list_nodes(round.awaited).map(|source| self.position.get_node(source)),
                AcceptorMessage::RecoveryRequest {
                    request_id: round.request_id,
                    request: round.request.clone(),
                },
            );
        }
    }

    fn start_over(&mut self, now: Micros) {
        self.sources.clear();
        self.round = create_first_round(self.position, &mut self.rng, now);
    }

    fn start_round(&mut self, request: RecoveryRequest, awaited: NodeBits, send_at: Micros) {
        self.round = Round {
            request_id: self.rng.next_u64(),
            request,
            awaited,
            send_at,
            expires_at: send_at + ROUND_TIMEOUT,
        };
    }

    fn get_source_bits(&self) -> NodeBits {
        self.sources.keys().map(|source| 1 << source).sum()
    }

    /// Handles a reply for which [`Self::is_expected`] holds.
    pub fn handle_reply<S: DecisionStore>(
        &mut self,
        sender: u8,
        incarnation: u64,
        reply: RecoveryReply,
        registers: &mut Registers<S>,
        now: Micros,
    ) -> io::Result<()> {
        use {RecoveryReply as Reply, RecoveryRequest as Request};

        if let (Request::ReadEpoch, &Reply::Epoch { epoch, is_voting }) =
            (&self.round.request, &reply)
        {
            let source = Source {
                incarnation,
                epoch,
                is_voting,
                digests: Vec::new(),
            };
            self.sources.insert(sender, source);
            self.select_sources(now);
            return Ok(());
        }
        // A source that has restarted may have lost what its earlier replies vouched for.
        let source = self.sources.get_mut(&sender);
        let Some(source) = source.filter(|source| source.incarnation == incarnation) else {
            self.start_over(now);
            return Ok(());
        };
        match (&mut self.round.request, reply) {
            (Request::SyncEpoch(_), Reply::Synced) | (Request::Confirm, Reply::Confirmed) => {}
            (Request::Fence(_), Reply::Fenced(digests)) => source.digests = digests,
            (
                Request::ReadValues { buckets, .. },
                Reply::Values {
                    proposals,
                    resume_after,
                },
            ) => {
                for proposal in &proposals {
                    registers.merge(proposal)?;
                }
                if let Some(last_key) = resume_after {
                    let mut buckets = std::mem::take(buckets);
                    buckets.retain(|&bucket| bucket >= last_key.get_bucket());
                    let after = Some(last_key);
                    self.start_round(Request::ReadValues { buckets, after }, 1 << sender, now);
                    return Ok(());
                }
            }
            (Request::ReadWatermark, Reply::Watermark(watermark_ms)) => {
                registers.raise_watermark(watermark_ms)?;
            }
            _ => return Ok(()),
        }
        self.round.awaited &= !(1 << sender);
        if self.round.awaited == 0 {
            self.finish_round(registers, now);
        }
        Ok(())
    }

    /// Ends the first round once the local node and a quorum of voting peers, or all nodes, replied.
    fn select_sources(&mut self, now: Micros) {
        let local = self.position.aggregator;
        if !self.sources.contains_key(&local) {
            return;
        }
        let voting_count = self
            .sources
            .values()
            .filter(|source| source.is_voting)
            .count();
        if voting_count >= self.position.get_threshold() {
            self.sources
                .retain(|&aggregator, source| source.is_voting || aggregator == local);
        } else if self.sources.len() < usize::from(self.position.aggregator_count) {
            return;
        }
        let highest_epoch = self.sources.values().map(|source| source.epoch).max();
        self.epoch = highest_epoch.unwrap_or_default().saturating_add(1);
        let request = RecoveryRequest::SyncEpoch(self.epoch);
        self.start_round(request, self.get_source_bits(), now);
    }

    fn finish_round<S: DecisionStore>(&mut self, registers: &Registers<S>, now: Micros) {
        let sources = self.get_source_bits();
        match self.round.request {
            RecoveryRequest::ReadEpoch => {}
            RecoveryRequest::SyncEpoch(_) => {
                self.start_round(RecoveryRequest::Confirm, sources, now)
            }
            RecoveryRequest::Confirm => {
                self.usable_epoch = self.usable_epoch.max(self.epoch);
                let request = RecoveryRequest::Fence(self.epoch);
                self.start_round(request, sources, now + EPOCH_SWITCH_TIME);
            }
            RecoveryRequest::Fence(_) | RecoveryRequest::ReadValues { .. } => {
                match self.take_differing_buckets(&registers.store) {
                    Some((source, buckets)) => {
                        let after = None;
                        let request = RecoveryRequest::ReadValues { buckets, after };
                        self.start_round(request, 1 << source, now);
                    }
                    // Last, because a source may drop values that expire during the merge.
                    None => self.start_round(RecoveryRequest::ReadWatermark, sources, now),
                }
            }
            RecoveryRequest::ReadWatermark => self.final_sequence = Some(registers.last_sequence),
        }
    }

    /// Returns the next source with buckets that differ from the local ones. Sources are merged one
    /// at a time, so that a bucket which they all share is transferred once.
    fn take_differing_buckets(&mut self, store: &impl DecisionStore) -> Option<(u8, Vec<u64>)> {
        let local_digests: BTreeSet<(u64, u64)> = store
            .get_bucket_digests()
            .iter()
            .map(|digest| (digest.bucket, digest.digest))
            .collect();
        let local = self.position.aggregator;
        let mut peers = self
            .sources
            .iter_mut()
            .filter(|(source, _)| **source != local);
        peers.find_map(|(&aggregator, source)| {
            let buckets: Vec<u64> = std::mem::take(&mut source.digests)
                .into_iter()
                .filter(|digest| !local_digests.contains(&(digest.bucket, digest.digest)))
                .map(|digest| digest.bucket)
                .collect();
            (!buckets.is_empty()).then_some((aggregator, buckets))
        })
    }
}

fn create_first_round(position: Position, rng: &mut StdRng, now: Micros) -> Round {
    Round {
        request_id: rng.next_u64(),
        request: RecoveryRequest::ReadEpoch,
        awaited: (1 << position.aggregator_count) - 1,
        send_at: now,
        expires_at: now + ROUND_TIMEOUT,
    }
}
