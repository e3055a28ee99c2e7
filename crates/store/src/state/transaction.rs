//! Applies log entries to the state. The result depends on the entries alone, not on how they are
//! divided into transactions, so every replica reaches the same state.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::hash_map;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use foldhash::HashMap;
use nilhaven_api::{FIRST_REVISION, Provenance, PurgeOrder, ScopeSet, TokenError};
use nilhaven_crypto::Token;
use nilhaven_index::Features;
use nilhaven_scoring::ScorerSettings;
use openraft::EntryPayload;
use parking_lot::MutexGuard;

use crate::state::api_tokens::{TokenChange, TokenTable};
use crate::state::applied::State;
use crate::state::disputes::rows::DisputeOutcome;
use crate::state::expiry::look_ahead::PendingSchedules;
use crate::state::operations::{Command, Entry, Operation, Outcome, StoredMembership};
use crate::state::pending_rows::PendingRows;
use crate::state::read_ahead::{ReadAhead, start_read_ahead};
use crate::state::reports::erasure::Erasure;
use crate::state::reports::restore::UNORDERED_PROVENANCE;
use crate::state::reports::search::list_search_keys;
use crate::state::schema::{
    API_TOKENS_KEY, NORMALIZATION_KEY, Progress, Record, create_leader_key, create_report_key,
    create_tally_key,
};
use crate::state::scoring::queue::select_priority;
use crate::state::scoring::queue_row::Priority;
use crate::state::scoring::tally::Tally;
use crate::state::standby::shards::Shards;
use crate::types::codec::{create_corruption_error, encode};
use crate::types::log_ids::get_history_number;
use crate::types::report::{ReportState, RetractOutcome, SaveOutcome, StoredReport};

/// A transaction ends after the entry that reaches this many reads of reports. Even an empty command may expire 1,024.
const MAX_TRANSACTION_RECORDS: usize = 8192;

pub(crate) struct PendingTally {
    pub(crate) tally: Tally,
    was_stored: bool,
    pub(crate) service_level: u8,
    /// See [`Features::live_service_level`].
    pub(crate) live_service_level: Option<u8>,
    staging_generation: u16,
}

impl PendingTally {
    /// Reads the committed tally of `token`.
    pub(crate) fn read(state: &State, token: &Token) -> io::Result<Self> {
        let features = state.index.get(token);
        let stored: Option<Tally> = match features {
            Some(_) => state.read_value(&create_tally_key(token))?,
            None => None,
        };
        let was_stored = stored.is_some();
        let tally = stored.or_else(|| features.as_ref().map(Tally::from_features));
        Ok(Self {
            tally: tally.unwrap_or_default(),
            was_stored,
            service_level: features.map_or(0, Features::service_level),
            live_service_level: features.and_then(Features::live_service_level),
            staging_generation: features.map_or(0, Features::staging_generation),
        })
    }

    pub(crate) fn to_index_entry(&self) -> Option<Features> {
        Some(
            self.tally
                .to_features()?
                .with_staging_generation(self.staging_generation)
                .with_service_level(self.service_level)
                .with_live_service_level(self.live_service_level),
        )
    }
}

fn load_tally<'a>(
    tallies: &'a mut HashMap<Token, PendingTally>,
    state: &State,
    token: Token,
) -> io::Result<&'a mut PendingTally> {
    Ok(match tallies.entry(token) {
        hash_map::Entry::Occupied(occupied) => occupied.into_mut(),
        hash_map::Entry::Vacant(vacant) => vacant.insert(PendingTally::read(state, &token)?),
    })
}

