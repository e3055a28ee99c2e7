//! Shows every sent message to the checkers, and passes it to the network.

use nilhaven_manifest::NodeId;
use nilhaven_protocol::member::AggregatorAddress;
use nilhaven_protocol::message::{
    self, AcceptorMessage, AggregatorMessage, BatchReply, CoordinatorMessage, MemberMessage,
    Message, PrepareKind, StandbyReply,
};
use nilhaven_protocol::query::QueryKey;
use nilhaven_protocol::time::Micros;
use nilhaven_protocol::value::Proposal;
use rand::RngExt as _;

use super::Cluster;
use super::publishing::Publishing;
use crate::faults::corrupt_frame;
use crate::frame_weight::FrameWeight;
use crate::network::{Channel, Packet};
use crate::{Frame, Mode, Violation};

/// One message about a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TraceEntry {
    /// The virtual time of sending.
    pub sent_at: Micros,
    /// The kind of message.
    pub kind: &'static str,
    /// The aggregator node that sends the message, or receives it from a gateway.
    pub aggregator: NodeId,
}

impl Cluster {
    /// Weighs `frames`, and adds them to the statistics.
    pub(super) fn create_packets(
        &mut self,
        sender: NodeId,
        frames: Vec<message::Frame>,
    ) -> Vec<Packet> {
        let create_packet = |message::Frame {
                                 destination, bytes, ..
                             }| {
            let link = [sender, destination];
            let weight = match &mut self.network.link_model {
                Some(model) => model.weigher.weigh_frame(link, &bytes, self.network.now),
                None => FrameWeight::from_length(bytes.len()),
            };
            self.checker.statistics.frame_count += weight.frame_count.round() as u64;
            self.checker.statistics.byte_count += weight.byte_count.round() as u64;
            Packet {
                link,
                channel: Channel::Query,
                bytes,
                weight,
            }
        };
        frames.into_iter().map(create_packet).collect()
    }

    /// Checks `frames` and sends them at once.
    pub(super) fn send_frames(&mut self, sender: NodeId, frames: Vec<message::Frame>) {
        let packets = self.create_packets(sender, frames);
        self.send_packets(packets, 0);
    }

    /// Checks `packets` and sends them after `delay`. Without a link model, each message travels alone.
    pub(super) fn send_packets(&mut self, packets: Vec<Packet>, delay: Micros) {
        for packet in packets {
            let [sender, receiver] = packet.link;
            for message in Message::decode_frame(sender, receiver, &packet.bytes) {
                let result = message.map_err(Violation::from_error).and_then(|message| {
                    let frame = Frame {
                        sender,
                        receiver,
                        message,
                    };
                    let result = self.observe_frame(&frame);
                    self.trace_frame(&frame);
                    if self.network.link_model.is_none() {
                        self.send_message(frame);
                    }
                    result
                });
                self.record_result(result);
            }
            if self.network.link_model.is_some() {
                self.send_packet(packet, delay);
            }
        }
    }

    pub(super) fn send_packet(&mut self, packet: Packet, delay: Micros) {
        let run = self.machines[&packet.link[1]].run;
        self.network.send_packet(packet, run, delay);
    }

    fn send_message(&mut self, mut frame: Frame) {
        if let Some(alter_frame) = &self.alter_frame {
            alter_frame(&mut frame);
        }
        if self.network.rng.random_bool(self.corruption_probability) {
            let bytes = corrupt_frame(&frame.message.encode(), &mut self.network.rng);
            let Some(Ok(message)) =
                Message::decode_frame(frame.sender, frame.receiver, &bytes).next()
            else {
                return;
            };
            frame.message = message;
        }
        // No simulated member's time lags, so only an altered frame has the bit.
        if let Message::Member(MemberMessage::BatchReply {
            reply: BatchReply::Scores(scores),
            ..
        }) = &frame.message
            && let NodeId::Member { member, .. } = frame.sender
            && scores.is_time_lagging
        {
            (self.checker.lagging_responses).insert((member.0.into(), scores.nonce));
        }
        self.network.send_frame(frame);
    }

