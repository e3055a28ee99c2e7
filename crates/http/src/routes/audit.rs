//! Records requests in the audit log, and serves `/v1/audit` and `/v1/audit-prunings`.
//!
//! A handler records a write before it starts it, and a read before it returns the result. A request
//! whose entry fails therefore has no effect and discloses nothing.

use hyper::Uri;
use nilhaven_api::limits::{MAX_BODY_BYTES, MAX_PAGE_AUDIT_ENTRIES};
use nilhaven_api::{
    ApprovalAction, AuditAction, AuditEvent, AuditPruning, AuditPruningReceipt, AuditQuery,
    FieldError, ProblemCode, validate_report_id,
};

use super::authorization::{GuardedBody, Requester};
use super::reason::contains_identifier;
use super::reports::parse_flag;
use super::{parse_integer, parse_parameters};
use crate::MemberBackend;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};

/// An entry that is not yet in the log.
#[must_use = "only `record` writes the entry"]
pub(super) struct PendingEntry(AuditEvent);

impl Requester {
    pub(super) fn audit(&self, action: AuditAction) -> PendingEntry {
        PendingEntry(AuditEvent {
            caller: self.name.to_string(),
            action,
            detail: None,
            reason: self.reason.clone(),
            report_count: 0,
            report_ids: Vec::new(),
            allows_unverified: false,
        })
    }
}

impl PendingEntry {
    /// A single ID is also the entry's reference.
    pub(super) fn with_reports<'a>(
        mut self,
        report_ids: impl IntoIterator<Item = &'a String>,
    ) -> Self {
        let report_ids = Vec::from_iter(report_ids.into_iter().cloned());
        if let [report_id] = &report_ids[..] {
            self = self.with_reference(report_id);
        }
        (self.0.report_count, self.0.report_ids) = (report_ids.len() as u32, report_ids);
        self
    }

    /// Makes an ID that the caller has chosen the detail, unless it contains an identifier.
    pub(super) fn with_reference(mut self, reference: &str) -> Self {
        self.0.detail = (!contains_identifier(reference)).then(|| reference.to_owned());
        self
    }

    pub(super) fn with_report_count(mut self, report_count: usize) -> Self {
        self.0.report_count = report_count as u32;
        self
    }

    pub(super) fn with_unverified(mut self, allows_unverified: bool) -> Self {
        self.0.allows_unverified = allows_unverified;
        self
    }

    /// `detail` must not contain an identifier.
    pub(super) fn with_detail(mut self, detail: impl ToString) -> Self {
        self.0.detail = Some(detail.to_string());
        self
    }

    pub(super) async fn record(self, backend: &impl MemberBackend) -> Result<(), Rejection> {
        use AuditAction::{Export, ExportTokens, Read, Search};
        let code = match self.0.action {
            Read | Search | Export | ExportTokens => ProblemCode::NotReady,
            _ => ProblemCode::NotSaved,
        };
        let result = backend.record_audit_event(self.0).await;
        result.map_err(|cause| Rejection::new(code, format!("cannot write the audit log: {cause}")))
    }
}

pub(super) async fn list_entries(
    backend: &impl MemberBackend,
    uri: &Uri,
) -> Result<Response, Rejection> {
    let [after, limit, caller, report_id, _] =
        parse_parameters(uri, ["after", "limit", "caller", "report_id", "unverified"])?;
    report_id.as_deref().map(validate_report_id).transpose()?;
    let limit = parse_integer("limit", limit, 1..=MAX_PAGE_AUDIT_ENTRIES as u64)?;
    let query = AuditQuery {
        after: parse_integer("after", after, 0..=u64::MAX)?.unwrap_or(0),
        limit: limit.map(|limit| limit as usize),
        caller,
        report_id,
    };
    let page = backend.read_audit_page(query, parse_flag(uri, "unverified")?);
    Ok(create_json_response(&page.await?))
}

pub(super) async fn prune_entries(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let AuditPruning { through } = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    caller
        .check_approval(backend, ApprovalAction::PruneAudit, None)
        .await?;
    let entry = caller.audit(AuditAction::PruneAudit).with_detail(through);
    entry.record(backend).await?;
    let pruned = backend.prune_audit_log(through).await?.ok_or_else(|| {
        FieldError::new(
            "through",
            "the audit log has no entry with this sequence number and hash",
        )
    })?;
    Ok(create_json_response(&AuditPruningReceipt { pruned }))
}
