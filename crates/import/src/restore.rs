//! Restores the files of a backup (journal/design/merging-backups.md).
//!
//! A store that is current counts each write until a report changes, and then nothing until it has all reports and disputes.
//! The order of the writes ensures that no identifier is ever flagged that the complete restore leaves
//! unflagged, even if the operator abandons it.

use std::{
    path::Path,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use futures::{Stream, StreamExt, TryStreamExt};
use nilhaven_api::{
    EncryptedDisputes, HistoryState, LossAcceptanceRequest, ReportOutcome, RestoreCompletion,
    RetractionRestore, RetractionRestoreReceipt, StoreState, TokenRestoreReceipt,
};
use nilhaven_client::Client;
use nilhaven_crypto::storage::StorageKeys;
use serde::Serialize;

use crate::{
    ImportError, OutcomeCounts,
    backup_audit::restore_audit_entries,
    backup_encryption::try_each_node,
    backup_file::{BackupFile, BackupReader, Entry, Line, LineKind, parse_entry},
    backup_follow::open_followed_backups,
    backup_levels::restore_service_levels,
    restore_budget::check_import_budget,
    restore_entries::{Entries, parse_entries},
    restore_plan::RestorePlan,
    restore_revisions::{RevisionSelection, Selection},
    store_identity::StoreIdentity,
    upload::{Uploader, stream_batches},
};

const MAX_RESTORE_ATTEMPTS: usize = 3;

/// The files of a restore.
#[derive(Clone, Copy, Debug)]
pub struct BackupSource<'a> {
    /// The backup, or the directory of [`crate::follow_backup`].
    pub path: &'a Path,
    /// The full backup against which that was written, if it is differential.
    pub base: Option<&'a Path>,
    /// Whether the disputes are left out. No other member or consortium can restore them.
    pub omits_disputes: bool,
}

impl<'a, P: AsRef<Path> + ?Sized> From<&'a P> for BackupSource<'a> {
    fn from(path: &'a P) -> Self {
        Self {
            path: path.as_ref(),
            base: None,
            omits_disputes: false,
        }
    }
}

impl BackupSource<'_> {
    fn is_followed(self) -> bool {
        self.path.is_dir() && self.base.is_none()
    }

    /// Returns the full backup, and then the others from the oldest.
    async fn open_files(
        self,
        client: &Client,
        keys: Option<&StorageKeys>,
    ) -> Result<Vec<BackupFile>, ImportError> {
        if self.is_followed() {
            return open_followed_backups(client, self.path, keys).await;
        }
        let file = BackupFile::open(client, self.path, keys).await?;
        let Some(base_path) = self.base else {
            return (file.header.base_id)
                .is_none()
                .then(|| vec![file])
                .ok_or(ImportError::BaseMissing);
        };
        let base = BackupFile::open(client, base_path, keys).await?;
        // A full backup has everything of those that it has replaced.
        let is_base = |id: &String| *id == base.id || base.header.replaced_ids.contains(id);
        if !file.header.base_id.as_ref().is_some_and(is_base) {
            return Err(ImportError::WrongBase(base.path));
        }
        Ok(vec![base, file])
    }
}

/// The result of a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RestoreSummary {
    /// The outcomes of the backup's reports.
    #[serde(flatten)]
    pub reports: OutcomeCounts,
    /// Retractions that were applied.
    pub retractions: u64,
    /// Outcomes of which the member has the same revision with other content, which it keeps.
    pub outcome_conflicts: u64,
    /// The IDs with the outcome `conflict`.
    pub first_conflicts: Vec<String>,
    /// Whether the store was behind, and has started a new history from the restored reports.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub new_history: bool,
    /// The number of running or interrupted restores of other backups. Verdicts omit the member until they end.
    pub other_unfinished_restores: u64,
    /// Whether the backup has disputes, and [`BackupSource::omits_disputes`] is set.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub disputes_skipped: bool,
    /// Whether the backup has the audit log of another member or consortium, which is not restored.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub audit_log_skipped: bool,
    /// The outcome of the backup's API tokens, if it has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokens: Option<TokenRestoreReceipt>,
}

