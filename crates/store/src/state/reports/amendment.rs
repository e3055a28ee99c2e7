//! Replaces a saved report with a higher revision.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::io;

use nilhaven_api::{FIRST_REVISION, LevelChange, ReportWrite};
use nilhaven_crypto::Token;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::search::list_search_keys;
use crate::state::schema::{
    Record, create_aged_levels_key, create_checksum_key, create_former_tokens_key,
};
use crate::state::transaction::Transaction;
use crate::types::codec::{decode, encode};
use crate::types::report::{ReportState, SaveOutcome, StoredReport};

/// The row by which a store recognizes the first revision of an amended report.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChecksumRow {
    pub checksum: u32,
    /// Whether it is that of a later revision, which has the first one's content if release 0.6.0
    /// changed only its level, but not if a backup of that release has restored it.
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    pub is_assumed: bool,
    /// See [`nilhaven_api::Provenance::content_write`].
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    pub content_write: Option<ReportWrite>,
}

impl ChecksumRow {
    fn from_report(report: &StoredReport) -> Self {
        let is_original = report.content.revision == FIRST_REVISION;
        Self {
            checksum: report.content.compute_checksum(is_original),
            is_assumed: !is_original,
            content_write: None,
        }
    }

    pub(crate) fn get_certain_checksum(self) -> Option<u32> {
        (!self.is_assumed).then_some(self.checksum)
    }
}

