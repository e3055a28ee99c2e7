//! Appends the audit entries of a backup to the log (journal/design/merging-backups.md).
//!
//! No entry of the log changes. The row `j`, 255, hash marks each restored one, also after it is pruned.

use std::io;

use nilhaven_api::{AuditEntry, AuditPosition, AuditQuery};
use serde::{Deserialize, Serialize};

use super::log::{AuditRecord, AuditRow, create_entry_key};
use crate::state::applied::State;
use crate::state::transaction::Transaction;
use crate::types::codec::encode;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RestoredAuditEntry {
    pub record: AuditRecord,
    unix_time_ms: Option<i64>,
    /// In the log of the backup.
    position: AuditPosition,
    /// In the log that first recorded the entry, which differs if that backup's log had restored it too.
    origin: AuditPosition,
}

impl RestoredAuditEntry {
    /// Returns `None` if the report tags are malformed.
    pub(crate) fn from_entry(entry: AuditEntry) -> Option<Self> {
        let tags = hex::decode(&entry.report_tags).ok()?;
        Some(Self {
            position: entry.get_position(),
            origin: entry.restored_from.unwrap_or(entry.get_position()),
            unix_time_ms: entry.time.map(|time| time.as_millisecond()),
            record: AuditRecord {
                node: entry.node,
                caller: entry.caller,
                action: entry.action,
                detail: entry.detail,
                reason: entry.reason,
                report_count: entry.report_count,
                report_tags: tags.as_chunks().0.to_vec(),
            },
        })
    }
}

fn create_marker_key(position: AuditPosition) -> Vec<u8> {
    [&b"j\xff"[..], &position.hash.0].concat()
}

impl Transaction<'_> {
    /// Repeating it changes nothing.
    pub(crate) fn restore_audit_entry(&mut self, entry: &RestoredAuditEntry) -> io::Result<()> {
        if self.has_audit_entry(entry.position)? {
            return Ok(());
        }
        if !self.has_audit_entry(entry.origin)? {
            self.append_audit_row(&entry.record, entry.unix_time_ms, Some(entry.origin))?;
        }
        let keys = [entry.position, entry.origin].map(create_marker_key);
        (self.pending_rows).extend(keys.map(|key| (key, Some(encode(&true)))));
        Ok(())
    }

    fn has_audit_entry(&self, position: AuditPosition) -> io::Result<bool> {
        let row: Option<AuditRow> = self.read_value(&create_entry_key(position.sequence))?;
        Ok(row.is_some_and(|row| row.hash == position.hash.0)
            || self.read_value(&create_marker_key(position))? == Some(true))
    }
}

impl State {
    /// Returns whether the log has the entry at `position`, has restored it, or may have pruned it.
    pub(crate) fn covers_audit_entry(&self, position: AuditPosition) -> io::Result<bool> {
        let query = AuditQuery {
            after: position.sequence.saturating_sub(1),
            limit: Some(1),
            ..AuditQuery::default()
        };
        let page = self.read_audit_page(&query, None)?;
        Ok(position.sequence <= page.pruned.sequence
            || page.entries.first().map(AuditEntry::get_position) == Some(position)
            || self.read_value(&create_marker_key(position))? == Some(true))
    }
}
