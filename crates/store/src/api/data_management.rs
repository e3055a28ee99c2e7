//! The store's operations for searching, purging and compacting.

use std::sync::Arc;

use nilhaven_api::limits::MAX_PURGE_REPORTS;
use nilhaven_identifier::NormalizedIdentifier;
use tokio::time::Instant;

use crate::api::store::{MAX_EXPORT_PAGE_SIZE, Store};
use crate::replication::lease::read_current_state;
use crate::replication::recovery::history::HistoryRequirement;
use crate::replication::replica::Replica;
use crate::replication::writer::{commit_operation, wait_for_publication};
use crate::state::operations::{Operation, Outcome};
use crate::state::schema::ExpiryEntry;
use crate::types::error::{StoreError, Unavailability};
use crate::types::report::{ReportRecord, validate_report_id};

impl Store {
    /// Returns the first `limit` reports on `identifier` whose IDs follow `after` in byte order.
    /// The result reflects every write acknowledged before the call.
    pub async fn search_reports(
        &self,
        identifier: NormalizedIdentifier,
        after: Option<String>,
        limit: usize,
    ) -> Result<Vec<ReportRecord>, StoreError> {
        after
            .iter()
            .try_for_each(|after| validate_report_id(after, 0))?;
        let (after, limit) = (after.unwrap_or_default(), limit.min(MAX_EXPORT_PAGE_SIZE));
        self.read_records(move |state| state.search_reports(&identifier, &after, limit))
            .await
    }

    /// Returns up to `limit` of the newest reports, in reverse order of their saves, and the `after` of the
    /// next page. The result reflects every write acknowledged before the call.
    pub async fn list_recent_reports(
        &self,
        after: Option<u64>,
        limit: usize,
    ) -> Result<(Vec<ReportRecord>, Option<u64>), StoreError> {
        self.read_records(move |state| state.read_recent_reports(after, limit))
            .await
    }

    /// Retracts up to [`MAX_PURGE_REPORTS`] expired reports with an expiry time below `before_ms`,
    /// except those that are suspended or have another revision when the purge is applied.
    /// It fails while this node does not know the time, and at the first such report that expires
    /// after `proven_ms`, a time that is known to have passed without trust in wall clocks.
    ///
    /// Returns their number and, if more may follow, the expiry time and the ID of the last one.
    /// Passing that as `after` saves the next call a scan over the deleted rows.
    pub async fn purge_reports(
        &self,
        before_ms: i64,
        proven_ms: i64,
        after: Option<(i64, String)>,
    ) -> Result<(u64, Option<(i64, String)>), StoreError> {
        after
            .iter()
            .try_for_each(|(_, after)| validate_report_id(after, 0))?;
        let after = after.map(|(expires_at_ms, report_id)| ExpiryEntry {
            expires_at_ms,
            report_id,
        });
        // The state alone is no proof: the leader that expired a report may have had a wrong clock.
        let now_ms = self.inner.node.get_unix_time_ms();
        let before_ms = before_ms.min(now_ms.ok_or(StoreError::UnknownTime)?.saturating_add(1));
        if self.is_restore_unfinished() {
            return Err(StoreError::UnfinishedRestore);
        }
        self.migrate_disputes().await?;
        self.wait_for_expiry(before_ms.saturating_sub(1)).await?;
        let (mut entries, purges) = self
            .read_records(move |state| {
                let entries = state.list_expired_reports(before_ms, after, MAX_PURGE_REPORTS)?;
                let mut purges = Vec::new();
                for entry in &entries {
                    let record = state.read_record(&entry.report_id)?;
                    // The maximum report age is the consortium's choice, and deletes nothing.
                    if let Some(report) = record.and_then(|record| record.report)
                        && let Some(expires_at_ms) = report.content.expires_at_ms
                        && expires_at_ms < before_ms
                        && expires_at_ms <= proven_ms
                    {
                        purges.push(Operation::Purge {
                            report_id: entry.report_id.clone(),
                            revision: report.content.revision,
                            expires_at_ms,
                        });
                    }
                }
                Ok((entries, purges))
            })
            .await?;
        let proven_count = entries.partition_point(|entry| entry.expires_at_ms <= proven_ms);
        if proven_count == 0 && !entries.is_empty() {
            return Err(StoreError::UnprovenExpiry);
        }
        let has_more = proven_count < entries.len() || proven_count == MAX_PURGE_REPORTS;
        entries.truncate(proven_count);
        let next_after = (entries.last().filter(|_| has_more))
            .map(|last| (last.expires_at_ms, last.report_id.clone()));
        if purges.is_empty() {
            // An attempt that has failed may have committed the purges, and the audit entry needs a witness too.
            self.run_on_store_thread(|node| async move { wait_for_publication(&node).await })
                .await?;
        }
        let (node, queue) = (&self.inner.node, &self.inner.imports);
        let outcomes = queue.write(node, purges.into_iter(), false).await?;
        let is_purged = |outcome: &&Outcome| matches!(outcome, Outcome::Retract(_));
        Ok((outcomes.iter().filter(is_purged).count() as u64, next_after))
    }

    /// Waits until every acknowledged report that expires at or before `time_ms` is expired.
    async fn wait_for_expiry(&self, time_ms: i64) -> Result<(), Unavailability> {
        self.run_on_store_thread(|node| async move {
            let node = &*node;
            let attempt = |replica: Arc<Replica>| async move {
                read_current_state(node, &replica, true).await?;
                let machine = &replica.storage.machine;
                machine
                    .inspect_progress(|progress| progress.has_expired_through(time_ms))
                    .then_some(())
                    .ok_or(Unavailability::Timeout)
            };
            let deadline = Instant::now() + node.get_request_timeout();
            node.retry_until(deadline, attempt).await
        })
        .await
    }

    /// Asks every node to remove erased content from its files, with the durability of a save.
    /// A node has finished once its [`crate::StoreStatus::compacted_index`] reaches the result.
    pub async fn request_compaction(&self) -> Result<u64, StoreError> {
        let commit = self.run_on_store_thread(|node| async move {
            commit_operation(&node, Operation::Compact, HistoryRequirement::Current).await
        });
        match commit.await? {
            Outcome::Compact { log_index } => Ok(log_index),
            _ => Err(Unavailability::InvalidMessage.into()),
        }
    }
}
