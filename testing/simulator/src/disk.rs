//! A simulated disk that loses unsynced writes, and that can come back old, damaged or empty.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use nilhaven_protocol::decision_store::{
    BucketDigest, BucketSnapshot, DecisionStore, DiskEvidence, LogMetadata, Marks, MemoryStore,
    Sequence,
};
use nilhaven_protocol::query::QueryKey;
use nilhaven_protocol::time::Micros;
use nilhaven_protocol::value::{Accepted, Ballot, Proposal};
use rand::RngExt as _;
use rand::seq::IndexedRandom as _;

use crate::SimulationRng;

/// The kind of a disk error that a schedule causes. Any other is a misuse of the store.
pub(crate) const INJECTED_ERROR_KIND: io::ErrorKind = io::ErrorKind::StorageFull;

/// What a crash does to an aggregator node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Like `TailLost` without a reboot, so the attestation marker survives.
    ProcessKilled,
    /// Like `UnsyncedLost` without a reboot, as after write errors.
    WritesFailed,
    /// Every unsynced write is lost.
    UnsyncedLost,
    /// The unsynced writes from a random one on are lost.
    TailLost,
    /// Bad disk: it is restored from a backup of any earlier time, manifests included.
    Restored,
    /// Bad disk: random proposals are unreadable.
    Damaged,
    /// Bad disk: it is replaced by one that holds only the first manifest.
    Replaced,
    /// Bad disk: the node moves to the other of two machines, with the disk and the marker that it left there.
    Moved,
}

impl DiskFault {
    /// Returns whether the fault can lose synced writes.
    pub fn is_bad_disk(self) -> bool {
        !matches!(
            self,
            Self::ProcessKilled | Self::WritesFailed | Self::UnsyncedLost | Self::TailLost
        )
    }
}

#[derive(Clone)]
enum Write {
    Proposal(Arc<Proposal>),
    Copy(Arc<Proposal>),
    Marks(Marks),
    Metadata(Arc<LogMetadata>),
}

impl Write {
    fn apply_to(&self, memory: &mut MemoryStore) -> io::Result<Sequence> {
        match self {
            Self::Proposal(proposal) => memory.append(proposal),
            Self::Copy(proposal) => memory.append_copy(proposal),
            Self::Marks(marks) => memory.write_marks(*marks),
            Self::Metadata(metadata) => memory.write_metadata(LogMetadata::clone(metadata)),
        }
    }
}

/// An aggregator node's decisions.
#[derive(Default)]
pub(crate) struct Disk {
    /// The contents when `store` was opened.
    writes: Vec<Write>,
    /// The contents at each earlier crash.
    backups: Vec<Vec<Write>>,
    snapshot: Vec<Write>,
    snapshot_evidence: DiskEvidence,
    /// What the marker says when `store` is opened.
    pub evidence: DiskEvidence,
    other_machine: (Vec<Write>, DiskEvidence),
    pub store: Option<SimulatedStore>,
    pub open_count: u32,
    /// The last write for which a sync has been scheduled.
    requested_sequence: Sequence,
    synced_sequence: Sequence,
    /// Whether the acceptor of `store` has started to vote.
    pub is_recovered: bool,
    /// Whether the disk has lost synced writes, and no recovery has completed since.
    pub is_bad: bool,
    pub is_stalled: bool,
    /// What each sync takes beyond the usual delay.
    pub sync_delay: Micros,
}

impl Disk {
    pub fn open_store(&mut self) -> SimulatedStore {
        let store = SimulatedStore::default();
        store.lock_state().evidence = self.evidence;
        for write in &self.writes {
            let result = write.apply_to(&mut store.lock_state().memory);
            result.expect("a memory store does not fail");
        }
        self.open_count += 1;
        (
            self.requested_sequence,
            self.synced_sequence,
            self.is_recovered,
        ) = (0, 0, false);
        self.store.insert(store).clone()
    }

    pub fn take_snapshot(&mut self) {
        let state = self.store.as_ref().expect("the node runs").lock_state();
        self.snapshot = [&self.writes, &state.writes[..self.synced_sequence as usize]].concat();
        self.snapshot_evidence = state.evidence;
    }

    pub fn restore_marker(&mut self) {
        self.evidence = self.snapshot_evidence;
    }

    pub fn restore_snapshot(&mut self) {
        self.writes.clone_from(&self.snapshot);
    }

    /// Removes from the closed store what release 0.4.0 did not record.
    pub fn remove_recovery_epochs(&mut self) {
        self.evidence.confirmed_epoch = None;
        for write in &mut self.writes {
            if let Write::Metadata(metadata) = write {
                Arc::make_mut(metadata).recovery_epochs = None;
            }
        }
    }

    /// Returns the last write, if it needs a sync.
    pub fn start_sync(&mut self) -> Option<Sequence> {
        let sequence = self
            .store
            .as_ref()
            .filter(|_| !self.is_stalled)?
            .get_last_sequence();
        (sequence > std::mem::replace(&mut self.requested_sequence, sequence)).then_some(sequence)
    }

    /// Returns whether the sync belongs to the open store, and no later one has finished.
    pub fn finish_sync(&mut self, open_count: u32, sequence: Sequence) -> bool {
        let is_current = open_count == self.open_count && sequence > self.synced_sequence;
        if is_current {
            self.synced_sequence = sequence;
        }
        is_current
    }

