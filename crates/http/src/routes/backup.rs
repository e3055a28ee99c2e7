//! `POST /v1/audit-restores`, `POST /v1/restore-completions` and `POST /v1/backup-checks`, and the checks that the backup routes share.

use nilhaven_api::limits::{MAX_BATCH_BODY_BYTES, MAX_BODY_BYTES, MAX_PAGE_AUDIT_ENTRIES};
use nilhaven_api::{
    ApprovalAction, AuditAction, AuditRestore, AuditRestoreReceipt, BACKUP_VERSION,
    BackupCheckReceipt, FieldError, ProblemCode, RestoreCompletion, RestoreCompletionReceipt,
    Scope,
};

use super::authorization::{GuardedBody, Requester};
use crate::MemberBackend;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};

/// Exceeds the largest page of disputes that release 0.6.0 wrote.
const MAX_CHECK_BODY_BYTES: usize = 8 << 20;

impl Requester {
    /// Fails unless this caller may restore. A restore writes what no other request can, such as
    /// purges and their reversal, so this does not depend on the store's state.
    pub(super) async fn check_restore_access(
        &self,
        backend: &impl MemberBackend,
    ) -> Result<(), Rejection> {
        if !self.scopes.permits(Scope::Admin) {
            let detail = "restoring revisions, or to a store that is behind, needs a token with the scope `admin`";
            return Err(Rejection::new(ProblemCode::Forbidden, detail));
        }
        (self.check_approval(backend, ApprovalAction::AcceptLoss, None)).await
    }

    /// Like [`Self::check_restore_access`], for a request that is an ordinary one at a current store.
    /// Whatever a store that is behind has counts once anybody accepts the loss.
    pub(super) async fn check_restore_access_if_behind(
        &self,
        backend: &impl MemberBackend,
    ) -> Result<(), Rejection> {
        match backend.is_behind().await {
            true => self.check_restore_access(backend).await,
            false => Ok(()),
        }
    }
}

/// Refuses a `backup` command of another release, whose file would lack part of the member's data.
pub(super) fn check_backup_version(version: Option<String>) -> Result<(), FieldError> {
    if version != Some(BACKUP_VERSION.to_string()) {
        let cause =
            format!("expected {BACKUP_VERSION}; run `nilhaven backup` of the node's release");
        return Err(FieldError::new("backup_version", cause));
    }
    Ok(())
}

pub(super) async fn restore_audit_entries(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let restore: AuditRestore = parse_json(&body.read_all(MAX_BATCH_BODY_BYTES).await?)?;
    let entry_count = restore.entries.len();
    if !(1..=MAX_PAGE_AUDIT_ENTRIES).contains(&entry_count) {
        let cause = format!("expected 1 to {MAX_PAGE_AUDIT_ENTRIES} entries, found {entry_count}");
        return Err(FieldError::new("entries", cause).into());
    }
    for (index, entry) in restore.entries.iter().enumerate() {
        let tags = &entry.report_tags;
        let cause = if tags.len() % 16 != 0 || hex::decode(tags).is_err() {
            "report_tags must have 16 hexadecimal digits for each report"
        } else if entry.hash != entry.compute_hash() {
            "the content does not match the hash"
        } else {
            continue;
        };
        return Err(FieldError::new(format!("entries[{index}]"), cause).into());
    }
    caller.check_restore_access(backend).await?;
    let entry = caller.audit(AuditAction::RestoreAudit);
    entry.with_detail(entry_count).record(backend).await?;
    let restored = backend.restore_audit_entries(restore).await?;
    Ok(create_json_response(&AuditRestoreReceipt { restored }))
}

pub(super) async fn finish_restore(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let completion: RestoreCompletion = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    caller.check_restore_access(backend).await?;
    caller.audit(AuditAction::Restore).record(backend).await?;
    let unfinished_count = backend.finish_restore(completion).await?;
    Ok(create_json_response(&RestoreCompletionReceipt {
        unfinished_count,
    }))
}

pub(super) async fn check_backup(
    backend: &impl MemberBackend,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let check = parse_json(&body.read_all(MAX_CHECK_BODY_BYTES).await?)?;
    let present = backend.check_backup(check).await?;
    Ok(create_json_response(&BackupCheckReceipt { present }))
}
