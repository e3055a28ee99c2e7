//! A second cursor, which runs days ahead of the expiry cursor. The live reports between the two are
//! *scheduled*: each of their tokens has a [`Timeline`], in a row and in memory.

use std::collections::hash_map;
use std::io;

use foldhash::HashMap;
use nilhaven_crypto::{Token, TokenHash};
use nilhaven_index::Features;
use nilhaven_standby::DAY_COUNT;
use serde::{Deserialize, Serialize};

use super::cursor::Direction;
use super::timeline::{DAY_MS, ScheduledReports, Timeline};
use crate::engine::database::convert_error;
use crate::state::applied::{RECORDS, State};
use crate::state::schema::{ExpiryEntry, Progress, SCHEDULE_PREFIX};
use crate::state::scoring::tally::Tally;
use crate::state::transaction::Transaction;
use crate::types::codec::{create_corruption_error, decode, encode};
use crate::types::report::StoredReport;

/// It reaches the start of a new shard's last day. With the half day, the reports of one midnight are
/// scheduled at noon, and not while those of another expire.
const LOOK_AHEAD_MS: i64 = (DAY_COUNT as i64 - 1) * DAY_MS + DAY_MS / 2;
/// Only a corrected clock leaves the cursor further ahead. It then moves back, to free the memory.
const MAX_LOOK_AHEAD_MS: i64 = LOOK_AHEAD_MS + DAY_MS;
/// The most combinations of an expiry time and features in a token's row. The storage tests have few reports.
const MAX_INLINE_GROUPS: usize = if cfg!(test) { 3 } else { 256 };

/// The position of the cursor. It is never before the expiry cursor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LookAhead {
    /// Live reports at or before this position are scheduled.
    position: ExpiryEntry,
    /// No entry after `position` has an earlier expiry time. `None` if there is no such entry.
    next_expiry_ms: Option<i64>,
}

/// The value of a token's row.
#[derive(Default, Serialize, Deserialize)]
struct Schedule {
    timeline: Timeline,
    reports: ScheduledReports,
    /// The tally of the scheduled reports, once they have moved from `reports` to [rows](crate::state::expiry::schedule_rows).
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    row_tally: Option<Box<Tally>>,
}

/// The schedules that a transaction has changed.
#[derive(Default)]
pub(crate) struct PendingSchedules {
    schedules: HashMap<TokenHash, Schedule>,
    /// The tokens whose `reports` have changed since their `timeline` was computed.
    outdated_tokens: Vec<Token>,
}

impl PendingSchedules {
    pub(crate) fn list_rows(&self) -> impl Iterator<Item = (Vec<u8>, Option<Vec<u8>>)> {
        self.schedules.iter().map(|(&hash, schedule)| {
            let value = (!schedule.reports.is_empty() || schedule.row_tally.is_some())
                .then(|| encode(schedule));
            (create_schedule_key(hash), value)
        })
    }

    /// Must follow the update of the index, and readers must read the two in the opposite order.
    /// Otherwise they could combine an expired report's index entry with a timeline that lacks it.
    pub(crate) fn publish_timelines(self, state: &State) {
        for (hash, schedule) in self.schedules {
            state.timelines.set(hash, schedule.timeline);
        }
    }
}

fn create_schedule_key(hash: TokenHash) -> Vec<u8> {
    encode(&(SCHEDULE_PREFIX, hash))
}

impl Progress {
    /// Returns the expiry time of the first live report that is not scheduled. Levels are exact before it.
    pub(crate) fn get_unscheduled_expiry_ms(&self) -> Option<i64> {
        (self.look_ahead.as_ref()).map_or(self.next_expiry_ms, |cursor| cursor.next_expiry_ms)
    }

    /// Returns whether every report that expires at or before `unix_time_ms` is expired or scheduled.
    pub(crate) fn has_scheduled_through(&self, unix_time_ms: i64) -> bool {
        (self.get_unscheduled_expiry_ms()).is_none_or(|time_ms| time_ms > unix_time_ms)
    }

    /// Returns whether a command at `unix_time_ms` would move the look-ahead cursor.
    pub(crate) fn is_look_ahead_due(&self, unix_time_ms: i64) -> bool {
        self.select_look_ahead_direction(unix_time_ms).is_some()
    }

