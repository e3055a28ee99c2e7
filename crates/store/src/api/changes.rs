//! The rows that have changed since a position in the log, for a backup that follows the store.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use nilhaven_api::StatisticsRow;
use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};
use tokio::time::Instant;

use crate::api::store::Store;
use crate::replication::lease::read_current_state;
use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::state::applied::State;
use crate::state::disputes::backup::SavedDispute;
use crate::state::operations::Operation;
use crate::state::statistics::create_row_key;
use crate::state::write_policy::ChangedRows;
use crate::types::codec::encode;
use crate::types::error::{StoreError, Unavailability};
use crate::types::log_ids::{LogId, LogPosition};
use crate::types::report::ReportRecord;

/// A page ends with the log entry that reaches this many rows.
const PAGE_ROW_COUNT: usize = 1000;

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
    /// The own and matched disputes that may have changed, as pages for [`Store::restore_disputes`].
    pub dispute_pages: Vec<Vec<u8>>,
    /// The present counts and outcomes that may have changed.
    pub statistics_rows: Vec<StatisticsRow>,
    /// Whether an API token may have changed.
    pub has_token_changes: bool,
}

/// The rows that some operations can have changed.
#[derive(Default)]
struct ChangedKeys {
    report_ids: BTreeSet<String>,
    statistics_keys: BTreeSet<Vec<u8>>,
    dispute_pages: Vec<Vec<u8>>,
    /// The entries and the report IDs in those.
    dispute_row_count: usize,
    has_tokens: bool,
}

impl ChangedKeys {
    fn add_operation(&mut self, state: &State, operation: &Operation) -> io::Result<()> {
        match operation.get_policy().changed_rows {
            ChangedRows::Report(report_id) => drop(self.report_ids.insert(report_id.to_owned())),
            ChangedRows::ApiTokens => self.has_tokens = true,
            ChangedRows::Disputes(change) => {
                self.report_ids.extend(change.list_changed_reports());
                let entries = state.read_changed_disputes(change)?;
                let report_count: usize = entries.iter().map(SavedDispute::count_reports).sum();
                self.dispute_row_count += entries.len() + report_count;
                (self.dispute_pages).extend((!entries.is_empty()).then(|| encode(&entries)));
            }
            ChangedRows::Statistics(row) => drop(self.statistics_keys.insert(create_row_key(row))),
            // A backup reads the audit log by its sequence numbers, and a restore has every identifier scored again.
            ChangedRows::Nothing | ChangedRows::AuditLog | ChangedRows::ServiceLevels => {}
        }
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.report_ids.len() + self.statistics_keys.len() + self.dispute_row_count
            >= PAGE_ROW_COUNT
    }

    fn read_rows(self, state: &State, changes: &mut ChangePage) -> io::Result<()> {
        for report_id in self.report_ids {
            changes.records.extend(state.read_report(report_id)?);
        }
        for key in self.statistics_keys {
            (changes.statistics_rows).extend(state.read_value::<StatisticsRow>(&key)?);
        }
        changes.dispute_pages = self.dispute_pages;
        changes.has_token_changes = self.has_tokens;
        Ok(())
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
        let (state, mut keys) = (&current.state, ChangedKeys::default());
        for entry in entries {
            if let EntryPayload::Normal(command) = &entry.payload {
                for (index, operation) in command.operations.iter().enumerate() {
                    if !(state.ineffective_operations.lock()).contains(entry.log_id.index, index) {
                        keys.add_operation(state, operation)?;
                    }
                }
            }
            (changes.position, changes.has_more) =
                (LogPosition::new(0, entry.log_id), entry.log_id != applied);
            if keys.is_full() {
                break;
            }
        }
        keys.read_rows(state, &mut changes)?;
        Ok(changes)
    };
    Ok(replica.storage.disk.run(read_records).await?)
}
