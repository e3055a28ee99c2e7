//! `POST /v1/verdicts`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nilhaven_api::limits::{MAX_DEADLINE_MS, MAX_QUERY_IDENTIFIERS};
use nilhaven_api::{
    FieldError, IdentifierEntry, NormalizedIdentifier, Priority, ProblemCode, QueryRequest,
    QueryResponse, RefusalResponse, Rules, Verdict, VerdictResponse, check_identifier_count,
    normalize_identifier,
};
use serde_json::value::RawValue;
use uuid::Uuid;

use crate::json::{parse_array_entry, parse_json};
use crate::query_id::QueryIdResolver;
use crate::request_metrics::RequestMetrics;
use crate::response::{Rejection, Response, create_json_response};
use crate::traffic::TrafficLog;
use crate::{MemberBackend, QueryError, QueryOutcome, ValidQuery};

struct PreparedQuery {
    query_id: Uuid,
    /// The request field from which `query_id` has its timestamp.
    timestamp_field: &'static str,
    skipped: SkippedIdentifiers,
    is_background: bool,
    /// The query to run, or the refusal of a node that is shedding load.
    admission: Result<ValidQuery, QueryOutcome>,
}

pub(super) struct VerdictRoutes<B> {
    backend: Arc<B>,
    pub(super) resolver: QueryIdResolver,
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

    pub(super) async fn answer_query(
        &self,
        body: &[u8],
        received_at: Instant,
    ) -> Result<Response, Rejection> {
        let prepared = match self.prepare_query(body, received_at) {
            Ok(prepared) => prepared,
            Err(rejection) => {
                return (Box::pin(self.retry_under_former_rules(body, received_at)).await)
                    .ok_or(rejection);
            }
        };
        let outcome = match prepared.admission {
            Ok(query) => match self.run_query(query, body).await {
                Ok(outcome) => outcome,
                Err(error) => {
                    let former = match error {
                        QueryError::Conflict => {
                            Box::pin(self.retry_under_former_rules(body, received_at)).await
                        }
                        _ => None,
                    };
                    return former.ok_or_else(|| reject_query(error, prepared.timestamp_field));
                }
            },
            Err(refusal) => refusal,
        };
        self.record_outcome(&outcome, prepared.is_background, received_at);
        let response = build_response(prepared.query_id, outcome, prepared.skipped);
        let http_response = create_json_response(&response);
        if let QueryResponse::Verdict(response) = response
            && !prepared.is_background
        {
            if let Some(counter) = self.backend.get_verdict_counter() {
                counter.record_verdict(body, &response);
            }
            if response.verdict != Verdict::Clear
                && let Some(log) = self.backend.get_flagged_log()
            {
                log.record_query(body, response);
            }
        }
        Ok(http_response)
    }

    /// Answers a caller whose token may be revoked with `refusal`, without reading the identifiers.
    pub(super) fn refuse_query(
        &self,
        body: &[u8],
        refusal: QueryOutcome,
        received_at: Instant,
    ) -> Result<Response, Rejection> {
        let request: QueryRequest<&RawValue> = parse_json(body)?;
        let query_id = match request.payment_id {
            // The derived ID would link `payment_id` to the query that the aggregators see.
            Some(_) => Uuid::nil(),
            None => (self.resolver).resolve_query_id(&request, || self.backend.get_unix_ms())?,
        };
        self.record_outcome(&refusal, is_background(&request), received_at);
        let response = build_response(query_id, refusal, Vec::new());
        Ok(create_json_response(&response))
    }

    fn record_outcome(&self, outcome: &QueryOutcome, is_background: bool, received_at: Instant) {
        // Shedding them is normal, and must not look like refused payments.
        if is_background {
            return self.metrics.record_background_query(outcome);
        }
        let now = Instant::now();
        let latency = now - received_at;
        self.metrics.record_query(outcome, latency);
        self.traffic.record_query(outcome, latency, now);
    }

    async fn run_query(&self, query: ValidQuery, body: &[u8]) -> Result<QueryOutcome, QueryError> {
        let (query_id, received_at) = (query.query_id, query.received_at);
        match self.backend.query(query).await {
            Err(QueryError::Conflict) => {
                Box::pin(self.retry_in_former_forms(body, query_id, received_at)).await
            }
            result => result,
        }
    }

