//! The audit log in a backup.

use std::{io::Write, pin::pin};

use futures::TryStreamExt;
use nilhaven_api::{AuditEntry, AuditPage, AuditPosition, AuditQuery, AuditRestore};
use nilhaven_client::{Client, ClientError};

use crate::{
    ImportError,
    backup_file::{BackupFile, Entry, LineKind, parse_entry},
    backup_writer::BackupWriter,
    restore::stream_lines,
};

async fn fetch_bounds(client: &Client) -> Result<AuditPage, ClientError> {
    let query = AuditQuery {
        after: u64::MAX,
        ..AuditQuery::default()
    };
    client.list_audit_entries(&query).await
}

pub(crate) async fn fetch_audit_head(client: &Client) -> Result<AuditPosition, ClientError> {
    Ok(fetch_bounds(client).await?.head)
}

/// Returns the page after `position`, or the first one if the member's log has another entry there.
pub(crate) async fn fetch_audit_page(
    client: &Client,
    position: AuditPosition,
) -> Result<AuditPage, ClientError> {
    let query = AuditQuery {
        after: position.sequence,
        ..AuditQuery::default()
    };
    let page = client.list_audit_entries(&query).await?;
    let is_other_log = match page.entries.first() {
        Some(next) => next.sequence == position.sequence + 1 && next.previous_hash != position.hash,
        None => page.head != position,
    };
    match is_other_log && position.sequence > page.pruned.sequence {
        true => client.list_audit_entries(&AuditQuery::default()).await,
        false => Ok(page),
    }
}

/// Writes the entries after `position`, up to `head`.
pub(crate) async fn write_audit_entries(
    client: &Client,
    writer: &mut BackupWriter<impl Write>,
    mut position: AuditPosition,
    head: AuditPosition,
) -> Result<(), ImportError> {
    loop {
        let page = fetch_audit_page(client, position).await?;
        position = (page.entries.last()).map_or(page.head, AuditEntry::get_position);
        for entry in page.entries {
            if entry.sequence <= head.sequence {
                writer.write_entry(&Entry::Audit(entry.into()))?;
            }
        }
        if page.next_after.is_none() || position.sequence >= head.sequence {
            return Ok(());
        }
    }
}

/// Adds the entries of `files` to the member's log, in order. Returns `false` if they are another member's.
pub(crate) async fn restore_audit_entries(
    client: &Client,
    files: impl Iterator<Item = &BackupFile>,
) -> Result<bool, ImportError> {
    let store = client.get_status().await?.node.store.unwrap_or_default();
    let mut pruned_sequence = None;
    for file in files {
        // What the same history has pruned stays pruned.
        let last_pruned_sequence = match pruned_sequence {
            _ if store.history_id.is_none() || store.history_id != file.header.history_id => 0,
            Some(sequence) => sequence,
            None => *pruned_sequence.insert(fetch_bounds(client).await?.pruned.sequence),
        };
        let mut batches = pin!(stream_lines(file, &[LineKind::Audit])?);
        while let Some(lines) = batches.try_next().await? {
            let mut restore = AuditRestore {
                owner: file.header.owner.clone().unwrap_or_default(),
                entries: Vec::new(),
            };
            for line in &lines {
                if let Entry::Audit(entry) = parse_entry(line)?
                    && entry.sequence > last_pruned_sequence
                {
                    restore.entries.push(*entry);
                }
            }
            if !restore.entries.is_empty()
                && !client.restore_audit_entries(&restore).await?.restored
            {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
