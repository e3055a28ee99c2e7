//! The `/v1/reports` routes, `POST /v1/report-searches` and `POST /v1/retraction-restores`.

mod changes;
mod rebuild_details;
pub(super) mod recent;
mod staging;

use std::sync::Arc;
use std::time::Instant;

use hyper::{StatusCode, Uri};
use nilhaven_api::limits::{
    MAX_BATCH_BODY_BYTES, MAX_BATCH_IDENTIFIERS, MAX_BATCH_REPORTS, MAX_BODY_BYTES,
    MAX_PAGE_REPORTS, MAX_REVISION,
};
use nilhaven_api::{
    Allowance, ApprovalAction, AuditAction, DERIVED_ID_PREFIX, FIRST_REVISION, FieldError,
    ProblemCode, ReportBatchRequest, ReportBatchResponse, ReportOutcome, ReportPage, ReportReceipt,
    ReportRecord, ReportRequest, ReportSearchRequest, ReportState, RetractionRestore,
    RetractionRestoreReceipt, Rules, Scope, ValidReport, normalize_identifier, validate_report_id,
};
use percent_encoding::percent_decode_str;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::authorization::{GuardedBody, Requester};
use super::{AUDIT_TARGET, parse_integer, parse_parameters};
use crate::json::parse_json;
use crate::request_metrics::RequestMetrics;
use crate::response::{Rejection, Response, create_json_response};
use crate::{MemberBackend, ReportError, RetractOutcome, SavedReport};

/// Bounds the memory of batch bodies to 64 x 4 MiB.
const MAX_CONCURRENT_BATCHES: usize = 64;

pub(super) struct ReportRoutes<B> {
    pub(super) backend: Arc<B>,
    metrics: Arc<RequestMetrics>,
    batch_permits: Semaphore,
}

impl<B: MemberBackend> ReportRoutes<B> {
    pub(super) fn new(backend: Arc<B>, metrics: Arc<RequestMetrics>) -> Self {
        Self {
            backend,
            metrics,
            batch_permits: Semaphore::new(MAX_CONCURRENT_BATCHES),
        }
    }

    pub(super) async fn save_report(
        &self,
        caller: Requester,
        body: GuardedBody<'_, B>,
    ) -> Result<Response, Rejection> {
        let request = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
        let (report, error_if_new) =
            validate_report(&request, Rules::Current, Some(self.get_unix_ms()))?;
        if let Some(error) = error_if_new {
            self.reject_if_new(&caller, &report, error).await?;
        }
        let entry = caller
            .audit(AuditAction::Save)
            .with_reports([&report.report_id]);
        entry.record(&*self.backend).await?;
        let receipt = self
            .save_valid_reports(vec![report.clone()], Allowance::Live, None)
            .await?
            .remove(0);
        let status = match receipt.outcome {
            ReportOutcome::Created => StatusCode::CREATED,
            ReportOutcome::Conflict => return Err(self.describe_conflict(&caller, report).await),
            _ => StatusCode::OK,
        };
        let mut response = create_json_response(&receipt);
        *response.status_mut() = status;
        Ok(response)
    }

    /// A client that sets `confirmed_at` to the current time recognizes its own retry by that field.
    /// That confirms the rest of the content, so it needs the scope `read`.
    async fn describe_conflict(&self, caller: &Requester, mut report: ValidReport) -> Rejection {
        if !caller.scopes.permits(Scope::Read) {
            let cause = "this ID belongs to a saved report with another confirmed_at or other content, which is unchanged; comparing them needs the scope read";
            return reject_report_id(ProblemCode::ReportIdConflict, cause);
        }
        if let Ok(Some(SavedReport {
            report: Some(saved),
            ..
        })) = self.backend.get_report(&report.report_id, false).await
        {
            report.confirmed_at_ms = saved.confirmed_at_ms;
            if report == saved {
                let cause = "this ID belongs to a saved report that differs only in this time, and is unchanged";
                let error = FieldError::new("confirmed_at", cause);
                return error.with_code(ProblemCode::ReportIdConflict).into();
            }
        }
        let cause = "this ID belongs to a saved report with other content, which is unchanged; amend it, or use a new ID";
        reject_report_id(ProblemCode::ReportIdConflict, cause)
    }