    /// Returns the stored answer to the same identifiers in the forms of normalization version 2 or 1.
    async fn retry_in_former_forms(
        &self,
        body: &[u8],
        query_id: Uuid,
        received_at: Instant,
    ) -> Result<QueryOutcome, QueryError> {
        let request: QueryRequest<&RawValue> = parse_json(body).or(Err(QueryError::Conflict))?;
        let mut lists = Vec::from_iter(
            [Rules::Current, Rules::Release0_4, Rules::Version1]
                .into_iter()
                .filter_map(|rules| list_valid_forms(&request, rules)),
        );
        lists.dedup();
        for identifiers in lists.into_iter().skip(1) {
            let query = ValidQuery {
                query_id,
                identifiers,
                deadline: validate_deadline(request.deadline_ms).unwrap_or_default(),
                received_at,
                is_retry_only: true,
                needs_former_format: false,
                requires_complete: false,
                is_background: is_background(&request),
            };
            match self.backend.query(query).await {
                Err(QueryError::Conflict) => {}
                result => return result,
            }
        }
        Err(QueryError::Conflict)
    }

    /// Returns the answer that release 0.6.0 or 0.5.0 has given, if it accepts other identifiers of the request than this release.
    async fn retry_under_former_rules(
        &self,
        body: &[u8],
        received_at: Instant,
    ) -> Option<Response> {
        let request: QueryRequest<&RawValue> = parse_json(body).ok()?;
        if request.query_id.is_none() && request.payment_id.is_none() {
            return None;
        }
        for rules in [Rules::Release0_6, Rules::Release0_5] {
            if let Some(response) = self.retry_under_rules(&request, rules, received_at).await {
                return Some(response);
            }
        }
        None
    }

    async fn retry_under_rules(
        &self,
        request: &QueryRequest<&RawValue>,
        rules: Rules,
        received_at: Instant,
    ) -> Option<Response> {
        let (mut skipped, mut now_skipped) = (Vec::new(), Vec::new());
        let identifiers = normalize_query(request, rules, &mut skipped).ok()?;
        let is_valid_now = normalize_query(request, Rules::Current, &mut now_skipped).is_ok();
        let skips_valid_entry =
            (skipped.iter()).any(|(index, _)| !now_skipped.iter().any(|entry| entry.0 == *index));
        if is_valid_now && !skips_valid_entry && skipped.len() == now_skipped.len() {
            return None;
        }
        let query = ValidQuery {
            query_id: (self
                .resolver
                .resolve_query_id(request, || self.backend.get_unix_ms()))
            .ok()?,
            identifiers,
            deadline: validate_deadline(request.deadline_ms).ok()?,
            received_at,
            is_retry_only: true,
            // Without a valid entry, a corrected query could match this release's answer to the
            // uncorrected one. Only the answers of 0.5.0 differ from those in their format.
            needs_former_format: skips_valid_entry || rules == Rules::Release0_5,
            requires_complete: false,
            is_background: is_background(request),
        };
        let (query_id, is_background) = (query.query_id, query.is_background);
        let outcome = self.backend.query(query).await.ok()?;
        self.record_outcome(&outcome, is_background, received_at);
        Some(create_json_response(&build_response(
            query_id, outcome, skipped,
        )))
    }

    fn prepare_query(&self, body: &[u8], received_at: Instant) -> Result<PreparedQuery, Rejection> {
        let request: QueryRequest<&RawValue> = parse_json(body)?;
        let deadline = validate_deadline(request.deadline_ms)?;
        let query_id = self
            .resolver
            .resolve_query_id(&request, || self.backend.get_unix_ms())?;
        let mut skipped = Vec::new();
        let (timestamp_field, is_background) =
            (get_timestamp_field(&request), is_background(&request));
        let refusal = if is_background {
            let identifier_count = request.identifiers.len().min(MAX_QUERY_IDENTIFIERS);
            (self.backend.check_background_admission(identifier_count))
                .map_err(|error| reject_query(error, timestamp_field))?
        } else {
            self.backend.check_admission(query_id)
        };
        let admission = match refusal {
            Some(refusal) => Err(refusal),
            None => Ok(ValidQuery {
                query_id,
                identifiers: normalize_query(&request, Rules::Current, &mut skipped)?,
                is_retry_only: false,
                needs_former_format: false,
                requires_complete: request.require_complete == Some(true),
                is_background,
                deadline,
                received_at,
            }),
        };
        Ok(PreparedQuery {
            query_id,
            timestamp_field,
            skipped,
            is_background,
            admission,
        })
    }
}

fn is_background(request: &QueryRequest<&RawValue>) -> bool {
    request.priority == Some(Priority::Background)
}

