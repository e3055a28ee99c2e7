//! Binds query IDs to the decision log that may have decided them.
//!
//! A gateway counts an acceptor's shares only after it has checked the history of that run. If the committee
//! may have lost values, every ID that may have been used until then is *suspect*: it gets its existing value, but
//! never a new one. See `journal/design/lost-decision-logs.md`.

mod added_committees;
mod continuity;
mod idle_links;
mod own_ids;
mod reports;
mod sibling_logs;
mod sibling_wait;
#[cfg(test)]
mod tests;
mod used_timestamps;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(super) use self::added_committees::count_older_committees;
use self::continuity::{Continuity, Loss};
use self::idle_links::LinkState;
use self::own_ids::{OwnIds, ProcessRecord};
use self::reports::ReportWait;
use self::sibling_wait::{ClockDatedIds, SiblingWait};
use self::used_timestamps::{MAX_DRIFT_MS, UsedTimestamps};
use super::links::AggregatorAddress;
use crate::log_history::RunPosition;
use crate::message::{LogStatus, Rejection, SiblingLog};
use crate::query::{MAX_FUTURE_MS, QueryId};
use crate::suspect_ids::{Lookup, SuspectIds};
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::timestamp_set::TimestampSet;

/// How long the driver may leave new positions unsaved.
pub const LOG_RECORD_INTERVAL: Micros = 2 * SECOND;
/// How long a starting node that finds a loss waits for its siblings, which may have settled it long ago.
const SIBLING_TIMEOUT: Micros = 2 * SECOND;
/// How long queries wait for a save of the record before they go to a sibling.
const SAVE_TIMEOUT: Micros = SECOND / 2;

/// The findings that enter [`CommitteeLog::suspects`] with the next reading of the committee's clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
struct Undated {
    loss: Option<Loss>,
    /// Whether a restart may have lost votes whose positions only the previous process or a sibling has seen.
    has_unsaved_positions: bool,
    /// Whether the history has dropped restarts that this node has never seen.
    has_missed_restarts: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
struct CommitteeLog {
    continuity: Continuity,
    /// Whether this node has seen a query or a vote. Until then, a consortium can be founded again at once.
    is_used: bool,
    suspects: SuspectIds,
    /// Further IDs with [`Lookup::AnyValue`]. Aggregators do not relay them, since their end can fall.
    clock_dated_ids: ClockDatedIds,
    undated: Undated,
    sibling_wait: Option<SiblingWait>,
    /// See [`idle_links`].
    idle_aggregators: BTreeSet<u8>,
    /// How often an aggregator has left `idle_aggregators`.
    activation_count: u64,
    /// For each node of the member, the timestamps that its last loss has made suspect although it had not used them.
    unused_timestamps: BTreeMap<u8, Range<u64>>,
    reports: ReportWait,
    /// Whether the machine has rebooted since the node last heard a quorum. Its record may then be old, and no
    /// monotonic clock shows that the committee's clock has not gone back with it.
    has_time_gap: bool,
}

impl CommitteeLog {
    fn is_dated(&self) -> bool {
        self.undated == Undated::default()
    }

    /// Returns the timestamps that none of `node_count` nodes had used before the last loss, if all have said so.
    fn find_unused_timestamps(&self, node_count: usize) -> Option<Range<u64>> {
        let ranges = self.unused_timestamps.values().cloned();
        ranges
            .reduce(|first, second| first.start.max(second.start)..first.end.min(second.end))
            .filter(|_| self.unused_timestamps.len() >= node_count)
    }

    fn is_served(&self) -> bool {
        self.is_dated() && self.sibling_wait.is_none() && !self.reports.lacks_min_reports()
    }

