//! Stores the replicated queue of calls to the scoring service, and applies the service's answers.
//!
//! Each queued identifier has a [`QueueRow`] under its search hash, and a key that orders it by lane
//! and due time.

use std::collections::HashSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use nilhaven_crypto::Token;
use nilhaven_scoring::{Level, ScorerSettings};
use serde::{Deserialize, Serialize};

use super::job::Job;
use super::queue_row::{LANE_COUNT, Priority, Proposal, QueueRow, is_due};
use crate::engine::database::convert_error;
use crate::state::applied::{RECORDS, State};
use crate::state::operations::Operation;
use crate::state::schema::{DUE_TIME_PREFIX, QUEUE_PREFIX};
use crate::state::transaction::Transaction;
use crate::types::codec::{create_corruption_error, decode, encode};
use crate::types::report::StoredReport;

/// A log entry with more operations has [`Priority::Batch`].
const MAX_LIVE_OPERATIONS: usize = 100;

/// Returns the priority of the changes that a log entry with `operations` makes.
pub(crate) fn select_priority(operations: &[Operation]) -> Priority {
    let is_background = |operation: &Operation| {
        matches!(
            operation,
            Operation::Stage(_) | Operation::Retokenize(_) | Operation::ApplyReportAge(_)
        )
    };
    match operations.len() {
        _ if operations.iter().any(is_background) => Priority::Background,
        ..=MAX_LIVE_OPERATIONS => Priority::Live,
        _ => Priority::Batch,
    }
}

/// The result of one identifier's call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub hash: u64,
    /// The call reflects every entry up to this log index.
    pub read_index: u64,
    /// The node whose instance was called.
    pub node: u8,
    pub outcome: AnswerOutcome,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AnswerOutcome {
    /// `Scored` in a log entry of release 0.6.0, with the effect that it had there.
    ScoredV4(Vec<(Token, u8)>),
    /// The identifier has no report to score.
    Empty,
    /// `Failed` in a log entry of release 0.6.0.
    FailedV4 { is_costly: bool, report_id: String },
    /// The level of each token. Without a row in the queue, only of those whose level differs.
    Scored(Vec<(Token, u8)>),
    /// The call has failed for this identifier alone, which `report_id` names.
    Failed {
        is_costly: bool,
        report_id: String,
        tokens: Vec<Token>,
    },
    /// Like `Scored`, from a further instance. It changes no level.
    Confirmed(Vec<(Token, u8)>),
}

