//! Erases retracted reports from the state, and tracks whether the files still hold their content.

use std::cmp::max_by_key;
use std::io;
use std::ops::Bound;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use nilhaven_api::{FIRST_REVISION, PurgeOrder, PurgedRevision};
use nilhaven_crypto::storage::{SearchKey, StorageKeyId};
use serde::{Deserialize, Serialize};

use super::search::list_search_keys;
use crate::engine::database::convert_error;
use crate::state::applied::{CHANGES, COMPACTED_KEY, RECORDS, State};
use crate::state::operations::Outcome;
use crate::state::schema::{
    ERASURE_KEY, EXPIRY_PREFIX, ExpiryEntry, PROGRESS_KEY, Progress, Record,
    create_aged_levels_key, create_checksum_key, create_former_tokens_key, create_report_key,
};
use crate::state::transaction::Transaction;
use crate::types::codec::encode;
use crate::types::report::{ReportState, RetractOutcome, SaveOutcome, StoredReport};

/// The replicated part of the tracking.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Erasure {
    /// Log index of the latest request for a compaction, or 0.
    pub requested_index: u64,
    /// Unix time of the first erasure after that request; 0 if that time is unknown.
    pub pending_since_ms: Option<i64>,
}

/// Returns the keys of the rows that exist only for `report`, besides its record and its expiry entry.
fn list_derived_keys<'a>(
    key: &'a SearchKey,
    report: &'a StoredReport,
) -> impl Iterator<Item = Vec<u8>> {
    list_search_keys(key, report).chain(
        [
            create_former_tokens_key,
            create_checksum_key,
            create_aged_levels_key,
        ]
        .map(|create_key| create_key(&report.content.report_id)),
    )
}

impl Transaction<'_> {
    /// Replaces the record of `report_id` with a tombstone.
    pub(crate) fn retract_report(&mut self, report_id: &str) -> io::Result<RetractOutcome> {
        let outcome = match self.read_record(report_id)? {
            Some(record) if record.report.is_some() => {
                for key in record
                    .report
                    .iter()
                    .flat_map(|report| list_derived_keys(&self.state.search_key, report))
                {
                    self.pending_rows.insert(key, None);
                }
                if let Some(report) = &record.report {
                    self.delete_expiry_entry(&report.content);
                    self.update_links(report, false)?;
                }
                self.write_record(report_id, record, ReportState::Retracted)?;
                RetractOutcome::Retracted
            }
            Some(record) if record.is_erased => {
                if record.purged.is_none() {
                    return Ok(RetractOutcome::AlreadyRetracted);
                }
                // A restore must now repeat the retraction on any revision, so backups need the change.
                self.write_tombstone(report_id, &Record::create_tombstone(true));
                return Ok(RetractOutcome::Retracted);
            }
            _ => RetractOutcome::Unknown,
        };
        // For an unknown ID too: a log's files may hold a save that was never committed.
        self.record_erasure();
        let tombstone = Record::create_tombstone(outcome == RetractOutcome::Retracted);
        self.write_tombstone(report_id, &tombstone);
        Ok(outcome)
    }

    /// Applies [`crate::state::operations::Operation::RetractRevision`].
    pub(crate) fn retract_revision(
        &mut self,
        report_id: &str,
        revision: u64,
    ) -> io::Result<Outcome> {
        let saved = self
            .read_record(report_id)?
            .and_then(|record| record.report);
        if saved.is_some_and(|report| report.content.revision != revision) {
            return Ok(Outcome::Save(SaveOutcome::Conflict));
        }
        self.retract_report(report_id).map(Outcome::Retract)
    }

    fn write_tombstone(&mut self, report_id: &str, tombstone: &Record) {
        (self.pending_rows).insert(create_report_key(report_id), Some(tombstone.encode()));
    }

    /// Retracts the report of `purge`, and keeps that for restores.
    fn erase_purged_report(&mut self, purge: &PurgedRevision) -> io::Result<Outcome> {
        self.retract_report(&purge.report_id)?;
        let tombstone = Record {
            purged: Some((purge.get_content_write(), purge.expires_at_ms)),
            history: purge.history,
            ..Record::create_tombstone(true)
        };
        self.write_tombstone(&purge.report_id, &tombstone);
        Ok(Outcome::Retract(RetractOutcome::Retracted))
    }

    /// Applies [`crate::state::operations::Operation::RestorePurge`], with the outcomes of [`Self::purge_report`] or a conflict.
    pub(crate) fn restore_purge(&mut self, purge: &PurgedRevision) -> io::Result<Outcome> {
        if purge.is_unmarked() {
            return self.restore_unmarked_retraction(&purge.report_id, purge.history > 0);
        }
        let Some(record) = self.read_record(&purge.report_id)? else {
            return self.erase_purged_report(purge);
        };
        if let Some(report) = &record.report {
            let write = self.read_writes(report, record.history)?.content;
            return match purge.compare_content(write, report.content.expires_at_ms) {
                PurgeOrder::Erased => self.erase_purged_report(purge),
                PurgeOrder::Renewed => Ok(Outcome::Applied(false)),
                PurgeOrder::Conflict => Ok(Outcome::Save(SaveOutcome::Conflict)),
            };
        }
        // Two histories have purged the report. The tombstone keeps the later content.
        let merged = record.get_purge(&purge.report_id).and_then(|saved| {
            let latest = max_by_key(purge, &saved, |purge| {
                purge.get_content_write().get_sort_key()
            });
            let merged = PurgedRevision {
                history: purge.history.max(saved.history),
                ..latest.clone()
            };
            (merged != saved).then_some(merged)
        });
        match merged {
            Some(merged) => self.erase_purged_report(&merged),
            None => Ok(Outcome::Retract(RetractOutcome::AlreadyRetracted)),
        }
    }

    /// Repeats a retraction of release 0.6.0. It may have been a purge, so a report that may have been renewed since is a conflict:
    /// one that was written after a later loss, or an amended one if no later loss explains the missing retraction.
    fn restore_unmarked_retraction(
        &mut self,
        report_id: &str,
        is_behind: bool,
    ) -> io::Result<Outcome> {
        if let Some(record) = self.read_record(report_id)?
            && let Some(report) = &record.report
            && record.state != ReportState::Expired
        {
            let write = self.read_writes(report, record.history)?.content;
            let has_later_loss = is_behind || self.progress.write_history > 0;
            if write.history > 0 || (write.revision > FIRST_REVISION && !has_later_loss) {
                return Ok(Outcome::Save(SaveOutcome::Conflict));
            }
        }
        self.retract_known_report(report_id).map(Outcome::Retract)
    }

    /// Like [`Self::retract_report`], for a report that has existed, even if only in a backup's history.
    pub(crate) fn retract_known_report(&mut self, report_id: &str) -> io::Result<RetractOutcome> {
        let outcome = self.retract_report(report_id)?;
        if outcome != RetractOutcome::Unknown {
            return Ok(outcome);
        }
        self.write_tombstone(report_id, &Record::create_tombstone(true));
        Ok(RetractOutcome::Retracted)
    }

    /// Applies [`crate::state::operations::Operation::Purge`]. The outcome is `Applied(false)` if the report stays.
    pub(crate) fn purge_report(
        &mut self,
        report_id: &str,
        revision: u64,
        expires_at_ms: i64,
    ) -> io::Result<Outcome> {
        match self.read_record(report_id)? {
            Some(Record {
                report: Some(report),
                state: ReportState::Expired,
                history,
                ..
            }) if report.content.revision == revision
                && report.content.expires_at_ms == Some(expires_at_ms)
                && !self.progress.is_restore_unfinished()
                && !self.is_report_suspended(&report)? =>
            {
                let write = self.read_writes(&report, history)?.content;
                self.erase_purged_report(&PurgedRevision {
                    report_id: report_id.to_owned(),
                    revision: write.revision,
                    expires_at_ms,
                    history: history.max(self.progress.write_history),
                    content_history: write.history,
                })
            }
            // This may be a retry after a change of leader.
            Some(tombstone) if tombstone.is_erased => {
                Ok(Outcome::Retract(RetractOutcome::AlreadyRetracted))
            }
            _ => Ok(Outcome::Applied(false)),
        }
    }

    /// Records that the files hold content that the state does not.
    pub(crate) fn record_erasure(&mut self) {
        if self.erasure.pending_since_ms.is_none() {
            self.set_erasure(Erasure {
                pending_since_ms: Some(self.unix_time_ms.unwrap_or(0)),
                ..self.erasure
            });
        }
    }

    /// Returns the log index of the request.
    pub(crate) fn request_compaction(&mut self) -> u64 {
        let requested_index = self.progress.applied.map_or(0, |log_id| log_id.index);
        self.set_erasure(Erasure {
            requested_index,
            pending_since_ms: None,
        });
        requested_index
    }

    fn set_erasure(&mut self, erasure: Erasure) {
        self.erasure = erasure;
        self.pending_rows
            .insert(ERASURE_KEY.to_vec(), Some(encode(&erasure)));
    }
}

