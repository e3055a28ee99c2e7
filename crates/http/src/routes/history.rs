//! `POST /v1/loss-acceptances`.

use nilhaven_api::limits::MAX_BODY_BYTES;
use nilhaven_api::{ApprovalAction, AuditAction, LossAcceptanceReceipt, LossAcceptanceRequest};

use super::AUDIT_TARGET;
use super::authorization::{GuardedBody, Requester};
use crate::MemberBackend;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};

pub(super) async fn accept_loss(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let LossAcceptanceRequest { generation_id } =
        parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    caller
        .check_approval(backend, ApprovalAction::AcceptLoss, None)
        .await?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, "loss acceptance requested");
    caller
        .audit(AuditAction::AcceptLoss)
        .record(backend)
        .await?;
    let new_history = backend.accept_loss(generation_id.as_deref()).await?;
    Ok(create_json_response(&LossAcceptanceReceipt { new_history }))
}
