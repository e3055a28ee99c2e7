//! `POST /v1/verdicts`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nilhaven_api::limits::{MAX_BODY_BYTES, MAX_DEADLINE_MS, MAX_QUERY_IDENTIFIERS};
use nilhaven_api::{
    FieldError, ProblemCode, QueryRequest, QueryResponse, RefusalResponse, Verdict,
    VerdictResponse, normalize_identifiers,
};
use uuid::Uuid;

use crate::body::RequestBody;
use crate::json::parse_json;
use crate::query_id::QueryIdResolver;
use crate::request_metrics::RequestMetrics;
use crate::response::{Rejection, Response, create_json_response};
use crate::traffic::TrafficLog;
use crate::{MemberBackend, QueryError, QueryOutcome, ValidQuery};

pub(super) struct VerdictRoutes<B> {
    backend: Arc<B>,
    resolver: QueryIdResolver,
    metrics: Arc<RequestMetrics>,
    pub(super) traffic: TrafficLog,
}

impl<B: MemberBackend> VerdictRoutes<B> {
    pub(super) fn new(backend: Arc<B>, metrics: Arc<RequestMetrics>) -> Self {
        let resolver = QueryIdResolver::new(&backend.get_member_secret());
        Self {
            backend,
            resolver,
            metrics,
            traffic: TrafficLog::new(Instant::now()),
        }
    }

    pub(super) async fn answer_query(&self, body: RequestBody) -> Result<Response, Rejection> {
        let received_at = Instant::now();
        let (query, id_field) = {
            let request: QueryRequest = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
            let id_field = if request.payment_id.is_some() {
                "created_at"
            } else {
                "query_id"
            };
            (self.validate_query(&request, received_at)?, id_field)
        };
        let query_id = query.query_id;
        let result = self.backend.query(query).await;
        let outcome = result.map_err(|error| reject_query(error, id_field))?;
        let now = Instant::now();
        let latency = now - received_at;
        self.metrics.record_query(&outcome, latency);
        self.traffic.record_query(&outcome, latency, now);
        Ok(create_json_response(&build_response(query_id, outcome)))
    }

    fn validate_query(
        &self,
        request: &QueryRequest,
        received_at: Instant,
    ) -> Result<ValidQuery, FieldError> {
        if let Some(deadline_ms) = request.deadline_ms
            && !(1..=MAX_DEADLINE_MS).contains(&deadline_ms)
        {
            let cause = format!("expected 1 to {MAX_DEADLINE_MS}, found {deadline_ms}");
            return Err(FieldError::new("deadline_ms", cause));
        }
        Ok(ValidQuery {
            query_id: self
                .resolver
                .resolve_query_id(request, || self.backend.get_unix_ms())?,
            identifiers: normalize_identifiers(&request.identifiers, MAX_QUERY_IDENTIFIERS)?,
            deadline: request
                .deadline_ms
                .map(|deadline| Duration::from_millis(deadline.into())),
            received_at,
        })
    }
}

/// Depends on nothing but its arguments, which makes all final answers to an ID byte-identical.
fn build_response(query_id: Uuid, outcome: QueryOutcome) -> QueryResponse {
    match outcome {
        QueryOutcome::Verdict {
            responders,
            min_responders,
            identifiers,
        } => {
            let verdicts = identifiers.iter().map(|result| result.verdict);
            QueryResponse::Verdict(VerdictResponse {
                query_id,
                is_final: true,
                verdict: verdicts.fold(Verdict::Clear, Verdict::max),
                responders,
                min_responders,
                identifiers,
            })
        }
        QueryOutcome::Refusal {
            cause,
            min_responders,
        } => {
            let is_final = cause.is_final();
            let refusal = RefusalResponse {
                query_id,
                is_final,
                cause,
                min_responders,
            };
            QueryResponse::NotEnoughMembers(refusal)
        }
    }
}

/// `timestamp_field` is the request field from which the query ID has its timestamp.
fn reject_query(error: QueryError, timestamp_field: &str) -> Rejection {
    let (code, field) = match error {
        QueryError::Conflict => (ProblemCode::QueryIdConflict, "identifiers"),
        QueryError::Expired => (ProblemCode::QueryExpired, timestamp_field),
        QueryError::InFuture => (ProblemCode::QueryIdInFuture, timestamp_field),
        QueryError::QuotaExceeded => {
            return Rejection::new(ProblemCode::QuotaExceeded, error.to_string());
        }
    };
    FieldError::new(field, error.to_string())
        .with_code(code)
        .into()
}
