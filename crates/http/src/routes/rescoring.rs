//! `POST /v1/rescorings`.

use hyper::StatusCode;
use nilhaven_api::limits::MAX_BODY_BYTES;
use nilhaven_api::{Caller, RescoringReceipt, RescoringRequest};

use super::AUDIT_TARGET;
use super::authorization::GuardedBody;
use crate::MemberBackend;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};

pub(super) async fn request_rescoring(
    backend: &impl MemberBackend,
    caller: Caller,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let RescoringRequest {} = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, "rescoring requested");
    let log_index = backend.request_rescoring().await?;
    let mut response = create_json_response(&RescoringReceipt { log_index });
    *response.status_mut() = StatusCode::ACCEPTED;
    Ok(response)
}
