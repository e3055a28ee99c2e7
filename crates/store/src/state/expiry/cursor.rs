//! Expiry as a cursor over the reports in order of `expires_at_ms`.
//!
//! The cursor follows the time in the commands in both directions, and deletes nothing. Even if most
//! clocks jump ahead, reports are therefore hidden only until they are corrected.

use std::io;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use nilhaven_api::ValidReport;
use serde::{Deserialize, Serialize};

use super::report_age::AgeLimit;
use super::timeline::DAY_MS;
use crate::state::applied::{RECORDS, State};
use crate::state::operations::Operation;
use crate::state::schema::{EXPIRY_PREFIX, ExpiryEntry, Progress, Record};
use crate::state::transaction::Transaction;
use crate::types::codec::{create_corruption_error, encode};
use crate::types::report::{ReportState, StoredReport};

/// Bounds the work of one log entry.
pub(crate) const MAX_REPORTS_PER_UPDATE: usize = 1024;
/// A scan that could pass more deleted entries than this ends at the next midnight.
const MAX_SCANNED_TOMBSTONES: u64 = 16 * MAX_REPORTS_PER_UPDATE as u64;
/// The cursor moves back only if the clock is behind it by more than this, so that a small skew
/// between two leaders revives nothing.
pub(crate) const CLOCK_TOLERANCE_MS: i64 = 60_000;
/// The age of a backlog of unscheduled reports at which lookups fail. Failing earlier would gain nothing, because holders
/// answer for this long after a withdrawal.
const MAX_BACKLOG_AGE_MS: u64 = 3_000;
/// While the cursor is in a midnight's reports, levels are published: the standby tables count the reports that expire
/// later until the cursor arrives. That must not include a write that was due already, so this row has its time.
const DUE_WRITE_KEY: &[u8] = b"E";

/// The deleted entries that a forward scan may meet. The engine passes their tombstones one by one until it
/// has merged them away, at a time that differs between replicas.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DeletedExpiries {
    count: u64,
    latest_ms: i64,
}

impl DeletedExpiries {
    /// Returns the time at which a scan for the entries through `due_ms` must end.
    fn select_scan_end_ms(&self, due_ms: i64) -> Option<i64> {
        let midnight_ms = (due_ms.div_euclid(DAY_MS) + 1).checked_mul(DAY_MS)?;
        (self.count > MAX_SCANNED_TOMBSTONES && self.latest_ms >= midnight_ms)
            .then_some(midnight_ms)
    }
}

/// The entries that one update passes.
pub(crate) struct ExpiryStep {
    /// In the order of the scan.
    pub passed: Vec<(ExpiryEntry, Record<'static>)>,
    /// The entry that follows them, or else the position at which the scan has ended early.
    pub next: Option<ExpiryEntry>,
}

/// Divides `operations` into commands, each of which saves no more reports that are due at
/// `unix_time_ms` than it can expire. Such a report then never counts.
pub(crate) fn split_by_due_reports(
    operations: Arc<Vec<Operation>>,
    age_limit: &AgeLimit,
    unix_time_ms: Option<i64>,
) -> Vec<Arc<Vec<Operation>>> {
    let is_due = |operation: &Operation| {
        (operation.get_saved_report())
            .and_then(|report| age_limit.get_expiry_ms(&report.content))
            .is_some_and(|time_ms| Some(time_ms) <= unix_time_ms)
    };
    let due_indexes = operations.iter().positions(is_due);
    let starts = Vec::from_iter(due_indexes.step_by(MAX_REPORTS_PER_UPDATE).skip(1));
    if starts.is_empty() {
        return vec![operations];
    }
    let bounds = [0].into_iter().chain(starts).chain([operations.len()]);
    let copy_part = |(start, end)| Arc::new(operations[start..end].to_vec());
    bounds.tuple_windows().map(copy_part).collect()
}

impl Progress {
    /// Returns whether every report that expires at or before `unix_time_ms` is expired.
    pub(crate) fn has_expired_through(&self, unix_time_ms: i64) -> bool {
        self.next_expiry_ms
            .is_none_or(|time_ms| time_ms > unix_time_ms)
    }

    /// Returns whether a command at `unix_time_ms` would move the cursor.
    pub(crate) fn is_expiry_due(&self, unix_time_ms: i64) -> bool {
        !self.has_expired_through(unix_time_ms) || self.is_cursor_ahead_of(unix_time_ms)
    }

