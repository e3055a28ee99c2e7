//! Replaces a saved report with a higher revision.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::io;

use nilhaven_api::{FIRST_REVISION, LevelChange};
use nilhaven_crypto::Token;
use serde::de::DeserializeOwned;

use super::schema::{
    Record, create_aged_levels_key, create_checksum_key, create_former_tokens_key,
};
use super::search::list_search_keys;
use super::state::State;
use super::transaction::Transaction;
use crate::codec::{decode, encode};
use crate::report::{ReportState, SaveOutcome, StoredReport};

impl State {
    pub(crate) fn read_original_checksum(&self, report_id: &str) -> io::Result<Option<u32>> {
        self.read_value(&create_checksum_key(report_id))
    }
}

impl Transaction<'_> {
    pub(super) fn amend_report(&mut self, report: &StoredReport) -> io::Result<SaveOutcome> {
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
                self.replace_report(saved, record.state, report)?;
                Ok(SaveOutcome::Amended)
            }
        }
    }

    /// Returns the outcome of a save of `report`, whose revision is not above that of `saved`.
    pub(super) fn compare_save(
        &mut self,
        report: &StoredReport,
        saved: &StoredReport,
    ) -> io::Result<SaveOutcome> {
        let has_same_content = saved.has_same_content(report);
        let is_duplicate = match report.content.revision {
            revision if revision == saved.content.revision => has_same_content,
            FIRST_REVISION => match self.read_checksum(&report.content.report_id)? {
                Some(checksum) => {
                    // Release 0.6.0 left the level out.
                    [true, false]
                        .map(|has_level| report.compute_checksum(has_level))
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

    /// Returns whether the report has gained `checksum`, because it is amended and had none.
    pub(super) fn restore_checksum(&mut self, report_id: &str, checksum: u32) -> io::Result<bool> {
        let report = self
            .read_record(report_id)?
            .and_then(|record| record.report);
        let is_missing = report.is_some_and(|report| report.content.revision > FIRST_REVISION)
            && self.read_checksum(report_id)?.is_none();
        if is_missing {
            (self.pending_rows).insert(create_checksum_key(report_id), Some(encode(&checksum)));
        }
        Ok(is_missing)
    }

    fn read_checksum(&self, report_id: &str) -> io::Result<Option<u32>> {
        self.read_value(&create_checksum_key(report_id))
    }

    pub(super) fn read_value<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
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

    pub(super) fn change_level(&mut self, change: &LevelChange) -> io::Result<SaveOutcome> {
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
                self.replace_report(saved, record.state, &amended)?;
                Ok(SaveOutcome::Amended)
            }
        }
    }

    /// Replaces `saved`, which is in `saved_state`, with `amended`.
    pub(super) fn replace_report(
        &mut self,
        saved: &StoredReport,
        saved_state: ReportState,
        amended: &StoredReport,
    ) -> io::Result<()> {
        // Hiding the new identifiers would leave neither revision counting in full.
        self.is_staging = false;
        let report_id = &saved.content.report_id;
        let is_original = saved.content.revision == FIRST_REVISION;
        let is_content_replaced = !saved.has_same_content(amended);
        if is_content_replaced {
            self.record_erasure();
            self.erase_unused_former_tokens(amended)?;
            // They are in the order of the replaced identifiers.
            self.pending_rows
                .insert(create_aged_levels_key(report_id), None);
        }
        if (is_original || is_content_replaced) && self.read_checksum(report_id)?.is_none() {
            self.pending_rows.insert(
                create_checksum_key(report_id),
                Some(encode(&saved.compute_checksum(is_original))),
            );
        }
        self.delete_expiry_entry(&saved.content);
        let saved_keys = list_search_keys(&self.state.search_key, saved);
        self.pending_rows.extend(saved_keys.map(|key| (key, None)));
        self.pending_rows.extend(
            list_search_keys(&self.state.search_key, amended).map(|key| (key, Some(Vec::new()))),
        );
        let state = self.schedule_expiry(amended);
        // A new record does not count yet, like an expired one.
        let record = Record {
            state: ReportState::Expired,
            report: Some(Cow::Borrowed(amended)),
            is_erased: false,
            purged: None,
        };
        // In this order, a token of both revisions always has a report, and so keeps its service level.
        self.write_record(&amended.content.report_id, record, state)?;
        if saved_state == ReportState::Live {
            self.count_report(saved, false)?;
        }
        self.update_links(saved, false)?;
        self.update_links(amended, true)
    }
}