impl State {
    pub(crate) fn get_storage_key(&self) -> StorageKeyId {
        self.database.get_storage_key()
    }

    pub(crate) fn is_compaction_requested(&self) -> bool {
        self.erasure.lock().requested_index > self.get_compacted_index()
    }

    /// Returns the log index of the latest request that this node has completed, or 0.
    pub(crate) fn get_compacted_index(&self) -> u64 {
        self.compacted_index.load(Ordering::Relaxed)
    }

    /// The row is not synced: after its loss the node only compacts again.
    pub(crate) fn record_compaction(&self, log_index: u64) -> io::Result<()> {
        self.database.write_rows(vec![(
            CHANGES,
            COMPACTED_KEY.into(),
            Some(encode(&log_index).into()),
        )])?;
        self.compacted_index.store(log_index, Ordering::Relaxed);
        Ok(())
    }

    /// Lists the first `limit` expired reports after `after` whose expiry time is below `before_ms`.
    pub(crate) fn list_expired_reports(
        &self,
        before_ms: i64,
        after: Option<ExpiryEntry>,
        limit: usize,
    ) -> io::Result<Vec<ExpiryEntry>> {
        let cursor = self
            .read_value::<Progress>(PROGRESS_KEY)?
            .and_then(|progress| progress.expiry_cursor);
        let range = (
            Bound::Excluded(after.map_or(vec![EXPIRY_PREFIX], |entry| entry.to_key())),
            Bound::Excluded(vec![EXPIRY_PREFIX + 1]),
        );
        let is_selected =
            |entry: &ExpiryEntry| entry.expires_at_ms < before_ms && Some(entry) <= cursor.as_ref();
        let version = self.database.get_version()?;
        version.keyspaces[RECORDS]
            .range(range)
            .map(|row| ExpiryEntry::from_key(&row.key().map_err(convert_error)?))
            .process_results(|entries| entries.take_while(is_selected).take(limit).collect())
    }
}