    pub(crate) fn is_cursor_ahead_of(&self, unix_time_ms: i64) -> bool {
        let limit_ms = unix_time_ms.saturating_add(CLOCK_TOLERANCE_MS);
        self.expiry_cursor
            .as_ref()
            .is_some_and(|cursor| cursor.expires_at_ms > limit_ms)
    }

    /// Returns 0 unless a command at `unix_time_ms` has left unscheduled reports to later ones, and otherwise
    /// for how long the first has been due. A revival counts as due for ever.
    pub(crate) fn get_backlog_age_ms(&self, unix_time_ms: i64) -> u64 {
        match self.get_unscheduled_expiry_ms() {
            _ if self.is_cursor_ahead_of(unix_time_ms) => u64::MAX,
            Some(due_ms) if due_ms <= unix_time_ms => unix_time_ms.abs_diff(due_ms).max(1),
            _ => 0,
        }
    }
}

impl State {
    pub(crate) fn set_next_expiry(&self, progress: &Progress) {
        let time_ms = progress.next_expiry_ms.unwrap_or(i64::MAX);
        self.next_expiry_ms.store(time_ms, Ordering::Release);
    }

    /// Returns whether the cursor has stopped short of reports that the standby tables still count, so
    /// that levels must not be published.
    pub(crate) fn has_expiry_backlog(&self) -> bool {
        self.backlog_age_ms.load(Ordering::Acquire) > 0
            || self.has_intraday_backlog.load(Ordering::Acquire)
    }

    /// Returns whether unscheduled reports have been due for over [`MAX_BACKLOG_AGE_MS`], so that lookups must fail.
    pub(crate) fn has_overdue_expiry_backlog(&self) -> bool {
        self.backlog_age_ms.load(Ordering::Acquire) > MAX_BACKLOG_AGE_MS
    }
}

impl Transaction<'_> {
    /// Adds a new report to the expiry order, and returns the state in which it starts.
    pub(crate) fn schedule_expiry(&mut self, report: &StoredReport) -> ReportState {
        let entry = self.progress.age_limit.create_entry(&report.content);
        let midnight_ms = i64::from(self.progress.unix_day) * DAY_MS;
        if let Some((entry, now_ms)) = entry.as_ref().zip(self.unix_time_ms)
            && (midnight_ms + 1..=now_ms).contains(&entry.expires_at_ms)
            && !self.progress.has_expired_through(midnight_ms)
        {
            (self.pending_rows).insert(DUE_WRITE_KEY.to_vec(), Some(encode(&now_ms)));
        }
        self.insert_expiry_entry(entry)
    }

    /// Returns the state of a report that has `entry`.
    pub(crate) fn insert_expiry_entry(&mut self, entry: Option<ExpiryEntry>) -> ReportState {
        let Some(entry) = entry else {
            return ReportState::Live;
        };
        self.pending_rows.insert(entry.to_key(), Some(Vec::new()));
        self.progress.add_to_look_ahead(&entry);
        if self
            .progress
            .expiry_cursor
            .as_ref()
            .is_some_and(|cursor| entry <= *cursor)
        {
            return ReportState::Expired;
        }
        let next_expiry_ms = self
            .progress
            .next_expiry_ms
            .get_or_insert(entry.expires_at_ms);
        *next_expiry_ms = entry.expires_at_ms.min(*next_expiry_ms);
        ReportState::Live
    }

    /// Removes `report` from the expiry order.
    pub(crate) fn delete_expiry_entry(&mut self, report: &ValidReport) {
        let Some(entry) = self.progress.age_limit.create_entry(report) else {
            return;
        };
        self.pending_rows.insert(entry.to_key(), None);
        if Some(&entry) > self.progress.expiry_cursor.as_ref() && !self.has_legacy_rules {
            let deleted = &mut self.progress.deleted_expiries;
            deleted.count += 1;
            deleted.latest_ms = deleted.latest_ms.max(entry.expires_at_ms);
        }
    }

