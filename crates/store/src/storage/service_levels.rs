//! The replicated levels of a member's scoring service, and which identifiers await a new one.
//!
//! Identifiers are visited in the order of their search hashes. A change to an identifier's live
//! reports leaves a row with its log index, so that a reply to an earlier read is not applied.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Instant;

use nilhaven_crypto::Token;
use nilhaven_scoring::messages::{Item, MAX_REPORT_IDS};
use nilhaven_scoring::{Level, ReportedForm, ScorerSettings};
use serde::{Deserialize, Serialize};

use super::engine::convert_error;
use super::schema::{Progress, SEARCH_PREFIX, UNSCORED_PREFIX, parse_report_id};
use super::search::hash_identifier;
use super::state::{RECORDS, State};
use super::transaction::Transaction;
use crate::codec::{create_corruption_error, decode, encode};
use crate::report::{ReportState, StoredReport};

/// A batch ends at this size, well below the 4 MiB that gRPC servers accept by default.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// How far the scoring service has come.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ServiceProgress {
    /// Identifiers whose reports have changed since the service last scored them.
    pub unscored_count: u64,
    /// Log index of the last reply that was applied.
    pub reply_index: u64,
    /// Log index and time of the last request for a sweep.
    pub request_index: u64,
    pub requested_at_ms: i64,
    /// The `request_index` that the running sweep serves, and its next search hash.
    pub sweep: Option<(u64, u64)>,
    /// The `request_index` that the last complete sweep served.
    pub rescored_index: u64,
}

/// The service's levels for one batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ServiceReply {
    /// The batch reflects every entry up to this log index.
    pub read_index: u64,
    /// Each search hash, with those of its tokens whose level is to change.
    pub levels: Vec<(u64, Vec<(Token, u8)>)>,
    /// In a sweep, the last search hash that the batch covers.
    pub swept_hash: Option<u64>,
}

/// Identifiers to score, read from one range of search hashes.
#[derive(Default)]
pub(crate) struct ScoringBatch {
    /// Each search hash with its tokens that have a live report, and their last service levels,
    /// or 0 if the hash is unscored.
    pub levels: Vec<(u64, Vec<(Token, u8)>)>,
    /// One item for each of those tokens, in order.
    pub items: Vec<Item>,
    /// For each item, the forms under which the service is asked.
    pub forms: Vec<Vec<ReportedForm>>,
    /// The end of the range, inclusive.
    pub last_hash: u64,
    byte_count: usize,
}

impl ScoringBatch {
    /// Takes one of `new_levels` for each item, and keeps only the tokens whose level differs. A hash
    /// with a refused item is removed, so that it keeps its levels and any unscored row.
    pub(crate) fn set_new_levels(&mut self, new_levels: impl IntoIterator<Item = Option<Level>>) {
        let mut new_levels = new_levels.into_iter().map(|level| level.map(Level::value));
        self.levels.retain_mut(|(_, levels)| {
            let mut is_refused = false;
            levels.retain_mut(|(_, level)| {
                let new_level = new_levels.next().flatten();
                is_refused |= new_level.is_none();
                new_level.is_some_and(|new_level| std::mem::replace(level, new_level) != new_level)
            });
            !is_refused
        });
    }
}

impl Progress {
    pub(crate) fn uses_service(&self) -> bool {
        (self.scorer.as_ref()).is_some_and(ScorerSettings::uses_service)
    }

    /// Returns whether a service is the store's first scorer, as after an upgrade from release
    /// 0.2.0, and has not scored every identifier. There are then no earlier levels to use.
    pub(crate) fn awaits_first_sweep(&self) -> bool {
        self.uses_service() && self.service.rescored_index == 0
    }

    pub(crate) fn is_switching_to_service(&self) -> bool {
        matches!(self.scorer, Some(ScorerSettings::SwitchingToService(_)))
    }

    pub(crate) fn is_in_first_sweep(&self) -> bool {
        self.awaits_first_sweep() || self.is_switching_to_service()
    }

    /// Returns how many identifiers wait for a level. For a first sweep it is an estimate.
    pub(crate) fn count_unscored(&self, token_count: u64) -> u64 {
        let is_first_sweep = self.is_in_first_sweep();
        let unswept_count =
            (self.service.sweep.filter(|_| is_first_sweep)).map_or(0, |(_, next_hash)| {
                token_count
                    - ((u128::from(token_count) * u128::from(next_hash)) >> u64::BITS) as u64
            });
        match self.uses_service() {
            true => self.service.unscored_count.max(unswept_count),
            false => 0,
        }
    }
}

/// Returns the key of an unscored row, or the start of the keys of search rows.
fn create_hash_key(prefix: u8, hash: u64) -> Vec<u8> {
    [&[prefix][..], &hash.to_be_bytes()].concat()
}