    /// Returns whether it is still open if the ID with `timestamp_ms` is suspect.
    fn is_pending(&self, timestamp_ms: u64) -> bool {
        !self.is_dated()
            || (self.sibling_wait.as_ref()).is_some_and(|wait| wait.contains(timestamp_ms))
    }
}

/// What a member node knows of the committees' logs, as it outlives the process.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRecord {
    committees: BTreeMap<u8, CommitteeLog>,
    used: TimestampSet,
    /// `None` in the record of a release that did not tell a crash from a stop.
    process: Option<ProcessRecord>,
    /// See [`LogCheck::sibling_leads`].
    #[serde(default)]
    sibling_leads: BTreeMap<u8, u64>,
    /// The number of the member's nodes, or 0 if it is unknown.
    #[serde(default)]
    node_count: usize,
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
            ..Self::default()
        }
    }

    /// Notes that the record is from an earlier boot of the machine.
    pub fn mark_time_gap(&mut self) {
        (self.committees.values_mut()).for_each(|log| log.has_time_gap = true);
    }

    /// Notes that the node has served queries after it failed to replace the record, for any time and with any lead.
    pub fn mark_unbounded(&mut self) {
        self.process.get_or_insert_default().mark_unbounded();
        (self.committees.values_mut()).for_each(|log| log.idle_aggregators.clear());
    }

    /// Returns whether only a little time has passed between the two records.
    pub fn has_same_logs(&self, other: &Self) -> bool {
        self.committees == other.committees
            && self.sibling_leads == other.sibling_leads
            && (self.process.as_ref().zip(other.process.as_ref()))
                .is_some_and(|(process, other)| process.is_covered_by(other))
    }
}

/// Why and how long a node refuses new queries of a committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogRefusal {
    /// The Unix time from which new IDs are not suspect.
    pub end_ms: u64,
    /// Whether a loss has been shown. Otherwise the node only cannot exclude one.
    pub has_loss: bool,
}

#[derive(Default)]
pub(super) struct LogCheck {
    /// The number of this node, and of the member's nodes.
    node: u8,
    node_count: usize,
    committees: BTreeMap<u8, CommitteeLog>,
    used: UsedTimestamps,
    own_ids: OwnIds,
    /// See [`Status::suspect_ids`](crate::message::Status::suspect_ids). One aggregator's word is never saved.
    relayed: BTreeMap<AggregatorAddress, SuspectIds>,
    /// The last state of each connected sibling.
    sibling_logs: BTreeMap<u8, Vec<SiblingLog>>,
    /// How far the query IDs of each sibling may be ahead, in milliseconds, and when it last said so.
    sibling_leads: BTreeMap<u8, u64>,
    lead_heard_at: BTreeMap<u8, Micros>,
    /// The last reading of the committee's clock, and its local time, at the last status of each admitted run.
    heard: BTreeMap<AggregatorAddress, (u64, Micros)>,
    /// [`Self::read_at`] at the first status of the last run that has had to wait. See [`added_committees`].
    first_heard_at: BTreeMap<AggregatorAddress, (u32, Micros)>,
    /// The local time of the last reading.
    read_at: Micros,
    links: BTreeMap<AggregatorAddress, LinkState>,
    /// Since when the saved record has not covered the current time and lead.
    unsaved_since: Option<Micros>,
    /// [`SIBLING_TIMEOUT`] after the first reading of the clock.
    siblings_due_at: Micros,
    /// When the age of each committee's undated loss was last raised.
    loss_aged_at: BTreeMap<u8, Micros>,
    /// Set once the record is final. The node then opens no value.
    pub is_stopped: bool,
    /// Set by a new run, a first use, a higher lead or a loss, which the driver saves at once.
    pub has_urgent_change: bool,
}

impl LogCheck {
    /// Creates the state of node number `node` among `node_count`, from the `record` of its previous process.
    pub fn from_record(mut record: LogRecord, node: u8, node_count: usize) -> Self {
        for log in record.committees.values_mut() {
            if (record.process.as_ref()).is_some_and(|process| !process.is_final) {
                (log.continuity).mark_positions_outdated(&log.idle_aggregators);
            }
            log.reports.clear_runs();
            (log.sibling_wait.iter_mut()).for_each(SiblingWait::clear_local_times);
            // An added node has used no ID before a loss that all earlier nodes have reported.
            if record.node_count > 0
                && let Some(unused) = log.find_unused_timestamps(record.node_count)
            {
                for added in record.node_count..node_count {
                    log.unused_timestamps
                        .entry(added as u8)
                        .or_insert(unused.clone());
                }
            }
        }
        Self {
            node,
            node_count,
            committees: record.committees,
            used: UsedTimestamps::new(record.used),
            sibling_leads: record.sibling_leads,
            own_ids: OwnIds::new(record.process.unwrap_or_default()),
            ..Self::default()
        }
    }

