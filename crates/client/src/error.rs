//! Failures of a call.

use std::time::Duration;

use nilhaven_api::{Problem, ProblemCode};

use crate::failover::is_transient_status;

/// A failed call. If [`Self::is_transient`], the request may or may not have taken effect, and
/// repeating it with the same ID is safe.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The node answered with a problem document.
    #[error("{problem}")]
    Problem {
        /// The document.
        problem: Box<Problem>,
        /// The `Retry-After` header.
        retry_after: Option<Duration>,
    },
    /// The connection could not be established, or broke.
    #[error("no response from {url}")]
    Connection {
        /// Base URL of the node.
        url: String,
        /// The cause.
        source: reqwest::Error,
    },
    /// No node answered in time.
    #[error("no response within {timeout:?}")]
    Timeout {
        /// The time limit of the call.
        timeout: Duration,
    },
    /// The response is not part of the API; the URL may belong to another service or to a proxy.
    #[error("{url} answered with HTTP {status} and a body that is not part of the Nilhaven API")]
    UnexpectedResponse {
        /// Base URL of the node.
        url: String,
        /// HTTP status of the response.
        status: u16,
    },
    /// The request was not sent because a field is invalid.
    #[error(transparent)]
    InvalidRequest(#[from] nilhaven_api::FieldError),
}

impl ClientError {
    /// Returns the `code` of the node's problem document, if it sent one.
    pub fn get_problem_code(&self) -> Option<ProblemCode> {
        match self {
            Self::Problem { problem, .. } => Some(problem.code),
            _ => None,
        }
    }

    /// Returns whether the same request may succeed later or at another node.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Problem { problem, .. } => {
                is_transient_status(problem.status) && !problem.needs_operator
            }
            Self::UnexpectedResponse { .. } | Self::Connection { .. } | Self::Timeout { .. } => {
                true
            }
            Self::InvalidRequest(_) => false,
        }
    }
}
