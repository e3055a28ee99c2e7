//! Follows one query along its critical path: the t-th OPRF reply, the last answer that its batch waited for, and the
//! t-th share.

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::hop_trace::{Closing, FinishedQuery, Mark};
use strum::EnumCount as _;

use super::clocks::Clocks;
use super::index::{Attempt, NodeIndex, Stamp, TraceIndex, Transfer};
use crate::QueryRecord;

/// A coordinator closes a query up to this long before its cut-off, together with one that has reached it.
const CUT_OFF_TOLERANCE_US: i64 = 2_500;

/// A row of the table. A name starts with its hop, and an indented one is part of the last that is indented less.
/// The parts of an OPRF request and of an answer are known only if that request or batch is sampled too.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount, strum::EnumIter, strum::IntoStaticStr,
)]
pub(super) enum Segment {
    #[strum(serialize = "all")]
    Total,
    #[strum(serialize = "client and HTTP")]
    Client,
    #[strum(serialize = "forwarding to a sibling and back")]
    Forwarding,
    #[strum(serialize = "evaluation")]
    Evaluation,
    #[strum(serialize = "  1 tick, blinding, wait for a hedge")]
    Blinding,
    #[strum(serialize = "  1 link")]
    Link1,
    #[strum(serialize = "  1 arrival wait")]
    Wait1,
    #[strum(serialize = "  2 OPRF server")]
    OprfServer,
    #[strum(serialize = "  2 link")]
    Link2,
    #[strum(serialize = "  2 arrival wait")]
    Wait2,
    #[strum(serialize = "  2 finalizing")]
    Finalizing,
    #[strum(serialize = "collection")]
    Collection,
    #[strum(serialize = "  3 sealing, earlier coordinators")]
    Sealing,
    #[strum(serialize = "  3 link")]
    Link3,
    #[strum(serialize = "  3 arrival wait")]
    Wait3,
    #[strum(serialize = "  4 wait for a batch")]
    BatchWait,
    #[strum(serialize = "  4-5 until the last answer")]
    UntilLastAnswer,
    #[strum(serialize = "    4 wait before asking")]
    AskWait,
    #[strum(serialize = "    4 link")]
    Link4,
    #[strum(serialize = "    4 arrival wait")]
    Wait4,
    #[strum(serialize = "    5 scoring, with its delay")]
    Scoring,
    #[strum(serialize = "    5 link")]
    Link5,
    #[strum(serialize = "    5 arrival wait")]
    Wait5,
    #[strum(serialize = "  5 decoding, wait for the cut-off")]
    ClosingWait,
    #[strum(serialize = "opening")]
    Opening,
    #[strum(serialize = "  6 wait for promises")]
    PromiseWait,
    #[strum(serialize = "  6 link")]
    Link6,
    #[strum(serialize = "  6 arrival wait")]
    Wait6,
    #[strum(serialize = "  7 vote, sync, wait for a frame")]
    Vote,
    #[strum(serialize = "  7 link")]
    Link7,
    #[strum(serialize = "  7 arrival wait")]
    Wait7,
    #[strum(serialize = "from the batch to k members")]
    UntilQuorum,
    #[strum(serialize = "from the batch to the cut-off")]
    UntilCutOff,
    #[strum(serialize = "% forwarded")]
    IsForwarded,
    #[strum(serialize = "% with several coordinators")]
    HasSeveralCoordinators,
    #[strum(serialize = "% closed at the cut-off")]
    IsCutOff,
    #[strum(serialize = "% whose last answer is a cover")]
    EndsWithCover,
}

/// The milliseconds or percent of each segment that is known, with the node at which it ends.
#[derive(Clone)]
pub(super) struct Segments([Option<(f32, u32)>; Segment::COUNT]);

impl Default for Segments {
    fn default() -> Self {
        Self([None; Segment::COUNT])
    }
}

impl Segments {
    pub fn get_value(&self, segment: Segment) -> Option<(f64, NodeIndex)> {
        self.0[segment as usize].map(|(value, node)| (value.into(), node as NodeIndex))
    }

    pub fn set_value(&mut self, segment: Segment, value: f64, node: NodeIndex) {
        self.0[segment as usize] = Some((value as f32, node as u32));
    }
}

/// What the nodes of a query's member have recorded of it.
pub(super) struct GatewayView<'a> {
    /// The node to which the client sent it.
    pub entry_node: NodeIndex,
    pub entry: Option<&'a FinishedQuery>,
    /// The node that served it, which is a sibling if it was forwarded.
    pub server: Option<(NodeIndex, &'a FinishedQuery)>,
}

/// The inputs of every query's analysis.
pub(super) struct Tracer<'a> {
    pub index: &'a TraceIndex<'a>,
    pub clocks: &'a Clocks<'a>,
    /// The size of a committee's quorum.
    pub threshold: usize,
}