    pub fn create_record(&self, now: Micros) -> LogRecord {
        let needs_earlier_ids = (self.committees.values())
            .any(|log| !log.is_dated() || log.continuity.has_outdated_positions());
        LogRecord {
            committees: self.committees.clone(),
            used: self.used.list_older_than(0, now + LOG_RECORD_INTERVAL),
            process: Some((self.own_ids).create_record(self.is_stopped, needs_earlier_ids)),
            sibling_leads: self.sibling_leads.clone(),
            node_count: self.node_count,
        }
    }

    /// Takes a result of [`Self::create_record`] that is synced. Returns whether further acceptors count.
    pub fn handle_saved(&mut self, record: &LogRecord) -> bool {
        (record.process.iter()).for_each(|process| self.own_ids.handle_saved(process));
        self.unsaved_since = None;
        self.activate_saved_links(record)
    }

    /// Takes the driver's word that the next process will call [`LogRecord::mark_unbounded`].
    pub fn handle_unbounded_record(&mut self) {
        self.own_ids.handle_unbounded_record();
        self.unsaved_since = None;
    }

    /// Returns whether query IDs have needed a save of the record for over [`SAVE_TIMEOUT`].
    pub fn is_save_overdue(&self, now: Micros) -> bool {
        (self.unsaved_since).is_some_and(|time| now > time + SAVE_TIMEOUT)
    }

    /// Returns the admitted run of `acceptor`, once [`Self::get_suspect_ids`] has every loss that was found.
    pub fn get_run_id(&self, acceptor: AggregatorAddress) -> Option<u32> {
        let log = self.committees.get(&acceptor.committee)?;
        (log.continuity.get_run_id(acceptor.aggregator)).filter(|_| log.is_dated())
    }

    /// Returns the IDs whose values this node has found that `committee` may have lost.
    pub fn get_suspect_ids(&self, committee: u8) -> SuspectIds {
        let log = self.committees.get(&committee);
        log.map(|log| log.suspects.clone()).unwrap_or_default()
    }

