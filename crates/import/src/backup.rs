//! Backups: all reports, retractions, disputes, statistics and API tokens of a member, in a versioned file with a checksum.
//!
//! A backup has identifiers, so it can be restored under any OPRF key. An encrypted one also has proofs
//! of their tokens, with which its own member needs no OPRF.

use std::{io::Write, path::Path, pin::pin};

use futures::{StreamExt, TryStreamExt};
use nilhaven_api::{
    FieldError, HistoryState, LossAcceptanceRequest, ReportOutcome, ReportRequest,
    RetractionRestore, Rules, ServiceLevel, StatisticsRestore, TokenRestoreReceipt, ValidReport,
    check_identifier_count, limits::MAX_REPORT_IDENTIFIERS, normalize_identifiers,
    validate_report_id,
};
use nilhaven_client::Client;
use nilhaven_crypto::storage::StorageKeys;
use serde::Serialize;

use crate::{
    AtomicFile, ImportError, OutcomeCounts,
    backup_base::BaseBackup,
    backup_file::{BackupFile, BackupReader, Entry, Line, create_damage_error},
    backup_follow::open_followed_backups,
    backup_levels::restore_service_levels,
    backup_replacement::PreviousBackup,
    backup_tokens::TokenLine,
    backup_writer::{BackupWriter, create_header, fetch_dispute_lines, list_entries},
    export::stream_pages,
    output::write_json_line,
    restore_budget::check_import_budget,
    upload::{Uploader, stream_batches},
};

/// A device has up to three forms, besides a spelling that only release 0.4.0 accepted.
const MAX_EXPORTED_IDENTIFIERS: usize = 4 * MAX_REPORT_IDENTIFIERS;
const SUMMARY_CONFLICT_COUNT: usize = 10;
const MAX_RESTORE_ATTEMPTS: usize = 3;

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

/// The files of a restore.
#[derive(Clone, Copy, Debug)]
pub struct BackupSource<'a> {
    /// The backup, or the directory of [`crate::follow_backup`].
    pub path: &'a Path,
    /// The full backup against which that was written, if it is differential.
    pub base: Option<&'a Path>,
}

impl<'a, P: AsRef<Path> + ?Sized> From<&'a P> for BackupSource<'a> {
    fn from(path: &'a P) -> Self {
        Self {
            path: path.as_ref(),
            base: None,
        }
    }
}

impl BackupSource<'_> {
    /// Returns the files in the order of their restore, which ends with the newest.
    async fn open_files(
        self,
        client: &Client,
        keys: Option<&StorageKeys>,
    ) -> Result<Vec<BackupFile>, ImportError> {
        if self.path.is_dir() && self.base.is_none() {
            return open_followed_backups(client, self.path, keys).await;
        }
        let file = BackupFile::open(client, self.path, keys).await?;
        let Some(base_path) = self.base else {
            return file
                .base_id
                .is_none()
                .then(|| vec![file])
                .ok_or(ImportError::BaseMissing);
        };
        let base = BackupFile::open(client, base_path, keys).await?;
        if file.base_id.as_ref() != Some(&base.id) {
            return Err(ImportError::WrongBase(base.path));
        }
        Ok(vec![base, file])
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

/// The result of a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RestoreSummary {
    /// The outcomes of the backup's reports.
    #[serde(flatten)]
    pub reports: OutcomeCounts,
    /// Retractions that were applied.
    pub retractions: u64,
    /// The first few IDs with the outcome `conflict`.
    pub first_conflicts: Vec<String>,
    /// Whether the store was behind, and has started a new history from the restored reports.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub new_history: bool,
    /// Whether the backup has disputes that the member cannot decrypt, such as another member's.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub disputes_skipped: bool,
    /// The outcome of the backup's API tokens, if it has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokens: Option<TokenRestoreReceipt>,
}

