//! The client of a member's own scoring service.

mod config;
mod former_tokens;
pub mod messages;
mod reported_forms;

use std::error::Error;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use http::HeaderMap;
use http::uri::PathAndQuery;
use http_body_util::BodyExt;
use tonic::body::Body;
use tonic::client::Grpc;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, ConnectError, Request, Status};
use tonic_prost::ProstCodec;
use tower::ServiceExt;

pub use self::config::ServiceConfig;
use self::messages::{SCORE_BATCH_PATH, ScoreBatchRequest, ScoreBatchResponse};
pub use self::reported_forms::ReportedForm;
use crate::{Level, ScorerConfigError};

/// Failure to score a batch. Its identifiers keep their levels.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScoringError {
    /// The service did not reply in time.
    #[error("the scoring service did not reply within timeout_ms = {timeout_ms}")]
    Timeout {
        /// The configured limit.
        timeout_ms: u64,
    },
    /// The connection failed.
    #[error("the scoring service is unreachable: {cause}")]
    Unreachable {
        /// The transport's error.
        cause: String,
        /// Whether the service may have received the call, and reset it or exited.
        was_connected: bool,
    },
    /// The reply is not a gRPC response with a `ScoreBatchResponse`.
    #[error("the scoring service sent an invalid reply: {cause}")]
    InvalidReply {
        /// The client library's error.
        cause: String,
    },
    /// The service returned an error. Its message is dropped, because it may quote an identifier.
    #[error("the scoring service returned gRPC status {code:?}")]
    Rejected {
        /// The status code.
        code: Code,
    },
    /// The reply does not have one level per item.
    #[error("the scoring service returned {level_count} levels for {item_count} items")]
    WrongLevelCount {
        /// Levels in the reply.
        level_count: usize,
        /// Items in the request.
        item_count: usize,
    },
    /// The reply has a level above 4.
    #[error("the scoring service returned a level above 4")]
    LevelOutOfRange,
}

/// What a [`ScoringError`] says of its cause. Its encoding is part of the store's wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum CallFailure {
    /// The service does not listen, or returns `UNAVAILABLE`. No item can have caused that.
    Outage,
    /// The service did not reply in time.
    Timeout,
    /// The service, or a proxy, closed the connection or the stream during the call.
    Disconnection,
    /// The service blames the request.
    InvalidArgument,
    /// Any other error status, or an invalid reply.
    Error,
}

impl CallFailure {
    /// Returns whether the call may have blocked a thread of the service, or made it exit.
    pub fn is_costly(self) -> bool {
        matches!(self, Self::Timeout | Self::Disconnection)
    }
}

impl ScoringError {
    /// Classifies the error.
    pub fn to_call_failure(&self) -> CallFailure {
        match self {
            Self::Timeout { .. } => CallFailure::Timeout,
            Self::Unreachable {
                was_connected: true,
                ..
            } => CallFailure::Disconnection,
            Self::Unreachable { .. }
            | Self::Rejected {
                code: Code::Unavailable,
            } => CallFailure::Outage,
            Self::Rejected {
                code: Code::InvalidArgument,
            } => CallFailure::InvalidArgument,
            _ => CallFailure::Error,
        }
    }
}

impl From<Status> for ScoringError {
    fn from(status: Status) -> Self {
        // After `remove_status_text`, only the client library's own errors have a message.
        match (status.source(), status.message()) {
            (Some(source), _) => Self::Unreachable {
                cause: describe_error_chain(source),
                was_connected: !iterate_error_chain(source).any(|error| error.is::<ConnectError>()),
            },
            (None, "") => Self::Rejected {
                code: status.code(),
            },
            (None, cause) => Self::InvalidReply {
                cause: cause.to_owned(),
            },
        }
    }
}

/// A connection to a member's own scoring service.
pub struct ServiceClient {
    endpoint: Endpoint,
    /// Created by a batch, because it needs a runtime. It reconnects by itself, unless its
    /// connection is silently dead, so a timeout discards it.
    channel: Mutex<Option<Channel>>,
    timeout_ms: u64,
}

