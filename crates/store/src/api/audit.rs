//! The store's operations on the audit log and on approvals.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use nilhaven_api::{
    Approval, ApprovalOutcome, AuditAction, AuditEvent, AuditPage, AuditPosition, AuditQuery,
};

use crate::api::store::Store;
use crate::replication::recovery::history::HistoryRequirement;
use crate::replication::writer::commit_operation;
use crate::state::audit::log::{AuditRecord, AuditRequest, ReportTag};
use crate::state::operations::{Operation, Outcome};
use crate::types::error::{HistoryError, StoreError, Unavailability};

static NEXT_REQUEST_ID: LazyLock<AtomicU64> = LazyLock::new(|| rand::random::<u64>().into());

/// Returns [`AuditRequest::precedes_write`] for `action`.
fn precedes_write(action: AuditAction) -> bool {
    use AuditAction::*;
    // A revocation or a withdrawal must take effect while a node is stalled, and has no write copy.
    // In a store that is not behind, the same holds for `AcceptLoss`, which only abandons restores.
    !matches!(
        action,
        Read | Search
            | Export
            | ExportTokens
            | FlagDetails
            | IssueBackupKey
            | RevokeToken
            | Approve
            | AcceptLoss
    )
}

/// The key under which the audit log hashes report IDs.
pub struct AuditKey([u8; 32]);

impl AuditKey {
    /// Derives the key from a `secret` that all nodes of the member share for ever.
    pub fn derive(secret: &[u8; 32]) -> Self {
        Self(blake3::derive_key("nilhaven v1 audit report tag", secret))
    }

    fn compute_tag(&self, report_id: &str) -> ReportTag {
        let hash = blake3::keyed_hash(&self.0, report_id.as_bytes());
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}

impl Store {
    /// Appends `event` to the audit log. The entry of a write gets the write's copies, and that of a read
    /// a majority. The caller's runtime needs a timer.
    pub async fn record_audit_event(
        &self,
        event: AuditEvent,
        key: &AuditKey,
    ) -> Result<(), StoreError> {
        self.check_history_for_event(&event).await?;
        let is_behind = self.check_history() == Err(HistoryError::Behind);
        let record = AuditRecord {
            node: self.inner.node.number,
            caller: event.caller,
            action: event.action.as_str().to_owned(),
            detail: event.detail,
            reason: event.reason,
            report_count: event.report_count,
            report_tags: Vec::from_iter(event.report_ids.iter().map(|id| key.compute_tag(id))),
        };
        let reading = self.inner.node.read_time();
        let request = AuditRequest {
            request_id: NEXT_REQUEST_ID.fetch_add(1, Ordering::Relaxed),
            // If the disks of a store that is behind differ, the write's own error gives the remedy.
            precedes_write: precedes_write(event.action) && !is_behind,
            // A command has the leader's earliest possible time, and its doubt can outlast this node's.
            // `i64::MAX` is no timestamp, and shows as none.
            unix_time_ms: (reading.doubt.map(|times| times.latest_ms)).or(reading.expiry_ms),
            record,
        };
        let operation = Operation::AuditRequest(Box::new(request));
        (self.commit_unqueued(operation, HistoryRequirement::Any)).await?;
        Ok(())
    }

    /// Fails if other disks may replace the entry of `event`, unless a restore or an outage of the aggregators needs its action.
    async fn check_history_for_event(&self, event: &AuditEvent) -> Result<(), StoreError> {
        use AuditAction::*;
        let result = match event.action {
            // Nothing may delay a revocation or a withdrawal.
            RevokeToken | Approve => return Ok(()),
            Search | FlagDetails if !event.allows_unverified => {
                return match self.check_history_for_read().await {
                    // That error advises a parameter, which not every route has.
                    Err(StoreError::History(HistoryError::UnverifiedRead)) => {
                        Err(HistoryError::NoWitness.into())
                    }
                    result => result,
                };
            }
            _ => self.wait_for_history_check().await,
        };
        match (result, event.action) {
            (Err(HistoryError::Behind), action) if action != Search => Ok(()),
            (
                Err(HistoryError::NoWitness),
                Read | Search | Export | ExportTokens | IssueBackupKey | CreateToken
                | RestoreTokens,
            ) => Ok(()),
            (result, _) => Ok(result?),
        }
    }

    /// Returns one page of the audit log. It reflects every entry acknowledged before the call.
    pub async fn read_audit_page(
        &self,
        query: AuditQuery,
        key: &AuditKey,
    ) -> Result<AuditPage, StoreError> {
        let report_tag = query.report_id.as_deref().map(|id| key.compute_tag(id));
        self.read_records(move |state| state.read_audit_page(&query, report_tag))
            .await
    }

    /// Deletes a bounded number of the oldest entries, up to `through`, with the durability of a save.
    /// Returns the last deleted entry, or `None` if `through` is not in this log.
    pub async fn prune_audit_log(
        &self,
        through: AuditPosition,
    ) -> Result<Option<AuditPosition>, StoreError> {
        let operation = Operation::PruneAudit(through);
        let commit = self.commit_unqueued(operation, HistoryRequirement::Current);
        if commit.await? != Outcome::Applied(true) {
            return Ok(None);
        }
        let query = AuditQuery {
            limit: Some(0),
            ..AuditQuery::default()
        };
        self.read_records(move |state| Ok(Some(state.read_audit_page(&query, None)?.pruned)))
            .await
    }

    /// Stores `approval` with the durability of a save. A store that may be old takes it too, since its
    /// restore needs approvals, but there a withdrawal takes effect and fails. The caller's runtime needs a timer.
    pub async fn set_approval(&self, approval: Approval) -> Result<ApprovalOutcome, StoreError> {
        let is_current = self.wait_for_history_check().await.is_ok();
        let requirement = match is_current {
            true => HistoryRequirement::Current,
            false => HistoryRequirement::Any,
        };
        let expires_at_ms = approval.grant.expires_at.as_millisecond();
        let times = self.inner.node.read_time().get_credential_times();
        let is_withdrawal = times.has_reached(expires_at_ms) != Some(false);
        match (self.commit_unqueued(Operation::ChangeApproval(approval), requirement)).await? {
            _ if is_withdrawal && !is_current => Err(StoreError::ProvisionalWithdrawal),
            Outcome::Approval(outcome) => Ok(outcome),
            _ => Err(Unavailability::InvalidMessage.into()),
        }
    }

    /// Returns the approvals, some of which may have expired. It reflects every one acknowledged before the call.
    /// A store that is behind omits those whose withdrawal it may lack. The caller's runtime needs a timer.
    pub async fn list_approvals(&self) -> Result<nilhaven_api::StoredApprovals, StoreError> {
        let history = self.check_history_for_read().await;
        let is_verified = history.is_ok();
        let mut approvals =
            (self.read_records(move |state| state.read_approvals(is_verified))).await?;
        if matches!(history, Err(StoreError::History(HistoryError::Behind))) {
            approvals.unverified.clear();
        }
        Ok(approvals)
    }

    async fn commit_unqueued(
        &self,
        operation: Operation,
        requirement: HistoryRequirement,
    ) -> Result<Outcome, Unavailability> {
        self.run_on_store_thread(move |node| async move {
            commit_operation(&node, operation, requirement).await
        })
        .await
    }
}
