//! `POST /v1/verdicts`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream::FuturesUnordered};
use nilhaven_api::limits::{MAX_DEADLINE_MS, MAX_QUERY_IDENTIFIERS};
use nilhaven_api::{
    FieldError, IdentifierEntry, NormalizedIdentifier, ProblemCode, QueryRequest, QueryResponse,
    RefusalResponse, Rules, Verdict, VerdictResponse, check_identifier_count, normalize_identifier,
};
use serde_json::value::RawValue;
use uuid::Uuid;

use crate::json::{parse_array_entry, parse_json};
use crate::query_id::QueryIdResolver;
use crate::request_metrics::RequestMetrics;
use crate::response::{Rejection, Response, create_json_response};
use crate::traffic::TrafficLog;
use crate::{MemberBackend, QueryError, QueryOutcome, ValidQuery};

/// How far the timestamp of a decided query ID can have been ahead of the committee's clock.
const MAX_ID_LEAD_MS: u128 = 120_000;
/// The other combinations of the forms of three UDIDs. Each costs one lookup after a conflict.
const MAX_FORM_LOOKUPS: usize = 26;

struct PreparedQuery {
    query_id: Uuid,
    /// The request field from which `query_id` has its timestamp.
    timestamp_field: &'static str,
    skipped: SkippedIdentifiers,
    /// The query to run, or the refusal of a node that is shedding load.
    admission: Result<ValidQuery, QueryOutcome>,
}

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

    pub(super) async fn answer_query(
        &self,
        body: &[u8],
        received_at: Instant,
    ) -> Result<Response, Rejection> {
        let (query_id, outcome, skipped) = match self.run_query(body, received_at).await {
            Ok(answer) => answer,
            Err(rejection) => match Box::pin(self.find_earlier_answer(body, received_at)).await {
                None if rejection.get_code() == ProblemCode::QueryIdConflict => {
                    Box::pin(self.find_equivalent_answer(body, received_at)).await?
                }
                answer => answer.ok_or(rejection)?,
            },
        };
        self.record_outcome(&outcome, received_at);
        let response = build_response(query_id, outcome, skipped);
        Ok(create_json_response(&response))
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
        self.record_outcome(&refusal, received_at);
        let response = build_response(query_id, refusal, Vec::new());
        Ok(create_json_response(&response))
    }

    fn record_outcome(&self, outcome: &QueryOutcome, received_at: Instant) {
        let now = Instant::now();
        let latency = now - received_at;
        self.metrics.record_query(outcome, latency);
        self.traffic.record_query(outcome, latency, now);
    }

    async fn run_query(
        &self,
        body: &[u8],
        received_at: Instant,
    ) -> Result<(Uuid, QueryOutcome, SkippedIdentifiers), Rejection> {
        let prepared = self.prepare_query(body, received_at)?;
        let outcome = match prepared.admission {
            Ok(query) => {
                let result = self.backend.query(query).await;
                result.map_err(|error| reject_query(error, prepared.timestamp_field))?
            }
            Err(refusal) => refusal,
        };
        Ok((prepared.query_id, outcome, prepared.skipped))
    }

    /// Returns the answer that a rejected request got from an earlier release, in which its
    /// identifiers were valid or had another fingerprint.
    async fn find_earlier_answer(
        &self,
        body: &[u8],
        received_at: Instant,
    ) -> Option<(Uuid, QueryOutcome, SkippedIdentifiers)> {
        let request: QueryRequest<&RawValue> = parse_json(body).ok()?;
        let now_unix_ms = self.backend.get_unix_ms();
        let query_id = self
            .resolver
            .resolve_query_id(&request, || now_unix_ms)
            .ok()?;
        // A sibling may have run an earlier release for any time after this node's upgrade.
        let may_be_retry = (request.query_id.is_some() || request.payment_id.is_some())
            && query_id.as_u128() >> 80 <= u128::from(now_unix_ms) + MAX_ID_LEAD_MS;
        if !may_be_retry || !self.backend.may_have_earlier_answers() {
            return None;
        }
        let may_be_version_1 =
            self.backend.has_used_normalization_version_1() && request.skip_invalid != Some(true);
        let earlier_rules = [
            Some(Rules::Release0_4),
            Some(Rules::Release0_3),
            may_be_version_1.then_some(Rules::Version1),
        ];
        let mut tried = Vec::from_iter(normalize_query(&request, Rules::Current, &mut Vec::new()));
        for rules in earlier_rules.into_iter().flatten() {
            let mut skipped = Vec::new();
            let identifiers = normalize_query(&request, rules, &mut skipped).ok();
            let Some(identifiers) = identifiers.filter(|list| !tried.contains(list)) else {
                continue;
            };
            tried.push(identifiers.clone());
            let query = ValidQuery {
                query_id,
                identifiers,
                deadline: validate_deadline(request.deadline_ms).ok()?,
                received_at,
                is_retry_only: true,
            };
            if let Ok(outcome) = self.backend.query(query).await {
                return Some((query_id, outcome, skipped));
            }
        }
        None
    }

    /// Returns the answer that a conflicting request got with other forms of its devices. The
    /// conflict stands only if every lookup confirms it.
    async fn find_equivalent_answer(
        &self,
        body: &[u8],
        received_at: Instant,
    ) -> Result<(Uuid, QueryOutcome, SkippedIdentifiers), Rejection> {
        let request: QueryRequest<&RawValue> = parse_json(body)?;
        let deadline = validate_deadline(request.deadline_ms)?;
        let query_id = (self.resolver).resolve_query_id(&request, || self.backend.get_unix_ms())?;
        let mut skipped = Vec::new();
        let identifiers = normalize_query(&request, Rules::Current, &mut skipped)?;
        let mut lookups: FuturesUnordered<_> = (list_other_combinations(&identifiers).into_iter())
            .map(|identifiers| {
                self.backend.query(ValidQuery {
                    query_id,
                    identifiers,
                    deadline,
                    received_at,
                    is_retry_only: true,
                })
            })
            .collect();
        let mut result = Err(QueryError::Conflict);
        while let Some(lookup) = lookups.next().await {
            match lookup {
                Err(QueryError::Conflict) => {}
                Err(_)
                | Ok(QueryOutcome::Refusal {
                    is_final: false, ..
                }) => result = lookup,
                Ok(outcome) => return Ok((query_id, outcome, skipped)),
            }
        }
        let outcome = result.map_err(|error| reject_query(error, get_timestamp_field(&request)))?;
        Ok((query_id, outcome, skipped))
    }

    fn prepare_query(&self, body: &[u8], received_at: Instant) -> Result<PreparedQuery, Rejection> {
        let request: QueryRequest<&RawValue> = parse_json(body)?;
        let deadline = validate_deadline(request.deadline_ms)?;
        let query_id = self
            .resolver
            .resolve_query_id(&request, || self.backend.get_unix_ms())?;
        let mut skipped = Vec::new();
        let admission = match self.backend.check_admission(query_id) {
            Some(refusal) => Err(refusal),
            None => Ok(ValidQuery {
                query_id,
                identifiers: normalize_query(&request, Rules::Current, &mut skipped)?,
                is_retry_only: false,
                deadline,
                received_at,
            }),
        };
        Ok(PreparedQuery {
            query_id,
            timestamp_field: get_timestamp_field(&request),
            skipped,
            admission,
        })
    }
}

fn get_timestamp_field(request: &QueryRequest<&RawValue>) -> &'static str {
    match request.payment_id {
        Some(_) => "created_at",
        None => "query_id",
    }
}

/// Returns up to [`MAX_FORM_LOOKUPS`] lists that differ from `identifiers` only in forms of devices.
fn list_other_combinations(identifiers: &[NormalizedIdentifier]) -> Vec<Vec<NormalizedIdentifier>> {
    let mut combinations = vec![identifiers.to_vec()];
    for (index, identifier) in identifiers.iter().enumerate() {
        let previous_count = combinations.len();
        for form in identifier.list_equivalents() {
            for previous_index in 0..previous_count {
                let mut combination = combinations[previous_index].clone();
                combination[index] = form.clone();
                combinations.push(combination);
            }
        }
        combinations.truncate(1 + MAX_FORM_LOOKUPS);
    }
    combinations.split_off(1)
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
        QueryError::QuotaExceeded => {
            return Rejection::new(ProblemCode::QuotaExceeded, error.to_string());
        }
    };
    FieldError::new(field, error.to_string())
        .with_code(code)
        .into()
}