impl Transaction<'_> {
    pub(crate) fn amend_report(&mut self, report: &StoredReport) -> io::Result<SaveOutcome> {
        let Some(record) = self.read_record(&report.content.report_id)? else {
            return Ok(SaveOutcome::NotFound);
        };
        let Some(saved) = record.report.as_deref() else {
            // This operation has put the retracted content in the log again.
            self.record_erasure();
            return Ok(SaveOutcome::Retracted);
        };
        let revision = report.content.revision;
        match revision.cmp(&saved.content.revision) {
            Ordering::Equal if revision > FIRST_REVISION && saved.has_same_content(report) => {
                Ok(SaveOutcome::Duplicate)
            }
            Ordering::Equal | Ordering::Less => {
                // A late retry has put replaced content in the log again.
                self.record_erasure();
                Ok(SaveOutcome::Conflict)
            }
            Ordering::Greater => {
                let history = record.history.max(self.progress.write_history);
                self.replace_report((saved, record.state), report, (history, None))?;
                Ok(SaveOutcome::Amended)
            }
        }
    }

    /// Returns the outcome of a save of `report`, whose revision is not above that of `saved`.
    pub(crate) fn compare_save(
        &mut self,
        report: &StoredReport,
        saved: &StoredReport,
    ) -> io::Result<SaveOutcome> {
        let has_same_content = saved.has_same_content(report);
        let is_duplicate = match report.content.revision {
            revision if revision == saved.content.revision => has_same_content,
            FIRST_REVISION => match self.read_checksum(&report.content.report_id)? {
                Some(ChecksumRow { checksum, .. }) => {
                    // Release 0.6.0 left the level out.
                    [true, false]
                        .map(|has_level| report.content.compute_checksum(has_level))
                        .contains(&checksum)
                        || (has_same_content && report.content.level == saved.content.level)
                }
                // The original level is unknown.
                None => has_same_content,
            },
            // It comes from a backup.
            _ => true,
        };
        if is_duplicate && !has_same_content {
            // This has put the replaced content in the log again.
            self.record_erasure();
        }
        Ok(match is_duplicate {
            true => SaveOutcome::Duplicate,
            false => SaveOutcome::Conflict,
        })
    }

    pub(crate) fn read_checksum(&self, report_id: &str) -> io::Result<Option<ChecksumRow>> {
        self.read_value(&create_checksum_key(report_id))
    }

    pub(crate) fn write_checksum(&mut self, report_id: &str, row: ChecksumRow) {
        (self.pending_rows).insert(create_checksum_key(report_id), Some(encode(&row)));
    }

    /// Records that `report`, which is the saved revision, has the content of `write`.
    pub(crate) fn set_content_write(
        &mut self,
        report: &StoredReport,
        write: ReportWrite,
    ) -> io::Result<()> {
        let report_id = &report.content.report_id;
        let row = self.read_checksum(report_id)?;
        let mut row = row.unwrap_or_else(|| ChecksumRow::from_report(report));
        row.content_write = Some(write);
        self.write_checksum(report_id, row);
        Ok(())
    }

    pub(crate) fn read_value<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        match self.pending_rows.get(key) {
            Some(value) => value.as_deref().map(decode).transpose(),
            None => self.state.read_value(key),
        }
    }

    /// Erases the former tokens of the identifiers that `amended` no longer flags.
    fn erase_unused_former_tokens(&mut self, amended: &StoredReport) -> io::Result<()> {
        let key = create_former_tokens_key(&amended.content.report_id);
        if let Some(mut replacements) = self.read_value::<Vec<(Token, Token)>>(&key)? {
            replacements.retain(|(token, _)| amended.tokens.contains(token));
            let value = (!replacements.is_empty()).then(|| encode(&replacements));
            self.pending_rows.insert(key, value);
        }
        Ok(())
    }

    pub(crate) fn change_level(&mut self, change: &LevelChange) -> io::Result<SaveOutcome> {
        let Some(record) = self.read_record(&change.report_id)? else {
            return Ok(SaveOutcome::NotFound);
        };
        let Some(saved) = record.report.as_deref() else {
            return Ok(SaveOutcome::Retracted);
        };
        self.reveal_report(saved)?;
        match change.revision.cmp(&saved.content.revision) {
            Ordering::Equal if change.level == saved.content.level => Ok(SaveOutcome::Duplicate),
            Ordering::Equal | Ordering::Less => Ok(SaveOutcome::Conflict),
            Ordering::Greater => {
                let mut amended = saved.clone();
                amended.content.revision = change.revision;
                amended.content.level = change.level;
                let history = record.history.max(self.progress.write_history);
                let content_write = match self.has_legacy_rules {
                    true => None,
                    false => Some(self.read_writes(saved, record.history)?.content),
                };
                self.replace_report((saved, record.state), &amended, (history, content_write))?;
                Ok(SaveOutcome::Amended)
            }
        }
    }

    /// Replaces `saved`, which is in `saved_state`, with `amended`, whose provenance has `history` and `content_write`.
    pub(crate) fn replace_report(
        &mut self,
        (saved, saved_state): (&StoredReport, ReportState),
        amended: &StoredReport,
        (history, content_write): (u32, Option<ReportWrite>),
    ) -> io::Result<()> {
        // Hiding the new identifiers would leave neither revision counting in full.
        self.is_staging = false;
        let report_id = &saved.content.report_id;
        let is_original = saved.content.revision == FIRST_REVISION && !self.has_legacy_rules;
        let is_content_replaced = !saved.has_same_content(amended);
        // Release 0.6.0 left the level out, and wrote no row for a change of the level alone.
        if self.has_legacy_rules && is_content_replaced && self.read_checksum(report_id)?.is_none()
        {
            let checksum = encode(&saved.content.compute_checksum(false));
            (self.pending_rows).insert(create_checksum_key(report_id), Some(checksum));
        }
        if is_content_replaced {
            self.record_erasure();
            self.erase_unused_former_tokens(amended)?;
            // They are in the order of the replaced identifiers.
            self.pending_rows
                .insert(create_aged_levels_key(report_id), None);
        }
        let saved_row = self.read_checksum(report_id)?;
        let needs_row = is_original || is_content_replaced || content_write.is_some();
        let row = saved_row.or_else(|| needs_row.then(|| ChecksumRow::from_report(saved)));
        let row = row.map(|row| ChecksumRow {
            content_write,
            ..row
        });
        if let Some(row) = row.filter(|_| row != saved_row) {
            self.write_checksum(report_id, row);
        }
        self.delete_expiry_entry(&saved.content);
        let saved_keys = list_search_keys(&self.state.search_key, saved);
        self.pending_rows.extend(saved_keys.map(|key| (key, None)));
        self.pending_rows.extend(
            list_search_keys(&self.state.search_key, amended).map(|key| (key, Some(Vec::new()))),
        );
        let state = self.schedule_expiry(amended);
        let record = Record::create_uncounted(Cow::Borrowed(amended), history);
        // In this order, a token of both revisions always has a report, and so keeps its service level.
        self.write_record(&amended.content.report_id, record, state)?;
        if saved_state == ReportState::Live {
            self.count_report(saved, false)?;
        }
        self.update_links(saved, false)?;
        self.update_links(amended, true)
    }
}