impl Transaction<'_> {
    pub(super) fn mark_unscored(&mut self, report: &StoredReport) -> io::Result<()> {
        if !self.progress.uses_service() {
            return Ok(());
        }
        for hash in report.content.identifiers.iter().map(hash_identifier) {
            let key = create_hash_key(UNSCORED_PREFIX, hash);
            let is_new = self.read_change_index(&key)?.is_none();
            self.progress.service.unscored_count += u64::from(is_new);
            let log_index = self.progress.get_position().index;
            self.pending_rows.insert(key, Some(encode(&log_index)));
        }
        Ok(())
    }

    fn read_change_index(&self, key: &[u8]) -> io::Result<Option<u64>> {
        match self.pending_rows.get(key) {
            Some(value) => value.as_deref().map(decode).transpose(),
            None => self.state.read_value(key),
        }
    }

    /// Starts a sweep, after any that is running. Returns the log index of the request.
    pub(super) fn request_sweep(&mut self, unix_time_ms: Option<i64>) -> u64 {
        let (log_index, uses_service) = (
            self.progress.get_position().index,
            self.progress.uses_service(),
        );
        self.state
            .rechecks
            .lock()
            .record_sweep_request(Instant::now());
        let service = &mut self.progress.service;
        service.request_index = log_index;
        service.requested_at_ms = unix_time_ms.unwrap_or(service.requested_at_ms);
        if uses_service {
            service.sweep.get_or_insert((log_index, 0));
        } else {
            (service.sweep, service.rescored_index) = (None, log_index);
        }
        log_index
    }

    /// Returns `false`, and changes nothing, if another reply has been applied since the read:
    /// that one may have deleted the row of a change that this one has not seen.
    pub(super) fn apply_service_reply(&mut self, reply: &ServiceReply) -> io::Result<bool> {
        if self.progress.service.reply_index > reply.read_index {
            return Ok(false);
        }
        for (hash, levels) in &reply.levels {
            let key = create_hash_key(UNSCORED_PREFIX, *hash);
            let change_index = self.read_change_index(&key)?;
            if let Some(change_index) = change_index {
                if change_index > reply.read_index {
                    continue;
                }
                self.progress.service.unscored_count -= 1;
                self.pending_rows.insert(key, None);
                self.state.rechecks.lock().add_hash(*hash, Instant::now());
            }
            let is_recheck = change_index.is_none() && reply.swept_hash.is_none();
            for &(token, level) in levels {
                let previous_level = self.read_service_level(token)?;
                self.set_service_level(token, level)?;
                let superseded_levels = &mut self.state.rechecks.lock().superseded_levels;
                match previous_level.filter(|&previous| is_recheck && previous < level) {
                    Some(previous_level) => superseded_levels.add_level(token, previous_level),
                    None => superseded_levels.remove_token(&token),
                }
            }
        }
        self.progress.service.reply_index = self.progress.get_position().index;
        let sweep = self.progress.service.sweep;
        if let Some(((request_index, _), swept_hash)) = sweep.zip(reply.swept_hash) {
            match swept_hash.checked_add(1) {
                Some(next_hash) => self.progress.service.sweep = Some((request_index, next_hash)),
                None => self.finish_sweep(request_index),
            }
        }
        Ok(true)
    }

    fn finish_sweep(&mut self, request_index: u64) {
        self.are_rules_changed |= self.progress.awaits_first_sweep();
        let service = &mut self.progress.service;
        service.rescored_index = request_index;
        service.sweep =
            (service.request_index > request_index).then_some((service.request_index, 0));
        if self.progress.is_switching_to_service() {
            self.progress.scorer = Some(ScorerSettings::ServiceWithFloor);
            self.discard_shards();
        }
    }
}

/// An identifier's token, its service level, its item, and the token and value of each form in
/// which it was reported.
type ScoringEntry = (Token, u8, Item, BTreeMap<Token, String>);

impl State {
    /// Reads up to `limit` identifiers from `start_hash`: all in a sweep, otherwise the unscored.
    pub(crate) fn read_scoring_batch(
        &self,
        is_sweep: bool,
        start_hash: u64,
        limit: usize,
    ) -> io::Result<ScoringBatch> {
        let prefix = if is_sweep {
            SEARCH_PREFIX
        } else {
            UNSCORED_PREFIX
        };
        let mut batch = ScoringBatch::default();
        let version = self.database.get_version()?;
        let is_retokenized = self.read_retokenization_time()?.is_some();
        for row in
            version.keyspaces[RECORDS].range(create_hash_key(prefix, start_hash)..vec![prefix + 1])
        {
            let key = row.key().map_err(convert_error)?;
            let hash = key[1..].first_chunk().copied().map(u64::from_be_bytes);
            let hash = hash.ok_or_else(|| create_corruption_error("a key has no search hash"))?;
            if batch
                .levels
                .last()
                .is_some_and(|(previous, _)| *previous == hash)
            {
                continue;
            }
            self.add_to_batch(&mut batch, hash, is_retokenized)?;
            if batch.levels.len() >= limit || batch.byte_count >= MAX_BATCH_BYTES {
                batch.last_hash = hash;
                return Ok(batch);
            }
        }
        batch.last_hash = u64::MAX;
        Ok(batch)
    }

