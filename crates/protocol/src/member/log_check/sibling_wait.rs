//! Makes a node wait, after a restart without markers, until each sibling has compared it with its own positions.
//!
//! Shares carry later positions than statuses, so only the node that has opened a value is sure to notice its loss.

use serde::{Deserialize, Serialize};

use super::LogCheck;
use super::used_timestamps::MAX_DRIFT_MS;
use crate::log_history::{MAX_RESTARTS, RestartId};
use crate::message::SiblingLog;
use crate::query::MAX_FUTURE_MS;
use crate::suspect_ids::Lookup;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::timestamp_set::TimestampSet;

/// How long a connected sibling may take to check a restart. It has to connect to the new runs first.
const CHECK_TIMEOUT: Micros = 5 * SECOND;

/// A complete restart without a quorum of markers, in which this node has found no loss.
pub(super) struct UnmarkedRestart {
    pub id: RestartId,
    /// A lower bound on its age.
    pub age: Micros,
    /// Whether this node has never heard the earlier runs, so that it cannot account for its own IDs.
    pub has_unknown_runs: bool,
    /// Whether a process that has ended may have seen later positions. Its successor may be on an old disk, so
    /// no sibling's check then clears the IDs.
    pub has_outdated_positions: bool,
}

/// The IDs below `end_ms`, which only the wall clocks have dated. They may have been ahead, so a step back lowers it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ClockDatedIds {
    pub end_ms: u64,
    /// How far `end_ms` may be ahead of the committee's clock.
    max_lead_ms: u64,
}

impl ClockDatedIds {
    pub fn raise_end(&mut self, end_ms: u64, unix_ms: u64) {
        if end_ms > self.end_ms {
            (self.end_ms, self.max_lead_ms) = (end_ms, end_ms.saturating_sub(unix_ms));
        }
    }

    pub fn observe_clock(&mut self, unix_ms: u64) {
        self.end_ms = self.end_ms.min(unix_ms.saturating_add(self.max_lead_ms));
    }
}

/// The restarts that some sibling has not checked yet, and the IDs that become suspect unless it does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SiblingWait {
    restart_ids: Vec<RestartId>,
    has_unknown_runs: bool,
    has_outdated_positions: bool,
    /// The age of the newest restart, until the next reading of the clock has added its IDs.
    undated_age: Option<Micros>,
    ids: TimestampSet,
    clock_dated_ids: ClockDatedIds,
    /// The committee's clock and the local time at which this process last heard a majority of the earlier runs.
    #[serde(skip)]
    heard: Option<(u64, Micros)>,
    #[serde(skip)]
    started_at: Option<Micros>,
}

impl SiblingWait {
    pub fn add_restart(&mut self, restart: &UnmarkedRestart, heard: Option<(u64, Micros)>) {
        self.restart_ids.push(restart.id);
        // No sibling can list that many.
        self.restart_ids.truncate(MAX_RESTARTS + 1);
        self.has_unknown_runs |= restart.has_unknown_runs;
        self.has_outdated_positions |= restart.has_outdated_positions;
        self.undated_age = Some(restart.age.min(self.undated_age.unwrap_or(Micros::MAX)));
        self.heard = heard;
    }

    /// Forgets the local times of an earlier process.
    pub fn clear_local_times(&mut self) {
        (self.heard, self.started_at) = (None, None);
    }

    /// Returns whether the ID with `timestamp_ms` must wait.
    pub fn contains(&self, timestamp_ms: u64) -> bool {
        self.undated_age.is_some()
            || timestamp_ms < self.clock_dated_ids.end_ms
            || self.ids.find_range(timestamp_ms).is_some()
    }

    fn is_listed_in(&self, restart_ids: &[RestartId]) -> bool {
        self.restart_ids.iter().all(|id| restart_ids.contains(id))
    }
}

