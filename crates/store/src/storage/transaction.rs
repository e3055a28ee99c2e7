//! Applies log entries to the state. The result depends on the entries alone, not on how they are
//! divided into transactions, so every replica reaches the same state.

use std::borrow::Cow;
use std::collections::{BTreeMap, hash_map};
use std::io;

use foldhash::HashMap;
use nilhaven_crypto::Token;
use openraft::EntryPayload;

use super::schema::{
    FRESH_START_KEY, Progress, Record, create_leader_key, create_report_key, create_tally_key,
};
use super::state::State;
use super::tally::Tally;
use crate::clock::convert_to_seconds;
use crate::codec::{create_corruption_error, decode, encode};
use crate::raft_types::{Command, Entry, Operation, Outcome, StoredMembership};
use crate::report::{ReportState, RetractOutcome, SaveOutcome, StoredReport};

struct PendingTally {
    tally: Tally,
    was_stored: bool,
}

/// Changes to a [`State`] that become visible together, at [`Transaction::commit`].
pub(super) struct Transaction<'a> {
    pub(super) state: &'a State,
    pub(super) progress: Progress,
    /// Rows of the `records` keyspace, by key.
    pub(super) pending_rows: BTreeMap<Vec<u8>, Vec<u8>>,
    pending_tallies: HashMap<Token, PendingTally>,
}

impl<'a> Transaction<'a> {
    pub(super) fn new(state: &'a State, progress: Progress) -> Self {
        Self {
            state,
            progress,
            pending_rows: BTreeMap::new(),
            pending_tallies: HashMap::default(),
        }
    }

    pub(super) fn apply_entry(&mut self, entry: &Entry) -> io::Result<Vec<Outcome>> {
        let log_id = entry.log_id;
        if self
            .progress
            .applied
            .is_none_or(|applied| applied.leader_id != log_id.leader_id)
        {
            self.pending_rows
                .insert(create_leader_key(log_id.index), encode(&log_id));
        }
        self.progress.applied = Some(log_id);
        match &entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(membership) => {
                self.progress.membership = StoredMembership::new(Some(log_id), membership.clone());
            }
            EntryPayload::Normal(command) => return self.apply_command(command),
        }
        Ok(Vec::new())
    }

    fn apply_command(&mut self, command: &Command) -> io::Result<Vec<Outcome>> {
        self.progress.store_time_ms = self.progress.store_time_ms.max(command.store_time_ms);
        let apply_operation = |operation: &Operation| match operation {
            Operation::Save(report) => self.save_report(report).map(Outcome::Save),
            Operation::Retract { report_id } => {
                self.retract_report(report_id).map(Outcome::Retract)
            }
            Operation::SetFreshStart(start_s) => {
                self.pending_rows
                    .insert(FRESH_START_KEY.to_vec(), encode(start_s));
                Ok(Outcome::SetFreshStart)
            }
        };
        let outcomes = command
            .operations
            .iter()
            .map(apply_operation)
            .collect::<io::Result<_>>()?;
        if let Some(unix_time_ms) = command.unix_time_ms {
            self.update_expiry(unix_time_ms)?;
        }
        Ok(outcomes)
    }

    fn save_report(&mut self, report: &StoredReport) -> io::Result<SaveOutcome> {
        if let Some(existing) = self.read_record(&report.content.report_id)? {
            return Ok(match existing.report {
                Some(content) if !content.has_same_content(report) => SaveOutcome::Conflict,
                _ if existing.state == ReportState::Retracted => SaveOutcome::Retracted,
                _ => SaveOutcome::Duplicate,
            });
        }
        let initial_state = self.schedule_expiry(report);
        // A new record does not count yet, like an expired one.
        let record = Record {
            state: ReportState::Expired,
            saved_at_s: convert_to_seconds(self.progress.store_time_ms),
            report: Some(Cow::Borrowed(report)),
        };
        self.write_record(&report.content.report_id, record, initial_state)?;
        Ok(SaveOutcome::Created)
    }

    fn retract_report(&mut self, report_id: &str) -> io::Result<RetractOutcome> {
        let Some(record) = self.read_record(report_id)? else {
            let tombstone = Record {
                state: ReportState::Retracted,
                saved_at_s: 0,
                report: None,
            };
            self.write_record(report_id, tombstone, ReportState::Retracted)?;
            return Ok(RetractOutcome::Unknown);
        };
        match (&record.report, record.state) {
            (None, _) => Ok(RetractOutcome::Unknown),
            (_, ReportState::Retracted) => Ok(RetractOutcome::AlreadyRetracted),
            _ => self
                .write_record(report_id, record, ReportState::Retracted)
                .map(|()| RetractOutcome::Retracted),
        }
    }

    pub(super) fn read_record(&self, report_id: &str) -> io::Result<Option<Record<'static>>> {
        let key = create_report_key(report_id);
        match self.pending_rows.get(&key) {
            Some(value) => decode(value).map(Some),
            None => self.state.read_value(&key),
        }
    }

    /// Stores `record` in `new_state`, and updates its tokens if it starts or stops counting.
    pub(super) fn write_record(
        &mut self,
        report_id: &str,
        mut record: Record,
        new_state: ReportState,
    ) -> io::Result<()> {
        let is_live = new_state == ReportState::Live;
        if let Some(report) = record
            .report
            .as_ref()
            .filter(|_| is_live != (record.state == ReportState::Live))
        {
            let features = report.to_features(record.saved_at_s);
            for token in report.list_distinct_tokens() {
                let tally = self.load_tally(token)?;
                if is_live {
                    tally.add_report(&features);
                } else if tally.remove_report(&features).is_none() {
                    return Err(create_corruption_error(
                        "a live report is missing from the index",
                    ));
                }
            }
            self.progress.live_report_count = self
                .progress
                .live_report_count
                .saturating_add_signed(if is_live { 1 } else { -1 });
        }
        record.state = new_state;
        self.pending_rows
            .insert(create_report_key(report_id), encode(&record));
        Ok(())
    }

    fn load_tally(&mut self, token: Token) -> io::Result<&mut Tally> {
        let vacant = match self.pending_tallies.entry(token) {
            hash_map::Entry::Occupied(occupied) => return Ok(&mut occupied.into_mut().tally),
            hash_map::Entry::Vacant(vacant) => vacant,
        };
        let features = self.state.index.get(&token);
        let stored: Option<Tally> = match features {
            Some(_) => self.state.read_value(&create_tally_key(&token))?,
            None => None,
        };
        let was_stored = stored.is_some();
        let tally = stored.unwrap_or_else(|| {
            features
                .as_ref()
                .map(Tally::from_features)
                .unwrap_or_default()
        });
        Ok(&mut vacant.insert(PendingTally { tally, was_stored }).tally)
    }

    pub(super) fn commit(self) -> io::Result<Progress> {
        let changes = self
            .pending_tallies
            .iter()
            .map(|(token, pending)| (*token, pending.tally.to_features()))
            .collect();
        let tally_rows = self.pending_tallies.iter().filter_map(|(token, pending)| {
            let value = pending
                .tally
                .needs_storage()
                .then(|| encode(&pending.tally));
            (value.is_some() || pending.was_stored).then(|| (create_tally_key(token), value))
        });
        let sets_fresh_start = self.pending_rows.contains_key(FRESH_START_KEY);
        let rows = self
            .pending_rows
            .into_iter()
            .map(|(key, value)| (key, Some(value)));
        self.state
            .commit(rows.chain(tally_rows), &changes, &self.progress)?;
        if sets_fresh_start {
            self.state.load_fresh_start()?;
        }
        Ok(self.progress)
    }
}
