//! The `/v1/staged-batches` routes.

use hyper::StatusCode;
use nilhaven_api::limits::{MAX_BATCH_BODY_BYTES, MAX_BODY_BYTES, MAX_COMMIT_POSITIONS};
use nilhaven_api::{
    Allowance, AuditAction, FieldError, ReportBatchRequest, StagedBatchRequest,
    StagedBatchResponse, StagedCommitRequest, StagedCommitResponse,
};

use super::{ReportRoutes, list_report_ids};
use crate::MemberBackend;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};
use crate::routes::authorization::{GuardedBody, Requester};

impl<B: MemberBackend> ReportRoutes<B> {
    pub(in crate::routes) async fn stage_batch(
        &self,
        caller: Requester,
        body: GuardedBody<'_, B>,
    ) -> Result<Response, Rejection> {
        let _permit = self.acquire_batch_permit()?;
        let StagedBatchRequest { reports } =
            parse_json(&body.read_all(MAX_BATCH_BODY_BYTES).await?)?;
        let batch = ReportBatchRequest {
            reports,
            allowance: Allowance::Import,
            restore: false,
            token_proofs: Vec::new(),
            partial: None,
        };
        let reports = self.validate_batch(&caller, batch).await?;
        let (report_ids, mut positions) = (list_report_ids(&reports), Vec::new());
        let entry = caller.audit(AuditAction::Stage).with_reports(&report_ids);
        entry.record(&*self.backend).await?;
        let write = async {
            let outcomes;
            (outcomes, positions) = self.backend.stage_reports(reports).await?;
            Ok(outcomes)
        };
        let results = self.await_receipts(report_ids, write).await?;
        let mut response = create_json_response(&StagedBatchResponse { results, positions });
        *response.status_mut() = StatusCode::ACCEPTED;
        Ok(response)
    }

    pub(in crate::routes) async fn commit_staged_batches(
        &self,
        caller: Requester,
        body: GuardedBody<'_, B>,
    ) -> Result<Response, Rejection> {
        let StagedCommitRequest { positions } = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
        if !(1..=MAX_COMMIT_POSITIONS).contains(&positions.len()) {
            let count = positions.len();
            let cause = format!("expected 1 to {MAX_COMMIT_POSITIONS} positions, found {count}");
            return Err(FieldError::new("positions", cause).into());
        }
        caller
            .audit(AuditAction::CommitStaged)
            .record(&*self.backend)
            .await?;
        let committed = self.backend.commit_staged_batches(positions).await?;
        let mut response = create_json_response(&StagedCommitResponse { committed });
        if !committed {
            *response.status_mut() = StatusCode::ACCEPTED;
        }
        Ok(response)
    }
}
