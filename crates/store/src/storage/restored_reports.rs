//! Merges a report from a backup, an export or a write copy (journal/design/report-provenance.md).
//!
//! Revisions rise only within one history, and an ID that a loss has freed can name another report.

use std::io;

use nilhaven_api::{FIRST_REVISION, Provenance, ValidReport};
use serde::{Deserialize, Serialize};

use super::amendment::ChecksumRow;
use super::schema::{Record, create_checksum_key};
use super::state::State;
use super::transaction::Transaction;
use super::unfinished_restores::RestoreId;
use crate::codec::encode;
use crate::report::{SaveOutcome, StoredReport};

/// A revision that a client has written earlier, perhaps in another history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredReport {
    /// Its content and tokens.
    pub report: StoredReport,
    /// As the store gave it, or the default if that is unknown.
    pub provenance: Provenance,
}

impl From<StoredReport> for RestoredReport {
    fn from(report: StoredReport) -> Self {
        Self {
            report,
            provenance: Provenance::default(),
        }
    }
}

impl State {
    pub(super) fn read_provenance(&self, record: &Record) -> io::Result<Provenance> {
        let amended =
            (record.report.iter()).find(|report| report.content.revision > FIRST_REVISION);
        let row: Option<ChecksumRow> = match amended {
            Some(report) => self.read_value(&create_checksum_key(&report.content.report_id))?,
            None => None,
        };
        Ok(Provenance {
            original_checksum: row.and_then(ChecksumRow::get_certain_checksum),
            history: record.history,
        })
    }
}

impl Transaction<'_> {
    pub(super) fn restore_report(&mut self, restored: &RestoredReport) -> io::Result<SaveOutcome> {
        let RestoredReport { report, provenance } = restored;
        let report_id = &report.content.report_id;
        let outcome = self.save_report(report, Some(*provenance))?;
        let Some(checksum) = provenance.original_checksum else {
            return Ok(outcome);
        };
        let needs_checksum = match outcome {
            SaveOutcome::Created | SaveOutcome::Amended => true,
            SaveOutcome::Duplicate => {
                (self.read_checksum(report_id)?).is_none_or(|row| row.is_assumed)
            }
            _ => false,
        };
        if needs_checksum && report.content.revision > FIRST_REVISION {
            let row = ChecksumRow {
                checksum,
                is_assumed: false,
            };
            (self.pending_rows).insert(create_checksum_key(report_id), Some(encode(&row)));
        }
        Ok(outcome)
    }

    pub(super) fn restore_part(
        &mut self,
        restored: &RestoredReport,
        id: RestoreId,
    ) -> io::Result<SaveOutcome> {
        let outcome = self.restore_report(restored)?;
        if matches!(outcome, SaveOutcome::Created | SaveOutcome::Amended) {
            self.are_rules_changed |= !self.progress.is_restore_unfinished();
            self.progress.unfinished_restores.add_restore(id);
        }
        Ok(outcome)
    }

    pub(super) fn finish_restores(&mut self, completed_ids: Option<&[RestoreId]>) {
        self.are_rules_changed |= self.progress.is_restore_unfinished();
        (self.progress.unfinished_restores).end_restores(completed_ids);
    }

    /// Returns whether the revisions cannot decide between `saved`, which was written in `saved_history`, and
    /// `restored`: they amend different reports, or a later history has written the lower one.
    pub(super) fn has_diverged(
        &self,
        (saved, saved_history): (&StoredReport, u32),
        (restored, provenance): (&StoredReport, Provenance),
    ) -> io::Result<bool> {
        let (saved_revision, revision) = (saved.content.revision, restored.content.revision);
        if revision == FIRST_REVISION {
            return Ok(false);
        }
        let is_order_reversed = saved_revision > FIRST_REVISION
            && saved_history != provenance.history
            && revision.cmp(&saved_revision) == saved_history.cmp(&provenance.history);
        if saved.has_same_content(restored) {
            // That comparison ignores the levels of different revisions.
            return Ok(is_order_reversed && saved.content.level != restored.content.level);
        }
        let saved_provenance = Provenance {
            original_checksum: (self.read_checksum(&saved.content.report_id)?)
                .and_then(ChecksumRow::get_certain_checksum),
            history: saved_history,
        };
        let saved_origin = saved_provenance.get_origin(&saved.content);
        let is_first = saved_revision == FIRST_REVISION;
        let is_extension = || extends_report(&restored.content, &saved.content);
        let is_other_report = match saved_origin.matches(&provenance.get_origin(&restored.content))
        {
            Some(true) => false,
            // A rebuild from a source file saves any revision's content as the first one of history 0.
            Some(false) => !(is_first && saved_history == 0 && is_extension()),
            // Release 0.6.0 has amended `restored`, and a client has saved the ID after a loss.
            None => is_first && saved_history > provenance.history && !is_extension(),
        };
        Ok(is_order_reversed || is_other_report)
    }
}

/// Returns whether `amended` has the category and the confirmation time of `saved`, and flags all its identifiers.
fn extends_report(amended: &ValidReport, saved: &ValidReport) -> bool {
    (amended.category, amended.confirmed_at_ms) == (saved.category, saved.confirmed_at_ms)
        && (amended.list_current_forms()).is_superset(&saved.list_current_forms())
}