    pub(super) fn acquire_batch_permit(&self) -> Result<SemaphorePermit<'_>, Rejection> {
        self.batch_permits.try_acquire().map_err(|_| {
            let detail = format!("{MAX_CONCURRENT_BATCHES} batches are already in progress");
            Rejection::new(ProblemCode::NotSaved, detail)
        })
    }

    pub(super) async fn save_batch(
        &self,
        caller: Requester,
        body: GuardedBody<'_, B>,
    ) -> Result<Response, Rejection> {
        let _permit = self.acquire_batch_permit()?;
        let body = body.read_all(MAX_BATCH_BODY_BYTES).await?;
        let mut batch: ReportBatchRequest = parse_json(&body)?;
        drop(body);
        // A restored first revision can replace a purge, so without the scope `admin` it is a plain save.
        let may_replace = |report: &ReportRequest| report.revision != FIRST_REVISION;
        let is_restore = batch.restore
            && (caller.scopes.permits(Scope::Admin)
                || batch.partial.is_some()
                || batch.reports.iter().any(may_replace));
        if is_restore {
            caller.check_restore_access(&*self.backend).await?;
        } else if batch.restore {
            caller
                .check_restore_access_if_behind(&*self.backend)
                .await?;
        }
        if batch.partial.is_some() && !batch.restore {
            return Err(FieldError::new("partial", "expected only with `restore`").into());
        }
        let (allowance, token_proofs) = (batch.allowance, std::mem::take(&mut batch.token_proofs));
        if !(token_proofs.is_empty() || batch.restore && token_proofs.len() == batch.reports.len())
        {
            let cause = "expected one for each report, and only with `restore`";
            return Err(FieldError::new("token_proofs", cause).into());
        }
        let restored_proofs = is_restore.then_some((token_proofs, batch.partial.take()));
        let action = match batch.restore {
            true => AuditAction::Restore,
            false => AuditAction::Save,
        };
        let reports = self.validate_batch(&caller, batch).await?;
        let entry = caller
            .audit(action)
            .with_reports(reports.iter().map(|report| &report.report_id));
        entry.record(&*self.backend).await?;
        let results = self
            .save_valid_reports(reports, allowance, restored_proofs)
            .await?;
        Ok(create_json_response(&ReportBatchResponse { results }))
    }

    async fn validate_batch(
        &self,
        caller: &Requester,
        batch: ReportBatchRequest,
    ) -> Result<Vec<ValidReport>, Rejection> {
        check_batch_size(&batch.reports)?;
        let rules = if batch.restore {
            Rules::Stored
        } else {
            Rules::Current
        };
        // A restore must bring back whatever was once saved.
        let now_unix_ms = (!batch.restore).then(|| self.get_unix_ms());
        let mut reports = Vec::with_capacity(batch.reports.len());
        for (index, request) in batch.reports.into_iter().enumerate() {
            let add_parent = |error: FieldError| error.with_parent(&format!("reports[{index}]"));
            let (mut report, error_if_new) =
                validate_report(&request, rules, now_unix_ms).map_err(add_parent)?;
            if batch.restore {
                report.keep_device_forms(&request.list_exported_devices());
                report.add_canonical_forms();
            }
            if let Some(error) = error_if_new {
                self.reject_if_new(caller, &report, add_parent(error))
                    .await?;
            }
            reports.push(report);
        }
        Ok(reports)
    }

    pub(super) fn get_unix_ms(&self) -> i64 {
        i64::try_from(self.backend.get_unix_ms()).unwrap_or(i64::MAX)
    }

    /// A report with a known ID passes, so that no clock or upgrade changes the answer to a retry.
    /// The rejection has no audit entry, so it must not show an ID to a caller that cannot read it.
    async fn reject_if_new(
        &self,
        caller: &Requester,
        report: &ValidReport,
        error: FieldError,
    ) -> Result<(), Rejection> {
        let may_know_id =
            caller.scopes.permits(Scope::Read) || report.report_id.starts_with(DERIVED_ID_PREFIX);
        match self.backend.get_report(&report.report_id, false).await {
            Ok(Some(saved)) if may_know_id || saved.report.as_ref() == Some(report) => Ok(()),
            Ok(_) if !self.backend.has_committee_time() => {
                let cause = "the node has not reached a majority of aggregators since its start";
                Err(ReportError::NotSaved(cause.into()).into())
            }
            Ok(_) => Err(error.into()),
            Err(cause) => Err(ReportError::NotSaved(cause.0).into()),
        }
    }

    /// `restored_proofs` is `None` unless the reports come from a backup. It also has the batch's `partial`.
    async fn save_valid_reports(
        &self,
        reports: Vec<ValidReport>,
        allowance: Allowance,
        restored_proofs: Option<(Vec<String>, Option<nilhaven_api::BackupVersion>)>,
    ) -> Result<Vec<ReportReceipt>, Rejection> {
        let report_ids = list_report_ids(&reports);
        let write = async {
            match restored_proofs {
                Some((proofs, partial)) => {
                    self.backend
                        .restore_reports(reports, proofs, partial, allowance)
                        .await
                }
                None => self.backend.save_reports(reports, allowance).await,
            }
        };
        self.await_receipts(report_ids, write).await
    }

    /// Runs `write`, which has one outcome for each of `report_ids`.
    pub(super) async fn await_receipts(
        &self,
        report_ids: Vec<String>,
        write: impl Future<Output = Result<Vec<ReportOutcome>, ReportError>>,
    ) -> Result<Vec<ReportReceipt>, Rejection> {
        let started_at = Instant::now();
        let outcomes = write.await?;
        if outcomes.len() != report_ids.len() {
            let detail = format!(
                "{} outcomes for {} reports",
                outcomes.len(),
                report_ids.len()
            );
            return Err(Rejection::new(ProblemCode::InternalError, detail));
        }
        self.metrics.record_reports(&outcomes, started_at.elapsed());
        let pairs = report_ids.into_iter().zip(outcomes);
        Ok(pairs
            .map(|(report_id, outcome)| ReportReceipt { report_id, outcome })
            .collect())
    }

    pub(super) async fn get_report(
        &self,
        caller: Requester,
        report_id: String,
        uri: &Uri,
    ) -> Result<Response, Rejection> {
        let allows_unverified = parse_flag(uri, "unverified")?;
        let saved = match parse_flag(uri, "restore")? {
            true => {
                caller
                    .check_restore_access_if_behind(&*self.backend)
                    .await?;
                self.backend.get_report_for_restore(&report_id).await?
            }
            false => {
                self.backend
                    .get_report(&report_id, allows_unverified)
                    .await?
            }
        };
        let entry = caller.audit(AuditAction::Read).with_reports([&report_id]);
        entry.record(&*self.backend).await?;
        match saved {
            None => Err(reject_report_id(
                ProblemCode::ReportNotFound,
                "no report has this ID",
            )),
            Some(SavedReport {
                report: Some(report),
                state,
                tokens,
                service_levels,
                suspended_identifiers,
                ..
            }) if state != ReportState::Retracted => Ok(create_json_response(&ReportRecord {
                report: report.into(),
                state,
                tokens,
                service_levels,
                suspended_identifiers,
            })),
            Some(_) => Err(reject_report_id(
                ProblemCode::ReportRetracted,
                "this ID is retracted",
            )),
        }
    }

    pub(super) async fn retract_report(
        &self,
        caller: Requester,
        report_id: String,
        uri: &Uri,
    ) -> Result<Response, Rejection> {
        let [_, revision] = parse_parameters(uri, ["restore", "revision"])?;
        let revision = parse_integer("revision", revision, 1..=MAX_REVISION)?;
        let is_restore = parse_flag(uri, "restore")?;
        if is_restore && revision.is_some() {
            return Err(FieldError::new("revision", "must be absent with restore=true").into());
        }
        if is_restore {
            caller
                .check_restore_access_if_behind(&*self.backend)
                .await?;
        }
        tracing::info!(target: AUDIT_TARGET, caller = %caller.name, ?report_id, "retraction requested");
        let entry = caller
            .audit(AuditAction::Retract)
            .with_reports([&report_id]);
        entry.record(&*self.backend).await?;
        let outcome = if is_restore {
            self.backend
                .restore_retractions(vec![report_id.clone()])
                .await?;
            RetractOutcome::Retracted
        } else {
            self.backend.retract_report(&report_id, revision).await?
        };
        match outcome {
            RetractOutcome::Retracted => {
                let outcome = ReportOutcome::Retracted;
                Ok(create_json_response(&ReportReceipt { report_id, outcome }))
            }
            RetractOutcome::Conflict => {
                let cause = "is not the saved report's revision, so the report is not retracted; read it again";
                Err(FieldError::new("revision", cause)
                    .with_code(ProblemCode::ReportIdConflict)
                    .into())
            }
            RetractOutcome::NotFound => {
                let cause = "no report has this ID; a later report with this ID will not count";
                Err(reject_report_id(ProblemCode::ReportNotFound, cause))
            }
        }
    }

    pub(super) async fn restore_retractions(
        &self,
        caller: Requester,
        body: GuardedBody<'_, B>,
    ) -> Result<Response, Rejection> {
        let _permit = self.acquire_batch_permit()?;
        let RetractionRestore { report_ids, purges } =
            parse_json(&body.read_all(MAX_BATCH_BODY_BYTES).await?)?;
        let id_count = report_ids.len() + purges.len();
        if !(1..=MAX_BATCH_REPORTS).contains(&id_count) {
            let cause = format!("expected 1 to {MAX_BATCH_REPORTS} IDs, found {id_count}");
            return Err(FieldError::new("report_ids", cause).into());
        }
        let purged_ids = purges.iter().map(|purge| &purge.report_id);
        let all_ids = Vec::from_iter(report_ids.iter().chain(purged_ids).cloned());
        for (index, report_id) in all_ids.iter().enumerate() {
            validate_report_id(report_id).map_err(|error| FieldError {
                field: match index.checked_sub(report_ids.len()) {
                    None => format!("report_ids[{index}]"),
                    Some(index) => format!("purges[{index}].report_id"),
                },
                ..error
            })?;
        }
        caller.check_restore_access(&*self.backend).await?;
        tracing::info!(target: AUDIT_TARGET, caller = %caller.name, report_ids = ?all_ids, "restore of retractions requested");
        let entry = caller.audit(AuditAction::Retract).with_reports(&all_ids);
        entry.record(&*self.backend).await?;
        let retraction_count = report_ids.len() as u64;
        self.backend.restore_retractions(report_ids).await?;
        let mut receipt = match purges.is_empty() {
            true => RetractionRestoreReceipt::default(),
            false => self.backend.restore_purges(purges).await?,
        };
        receipt.retracted += retraction_count;
        Ok(create_json_response(&receipt))
    }

    pub(super) async fn export_reports(
        &self,
        caller: Requester,
        uri: &Uri,
    ) -> Result<Response, Rejection> {
        caller
            .check_approval(&*self.backend, ApprovalAction::Export, None)
            .await?;
        let [after, limit, _, _, _] = parse_parameters(
            uri,
            ["after", "limit", "unverified", "token_proofs", "rebuild"],
        )?;
        let allows_unverified = parse_flag(uri, "unverified")?;
        let has_proofs = parse_flag(uri, "token_proofs")?;
        let is_for_rebuild = parse_flag(uri, "rebuild")?;
        let after = validate_after(after)?;
        let limit = parse_integer("limit", limit, 1..=MAX_PAGE_REPORTS as u64)?;
        let limit = limit.map_or(MAX_PAGE_REPORTS, |limit| limit as usize);
        let saved = self
            .backend
            .export_reports(after, limit, allows_unverified)
            .await?;
        let entry = caller
            .audit(AuditAction::Export)
            .with_report_count(saved.len());
        entry.record(&*self.backend).await?;
        tracing::info!(target: AUDIT_TARGET, caller = %caller.name, id_count = saved.len(), "reports exported");
        let token_proofs = match has_proofs {
            true => self.backend.prove_tokens(&saved).await?,
            false => Vec::new(),
        };
        let rebuild_details = match is_for_rebuild {
            true => self.list_rebuild_details(&saved).await?,
            false => Vec::new(),
        };
        Ok(create_json_response(&ReportPage {
            token_proofs,
            rebuild_details,
            ..build_page(saved)
        }))
    }

    pub(super) async fn search_reports(
        &self,
        caller: Requester,
        uri: &Uri,
        body: GuardedBody<'_, B>,
    ) -> Result<Response, Rejection> {
        let request: ReportSearchRequest = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
        let identifier =
            normalize_identifier(&request.identifier, 0, Rules::Stored).map_err(|error| {
                FieldError {
                    field: error.field.replace("identifiers[0]", "identifier"),
                    ..error
                }
            })?;
        let after = validate_after(request.after)?;
        let limit = request.limit.unwrap_or(MAX_PAGE_REPORTS);
        if !(1..=MAX_PAGE_REPORTS).contains(&limit) {
            let cause = format!("expected an integer from 1 to {MAX_PAGE_REPORTS}");
            return Err(FieldError::new("limit", cause).into());
        }
        // One more report shows whether another page follows.
        let mut saved = self
            .backend
            .search_reports(identifier, after, limit + 1, parse_flag(uri, "unverified")?)
            .await?;
        let is_last_page = saved.len() <= limit;
        saved.truncate(limit);
        let entry = caller
            .audit(AuditAction::Search)
            .with_unverified(parse_flag(uri, "unverified")?)
            .with_reports(saved.iter().map(|saved| &saved.report_id));
        entry.record(&*self.backend).await?;
        tracing::info!(target: AUDIT_TARGET, caller = %caller.name, id_count = saved.len(), "reports searched");
        let mut page = build_page(saved);
        page.next_after.take_if(|_| is_last_page);
        Ok(create_json_response(&page))
    }
}

