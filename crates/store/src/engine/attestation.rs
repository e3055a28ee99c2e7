//! Whether this node holds the disk with which it was last a voter.

use std::io;
use std::path::Path;

use nilhaven_attestation::{AttestationError, DiskState, Marker, RecoveryWait};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::types::log_ids::{LogId, RaftId, Vote};
use crate::types::recovery_rules::{Attestation, get_generation};

const MAX_RECORDED_RUNS: usize = 16;

/// What the log held at its last sync. The state needs no record: it is rebuilt from the log, or
/// else quarantined together with it.
#[derive(Default, Serialize, Deserialize)]
struct SyncedLog {
    vote: Option<Vote>,
    last_log_id: Option<LogId>,
    /// The run that last became a voter, and the latest runs since.
    runs: Vec<RaftId>,
    /// Whether the disk had the member's witness, and has been intact since. A marker of release 0.3.0
    /// has its zero padding here.
    has_verified_history: bool,
    /// The generation of `last_log_id` at the last read of the fence, unless that has changed since. Only
    /// an entry tells two generations with one number apart. A marker of release 0.6.0 has its zero padding here.
    fence_read_generation: Option<u32>,
}

impl SyncedLog {
    fn get_generation(&self) -> u32 {
        (self.vote).map_or(0, |vote| get_generation(vote.leader_id.term))
    }

    fn get_log_generation(&self) -> u32 {
        (self.last_log_id).map_or(0, |log_id| get_generation(log_id.leader_id.term))
    }

    fn set_last_log_id(&mut self, log_id: Option<LogId>) {
        self.last_log_id = log_id;
        if self.fence_read_generation != Some(self.get_log_generation()) {
            self.fence_read_generation = None;
        }
    }

    fn has_read_fence_in_generation(&self) -> bool {
        self.fence_read_generation == Some(self.get_generation())
    }
}

/// The state that ends when storage is reopened.
#[derive(Default)]
struct Incarnation {
    id: u64,
    is_attested_by_operator: bool,
    wait: Option<RecoveryWait>,
}

/// A data directory's marker, and its operator's attestation.
pub(crate) struct Attestor {
    marker: Mutex<Marker<SyncedLog>>,
    incarnation: Mutex<Incarnation>,
}

impl Attestor {
    pub(crate) fn open(
        runtime_directory: Option<&Path>,
        data_directory: &Path,
    ) -> io::Result<Self> {
        // The vote and the last log ID rise on any machine.
        let keep_lower_bounds = |synced: &mut SyncedLog| synced.has_verified_history = false;
        Ok(Self {
            marker: Mutex::new(Marker::open(
                runtime_directory,
                data_directory,
                keep_lower_bounds,
            )?),
            incarnation: Mutex::default(),
        })
    }

    /// Compares a log that has just been opened with the marker, and starts an incarnation.
    pub(crate) fn verify_log(
        &self,
        vote: Option<Vote>,
        last_log_id: Option<LogId>,
    ) -> io::Result<()> {
        *self.incarnation.lock() = Incarnation {
            id: rand::random(),
            ..Incarnation::default()
        };
        self.marker.lock().update(|state, synced| {
            if !(vote >= synced.vote && last_log_id >= synced.last_log_id) {
                tracing::warn!("the store's log lacks data that this node had synced; it will be fetched from the other nodes");
                *state = DiskState::Altered;
            }
            synced.has_verified_history &= *state == DiskState::Intact;
            synced.vote = vote;
            synced.set_last_log_id(last_log_id);
        })
    }

    pub(crate) fn record_vote(&self, vote: Vote) -> io::Result<()> {
        self.marker
            .lock()
            .update(|_, synced| synced.vote = Some(vote))
    }

    pub(crate) fn record_last_log_id(&self, log_id: Option<LogId>) -> io::Result<()> {
        self.marker
            .lock()
            .update(|_, synced| synced.set_last_log_id(log_id))
    }

    pub(crate) fn record_run(&self, raft_id: RaftId) -> io::Result<()> {
        self.marker.lock().update(|_, synced| {
            if synced.runs.len() >= MAX_RECORDED_RUNS {
                synced.runs.remove(1);
            }
            synced.runs.push(raft_id);
        })
    }

