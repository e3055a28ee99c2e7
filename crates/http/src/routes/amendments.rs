//! The routes that replace a saved report, or its level, by revision.

use nilhaven_api::limits::{MAX_BATCH_BODY_BYTES, MAX_BATCH_REPORTS, MAX_BODY_BYTES};
use nilhaven_api::{
    AuditAction, FieldError, IdentifierType, LevelBatchRequest, LevelChange, LevelRequest,
    ProblemCode, ReportBatchResponse, ReportOutcome, ReportReceipt, ReportRequest, Rules,
    ValidReport, normalize_identifier,
};

use super::AUDIT_TARGET;
use super::authorization::{GuardedBody, Requester};
use super::reports::{ReportRoutes, reject_report_id};
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};
use crate::{MemberBackend, ReportError};

impl<B: MemberBackend> ReportRoutes<B> {
    pub(super) async fn amend_report(
        &self,
        caller: Requester,
        report_id: String,
        body: GuardedBody<'_, B>,
    ) -> Result<Response, Rejection> {
        let request: ReportRequest = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
        if request.report_id != report_id {
            return Err(FieldError::new("report_id", "must equal the ID in the path").into());
        }
        let report = self.validate_amendment(&request).await?;
        tracing::info!(target: AUDIT_TARGET, caller = %caller.name, ?report_id, revision = report.revision, "amendment requested");
        let entry = caller.audit(AuditAction::Amend).with_reports([&report_id]);
        entry.record(&*self.backend).await?;
        let write = async { Ok(vec![self.backend.amend_report(report).await?]) };
        let receipt = self.await_receipts(vec![report_id], write).await?.remove(0);
        self.answer_amendment(receipt).await
    }

    /// An identifier or a confirmation time that a new report could not have passes if the saved one has it.
    /// A device keeps its saved form.
    async fn validate_amendment(&self, request: &ReportRequest) -> Result<ValidReport, Rejection> {
        let (mut report, is_current) = match request.validate() {
            Ok(report) => (report, true),
            Err(error) => (request.validate_under(Rules::Stored).or(Err(error))?, false),
        };
        let time_check = report.check_confirmation_time(self.get_unix_ms());
        let has_device = (report.identifiers.iter())
            .any(|identifier| identifier.identifier_type() == IdentifierType::Device);
        if is_current && time_check.is_ok() && !has_device {
            return Ok(report);
        }
        let saved = self.backend.get_report(&report.report_id, false).await;
        let saved = saved.map_err(|cause| ReportError::NotSaved(cause.0))?;
        let saved = saved.and_then(|saved| saved.report);
        if saved
            .as_ref()
            .is_none_or(|saved| saved.confirmed_at_ms != report.confirmed_at_ms)
        {
            time_check?;
        }
        for (index, identifier) in request.identifiers.iter().enumerate() {
            let stored = normalize_identifier(identifier, index, Rules::Stored)?;
            if !saved
                .iter()
                .flat_map(ValidReport::iter_all_identifiers)
                .any(|other| other.to_current_form() == stored)
            {
                normalize_identifier(identifier, index, Rules::Current)?;
            }
        }
        report.keep_device_forms(saved.as_ref().map_or(&[], |saved| &saved.identifiers));
        report.add_canonical_forms();
        Ok(report)
    }

    pub(super) async fn change_level(
        &self,
        caller: Requester,
        report_id: String,
        body: GuardedBody<'_, B>,
    ) -> Result<Response, Rejection> {
        let LevelRequest { revision, level } = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
        let change = LevelChange {
            report_id,
            revision,
            level,
        };
        change.validate()?;
        tracing::info!(target: AUDIT_TARGET, caller = %caller.name, report_id = ?change.report_id, revision, "level change requested");
        let receipt = self.write_levels(&caller, vec![change]).await?.remove(0);
        self.answer_amendment(receipt).await
    }

    pub(super) async fn change_levels(
        &self,
        caller: Requester,
        body: GuardedBody<'_, B>,
    ) -> Result<Response, Rejection> {
        let _permit = self.acquire_batch_permit()?;
        let LevelBatchRequest { levels } = parse_json(&body.read_all(MAX_BATCH_BODY_BYTES).await?)?;
        if !(1..=MAX_BATCH_REPORTS).contains(&levels.len()) {
            let cause = format!(
                "expected 1 to {MAX_BATCH_REPORTS} changes, found {}",
                levels.len()
            );
            return Err(FieldError::new("levels", cause).into());
        }
        for (index, change) in levels.iter().enumerate() {
            (change.validate()).map_err(|error| error.with_parent(&format!("levels[{index}]")))?;
        }
        tracing::info!(target: AUDIT_TARGET, caller = %caller.name, id_count = levels.len(), "level changes requested");
        let results = self.write_levels(&caller, levels).await?;
        Ok(create_json_response(&ReportBatchResponse { results }))
    }

    async fn write_levels(
        &self,
        caller: &Requester,
        changes: Vec<LevelChange>,
    ) -> Result<Vec<ReportReceipt>, Rejection> {
        let report_ids: Vec<_> = changes
            .iter()
            .map(|change| change.report_id.clone())
            .collect();
        let entry = caller
            .audit(AuditAction::ChangeLevel)
            .with_reports(&report_ids);
        entry.record(&*self.backend).await?;
        self.await_receipts(report_ids, self.backend.change_levels(changes))
            .await
    }

    async fn answer_amendment(&self, receipt: ReportReceipt) -> Result<Response, Rejection> {
        match receipt.outcome {
            ReportOutcome::Created | ReportOutcome::Amended | ReportOutcome::Duplicate => {
                Ok(create_json_response(&receipt))
            }
            ReportOutcome::NotFound => Err(reject_report_id(
                ProblemCode::ReportNotFound,
                "no report has this ID",
            )),
            ReportOutcome::Retracted => Err(reject_report_id(
                ProblemCode::ReportIdConflict,
                "this ID is retracted; save the report under a new ID",
            )),
            ReportOutcome::Conflict => {
                let saved = self.backend.get_report(&receipt.report_id, false).await;
                let saved = saved.ok().flatten().and_then(|saved| saved.report);
                let revision =
                    saved.map_or_else(String::new, |saved| format!(", {}", saved.revision));
                let cause = format!(
                    "must exceed the saved report's revision{revision}; the report is unchanged"
                );
                let error = FieldError::new("revision", cause);
                Err(error.with_code(ProblemCode::ReportIdConflict).into())
            }
        }
    }
}
