//! RFC 9457 problem documents.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_problem_codes {
    ($($variant:ident = $name:literal, $status:literal, $title:literal;)*) => {
        /// The stable `code` of a problem document.
        #[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum ProblemCode {
            $(#[doc = $title] #[serde(rename = $name)] $variant,)*
            /// A code of a newer server.
            #[serde(other, rename = "unknown")]
            Unknown,
        }

        impl ProblemCode {
            /// Every code that this version sends.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Returns the code as it appears in JSON.
            pub fn as_str(self) -> &'static str {
                match self { $(Self::$variant => $name,)* Self::Unknown => "unknown" }
            }

            /// Returns the HTTP status that accompanies the code.
            pub fn get_status(self) -> u16 {
                match self { $(Self::$variant => $status,)* Self::Unknown => 500 }
            }

            /// Returns the summary that all problems with this code share.
            pub fn get_title(self) -> &'static str {
                match self { $(Self::$variant => $title,)* Self::Unknown => "Unknown problem" }
            }
        }
    };
}

define_problem_codes! {
    MalformedJson = "malformed_json", 400, "The body is not valid JSON";
    IncompleteBody = "incomplete_body", 400, "The request ended before its body was complete";
    Unauthorized = "unauthorized", 401, "The bearer token is missing or wrong";
    Forbidden = "forbidden", 403, "The bearer token lacks the route's scope";
    BackgroundDisabled = "background_disabled", 403, "The member has not opted in to background queries";
    DetailsDisabled = "details_disabled", 403, "Not every member has agreed to share the details of its flags";
    ApprovalRequired = "approval_required", 403, "The request needs the approval of a second caller";
    NotFound = "not_found", 404, "The resource was not found";
    ReportNotFound = "report_not_found", 404, "No report has this ID";
    ReportRetracted = "report_retracted", 404, "The report was retracted";
    DisputeNotFound = "dispute_not_found", 404, "No dispute has this ID";
    TokenNotFound = "token_not_found", 404, "No API token has this name";
    MethodNotAllowed = "method_not_allowed", 405, "The route does not support this method";
    RequestTimeout = "request_timeout", 408, "The body did not arrive in time";
    QueryIdConflict = "query_id_conflict", 409, "The query ID was used with other identifiers";
    ReportIdConflict = "report_id_conflict", 409, "The report ID was used with other content";
    DisputeIdConflict = "dispute_id_conflict", 409, "The dispute ID was used with other content";
    DecisionConflict = "decision_conflict", 409, "The decision cannot be applied to the dispute";
    TokenConflict = "token_conflict", 409, "The change conflicts with the existing API tokens";
    AttestationRefused = "attestation_refused", 409, "The node does not accept the attestation";
    StagedBatchesLost = "staged_batches_lost", 409, "The store lacks some of the staged batches";
    QueryExpired = "query_expired", 410, "The query ID has expired";
    BodyTooLarge = "body_too_large", 413, "The body exceeds the size limit";
    UnsupportedEncoding = "unsupported_encoding", 415, "The body is compressed";
    InvalidRequest = "invalid_request", 422, "A field is missing, unknown or invalid";
    InvalidIdentifier = "invalid_identifier", 422, "An identifier is invalid or ambiguous";
    QueryIdInFuture = "query_id_in_future", 422, "The timestamp of the query ID is in the future";
    InvalidManifest = "invalid_manifest", 422, "The manifest was rejected";
    QuotaExceeded = "quota_exceeded", 429, "The member's quota is exhausted";
    InternalError = "internal_error", 500, "The node failed to process the request";
    NotSaved = "not_saved", 503, "The change is not yet saved";
    StagingPaused = "staging_paused", 503, "Staging waits for a rebuild of the standby tables";
    DetailsIncomplete = "details_incomplete", 503, "Not every member has answered";
    NotReady = "not_ready", 503, "The node is not ready";
    Overloaded = "overloaded", 503, "The node has too many requests in progress";
}

impl fmt::Display for ProblemCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// The body of every error response.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{code} (HTTP {status}): {detail}")]
pub struct Problem {
    /// `urn:nilhaven:problem:` followed by `code`.
    #[serde(rename = "type")]
    pub type_uri: String,
    /// Summary of `code`.
    pub title: String,
    /// HTTP status of the response.
    pub status: u16,
    /// The value for programs to match on.
    pub code: ProblemCode,
    /// The cause, prefixed with `field` if there is one.
    pub detail: String,
    /// Path of the offending field, such as `identifiers[1].value`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// Whether a retry fails until an operator acts, although `status` is 429 or 503.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_operator: bool,
}

impl Problem {
    /// Creates a problem that concerns no particular field.
    pub fn new(code: ProblemCode, detail: impl Into<String>) -> Self {
        Self {
            type_uri: format!("urn:nilhaven:problem:{code}"),
            title: code.get_title().to_owned(),
            status: code.get_status(),
            code,
            detail: detail.into(),
            field: None,
            needs_operator: false,
        }
    }
}

/// A request field that failed validation. The message never contains an identifier.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{field}: {cause}")]
pub struct FieldError {
    /// The code to report.
    pub code: ProblemCode,
    /// Path of the field.
    pub field: String,
    /// Why the value was rejected.
    pub cause: String,
}

impl FieldError {
    /// Creates an error with the code `invalid_request`.
    pub fn new(field: impl Into<String>, cause: impl Into<String>) -> Self {
        Self {
            code: ProblemCode::InvalidRequest,
            field: field.into(),
            cause: cause.into(),
        }
    }

    /// Replaces the code.
    pub fn with_code(self, code: ProblemCode) -> Self {
        Self { code, ..self }
    }

    /// Makes `field` relative to the object that contains `parent`.
    pub fn with_parent(self, parent: &str) -> Self {
        Self {
            field: format!("{parent}.{}", self.field),
            ..self
        }
    }
}

impl From<FieldError> for Problem {
    fn from(error: FieldError) -> Self {
        let problem = Self::new(error.code, error.to_string());
        Self {
            field: Some(error.field),
            ..problem
        }
    }
}