    /// Replaces the losses that `sender` relays from other member nodes.
    pub fn set_relayed_losses(&mut self, sender: AggregatorAddress, suspects: SuspectIds) {
        if suspects.is_empty() {
            self.relayed.remove(&sender);
        } else {
            self.relayed.insert(sender, suspects);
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
        self.activate_link(acceptor);
        let log = self.committees.get(&acceptor.committee);
        let previous_anchor = log.and_then(|log| log.continuity.get_anchor());
        if !self.observe_position(acceptor, status.synced) {
            self.check_run(acceptor, status, aggregator_count, roster);
        }
        let is_admitted = self.observe_position(acceptor, status.synced);
        if is_admitted && self.own_ids.unix_ms > 0 {
            self.heard
                .insert(acceptor, (self.own_ids.unix_ms, self.read_at));
        }
        if let Some(log) = self.committees.get_mut(&acceptor.committee) {
            if is_admitted {
                (log.reports).observe_admitted_run(acceptor.aggregator, status, aggregator_count);
            }
            let anchor = log.continuity.get_anchor();
            let is_new_anchor = anchor != previous_anchor;
            (log.reports).observe_status(acceptor.aggregator, status, anchor, is_new_anchor);
            log.has_time_gap &= !log.is_dated() || 2 * log.reports.count_runs() <= aggregator_count;
        }
        self.check_shares(acceptor, status.synced)
    }

    /// Records how far `acceptor` has got, and returns whether the shares of that run count.
    pub fn check_shares(&mut self, acceptor: AggregatorAddress, synced: RunPosition) -> bool {
        self.observe_position(acceptor, synced)
            && !self.may_be_saved_as_idle(acceptor)
            && self.committees.get(&acceptor.committee).is_some_and(|log| {
                !log.reports.is_awaited(acceptor.aggregator)
                    && !self.lacks_sibling_loss(acceptor.committee, log)
            })
    }

    /// Checks the history in the `status` of a new run, and admits that run.
    fn check_run(
        &mut self,
        acceptor: AggregatorAddress,
        status: &LogStatus,
        aggregator_count: usize,
        roster: u32,
    ) {
        let Some(history) = &status.history else {
            return;
        };
        let lacks_siblings = self.lacks_siblings();
        let heard = self.find_majority_heard(acceptor.committee, aggregator_count);
        let log = self.committees.entry(acceptor.committee).or_default();
        if lacks_siblings {
            log.continuity.mark_positions_outdated(&BTreeSet::new());
        }
        log.is_used |= status.synced.position.shows_votes() || history.shows_votes();
        let (found, unmarked) =
            (log.continuity).check_history(acceptor.aggregator, status, aggregator_count);
        if log.is_used {
            let undated = &mut log.undated;
            undated.loss = undated
                .loss
                .into_iter()
                .chain(found.loss)
                .reduce(Loss::join);
            if found.loss.is_some() {
                self.loss_aged_at.remove(&acceptor.committee);
            }
            undated.has_unsaved_positions |= found.has_unsaved_positions;
            undated.has_missed_restarts |= found.has_missed_restarts;
        }
        for mut restart in unmarked {
            // Even a final record may be from a snapshot, and precede later answers or the first query.
            restart.has_outdated_positions |=
                heard.is_none() && (log.has_time_gap || !restart.has_unknown_runs);
            let may_have_old_record = heard.is_none() && restart.has_outdated_positions;
            let needs_siblings = log.is_used && (self.node_count > 1 || restart.has_unknown_runs);
            if needs_siblings || may_have_old_record {
                (log.sibling_wait.get_or_insert_default()).add_restart(&restart, heard);
            }
        }
        log.continuity
            .admit_run(acceptor.aggregator, status.synced, roster);
        self.has_urgent_change |= self.observe_position(acceptor, status.synced);
    }

    /// Returns the entry of [`Self::heard`] by which this process last heard the admitted runs of most of `committee`.
    fn find_majority_heard(&self, committee: u8, aggregator_count: usize) -> Option<(u64, Micros)> {
        let heard = (self.heard.iter()).filter(|(acceptor, _)| acceptor.committee == committee);
        let mut readings = Vec::from_iter(heard.map(|(_, &reading)| reading));
        readings.sort_unstable();
        readings.into_iter().nth_back(aggregator_count / 2)
    }

    /// Records how far `acceptor` has got, and returns whether that run is admitted.
    fn observe_position(&mut self, acceptor: AggregatorAddress, synced: RunPosition) -> bool {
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

    /// Takes an ID that is about to be submitted at `unix_ms`. Returns false while that must wait for a save of the record.
    pub fn reserve_query_id(&mut self, query_id: QueryId, unix_ms: u64) -> bool {
        let timestamp_ms = query_id.get_timestamp_ms();
        let lead_ms = timestamp_ms.saturating_sub(unix_ms);
        self.own_ids.observe_use(timestamp_ms);
        self.has_urgent_change |= self.own_ids.raise_lead(lead_ms);
        self.own_ids.is_saved(lead_ms, unix_ms)
    }

    /// Takes the committee's clock, while a majority is heard. Returns the committees in which IDs have become
    /// suspect, each with whether a loss has been shown.
    pub fn observe_clock(
        &mut self,
        unix_ms: u64,
        retention_ms: u64,
        now: Micros,
    ) -> Vec<(u8, bool)> {
        self.read_at = now;
        let is_step_back = self.used.observe_clock(unix_ms, now);
        // A node that has yet to report its unused timestamps may do so by a clock that has stepped back.
        for log in self.committees.values_mut() {
            if log.unused_timestamps.len() < self.node_count
                && let Some(unused) = log.unused_timestamps.get_mut(&self.node)
            {
                // The reading before the step may be above `unused.end`. Such a range does not count for later losses.
                let limit_ms = if is_step_back { u64::MAX } else { unused.end };
                let earlier_end_ms = self.used.get_earlier_end_ms(limit_ms).min(unused.end);
                unused.start = unused.start.max(earlier_end_ms);
            }
        }
        if self.own_ids.observe_clock(unix_ms, retention_ms, now) {
            self.siblings_due_at = now + SIBLING_TIMEOUT;
            self.has_urgent_change = true;
        }
        if self.own_ids.is_record_current() {
            self.unsaved_since = None;
        } else if self.unsaved_since.is_none() {
            (self.unsaved_since, self.has_urgent_change) = (Some(now), true);
        }
        self.expire_sibling_leads(now);
        let awaits_siblings = self.lacks_siblings() && now < self.siblings_due_at;
        for (&committee, log) in &mut self.committees {
            if let Some(loss) = &mut log.undated.loss {
                let aged_at = self.loss_aged_at.insert(committee, now).unwrap_or(now);
                loss.age = loss.age.saturating_add(now.saturating_sub(aged_at));
            }
        }
        let due = self.committees.iter().filter(|&(&committee, log)| {
            let must_wait = log.undated.loss.is_some()
                && (awaits_siblings || self.needs_time_confirmation(committee, log));
            !log.is_dated() && !must_wait
        });
        let mut due =
            Vec::from_iter(due.map(|(&number, log)| (number, log.undated.loss.is_some())));
        for &(committee, _) in &due {
            self.date_findings(committee, now);
        }
        (self.committees.values_mut()).for_each(|log| log.clock_dated_ids.observe_clock(unix_ms));
        let waiting = (self.committees.iter()).filter(|(_, log)| log.sibling_wait.is_some());
        for committee in Vec::from_iter(waiting.map(|(&number, _)| number)) {
            if self.update_sibling_wait(committee, now)
                && due.iter().all(|&(number, _)| number != committee)
            {
                due.push((committee, false));
            }
        }
        due
    }

    /// Returns whether `committee` has a loss that only the wall clocks could date, and no other node has dated.
    fn needs_time_confirmation(&self, committee: u8, log: &CommitteeLog) -> bool {
        let Some(loss) = log.undated.loss.filter(|_| log.has_time_gap) else {
            return false;
        };
        // A report of this loss reaches at least this far, and that of an earlier one does not.
        let lost_at_ms = (self.own_ids.unix_ms).saturating_sub(loss.age / MILLISECOND);
        let timestamp_ms = lost_at_ms.saturating_add(MAX_FUTURE_MS - MAX_DRIFT_MS);
        let is_reported = (self.list_relayed(committee))
            .flat_map(|suspects| suspects.find_ranges(timestamp_ms))
            .any(|(lookup, _)| lookup != Lookup::AnyValue);
        !is_reported
            && self
                .find_serving_sibling(committee, loss.restart_id)
                .is_none()
    }

    fn list_relayed(&self, committee: u8) -> impl Iterator<Item = &SuspectIds> {
        let relayed =
            (self.relayed.iter()).filter(move |(sender, _)| sender.committee == committee);
        relayed.map(|(_, suspects)| suspects)
    }

    /// Returns whether the node refuses a committee's queries until [`Self::confirm_time`].
    pub fn awaits_time_confirmation(&self) -> bool {
        (self.committees.iter()).any(|(&number, log)| self.needs_time_confirmation(number, log))
    }

    /// Takes the operator's word that the committee's clock is right.
    pub fn confirm_time(&mut self) {
        (self.committees.values_mut()).for_each(|log| log.has_time_gap = false);
        self.has_urgent_change = true;
    }

    fn date_findings(&mut self, committee: u8, now: Micros) {
        let undated = self.committees[&committee].undated.clone();
        let settled = (undated.loss)
            .and_then(|loss| self.find_serving_sibling(committee, loss.restart_id))
            .cloned();
        let Some(log) = self.committees.get_mut(&committee) else {
            return;
        };
        (log.undated, log.has_time_gap) = (Undated::default(), false);
        self.has_urgent_change = true;
        if let Some(loss) = undated.loss {
            let lost = self.used.list_older_than(loss.age, now);
            if let Some(range) = lost.find_range(self.own_ids.unix_ms) {
                // The siblings date the same loss a little differently.
                let end_ms = range.end.saturating_add(MAX_DRIFT_MS);
                // A node on an old record may have told its siblings of this loss before.
                let reported = (settled.as_ref())
                    .and_then(|sibling| sibling.unused_timestamps.get(&self.node).cloned())
                    .filter(|reported| reported.end <= end_ms.saturating_add(MAX_DRIFT_MS));
                let unused =
                    reported.unwrap_or_else(|| self.own_ids.find_unused(&self.used, end_ms, now));
                log.unused_timestamps.insert(self.node, unused);
            }
            let Some(settled) = &settled else {
                return (log.suspects)
                    .insert_timestamps(Lookup::VotedBefore(loss.end_epoch), &lost);
            };
            // The member has answered IDs since that loss, and they must keep their answers.
            log.suspects.merge(&settled.suspects);
        }
        let mut own_ids = self.own_ids.get_earlier_ids().clone();
        if undated.has_missed_restarts || settled.is_some() {
            own_ids.insert_range(self.own_ids.get_current_ids());
        }
        log.suspects.insert_timestamps(Lookup::AnyValue, &own_ids);
    }

    /// Returns the strictest lookup for an ID with `timestamp_ms` in `committee`, and the end of its suspect ranges.
    fn find_suspicion(&self, committee: u8, timestamp_ms: u64) -> Option<(Lookup, u64)> {
        let log = self.committees.get(&committee);
        let sets = (self.list_relayed(committee)).chain(log.map(|log| &log.suspects));
        let unused = log.and_then(|log| log.find_unused_timestamps(self.node_count));
        let clip_range = |(lookup, range): (Lookup, &Range<u64>)| {
            // A range that ends later is from another loss.
            let unused = (unused.as_ref())
                .filter(|unused| lookup != Lookup::AnyValue && range.end <= unused.end);
            let end_ms = unused.map_or(range.end, |unused| unused.start.min(range.end));
            (timestamp_ms < end_ms).then_some((lookup, end_ms))
        };
        let clock_dated = 0..log.map_or(0, |log| log.clock_dated_ids.end_ms);
        sets.flat_map(|suspects| suspects.find_ranges(timestamp_ms))
            .chain([(Lookup::AnyValue, &clock_dated)])
            .filter_map(clip_range)
            .reduce(|first, second| (first.0.min(second.0), first.1.max(second.1)))
    }

    /// Returns the refusal of new query IDs of `committee`, if its suspect ones include the present.
    pub fn find_refusal(&self, committee: u8) -> Option<LogRefusal> {
        let (lookup, end_ms) = self.find_suspicion(committee, self.own_ids.unix_ms)?;
        let has_loss = lookup != Lookup::AnyValue;
        Some(LogRefusal { end_ms, has_loss })
    }

    /// Returns whether no new query of `committee` can get a verdict.
    pub fn refuses_new_queries(&self, committee: u8) -> bool {
        self.find_refusal(committee).is_some()
            || (self.committees.get(&committee))
                .is_some_and(|log| log.is_pending(self.own_ids.unix_ms))
    }

    /// Returns the longest result of [`Self::find_refusal`].
    pub fn find_longest_refusal(&self) -> Option<LogRefusal> {
        let refusals = (self.committees.keys()).filter_map(|&number| self.find_refusal(number));
        refusals.max_by_key(|refusal| refusal.end_ms)
    }

    /// Returns the rejection of a suspect ID without a value. While new IDs are suspect too, it is provisional.
    pub fn get_rejection(&self, committee: u8) -> Rejection {
        match self.find_refusal(committee) {
            Some(_) => Rejection::Unavailable,
            None => Rejection::Expired,
        }
    }

    /// Returns the lookup to which `query_id` is restricted, if it is suspect.
    pub fn check_query_id(
        &self,
        committee: u8,
        query_id: QueryId,
    ) -> Result<Option<Lookup>, Rejection> {
        let timestamp_ms = query_id.get_timestamp_ms();
        if (self.committees.get(&committee)).is_some_and(|log| log.is_pending(timestamp_ms)) {
            return Err(Rejection::Unavailable);
        }
        let suspicion = self.find_suspicion(committee, timestamp_ms);
        Ok(suspicion.map(|(lookup, _)| lookup))
    }

    /// Rejects the outcome of a query that has run under `lookup`, if a loss that was found meanwhile needs a stricter one.
    pub fn check_outcome(
        &self,
        committee: u8,
        query_id: QueryId,
        lookup: Option<Lookup>,
    ) -> Result<(), Rejection> {
        match self.check_query_id(committee, query_id)? {
            Some(required) if lookup.is_none_or(|used| required < used) => {
                Err(Rejection::Unavailable)
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::check_outcome`], for a value that this node has just opened.
    pub fn admit_opening(
        &mut self,
        committee: u8,
        query_id: QueryId,
        lookup: Option<Lookup>,
    ) -> Result<(), Rejection> {
        self.check_outcome(committee, query_id, lookup)?;
        if self.is_stopped {
            return Err(Rejection::Unavailable);
        }
        if (self.committees.get(&committee)).is_some_and(|log| log.reports.lacks_min_reports()) {
            return Err(Rejection::TooFewResponders);
        }
        self.used.observe_opening(query_id.get_timestamp_ms());
        Ok(())
    }
}
