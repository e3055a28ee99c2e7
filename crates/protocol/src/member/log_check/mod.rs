//! Binds query IDs to the decision log that may have decided them.
//!
//! A gateway counts an acceptor's shares only after it has checked the history of that run. If the committee
//! may have lost values, the gateway refuses every ID that its member may have used until then. See
//! `journal/design/lost-decision-logs.md`.

mod continuity;
#[cfg(test)]
mod tests;
mod used_timestamps;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::continuity::Continuity;
use self::used_timestamps::UsedTimestamps;
use super::links::AggregatorAddress;
use crate::log_history::RunPosition;
use crate::message::{LogStatus, Rejection};
use crate::query::QueryId;
use crate::time::{Micros, SECOND};
use crate::timestamp_set::TimestampSet;

/// How long the driver may leave new positions unsaved.
pub const LOG_RECORD_INTERVAL: Micros = 2 * SECOND;
/// The age of a run from which gateways no longer wait for the loss reports of member nodes that may be down.
const LOSS_REPORT_TIMEOUT: Micros = 2 * SECOND;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct CommitteeLog {
    continuity: Continuity,
    /// Whether this node has seen a query or a vote. Until then, a consortium can be founded again at once.
    is_used: bool,
    /// The timestamps of the IDs whose values may be lost.
    lost: TimestampSet,
    /// The least age of a loss that enters `lost` with the next reading of the committee's clock.
    undated_loss_age: Option<Micros>,
}

/// What a member node knows of the committees' logs, as it outlives the process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRecord {
    committees: BTreeMap<u8, CommitteeLog>,
    used: TimestampSet,
}

impl LogRecord {
    /// Returns the record of a node that only knows that `committees` have decided something.
    pub fn from_used_committees(
        committees: impl Iterator<Item = u8>,
        aggregator_count: u8,
    ) -> Self {
        let log = CommitteeLog {
            continuity: Continuity::from_nonempty_disks(aggregator_count),
            is_used: true,
            ..CommitteeLog::default()
        };
        Self {
            committees: committees.map(|number| (number, log.clone())).collect(),
            used: TimestampSet::default(),
        }
    }

    /// Returns whether only time has passed between the two records.
    pub fn has_same_logs(&self, other: &Self) -> bool {
        self.committees == other.committees
    }
}

#[derive(Default)]
pub(super) struct LogCheck {
    committees: BTreeMap<u8, CommitteeLog>,
    used: UsedTimestamps,
    /// See [`Status::lost_timestamps`](crate::message::Status::lost_timestamps). One aggregator's word is never saved.
    relayed: BTreeMap<AggregatorAddress, TimestampSet>,
    /// Whether each acceptor may still relay a loss that precedes its run. Its shares do not count meanwhile.
    awaits_reports: BTreeMap<AggregatorAddress, bool>,
    /// The last reading of the committee's clock.
    unix_ms: u64,
    /// Set by a new run, a first use or a loss, which the driver saves at once.
    pub has_urgent_change: bool,
}

impl LogCheck {
    pub fn from_record(LogRecord { committees, used }: LogRecord) -> Self {
        Self {
            committees,
            used: UsedTimestamps::new(used),
            ..Self::default()
        }
    }

    pub fn create_record(&self, now: Micros) -> LogRecord {
        LogRecord {
            committees: self.committees.clone(),
            used: self.used.list_older_than(0, now + LOG_RECORD_INTERVAL),
        }
    }

    /// Returns the admitted run of `acceptor`, once [`Self::get_lost_timestamps`] has every loss that was found.
    pub fn get_run_id(&self, acceptor: AggregatorAddress) -> Option<u32> {
        let log = self.committees.get(&acceptor.committee)?;
        (log.continuity.get_run_id(acceptor.aggregator)).filter(|_| log.undated_loss_age.is_none())
    }

    /// Returns the timestamps of the IDs whose values this node has found that `committee` may have lost.
    pub fn get_lost_timestamps(&self, committee: u8) -> TimestampSet {
        let log = self.committees.get(&committee);
        log.map(|log| log.lost.clone()).unwrap_or_default()
    }

    /// Replaces the losses that `sender` relays from other member nodes.
    pub fn set_relayed_losses(&mut self, sender: AggregatorAddress, lost: TimestampSet) {
        if lost.list_ranges().is_empty() {
            self.relayed.remove(&sender);
        } else {
            self.relayed.insert(sender, lost);
        }
    }

    /// Takes the `status` of `acceptor`, and returns whether its shares count.
    pub fn check_status(
        &mut self,
        acceptor: AggregatorAddress,
        status: &LogStatus,
        aggregator_count: usize,
        roster: u32,
    ) -> bool {
        let committee = acceptor.committee;
        let get_anchor = |check: &Self| check.committees.get(&committee)?.continuity.get_anchor();
        let previous_anchor = get_anchor(self);
        let is_admitted = self.check_run(acceptor, status, aggregator_count, roster);
        // Without a new restart, earlier reports suffice, so a rolling restart never waits.
        let may_lack_reports = get_anchor(self) != previous_anchor
            || !self.awaits_reports.contains_key(&acceptor)
            || (self.awaits_reports.iter())
                .any(|(other, &awaits)| awaits && other.committee == committee);
        let awaits_reports =
            may_lack_reports && !status.has_all_reports && status.run_age < LOSS_REPORT_TIMEOUT;
        self.awaits_reports.insert(acceptor, awaits_reports);
        is_admitted && !awaits_reports
    }