fn validate_after(after: Option<String>) -> Result<Option<String>, FieldError> {
    let after = after.filter(|after| !after.is_empty());
    if let Some(after) = &after {
        validate_report_id(after).map_err(|error| FieldError::new("after", error.cause))?;
    }
    Ok(after)
}

/// Returns the report, and the error that it gets unless it is a retry of a saved report.
fn validate_report(
    request: &ReportRequest,
    rules: Rules,
    now_unix_ms: Option<i64>,
) -> Result<(ValidReport, Option<FieldError>), FieldError> {
    // Only a restore has `Rules::Stored`. Any other save must not replace a report.
    if request.revision != FIRST_REVISION && rules != Rules::Stored {
        let cause = format!("a save has revision {FIRST_REVISION}; amend a report with PUT");
        return Err(FieldError::new("revision", cause));
    }
    match request.validate_under(rules) {
        Ok(report) => {
            let error = now_unix_ms.and_then(|now| report.check_confirmation_time(now).err());
            Ok((report, error))
        }
        Err(error) => match request.validate_under(Rules::Stored) {
            Ok(report) => Ok((report, Some(error))),
            Err(_) => Err(error),
        },
    }
}

fn list_report_ids(reports: &[ValidReport]) -> Vec<String> {
    Vec::from_iter(reports.iter().map(|report| report.report_id.clone()))
}

