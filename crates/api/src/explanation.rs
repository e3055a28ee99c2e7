//! The body of `GET /v1/queries/{query_id}`. It has no identifier, no sum, and nothing of another member.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::FaultCause;

/// The body of `POST /v1/query-searches`: the fields from which a query's ID was derived.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PaymentReference {
    /// The query's `payment_id`.
    pub payment_id: String,
    /// The query's `created_at`, to the millisecond.
    pub created_at: Timestamp,
}

/// What the member's nodes remember of one query ID.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct QueryExplanation {
    /// The ID.
    pub query_id: Uuid,
    /// One entry for each request with this ID, oldest first.
    pub attempts: Vec<QueryAttempt>,
    /// The member's nodes that could not be asked, and may remember more.
    pub unreachable_nodes: Vec<String>,
}

/// The path and the times of one request.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct QueryAttempt {
    /// The node that received the request.
    pub node: String,
    /// The node that ran the query: `node`, or the sibling to which that forwarded it.
    pub gateway: String,
    /// Time since the request ended.
    pub age_ms: u64,
    /// `verdict`, the cause of the refusal, or the code of the problem.
    pub outcome: String,
    /// Why the request had this outcome, or which stage made it slow.
    pub detail: String,
    /// The last aggregator node to which the query was submitted.
    pub coordinator: Option<String>,
    /// The number of aggregator nodes to which the query was submitted.
    pub coordinator_count: u8,
    /// Hops 1 and 2: from the request to the tokens.
    pub evaluation_ms: Option<f64>,
    /// Hops 3 to 5: from the tokens to the coordinator's proposal. It includes hops 6 and 7 if
    /// `opening_ms` is unknown.
    pub collection_ms: Option<f64>,
    /// Hops 6 and 7: from the proposal to a majority's shares, with the aggregators' disk syncs.
    pub opening_ms: Option<f64>,
    /// From the request to its outcome, at `node`.
    pub total_ms: f64,
    /// The faults that `gateway` reported when the request ended.
    pub faults: Vec<FaultCause>,
}
