//! The client of a member's own scoring service.

mod config;
pub mod messages;

use std::error::Error;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use http::uri::PathAndQuery;
use nilhaven_crypto::Token;
use nilhaven_index::Features;
use tokio::time::{Instant, sleep_until, timeout_at};
use tonic::client::Grpc;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status};
use tonic_prost::ProstCodec;

pub use self::config::ServiceConfig;
use self::messages::{SCORE_BATCH_PATH, ScoreBatchRequest, ScoreBatchResponse};
use crate::{Level, ScorerConfigError};

/// Least time between two log lines about a failing service.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Failure to score a batch. The caller must not answer that batch, so that the member is left
/// out of the responder set instead of being counted as level 0.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScoringError {
    /// The service did not reply in time.
    #[error("the scoring service did not reply within response_time_ms = {response_time_ms}")]
    Timeout {
        /// The configured limit.
        response_time_ms: u64,
    },
    /// The connection failed.
    #[error("the scoring service is unreachable: {cause}")]
    Unreachable {
        /// The transport's error.
        cause: String,
    },
    /// The service returned an error. Its message is dropped, because it may quote a token.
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

impl From<Status> for ScoringError {
    fn from(status: Status) -> Self {
        // Only a status that the client library created has a source.
        match status.source() {
            Some(source) => Self::Unreachable {
                cause: describe_error_chain(source),
            },
            None => Self::Rejected {
                code: status.code(),
            },
        }
    }
}

pub(crate) struct ServiceScorer {
    endpoint: Endpoint,
    /// Created by the first batch, because it needs a runtime. It reconnects by itself.
    channel: OnceLock<Channel>,
    last_warning_at: Mutex<Option<Instant>>,
    response_time_ms: u64,
}

impl ServiceScorer {
    pub fn new(config: &ServiceConfig) -> Result<Self, ScorerConfigError> {
        Ok(Self {
            endpoint: config.load_endpoint()?,
            channel: OnceLock::new(),
            last_warning_at: Mutex::default(),
            response_time_ms: config.response_time_ms,
        })
    }

    /// Returns `response_time_ms` after the call, whatever the result, so that the time that the
    /// service spends on matches is not observable.
    pub async fn score_batch(
        &self,
        tokens: &[Token],
        features: &[Option<Features>],
        unix_ms: u64,
    ) -> Result<Vec<Level>, ScoringError> {
        let started_at = Instant::now();
        let release_at = started_at + Duration::from_millis(self.response_time_ms);
        let request = ScoreBatchRequest::new(tokens, features, unix_ms);
        let result = match timeout_at(release_at, self.send_request(request)).await {
            Ok(response) => {
                response.and_then(|response| convert_levels(&response.levels, features))
            }
            Err(_) => Err(ScoringError::Timeout {
                response_time_ms: self.response_time_ms,
            }),
        };
        metrics::histogram!("nilhaven_scoring_service_seconds").record(started_at.elapsed());
        if let Err(error) = &result {
            self.report_error(error);
        }
        sleep_until(release_at).await;
        result
    }

    fn report_error(&self, error: &ScoringError) {
        metrics::counter!("nilhaven_scoring_service_errors_total").increment(1);
        let mut last_warning_at = self.last_warning_at.lock().expect("logging does not panic");
        if last_warning_at.is_none_or(|instant| instant.elapsed() >= WARNING_INTERVAL) {
            *last_warning_at = Some(Instant::now());
            tracing::warn!(%error, "cannot score a batch");
        }
    }

    /// No `grpc-timeout` is sent: the client library would enforce it too, and report it as a
    /// transport error. Dropping the future resets the stream, which cancels the call.
    async fn send_request(
        &self,
        request: ScoreBatchRequest,
    ) -> Result<ScoreBatchResponse, ScoringError> {
        let mut client = Grpc::new(
            self.channel
                .get_or_init(|| self.endpoint.connect_lazy())
                .clone(),
        );
        client
            .ready()
            .await
            .map_err(|error| ScoringError::Unreachable {
                cause: describe_error_chain(&error),
            })?;
        let path = PathAndQuery::from_static(SCORE_BATCH_PATH);
        Ok(client
            .unary(Request::new(request), path, ProstCodec::default())
            .await?
            .into_inner())
    }
}

/// Validates a reply. A live report gives at least level 1, so an acknowledged report shows in
/// verdicts even while the service does not know of it.
fn convert_levels(
    levels: &[u32],
    features: &[Option<Features>],
) -> Result<Vec<Level>, ScoringError> {
    if levels.len() != features.len() {
        return Err(ScoringError::WrongLevelCount {
            level_count: levels.len(),
            item_count: features.len(),
        });
    }
    let convert_level = |(level, features): (&u32, &Option<Features>)| {
        let level = u8::try_from(*level)
            .ok()
            .and_then(Level::new)
            .ok_or(ScoringError::LevelOutOfRange)?;
        Ok(level.max(Level(features.is_some().into())))
    };
    levels.iter().zip(features).map(convert_level).collect()
}

/// Joins the messages of `error` and its sources. The outermost is often only "transport error".
fn describe_error_chain(error: &(dyn Error + 'static)) -> String {
    let mut messages: Vec<_> = std::iter::successors(Some(error), |error| (*error).source())
        .map(ToString::to_string)
        .collect();
    messages.dedup();
    messages.join(": ")
}