    /// Reads the identifiers of an earlier batch again.
    pub(crate) fn reread_batch(&self, hashes: Vec<u64>) -> io::Result<ScoringBatch> {
        let mut batch = ScoringBatch::default();
        for hash in hashes {
            self.add_to_batch(&mut batch, hash, false)?;
        }
        Ok(batch)
    }

    /// Reads the identifiers with `hashes` that are not unscored. Also returns the hashes that exceed
    /// one batch.
    pub(crate) fn read_recheck_batch(
        &self,
        mut hashes: BTreeSet<u64>,
    ) -> io::Result<(ScoringBatch, BTreeSet<u64>)> {
        let mut batch = ScoringBatch::default();
        let is_retokenized = self.read_retokenization_time()?.is_some();
        while batch.byte_count < MAX_BATCH_BYTES
            && let Some(hash) = hashes.pop_first()
        {
            if !self.is_unscored(hash)? {
                self.add_to_batch(&mut batch, hash, is_retokenized)?;
            }
        }
        Ok((batch, hashes))
    }

    fn is_unscored(&self, hash: u64) -> io::Result<bool> {
        let key = create_hash_key(UNSCORED_PREFIX, hash);
        Ok(self.read_value::<u64>(&key)?.is_some())
    }

    fn add_to_batch(
        &self,
        batch: &mut ScoringBatch,
        hash: u64,
        is_retokenized: bool,
    ) -> io::Result<()> {
        let (mut levels, is_unscored) = (Vec::new(), self.is_unscored(hash)?);
        for (token, level, item, reported_values) in self.read_items(hash)? {
            batch.byte_count += item.identifier_value.len();
            batch.byte_count += item.report_ids.iter().map(|id| id.len() + 3).sum::<usize>();
            // A replica of release 0.4.0 resets the levels of a retokenized report, so the reply for
            // an unscored identifier must also have a level that is unchanged here.
            levels.push((token, if is_unscored { 0 } else { level }));
            let mut forms = Vec::new();
            for (token, identifier_value) in reported_values {
                let former_tokens = match is_retokenized {
                    true => self.read_former_tokens(token, &item.report_ids)?,
                    false => Vec::new(),
                };
                forms.push(ReportedForm {
                    token,
                    identifier_value,
                    former_tokens,
                });
            }
            batch.forms.push(forms);
            batch.items.push(item);
        }
        batch.levels.push((hash, levels));
        Ok(())
    }

    /// Reads each live identifier with `hash`.
    fn read_items(&self, hash: u64) -> io::Result<Vec<ScoringEntry>> {
        let (key_prefix, version) = (
            create_hash_key(SEARCH_PREFIX, hash),
            self.database.get_version()?,
        );
        let mut identifiers = BTreeMap::new();
        let mut report_count = 0;
        let mut rows = version.keyspaces[RECORDS].prefix(&key_prefix);
        while report_count < MAX_REPORT_IDS
            && let Some(row) = rows.next()
        {
            let report_id =
                parse_report_id(&row.key().map_err(convert_error)?[key_prefix.len()..])?;
            let record = self
                .read_report(report_id)?
                .filter(|record| record.state == ReportState::Live);
            let report = record.and_then(|record| record.report);
            let Some(report) = report.filter(|report| report.content.level.is_none()) else {
                continue;
            };
            report_count += 1;
            let StoredReport { content, tokens } = &report;
            for (index, (identifier, token)) in content.identifiers.iter().zip(tokens).enumerate() {
                if hash_identifier(identifier) == hash {
                    let (_, report_ids, reported_values) = (identifiers.entry(*token))
                        .or_insert_with(|| (identifier.clone(), Vec::new(), BTreeMap::new()));
                    report_ids.push(content.report_id.clone());
                    let reported_index = report.find_reported_form(index).unwrap_or(index);
                    (reported_values.entry(tokens[reported_index]))
                        .or_insert_with(|| content.identifiers[reported_index].value().to_owned());
                }
            }
        }
        let items = identifiers.into_iter().filter_map(
            |(token, (identifier, mut report_ids, reported_values))| {
                let features = self.index.get(&token)?;
                report_ids.dedup();
                Some((
                    token,
                    features.service_level(),
                    Item::new(token, features, &identifier, report_ids),
                    reported_values,
                ))
            },
        );
        Ok(items.collect())
    }
}
