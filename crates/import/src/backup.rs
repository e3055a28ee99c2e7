//! Backups: all reports, retractions, disputes, statistics, audit entries and API tokens of a member, in a
//! versioned file with a checksum.
//!
//! A backup has identifiers, so it can be restored under any OPRF key. An encrypted one also has proofs
//! of their tokens, with which its own member needs no OPRF.

use std::{io::Write, path::Path, pin::pin};

use futures::TryStreamExt;
use nilhaven_api::AuditPosition;
use nilhaven_client::Client;
use serde::Serialize;

use crate::{
    AtomicFile, ImportError,
    backup_audit::{fetch_audit_head, write_audit_entries},
    backup_base::BaseBackup,
    backup_file::{BackupFile, Entry},
    backup_replacement::{Comparison, PreviousBackup},
    backup_statistics::{RowKey, write_statistics_lines},
    backup_tokens::TokenLine,
    backup_writer::{BackupWriter, create_header, list_entries},
    export::{compare_history, stream_pages},
    output::write_json_line,
    upload::BULK_POLICY,
};

/// Whether a new backup is encrypted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupEncryption {
    /// Under the member's current storage key.
    StorageKey,
    /// The file is JSON Lines with readable identifiers.
    Plaintext,
}

/// How a backup is written.
#[derive(Clone, Copy, Debug)]
pub struct BackupOptions<'a> {
    /// Whether it is encrypted.
    pub encryption: BackupEncryption,
    /// A full backup. The new one is then *differential*: it has only what differs from that.
    pub base: Option<&'a Path>,
}

impl From<BackupEncryption> for BackupOptions<'_> {
    fn from(encryption: BackupEncryption) -> Self {
        Self {
            encryption,
            base: None,
        }
    }
}

/// The contents of a backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct BackupSummary {
    /// Live and expired reports.
    pub reports: u64,
    /// Retracted report IDs.
    pub retractions: u64,
}

/// How a file continues the directory of [`crate::follow_backup`].
pub(crate) struct Continuation {
    /// The file has every change up to it.
    pub position: String,
    pub previous_id: Option<String>,
    /// The earlier files have the audit log up to it.
    pub audit_head: AuditPosition,
}

/// Writes a backup to `path`, which is replaced only when the backup is complete, the member has
/// everything in the previous one, and no other run has replaced that meanwhile. It contains every
/// change that was acknowledged before the call.
pub async fn create_backup(
    client: &Client,
    path: &Path,
    options: impl Into<BackupOptions<'_>>,
    on_progress: impl FnMut(u64),
) -> Result<BackupSummary, ImportError> {
    let mut file = AtomicFile::create(path)?;
    let previous = PreviousBackup::open_destination(client, path).await?;
    let options = options.into();
    if options.base.is_some() && previous.as_ref().is_some_and(PreviousBackup::is_full) {
        return Err(ImportError::DestinationIsFull(path.to_owned()));
    }
    let summary = write_entries(client, &mut file, options, previous, None, on_progress).await?;
    file.commit_if_unchanged()?;
    Ok(summary)
}

/// Like [`create_backup`], for a stream. An incomplete backup lacks its checksum.
pub async fn write_backup(
    client: &Client,
    output: &mut impl Write,
    options: impl Into<BackupOptions<'_>>,
    on_progress: impl FnMut(u64),
) -> Result<BackupSummary, ImportError> {
    let summary = write_entries(client, output, options.into(), None, None, on_progress).await?;
    output.flush().map_err(ImportError::Write)?;
    Ok(summary)
}

