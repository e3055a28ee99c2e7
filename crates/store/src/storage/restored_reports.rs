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
        Ok(create_provenance(row, record.history))
    }
}

fn create_provenance(row: Option<ChecksumRow>, history: u32) -> Provenance {
    Provenance {
        original_checksum: row.and_then(ChecksumRow::get_certain_checksum),
        history,
        content_write: row.and_then(|row| row.content_write),
    }
}

impl Transaction<'_> {
    pub(super) fn read_saved_provenance(
        &self,
        saved: &StoredReport,
        history: u32,
    ) -> io::Result<Provenance> {
        Ok(create_provenance(
            self.read_checksum(&saved.content.report_id)?,
            history,
        ))
    }

    pub(super) fn restore_report(&mut self, restored: &RestoredReport) -> io::Result<SaveOutcome> {
        let RestoredReport { report, provenance } = restored;
        let report_id = &report.content.report_id;
        let outcome = self.save_report(report, Some(*provenance))?;
        let is_changed = matches!(outcome, SaveOutcome::Created | SaveOutcome::Amended);
        if report.content.revision == FIRST_REVISION
            || !(is_changed || outcome == SaveOutcome::Duplicate)
        {
            return Ok(outcome);
        }
        let row = self.read_checksum(report_id)?;
        // In a changed report, only a merge has left one.
        let content_write = row.and_then(|row| row.content_write);
        if let Some(checksum) = provenance.original_checksum
            && (is_changed || row.is_none_or(|row| row.is_assumed))
        {
            let row = ChecksumRow {
                checksum,
                is_assumed: false,
                content_write,
            };
            self.write_checksum(report_id, row);
        }
        if let Some(write) = provenance.content_write
            && is_changed
            && content_write.is_none()
        {
            self.set_content_write(report, write)?;
        }
        Ok(outcome)
    }

    /// If the later of `saved` and `restored` has changed only the level, and a loss has hidden the other's
    /// content from it, gives the report that content and that level. Otherwise it returns `None`.
    pub(super) fn merge_level_change(
        &mut self,
        (saved, record): (&StoredReport, &Record),
        restored: (&StoredReport, Provenance),
    ) -> io::Result<Option<SaveOutcome>> {
        if [saved, restored.0]
            .iter()
            .any(|report| report.content.revision == FIRST_REVISION)
        {
            return Ok(None);
        }
        let present = (saved, self.read_saved_provenance(saved, record.history)?);
        for ((later, later_provenance), (earlier, provenance)) in
            [(present, restored), (restored, present)]
        {
            let (revision, history) = (later.content.revision, later_provenance.history);
            let content_write = provenance.get_content_write(earlier.content.revision);
            // An earlier merge has the revision and the history of its level change.
            let is_ordered = earlier.content.revision < revision
                || (earlier.content.revision, provenance.history) == (revision, history);
            if !(is_ordered && later_provenance.lacks_content_of(content_write)) {
                continue;
            }
            if !saved.has_same_content(restored.0) {
                self.record_erasure();
                let origin = provenance.get_origin(&earlier.content);
                if origin.matches(&later_provenance.get_origin(&later.content)) != Some(true) {
                    return Ok(Some(SaveOutcome::Conflict));
                }
            }
            let mut merged = earlier.clone();
            (merged.content.revision, merged.content.level) = (revision, later.content.level);
            let is_changed = revision != saved.content.revision || !saved.has_same_content(&merged);
            if is_changed {
                self.replace_report((saved, record.state), &merged, history)?;
            }
            self.set_content_write(&merged, content_write)?;
            return Ok(Some(match is_changed {
                true => SaveOutcome::Amended,
                false => SaveOutcome::Duplicate,
            }));
        }
        Ok(None)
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
        let is_first = saved_revision == FIRST_REVISION;
        // A row from a source file may have a later level than the backup.
        let has_other_level = is_first
            && saved.content.level.is_some()
            && saved.content.level != restored.content.level;
        if saved.has_same_content(restored) && !has_other_level {
            // That comparison ignores the levels of different revisions.
            return Ok(is_order_reversed && saved.content.level != restored.content.level);
        }
        let saved_provenance = self.read_saved_provenance(saved, saved_history)?;
        let saved_origin = saved_provenance.get_origin(&saved.content);
        let is_extension = || extends_report(&restored.content, &saved.content);
        let is_other_report = match saved_origin.matches(&provenance.get_origin(&restored.content))
        {
            // That includes a row that a rebuild took from a source file, which may be newer than the backup.
            Some(is_same_report) => !is_same_report,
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