impl LogCheck {
    /// Advances the wait of `committee` after a reading of the clock. Returns whether it has made IDs suspect.
    pub(super) fn update_sibling_wait(&mut self, committee: u8, now: Micros) -> bool {
        let unix_ms = self.own_ids.unix_ms;
        let Some(log) = self.committees.get_mut(&committee) else {
            return false;
        };
        let Some(mut wait) = log.sibling_wait.take() else {
            return false;
        };
        self.date_sibling_wait(&mut wait, now);
        let confirmations = self.find_confirmations(committee, &wait);
        let awaits_links = !self.lacks_siblings() || now < self.siblings_due_at;
        let is_in_time = now < *wait.started_at.get_or_insert(now) + CHECK_TIMEOUT;
        let Some(log) = self.committees.get_mut(&committee) else {
            return false;
        };
        if wait.has_outdated_positions {
            log.suspects.insert_timestamps(Lookup::AnyValue, &wait.ids);
        }
        if confirmations.is_none() && self.node_count > 1 && awaits_links && is_in_time {
            log.sibling_wait = Some(wait);
            return false;
        }
        self.has_urgent_change = true;
        if confirmations.is_none() || wait.has_outdated_positions {
            (log.clock_dated_ids).raise_end(wait.clock_dated_ids.end_ms, unix_ms);
        }
        let Some(confirmations) = confirmations else {
            log.suspects.insert_timestamps(Lookup::AnyValue, &wait.ids);
            return true;
        };
        for sibling in confirmations {
            log.suspects.merge(&sibling.suspects);
            (log.clock_dated_ids).raise_end(sibling.clock_dated_end_ms, unix_ms);
        }
        false
    }

    fn date_sibling_wait(&self, wait: &mut SiblingWait, now: Micros) {
        let unix_ms = self.own_ids.unix_ms;
        wait.clock_dated_ids.observe_clock(unix_ms);
        let Some(age) = wait.undated_age.take() else {
            return;
        };
        let lead_ms = self.get_max_sibling_lead_ms();
        let ids = match wait.heard {
            Some((heard_ms, heard_at)) if heard_at.saturating_add(age) <= now => {
                let silence_ms = (now - heard_at - age) / MILLISECOND;
                (self.own_ids).compute_sibling_ids(Some(heard_ms), silence_ms, lead_ms)
            }
            // No monotonic clock shows for how long the siblings have served without this process. If it has heard
            // the majority only after the restart, those runs are the new ones, whose clocks may be ahead.
            _ => {
                let restarted_ms = unix_ms.saturating_sub(age / MILLISECOND);
                let end_ms = self.own_ids.compute_id_range(restarted_ms, 0, lead_ms).end;
                wait.clock_dated_ids.raise_end(end_ms, unix_ms);
                self.own_ids.compute_sibling_ids(None, 0, lead_ms)
            }
        };
        wait.ids.insert_range(ids);
    }

    /// Returns the states of the siblings that account for every node: one whose own wait has ended, or else all.
    fn find_confirmations(&self, committee: u8, wait: &SiblingWait) -> Option<Vec<SiblingLog>> {
        // A later end is from before a step back of the clocks. Here it would count as a lead, and never fall.
        let max_end_ms = (self.own_ids)
            .compute_id_range(self.own_ids.unix_ms, 0, MAX_FUTURE_MS)
            .end
            + MAX_DRIFT_MS;
        let siblings = || {
            (self.list_logs_of_siblings(committee))
                .filter(|log| log.clock_dated_end_ms <= max_end_ms)
        };
        if let Some(serving) = siblings().find(|log| wait.is_listed_in(&log.served_restarts)) {
            return Some(vec![serving.clone()]);
        }
        let checked = siblings().filter(|log| wait.is_listed_in(&log.checked_restarts));
        let checked = Vec::from_iter(checked);
        (!wait.has_unknown_runs && checked.len() + 1 >= self.node_count)
            .then(|| checked.into_iter().cloned().collect())
    }
}
