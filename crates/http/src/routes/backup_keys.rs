//! `POST /v1/backup-keys`.

use nilhaven_api::limits::MAX_BODY_BYTES;
use nilhaven_api::{ApprovalAction, AuditAction, BackupKeyRequest};

use super::AUDIT_TARGET;
use super::authorization::{GuardedBody, Requester};
use crate::MemberBackend;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};

pub(super) async fn get_backup_key(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let BackupKeyRequest { key_id } = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    // With a backup's file, its key is an export. A restore needs the key too.
    let actions: &[_] = match key_id {
        Some(_) => &[ApprovalAction::AcceptLoss, ApprovalAction::Export],
        None => &[ApprovalAction::Export],
    };
    caller.check_any_approval(backend, actions, None).await?;
    let key = backend.get_backup_key(key_id.as_deref())?;
    let is_new = key_id.is_none();
    let entry = caller
        .audit(AuditAction::IssueBackupKey)
        .with_detail(&key.key_id);
    entry.record(backend).await?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, key_id = key.key_id, is_new, "backup key issued");
    Ok(create_json_response(&key))
}
