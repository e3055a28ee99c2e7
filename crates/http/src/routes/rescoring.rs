//! `POST /v1/rescorings` and `POST /v1/service-level-restores`.

use hyper::StatusCode;
use nilhaven_api::limits::{MAX_BATCH_BODY_BYTES, MAX_BATCH_REPORTS, MAX_BODY_BYTES};
use nilhaven_api::{
    AuditAction, FieldError, RescoringReceipt, RescoringRequest, Rules, ServiceLevel,
    ServiceLevelReceipt, ServiceLevelRestore, normalize_identifier, validate_level,
    validate_report_id,
};

use super::AUDIT_TARGET;
use super::authorization::{GuardedBody, Requester};
use crate::MemberBackend;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};

pub(super) async fn request_rescoring(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let RescoringRequest {} = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, "rescoring requested");
    caller.audit(AuditAction::Rescore).record(backend).await?;
    let log_index = backend.request_rescoring().await?;
    let mut response = create_json_response(&RescoringReceipt { log_index });
    *response.status_mut() = StatusCode::ACCEPTED;
    Ok(response)
}

pub(super) async fn restore_service_levels(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let ServiceLevelRestore { levels } = parse_json(&body.read_all(MAX_BATCH_BODY_BYTES).await?)?;
    if !(1..=MAX_BATCH_REPORTS).contains(&levels.len()) {
        let cause = format!(
            "expected 1 to {MAX_BATCH_REPORTS} levels, found {}",
            levels.len()
        );
        return Err(FieldError::new("levels", cause).into());
    }
    let levels = levels.into_iter().enumerate().map(|(index, level)| {
        validate_service_level(level)
            .map_err(|error| error.with_parent(&format!("levels[{index}]")))
    });
    let levels: Vec<_> = levels.collect::<Result<_, _>>()?;
    caller.check_restore_access(backend).await?;
    let entry = caller
        .audit(AuditAction::ChangeLevel)
        .with_reports(levels.iter().map(|level| &level.0));
    entry.record(backend).await?;
    let restored = backend.restore_service_levels(levels).await?;
    Ok(create_json_response(&ServiceLevelReceipt { restored }))
}

fn validate_service_level(
    entry: ServiceLevel,
) -> Result<(String, nilhaven_api::NormalizedIdentifier, u8), FieldError> {
    validate_report_id(&entry.report_id)?;
    validate_level(Some(entry.level))?;
    let identifier =
        normalize_identifier(&entry.identifier, 0, Rules::Stored).map_err(|error| FieldError {
            field: "identifier".to_owned(),
            ..error
        })?;
    Ok((entry.report_id, identifier, entry.level))
}