/// Changes to a [`State`] that become visible together, at [`Transaction::commit`].
pub(crate) struct Transaction<'a> {
    pub(crate) state: &'a State,
    pub(crate) progress: Progress,
    pub(crate) pending_rows: PendingRows,
    /// The leader's clock in the command that is being applied.
    pub(crate) unix_time_ms: Option<i64>,
    /// The next [`State::backlog_age_ms`].
    pub(crate) backlog_age_ms: u64,
    /// The next [`State::has_intraday_backlog`].
    pub(crate) has_intraday_backlog: bool,
    /// Whether the current changes come from the passing of time, and not from operations or a revival.
    pub(crate) is_advancing_time: bool,
    pub(crate) pending_schedules: PendingSchedules,
    pub(crate) erasure: Erasure,
    /// `None` if the transaction has no operation on tokens.
    api_tokens: Option<Arc<TokenTable>>,
    pending_tallies: HashMap<Token, PendingTally>,
    read_ahead: Option<ReadAhead>,
    read_record_count: Cell<usize>,
    /// Taken from `shards_slot`, to which a commit returns it.
    pub(crate) shards: Shards,
    shards_slot: MutexGuard<'a, Option<(Shards, Progress)>>,
    /// Whether the scorer or the day may have changed.
    pub(crate) are_rules_changed: bool,
    /// The lane and the due time of each row that the scoring queue has gained.
    pub(crate) queued_due_times: Vec<(u8, u64)>,
    /// That of the current changes.
    pub(crate) scoring_priority: Priority,
    pub(crate) restarts_activation_delay: bool,
    /// Whether the operation that is being applied is [`Operation::Stage`].
    pub(crate) is_staging: bool,
    /// Whether the current command must have the effect that it had in release 0.6.0.
    pub(crate) has_legacy_rules: bool,
}

impl<'a> Transaction<'a> {
    pub(crate) fn new(state: &'a State, progress: Progress) -> io::Result<Self> {
        let mut shards_slot = state.shards.lock();
        let (shards, _) = shards_slot
            .take()
            .ok_or_else(|| io::Error::other("an earlier transaction failed"))?;
        Ok(Self {
            state,
            progress,
            pending_rows: PendingRows::default(),
            unix_time_ms: None,
            backlog_age_ms: state.backlog_age_ms.load(Ordering::Acquire),
            has_intraday_backlog: state.has_intraday_backlog.load(Ordering::Acquire),
            is_advancing_time: false,
            pending_schedules: PendingSchedules::default(),
            erasure: *state.erasure.lock(),
            api_tokens: None,
            pending_tallies: HashMap::default(),
            read_ahead: None,
            read_record_count: Cell::default(),
            shards,
            shards_slot,
            are_rules_changed: false,
            queued_due_times: Vec::new(),
            scoring_priority: Priority::Live,
            restarts_activation_delay: false,
            is_staging: false,
            has_legacy_rules: false,
        })
    }

    /// Applies the first of `entries`, and further ones up to [`MAX_TRANSACTION_RECORDS`].
    pub(crate) fn apply_entries(&mut self, entries: &[Entry]) -> io::Result<Vec<Vec<Outcome>>> {
        std::thread::scope(|scope| {
            self.read_ahead = start_read_ahead(scope, self.state, entries);
            entries
                .iter()
                .map_while(|entry| {
                    (self.read_record_count.get() < MAX_TRANSACTION_RECORDS)
                        .then(|| self.apply_entry(entry))
                })
                .collect()
        })
    }