fn check_batch_size(reports: &[ReportRequest]) -> Result<(), Rejection> {
    if !(1..=MAX_BATCH_REPORTS).contains(&reports.len()) {
        let cause = format!(
            "expected 1 to {MAX_BATCH_REPORTS} reports, found {}",
            reports.len()
        );
        return Err(FieldError::new("reports", cause).into());
    }
    let count: usize = reports.iter().map(|report| report.identifiers.len()).sum();
    if count > MAX_BATCH_IDENTIFIERS {
        let cause = format!("expected at most {MAX_BATCH_IDENTIFIERS} identifiers, found {count}");
        return Err(FieldError::new("reports", cause).into());
    }
    Ok(())
}

fn build_page(saved: Vec<SavedReport>) -> ReportPage {
    let next_after = saved.last().map(|last| last.report_id.clone());
    let mut page = ReportPage {
        reports: Vec::new(),
        retracted_ids: Vec::new(),
        purges: Vec::new(),
        next_after,
        token_proofs: Vec::new(),
        rebuild_details: Vec::new(),
    };
    for SavedReport {
        report_id,
        report,
        state,
        tokens,
        service_levels,
        suspended_identifiers,
        purge,
        provenance: _,
    } in saved
    {
        page.purges.extend(purge);
        match report {
            Some(report) => page.reports.push(ReportRecord {
                report: report.into(),
                state,
                tokens,
                service_levels,
                suspended_identifiers,
            }),
            None => page.retracted_ids.push(report_id),
        }
    }
    page
}