    fn select_look_ahead_direction(&self, unix_time_ms: i64) -> Option<Direction> {
        let cursor = self.look_ahead.as_ref()?;
        // After a retraction, `cursor.next_expiry_ms` can be due although no report is.
        let is_overtaken =
            !self.has_scheduled_through(unix_time_ms) && !self.has_expired_through(unix_time_ms);
        if is_overtaken || self.is_cursor_ahead_of(unix_time_ms) {
            // The expiry cursor catches up first.
            None
        } else if cursor.position.expires_at_ms > unix_time_ms.saturating_add(MAX_LOOK_AHEAD_MS) {
            Some(Direction::Backward)
        } else {
            (cursor.next_expiry_ms? < unix_time_ms.saturating_add(LOOK_AHEAD_MS))
                .then_some(Direction::Forward)
        }
    }

    /// Creates the cursor. Only a log entry may, because the replicas of an earlier release are upgraded
    /// at different log positions.
    pub(crate) fn start_look_ahead(&mut self) {
        self.look_ahead.get_or_insert(LookAhead {
            position: ExpiryEntry::create_position(i64::MIN),
            next_expiry_ms: self.next_expiry_ms,
        });
        self.follow_expiry_cursor();
    }

    fn follow_expiry_cursor(&mut self) {
        if let Some(cursor) = &mut self.look_ahead
            && let Some(last_expired) = &self.expiry_cursor
            && *last_expired > cursor.position
        {
            cursor.position = last_expired.clone();
            cursor.next_expiry_ms = self.next_expiry_ms;
        }
    }

    /// Accounts for a new `entry` in the expiry order.
    pub(crate) fn add_to_look_ahead(&mut self, entry: &ExpiryEntry) {
        if let Some(cursor) = &mut self.look_ahead
            && *entry > cursor.position
        {
            let next_expiry_ms = cursor.next_expiry_ms.get_or_insert(i64::MAX);
            *next_expiry_ms = entry.expires_at_ms.min(*next_expiry_ms);
        }
    }
}

impl State {
    pub(crate) fn load_timelines(&self) -> io::Result<()> {
        let version = self.database.get_version()?;
        for row in version.keyspaces[RECORDS].prefix([SCHEDULE_PREFIX]) {
            let (key, value) = row.into_inner().map_err(convert_error)?;
            let (_, hash): (u8, TokenHash) = decode(&key)?;
            self.timelines
                .set(hash, decode::<Schedule>(&value)?.timeline);
        }
        Ok(())
    }
}

