//! The replicated progress of a member's scoring service, and of its sweeps.

use std::io;

use nilhaven_crypto::Token;
use nilhaven_scoring::ScorerSettings;
use serde::{Deserialize, Serialize};

use super::queue_row::QueueRow;
use crate::state::schema::Progress;
use crate::state::transaction::Transaction;

/// How far the scoring service has come.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ServiceProgress {
    /// Identifiers whose reports have changed since the service last scored them.
    pub unscored_count: u64,
    /// Answers to earlier reads are void, because the scorer has changed.
    pub min_read_index: u64,
    /// Log index and time of the last request for a sweep.
    pub request_index: u64,
    pub requested_at_ms: i64,
    /// The `request_index` that the running sweep serves, and its next search hash.
    pub sweep: Option<(u64, u64)>,
    /// The `request_index` that the last complete sweep served.
    pub rescored_index: u64,
}

/// The further progress of data directory version 4.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct QueueProgress {
    /// Identifiers whose last call has failed for them alone.
    pub failing_count: u64,
    /// A report of the identifier that has failed last.
    pub failed_report_id: String,
    /// The last `request_index` that is not that of a periodic sweep.
    pub rescoring_index: u64,
    /// The last `rescored_index` whose levels are in the cover and in lookups.
    pub published_sweep_index: u64,
    /// Levels that await their activation, all from entries after `activated_index`.
    pub pending_count: u64,
    pub activated_index: u64,
    /// The Raft term of the first of those levels.
    pub pending_term: u64,
    /// When the last new history started.
    pub restored_at_ms: Option<i64>,
}

/// The service's levels for one batch, in a log entry of release 0.5.0 or earlier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ServiceReply {
    /// The batch reflects every entry up to this log index.
    pub read_index: u64,
    /// Each search hash, with those of its tokens whose level is to change.
    pub levels: Vec<(u64, Vec<(Token, u8)>)>,
    /// In a sweep, the last search hash that the batch covers.
    pub swept_hash: Option<u64>,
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

    pub(crate) fn is_rescoring_requested(&self) -> bool {
        self.queue.rescoring_index > self.service.rescored_index
    }

    /// Returns the request index of the last sweep whose levels are in every verdict.
    pub(crate) fn get_published_sweep_index(&self) -> u64 {
        match self.uses_service() {
            true => self.queue.published_sweep_index,
            false => self.service.rescored_index,
        }
    }

    pub(crate) fn count_failing(&self) -> u64 {
        self.queue.failing_count * u64::from(self.uses_service())
    }

    pub(crate) fn describe_failing_identifiers(&self) -> Option<String> {
        let (count, report_id) = (self.count_failing(), &self.queue.failed_report_id);
        (count > 0).then(|| format!(
            "the scoring service refused {count} identifiers, most recently one in the report {report_id:?}; they keep their last or provisional levels"
        ))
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

impl Transaction<'_> {
    /// Like [`Self::start_sweep`], and ends the holds and the delays of the queue's rows.
    pub(crate) fn request_sweep(&mut self) -> u64 {
        self.progress.queue.rescoring_index = self.start_sweep();
        self.progress.queue.rescoring_index
    }

    /// Starts a sweep, after any that is running. Returns the log index of the request.
    pub(crate) fn start_sweep(&mut self) -> u64 {
        let (log_index, uses_service) = (
            self.progress.get_position().index,
            self.progress.uses_service(),
        );
        let service = &mut self.progress.service;
        service.request_index = log_index;
        service.requested_at_ms = self.unix_time_ms.unwrap_or(service.requested_at_ms);
        if uses_service {
            service.sweep.get_or_insert((log_index, 0));
        } else {
            (service.sweep, service.rescored_index) = (None, log_index);
        }
        log_index
    }

    /// During a switch, makes the previous scorer's level that of `token` until the service scores it.
    pub(crate) fn copy_previous_scorer_level(&mut self, token: Token) -> io::Result<()> {
        let Some(ScorerSettings::SwitchingToService(scorer)) = self.progress.scorer.clone() else {
            return Ok(());
        };
        let entry = self.load_tally(token)?.to_index_entry();
        match entry.filter(|entry| entry.report_count() > 0) {
            Some(entry) => {
                self.set_service_level(token, scorer.score(&entry, self.progress.unix_day).value())
            }
            None => Ok(()),
        }
    }

    /// Has no effect on an identifier whose current reports the service has scored.
    pub(crate) fn restore_service_level(
        &mut self,
        report_id: &str,
        hash: u64,
        level: u8,
    ) -> io::Result<()> {
        let report = self
            .read_record(report_id)?
            .and_then(|record| record.report);
        let is_unscored = self.read_queue_row(hash)?.is_unscored();
        for (identifier, &token) in
            (report.iter()).flat_map(|report| report.content.identifiers.iter().zip(&report.tokens))
        {
            if self.state.hash_identifier(identifier) == hash
                && (is_unscored || self.read_service_level(token)? == Some(0))
            {
                self.set_service_level(token, level)?;
            }
        }
        Ok(())
    }

    /// Has the effect that `reply` had on the replicas that applied it before their upgrade.
    pub(crate) fn apply_service_reply(&mut self, reply: &ServiceReply) -> io::Result<bool> {
        if self.progress.service.min_read_index > reply.read_index {
            return Ok(false);
        }
        for (hash, levels) in &reply.levels {
            let row = self.read_queue_row(*hash)?;
            if row.change_index <= reply.read_index {
                self.replace_queue_row(*hash, &row, &QueueRow::create_finished());
                for &(token, level) in levels {
                    self.set_service_level(token, level)?;
                }
            }
        }
        self.progress.service.min_read_index = self.progress.get_position().index;
        if let Some(((request_index, _), swept_hash)) =
            self.progress.service.sweep.zip(reply.swept_hash)
        {
            self.advance_sweep(request_index, swept_hash);
        }
        Ok(true)
    }

    /// Has no effect unless the running sweep serves `request_index`.
    pub(crate) fn advance_sweep(&mut self, request_index: u64, swept_hash: u64) {
        let sweep = &mut self.progress.service.sweep;
        if sweep.is_some_and(|(running_index, _)| running_index == request_index) {
            match swept_hash.checked_add(1) {
                Some(next_hash) => *sweep = Some((request_index, next_hash)),
                None => self.finish_sweep(request_index),
            }
        }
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
