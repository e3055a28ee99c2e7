//! What a gateway knows of one finished query's path. It holds no identifier, and nothing of another member.

use nilhaven_manifest::NodeId;

use super::links::AggregatorAddress;
use crate::query::QueryId;
use crate::time::Micros;

/// The stage in which a query was when its gateway gave up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

/// The path and the times of one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueryTrace {
    /// The query.
    pub query_id: QueryId,
    /// The sibling to which the query was last forwarded.
    pub forwarded_to: Option<NodeId>,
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
    /// From the request to the outcome.
    pub total_time: Micros,
    /// The stage in which the query timed out, if it did.
    pub timed_out_in: Option<Stage>,
}

impl QueryTrace {
    pub(super) fn new(query_id: QueryId) -> Self {
        Self {
            query_id,
            forwarded_to: None,
            coordinator: None,
            submission_count: 0,
            evaluation_time: None,
            collection_time: None,
            opening_time: None,
            total_time: 0,
            timed_out_in: None,
        }
    }
}
