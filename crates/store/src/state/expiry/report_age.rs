//! The consortium's maximum report age, which makes reports expire before their own `expires_at_ms`.
//!
//! No report changes. A new maximum only moves rows of the expiry order, in a sweep by report ID, so
//! a higher one revives the reports that a lower one has expired.

use std::io;
use std::ops::Bound;

use itertools::Itertools;
use nilhaven_api::ValidReport;
use serde::{Deserialize, Serialize};

use super::cursor::MAX_REPORTS_PER_UPDATE;
use super::timeline::DAY_MS;
use crate::engine::database::convert_error;
use crate::state::applied::RECORDS;
use crate::state::packed_id::parse_report_id;
use crate::state::schema::{ExpiryEntry, REPORT_PREFIX, Record, create_report_key};
use crate::state::transaction::Transaction;
use crate::types::report::ReportState;

/// Bounds the work of one log entry if reports have many identifiers.
const MAX_TOKENS_PER_STEP: usize = 4 * MAX_REPORTS_PER_UPDATE;

/// The maximum report age in one manifest version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaxReportAge {
    /// The store ignores a version below the one that it has applied.
    pub manifest_version: u32,
    /// The number of UTC days after that of its confirmation on which a report counts.
    pub days: Option<u32>,
}

/// The maximum that applies to each report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AgeLimit {
    current: MaxReportAge,
    sweep: Option<Sweep>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Sweep {
    /// Applies to the reports after `last_report_id`.
    former_days: Option<u32>,
    last_report_id: String,
}

/// An expiry by age is at midnight, where standby tables follow any number of them exactly.
fn compute_expiry_ms(report: &ValidReport, max_age_days: Option<u32>) -> Option<i64> {
    let confirmed_day = report.confirmed_at_ms.div_euclid(DAY_MS);
    let limit_ms = max_age_days.map(|days| (confirmed_day + i64::from(days) + 1) * DAY_MS);
    limit_ms.into_iter().chain(report.expires_at_ms).min()
}

impl AgeLimit {
    /// Returns when `report` stops counting.
    pub(crate) fn get_expiry_ms(&self, report: &ValidReport) -> Option<i64> {
        let days = match &self.sweep {
            Some(sweep) if report.report_id > sweep.last_report_id => sweep.former_days,
            _ => self.current.days,
        };
        compute_expiry_ms(report, days)
    }

    /// Returns the position of `report` in the expiry order.
    pub(crate) fn create_entry(&self, report: &ValidReport) -> Option<ExpiryEntry> {
        Some(ExpiryEntry::new(self.get_expiry_ms(report)?, report))
    }

    /// Returns whether [`Transaction::apply_report_age`] would change anything. A store that has never had
    /// a maximum records no version.
    pub(crate) fn is_outdated(&self, target: MaxReportAge) -> bool {
        let is_used = target.days.is_some() || self.current.manifest_version > 0;
        self.sweep.is_some() || (is_used && target.manifest_version > self.current.manifest_version)
    }

    /// Returns the maximum in days that applies to all reports, or `None` during a sweep.
    pub(crate) fn get_applied_days(&self) -> Option<Option<u32>> {
        self.sweep.is_none().then_some(self.current.days)
    }

    fn advance_sweep(&mut self, report_id: &str) {
        if let Some(sweep) = &mut self.sweep {
            report_id.clone_into(&mut sweep.last_report_id);
        }
    }
}

impl Transaction<'_> {
    /// Continues the running sweep by a bounded number of reports, or else starts the one for `target`.
    pub(crate) fn apply_report_age(&mut self, target: MaxReportAge) -> io::Result<()> {
        let limit = &mut self.progress.age_limit;
        if limit.sweep.is_none() && limit.is_outdated(target) {
            limit.sweep = (target.days != limit.current.days).then_some(Sweep {
                former_days: limit.current.days,
                last_report_id: String::new(),
            });
            limit.current = target;
        }
        let Some(after) =
            (limit.sweep.as_ref()).map(|sweep| create_report_key(&sweep.last_report_id))
        else {
            return Ok(());
        };
        let report_ids = self.list_report_ids(after)?;
        let mut token_count = 0;
        for report_id in &report_ids {
            if let Some(record) = self.read_record(report_id)? {
                token_count += record
                    .report
                    .as_ref()
                    .map_or(0, |report| report.tokens.len());
                self.move_expiry_entry(report_id, record)?;
            }
            self.progress.age_limit.advance_sweep(report_id);
            if token_count >= MAX_TOKENS_PER_STEP {
                return Ok(());
            }
        }
        if report_ids.len() < MAX_REPORTS_PER_UPDATE {
            self.progress.age_limit.sweep = None;
        }
        Ok(())
    }

    /// Lists the stored and pending IDs that follow the key `after`, as many as one update handles.
    fn list_report_ids(&self, after: Vec<u8>) -> io::Result<Vec<String>> {
        let range = (
            Bound::Excluded(after),
            Bound::Excluded(vec![REPORT_PREFIX + 1]),
        );
        let version = self.state.database.get_version()?;
        let stored = (version.keyspaces[RECORDS].range(range.clone()))
            .map(|row| parse_report_id(&row.key().map_err(convert_error)?[1..]));
        let pending = (self.pending_rows.range(range)).map(|(key, _)| parse_report_id(&key[1..]));
        let report_ids: Vec<_> = (stored.take(MAX_REPORTS_PER_UPDATE))
            .chain(pending.take(MAX_REPORTS_PER_UPDATE))
            .try_collect()?;
        Ok((report_ids
            .into_iter()
            .sorted()
            .dedup()
            .take(MAX_REPORTS_PER_UPDATE))
        .collect())
    }

    /// A report leaves its tokens' schedules before the sweep passes it, and enters them afterwards.
    fn move_expiry_entry(&mut self, report_id: &str, record: Record) -> io::Result<()> {
        let (Some(report), limit) = (record.report.as_deref(), &self.progress.age_limit) else {
            return Ok(());
        };
        let former_entry = limit.create_entry(&report.content);
        let entry = compute_expiry_ms(&report.content, limit.current.days)
            .map(|time_ms| ExpiryEntry::new(time_ms, &report.content));
        if entry == former_entry {
            return Ok(());
        }
        self.delete_expiry_entry(&report.content);
        match (record.state, self.insert_expiry_entry(entry)) {
            (ReportState::Live, ReportState::Live) => {
                self.update_schedules(report, false)?;
                self.progress.age_limit.advance_sweep(report_id);
                self.update_schedules(report, true)
            }
            (ReportState::Live, state) => self.write_expiry_state(report_id, record, state),
            (_, ReportState::Live) => {
                self.progress.age_limit.advance_sweep(report_id);
                self.write_expiry_state(report_id, record, ReportState::Live)
            }
            _ => Ok(()),
        }
    }
}
