//! The reports that have changed since a position in the log, for a backup that follows the store.

use std::collections::BTreeSet;
use std::sync::Arc;

use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use tokio::time::Instant;

use crate::error::{StoreError, Unavailability};
use crate::lease::read_current_state;
use crate::node::Node;
use crate::raft_types::{LogId, LogPosition, Operation};
use crate::replica::Replica;
use crate::report::ReportRecord;
use crate::store::Store;
use crate::write_policy::ChangedRows;

/// A page ends with the log entry that reaches this many reports.
const PAGE_REPORT_COUNT: usize = 1000;

/// One page of changes.
#[derive(Debug, Default)]
pub struct ChangePage {
    /// The position after them. Its epoch is 0.
    pub position: LogPosition,
    /// Whether they start at the requested position. If not, there are none, and `position` is the present.
    pub is_contiguous: bool,
    /// Whether the store has later changes.
    pub has_more: bool,
    /// The present record of each report that may have changed, other than by its expiry or a service's level.
    pub records: Vec<ReportRecord>,
    /// Whether an own or matched dispute may have changed.
    pub has_dispute_changes: bool,
    /// Whether an API token may have changed.
    pub has_token_changes: bool,
}

impl ChangePage {
    /// Adds the reports that `operation` can change to `report_ids`.
    fn add_operation(&mut self, operation: &Operation, report_ids: &mut BTreeSet<String>) {
        match operation.get_policy().changed_rows {
            ChangedRows::Report(report_id) => drop(report_ids.insert(report_id.to_owned())),
            ChangedRows::ApiTokens => self.has_token_changes = true,
            ChangedRows::Disputes(change) => {
                self.has_dispute_changes = true;
                report_ids.extend(change.list_changed_reports());
            }
            ChangedRows::Nothing
            | ChangedRows::Statistics
            | ChangedRows::AuditLog
            | ChangedRows::ServiceLevels => {}
        }
    }
}

impl Store {
    /// Returns the first changes after the position `after`, from any node's earlier result. The pages
    /// up to one without `has_more` include every change acknowledged before that call.
    pub async fn read_change_page(
        &self,
        after: Option<LogPosition>,
    ) -> Result<ChangePage, StoreError> {
        let read = move |node: Arc<Node>| async move {
            let node = &*node;
            let attempt = |replica: Arc<Replica>| async move {
                read_current_state(node, &replica, true).await?;
                read_page(&replica, after.map(LogPosition::to_log_id)).await
            };
            node.retry_until(Instant::now() + node.get_request_timeout(), attempt)
                .await
        };
        Ok(self.run_on_store_thread(read).await?)
    }
}

async fn read_page(replica: &Replica, after: Option<LogId>) -> Result<ChangePage, Unavailability> {
    let (current, mut log) = (
        replica.storage.machine.get_current(),
        replica.storage.log.clone(),
    );
    let applied = current.progress.applied.ok_or(Unavailability::Recovering)?;
    let mut changes = ChangePage {
        position: LogPosition::new(0, applied),
        is_contiguous: after.index() <= Some(applied.index) && log.can_continue_from(after).await?,
        ..ChangePage::default()
    };
    let Some(after) = after.filter(|&after| changes.is_contiguous && after != applied) else {
        return Ok(changes);
    };
    let entries = log
        .limited_get_log_entries(after.index + 1, applied.index + 1)
        .await?;
    if entries
        .first()
        .is_none_or(|entry| entry.log_id.index != after.index + 1)
    {
        // The log has been purged meanwhile.
        return Err(Unavailability::Recovering);
    }
    let read_records = move || {
        let mut report_ids = BTreeSet::new();
        for entry in entries {
            if let EntryPayload::Normal(command) = &entry.payload {
                for operation in command.operations.iter() {
                    changes.add_operation(operation, &mut report_ids);
                }
            }
            (changes.position, changes.has_more) =
                (LogPosition::new(0, entry.log_id), entry.log_id != applied);
            if report_ids.len() >= PAGE_REPORT_COUNT {
                break;
            }
        }
        for report_id in report_ids {
            changes
                .records
                .extend(current.state.read_report(report_id)?);
        }
        Ok(changes)
    };
    Ok(replica.storage.disk.run(read_records).await?)
}
