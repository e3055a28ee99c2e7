//! Merges a report from a backup, an export or a write copy (journal/design/report-provenance.md).
//!
//! Revisions rise only within one history, and an ID that a loss has freed can name another report.

use std::cmp::Ordering;
use std::io;

use nilhaven_api::{
    FIRST_REVISION, Provenance, ReportDifference, ReportWrite, ReportWrites, ValidReport,
};
use serde::{Deserialize, Serialize};

use super::amendment::ChecksumRow;
use super::unfinished_restores::RestoreId;
use crate::state::applied::State;
use crate::state::schema::{Record, create_checksum_key};
use crate::state::transaction::Transaction;
use crate::types::report::{SaveOutcome, StoredReport};

/// A revision that a client has written earlier, perhaps in another history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredReport {
    /// Its content and tokens.
    pub report: StoredReport,
    /// As the store gave it, or the default if that is unknown.
    pub provenance: Provenance,
}

/// Replaces the default provenance in the log entry of a current store. It is never stored.
pub(crate) const UNORDERED_PROVENANCE: Provenance = Provenance {
    original_checksum: None,
    history: 0,
    content_write: Some(ReportWrite {
        history: 0,
        revision: 0,
    }),
};

impl RestoredReport {
    /// Marks an amendment of release 0.6.0 that a current store restores. On old disks, a higher revision is expected.
    pub(crate) fn mark_for_current_store(&mut self) {
        if self.provenance == Provenance::default() && self.report.content.revision > FIRST_REVISION
        {
            self.provenance = UNORDERED_PROVENANCE;
        }
    }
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
    pub(crate) fn read_provenance(&self, record: &Record) -> io::Result<Provenance> {
        let amended =
            (record.report.iter()).find(|report| report.content.revision > FIRST_REVISION);
        let row: Option<ChecksumRow> = match amended {
            Some(report) => self.read_value(&create_checksum_key(&report.content.report_id))?,
            None => None,
        };
        let revision = amended.map_or(FIRST_REVISION, |report| report.content.revision);
        Ok(create_provenance(row, record.history, revision))
    }
}

fn create_provenance(row: Option<ChecksumRow>, history: u32, revision: u64) -> Provenance {
    // An amendment with the default provenance counts as one of release 0.6.0, which wrote no assumed row.
    let is_later_release = history == 0 && row.is_some_and(|row| row.is_assumed);
    let own_write = is_later_release.then_some(ReportWrite { history, revision });
    Provenance {
        original_checksum: row.and_then(ChecksumRow::get_certain_checksum),
        history,
        content_write: row.and_then(|row| row.content_write).or(own_write),
    }
}

