//! `GET /v1/flagged-queries`.

use hyper::Uri;
use nilhaven_api::limits::MAX_PAGE_FLAGGED_QUERIES;
use nilhaven_api::{AuditAction, FieldError, ProblemCode, Scope};

use super::authorization::Requester;
use super::{parse_integer, parse_parameters};
use crate::MemberBackend;
use crate::response::{Rejection, Response, create_json_response};

/// The caller has the scope `read`. A verdict also needs `query`.
pub(super) async fn list_flagged_queries(
    backend: &impl MemberBackend,
    caller: Requester,
    uri: &Uri,
) -> Result<Response, Rejection> {
    if !caller.scopes.permits(Scope::Query) {
        let detail = "flagged queries need the scope query as well as read";
        return Err(Rejection::new(ProblemCode::Forbidden, detail));
    }
    let [after, limit] = parse_parameters(uri, ["after", "limit"])?;
    let after = (after.map(|after| after.parse()).transpose())
        .map_err(|_| FieldError::new("after", "expected the next_after of a previous response"))?;
    let limit = parse_integer("limit", limit, 1..=MAX_PAGE_FLAGGED_QUERIES as u64)?;
    let limit = limit.map_or(MAX_PAGE_FLAGGED_QUERIES, |limit| limit as usize);
    let entry = caller.audit(AuditAction::Search);
    entry.with_detail("flagged queries").record(backend).await?;
    let mut page = backend.list_flagged_queries(after, limit).await;
    let query_ids = page.queries.iter().map(|query| query.query_id).collect();
    let outcomes = backend.read_outcomes(query_ids).await?;
    for (query, outcome) in page.queries.iter_mut().zip(outcomes) {
        query.outcome = outcome;
    }
    Ok(create_json_response(&page))
}
