//! Bodies of `POST /v1/verdicts`.

use jiff::Timestamp;
use nilhaven_manifest::Verdict;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{FieldError, Identifier, ProblemCode};

/// A query. It has `query_id`, or `payment_id` with `created_at`, or neither.
///
/// `I` lets the server parse the identifiers one by one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QueryRequest<I = Identifier> {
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
    pub identifiers: Vec<I>,
    /// Shortens the time for which the gateway waits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u32>,
    /// If true, an invalid identifier gets an error entry instead of failing the query.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub skip_invalid: Option<bool>,
    /// If true, a provisional refusal replaces a new verdict that would omit a member.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub require_complete: Option<bool>,
    /// By default [`Priority::Live`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub priority: Option<Priority>,
}

/// The class of a query.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    /// A payment waits for the verdict.
    Live,
    /// The query has its own quota, and gets only the capacity that live queries leave.
    Background,
}

impl Default for QueryRequest {
    fn default() -> Self {
        Self {
            query_id: None,
            payment_id: None,
            created_at: None,
            identifiers: Vec::new(),
            deadline_ms: None,
            skip_invalid: None,
            require_complete: None,
            priority: None,
        }
    }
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
    /// Number of members that answered live; at least `min_responders`.
    pub responders: u16,
    /// The threshold k of the manifest under which the query was decided.
    pub min_responders: u16,
    /// Number of members whose reports are in the sums, live or covered by standby.
    pub members_counted: u16,
    /// Number of members in the manifest under which the query was decided.
    pub member_count: u16,
    /// Whether `members_counted` equals `member_count`. If false, `clear` may miss a report.
    #[serde(rename = "complete")]
    pub is_complete: bool,
    /// Whether a member is covered, or its time lags after a power cut, so that a report may count after its
    /// expiry or decay. It does not depend on any report, and is serialized only if true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_include_expired: bool,
    /// Whether the manifest lets members count before they have applied its `max_report_age_days`, so that a report
    /// may count, or be missing, by an earlier maximum. It depends on no member, and is serialized only if true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_use_former_report_age: bool,
    /// One entry per identifier, in the order of the request.
    pub identifiers: Vec<IdentifierEntry>,
}

/// What a verdict says about one identifier of the request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum IdentifierEntry {
    /// The identifier was queried.
    Queried(IdentifierResult),
    /// The identifier is invalid, and the request has `skip_invalid`.
    Skipped {
        /// Why it is invalid.
        error: IdentifierError,
    },
}

impl IdentifierEntry {
    /// Returns the sums, unless the identifier was skipped.
    pub fn get_result(&self) -> Option<&IdentifierResult> {
        match self {
            Self::Queried(result) => Some(result),
            Self::Skipped { .. } => None,
        }
    }
}

/// The fields of the problem document that a skipped identifier would otherwise have caused.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdentifierError {
    /// Always `invalid_identifier`.
    pub code: ProblemCode,
    /// Path of the offending field, such as `identifiers[1].value`.
    pub field: String,
    /// The cause, prefixed with `field`. It never repeats the identifier.
    pub detail: String,
}

impl From<FieldError> for IdentifierError {
    fn from(error: FieldError) -> Self {
        Self {
            code: error.code,
            detail: error.to_string(),
            field: error.field,
        }
    }
}

/// The opened sums of one identifier. `Debug` omits them.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdentifierResult {
    /// The manifest policy's classification of the sums.
    pub verdict: Verdict,
    /// Sum of the counted members' levels, each 0 to 4.
    pub score_sum: u32,
    /// Number of counted members with a level above 0.
    pub flagged_by: u32,
    /// Whether a member has falsified the sums. They are then 0, and the verdict is `suspicious`.
    #[serde(
        rename = "tampered",
        default,
        skip_serializing_if = "std::ops::Not::not"
    )]
    pub is_tampered: bool,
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
    /// Fewer than k live members could be counted. One counts only with its cohort mates, live or covered.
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

    /// Returns the cause as it appears in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::TooFewResponders => "too_few_responders",
            Self::QuorumUnreachable => "quorum_unreachable",
            Self::Overloaded => "overloaded",
        }
    }
}