fn get_timestamp_field(request: &QueryRequest<&RawValue>) -> &'static str {
    match request.payment_id {
        Some(_) => "created_at",
        None => "query_id",
    }
}

/// Returns the form under `rules` of each identifier that is valid today. If `rules` decided which ones
/// are skipped, a corrected query could match the answer to the uncorrected one.
fn list_valid_forms(
    request: &QueryRequest<&RawValue>,
    rules: Rules,
) -> Option<Vec<NormalizedIdentifier>> {
    let entries = request.identifiers.iter().enumerate();
    let forms = entries.filter_map(|(index, entry)| {
        let identifier = parse_array_entry(entry, "identifiers", index).ok()?;
        normalize_identifier(&identifier, index, Rules::Current).ok()?;
        Some(normalize_identifier(&identifier, index, rules).ok())
    });
    forms.collect()
}

fn validate_deadline(deadline_ms: Option<u32>) -> Result<Option<Duration>, FieldError> {
    if let Some(deadline_ms) = deadline_ms
        && !(1..=MAX_DEADLINE_MS).contains(&deadline_ms)
    {
        let cause = format!("expected 1 to {MAX_DEADLINE_MS}, found {deadline_ms}");
        return Err(FieldError::new("deadline_ms", cause));
    }
    Ok(deadline_ms.map(|deadline_ms| Duration::from_millis(deadline_ms.into())))
}

/// The index and error of each identifier that `skip_invalid` left out, in request order.
type SkippedIdentifiers = Vec<(usize, FieldError)>;

/// Returns at least one valid identifier, and appends those that it skips to `skipped`.
fn normalize_query(
    request: &QueryRequest<&RawValue>,
    rules: Rules,
    skipped: &mut SkippedIdentifiers,
) -> Result<Vec<NormalizedIdentifier>, FieldError> {
    check_identifier_count(request.identifiers.len(), MAX_QUERY_IDENTIFIERS)?;
    let mut valid = Vec::with_capacity(request.identifiers.len());
    for (index, entry) in request.identifiers.iter().enumerate() {
        let parsed = parse_array_entry(entry, "identifiers", index);
        match parsed.and_then(|identifier| normalize_identifier(&identifier, index, rules)) {
            Ok(identifier) => valid.push(identifier),
            Err(error) if request.skip_invalid == Some(true) => skipped.push((index, error)),
            Err(error) => return Err(error),
        }
    }
    if valid.is_empty() {
        return Err(skipped.swap_remove(0).1);
    }
    Ok(valid)
}

/// Depends on nothing but its arguments, which makes all final answers to a request byte-identical.
fn build_response(
    query_id: Uuid,
    outcome: QueryOutcome,
    skipped: SkippedIdentifiers,
) -> QueryResponse {
    match outcome {
        QueryOutcome::Verdict {
            responders,
            members_counted,
            may_include_expired,
            may_use_former_report_age,
            member_count,
            min_responders,
            identifiers,
        } => {
            let verdicts = identifiers.iter().map(|result| result.verdict);
            let verdict = verdicts.fold(Verdict::Clear, Verdict::max);
            let mut entries: Vec<_> = identifiers
                .into_iter()
                .map(IdentifierEntry::Queried)
                .collect();
            for (index, error) in skipped {
                let error = error.into();
                entries.insert(index, IdentifierEntry::Skipped { error });
            }
            QueryResponse::Verdict(VerdictResponse {
                query_id,
                is_final: true,
                verdict,
                responders,
                min_responders,
                members_counted,
                may_include_expired,
                may_use_former_report_age,
                member_count,
                is_complete: members_counted == member_count,
                identifiers: entries,
            })
        }
        QueryOutcome::Refusal {
            cause,
            is_final,
            min_responders,
        } => QueryResponse::NotEnoughMembers(RefusalResponse {
            query_id,
            is_final,
            cause,
            min_responders,
        }),
    }
}

fn reject_query(error: QueryError, timestamp_field: &str) -> Rejection {
    let (code, field) = match error {
        QueryError::Conflict => (ProblemCode::QueryIdConflict, "identifiers"),
        QueryError::Expired => (ProblemCode::QueryExpired, timestamp_field),
        QueryError::InFuture => (ProblemCode::QueryIdInFuture, timestamp_field),
        QueryError::BackgroundDisabled => (ProblemCode::BackgroundDisabled, "priority"),
        QueryError::QuotaExceeded => {
            return Rejection::new(ProblemCode::QuotaExceeded, error.to_string());
        }
    };
    FieldError::new(field, error.to_string())
        .with_code(code)
        .into()
}
