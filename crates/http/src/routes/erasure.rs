//! `POST /v1/report-purges`, `POST /v1/compactions` and `POST /v1/time-confirmations`.

use hyper::StatusCode;
use nilhaven_api::limits::MAX_BODY_BYTES;
use nilhaven_api::{
    ApprovalAction, AuditAction, CompactionReceipt, CompactionRequest, FieldError, PurgeRequest,
    PurgeResponse, TimeConfirmationReceipt, TimeConfirmationRequest, validate_report_id,
};

use super::AUDIT_TARGET;
use super::authorization::{GuardedBody, Requester};
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};
use crate::{MemberBackend, PurgeCursor};

pub(super) async fn purge_reports(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let PurgeRequest {
        expired_before,
        after,
    } = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    let after = after.as_deref().map(parse_cursor).transpose()?;
    caller
        .check_approval(backend, ApprovalAction::Purge, None)
        .await?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, %expired_before, "purge requested");
    let entry = caller.audit(AuditAction::Purge).with_detail(expired_before);
    entry.record(backend).await?;
    let (purged, next) = backend
        .purge_reports(expired_before.as_millisecond(), after)
        .await?;
    let next_after = next.map(|(expires_at_ms, report_id)| format!("{expires_at_ms}:{report_id}"));
    Ok(create_json_response(&PurgeResponse { purged, next_after }))
}

fn parse_cursor(text: &str) -> Result<PurgeCursor, FieldError> {
    text.split_once(':')
        .filter(|(_, report_id)| validate_report_id(report_id).is_ok())
        .and_then(|(time, report_id)| Some((time.parse().ok()?, report_id.to_owned())))
        .ok_or_else(|| FieldError::new("after", "expected the next_after of a previous response"))
}

pub(super) async fn request_compaction(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let CompactionRequest {} = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, "compaction requested");
    caller.audit(AuditAction::Compact).record(backend).await?;
    let log_index = backend.request_compaction().await?;
    let mut response = create_json_response(&CompactionReceipt { log_index });
    *response.status_mut() = StatusCode::ACCEPTED;
    Ok(response)
}

pub(super) async fn confirm_time(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let TimeConfirmationRequest {} = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, "time confirmation requested");
    let unix_ms = backend.confirm_time().await?;
    let time = jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or(jiff::Timestamp::MAX);
    Ok(create_json_response(&TimeConfirmationReceipt { time }))
}
