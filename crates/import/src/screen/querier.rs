//! Sends the background queries of a screening, and repeats each until its verdict is complete.

use std::time::Duration;

use futures::{TryStreamExt, stream::FuturesUnordered};
use nilhaven_api::{
    Identifier, IdentifierResult, NormalizedIdentifier, Priority, ProblemCode, QueryRequest,
    QueryResponse, RefusalCause, limits::MAX_QUERY_IDENTIFIERS,
};
use nilhaven_client::{Client, ClientError};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{sync::Semaphore, time::Instant};

use super::ScreenJob;
use crate::{ImportError, read::IdentifierRow};

const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(3);
/// How long no query may succeed before the progress names the cause.
const STALL_NOTICE_DELAY: Duration = Duration::from_secs(5);

/// The result of one identifier, and the caveats of its verdict.
#[derive(Clone, Copy)]
pub(super) struct Answer {
    pub result: IdentifierResult,
    pub may_include_expired: bool,
    pub may_use_former_report_age: bool,
}

/// Consecutive rows with the results of their identifiers.
pub(super) struct Block {
    pub rows: Vec<IdentifierRow>,
    /// Sorted by identifier.
    results: Vec<(NormalizedIdentifier, Answer)>,
}

impl Block {
    /// Returns the answer for an identifier of one of the rows.
    pub fn get_answer(&self, identifier: &NormalizedIdentifier) -> Answer {
        let index = self
            .results
            .binary_search_by(|entry| entry.0.cmp(identifier));
        self.results[index.expect("every identifier of a block has a result")].1
    }
}

struct State {
    answered_count: u64,
    /// The time of the last complete verdict, or of the start.
    progressed_at: Instant,
    last_failure: Option<String>,
    has_reached_node: bool,
}

pub(super) struct Querier {
    client: Client,
    /// A query keeps its permit during its backoff, so refusals lower the rate of all queries.
    permits: Semaphore,
    stall_timeout: Duration,
    state: Mutex<State>,
}

impl Querier {
    pub fn new(client: Client, job: &ScreenJob) -> Self {
        Self {
            client,
            permits: Semaphore::new(job.concurrency),
            stall_timeout: job.stall_timeout,
            state: Mutex::new(State {
                answered_count: 0,
                progressed_at: Instant::now(),
                last_failure: None,
                has_reached_node: false,
            }),
        }
    }

    pub fn count_answered_identifiers(&self) -> u64 {
        self.state.lock().answered_count
    }

    pub fn get_stall_cause(&self) -> Option<String> {
        let state = self.state.lock();
        (state.last_failure.clone()).filter(|_| state.progressed_at.elapsed() >= STALL_NOTICE_DELAY)
    }

    /// Queries the distinct identifiers of `rows`.
    pub async fn query_rows(&self, rows: Vec<IdentifierRow>) -> Result<Block, ImportError> {
        let mut identifiers = Vec::from_iter(rows.iter().flat_map(|row| &row.identifiers));
        identifiers.sort_unstable();
        identifiers.dedup();
        // Responders see which tokens arrive together. In the file's order, those would be one customer's.
        identifiers.shuffle(&mut rand::rng());
        let queries = identifiers
            .chunks(MAX_QUERY_IDENTIFIERS)
            .map(|chunk| self.query_identifiers(chunk));
        let chunks: Vec<_> = FuturesUnordered::from_iter(queries).try_collect().await?;
        let mut results = Vec::from_iter(chunks.into_iter().flatten());
        results.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        Ok(Block { rows, results })
    }

    async fn query_identifiers(
        &self,
        identifiers: &[&NormalizedIdentifier],
    ) -> Result<Vec<(NormalizedIdentifier, Answer)>, ImportError> {
        let _permit = self.permits.acquire().await;
        // Each call gets a new query ID, so a final refusal is repeated too.
        let request = QueryRequest {
            identifiers: (identifiers.iter())
                .map(|identifier| Identifier::new(identifier.identifier_type(), identifier.value()))
                .collect(),
            require_complete: Some(true),
            priority: Some(Priority::Background),
            ..QueryRequest::default()
        };
        let mut backoff = INITIAL_BACKOFF;
        loop {
            let response = self.client.query(&request).await;
            if let Some(results) = self.handle_response(response, identifiers.len())? {
                return Ok(identifiers.iter().copied().cloned().zip(results).collect());
            }
            tokio::time::sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }

    /// Returns the results of a complete verdict, or `None` if the query is to be repeated.
    fn handle_response(
        &self,
        response: Result<QueryResponse, ClientError>,
        identifier_count: usize,
    ) -> Result<Option<Vec<Answer>>, ImportError> {
        let mut state = self.state.lock();
        state.has_reached_node |= !matches!(
            response,
            Err(ClientError::Connection { .. } | ClientError::UnexpectedResponse { .. })
        );
        let cause = match response {
            Ok(QueryResponse::Verdict(verdict)) if verdict.is_complete => {
                let entries = verdict.identifiers.iter();
                let results = Vec::from_iter(entries.filter_map(|entry| entry.get_result()).map(|result| Answer {
                    result: *result,
                    may_include_expired: verdict.may_include_expired,
                    may_use_former_report_age: verdict.may_use_former_report_age,
                }));
                if results.len() != identifier_count {
                    return Err(ImportError::VerdictCountMismatch { expected: identifier_count, actual: results.len() });
                }
                state.answered_count += identifier_count as u64;
                (state.progressed_at, state.last_failure) = (Instant::now(), None);
                return Ok(Some(results));
            }
            Ok(QueryResponse::NotEnoughMembers(refusal)) if refusal.cause != RefusalCause::TooFewResponders => {
                // The node also sheds queries because others have failed, and their cause says more.
                if refusal.cause == RefusalCause::Overloaded && state.last_failure.is_some() {
                    None
                } else {
                    Some(format!("the queries are refused as {}", refusal.cause.as_str()))
                }
            }
            Ok(_) => Some("a member is neither answering nor covered; see `nilhaven status`".to_owned()),
            Err(error) if error.get_problem_code() == Some(ProblemCode::QuotaExceeded) => Some(
                "the background quota or half of the daily budget is used up; raise the budget with `nilhaven org declare --identifiers-per-day N` and a new manifest version".to_owned(),
            ),
            // A wrong URL ends the screening at once.
            Err(error) if error.is_transient() && state.has_reached_node => Some(error.to_string()),
            Err(error) => return Err(error.into()),
        };
        state.last_failure = cause.or(state.last_failure.take());
        if state.progressed_at.elapsed() >= self.stall_timeout {
            return Err(ImportError::ScreeningStalled {
                timeout_s: self.stall_timeout.as_secs(),
                cause: state.last_failure.clone().unwrap_or_default(),
            });
        }
        Ok(None)
    }
}