pub(crate) async fn write_entries(
    client: &Client,
    output: &mut impl Write,
    BackupOptions { encryption, base }: BackupOptions<'_>,
    previous: Option<PreviousBackup>,
    continuation: Option<Continuation>,
    mut on_progress: impl FnMut(u64),
) -> Result<BackupSummary, ImportError> {
    let replaced_ids = previous.as_ref().map(PreviousBackup::list_full_ids);
    let (mut earlier_backups, mut base_backup) = (Vec::from_iter(previous), None);
    let mut base_file = None;
    if let Some(path) = base {
        let file = BackupFile::open(client, path, None).await?;
        base_backup = Some(BaseBackup::open(&file)?);
        base_file = Some(file);
    }
    let mut pages = pin!(stream_pages(client, true).await?);
    let token_line = TokenLine::fetch(client).await?;
    if let Some(file) = base_file {
        // A file without an owner is of an earlier release. If it is encrypted, the member's key has opened it.
        let is_own = (file.header.owner.as_ref()).map_or(file.header.key_id.is_some(), |owner| {
            *owner == token_line.api_tokens.owner
        });
        // A differential backup cannot express that the member has lost a part of its base. A followed
        // directory keeps what any history had, so only another member's must be refused.
        let comparison = match continuation {
            Some(_) => (!is_own).then_some(Comparison::ReportIds),
            None => Some(Comparison::Everything),
        };
        if let Some(comparison) = comparison {
            earlier_backups.push(PreviousBackup::open(file, comparison)?);
        }
    }
    let (mut header, key) = create_header(client, encryption).await?;
    let audit_head = fetch_audit_head(client).await?;
    let mut audit_start = base_backup.as_ref().and_then(|base| base.audit_head);
    header.owner = Some(token_line.api_tokens.owner.clone());
    header.base_id = base_backup.as_ref().map(|base| base.id.clone());
    header.audit_head = Some(audit_head);
    header.replaced_ids = replaced_ids.unwrap_or_default();
    if let Some(continuation) = continuation {
        audit_start = Some(continuation.audit_head);
        (header.position, header.previous_id) =
            (Some(continuation.position), continuation.previous_id);
    }
    let mut history_id = header.history_id.clone();
    for earlier in &mut earlier_backups {
        earlier.set_member_history(history_id.as_deref());
    }
    let saved_tokens = Some(&token_line).filter(|line| line.has_named_tokens());
    let mut writer = BackupWriter::start(output, header, key.as_ref(), saved_tokens)?;
    let (mut summary, mut lines) = (BackupSummary::default(), Vec::new());
    while let Some(page) = pages.try_next().await? {
        (earlier_backups.iter_mut()).try_for_each(|earlier| earlier.check_page(&page))?;
        let base_lines = (base_backup.as_mut())
            .map(|base| base.take_lines(page.next_after.as_deref()))
            .transpose()?
            .unwrap_or_default();
        for entry in list_entries(page, encryption) {
            let start = lines.len();
            write_json_line(&mut lines, &entry)?;
            match entry {
                _ if base_lines.contains(&lines[start..]) => lines.truncate(start),
                Entry::Report(_) => summary.reports += 1,
                _ => summary.retractions += 1,
            }
        }
        writer.write_lines(&lines)?;
        lines.clear();
        on_progress(summary.reports + summary.retractions);
    }
    let client = &client.with_report_policy(BULK_POLICY);
    write_disputes(client, &mut writer).await?;
    write_statistics(client, &mut writer, &mut earlier_backups, base_backup).await?;
    write_audit_entries(
        client,
        &mut writer,
        audit_start.unwrap_or_default(),
        audit_head,
    )
    .await?;
    for earlier in &earlier_backups {
        earlier.check_other_entries(client, &token_line).await?;
    }
    compare_history(client, &mut history_id).await?;
    writer.finish()?;
    Ok(summary)
}

async fn write_disputes(
    client: &Client,
    writer: &mut BackupWriter<impl Write>,
) -> Result<(), ImportError> {
    let mut page = client.back_up_disputes("").await?;
    while let Some((disputes, after)) = page.disputes.zip(page.next_after) {
        writer.write_entry(&Entry::Disputes(disputes))?;
        page = client.back_up_disputes(&after).await?;
    }
    Ok(())
}

/// Writes the rows that `base` lacks.
async fn write_statistics(
    client: &Client,
    writer: &mut BackupWriter<impl Write>,
    earlier_backups: &mut [PreviousBackup],
    mut base: Option<BaseBackup>,
) -> Result<(), ImportError> {
    let mut next_after = Some(String::new());
    while let Some(after) = next_after {
        let page = client.back_up_statistics(&after).await?;
        let mut rows = page.rows;
        next_after = page.next_after;
        let last_key = next_after.as_ref().and(rows.last()).map(RowKey::from_row);
        for earlier in earlier_backups.iter_mut() {
            earlier.check_statistics(&rows, last_key)?;
        }
        if let Some(base) = &mut base {
            let base_rows = base.statistics.take_rows(last_key)?;
            rows.retain(|row| base_rows.get(&RowKey::from_row(row)) != Some(row));
        }
        write_statistics_lines(writer, &rows)?;
    }
    Ok(())
}