    pub(crate) fn record_admission(&self, raft_id: RaftId) -> io::Result<()> {
        self.incarnation.lock().is_attested_by_operator = false;
        self.marker
            .lock()
            .update(|state, synced| (*state, synced.runs) = (DiskState::Intact, vec![raft_id]))
    }

    pub(crate) fn record_history_check(&self, is_current: bool) -> io::Result<()> {
        self.marker
            .lock()
            .update(|_, synced| synced.has_verified_history = is_current)
    }

    pub(crate) fn has_verified_history(&self) -> bool {
        self.marker.lock().get_summary().has_verified_history
    }

    pub(crate) fn record_fence_read(&self) -> io::Result<()> {
        let mut marker = self.marker.lock();
        let generation = Some(marker.get_summary().get_log_generation());
        if marker.get_summary().fence_read_generation == generation {
            return Ok(());
        }
        marker.update(|_, synced| synced.fence_read_generation = generation)
    }

    /// Returns whether this node has read the fence since its log entered the generation of its vote.
    pub(crate) fn has_read_fence_in_generation(&self) -> bool {
        (self.marker.lock().get_summary()).has_read_fence_in_generation()
    }

    pub(crate) fn get_attestation(&self) -> Option<Attestation> {
        if self.incarnation.lock().is_attested_by_operator {
            return Some(Attestation::Operator);
        }
        let marker = self.marker.lock();
        let runs = marker.get_summary().runs.clone();
        (marker.get_state() == DiskState::Intact).then_some(Attestation::Marker { runs })
    }

    pub(crate) fn get_wait(&self) -> Option<RecoveryWait> {
        self.incarnation.lock().wait
    }

    pub(crate) fn clear_wait(&self) {
        self.incarnation.lock().wait = None;
    }

    /// Publishes the result of `create_wait`, which gets the incarnation and the disk's state.
    pub(crate) fn set_wait(&self, create_wait: impl FnOnce(u64, DiskState) -> RecoveryWait) {
        let state = self.marker.lock().get_state();
        let mut incarnation = self.incarnation.lock();
        incarnation.wait = Some(create_wait(incarnation.id, state));
    }

    pub(crate) fn attest_disk(&self, incarnation_id: u64) -> Result<(), AttestationError> {
        let mut incarnation = self.incarnation.lock();
        RecoveryWait::check_attestation(incarnation.wait, incarnation_id)?;
        incarnation.is_attested_by_operator = true;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::log_ids::create_log_id;
    use crate::types::recovery_rules::get_first_term;

    fn prepare_generation(attestor: &Attestor, generation: u32) {
        let vote = Vote::new(get_first_term(generation), RaftId::default());
        attestor.record_vote(vote).unwrap();
    }

    fn append_entry(attestor: &Attestor, generation: u32) {
        let log_id = create_log_id(get_first_term(generation), RaftId::new(1, 0), 9);
        attestor.record_last_log_id(Some(log_id)).unwrap();
    }

    /// Siblings on old disks that are falsely attested can start another generation 512.
    #[test]
    fn fence_read_counts_only_while_the_log_has_an_entry_of_its_generation() {
        let directory = tempfile::tempdir().unwrap();
        let attestor = &Attestor::open(None, directory.path()).unwrap();
        append_entry(attestor, 256);
        prepare_generation(attestor, 512);
        attestor.record_fence_read().unwrap();
        append_entry(attestor, 512);
        assert!(!attestor.has_read_fence_in_generation());

        let truncate_log = || append_entry(attestor, 256);
        let quarantine_log = || attestor.verify_log(None, None).unwrap();
        for remove_entries in [&truncate_log as &dyn Fn(), &quarantine_log] {
            attestor.record_fence_read().unwrap();
            append_entry(attestor, 512);
            assert!(attestor.has_read_fence_in_generation());
            remove_entries();
            prepare_generation(attestor, 512);
            append_entry(attestor, 512);
            assert!(!attestor.has_read_fence_in_generation());
        }
    }
}