impl Transaction<'_> {
    pub(crate) fn get_timeline(&self, hash: TokenHash) -> Timeline {
        match self.pending_schedules.schedules.get(&hash) {
            Some(schedule) => schedule.timeline.clone(),
            None => self.state.timelines.get(hash),
        }
    }

    /// Updates the schedules for a `report` that starts or stops counting.
    pub(crate) fn update_schedules(
        &mut self,
        report: &StoredReport,
        is_added: bool,
    ) -> io::Result<()> {
        if let Some(LookAhead { position, .. }) = &self.progress.look_ahead
            && let Some(time_ms) = self.progress.age_limit.get_expiry_ms(&report.content)
            && (time_ms, &report.content.report_id) <= (position.expires_at_ms, &position.report_id)
        {
            return self.set_scheduled(report, time_ms, is_added);
        }
        // Any other report is in every step of its tokens' timelines.
        for token in self.list_counted_tokens(report)? {
            if !self.get_timeline(token.to_hash()).is_empty() {
                self.edit_schedule(token)?;
            }
        }
        Ok(())
    }

    fn set_scheduled(
        &mut self,
        report: &StoredReport,
        expires_at_ms: i64,
        is_scheduled: bool,
    ) -> io::Result<()> {
        let features = report.to_features();
        for token in self.list_counted_tokens(report)? {
            if !self.change_schedule(token, (expires_at_ms, features), is_scheduled)? {
                return Err(create_corruption_error(
                    "a scheduled report is missing from its token's row",
                ));
            }
        }
        Ok(())
    }

    /// Returns false if the report to remove is not scheduled.
    fn change_schedule(
        &mut self,
        token: Token,
        (time_ms, features): (i64, Features),
        is_added: bool,
    ) -> io::Result<bool> {
        let schedule = self.edit_schedule(token)?;
        if schedule.reports.count_groups() >= MAX_INLINE_GROUPS {
            let reports = std::mem::take(&mut schedule.reports);
            let tally = schedule.row_tally.get_or_insert_default();
            for (_, features, count) in reports.list_groups() {
                tally.add_reports(&features, count);
            }
            for (time_ms, features, count) in reports.list_groups() {
                self.change_report_rows(token.to_hash(), (time_ms, features), count.into())?;
            }
            return self.change_schedule(token, (time_ms, features), is_added);
        }
        let Some(tally) = &mut schedule.row_tally else {
            if is_added {
                schedule.reports.add_report(time_ms, features);
            }
            return Ok(is_added || schedule.reports.remove_report(time_ms, features).is_some());
        };
        if is_added {
            tally.add_report(&features);
        } else if tally.remove_report(&features).is_none() {
            return Ok(false);
        } else if tally.to_features().is_none() {
            schedule.row_tally = None;
        }
        self.change_report_rows(
            token.to_hash(),
            (time_ms, features),
            if is_added { 1 } else { -1 },
        )
    }

    /// Marks the timeline of `token` as outdated, and returns its schedule.
    fn edit_schedule(&mut self, token: Token) -> io::Result<&mut Schedule> {
        let (hash, pending) = (token.to_hash(), &mut self.pending_schedules);
        pending.outdated_tokens.push(token);
        let schedule = match pending.schedules.entry(hash) {
            hash_map::Entry::Vacant(vacant) if !self.state.timelines.get(hash).is_empty() => {
                let stored = self.state.read_value(&create_schedule_key(hash))?;
                vacant
                    .insert(stored.ok_or_else(|| create_corruption_error("a timeline has no row"))?)
            }
            entry => entry.or_default(),
        };
        Ok(schedule)
    }

    /// Recomputes the outdated timelines. That may read hundreds of a token's scheduled reports,
    /// so it is done once for many changes.
    pub(crate) fn refresh_timelines(&mut self) -> io::Result<()> {
        let mut tokens = std::mem::take(&mut self.pending_schedules.outdated_tokens);
        tokens.sort_unstable();
        tokens.dedup();
        for token in tokens {
            let pending = self.load_tally(token)?;
            let (entry, tally) = (pending.to_index_entry(), pending.tally.clone());
            let hash = token.to_hash();
            let schedule = &self.pending_schedules.schedules[&hash];
            let timeline = match &schedule.row_tally {
                Some(scheduled) => self.compute_timeline_from_rows(hash, tally, scheduled)?,
                None => schedule.reports.compute_timeline(tally),
            };
            let timeline = timeline.ok_or_else(|| {
                create_corruption_error("a scheduled report is missing from the index")
            })?;
            let schedule = self.pending_schedules.schedules.entry(hash).or_default();
            let previous = std::mem::replace(&mut schedule.timeline, timeline.clone());
            self.track_levels(hash, [entry; 2], [&previous, &timeline]);
        }
        Ok(())
    }

    /// Moves the cursor towards its distance from `unix_time_ms`, by a bounded number of reports.
    pub(crate) fn update_look_ahead(&mut self, unix_time_ms: i64) -> io::Result<()> {
        self.progress.follow_expiry_cursor();
        let direction = self.progress.select_look_ahead_direction(unix_time_ms);
        let Some(mut cursor) = self.progress.look_ahead.clone() else {
            return Ok(());
        };
        let target = ExpiryEntry::create_position(unix_time_ms.saturating_add(LOOK_AHEAD_MS));
        if let Some(direction) = direction {
            let is_forward = direction == Direction::Forward;
            let start = match cursor.next_expiry_ms.filter(|_| is_forward) {
                Some(time_ms) => {
                    (cursor.position.clone()).max(ExpiryEntry::create_position(time_ms))
                }
                None => cursor.position.clone(),
            };
            let step = self.read_expiry_step(start, direction, target.expires_at_ms - 1)?;
            for (entry, record) in &step.passed {
                if let Some(report) = &record.report {
                    self.set_scheduled(report, entry.expires_at_ms, is_forward)?;
                }
            }
            let last_passed = step.passed.last().map(|(entry, _)| entry);
            if is_forward {
                cursor.position = last_passed.cloned().unwrap_or(cursor.position);
                cursor.next_expiry_ms = step.next.map(|next| next.expires_at_ms);
            } else {
                cursor.position = step
                    .next
                    .as_ref()
                    .map_or(&target, |next| next.max(&target))
                    .clone();
                cursor.next_expiry_ms =
                    (last_passed.map(|entry| entry.expires_at_ms)).or(cursor.next_expiry_ms);
            }
        }
        if cursor
            .next_expiry_ms
            .is_none_or(|time_ms| time_ms >= target.expires_at_ms)
        {
            // A later save before `target` is then scheduled at once, however large its command is.
            cursor.position = cursor.position.max(target);
        }
        self.progress.look_ahead = Some(cursor);
        Ok(())
    }
}
