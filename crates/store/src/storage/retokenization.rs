//! Replaces the identifiers and tokens of a saved report.

use std::borrow::Cow;
use std::io;

use super::schema::Record;
use super::search::list_search_keys;
use super::transaction::Transaction;
use crate::report::{ReportState, StoredReport};

impl Transaction<'_> {
    /// Returns false if the report is unknown or retracted.
    pub(super) fn retokenize_report(&mut self, migrated: &StoredReport) -> io::Result<bool> {
        let report_id = &migrated.content.report_id;
        let Some(record) = self.read_record(report_id)? else {
            return Ok(false);
        };
        let state = record.state;
        let Some(saved) = record.report.as_deref() else {
            // This operation has put the retracted content in the log again.
            self.record_erasure();
            return Ok(false);
        };
        let mut report = saved.clone();
        report
            .content
            .identifiers
            .clone_from(&migrated.content.identifiers);
        report.tokens.clone_from(&migrated.tokens);
        self.pending_rows
            .extend(list_search_keys(saved).map(|key| (key, None)));
        self.pending_rows
            .extend(list_search_keys(&report).map(|key| (key, Some(Vec::new()))));
        let replacement = Record {
            state: ReportState::Expired,
            report: Some(Cow::Owned(report)),
            is_erased: false,
        };
        // The old tokens stop counting and the new ones start in one transaction.
        self.write_record(report_id, record, ReportState::Expired)?;
        self.write_record(report_id, replacement, state)?;
        Ok(true)
    }
}
