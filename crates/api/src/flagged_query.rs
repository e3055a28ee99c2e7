//! The response of `GET /v1/flagged-queries`.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{Identifier, IdentifierResult, OutcomeRecord, Verdict};

/// One of the member's own live queries whose verdict was not `clear`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlaggedQuery {
    /// The query's ID.
    pub query_id: Uuid,
    /// The time in that ID.
    pub created_at: Timestamp,
    /// From the request.
    pub payment_id: Option<String>,
    /// The worst verdict of `identifiers`.
    pub verdict: Verdict,
    /// Those of the query's identifiers that were not `clear`.
    pub identifiers: Vec<FlaggedIdentifier>,
    /// See [`crate::VerdictResponse::is_complete`].
    #[serde(rename = "complete")]
    pub is_complete: bool,
    /// See [`crate::VerdictResponse::may_include_expired`].
    pub may_include_expired: bool,
    /// See [`crate::VerdictResponse::may_use_former_report_age`].
    pub may_use_former_report_age: bool,
    /// The outcome that the member has recorded for the query.
    pub outcome: Option<OutcomeRecord>,
}

/// An identifier as the query spelled it, with its result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlaggedIdentifier {
    /// From the request.
    pub identifier: Identifier,
    /// From the verdict.
    pub result: IdentifierResult,
}

/// One page of flagged queries.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlaggedQueryPage {
    /// In descending order of ID, and so newest first.
    pub queries: Vec<FlaggedQuery>,
    /// The `after` parameter of the next page, or `None` at the end.
    pub next_after: Option<Uuid>,
    /// The member's nodes whose queries are missing, because they did not answer.
    pub unreachable_nodes: Vec<String>,
    /// Queries up to this time may be missing, because a node has started or has dropped its oldest ones.
    /// `None` if the nodes that answered have all of the last 24 hours.
    pub missing_until: Option<Timestamp>,
}