/// Verifies the checksums of `source`, then adds its contents to the member. Reports that the member
/// already has or has retracted are unchanged, so an interrupted restore can be repeated. It starts
/// over if the store may have been replaced meanwhile, and accepts only a loss that preceded the call.
/// `on_progress` gets the completed and the total number of reports and retractions.
///
/// `keys` are those of the member that wrote the backup, if that is another one.
pub async fn restore_backup(
    client: &Client,
    source: impl Into<BackupSource<'_>>,
    keys: Option<&StorageKeys>,
    concurrency: usize,
    mut on_progress: impl FnMut(u64, u64),
) -> Result<RestoreSummary, ImportError> {
    let (source, mut uploader) = (source.into(), Uploader::connect(client, true).await?);
    let mut store = uploader.identify_store().await?;
    let plan = RestorePlan::create(source.open_files(&uploader.client, keys).await?)?;
    let backups = plan.list_backup_versions(source.is_followed());
    uploader.partial = backups.last().cloned();
    let completion = RestoreCompletion { backups };
    check_import_budget(&uploader, &plan)?;
    let attempt = RestoreAttempt {
        uploader: &uploader,
        plan: &plan,
        completion: &completion,
        concurrency: concurrency.max(1),
        omits_disputes: source.omits_disputes,
    };
    for _ in 0..MAX_RESTORE_ATTEMPTS {
        let mut completed_count = 0;
        let on_entries = |count| {
            completed_count += count;
            on_progress(completed_count, plan.entry_count);
        };
        // A store that is behind takes no save, so it must not wait for a long audit log. But the
        // tokens come last, and a revoked `config` must not be valid in the new history for that long.
        let defers_audit_log = store.is_behind
            && plan.list_files_with(LineKind::Audit).next().is_some()
            && match &plan.token_line {
                Some(token_line) => !token_line.may_revoke_config(client).await,
                None => true,
            };
        let mut summary = (attempt.write_contents(&store, defers_audit_log, on_entries)).await?;
        let mut later = uploader.identify_store().await?;
        if later.is_behind && !store.is_behind {
            break;
        }
        let mut is_complete = !store.is_replaced_by(&later) && store.is_behind == later.is_behind;
        if is_complete {
            let receipt = uploader.client.finish_restore(&completion).await?;
            summary.other_unfinished_restores = receipt.unfinished_count;
        }
        if is_complete && store.is_behind {
            let result = accept_loss(&uploader.client, Some(store.id.clone())).await;
            // The advised `accept-loss` does not read the backup, and so would omit the audit log and leave `config` valid.
            if defers_audit_log && !matches!(result, Ok(false)) {
                let audit_result = attempt.restore_audit_log().await;
                summary.audit_log_skipped =
                    !audit_result.map_err(|error| ImportError::AuditLogUnfinished(error.into()))?;
                if result.is_ok() && uploader.identify_store().await?.is_behind {
                    break;
                }
            }
            if let (Err(_), Some(token_line)) = (&result, &plan.token_line) {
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
        if let Some(token_line) = &plan.token_line {
            let receipt = (token_line.restore_all_tokens(client).await)
                .map_err(ImportError::RestoreUnfinished)?;
            summary.tokens = Some(receipt);
        }
        return Ok(summary);
    }
    Err(ImportError::StoreReplaced)
}

/// Returns whether the store with `generation_id` has started a new history. It waits for as long as
/// a scoring service makes progress with the restored reports.
async fn accept_loss(client: &Client, generation_id: Option<String>) -> Result<bool, ImportError> {
    let (acceptance, mut earlier) = (LossAcceptanceRequest { generation_id }, None);
    loop {
        let error = match client.accept_loss_of(&acceptance).await {
            Ok(receipt) => return Ok(receipt.new_history),
            Err(error) => error,
        };
        let store = client.get_status().await?.node.store.unwrap_or_default();
        if !(error.is_transient() && is_sweep_advancing(&store, earlier.as_ref())) {
            let has_started = store.history == Some(HistoryState::Current)
                && store.generation_id == acceptance.generation_id;
            let option = (acceptance.generation_id).map(|id| format!(" --generation-id {id}"));
            let option = option.unwrap_or_default();
            return Err(match has_started {
                true => ImportError::HistoryUnconfirmed { option, error },
                false => ImportError::LossNotAccepted { option, error },
            });
        }
        earlier = Some(store);
    }
}

/// A `scoring_error` says nothing of that, since a sweep passes the identifiers that the service refuses.
/// Neither does `applied_index`, which each retry raises.
fn is_sweep_advancing(store: &StoreState, earlier: Option<&StoreState>) -> bool {
    let get_progress = |store: &StoreState| {
        let position = store.sweep_position.clone();
        (
            position,
            store.unscored_count,
            store.failing_count,
            store.rescored_index,
        )
    };
    store.history == Some(HistoryState::Behind)
        && earlier.is_none_or(|earlier| get_progress(earlier) != get_progress(store))
}

/// Returns the batches of the lines of `file` that have one of `kinds`.
pub(crate) fn stream_lines(
    file: &BackupFile,
    kinds: &'static [LineKind],
) -> Result<impl Stream<Item = Result<Vec<Line>, ImportError>> + use<>, ImportError> {
    let mut reader = BackupReader::open(file)?;
    Ok(stream_batches(move || reader.read_batch(kinds)))
}

struct RestoreAttempt<'a> {
    uploader: &'a Uploader,
    plan: &'a RestorePlan,
    completion: &'a RestoreCompletion,
    concurrency: usize,
    omits_disputes: bool,
}

impl RestoreAttempt<'_> {
    /// `on_progress` gets the size of each completed batch of reports and retractions.
    async fn write_contents(
        &self,
        store: &StoreIdentity,
        omits_audit_log: bool,
        on_progress: impl FnMut(u64),
    ) -> Result<RestoreSummary, ImportError> {
        let client = &self.uploader.client;
        if let Some(token_line) = &self.plan.token_line {
            token_line.restore_named_tokens(client).await?;
        }
        // A suspension must precede its report.
        self.restore_disputes().await?;
        let restore_audit_log = async { Ok(omits_audit_log || self.restore_audit_log().await?) };
        let restore_levels = async {
            let summary = self.restore_reports(on_progress).await?;
            // Release 0.6.0 wrote a suspension into its report, which the dispute now corrects.
            self.restore_disputes().await?;
            // The audit log and the statistics change no level, and can take much longer.
            if !store.is_behind && !store.is_replaced_by(&self.uploader.identify_store().await?) {
                client.finish_restore(self.completion).await?;
            }
            Ok::<_, ImportError>(summary)
        };
        let (mut summary, is_own_audit_log) =
            futures::try_join!(restore_levels, restore_audit_log)?;
        summary.outcome_conflicts = self.restore_statistics().await?;
        summary.audit_log_skipped = !is_own_audit_log;
        summary.disputes_skipped =
            self.omits_disputes && (self.plan.list_files_with(LineKind::Disputes).next()).is_some();
        Ok(summary)
    }

    /// Returns `false` if the log is another member's.
    async fn restore_audit_log(&self) -> Result<bool, ImportError> {
        let files = self.plan.list_files_with(LineKind::Audit);
        restore_audit_entries(&self.uploader.client, files).await
    }

    async fn restore_reports(
        &self,
        mut on_progress: impl FnMut(u64),
    ) -> Result<RestoreSummary, ImportError> {
        let mut summary = RestoreSummary::default();
        for (file, kinds) in self.plan.list_report_passes() {
            let results = stream_lines(file, kinds)?
                .map(|lines| async {
                    let lines = lines?;
                    let line_count = lines.len() as u64;
                    Ok::<_, ImportError>((self.restore_batch(file, lines).await?, line_count))
                })
                .buffer_unordered(self.concurrency);
            let mut results = pin!(results);
            while let Some(((outcomes, retraction_count), line_count)) = results.try_next().await? {
                on_progress(line_count);
                summary.retractions += retraction_count;
                for (report_id, outcome) in outcomes {
                    summary.reports.add_outcome(outcome);
                    if outcome == ReportOutcome::Conflict {
                        summary.first_conflicts.push(report_id);
                    }
                }
            }
        }
        Ok(summary)
    }

    /// Returns the outcome of each report, and the number of retractions.
    async fn restore_batch(
        &self,
        file: &BackupFile,
        lines: Vec<Line>,
    ) -> Result<(Vec<(String, ReportOutcome)>, u64), ImportError> {
        let uploader = self.uploader;
        let revisions: Arc<RevisionSelection> = self.plan.revisions.clone();
        let uses_proofs = uploader.accepts_proofs_of(file.header.token_proof_key.as_deref());
        let version = file.header.version;
        let parse_lines = move || parse_entries(&lines, version, &revisions, uses_proofs);
        let Entries {
            reports,
            token_proofs,
            retracted_ids,
            omitted,
            purges,
            levels,
        } = (tokio::task::spawn_blocking(parse_lines).await).expect("the parser panicked")?;
        let mut receipt = RetractionRestoreReceipt::default();
        if !retracted_ids.is_empty() || !purges.is_empty() {
            let restore = RetractionRestore {
                report_ids: retracted_ids,
                purges,
            };
            receipt = uploader.client.restore_retractions(&restore).await?;
        }
        let report_ids = Vec::from_iter(reports.iter().map(|report| report.report_id.clone()));
        let outcomes = uploader.upload_reports(reports, token_proofs).await?;
        restore_service_levels(&uploader.client, &levels).await?;
        let outcomes = report_ids.into_iter().zip(outcomes).chain(omitted);
        let conflicts = (receipt.conflicts.into_iter()).map(|id| (id, ReportOutcome::Conflict));
        Ok((outcomes.chain(conflicts).collect(), receipt.retracted))
    }

    /// Passes each entry of `kind` in any file to `restore_entry`. Those of one file have no order.
    async fn restore_entries(
        &self,
        kind: &'static [LineKind; 1],
        restore_entry: impl AsyncFn(Entry) -> Result<(), ImportError>,
    ) -> Result<(), ImportError> {
        for file in self.plan.list_files_by_precedence(kind[0]) {
            stream_lines(file, kind)?
                .map_ok(|lines| futures::stream::iter(lines).map(|line| parse_entry(&line)))
                .try_flatten()
                .try_for_each_concurrent(self.concurrency, |entry| restore_entry(entry))
                .await?;
        }
        Ok(())
    }

    async fn restore_disputes(&self) -> Result<(), ImportError> {
        if self.omits_disputes {
            return Ok(());
        }
        let restore_entry = async |entry| match entry {
            Entry::Disputes(page) => restore_dispute_page(&self.uploader.client, &page).await,
            _ => Ok(()),
        };
        (self.restore_entries(&[LineKind::Disputes], restore_entry)).await
    }

    /// Returns the number of conflicts.
    async fn restore_statistics(&self) -> Result<u64, ImportError> {
        let conflict_count = AtomicU64::new(0);
        let restore_entry = async |entry| {
            if let Entry::Statistics(mut restore) = entry {
                restore.rows.retain(|row| {
                    let selection = self.plan.revisions.classify_row(row);
                    conflict_count
                        .fetch_add((selection == Selection::Conflict).into(), Ordering::Relaxed);
                    selection == Selection::Selected
                });
                if !restore.rows.is_empty() {
                    let mut results = self.uploader.client.restore_statistics(&restore).await?;
                    results.retain(|result| *result == ReportOutcome::Conflict);
                    conflict_count.fetch_add(results.len() as u64, Ordering::Relaxed);
                }
            }
            Ok(())
        };
        (self.restore_entries(&[LineKind::Statistics], restore_entry)).await?;
        Ok(conflict_count.into_inner())
    }
}

pub(crate) async fn restore_dispute_page(
    client: &Client,
    page: &EncryptedDisputes,
) -> Result<(), ImportError> {
    let restore_page = async |client: Client| {
        let receipt = client.restore_disputes(page).await?;
        Ok(receipt.restored.then_some(()))
    };
    (try_each_node(client, restore_page).await?).ok_or(ImportError::DisputesUnreadable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_identifier_does_not_end_the_wait_for_an_advancing_sweep() {
        let earlier = StoreState {
            history: Some(HistoryState::Behind),
            scoring_error: Some("the scoring service refuses an identifier".to_owned()),
            applied_index: 8,
            ..Default::default()
        };
        let mut store = StoreState {
            applied_index: 9,
            ..earlier.clone()
        };
        assert!(!is_sweep_advancing(&store, Some(&earlier)));
        store.sweep_position = Some("8000000000000000".to_owned());
        assert!(is_sweep_advancing(&store, Some(&earlier)));
    }
}
