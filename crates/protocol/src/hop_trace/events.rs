//! What the hop trace records. A query is named by its [hash](super::hash_query_id), and every time is on the
//! recording node's monotonic clock.

use nilhaven_manifest::{MemberId, NodeId};
use serde::{Deserialize, Serialize};

use crate::member::{QueryTrace, Stage, Ticket, TracedOutcome};
use crate::message::Rejection;
use crate::time::Micros;
use crate::timing::QUERY_DEADLINE;

/// The time from which a gateway records a verdict that is not sampled, because its client may get it late.
const SLOW_VERDICT_TIME: Micros = QUERY_DEADLINE * 9 / 10;

/// One step at one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// The frame with a sampled message is complete, and goes to the transport.
    Sent(NodeId, Mark),
    /// A step has decoded a sampled message.
    Received(NodeId, Mark),
    /// A gateway's query with this ticket waits for this sampled OPRF request.
    JoinedRequest(Ticket, u64),
    /// A query has ended at a gateway: a sampled one, or any without a prompt verdict.
    Finished(FinishedQuery),
    /// A gateway has refused this query before a step took it.
    Shed(u64),
    /// A coordinator has decoded the submission of any query.
    Submitted {
        /// The query.
        query: u64,
        /// The time until its cut-off, which may have passed.
        time_to_cut_off: i64,
    },
    /// A coordinator has rejected this query.
    Rejected(u64, Rejection),
    /// A coordinator has stopped collecting for some queries of a batch.
    Closed(Closing),
    /// A coordinator has queued an accept with these queries.
    Proposed(Vec<u64>),
    /// A write and sync of the decision log has taken this long.
    Synced(Micros),
}

/// Names a message at both ends of its link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mark {
    /// Hop 1 of this OPRF request.
    Evaluate(u64),
    /// Hop 2 of this OPRF request.
    Evaluated(u64),
    /// Hop 3 of this query.
    Submit(u64),
    /// Hop 4 of this batch.
    Batch(u64),
    /// Hop 5 of this batch, with the absent member for whom it answers, if any.
    Reply(u64, Option<MemberId>),
    /// Hop 6 of this query.
    Accept(u64),
    /// Hop 7 of this query.
    Shares(u64),
    /// A ping, a status or a heartbeat with this reading of its sender's clock. It gives an idle link samples of its delay.
    Clock(Micros),
}

/// A query's path at one gateway. The fields are those of [`QueryTrace`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "QueryTrace describes them")]
pub struct FinishedQuery {
    pub query: u64,
    pub ticket: Ticket,
    /// Whether the query ended at a sibling.
    pub is_forwarded: bool,
    pub coordinator: Option<NodeId>,
    pub submission_count: u8,
    /// When the request arrived.
    pub received_at: Micros,
    pub evaluation_time: Option<Micros>,
    pub total_time: Micros,
    pub timed_out_in: Option<Stage>,
    pub outcome: TracedOutcome,
}

/// Records `trace`, if the hop trace is on, and the query is sampled or may be lost.
pub fn record_finished_query(trace: &QueryTrace) {
    if !super::is_on() {
        return;
    }
    let query = super::hash_query_id(trace.query_id);
    let has_verdict = matches!(trace.outcome, TracedOutcome::Verdict { .. });
    if super::is_sampled(query) || !has_verdict || trace.total_time >= SLOW_VERDICT_TIME {
        super::record_event(|| {
            Event::Finished(FinishedQuery {
                query,
                ticket: trace.ticket,
                is_forwarded: trace.is_forwarded(),
                coordinator: trace.coordinator.map(NodeId::from),
                submission_count: trace.submission_count,
                received_at: trace.ended_at.saturating_sub(trace.total_time),
                evaluation_time: trace.evaluation_time,
                total_time: trace.total_time,
                timed_out_in: trace.timed_out_in,
                outcome: trace.outcome,
            })
        });
    }
}

/// The state of a batch when some of its queries leave it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// The batch.
    pub batch_id: u64,
    /// Those queries.
    pub queries: Vec<u64>,
    /// Whether they have sums. Otherwise they have expired, or too few members are left to answer.
    pub has_sums: bool,
    /// When the batch was built.
    pub created_at: Micros,
    /// When the scores of k members had arrived.
    pub quorum_at: Option<Micros>,
    /// The last answer that the batch was waiting for.
    pub last_answer: Option<Answer>,
    /// The number of members that have neither scores nor a cover.
    pub absent_count: u16,
    /// The first few of them.
    pub absent_members: Vec<(MemberId, Absence)>,
}

/// A reply to a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// When it arrived.
    pub arrived_at: Micros,
    /// Its sender.
    pub member: MemberId,
    /// The absent member for whom it answers, if any.
    pub owner: Option<MemberId>,
    /// How many nodes of the member that it adds had been asked for their scores.
    pub asked_node_count: u8,
}

/// What a batch has asked for a member that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Absence {
    /// How many of its nodes were asked for their scores.
    pub asked_node_count: u8,
    /// How far its cover has come.
    pub cover: CoverState,
}

/// How far the cover of an absent member has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CoverState {
    /// The batch has started none.
    NotStarted,
    /// The words of at least one kind of holder are missing.
    AwaitsHolders,
    /// The words have arrived, but the query cannot use them.
    Unusable,
}