impl ServiceClient {
    /// Validates `config` and reads any TLS files. Does not connect.
    pub fn new(config: &ServiceConfig) -> Result<Self, ScorerConfigError> {
        Ok(Self {
            endpoint: config.load_endpoint()?,
            channel: Mutex::default(),
            timeout_ms: config.timeout_ms,
        })
    }

    /// Returns a level from 1 to 4 for each item of `request`.
    pub async fn score_batch(
        &self,
        request: ScoreBatchRequest,
    ) -> Result<Vec<Level>, ScoringError> {
        let (started_at, item_count) = (Instant::now(), request.items.len());
        let timeout_ms = self.timeout_ms;
        let result = tokio::time::timeout(
            Duration::from_millis(timeout_ms),
            self.send_request(request),
        )
        .await
        .unwrap_or(Err(ScoringError::Timeout { timeout_ms }))
        .and_then(|response| convert_levels(&response.levels, item_count));
        if matches!(result, Err(ScoringError::Timeout { .. })) {
            *self.lock_channel() = None;
        }
        metrics::histogram!("nilhaven_scoring_service_seconds").record(started_at.elapsed());
        metrics::counter!("nilhaven_scoring_service_errors_total")
            .increment(result.is_err().into());
        result
    }

    fn lock_channel(&self) -> MutexGuard<'_, Option<Channel>> {
        self.channel.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// No `grpc-timeout` is sent: the client library would enforce it too, and report it as a
    /// transport error. Dropping the future resets the stream, which cancels the call.
    async fn send_request(
        &self,
        request: ScoreBatchRequest,
    ) -> Result<ScoreBatchResponse, ScoringError> {
        let channel = (self
            .lock_channel()
            .get_or_insert_with(|| self.endpoint.connect_lazy()))
        .clone();
        let mut client = Grpc::new(channel.map_response(remove_status_text));
        client
            .ready()
            .await
            .map_err(|error| ScoringError::Unreachable {
                cause: describe_error_chain(&error),
                was_connected: false,
            })?;
        let path = PathAndQuery::from_static(SCORE_BATCH_PATH);
        Ok(client
            .unary(Request::new(request), path, ProstCodec::default())
            .await?
            .into_inner())
    }
}

/// Removes the service's error message and details from the headers and the trailers.
fn remove_status_text(mut response: http::Response<Body>) -> http::Response<Body> {
    fn remove_from(headers: &mut HeaderMap) {
        headers.remove("grpc-message");
        headers.remove("grpc-status-details-bin");
    }
    remove_from(response.headers_mut());
    response.map(|body| {
        Body::new(body.map_frame(|mut frame| {
            if let Some(trailers) = frame.trailers_mut() {
                remove_from(trailers);
            }
            frame
        }))
    })
}

/// Validates a reply. A live report gives at least level 1, so an acknowledged report shows in
/// verdicts even while the service does not know of it.
fn convert_levels(levels: &[u32], item_count: usize) -> Result<Vec<Level>, ScoringError> {
    if levels.len() != item_count {
        return Err(ScoringError::WrongLevelCount {
            level_count: levels.len(),
            item_count,
        });
    }
    let convert_level = |&level: &u32| {
        u8::try_from(level.max(1))
            .ok()
            .and_then(Level::new)
            .ok_or(ScoringError::LevelOutOfRange)
    };
    levels.iter().map(convert_level).collect()
}

fn iterate_error_chain<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |error| (*error).source())
}

/// Joins the messages of `error` and its sources. The outermost is often only "transport error".
fn describe_error_chain(error: &(dyn Error + 'static)) -> String {
    let mut messages: Vec<_> = iterate_error_chain(error)
        .map(ToString::to_string)
        .collect();
    messages.dedup();
    messages.join(": ")
}