    /// Returns whether the node could promise `key` with no knowledge of a vote in `ballot` or later.
    pub fn is_unaware(&self, key: &QueryKey, ballot: Ballot) -> bool {
        self.store.as_ref().is_some_and(|store| {
            !self.is_bad
                && key.query_id.get_timestamp_ms() >= store.get_marks().watermark_ms
                && !matches!(store.get(key), Ok(Some(value)) if value.ballot >= ballot)
        })
    }

    /// Keeps what survives of the open store, if there is one.
    pub fn close_store(&mut self, fault: DiskFault, rng: &mut SimulationRng) {
        let Some(store) = self.store.take() else {
            return;
        };
        let kept_count = match fault {
            DiskFault::WritesFailed | DiskFault::UnsyncedLost => self.synced_sequence,
            _ => rng.random_range(self.synced_sequence..=store.get_last_sequence()),
        };
        self.is_bad |= fault.is_bad_disk();
        self.writes
            .extend_from_slice(&store.lock_state().writes[..kept_count as usize]);
        self.backups.push(self.writes.clone());
        self.evidence = DiskEvidence::default();
        match fault {
            DiskFault::UnsyncedLost | DiskFault::TailLost => {}
            DiskFault::ProcessKilled | DiskFault::WritesFailed => {
                self.evidence = store.get_evidence()
            }
            DiskFault::Moved => {
                let machine = (std::mem::take(&mut self.writes), store.get_evidence());
                (self.writes, self.evidence) = std::mem::replace(&mut self.other_machine, machine);
            }
            DiskFault::Restored => {
                let backup = self.backups.choose(rng).expect("one was just added");
                self.writes = backup[..rng.random_range(0..=backup.len())].to_vec();
            }
            DiskFault::Damaged => {
                self.writes.retain(|write| {
                    matches!(write, Write::Marks(_) | Write::Metadata(_)) || rng.random()
                });
            }
            DiskFault::Replaced => self.writes.clear(),
        }
    }
}

#[derive(Default)]
struct StoreState {
    memory: MemoryStore,
    evidence: DiskEvidence,
    writes: Vec<Write>,
}

/// A store that logs its writes since it was opened. Clones share their state.
#[derive(Clone, Default)]
pub(crate) struct SimulatedStore(Arc<Mutex<StoreState>>);

impl SimulatedStore {
    fn lock_state(&self) -> MutexGuard<'_, StoreState> {
        self.0.lock().expect("no thread has panicked")
    }

    fn log_write(&self, write: Write) -> io::Result<Sequence> {
        write.apply_to(&mut self.lock_state().memory)?;
        self.lock_state().writes.push(write);
        Ok(self.get_last_sequence())
    }

    /// Checks the caller's guarantees for a vote or a copy.
    fn check_proposal(&self, proposal: &Proposal, is_vote: bool) -> io::Result<()> {
        for key in proposal.entries.iter().map(|entry| &entry.key) {
            let stored_ballot = self.get(key)?.map(|value| value.ballot);
            if (stored_ballot, !self.is_copy(key)?) >= (Some(proposal.ballot), is_vote)
                || key.query_id.get_timestamp_ms() < self.get_marks().watermark_ms
            {
                return Err(io::Error::other(
                    "append of an expired key or a ballot that is not higher",
                ));
            }
        }
        Ok(())
    }

    pub fn get_last_sequence(&self) -> Sequence {
        self.lock_state().writes.len() as Sequence
    }
}

impl DecisionStore for SimulatedStore {
    fn get(&self, key: &QueryKey) -> io::Result<Option<Accepted>> {
        self.lock_state().memory.get(key)
    }

    fn append(&mut self, proposal: &Proposal) -> io::Result<Sequence> {
        self.check_proposal(proposal, true)?;
        self.log_write(Write::Proposal(Arc::new(proposal.clone())))
    }

    fn append_copy(&mut self, proposal: &Proposal) -> io::Result<Sequence> {
        self.check_proposal(proposal, false)?;
        self.log_write(Write::Copy(Arc::new(proposal.clone())))
    }

    fn is_copy(&self, key: &QueryKey) -> io::Result<bool> {
        self.lock_state().memory.is_copy(key)
    }

    fn get_vote_count(&self) -> u64 {
        self.lock_state().memory.get_vote_count()
    }

    fn get_metadata(&self) -> LogMetadata {
        self.lock_state().memory.get_metadata()
    }

    fn write_metadata(&mut self, metadata: LogMetadata) -> io::Result<Sequence> {
        self.log_write(Write::Metadata(Arc::new(metadata)))
    }

    fn get_marks(&self) -> Marks {
        self.lock_state().memory.get_marks()
    }

    fn write_marks(&mut self, marks: Marks) -> io::Result<Sequence> {
        let previous = self.get_marks();
        if marks.epoch < previous.epoch || marks.watermark_ms < previous.watermark_ms {
            return Err(io::Error::other(
                "write_marks lowers the epoch or the watermark",
            ));
        }
        self.log_write(Write::Marks(marks))
    }

    fn get_evidence(&self) -> DiskEvidence {
        self.lock_state().evidence
    }

    fn write_evidence(&mut self, evidence: DiskEvidence) -> io::Result<()> {
        self.lock_state().evidence = evidence;
        Ok(())
    }

    fn get_bucket_digests(&self) -> Vec<BucketDigest> {
        self.lock_state().memory.get_bucket_digests()
    }

    fn snapshot_bucket(&self, bucket: u64) -> BucketSnapshot {
        self.lock_state().memory.snapshot_bucket(bucket)
    }
}
