//! `GET /v1/report-changes`.

use hyper::Uri;
use nilhaven_api::{ApprovalAction, AuditAction, ReportChanges, ReportPage};

use super::{ReportRoutes, build_page};
use crate::MemberBackend;
use crate::response::{Rejection, Response, create_json_response};
use crate::routes::authorization::Requester;
use crate::routes::backup::check_backup_version;
use crate::routes::parse_parameters;

impl<B: MemberBackend> ReportRoutes<B> {
    /// It is an export, and an empty page is not audited.
    pub(in crate::routes) async fn list_changes(
        &self,
        caller: Requester,
        uri: &Uri,
    ) -> Result<Response, Rejection> {
        (caller.check_approval(&*self.backend, ApprovalAction::Export, None)).await?;
        let [after, version] = parse_parameters(uri, ["after", "backup_version"])?;
        check_backup_version(version)?;
        let (summary, saved) = self.backend.list_changes(after.unwrap_or_default()).await?;
        if !saved.is_empty() {
            let entry = caller.audit(AuditAction::Export);
            (entry.with_report_count(saved.len()).record(&*self.backend)).await?;
        }
        let page = ReportPage {
            token_proofs: self.backend.prove_tokens(&saved).await?,
            next_after: None,
            ..build_page(saved)
        };
        Ok(create_json_response(&ReportChanges { summary, page }))
    }
}
