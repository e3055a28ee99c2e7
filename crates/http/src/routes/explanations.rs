//! `GET /v1/queries/{query_id}` and `POST /v1/query-searches`.

use nilhaven_api::limits::MAX_BODY_BYTES;
use nilhaven_api::{FieldError, PaymentReference, ProblemCode};
use uuid::Uuid;

use super::authorization::GuardedBody;
use crate::MemberBackend;
use crate::json::parse_json;
use crate::query_id::QueryIdResolver;
use crate::response::{Rejection, Response, create_json_response};

pub(super) async fn explain_query(
    backend: &impl MemberBackend,
    id_segment: &str,
) -> Result<Response, Rejection> {
    let query_id = id_segment
        .parse()
        .map_err(|_| FieldError::new("query_id", "expected a UUID"))?;
    fetch_explanation(backend, query_id).await
}

/// The payment's reference is in the body, because proxies log paths.
pub(super) async fn explain_payment<B: MemberBackend>(
    backend: &B,
    resolver: &QueryIdResolver,
    body: GuardedBody<'_, B>,
) -> Result<Response, Rejection> {
    let payment: PaymentReference = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    let query_id = resolver.derive_id(&payment.payment_id, payment.created_at)?;
    fetch_explanation(backend, query_id).await
}

async fn fetch_explanation(
    backend: &impl MemberBackend,
    query_id: Uuid,
) -> Result<Response, Rejection> {
    let explanation = backend.explain_query(query_id).await;
    if !explanation.attempts.is_empty() {
        return Ok(create_json_response(&explanation));
    }
    let mut detail = "no node of this member remembers the query ID: it never arrived, was invalid, preceded a restart, or newer queries have displaced it".to_owned();
    if !explanation.unreachable_nodes.is_empty() {
        detail += &format!(
            "; {} could not be asked",
            explanation.unreachable_nodes.join(", ")
        );
    }
    Err(Rejection::new(ProblemCode::NotFound, detail))
}