impl<'a> Tracer<'a> {
    pub fn iter_member_nodes(&self, member: u16) -> impl Iterator<Item = NodeIndex> {
        let member = MemberId(member);
        (0..).map_while(move |node| self.index.find_node(NodeId::Member { member, node }))
    }

    pub fn find_gateways(&self, query: u64, record: &QueryRecord) -> Option<GatewayView<'a>> {
        let index = self.index;
        let entry_node = self
            .iter_member_nodes(record.arrival.member)
            .nth(record.first_node.into())?;
        let entry = index.events[entry_node].finished.get(&query);
        let server = match entry {
            Some(entry) if entry.is_forwarded => (self.iter_member_nodes(record.arrival.member))
                .filter_map(|node| Some((node, index.events[node].finished.get(&query)?)))
                .filter(|(_, finished)| !finished.is_forwarded)
                .min_by_key(|&(node, finished)| {
                    index.get_run_time_us(index.create_stamp(node, finished.received_at))
                }),
            _ => entry.map(|entry| (entry_node, entry)),
        };
        Some(GatewayView {
            entry_node,
            entry,
            server,
        })
    }

    /// Returns the attempt that first proposed a value for the query, or else that of its last coordinator.
    pub fn find_attempt(&self, finished: &FinishedQuery) -> Option<&'a Attempt> {
        let index = self.index;
        let proposals = (index.iter_attempts(finished.query))
            .filter_map(|attempt| Some((index.get_run_time_us(attempt.proposed?), attempt)));
        let first = proposals
            .min_by_key(|proposal| proposal.0)
            .map(|proposal| proposal.1);
        first.or_else(|| {
            index.events[index.find_node(finished.coordinator?)?]
                .attempts
                .get(&finished.query)
        })
    }

    /// Returns the segments of the sampled `query`, as far as they are known.
    pub fn follow_query(&self, query: u64, record: &QueryRecord) -> Option<Segments> {
        let view = self.find_gateways(query, record)?;
        let mut path = PathBuilder {
            tracer: self,
            segments: Segments::default(),
        };
        let (entry, (gateway, served)) = (view.entry?, view.server?);
        let [latency_ms, entry_ms, served_ms] = [
            record.latency_us.into(),
            entry.total_time,
            served.total_time,
        ]
        .map(|time_us| time_us as f64 / 1e3);
        path.segments
            .set_value(Segment::Total, latency_ms, view.entry_node);
        path.segments
            .set_value(Segment::Client, latency_ms - entry_ms, view.entry_node);
        path.segments
            .set_value(Segment::Forwarding, entry_ms - served_ms, gateway);
        path.set_flag(Segment::IsForwarded, entry.is_forwarded, view.entry_node);
        let start = self.index.create_stamp(gateway, served.received_at);
        if let Some(tokens) = served
            .evaluation_time
            .map(|time| start.add_time(time as i64))
        {
            path.add_span(Segment::Evaluation, start, tokens);
            path.follow_evaluation(served.ticket, start, tokens);
            path.follow_decision(served, tokens);
        }
        Some(path.segments)
    }

    /// Returns the first arrival from the t-th different sender.
    fn find_quorum_arrival(&self, mark: Mark, receiver: NodeIndex) -> Option<&'a Transfer> {
        let arrivals = self.index.list_arrivals(mark, receiver);
        let firsts = (arrivals.iter().enumerate()).filter(|&(position, arrival)| {
            arrivals[..position]
                .iter()
                .all(|other| other.sender != arrival.sender)
        });
        firsts.map(|(_, arrival)| arrival).nth(self.threshold - 1)
    }
}

/// Its methods return `None` where an event is missing, and leave the later segments unknown.
struct PathBuilder<'a, 'b> {
    tracer: &'b Tracer<'a>,
    segments: Segments,
}

impl PathBuilder<'_, '_> {
    fn set_flag(&mut self, segment: Segment, is_set: bool, node: NodeIndex) {
        (self.segments).set_value(segment, 100.0 * f64::from(u8::from(is_set)), node);
    }

    fn add_span(&mut self, segment: Segment, start: Stamp, end: Stamp) {
        if let Some(time_ms) = self.tracer.clocks.measure_ms(start, end) {
            self.segments.set_value(segment, time_ms, end.node);
        }
    }

    /// Adds the time from `start` until the message leaves, its link's least delay, and the rest until it is decoded.
    fn add_hop(
        &mut self,
        [before, link, wait]: [Segment; 3],
        start: Stamp,
        transfer: &Transfer,
    ) -> Option<()> {
        let (sent, received, clocks) = (
            transfer.get_sending()?,
            transfer.received,
            self.tracer.clocks,
        );
        self.add_span(before, start, sent);
        let (time_ms, link_ms) = (
            clocks.measure_ms(sent, received)?,
            clocks.get_link_ms(sent.node, received.node),
        );
        self.segments.set_value(link, link_ms, received.node);
        self.segments
            .set_value(wait, time_ms - link_ms, received.node);
        Some(())
    }

