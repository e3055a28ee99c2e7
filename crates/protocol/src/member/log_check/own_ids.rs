//! Bounds the timestamps of the query IDs that this node itself has submitted, in this process and the previous one.
//!
//! A crash forgets the positions of the last answers, but not these bounds: an ID that is further ahead of the
//! committee's clock than the saved *lead* waits until a higher lead is saved, and every ID waits while the saved
//! record is older than [`MAX_UNSAVED_MS`].

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::LOG_RECORD_INTERVAL;
use super::used_timestamps::{MARGIN_MS, UsedTimestamps};
use crate::query::MAX_FUTURE_MS;
use crate::time::{MILLISECOND, Micros};
use crate::timestamp_set::TimestampSet;

/// The lead that every record covers.
const MIN_LEAD_MS: u64 = 500;
/// How long a raised lead lasts after the last ID that needed a quarter of it. That ID is in the past by then, and
/// the positions of its votes are saved.
const LEAD_LIFETIME: Micros = 5 * MAX_FUTURE_MS * MILLISECOND;
/// How far two readings of the committee's clock may disagree.
const CLOCK_ERROR_MS: u64 = 500;
/// An idle node saves its record this often.
const IDLE_SAVE_INTERVAL_MS: u64 = 10_000;
/// How long a process may have run after its last save. Without a limit, clocks that boot far ahead would stop queries.
const MAX_UNSAVED_MS: u64 = 3 * IDLE_SAVE_INTERVAL_MS;

/// The part of a [`LogRecord`](super::LogRecord) that describes the process which saved it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ProcessRecord {
    /// The last reading of the committee's clock, or 0 without one.
    unix_ms: u64,
    lead_ms: u64,
    /// Whether the process has opened no value since.
    pub is_final: bool,
    /// The IDs of earlier processes whose positions are still unknown.
    earlier_ids: TimestampSet,
    /// Whether the process has gone on after a failed save, so that [`MAX_UNSAVED_MS`] does not apply.
    #[serde(default)]
    is_unbounded: bool,
}

impl ProcessRecord {
    pub fn mark_unbounded(&mut self) {
        (self.lead_ms, self.is_final, self.is_unbounded) = (MAX_FUTURE_MS, false, true);
    }

    /// Returns whether saving `self` would add nothing of importance to `saved`.
    pub fn is_covered_by(&self, saved: &Self) -> bool {
        (self.lead_ms, self.is_final) == (saved.lead_ms, saved.is_final)
            && self.unix_ms.abs_diff(saved.unix_ms) < IDLE_SAVE_INTERVAL_MS
    }
}

#[derive(Default)]
pub(super) struct OwnIds {
    previous: ProcessRecord,
    /// Those of the earlier processes, from the first reading on.
    earlier_ids: TimestampSet,
    /// The first reading of the committee's clock, and its local time.
    first_reading: Option<(u64, Micros)>,
    /// The last reading.
    pub unix_ms: u64,
    /// Above every ID that this process has submitted.
    end_ms: u64,
    lead_ms: u64,
    /// The local time of the first reading after the last ID that needed `lead_ms`.
    lead_needed_at: Option<Micros>,
    saved_lead_ms: u64,
    /// The reading in the saved record. `None` if the driver keeps no record, or has marked it as unbounded.
    saved_ms: Option<u64>,
    retention_ms: u64,
}

impl OwnIds {
    pub fn new(previous: ProcessRecord) -> Self {
        Self {
            previous,
            saved_ms: Some(0),
            ..Self::default()
        }
    }

    /// Returns the record of this process. `needs_earlier_ids` is false once current positions have replaced the saved ones.
    pub fn create_record(&self, is_final: bool, needs_earlier_ids: bool) -> ProcessRecord {
        if self.first_reading.is_none() {
            return ProcessRecord {
                is_final: is_final && self.previous.is_final,
                ..self.previous.clone()
            };
        }
        ProcessRecord {
            unix_ms: self.unix_ms,
            lead_ms: self.lead_ms,
            is_final,
            earlier_ids: match needs_earlier_ids {
                true => self.earlier_ids.clone(),
                false => TimestampSet::EMPTY,
            },
            is_unbounded: false,
        }
    }

    pub fn handle_saved(&mut self, record: &ProcessRecord) {
        self.saved_lead_ms = record.lead_ms.min(self.lead_ms);
        self.saved_ms = Some(record.unix_ms);
    }

    pub fn handle_unbounded_record(&mut self) {
        (self.saved_lead_ms, self.saved_ms) = (MAX_FUTURE_MS, None);
    }

    /// Returns whether the next process will trust the saved record.
    pub fn is_bounded_by_record(&self) -> bool {
        self.saved_ms.is_some()
    }

    /// Takes the committee's clock. Returns whether this is its first reading.
    pub fn observe_clock(&mut self, unix_ms: u64, retention_ms: u64, now: Micros) -> bool {
        (self.unix_ms, self.retention_ms) = (unix_ms, retention_ms);
        self.expire_lead(now);
        if self.first_reading.is_some() {
            return false;
        }
        self.first_reading = Some((unix_ms, now));
        let saved_ms = self.previous.unix_ms;
        let max_duration_ms = match self.previous.is_final {
            true => 0,
            false => self.get_previous_max_unsaved_ms(),
        };
        let ids = self.compute_id_range(saved_ms, max_duration_ms, self.previous.lead_ms);
        self.earlier_ids = self.previous.earlier_ids.clone();
        self.earlier_ids.insert_range(ids);
        true
    }

