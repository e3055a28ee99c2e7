//! `POST /v1/manifest-approvals`.

use nilhaven_api::limits::MAX_BODY_BYTES;
use nilhaven_api::{ApprovalReceipt, Caller, ManifestApproval};

use super::AUDIT_TARGET;
use crate::MemberBackend;
use crate::body::RequestBody;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};

pub(super) async fn approve_manifest(
    backend: &impl MemberBackend,
    caller: Caller,
    body: RequestBody,
) -> Result<Response, Rejection> {
    let ManifestApproval { hash } = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    let version = backend.approve_manifest(hash).await?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, hash = hex::encode(hash), "manifest approved");
    Ok(create_json_response(&ApprovalReceipt { version }))
}