impl AnswerOutcome {
    pub(crate) fn changes_only_row(&self) -> bool {
        match self {
            Self::Scored(levels) | Self::ScoredV4(levels) => levels.is_empty(),
            Self::Empty | Self::Confirmed(_) => true,
            Self::Failed { .. } | Self::FailedV4 { .. } => false,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AnswerBatch {
    pub answers: Vec<Answer>,
    /// The request index of a sweep, and the hash up to which earlier entries have all its answers.
    pub sweep_position: Option<(u64, u64)>,
}

/// For each lane, a due time before which it has no row, or `u64::MAX` if it is empty. A read
/// starts there, and so passes none of the engine's tombstones of earlier rows.
#[derive(Default)]
pub(crate) struct LaneStarts([AtomicU64; LANE_COUNT]);

impl LaneStarts {
    /// Must follow the write of the row.
    pub(crate) fn record_row(&self, lane: u8, due_ms: u64) {
        self.0[usize::from(lane)].fetch_min(due_ms, Ordering::AcqRel);
    }
}

pub(crate) fn create_row_key(hash: u64) -> Vec<u8> {
    [&[QUEUE_PREFIX][..], &hash.to_be_bytes()].concat()
}

pub(crate) fn create_due_key(lane: u8, due_ms: u64, hash: u64) -> Vec<u8> {
    [
        &[DUE_TIME_PREFIX, lane][..],
        &due_ms.to_be_bytes(),
        &hash.to_be_bytes(),
    ]
    .concat()
}

/// Parses the big-endian number at `offset` of `key`.
pub(crate) fn parse_key_field(key: &[u8], offset: usize) -> io::Result<u64> {
    let bytes = key.get(offset..).and_then(<[u8]>::first_chunk);
    bytes
        .copied()
        .map(u64::from_be_bytes)
        .ok_or_else(|| create_corruption_error("a key is too short"))
}

impl Transaction<'_> {
    /// Queues the identifiers of a `report` that starts or stops counting.
    pub(crate) fn mark_unscored(
        &mut self,
        report: &StoredReport,
        is_added: bool,
    ) -> io::Result<()> {
        if !self.progress.uses_service() {
            return Ok(());
        }
        let (log_index, now_ms) = (
            self.progress.get_position().index,
            self.unix_time_ms.unwrap_or(0),
        );
        for identifier in &report.content.identifiers {
            let hash = self.state.hash_identifier(identifier);
            let stored = self.read_queue_row(hash)?;
            let mut row = stored.clone();
            row.handle_change(log_index, is_added, self.scoring_priority, now_ms);
            self.replace_queue_row(hash, &stored, &row);
        }
        Ok(())
    }

    pub(crate) fn record_answers(&mut self, batch: &AnswerBatch) -> io::Result<()> {
        let is_confirmation =
            |answer: &&Answer| matches!(answer.outcome, AnswerOutcome::Confirmed(_));
        // A confirmation may be about a level of the same entry.
        let (confirmations, answers) = batch.answers.iter().partition(is_confirmation);
        let changed_levels = self.apply_answers(answers)?;
        self.add_pending_levels(changed_levels)?;
        self.apply_answers(confirmations)?;
        if let Some((request_index, swept_hash)) = batch.sweep_position {
            self.advance_sweep(request_index, swept_hash);
        }
        Ok(())
    }

    /// Returns the accepted levels that differ from the stored ones.
    fn apply_answers(&mut self, answers: Vec<&Answer>) -> io::Result<Vec<(Token, u8)>> {
        let mut changed_levels = Vec::new();
        for answer in answers {
            let stored = self.read_queue_row(answer.hash)?;
            if answer.read_index
                >= stored
                    .change_index
                    .max(self.progress.service.min_read_index)
            {
                let row = self.apply_answer(answer, stored.clone(), &mut changed_levels)?;
                self.replace_queue_row(answer.hash, &stored, &row);
            }
        }
        Ok(changed_levels)
    }

    /// Returns the next state of `row`, and adds the accepted levels to `changed_levels`.
    fn apply_answer(
        &mut self,
        answer: &Answer,
        mut row: QueueRow,
        changed_levels: &mut Vec<(Token, u8)>,
    ) -> io::Result<QueueRow> {
        let now_ms = self.unix_time_ms.unwrap_or(row.get_due_ms() as i64);
        match &answer.outcome {
            AnswerOutcome::Empty => row = QueueRow::create_finished(),
            AnswerOutcome::Failed {
                is_costly,
                report_id,
                ..
            }
            | AnswerOutcome::FailedV4 {
                is_costly,
                report_id,
            } => {
                row.handle_failure(*is_costly, now_ms);
                self.progress.queue.failed_report_id.clone_from(report_id);
                if let AnswerOutcome::Failed { tokens, .. } = &answer.outcome {
                    (tokens.iter())
                        .try_for_each(|&token| self.copy_previous_scorer_level(token))?;
                }
            }
            AnswerOutcome::Confirmed(levels) => {
                let mut is_confirmed = !levels.is_empty();
                for &(token, level) in levels {
                    let stored_level = self.read_service_level(token)?;
                    is_confirmed &=
                        stored_level.and_then(ScorerSettings::get_last_answer) == Some(level);
                }
                if is_confirmed {
                    row.handle_confirmation(answer.node);
                }
            }
            AnswerOutcome::Scored(levels) | AnswerOutcome::ScoredV4(levels) => {
                let rescoring_index = Some(self.progress.queue.rescoring_index)
                    .filter(|&index| index <= answer.read_index);
                for &(token, level) in levels {
                    let Some(stored_level) = self.read_service_level(token)? else {
                        continue;
                    };
                    let proposal = Proposal {
                        node: answer.node,
                        level: level.clamp(1, Level::MAX.value()),
                        previous_level: ScorerSettings::get_last_answer(stored_level),
                        log_index: self.progress.get_position().index,
                        rescoring_index: rescoring_index.unwrap_or(0),
                        has_legacy_rules: matches!(answer.outcome, AnswerOutcome::ScoredV4(_)),
                    };
                    if row.accept_level(proposal, now_ms) && proposal.level != stored_level {
                        changed_levels.push((token, proposal.level));
                    }
                }
                row.handle_answer(now_ms);
            }
        }
        Ok(row)
    }

    pub(crate) fn read_queue_row(&self, hash: u64) -> io::Result<QueueRow> {
        match self.pending_rows.get(&create_row_key(hash)) {
            Some(Some(value)) => decode(value),
            Some(None) => Ok(QueueRow::create_finished()),
            None => self.state.read_queue_row(hash),
        }
    }

    /// A finished row is not stored.
    pub(crate) fn replace_queue_row(&mut self, hash: u64, stored: &QueueRow, row: &QueueRow) {
        if row == stored {
            return;
        }
        for (row, is_added) in [(stored, false), (row, true)] {
            if row.is_finished() {
                continue;
            }
            let (lane, due_ms) = (row.get_lane(), row.get_due_ms());
            self.pending_rows
                .insert(create_row_key(hash), is_added.then(|| encode(row)));
            self.pending_rows
                .insert(create_due_key(lane, due_ms, hash), is_added.then(Vec::new));
            self.queued_due_times
                .extend(is_added.then_some((lane, due_ms)));
            for (count, is_counted) in [
                (&mut self.progress.service.unscored_count, row.is_unscored()),
                (&mut self.progress.queue.failing_count, row.is_failing()),
            ] {
                *count = count
                    .saturating_add_signed(i64::from(is_counted) * if is_added { 1 } else { -1 });
            }
        }
    }
}

impl State {
    pub(crate) fn read_queue_row(&self, hash: u64) -> io::Result<QueueRow> {
        Ok((self.read_value(&create_row_key(hash))?).unwrap_or_else(QueueRow::create_finished))
    }

    pub(crate) fn read_job(&self, hash: u64) -> io::Result<Job> {
        Ok(self.read_queue_row(hash)?.to_job(hash))
    }

    /// Returns the hash of the last row in the first of `lanes` that has one.
    pub(crate) fn find_last_queued_hash(
        &self,
        lanes: impl Iterator<Item = u8>,
    ) -> io::Result<Option<u64>> {
        let version = self.database.get_version()?;
        for lane in lanes {
            let start_ms = self.lane_starts.0[usize::from(lane)].load(Ordering::Acquire);
            let keys = create_due_key(lane, start_ms, 0)..vec![DUE_TIME_PREFIX, lane + 1];
            if let Some(row) = version.keyspaces[RECORDS].range(keys).next_back() {
                return parse_key_field(&row.key().map_err(convert_error)?, 10).map(Some);
            }
        }
        Ok(None)
    }

    /// Returns each lane that may have a row, with the earliest possible due time.
    fn iter_lane_starts(&self) -> impl Iterator<Item = (u8, u64)> {
        let starts = self
            .lane_starts
            .0
            .iter()
            .map(|start| start.load(Ordering::Acquire));
        (0..).zip(starts).filter(|&(_, due_ms)| due_ms != u64::MAX)
    }

    pub(crate) fn may_have_queue_rows(&self) -> bool {
        self.iter_lane_starts().next().is_some()
    }

    /// Returns the lanes that may have a due row, in order of priority. It never blocks.
    pub(crate) fn list_due_lanes(&self, now_ms: i64) -> Vec<u8> {
        let starts = self.iter_lane_starts();
        starts
            .filter_map(|(lane, due_ms)| is_due(lane, due_ms, now_ms).then_some(lane))
            .collect()
    }

    /// Reads up to `limit` due rows of `lanes`, besides those of `excluded_hashes`.
    pub(crate) fn read_due_jobs(
        &self,
        lanes: &[u8],
        now_ms: i64,
        excluded_hashes: &HashSet<u64>,
        limit: usize,
    ) -> io::Result<Vec<Job>> {
        let mut jobs = Vec::new();
        for &lane in lanes {
            if jobs.len() == limit {
                break;
            }
            // After an error the state is opened again, which resets the starts.
            let start_ms = self.lane_starts.0[usize::from(lane)].swap(u64::MAX, Ordering::AcqRel);
            let version = self.database.get_version()?;
            let keys = create_due_key(lane, start_ms, 0)..vec![DUE_TIME_PREFIX, lane + 1];
            for row in version.keyspaces[RECORDS].range(keys) {
                let key = row.key().map_err(convert_error)?;
                let (due_ms, hash) = (parse_key_field(&key, 2)?, parse_key_field(&key, 10)?);
                self.lane_starts.record_row(lane, due_ms);
                if jobs.len() == limit || !is_due(lane, due_ms, now_ms) {
                    break;
                }
                if !excluded_hashes.contains(&hash) {
                    jobs.push(self.read_job(hash)?);
                }
            }
        }
        Ok(jobs)
    }
}