impl Transaction<'_> {
    fn read_saved_provenance(&self, saved: &StoredReport, history: u32) -> io::Result<Provenance> {
        Ok(create_provenance(
            self.read_checksum(&saved.content.report_id)?,
            history,
            saved.content.revision,
        ))
    }

    /// Returns the writes of `saved`, whose record has `history`.
    pub(crate) fn read_writes(
        &self,
        saved: &StoredReport,
        history: u32,
    ) -> io::Result<ReportWrites> {
        Ok((self.read_saved_provenance(saved, history)?).get_writes(saved.content.revision))
    }

    pub(crate) fn restore_report(&mut self, restored: &RestoredReport) -> io::Result<SaveOutcome> {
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
        if let Some(checksum) = provenance.original_checksum
            && (is_changed || row.is_none_or(|row| row.is_assumed))
        {
            let row = ChecksumRow {
                checksum,
                is_assumed: false,
                content_write: row.and_then(|row| row.content_write),
            };
            self.write_checksum(report_id, row);
        }
        Ok(outcome)
    }

    /// Gives the report the later content and the later level of `saved` and `restored`. Returns `None`
    /// if the rules of a save decide: for a first revision, and for a conflict under one revision.
    pub(crate) fn merge_revisions(
        &mut self,
        (saved, record): (&StoredReport, &Record),
        (restored, provenance): (&StoredReport, Provenance),
    ) -> io::Result<Option<SaveOutcome>> {
        let (saved_revision, revision) = (saved.content.revision, restored.content.revision);
        if saved_revision.min(revision) == FIRST_REVISION {
            return Ok(None);
        }
        let saved_provenance = self.read_saved_provenance(saved, record.history)?;
        let saved_writes = saved_provenance.get_writes(saved_revision);
        let restored_writes = provenance.get_writes(revision);
        let difference = ReportDifference {
            has_other_content: !saved.has_same_content_except_level(restored),
            has_other_level: saved.content.level != restored.content.level,
        };
        if difference.has_other_content {
            // The log has both contents, and the state keeps one.
            self.record_erasure();
        }
        let saved_origin = saved_provenance.get_origin(&saved.content);
        let is_same_report = !difference.has_other_content
            || saved_origin.matches(&provenance.get_origin(&restored.content)) == Some(true);
        // Backups of release 0.6.0 have no origins, so their parts are not combined with those of another line.
        let writes = (saved_writes.merge_with(restored_writes, difference))
            .filter(|writes| is_same_report || [saved_writes, restored_writes].contains(writes));
        let Some(writes) = writes else {
            return Ok((saved_revision != revision).then_some(SaveOutcome::Conflict));
        };
        if saved_writes.includes_writes(restored_writes, difference) {
            if writes.content != saved_writes.content {
                self.set_content_write(saved, writes.content)?;
            }
            return Ok(Some(SaveOutcome::Duplicate));
        }
        let select_report = |is_restored| if is_restored { restored } else { saved };
        let mut merged = select_report(writes.content == restored_writes.content).clone();
        merged.content.revision = writes.level.revision;
        merged.content.level = select_report(revision > saved_revision).content.level;
        let provenance = (writes.level.history, writes.get_separate_content_write());
        self.replace_report((saved, record.state), &merged, provenance)?;
        Ok(Some(SaveOutcome::Amended))
    }

    pub(crate) fn restore_part(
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

    pub(crate) fn finish_restores(&mut self, completed_ids: Option<&[RestoreId]>) {
        self.are_rules_changed |= self.progress.is_restore_unfinished();
        (self.progress.unfinished_restores).end_restores(completed_ids);
    }

    /// Returns whether `restored` may amend another report than `saved`, which was written in `saved_history`.
    /// `is_unordered` is whether `restored` has [`UNORDERED_PROVENANCE`].
    pub(crate) fn is_other_report(
        &self,
        (saved, saved_history): (&StoredReport, u32),
        (restored, provenance): (&StoredReport, Provenance),
        is_unordered: bool,
    ) -> io::Result<bool> {
        let (saved_revision, revision) = (saved.content.revision, restored.content.revision);
        if revision == FIRST_REVISION {
            return Ok(false);
        }
        let is_first = saved_revision == FIRST_REVISION;
        // A row from a source file may have a later level than the backup.
        let has_other_level = is_first
            && saved.content.level.is_some()
            && saved.content.level != restored.content.level;
        if saved.has_same_content(restored) && !has_other_level {
            return Ok(false);
        }
        let saved_provenance = self.read_saved_provenance(saved, saved_history)?;
        let saved_origin = saved_provenance.get_origin(&saved.content);
        let is_extension = || extends_report(&restored.content, &saved.content);
        let is_other_report = match saved_origin.matches(&provenance.get_origin(&restored.content))
        {
            // That includes a row that a rebuild took from a source file, which may be newer than the backup.
            Some(is_same_report) => !is_same_report,
            // Without a loss this store would have the higher revision, so release 0.6.0 has had one. It marked
            // no change of the level either, so that revision may be of another report, or have the earlier content.
            None if is_unordered && self.progress.write_history == 0 => {
                match revision.cmp(&saved_revision) {
                    Ordering::Greater => !saved.has_same_content(restored),
                    Ordering::Less => saved_provenance == Provenance::default(),
                    Ordering::Equal => false,
                }
            }
            // Release 0.6.0 has amended the report, and a client has saved the ID after a loss.
            None => is_first && saved_history > provenance.history && !is_extension(),
        };
        Ok(is_other_report)
    }
}

/// Returns whether `amended` has the category and the confirmation time of `saved`, and flags all its identifiers.
fn extends_report(amended: &ValidReport, saved: &ValidReport) -> bool {
    (amended.category, amended.confirmed_at_ms) == (saved.category, saved.confirmed_at_ms)
        && (amended.list_current_forms()).is_superset(&saved.list_current_forms())
}
