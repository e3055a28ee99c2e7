//! Reads the identifiers that the scoring service is asked about, by their search hashes.

use std::collections::{BTreeMap, HashSet};
use std::io;

use nilhaven_crypto::Token;
use nilhaven_scoring::messages::{Item, MAX_REPORT_IDS};
use nilhaven_scoring::{ReportedForm, ScorerSettings};

use super::job::{ControlCandidate, Job, ServiceResult};
use super::queue::{AnswerOutcome, parse_key_field};
use super::queue_row::{BACKLOG_LANES, LIVE_LANE, REPEAT_LANES};
use crate::engine::database::convert_error;
use crate::state::applied::{RECORDS, State};
use crate::state::packed_id::parse_report_id;
use crate::state::reports::search::create_search_key;
use crate::state::schema::SEARCH_PREFIX;
use crate::types::report::{ReportState, StoredReport};

/// Hashes that are read in search of a live one, in a store whose reports have mostly expired.
const MAX_CONTROL_CANDIDATES: usize = 100_000;
const CONTROL_CHUNK_SIZE: usize = 16;
/// A batch ends at this size, well below the 4 MiB that gRPC servers accept by default.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// The content of one call.
#[derive(Default)]
pub(crate) struct ScoringBatch {
    identifiers: Vec<ReadIdentifier>,
    /// One item for each token of `identifiers`, in order.
    pub items: Vec<Item>,
    /// For each item, the forms under which the service is asked.
    pub forms: Vec<Vec<ReportedForm>>,
    /// The hashes that have a row in the queue.
    pub queued_hashes: HashSet<u64>,
    /// The hashes that were not read, because the call would exceed [`MAX_BATCH_BYTES`].
    pub excess_hashes: Vec<u64>,
}

struct ReadIdentifier {
    hash: u64,
    /// Each token with a report to score, and its stored service level.
    tokens: Vec<(Token, u8)>,
    /// The first of those reports.
    report_id: Option<String>,
}

impl ScoringBatch {
    /// Returns a hash that has an item.
    pub(crate) fn find_scored_hash(&self) -> Option<u64> {
        let mut identifiers = self.identifiers.iter();
        Some(
            identifiers
                .find(|identifier| !identifier.tokens.is_empty())?
                .hash,
        )
    }

    /// Returns the hashes whose levels in `result` may start a hold.
    pub(crate) fn list_changed_hashes(&self, result: &ServiceResult) -> HashSet<u64> {
        let (mut levels, mut hashes) = (result.iter().flatten(), HashSet::new());
        for identifier in &self.identifiers {
            let first_level = self.queued_hashes.contains(&identifier.hash).then_some(1);
            for (&(_, stored_level), &level) in identifier.tokens.iter().zip(&mut levels) {
                let previous_level = ScorerSettings::get_last_answer(stored_level).or(first_level);
                if previous_level.is_some_and(|previous_level| previous_level != level) {
                    hashes.insert(identifier.hash);
                }
            }
        }
        hashes
    }

    /// Returns each hash with its part of `result`, which has one level for each item.
    pub(crate) fn list_outcomes(&self, result: &ServiceResult) -> Vec<(u64, AnswerOutcome)> {
        let mut levels = result.iter().flatten().copied();
        let create_outcome = |identifier: &ReadIdentifier| match (&identifier.report_id, result) {
            (None, _) => AnswerOutcome::Empty,
            (Some(report_id), Err(failure)) => AnswerOutcome::Failed {
                is_costly: failure.is_costly(),
                report_id: report_id.clone(),
                tokens: identifier.tokens.iter().map(|&(token, _)| token).collect(),
            },
            (Some(_), Ok(_)) => {
                let is_queued = self.queued_hashes.contains(&identifier.hash);
                let select_level = |(&(token, stored_level), level): (&(Token, u8), u8)| {
                    (is_queued || level != stored_level).then_some((token, level))
                };
                AnswerOutcome::Scored(
                    identifier
                        .tokens
                        .iter()
                        .zip(&mut levels)
                        .filter_map(select_level)
                        .collect(),
                )
            }
        };
        let hashes = self.identifiers.iter().map(|identifier| identifier.hash);
        hashes
            .zip(self.identifiers.iter().map(create_outcome))
            .collect()
    }
}

/// An identifier's token, its service level, its item, and the token and value of each form in
/// which it was reported.
type ScoringEntry = (Token, u8, Item, BTreeMap<Token, String>);