    /// Lowers a lead that is no longer needed to one that covers every ID which is still ahead.
    fn expire_lead(&mut self, now: Micros) {
        if now >= *self.lead_needed_at.get_or_insert(now) + LEAD_LIFETIME {
            self.lead_ms = self.lead_ms.min(self.end_ms.saturating_sub(self.unix_ms));
            self.saved_lead_ms = self.saved_lead_ms.min(self.lead_ms);
            self.lead_needed_at = Some(now);
        }
    }

    fn get_previous_max_unsaved_ms(&self) -> u64 {
        match self.previous.is_unbounded {
            true => u64::MAX,
            false => MAX_UNSAVED_MS,
        }
    }

    /// Returns the IDs that a process with `lead_ms` may have opened, if it has stopped by now, and at most
    /// `max_duration_ms` after the reading `known_ms`.
    pub fn compute_id_range(
        &self,
        known_ms: u64,
        max_duration_ms: u64,
        lead_ms: u64,
    ) -> Range<u64> {
        let elapsed_ms =
            (self.unix_ms.checked_sub(known_ms)).unwrap_or(LOG_RECORD_INTERVAL / MILLISECOND);
        let stopped_ms = known_ms.saturating_add(elapsed_ms.min(max_duration_ms));
        let lead_ms = lead_ms.clamp(MIN_LEAD_MS, MAX_FUTURE_MS);
        known_ms.saturating_sub(self.retention_ms + CLOCK_ERROR_MS)
            ..stopped_ms.saturating_add(lead_ms + CLOCK_ERROR_MS)
    }

    /// Returns the IDs that a sibling with `lead_ms` may have opened before a restart. `heard_ms` is when this
    /// process last heard a majority of the earlier runs, if it has, and the restart is at most `silence_ms` later.
    pub fn compute_sibling_ids(
        &self,
        heard_ms: Option<u64>,
        silence_ms: u64,
        lead_ms: u64,
    ) -> Range<u64> {
        match heard_ms {
            Some(heard_ms) => {
                self.compute_id_range(heard_ms, MAX_UNSAVED_MS.max(silence_ms), lead_ms)
            }
            None => self.compute_id_range(
                self.previous.unix_ms,
                self.get_previous_max_unsaved_ms(),
                lead_ms,
            ),
        }
    }

    pub fn get_raised_lead_ms(&self) -> Option<u64> {
        Some(self.lead_ms).filter(|&lead_ms| lead_ms > MIN_LEAD_MS)
    }

    /// Takes an ID that is about to be submitted.
    pub fn observe_use(&mut self, timestamp_ms: u64) {
        self.end_ms = self.end_ms.max(timestamp_ms + 1);
    }

    /// Raises the lead to at least `lead_ms`, and returns whether it has changed.
    pub fn raise_lead(&mut self, lead_ms: u64) -> bool {
        if lead_ms > MIN_LEAD_MS.max(self.lead_ms / 4) {
            self.lead_needed_at = None;
        }
        let is_too_low = lead_ms > self.lead_ms.max(MIN_LEAD_MS);
        if is_too_low {
            self.lead_ms = (2 * lead_ms).min(MAX_FUTURE_MS).max(lead_ms);
        }
        is_too_low
    }

    /// Returns whether the saved record covers an ID that is `lead_ms` ahead of `unix_ms`.
    pub fn is_saved(&self, lead_ms: u64, unix_ms: u64) -> bool {
        lead_ms <= self.saved_lead_ms.max(MIN_LEAD_MS)
            && (self.saved_ms).is_none_or(|saved_ms| saved_ms.abs_diff(unix_ms) <= MAX_UNSAVED_MS)
    }

    /// Returns whether the saved record covers the current lead at the last reading.
    pub fn is_record_current(&self) -> bool {
        self.is_saved(self.lead_ms, self.unix_ms)
    }

    /// Returns the IDs that the earlier processes may have opened after their last save.
    pub fn get_earlier_ids(&self) -> &TimestampSet {
        &self.earlier_ids
    }

    /// Returns the IDs that this process has submitted.
    pub fn get_current_ids(&self) -> Range<u64> {
        0..self.end_ms.min(self.unix_ms.saturating_add(MARGIN_MS))
    }

    /// Returns the timestamps up to `end_ms` that are above every ID which this node has submitted, even if its
    /// record was old or lost.
    pub fn find_unused(&self, used: &UsedTimestamps, end_ms: u64, now: Micros) -> Range<u64> {
        let Some((first_ms, read_at)) = self.first_reading else {
            return end_ms..end_ms;
        };
        let started_ms = (self.unix_ms).saturating_sub(now.saturating_sub(read_at) / MILLISECOND);
        let earlier_end_ms = first_ms.max(started_ms).saturating_add(MARGIN_MS);
        (earlier_end_ms.max(used.get_earlier_end_ms(end_ms))).max(self.end_ms)..end_ms
    }
}
