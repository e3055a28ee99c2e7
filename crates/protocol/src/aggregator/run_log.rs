//! What a recovered acceptor tells member nodes of its log. See [`crate::log_history`].

use std::collections::VecDeque;
use std::sync::Arc;

use super::registers::Registers;
use super::restart_ages::RestartAges;
use crate::decision_store::{DecisionStore, Sequence};
use crate::log_history::{LogHistory, RunPosition, get_run_id};
use crate::message::LogStatus;
use crate::time::Micros;

/// The synced part of one run's log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct SyncedLog {
    pub synced: RunPosition,
    /// As it was at the end of the recovery.
    history: Arc<LogHistory>,
    restart_ages: Arc<RestartAges>,
    recovered_at: Micros,
}

impl SyncedLog {
    /// Returns the status for a member node that has admitted `known_run_id`.
    pub fn create_status(
        &self,
        known_run_id: Option<u32>,
        has_all_reports: bool,
        has_min_reports: bool,
        now: Micros,
    ) -> LogStatus {
        let history = (known_run_id != Some(self.synced.run_id)).then(|| self.history.clone());
        LogStatus {
            synced: self.synced,
            run_age: now.saturating_sub(self.recovered_at),
            has_all_reports,
            has_min_reports,
            restart_ages: (history.as_ref()).map_or(Vec::new(), |history| {
                self.restart_ages.list_ages(history, now)
            }),
            history,
        }
    }
}

/// Follows the writes and syncs of a recovered acceptor.
pub(super) struct RunLog {
    pub log: SyncedLog,
    /// A position that a crash can still undo would look like an old disk afterwards.
    unsynced: VecDeque<(Sequence, RunPosition)>,
}

impl RunLog {
    /// The last write of `registers` must be that of the recovery, and synced.
    pub fn new(incarnation: u64, registers: &Registers<impl DecisionStore>, now: Micros) -> Self {
        let log = SyncedLog {
            synced: RunPosition {
                run_id: get_run_id(incarnation),
                position: registers.store.get_position().unwrap_or_default(),
            },
            history: Arc::new(registers.store.get_metadata().history),
            restart_ages: Arc::new(registers.restart_ages.clone()),
            recovered_at: now,
        };
        Self {
            log,
            unsynced: VecDeque::new(),
        }
    }

    /// Returns the position after the last write of `registers`, and reports it once that is synced.
    pub fn observe_write(&mut self, registers: &Registers<impl DecisionStore>) -> RunPosition {
        let mut written = self.log.synced;
        written.position.watermark_ms = registers.store.get_marks().watermark_ms;
        written.position.vote_count = registers.store.get_vote_count();
        if self.unsynced.back().map_or(self.log.synced, |last| last.1) != written {
            self.unsynced.push_back((registers.last_sequence, written));
        }
        written
    }

    pub fn handle_synced(&mut self, sequence: Sequence) {
        while let Some((_, synced)) = self.unsynced.pop_front_if(|write| write.0 <= sequence) {
            self.log.synced = synced;
        }
    }
}
