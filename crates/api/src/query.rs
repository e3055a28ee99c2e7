//! Bodies of `POST /v1/verdicts`.

use jiff::Timestamp;
use nilhaven_manifest::Verdict;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::Identifier;

/// A query. It has `query_id`, or `payment_id` with `created_at`, or neither.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QueryRequest {
    /// A UUIDv7, scoped to the member. Retries must repeat it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub query_id: Option<Uuid>,
    /// The client's payment reference, from which the gateway derives the query ID.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payment_id: Option<String>,
    /// When the payment was created; becomes the timestamp of the derived query ID.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_at: Option<Timestamp>,
    /// 1 to 8 identifiers.
    pub identifiers: Vec<Identifier>,
    /// Shortens the time for which the gateway waits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u32>,
}

/// The answer to a query. Both variants are sent with HTTP status 200.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum QueryResponse {
    /// At least `min_responders` members were counted.
    Verdict(VerdictResponse),
    /// No sum was opened.
    NotEnoughMembers(RefusalResponse),
}

impl QueryResponse {
    /// Returns the ID under which the query ran.
    pub fn get_query_id(&self) -> Uuid {
        match self {
            Self::Verdict(response) => response.query_id,
            Self::NotEnoughMembers(response) => response.query_id,
        }
    }

    /// Returns whether every retry will get this same answer.
    pub fn is_final(&self) -> bool {
        match self {
            Self::Verdict(response) => response.is_final,
            Self::NotEnoughMembers(response) => response.is_final,
        }
    }
}

/// A combined verdict.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictResponse {
    /// The ID under which the query ran.
    pub query_id: Uuid,
    /// Always true.
    #[serde(rename = "final")]
    pub is_final: bool,
    /// The worst verdict in `identifiers`.
    pub verdict: Verdict,
    /// Number of members whose whole history is in the sums.
    pub responders: u16,
    /// The threshold k of the manifest under which the query was decided.
    pub min_responders: u16,
    /// One result per identifier, in the order of the request.
    pub identifiers: Vec<IdentifierResult>,
}

/// The opened sums of one identifier. `Debug` omits them.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdentifierResult {
    /// The manifest policy's classification of the sums.
    pub verdict: Verdict,
    /// Sum of the responders' levels, each 0 to 4.
    pub score_sum: u32,
    /// Number of responders with a level above 0.
    pub flagged_by: u32,
}

impl std::fmt::Debug for IdentifierResult {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("IdentifierResult")
            .field("verdict", &self.verdict)
            .finish_non_exhaustive()
    }
}

/// A refusal to give a verdict.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusalResponse {
    /// The ID under which the query ran.
    pub query_id: Uuid,
    /// If false, a retry with the same ID may still get a verdict.
    #[serde(rename = "final")]
    pub is_final: bool,
    /// Why there is no verdict.
    pub cause: RefusalCause,
    /// The threshold k.
    pub min_responders: u16,
}

/// Why a query was refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalCause {
    /// The committee decided that fewer than k members answered in time.
    TooFewResponders,
    /// The gateway had no answer from a majority of aggregators by its deadline.
    QuorumUnreachable,
    /// The query was shed to protect the latency of others.
    Overloaded,
}

impl RefusalCause {
    /// All causes, in declaration order.
    pub const ALL: [Self; 3] = [
        Self::TooFewResponders,
        Self::QuorumUnreachable,
        Self::Overloaded,
    ];

    /// Returns whether a refusal with this cause is the query ID's permanent answer.
    pub fn is_final(self) -> bool {
        self == Self::TooFewResponders
    }

    /// Returns the cause as it appears in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::TooFewResponders => "too_few_responders",
            Self::QuorumUnreachable => "quorum_unreachable",
            Self::Overloaded => "overloaded",
        }
    }
}
