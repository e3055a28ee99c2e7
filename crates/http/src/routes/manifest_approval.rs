//! `POST /v1/manifest-approvals`.

use nilhaven_api::limits::MAX_BODY_BYTES;
use nilhaven_api::{ApprovalReceipt, ManifestApproval};

use super::AUDIT_TARGET;
use super::authorization::{GuardedBody, Requester};
use crate::MemberBackend;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};

pub(super) async fn approve_manifest(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let ManifestApproval { hash } = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, hash = hex::encode(hash), "manifest approval requested");
    let version = backend.approve_manifest(hash).await?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, hash = hex::encode(hash), "manifest approved");
    Ok(create_json_response(&ApprovalReceipt { version }))
}