    fn observe_frame(&mut self, frame: &Frame) -> Result<(), Violation> {
        if self.corruption_probability > 0.0 {
            return Ok(());
        }
        match (&frame.message, frame.sender, frame.receiver) {
            (
                Message::Member(MemberMessage::Submit(submit)),
                NodeId::Member { member, .. },
                receiver,
            ) => {
                let key = QueryKey {
                    query_id: submit.query_id,
                    member,
                };
                self.checker.attempts.observe_submit(key, receiver);
            }
            (
                Message::Acceptor(AcceptorMessage::Prepare(prepare)),
                NodeId::Aggregator { aggregator, .. },
                _,
            ) => {
                for &key in &prepare.keys {
                    self.checker
                        .attempts
                        .observe_prepare(key, aggregator, prepare.ballot);
                }
            }
            (Message::Acceptor(AcceptorMessage::Lookup(lookup)), ..) => {
                self.checker.observe_lookup(lookup)
            }
            (Message::Coordinator(CoordinatorMessage::AuditShares(_)), ..) => {
                self.checker.statistics.audit_reply_count += 1
            }
            (Message::Member(MemberMessage::Evaluate(_)), ..) => {
                self.checker.statistics.oprf_request_count += 1
            }
            (
                Message::Member(MemberMessage::BatchReply {
                    reply: BatchReply::Scores(scores),
                    ..
                }),
                NodeId::Member { member, .. },
                _,
            ) => {
                let levels = self.member_stores[usize::from(member.0)]
                    .levels
                    .lock()
                    .expect("no thread has panicked");
                self.checker
                    .record_response(member.0.into(), scores.nonce, *levels);
            }
            (Message::Aggregator(AggregatorMessage::Batch(request)), ..) => {
                self.checker.statistics.batch_request_count += 1;
                self.covers.observe_request(request, self.network.now);
            }
            (
                Message::Member(MemberMessage::BatchReply {
                    batch_id,
                    reply: BatchReply::Standby(owner, StandbyReply::Words(words)),
                }),
                NodeId::Member { member, .. },
                _,
            ) => {
                if let Some(Publishing::Member(_, holdings)) =
                    &self.machines[&frame.sender].publishing
                {
                    self.covers
                        .observe_words(member, holdings, *batch_id, *owner, words);
                }
            }
            (Message::Coordinator(CoordinatorMessage::Heartbeat(heartbeat)), sender, _)
                if self.fixture.scenario.mode == Mode::System =>
            {
                let min_responders = self.fixture.manifests[0].min_responders;
                self.get_machine(sender).refusals.check_heartbeat(
                    sender,
                    heartbeat,
                    min_responders,
                )?;
            }
            (
                Message::Acceptor(AcceptorMessage::Accept(accept)),
                NodeId::Aggregator { committee, .. },
                _,
            ) => {
                self.check_basis(frame.sender, &accept.proposal)?;
                self.checker.observe_proposal(committee, &accept.proposal)?;
            }
            (
                Message::Aggregator(AggregatorMessage::Shares(shares)),
                NodeId::Aggregator {
                    aggregator,
                    committee,
                },
                NodeId::Member { member, .. },
            ) => {
                self.checker.observe_vote(
                    AggregatorAddress {
                        committee,
                        aggregator,
                    },
                    member,
                    shares,
                )?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks the grounds of a new refusal, or the levels of each covered member.
    fn check_basis(&mut self, sender: NodeId, proposal: &Proposal) -> Result<(), Violation> {
        let Some(scoring) = &proposal.basis.scoring else {
            let is_new = proposal
                .entries
                .iter()
                .any(|entry| !self.checker.has_refusal(&entry.key));
            if is_new && self.fixture.scenario.mode == Mode::System {
                return self.machines[&sender]
                    .refusals
                    .check_refusal(sender, self.fixture.get_threshold());
            }
            return Ok(());
        };
        for cover in &scoring.covers {
            let owner_index = usize::from(cover.owner_index);
            let levels = self.covers.find_levels(
                cover,
                &self.member_stores[owner_index].snapshots,
                &self.fixture.reported_tokens,
            )?;
            self.checker
                .record_response(owner_index, cover.nonce, levels);
        }
        Ok(())
    }

    fn trace_frame(&mut self, frame: &Frame) {
        let Some(traces) = &mut self.traces else {
            return;
        };
        let mut add_entry = |key, kind, aggregator| {
            let trace: &mut Vec<_> = traces.entry(key).or_default();
            trace.push(TraceEntry {
                sent_at: self.network.now,
                kind,
                aggregator,
            });
            trace.dedup();
        };
        match (&frame.message, frame.sender, frame.receiver) {
            (
                Message::Member(MemberMessage::Submit(submit)),
                NodeId::Member { member, .. },
                receiver,
            ) => {
                add_entry(
                    QueryKey {
                        query_id: submit.query_id,
                        member,
                    },
                    "submit",
                    receiver,
                );
            }
            (Message::Acceptor(AcceptorMessage::Prepare(prepare)), sender, _) => {
                let kind = match prepare.kind {
                    PrepareKind::Preempting | PrepareKind::Takeover(_) => "preempt",
                    PrepareKind::Ordinary | PrepareKind::RetryOnly => "prepare",
                };
                prepare
                    .keys
                    .iter()
                    .for_each(|&key| add_entry(key, kind, sender));
            }
            (Message::Acceptor(AcceptorMessage::Accept(accept)), sender, _) => {
                accept
                    .proposal
                    .entries
                    .iter()
                    .for_each(|entry| add_entry(entry.key, "accept", sender));
            }
            (
                Message::Aggregator(AggregatorMessage::Shares(shares)),
                sender,
                NodeId::Member { member, .. },
            ) => {
                add_entry(
                    QueryKey {
                        query_id: shares.query_id,
                        member,
                    },
                    "shares",
                    sender,
                );
            }
            (
                &Message::Aggregator(AggregatorMessage::Rejected { query_id, .. }),
                sender,
                NodeId::Member { member, .. },
            ) => {
                add_entry(QueryKey { query_id, member }, "reject", sender);
            }
            _ => {}
        }
    }
}