impl State {
    /// Reads up to `limit` identifiers from `start_hash`, and returns them with the last hash of their range.
    pub(crate) fn read_sweep_jobs(
        &self,
        start_hash: u64,
        limit: usize,
    ) -> io::Result<(Vec<Job>, u64)> {
        let (version, mut jobs) = (self.database.get_version()?, Vec::<Job>::new());
        let keys = create_search_key(start_hash, &[])..vec![SEARCH_PREFIX + 1];
        for row in version.keyspaces[RECORDS].range(keys) {
            let hash = parse_key_field(&row.key().map_err(convert_error)?, 1)?;
            if jobs.last().is_none_or(|previous| previous.hash != hash) {
                jobs.push(self.read_job(hash)?);
                if jobs.len() >= limit {
                    return Ok((jobs, hash));
                }
            }
        }
        Ok((jobs, u64::MAX))
    }

    /// Returns the next hash from `candidate` on, cyclically, that has an item and is not known to fail.
    pub(crate) fn find_control_hash(&self, candidate: ControlCandidate) -> io::Result<Option<u64>> {
        let hash = match candidate {
            ControlCandidate::Hash(hash) => Some(hash),
            ControlCandidate::LastChanged => {
                self.find_last_queued_hash([LIVE_LANE].into_iter().chain(BACKLOG_LANES))?
            }
            ControlCandidate::LastScored => self.find_last_queued_hash(REPEAT_LANES)?,
            ControlCandidate::Random => None,
        };
        let (mut start_hash, mut wrap_count) = (hash.unwrap_or_else(rand::random), 0);
        for _ in 0..MAX_CONTROL_CANDIDATES / CONTROL_CHUNK_SIZE {
            let (jobs, last_hash) = self.read_sweep_jobs(start_hash, CONTROL_CHUNK_SIZE)?;
            for job in jobs {
                if !job.is_failing() && !self.read_items(job.hash)?.is_empty() {
                    return Ok(Some(job.hash));
                }
            }
            start_hash = last_hash.wrapping_add(1);
            wrap_count += u8::from(start_hash == 0);
            if wrap_count == 2 {
                break;
            }
        }
        Ok(None)
    }

    /// Unless `has_items`, the batch is as if no hash had a report.
    pub(crate) fn read_scoring_batch(
        &self,
        hashes: &[u64],
        has_items: bool,
    ) -> io::Result<ScoringBatch> {
        let (mut batch, mut byte_count) = (ScoringBatch::default(), 0);
        let is_retokenized = self.read_retokenization_time()?.is_some();
        for &hash in hashes {
            if byte_count >= MAX_BATCH_BYTES {
                batch.excess_hashes.push(hash);
                continue;
            }
            if !self.read_queue_row(hash)?.is_finished() {
                batch.queued_hashes.insert(hash);
            }
            let mut identifier = ReadIdentifier {
                hash,
                tokens: Vec::new(),
                report_id: None,
            };
            let entries = has_items.then(|| self.read_items(hash)).transpose()?;
            for (token, level, item, reported_values) in entries.into_iter().flatten() {
                byte_count += item.identifier_value.len();
                byte_count += item.report_ids.iter().map(|id| id.len() + 3).sum::<usize>();
                identifier.tokens.push((token, level));
                identifier.report_id = item.report_ids.first().cloned();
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
            batch.identifiers.push(identifier);
        }
        Ok(batch)
    }

    /// Reads each live identifier with `hash`.
    fn read_items(&self, hash: u64) -> io::Result<Vec<ScoringEntry>> {
        let (key_prefix, version) = (create_search_key(hash, &[]), self.database.get_version()?);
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
            let report = record.and_then(|record| Some((record.report?, record.suspended_tokens)));
            let Some((report, suspended_tokens)) =
                report.filter(|(report, _)| report.content.level.is_none())
            else {
                continue;
            };
            let mut is_counted = false;
            let StoredReport { content, tokens } = &report;
            for (index, (identifier, token)) in content.identifiers.iter().zip(tokens).enumerate() {
                if self.hash_identifier(identifier) == hash && !suspended_tokens.contains(token) {
                    is_counted = true;
                    let (_, report_ids, reported_values) = (identifiers.entry(*token))
                        .or_insert_with(|| (identifier.clone(), Vec::new(), BTreeMap::new()));
                    report_ids.push(content.report_id.clone());
                    let reported_index = report.find_reported_form(index).unwrap_or(index);
                    (reported_values.entry(tokens[reported_index]))
                        .or_insert_with(|| content.identifiers[reported_index].value().to_owned());
                }
            }
            report_count += usize::from(is_counted);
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
