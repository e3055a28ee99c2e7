//! The store's operations on the audit log and on approvals.

use nilhaven_api::{Approval, AuditEvent, AuditPage, AuditPosition, AuditQuery};

use crate::error::{StoreError, Unavailability};
use crate::raft_types::{Operation, Outcome};
use crate::recovery::history::HistoryRequirement;
use crate::storage::approvals::APPROVALS_KEY;
use crate::storage::audit::{AuditRecord, ReportTag};
use crate::store::Store;
use crate::writer::commit_operation;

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
    /// Appends `event` to the audit log, and returns once a majority of the nodes has it durably.
    /// It needs no other organization, and works in a store that is behind.
    pub async fn record_audit_event(
        &self,
        event: AuditEvent,
        key: &AuditKey,
    ) -> Result<(), StoreError> {
        let record = AuditRecord {
            node: self.inner.node.number,
            caller: event.caller,
            action: event.action.as_str().to_owned(),
            detail: event.detail,
            reason: event.reason,
            report_count: event.report_count,
            report_tags: Vec::from_iter(event.report_ids.iter().map(|id| key.compute_tag(id))),
        };
        let commit =
            self.commit_applied_operation(Operation::Audit(record), HistoryRequirement::Any);
        commit.await.map(drop)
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
        if !self
            .commit_applied_operation(operation, HistoryRequirement::Current)
            .await?
        {
            return Ok(None);
        }
        let query = AuditQuery {
            limit: Some(0),
            ..AuditQuery::default()
        };
        self.read_records(move |state| Ok(Some(state.read_audit_page(&query, None)?.pruned)))
            .await
    }

    /// Stores `approval` with the durability of a save, also in a store that is behind, whose restore
    /// needs approvals. Returns `false` if the member has too many.
    pub async fn set_approval(&self, approval: Approval) -> Result<bool, StoreError> {
        self.commit_applied_operation(Operation::SetApproval(approval), HistoryRequirement::Any)
            .await
    }

    /// Returns the approvals, some of which may have expired. It reflects every one acknowledged before the call.
    pub async fn list_approvals(&self) -> Result<Vec<Approval>, StoreError> {
        self.read_records(|state| Ok(state.read_value(APPROVALS_KEY)?.unwrap_or_default()))
            .await
    }

    async fn commit_applied_operation(
        &self,
        operation: Operation,
        requirement: HistoryRequirement,
    ) -> Result<bool, StoreError> {
        let commit = self.run_on_store_thread(move |node| async move {
            commit_operation(&node, operation, requirement).await
        });
        match commit.await? {
            Outcome::Applied(is_applied) => Ok(is_applied),
            _ => Err(Unavailability::InvalidMessage.into()),
        }
    }
}