    pub(crate) fn apply_entry(&mut self, entry: &Entry) -> io::Result<Vec<Outcome>> {
        let log_id = entry.log_id;
        if self
            .progress
            .applied
            .is_none_or(|applied| applied.leader_id != log_id.leader_id)
        {
            self.pending_rows
                .insert(create_leader_key(log_id.index), Some(encode(&log_id)));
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

    fn set_scoring_priority(&mut self, priority: Priority) {
        self.scoring_priority = match self.has_legacy_rules {
            true => Priority::default(),
            false => priority,
        };
    }

    fn apply_command(&mut self, command: &Command) -> io::Result<Vec<Outcome>> {
        self.unix_time_ms = command.unix_time_ms;
        self.has_legacy_rules = command.rules_version == 0;
        self.set_scoring_priority(select_priority(&command.operations));
        if let Some(unix_time_ms) = command.unix_time_ms {
            self.set_day(self.progress.select_day(unix_time_ms));
        }
        let apply_operation = |operation: &Operation| match operation {
            Operation::Save(report) => self.save_report(report, None).map(Outcome::Save),
            Operation::Restore(restored) => self.restore_report(restored).map(Outcome::Save),
            Operation::RestorePart(restored, id) => {
                self.restore_part(restored, *id).map(Outcome::Save)
            }
            Operation::FinishRestores(completed_ids) => {
                self.finish_restores(completed_ids.as_deref());
                Ok(Outcome::Applied(true))
            }
            Operation::Stage(report) => self.stage_report(report).map(Outcome::Save),
            Operation::CommitStaged { log_index } => {
                Ok(Outcome::Applied(self.commit_staged(*log_index)))
            }
            Operation::Retract { report_id } => {
                self.retract_report(report_id).map(Outcome::Retract)
            }
            Operation::RetractRevision {
                report_id,
                revision,
            } => self.retract_revision(report_id, *revision),
            Operation::Purge {
                report_id,
                revision,
                expires_at_ms,
            } => self.purge_report(report_id, *revision, *expires_at_ms),
            Operation::RestorePurge(purge) => self.restore_purge(purge),
            Operation::Barrier => Ok(Outcome::Applied(true)),
            Operation::Amend(report) => self.amend_report(report).map(Outcome::Save),
            Operation::Dispute(change) => self.change_disputes(change).map(Outcome::Dispute),
            Operation::ChangeLevel(change) => self.change_level(change).map(Outcome::Save),
            Operation::SetScorer(scorer) => {
                self.set_scorer(scorer);
                Ok(Outcome::Applied(true))
            }
            Operation::RaiseEpoch(epoch) => {
                // A polling service could not export the reports of a store that was behind.
                if get_history_number(*epoch) > get_history_number(self.progress.epoch) {
                    self.progress.queue.restored_at_ms = command.unix_time_ms;
                }
                self.progress.epoch = self.progress.epoch.max(*epoch);
                Ok(Outcome::Applied(true))
            }
            Operation::BeginShard { id, buckets } => {
                Ok(Outcome::Applied(self.begin_shard(*id, buckets)))
            }
            Operation::CommitShard { id, label } => {
                Ok(Outcome::Applied(self.commit_shard(*id, label)))
            }
            Operation::Retokenize(report) => self.retokenize_report(report).map(Outcome::Applied),
            Operation::SetNormalizationVersion(version) => {
                self.pending_rows
                    .insert(NORMALIZATION_KEY.to_vec(), Some(encode(version)));
                Ok(Outcome::Applied(true))
            }
            Operation::RequestSweep => {
                let log_index = self.request_sweep();
                (self.state.last_sweep_request_index).store(log_index, Ordering::Release);
                Ok(Outcome::RequestSweep { log_index })
            }
            Operation::ApplyServiceReply(reply) => {
                self.apply_service_reply(reply).map(Outcome::Applied)
            }
            Operation::RecordAnswers(batch) => {
                self.record_answers(batch).map(|()| Outcome::Applied(true))
            }
            Operation::ActivateLevels {
                log_index,
                rescored_index,
            } => {
                self.activate_levels(*log_index, *rescored_index)?;
                Ok(Outcome::Applied(true))
            }
            Operation::RestoreServiceLevel {
                report_id,
                hash,
                level,
            } => {
                self.restore_service_level(report_id, *hash, *level)?;
                Ok(Outcome::Applied(true))
            }
            Operation::StartPeriodicSweep => {
                self.start_sweep();
                self.date_retokenization()?;
                Ok(Outcome::Applied(true))
            }
            Operation::DiscardShards => {
                self.discard_shards();
                Ok(Outcome::Applied(true))
            }
            Operation::StartLookAhead => {
                self.progress.start_look_ahead();
                Ok(Outcome::Applied(true))
            }
            Operation::Compact => Ok(Outcome::Compact {
                log_index: self.request_compaction(),
            }),
            Operation::Audit(record) => self
                .append_audit_entry(record)
                .map(|()| Outcome::Applied(true)),
            Operation::AuditRequest(request) => self
                .apply_audit_request(request)
                .map(|()| Outcome::Applied(true)),
            Operation::RestoreAuditEntry(entry) => self
                .restore_audit_entry(entry)
                .map(|()| Outcome::Applied(true)),
            Operation::PruneAudit(through) => {
                self.prune_audit_entries(*through).map(Outcome::Applied)
            }
            Operation::ApplyReportAge(target) => self
                .apply_report_age(*target)
                .map(|()| Outcome::Applied(true)),
            Operation::MergeStatistics(row) => {
                self.merge_statistics_row(row).map(Outcome::Statistics)
            }
            Operation::SetApproval(approval) => {
                self.set_approval(approval, false).map(Outcome::Approval)
            }
            Operation::ChangeApproval(approval) => {
                self.set_approval(approval, true).map(Outcome::Approval)
            }
            Operation::StartHistory => {
                self.progress.write_history = get_history_number(self.progress.epoch) as u32;
                self.drop_inherited_approvals()?;
                Ok(Outcome::Applied(true))
            }
            Operation::ChangeApiToken(change) => {
                Ok(Outcome::ChangeApiToken(self.change_api_token(*change)))
            }
        };
        let outcomes: Vec<_> = command
            .operations
            .iter()
            .map(apply_operation)
            .collect::<io::Result<_>>()?;
        self.record_created_reports(&command.operations, &outcomes)?;
        let log_index = self.progress.get_position().index;
        (self.state.ineffective_operations.lock()).record_outcomes(log_index, &outcomes);
        let changes = [
            Outcome::Save(SaveOutcome::Created),
            Outcome::Save(SaveOutcome::Amended),
            Outcome::Retract(RetractOutcome::Retracted),
            Outcome::Dispute(DisputeOutcome::Decided),
        ];
        if outcomes.iter().any(|outcome| changes.contains(outcome)) {
            (self.state.last_write_index).store(log_index, Ordering::Release);
        }
        self.refresh_timelines()?;
        if let Some(unix_time_ms) = command.unix_time_ms {
            self.set_scoring_priority(Priority::Background);
            self.update_expiry(unix_time_ms)?;
        }
        Ok(outcomes)
    }

    /// Another scorer may change every level, so no shard remains valid. After a switch from a
    /// built-in scorer to a service with a floor, that happens when the first sweep ends.
    fn set_scorer(&mut self, scorer: &ScorerSettings) {
        match &self.progress.scorer {
            Some(current) if current == scorer || (current.has_floor() && scorer.has_floor()) => {
                return;
            }
            Some(ScorerSettings::BuiltIn(previous)) if scorer.has_floor() => {
                self.progress.scorer = Some(ScorerSettings::SwitchingToService(previous.clone()));
            }
            _ => {
                self.progress.scorer = Some(scorer.clone());
                self.discard_shards();
            }
        }
        // Changes under a built-in scorer leave no unscored row, so earlier reads are void.
        self.progress.service.min_read_index = self.request_sweep();
    }

    /// `provenance` is `None` for a client's write.
    pub(crate) fn save_report(
        &mut self,
        report: &StoredReport,
        provenance: Option<Provenance>,
    ) -> io::Result<SaveOutcome> {
        let inputs = self.read_ahead.as_mut().and_then(Iterator::next);
        let (committed, search_keys, tallies) = match inputs {
            Some(inputs) => (Some(inputs.record), inputs.search_keys, inputs.tallies),
            None => (
                None,
                list_search_keys(&self.state.search_key, report).collect(),
                Vec::new(),
            ),
        };
        let content = &report.content;
        let is_unordered = provenance == Some(UNORDERED_PROVENANCE);
        let provenance = provenance.map(|known| match is_unordered {
            true => Provenance::default(),
            false => known,
        });
        let history = provenance.map_or(self.progress.write_history, |known| known.history);
        let content_write = (provenance.and_then(|known| known.content_write))
            .filter(|_| content.revision > FIRST_REVISION);
        let existing = self.find_record(&content.report_id, committed)?;
        if let Some(existing) = &existing {
            if let Some(saved) = &existing.report {
                self.reveal_report(saved)?;
                if let Some(provenance) = provenance {
                    let restored = (report, provenance);
                    if self.is_other_report((saved, existing.history), restored, is_unordered)? {
                        return Ok(SaveOutcome::Conflict);
                    }
                    if let Some(outcome) =
                        self.merge_revisions((saved, existing), (report, provenance))?
                    {
                        return Ok(outcome);
                    }
                }
                if saved.content.revision < content.revision
                    || self.take_migrated_revision(saved, report)?
                {
                    self.replace_report((saved, existing.state), report, (history, content_write))?;
                    return Ok(SaveOutcome::Amended);
                }
                return self.compare_save(report, saved);
            }
            let purge = existing.get_purge(&content.report_id);
            let order = purge.zip(provenance).map(|(purge, provenance)| {
                let write = provenance.get_writes(content.revision).content;
                purge.compare_content(write, content.expires_at_ms)
            });
            if order != Some(PurgeOrder::Renewed) {
                // This late retry has put the content in the log again.
                self.record_erasure();
                return Ok(match order {
                    Some(PurgeOrder::Conflict) => SaveOutcome::Conflict,
                    _ => SaveOutcome::Retracted,
                });
            }
        }
        if let Some(write) = content_write {
            self.set_content_write(report, write)?;
        }
        self.pending_rows
            .extend(search_keys.into_iter().map(|key| (key, Some(Vec::new()))));
        let initial_state = self.schedule_expiry(report);
        if initial_state == ReportState::Live {
            for (token, tally) in tallies {
                self.pending_tallies.entry(token).or_insert(tally);
            }
        }
        let record = Record::create_uncounted(Cow::Borrowed(report), history);
        self.write_record(&report.content.report_id, record, initial_state)?;
        self.update_links(report, true)?;
        // The list of the newest reports may still have a purged ID.
        Ok(existing.map_or(SaveOutcome::Created, |_| SaveOutcome::Amended))
    }

    fn change_api_token(&mut self, change: TokenChange) -> Result<ScopeSet, TokenError> {
        let stored = &self.state.api_tokens;
        let table = self.api_tokens.get_or_insert_with(|| stored.load_full());
        Arc::make_mut(table).apply_change(change)
    }

    pub(crate) fn read_record(&self, report_id: &str) -> io::Result<Option<Record<'static>>> {
        self.find_record(report_id, None)
    }

    /// `committed` is the result of reading `report_id` from the committed state, if that is known.
    fn find_record(
        &self,
        report_id: &str,
        committed: Option<Option<Record<'static>>>,
    ) -> io::Result<Option<Record<'static>>> {
        self.read_record_count.update(|count| count + 1);
        let key = create_report_key(report_id);
        match self.pending_rows.get(&key) {
            Some(value) => (value.as_deref())
                .map(|value| Record::decode(value, report_id))
                .transpose(),
            None => committed.map_or_else(|| self.state.read_record(report_id), Ok),
        }
    }