    /// Moves both cursors towards `unix_time_ms`, by a bounded number of reports.
    pub(crate) fn update_expiry(&mut self, unix_time_ms: i64) -> io::Result<()> {
        let midnight_ms = i64::from(self.progress.unix_day) * DAY_MS;
        let is_intraday = self.progress.has_expired_through(midnight_ms);
        self.is_advancing_time = !self.progress.is_cursor_ahead_of(unix_time_ms);
        self.move_expiry_cursor(unix_time_ms)?;
        self.update_look_ahead(unix_time_ms)?;
        self.refresh_timelines()?;
        self.is_advancing_time = false;
        self.backlog_age_ms = self.progress.get_backlog_age_ms(unix_time_ms);
        self.has_intraday_backlog = !self.progress.has_expired_through(unix_time_ms)
            && (is_intraday || self.read_value::<i64>(DUE_WRITE_KEY)? > Some(midnight_ms));
        // A backlog ends only with the commit, which updates the index.
        (self.state.backlog_age_ms).fetch_max(self.backlog_age_ms, Ordering::AcqRel);
        (self.state.has_intraday_backlog).fetch_or(self.has_intraday_backlog, Ordering::AcqRel);
        Ok(())
    }

    fn move_expiry_cursor(&mut self, unix_time_ms: i64) -> io::Result<()> {
        let cursor =
            (self.progress.expiry_cursor.clone()).unwrap_or(ExpiryEntry::create_position(i64::MIN));
        if self.progress.is_cursor_ahead_of(unix_time_ms) {
            let step = self.read_expiry_step(cursor, Direction::Backward, unix_time_ms)?;
            for (entry, record) in step.passed {
                self.write_expiry_state(&entry.report_id, record, ReportState::Live)?;
                self.progress.next_expiry_ms = Some(entry.expires_at_ms);
            }
            self.progress.expiry_cursor = step.next;
        } else if let Some(due_ms) =
            (self.progress.next_expiry_ms).filter(|&due_ms| due_ms <= unix_time_ms)
        {
            let start = cursor.max(ExpiryEntry::create_position(due_ms));
            let step = self.read_expiry_step(start, Direction::Forward, unix_time_ms)?;
            for (entry, record) in step.passed {
                self.write_expiry_state(&entry.report_id, record, ReportState::Expired)?;
                self.progress.expiry_cursor = Some(entry);
            }
            self.progress.next_expiry_ms = step.next.map(|next| next.expires_at_ms);
            if self.progress.deleted_expiries.latest_ms <= unix_time_ms {
                self.progress.deleted_expiries = DeletedExpiries::default();
            }
        }
        Ok(())
    }

    /// Reads a bounded number of the entries after `start` that expire at or before `boundary_ms`, or
    /// backward, of those from `start` that expire after it.
    pub(crate) fn read_expiry_step(
        &self,
        start: ExpiryEntry,
        direction: Direction,
        boundary_ms: i64,
    ) -> io::Result<ExpiryStep> {
        let is_forward = direction == Direction::Forward;
        let end = (self.progress.deleted_expiries)
            .select_scan_end_ms(boundary_ms.max(start.expires_at_ms))
            .filter(|_| is_forward)
            .map(ExpiryEntry::create_position);
        let range = match direction {
            Direction::Forward => (
                Bound::Excluded(start.to_key()),
                Bound::Excluded(
                    end.as_ref()
                        .map_or(vec![EXPIRY_PREFIX + 1], ExpiryEntry::to_key),
                ),
            ),
            Direction::Backward => (
                Bound::Included(vec![EXPIRY_PREFIX]),
                Bound::Included(start.to_key()),
            ),
        };
        let version = self.state.database.get_version()?;
        let mut passed = Vec::new();
        for row in (self.pending_rows).merge_range(&version.keyspaces[RECORDS], range, direction) {
            let entry = ExpiryEntry::from_key(&row?.0)?;
            if (entry.expires_at_ms <= boundary_ms) != is_forward
                || passed.len() == MAX_REPORTS_PER_UPDATE
            {
                return Ok(ExpiryStep {
                    passed,
                    next: Some(entry),
                });
            }
            let record = self.read_record(&entry.report_id)?;
            let Some(
                record @ Record {
                    report: Some(_), ..
                },
            ) = record
            else {
                return Err(create_corruption_error("an expiry entry has no report"));
            };
            passed.push((entry, record));
        }
        Ok(ExpiryStep { passed, next: end })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Forward,
    Backward,
}