/// Writes a backup to `path`, which is replaced only when the backup is complete and has
/// every report ID of the previous one. It contains every change that was acknowledged before the call.
pub async fn create_backup(
    client: &Client,
    path: &Path,
    options: impl Into<BackupOptions<'_>>,
    on_progress: impl FnMut(u64),
) -> Result<BackupSummary, ImportError> {
    let mut file = AtomicFile::create(path)?;
    let previous = PreviousBackup::open(client, path).await?;
    let options = options.into();
    if options.base.is_some() && previous.as_ref().is_some_and(|previous| previous.is_full) {
        return Err(ImportError::DestinationIsFull(path.to_owned()));
    }
    let summary = write_entries(client, &mut file, options, previous, None, on_progress).await?;
    file.commit()?;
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
    position: Option<String>,
    mut on_progress: impl FnMut(u64),
) -> Result<BackupSummary, ImportError> {
    let (mut earlier_backups, mut base_backup) = (Vec::from_iter(previous), None);
    if let Some(path) = base {
        base_backup = Some(BaseBackup::open(client, path).await?);
        // A differential backup cannot express that the member has lost an ID of its base.
        earlier_backups.extend(PreviousBackup::open(client, path).await?);
    }
    let has_token_proofs = encryption == BackupEncryption::StorageKey;
    let mut pages = pin!(stream_pages(client, has_token_proofs).await?);
    let token_line = Some(TokenLine::fetch(client).await?).filter(TokenLine::has_named_tokens);
    let (mut header, key) = create_header(client, encryption).await?;
    (header.base_id, header.position) =
        (base_backup.as_ref().map(|base| base.id.clone()), position);
    let mut writer = BackupWriter::start(output, header, key.as_ref(), token_line.as_ref())?;
    let (mut summary, mut lines) = (BackupSummary::default(), Vec::new());
    while let Some(page) = pages.try_next().await? {
        (earlier_backups.iter_mut()).try_for_each(|earlier| earlier.check_page(&page))?;
        let base_lines = (base_backup.as_mut())
            .map(|base| base.take_lines(page.next_after.as_deref()))
            .transpose()?
            .unwrap_or_default();
        for entry in list_entries(page) {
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
    writer.write_lines(&fetch_dispute_lines(client).await?)?;
    let mut next_after = Some(String::new());
    while let Some(after) = next_after {
        let page = client.back_up_statistics(&after).await?;
        next_after = page.next_after;
        if !page.rows.is_empty() {
            let restore = StatisticsRestore { rows: page.rows };
            write_json_line(&mut lines, &Entry::Statistics(restore))?;
            writer.write_lines(&lines)?;
            lines.clear();
        }
    }
    writer.finish()?;
    Ok(summary)
}

/// Verifies the checksums of `source`, then adds its reports, retractions and API tokens
/// to the member. Reports that the member already has or has retracted are unchanged, so an interrupted
/// restore can be repeated. It starts over if the store may have been replaced meanwhile, and accepts
/// only a loss that preceded the call. `on_progress` gets the completed and the total number of entries.
///
/// `keys` are those of the member that wrote the backup, if that is another one.
pub async fn restore_backup(
    client: &Client,
    source: impl Into<BackupSource<'_>>,
    keys: Option<&StorageKeys>,
    concurrency: usize,
    mut on_progress: impl FnMut(u64, u64),
) -> Result<RestoreSummary, ImportError> {
    let mut uploader = Uploader::connect(client, true).await?;
    let mut store = uploader.identify_store().await?;
    let files = source.into().open_files(&uploader.client, keys).await?;
    let (mut entry_count, mut disputes, mut token_line) = (0, Vec::new(), None);
    let mut statistics_file = None;
    for file in &files {
        // A file has all tokens or none, and likewise the disputes and the statistics.
        let reader = verify_backup(file, &mut entry_count)?;
        token_line = reader.token_line.or(token_line);
        if !reader.disputes.is_empty() {
            disputes = reader.disputes;
        }
        if reader.has_statistics {
            statistics_file = Some(file);
        }
        uploader.select_token_proofs(file.token_proof_key.as_deref());
        if let Some(remaining_count) = uploader.remaining_identifiers
            && !uploader.uses_token_proofs
        {
            check_import_budget(file, remaining_count)?;
        }
    }
    for _ in 0..MAX_RESTORE_ATTEMPTS {
        if let Some(token_line) = &token_line {
            token_line.restore_named_tokens(&uploader.client).await?;
        }
        let (mut summary, mut completed_count) = (RestoreSummary::default(), 0);
        for file in &files {
            uploader.select_token_proofs(file.token_proof_key.as_deref());
            let on_entries = |count| {
                completed_count += count;
                on_progress(completed_count, entry_count);
            };
            let reader = BackupReader::open(file)?;
            restore_entries(&uploader, reader, concurrency, &mut summary, on_entries).await?;
        }
        for disputes in &disputes {
            summary.disputes_skipped |= !uploader.client.restore_disputes(disputes).await?.restored;
        }
        if let Some(file) = statistics_file {
            restore_statistics(&uploader.client, file, concurrency).await?;
        }
        let mut later = uploader.identify_store().await?;
        if later.is_behind && !store.is_behind {
            break;
        }
        let mut is_complete = !store.is_replaced_by(&later) && store.is_behind == later.is_behind;
        if is_complete && store.is_behind {
            let result = accept_loss(&uploader.client, Some(store.id.clone())).await;
            // The advised `accept-loss` does not read the backup, and so would leave `config` valid.
            if let (Err(_), Some(token_line)) = (&result, &token_line) {
                (token_line.restore_all_tokens(client).await)
                    .map_err(ImportError::RestoreUnfinished)?;
            }
            summary.new_history = result?;
            is_complete = summary.new_history;
            if !is_complete {
                later = uploader.identify_store().await?;
            }
        }
        if !is_complete {
            store = later;
            continue;
        }
        // This is the last request, because it can revoke the token of `client`.
        if let Some(token_line) = &token_line {
            let receipt = (token_line.restore_all_tokens(client).await)
                .map_err(ImportError::RestoreUnfinished)?;
            summary.tokens = Some(receipt);
        } else if summary.new_history {
            summary.tokens = (TokenLine::restore_config_revocation(client).await)
                .map_err(ImportError::RestoreUnfinished)?;
        }
        return Ok(summary);
    }
    Err(ImportError::StoreReplaced)
}

/// Returns whether the store with `generation_id` has started a new history. It waits for as long as
/// a scoring service makes progress with the restored reports.
async fn accept_loss(client: &Client, generation_id: Option<String>) -> Result<bool, ImportError> {
    let (acceptance, mut applied_index) = (LossAcceptanceRequest { generation_id }, 0);
    loop {
        let error = match client.accept_loss_of(&acceptance).await {
            Ok(receipt) => return Ok(receipt.new_history),
            Err(error) => error,
        };
        let store = client.get_status().await?.node.store.unwrap_or_default();
        if !(error.is_transient() && is_sweep_advancing(&store, applied_index)) {
            let option = (acceptance.generation_id).map(|id| format!(" --generation-id {id}"));
            return Err(ImportError::LossNotAccepted {
                option: option.unwrap_or_default(),
                error,
            });
        }
        applied_index = store.applied_index;
    }
}

/// A `scoring_error` says nothing of that, since a sweep passes the identifiers that the service refuses.
fn is_sweep_advancing(store: &nilhaven_api::StoreState, earlier_index: u64) -> bool {
    store.history == Some(HistoryState::Behind) && store.applied_index > earlier_index
}

/// Uploads the reports and retractions of `reader`, and adds them to `summary`. `on_progress` gets the size of each completed batch.
async fn restore_entries(
    uploader: &Uploader,
    mut reader: BackupReader,
    concurrency: usize,
    summary: &mut RestoreSummary,
    mut on_progress: impl FnMut(u64),
) -> Result<(), ImportError> {
    let results = stream_batches(move || reader.read_batch())
        .map(|lines| async { restore_batch(uploader, lines?).await })
        .buffer_unordered(concurrency.max(1));
    let mut results = pin!(results);
    while let Some((outcomes, retraction_count)) = results.try_next().await? {
        on_progress(outcomes.len() as u64 + retraction_count);
        summary.retractions += retraction_count;
        for (report_id, outcome) in outcomes {
            summary.reports.add_outcome(outcome);
            if outcome == ReportOutcome::Conflict
                && summary.first_conflicts.len() < SUMMARY_CONFLICT_COUNT
            {
                summary.first_conflicts.push(report_id);
            }
        }
    }
    Ok(())
}

async fn restore_statistics(
    client: &Client,
    file: &BackupFile,
    concurrency: usize,
) -> Result<(), ImportError> {
    let mut reader = BackupReader::open(file)?;
    stream_batches(move || reader.read_statistics())
        .try_for_each_concurrent(concurrency.max(1), async |restore| {
            Ok(client.restore_statistics(&restore).await?)
        })
        .await
}

/// Adds the reports and retractions of `file` to `entry_count`, and returns its finished reader.
fn verify_backup(file: &BackupFile, entry_count: &mut u64) -> Result<BackupReader, ImportError> {
    let mut reader = BackupReader::open(file)?;
    while let Some(lines) = reader.read_batch()? {
        *entry_count += lines.len() as u64;
    }
    Ok(reader)
}

/// Returns the outcome of each report, and the number of retractions.
async fn restore_batch(
    uploader: &Uploader,
    lines: Vec<Line>,
) -> Result<(Vec<(String, ReportOutcome)>, u64), ImportError> {
    let parsing = tokio::task::spawn_blocking(move || parse_entries(&lines));
    let Entries {
        reports,
        token_proofs,
        retracted_ids,
        levels,
    } = parsing.await.expect("the parser panicked")?;
    let retraction_count = retracted_ids.len() as u64;
    if retraction_count > 0 {
        let restore = RetractionRestore {
            report_ids: retracted_ids,
        };
        uploader.client.restore_retractions(&restore).await?;
    }
    let report_ids: Vec<_> = reports
        .iter()
        .map(|report| report.report_id.clone())
        .collect();
    let outcomes = uploader.upload_reports(reports, token_proofs).await?;
    restore_service_levels(&uploader.client, &levels).await?;
    Ok((
        report_ids.into_iter().zip(outcomes).collect(),
        retraction_count,
    ))
}

#[derive(Default)]
pub(crate) struct Entries {
    pub reports: Vec<ValidReport>,
    /// One for each report.
    token_proofs: Vec<String>,
    retracted_ids: Vec<String>,
    levels: Vec<ServiceLevel>,
}

pub(crate) fn parse_entries(lines: &[Line]) -> Result<Entries, ImportError> {
    let mut entries = Entries::default();
    for (line, bytes) in lines {
        let result = match serde_json::from_slice(bytes) {
            Ok(Entry::Report(entry)) => {
                entries.levels.extend(entry.list_service_levels());
                entries.token_proofs.push(entry.token_proof);
                validate_report(&entry.report).map(|report| entries.reports.push(report))
            }
            Ok(Entry::Retracted(id)) => {
                validate_report_id(&id).map(|()| entries.retracted_ids.push(id))
            }
            _ => {
                return Err(create_damage_error(
                    *line,
                    "expected a report or a retraction",
                ));
            }
        };
        result.map_err(|error| create_damage_error(*line, &error.to_string()))?;
    }
    Ok(entries)
}

/// After a rollback, release 0.4.0 exports the added forms of a device as if they were reported.
fn validate_report(report: &ReportRequest) -> Result<ValidReport, FieldError> {
    if report.identifiers.len() <= MAX_REPORT_IDENTIFIERS {
        return report.validate_under(Rules::Stored);
    }
    let mut identifiers =
        normalize_identifiers(&report.identifiers, MAX_EXPORTED_IDENTIFIERS, Rules::Stored)?;
    if identifiers.len() > MAX_REPORT_IDENTIFIERS {
        for identifier in std::mem::take(&mut identifiers) {
            if !identifiers.contains(&identifier) {
                identifiers.push(identifier);
            }
        }
    }
    check_identifier_count(identifiers.len(), MAX_REPORT_IDENTIFIERS)?;
    report.validate_with(identifiers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forms_that_release_0_4_0_exports_do_not_count_against_the_identifier_limit() {
        let parse_report = |device_count| {
            let forms = (0..device_count).flat_map(|index| {
                let udid = format!("00008030-001A2B3C4D5E{index:04}");
                [udid.to_lowercase(), udid.replace('-', ""), udid]
            });
            let devices = forms.map(|value| serde_json::json!({"type": "device", "value": value}));
            let line = serde_json::json!({"report": {
                "report_id": "case",
                "identifiers": Vec::from_iter(devices),
                "category": "mule_account",
                "confirmed_at": "2026-01-01T00:00:00Z",
            }});
            let result = parse_entries(&[(2, line.to_string().into_bytes())]);
            result
                .ok()
                .map(|entries| entries.reports[0].identifiers.len())
        };
        assert_eq!([22, 64, 65].map(parse_report), [Some(22), Some(64), None]);
    }

    #[test]
    fn a_refused_identifier_does_not_end_the_wait_for_an_advancing_sweep() {
        let store = nilhaven_api::StoreState {
            history: Some(HistoryState::Behind),
            scoring_error: Some("the scoring service refuses an identifier".to_owned()),
            applied_index: 8,
            ..Default::default()
        };
        assert!(is_sweep_advancing(&store, 7));
        assert!(!is_sweep_advancing(&store, 8));
    }
}