    /// Stores `record` in `new_state`, and updates its tokens if it starts or stops counting.
    pub(crate) fn write_record(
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
            self.count_report(report, is_live)?;
        }
        record.state = new_state;
        self.pending_rows
            .insert(create_report_key(report_id), Some(record.encode()));
        Ok(())
    }

    /// Makes `report` start or stop counting.
    pub(crate) fn count_report(&mut self, report: &StoredReport, is_added: bool) -> io::Result<()> {
        self.count_tokens(report, is_added)?;
        let count = &mut self.progress.live_report_count;
        *count = count.saturating_add_signed(if is_added { 1 } else { -1 });
        Ok(())
    }

    /// Adds `report` to each of its tokens that is not suspended, or removes it.
    pub(crate) fn count_tokens(&mut self, report: &StoredReport, is_added: bool) -> io::Result<()> {
        let features = report.to_features();
        for token in self.list_counted_tokens(report)? {
            self.update_tally(token, &features, is_added)?;
            if report.content.level.is_none() && !self.has_legacy_rules {
                self.copy_previous_scorer_level(token)?;
            }
        }
        self.update_schedules(report, is_added)?;
        if report.content.level.is_none() {
            self.mark_unscored(report, is_added)?;
        }
        Ok(())
    }

    /// Adds one report's `features` to `token`, or removes them.
    fn update_tally(
        &mut self,
        token: Token,
        features: &Features,
        is_added: bool,
    ) -> io::Result<()> {
        let has_legacy_rules = self.has_legacy_rules;
        let scorer = self.progress.scorer.clone();
        let pending = load_tally(&mut self.pending_tallies, self.state, token)?;
        let previous_entry = pending.to_index_entry();
        if is_added {
            if !self.is_staging {
                pending.staging_generation = 0;
            } else if previous_entry.is_none() {
                pending.staging_generation = self
                    .shards
                    .staging
                    .allocate_entry(self.progress.live_report_count);
            }
            pending.tally.add_report(features);
            if let Some(scorer) = scorer.filter(|_| features.report_count() > 0) {
                pending.service_level = scorer.mark_level_outdated(pending.service_level);
                pending.live_service_level =
                    (pending.live_service_level).map(|level| scorer.mark_level_outdated(level));
            }
        } else if pending.tally.remove_report(features).is_none() {
            return Err(create_corruption_error(
                "a live report is missing from the index",
            ));
        }
        let entry = pending.to_index_entry();
        // A report with its own level can return to the scorer.
        if entry.is_none_or(|entry| has_legacy_rules && entry.report_count() == 0) {
            (pending.service_level, pending.live_service_level) = (0, None);
        }
        self.track_change(token.to_hash(), [previous_entry, entry]);
        Ok(())
    }

    /// Returns `None` for a token without a live report.
    pub(crate) fn read_service_level(&mut self, token: Token) -> io::Result<Option<u8>> {
        let entry = self.load_tally(token)?.to_index_entry();
        Ok(entry.map(Features::service_level))
    }

    /// Has no effect on a token without a live report.
    pub(crate) fn set_service_level(&mut self, token: Token, level: u8) -> io::Result<()> {
        let pending = self.load_tally(token)?;
        if let Some(previous_entry) = pending.to_index_entry() {
            pending.service_level = level;
            let entry = pending.to_index_entry();
            self.track_change(token.to_hash(), [Some(previous_entry), entry]);
        }
        Ok(())
    }

    /// Makes the entry of `token` count, if it is hidden.
    pub(crate) fn reveal_token(&mut self, token: Token) -> io::Result<()> {
        let pending = self.load_tally(token)?;
        let previous_entry = pending.to_index_entry();
        pending.staging_generation = 0;
        let entry = pending.to_index_entry();
        self.track_change(token.to_hash(), [previous_entry, entry]);
        Ok(())
    }

    pub(crate) fn load_tally(&mut self, token: Token) -> io::Result<&mut PendingTally> {
        load_tally(&mut self.pending_tallies, self.state, token)
    }

    pub(crate) fn commit(mut self) -> io::Result<Progress> {
        self.write_staging();
        if let Some(table) = &self.api_tokens {
            (self.pending_rows).insert(API_TOKENS_KEY.to_vec(), Some(encode(table)));
        }
        let changes = self
            .pending_tallies
            .iter()
            .map(|(token, pending)| (*token, pending.to_index_entry()))
            .collect();
        let tally_rows = self.pending_tallies.iter().filter_map(|(token, pending)| {
            let value = pending
                .tally
                .needs_storage()
                .then(|| encode(&pending.tally));
            (value.is_some() || pending.was_stored).then(|| (create_tally_key(token), value))
        });
        let rows = self
            .pending_rows
            .into_rows()
            .chain(tally_rows)
            .chain(self.pending_schedules.list_rows());
        // No lookup may see the first restored reports.
        if self.are_rules_changed && self.progress.is_restore_unfinished() {
            self.state.update_rules(&self.progress, &self.shards);
        }
        self.state.commit(rows, &changes, &self.progress)?;
        for (lane, due_ms) in self.queued_due_times {
            self.state.lane_starts.record_row(lane, due_ms);
        }
        (self.state).update_activation_deadline(&self.progress, self.restarts_activation_delay);
        self.pending_schedules.publish_timelines(self.state);
        self.state.set_next_expiry(&self.progress);
        if self.are_rules_changed {
            self.state.update_rules(&self.progress, &self.shards);
        }
        (self.state.level_change_count).store(self.shards.change_count, Ordering::Relaxed);
        (self.state.backlog_age_ms).store(self.backlog_age_ms, Ordering::Release);
        (self.state.has_intraday_backlog).store(self.has_intraday_backlog, Ordering::Release);
        *self.shards_slot = Some((self.shards, self.progress.clone()));
        *self.state.erasure.lock() = self.erasure;
        if let Some(table) = self.api_tokens {
            // Without a leader the log is not replayed, so a revocation must be in the records.
            self.state.sync()?;
            self.state.api_tokens.store(table);
        }
        Ok(self.progress)
    }
}