    /// Returns whether `acceptor` may still relay a loss that precedes its run.
    pub fn awaits_reports(&self, acceptor: AggregatorAddress) -> bool {
        self.awaits_reports.get(&acceptor) == Some(&true)
    }

    /// Checks the history in `status` if its run is new, and returns whether that run is admitted.
    fn check_run(
        &mut self,
        acceptor: AggregatorAddress,
        status: &LogStatus,
        aggregator_count: usize,
        roster: u32,
    ) -> bool {
        let is_admitted = self.observe_position(acceptor, status.synced);
        let Some(history) = status.history.as_ref().filter(|_| !is_admitted) else {
            return is_admitted;
        };
        // A handover cannot give an added committee the values that an older one has lost.
        let mut new_log = CommitteeLog::default();
        (self.committees.range(..acceptor.committee))
            .for_each(|(_, older)| new_log.lost.merge(&older.lost));
        let log = self.committees.entry(acceptor.committee).or_insert(new_log);
        log.is_used |= status.synced.position.shows_votes() || history.shows_votes();
        if (log.continuity).find_loss(acceptor.aggregator, history, aggregator_count) && log.is_used
        {
            let age = log.undated_loss_age.get_or_insert(Micros::MAX);
            *age = status.run_age.min(*age);
        }
        log.continuity
            .admit_run(acceptor.aggregator, status.synced, roster);
        let is_admitted = self.observe_position(acceptor, status.synced);
        self.has_urgent_change |= is_admitted;
        is_admitted
    }

    /// Records how far `acceptor` has got, and returns whether that run is admitted.
    pub fn observe_position(&mut self, acceptor: AggregatorAddress, synced: RunPosition) -> bool {
        if synced.position.shows_votes() {
            self.observe_use(acceptor.committee);
        }
        (self.committees.get_mut(&acceptor.committee))
            .is_some_and(|log| log.continuity.observe_position(acceptor.aggregator, synced))
    }

    /// Records that `committee` may decide a query.
    pub fn observe_use(&mut self, committee: u8) {
        if let Some(log) = self.committees.get_mut(&committee) {
            self.has_urgent_change |= !std::mem::replace(&mut log.is_used, true);
        }
    }

    /// Takes the committee's clock, while a majority is heard. Returns the committees whose losses it has dated.
    pub fn observe_clock(&mut self, unix_ms: u64, now: Micros) -> Vec<u8> {
        self.unix_ms = unix_ms;
        self.used.observe_clock(unix_ms, now);
        let mut committees = Vec::new();
        for (&committee, log) in &mut self.committees {
            if let Some(age) = log.undated_loss_age.take() {
                log.lost.merge(&self.used.list_older_than(age, now));
                committees.push(committee);
                self.has_urgent_change = true;
            }
        }
        committees
    }

    /// Returns the end of a range of lost IDs of `committee` that has `timestamp_ms`.
    fn find_lost_end_ms(&self, committee: u8, timestamp_ms: u64) -> Option<u64> {
        let relayed = (self.relayed.iter()).filter(|(sender, _)| sender.committee == committee);
        let own = self.committees.get(&committee).map(|log| &log.lost);
        let sets = relayed.map(|(_, lost)| lost).chain(own);
        sets.filter_map(|lost| Some(lost.find_range(timestamp_ms)?.end))
            .max()
    }

    /// Returns until when new query IDs are refused, if some committee's lost ones include the present.
    pub fn find_refusal_end_ms(&self) -> Option<u64> {
        let committees = self.committees.keys();
        committees
            .filter_map(|&committee| self.find_lost_end_ms(committee, self.unix_ms))
            .max()
    }

    /// Rejects an ID whose value `committee` may have lost. While that holds for new IDs too, the rejection is provisional.
    pub fn check_query_id(&self, committee: u8, query_id: QueryId) -> Result<(), Rejection> {
        let is_lost = |timestamp_ms| self.find_lost_end_ms(committee, timestamp_ms).is_some();
        if (self.committees.get(&committee)).is_some_and(|log| log.undated_loss_age.is_some()) {
            Err(Rejection::Unavailable)
        } else if !is_lost(query_id.get_timestamp_ms()) {
            Ok(())
        } else if is_lost(self.unix_ms) {
            Err(Rejection::Unavailable)
        } else {
            Err(Rejection::Expired)
        }
    }

    /// Like [`Self::check_query_id`], for a value that has just been opened. A loss may have been found meanwhile.
    pub fn admit_opening(&mut self, committee: u8, query_id: QueryId) -> Result<(), Rejection> {
        self.check_query_id(committee, query_id)?;
        self.used.observe_opening(query_id.get_timestamp_ms());
        Ok(())
    }
}
