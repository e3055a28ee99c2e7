//! What a gateway knows of one finished query's path. It holds no identifier, and nothing of another member.

use nilhaven_manifest::NodeId;
use serde::{Deserialize, Serialize};

use super::links::AggregatorAddress;
use super::opening::Outcome;
use crate::message::Rejection;
use crate::query::QueryId;
use crate::time::Micros;

/// The stage in which a query was when its gateway gave up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Neither the node nor a sibling reached the committee.
    Blocked,
    /// A sibling had the query, and has its own trace.
    Forwarded,
    /// Hops 1 and 2: fewer than t OPRF servers had replied.
    Evaluation,
    /// Hops 3 to 6: no acceptor had sent a share.
    Collection,
    /// Hop 7: some acceptors had sent their shares, but fewer than t.
    Opening,
}

/// A query's [`Outcome`], without its sums.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TracedOutcome {
    /// The sums were opened.
    Verdict {
        /// The number of members that the sums omit.
        omitted_count: u16,
    },
    /// A final or provisional refusal. A conflict is [`Rejection::NotDecided`].
    Refused(Rejection),
    /// See [`Outcome::FutureId`].
    FutureId,
    /// See [`Outcome::InvalidValue`].
    InvalidValue,
}

/// The path and the times of one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueryTrace {
    /// The query.
    pub query_id: QueryId,
    /// What the node calls this request of it.
    pub ticket: super::Ticket,
    /// The sibling to which the query was last forwarded.
    pub forwarded_to: Option<NodeId>,
    /// The sibling that forwarded the query to this node.
    pub forwarded_by: Option<NodeId>,
    /// The last coordinator to which the query was submitted.
    pub coordinator: Option<AggregatorAddress>,
    /// The number of coordinators to which the query was submitted.
    pub submission_count: u8,
    /// From the request to the tokens: hops 1 and 2.
    pub evaluation_time: Option<Micros>,
    /// From the tokens to the first coordinator's proposal: hops 3 to 5.
    pub collection_time: Option<Micros>,
    /// From that proposal to the t-th share: hops 6 and 7, with the acceptors' syncs.
    pub opening_time: Option<Micros>,
    /// The part of `opening_time` that the links' delays explain.
    pub opening_link_time: Micros,
    /// From the request to the outcome.
    pub total_time: Micros,
    /// The stage in which the query timed out, if it did.
    pub timed_out_in: Option<Stage>,
    /// When the query ended.
    pub ended_at: Micros,
    /// How it ended.
    pub outcome: TracedOutcome,
}

impl QueryTrace {
    /// Creates the trace of a query that has not been routed.
    pub fn new(query_id: QueryId) -> Self {
        Self {
            query_id,
            ticket: 0,
            forwarded_to: None,
            coordinator: None,
            submission_count: 0,
            evaluation_time: None,
            collection_time: None,
            opening_time: None,
            total_time: 0,
            timed_out_in: None,
            forwarded_by: None,
            opening_link_time: 0,
            ended_at: 0,
            outcome: TracedOutcome::Refused(Rejection::Unavailable),
        }
    }

    pub(super) fn record_outcome(
        &mut self,
        outcome: &Outcome,
        forwarded_by: Option<NodeId>,
        now: Micros,
    ) {
        (self.forwarded_by, self.ended_at) = (forwarded_by, now);
        self.outcome = match *outcome {
            Outcome::Verdict {
                counts,
                member_count,
                ..
            } => TracedOutcome::Verdict {
                omitted_count: member_count.saturating_sub(counts.counted),
            },
            Outcome::TooFewResponders { .. } => TracedOutcome::Refused(Rejection::TooFewResponders),
            Outcome::Conflict => TracedOutcome::Refused(Rejection::NotDecided),
            Outcome::FutureId => TracedOutcome::FutureId,
            Outcome::InvalidValue => TracedOutcome::InvalidValue,
            Outcome::Rejected(rejection) => TracedOutcome::Refused(rejection),
        };
    }

    /// Returns whether the query ended at a sibling, and was not taken back.
    pub fn is_forwarded(&self) -> bool {
        self.forwarded_to.is_some()
            && self.evaluation_time.is_none()
            && matches!(self.timed_out_in, None | Some(Stage::Forwarded))
    }

    /// Returns how long the acceptors took to vote, which includes their syncs.
    pub fn get_vote_time(&self) -> Option<Micros> {
        Some(self.opening_time?.saturating_sub(self.opening_link_time))
    }
}