    fn follow_evaluation(&mut self, ticket: u64, start: Stamp, tokens: Stamp) -> Option<()> {
        let (index, gateway) = (self.tracer.index, start.node);
        let request_id = *index.events[gateway].requests.get(&ticket)?;
        let reply = self
            .tracer
            .find_quorum_arrival(Mark::Evaluated(request_id), gateway)?;
        let request = index
            .list_arrivals(Mark::Evaluate(request_id), reply.sender)
            .first()?;
        // A query may join a request that has already left.
        request
            .sent_us
            .filter(|&time_us| time_us >= start.time_us)?;
        self.add_hop(
            [Segment::Blinding, Segment::Link1, Segment::Wait1],
            start,
            request,
        );
        self.add_hop(
            [Segment::OprfServer, Segment::Link2, Segment::Wait2],
            request.received,
            reply,
        );
        self.add_span(Segment::Finalizing, reply.received, tokens);
        Some(())
    }

    fn follow_decision(&mut self, served: &FinishedQuery, tokens: Stamp) -> Option<()> {
        let (index, query, gateway) = (self.tracer.index, served.query, tokens.node);
        let share = self
            .tracer
            .find_quorum_arrival(Mark::Shares(query), gateway);
        let accept = share.and_then(|share| {
            index
                .list_arrivals(Mark::Accept(query), share.sender)
                .first()
        });
        let attempt = accept.and_then(|accept| index.events[accept.sender].attempts.get(&query));
        let attempt = attempt.or_else(|| self.tracer.find_attempt(served))?;
        let has_several = served.submission_count > 1 || attempt.submission.is_none();
        self.set_flag(Segment::HasSeveralCoordinators, has_several, attempt.node);
        let mut submissions = index
            .list_arrivals(Mark::Submit(query), attempt.node)
            .iter();
        if let Some(submission) = submissions.find(|submission| submission.sender == gateway) {
            self.add_hop(
                [Segment::Sealing, Segment::Link3, Segment::Wait3],
                tokens,
                submission,
            );
        }
        let (closed, closing) = index.get_closing(attempt)?;
        self.add_span(Segment::Collection, tokens, closed);
        self.follow_batch(attempt, closing, closed);
        let (share, accept) = share.zip(accept)?;
        self.add_span(Segment::Opening, closed, share.received);
        self.add_hop(
            [Segment::PromiseWait, Segment::Link6, Segment::Wait6],
            closed,
            accept,
        );
        self.add_hop(
            [Segment::Vote, Segment::Link7, Segment::Wait7],
            accept.received,
            share,
        )
    }

    fn follow_batch(&mut self, attempt: &Attempt, closing: &Closing, closed: Stamp) -> Option<()> {
        let (index, coordinator) = (self.tracer.index, attempt.node);
        let created = index.create_stamp(coordinator, closing.created_at);
        if let Some([submitted, cut_off]) = attempt.submission {
            self.add_span(Segment::BatchWait, submitted, created);
            self.add_span(Segment::UntilCutOff, created, cut_off);
            self.set_flag(
                Segment::IsCutOff,
                closed >= cut_off.add_time(-CUT_OFF_TOLERANCE_US),
                coordinator,
            );
        }
        if let Some(time) = closing.quorum_at {
            self.add_span(
                Segment::UntilQuorum,
                created,
                index.create_stamp(coordinator, time),
            );
        }
        let answer = closing.last_answer?;
        let answered = index.create_stamp(coordinator, answer.arrived_at);
        self.add_span(Segment::UntilLastAnswer, created, answered);
        self.add_span(Segment::ClosingWait, answered, closed);
        self.set_flag(Segment::EndsWithCover, answer.owner.is_some(), coordinator);

        let mut replies = index
            .list_arrivals(Mark::Reply(closing.batch_id, answer.owner), coordinator)
            .iter();
        let reply = replies.rfind(|reply| {
            let sender = index.nodes[reply.sender].node_id;
            reply.received <= answered
                && matches!(sender, NodeId::Member { member, .. } if member == answer.member)
        })?;
        // A node's first request is for its own scores, and a cover's is the last before the reply.
        let requests = index.list_arrivals(Mark::Batch(closing.batch_id), reply.sender);
        let request = match answer.owner {
            None => requests.first(),
            Some(_) => requests
                .iter()
                .rfind(|request| Some(request.received.time_us) <= reply.sent_us),
        }?;
        self.add_hop(
            [Segment::AskWait, Segment::Link4, Segment::Wait4],
            created,
            request,
        );
        self.add_hop(
            [Segment::Scoring, Segment::Link5, Segment::Wait5],
            request.received,
            reply,
        )
    }
}