/// Decodes and validates the part of a path that follows `/v1/reports/`.
pub(super) fn decode_report_id(segment: &str) -> Result<String, FieldError> {
    let report_id = percent_decode_str(segment)
        .decode_utf8()
        .map_err(|_| FieldError::new("report_id", "expected percent-encoded UTF-8"))?;
    validate_report_id(&report_id)?;
    Ok(report_id.into_owned())
}

pub(super) fn reject_report_id(code: ProblemCode, cause: &str) -> Rejection {
    FieldError::new("report_id", cause).with_code(code).into()
}

impl From<ReportError> for Rejection {
    fn from(error: ReportError) -> Self {
        let (code, needs_operator) = match error {
            ReportError::NotSaved(_) => (ProblemCode::NotSaved, false),
            ReportError::NeedsOperator(_) => (ProblemCode::NotSaved, true),
            ReportError::StagingPaused => (ProblemCode::StagingPaused, false),
            ReportError::StagedBatchesLost => (ProblemCode::StagedBatchesLost, false),
            ReportError::QuotaExceeded => (ProblemCode::QuotaExceeded, false),
            ReportError::ImportBudgetExhausted => (ProblemCode::QuotaExceeded, true),
        };
        Self::new(code, error.to_string()).with_needs_operator(needs_operator)
    }
}

/// Ignores other parameters, as release 0.3.0 does.
pub(super) fn parse_flag(uri: &Uri, flag: &str) -> Result<bool, FieldError> {
    let parameters = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    let mut values = parameters.filter_map(|(name, value)| (name == flag).then_some(value));
    match (values.next().as_deref(), values.next()) {
        (None | Some("false"), None) => Ok(false),
        (Some("true"), None) => Ok(true),
        _ => Err(FieldError::new(flag, "expected true or false, once")),
    }
}
