//! `GET /v1/queries/{query_id}`.

use nilhaven_api::{FieldError, ProblemCode};

use crate::MemberBackend;
use crate::response::{Rejection, Response, create_json_response};

pub(super) async fn explain_query(
    backend: &impl MemberBackend,
    id_segment: &str,
) -> Result<Response, Rejection> {
    let query_id = id_segment
        .parse()
        .map_err(|_| FieldError::new("query_id", "expected a UUID"))?;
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
