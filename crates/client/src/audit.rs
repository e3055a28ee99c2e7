//! The calls for the audit log and for approvals.

use nilhaven_api::{
    Approval, ApprovalList, ApprovalRequest, AuditPage, AuditPosition, AuditPruning,
    AuditPruningReceipt, AuditQuery,
};
use reqwest::Method;

use crate::request::Request;
use crate::{Client, ClientError};

impl Client {
    /// Returns one page of the member's audit log. [`nilhaven_api::AuditEntry::verify_after`] checks the chain.
    pub async fn list_audit_entries(&self, query: &AuditQuery) -> Result<AuditPage, ClientError> {
        let mut request =
            Request::new(Method::GET, "v1/audit").with_parameter("after", query.after);
        let parameters = [
            ("limit", query.limit.map(|limit| limit.to_string())),
            ("caller", query.caller.clone()),
            ("report_id", query.report_id.clone()),
            (
                "unverified",
                self.allows_unverified_export.then(|| "true".to_owned()),
            ),
        ];
        (request.parameters).extend(
            parameters
                .into_iter()
                .filter_map(|(name, value)| Some((name, value?))),
        );
        self.execute(request).await
    }

    /// Grants another caller an approval, or withdraws it with a past `expires_at`.
    pub async fn set_approval(&self, grant: &ApprovalRequest) -> Result<Approval, ClientError> {
        self.execute(Request::new(Method::POST, "v1/approvals").with_json(grant))
            .await
    }

    /// Returns the approvals that have not expired.
    pub async fn list_approvals(&self) -> Result<ApprovalList, ClientError> {
        self.execute(Request::new(Method::GET, "v1/approvals"))
            .await
    }

    /// Deletes the entries of the audit log up to `through`.
    pub async fn prune_audit_log(&self, through: AuditPosition) -> Result<(), ClientError> {
        loop {
            let request = Request::new(Method::POST, "v1/audit-prunings")
                .with_json(&AuditPruning { through });
            let AuditPruningReceipt { pruned } = self.execute(request).await?;
            if pruned.sequence >= through.sequence {
                return Ok(());
            }
        }
    }
}
