//! A simulated disk that loses unsynced writes, and that can come back old, damaged or empty.

use std::io;
use std::rc::Rc;

use nilhaven_protocol::decision_store::{
    BucketDigest, BucketSnapshot, DecisionStore, Marks, MemoryStore, Sequence,
};
use nilhaven_protocol::query::QueryKey;
use nilhaven_protocol::value::{Accepted, Proposal};
use rand::RngExt as _;
use rand::seq::IndexedRandom as _;

use crate::SimulationRng;

/// What a crash does to an aggregator node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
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
}

impl DiskFault {
    /// Returns whether the fault can lose synced writes.
    pub fn is_bad_disk(self) -> bool {
        !matches!(self, Self::UnsyncedLost | Self::TailLost)
    }
}

#[derive(Clone)]
enum Write {
    Proposal(Rc<Proposal>),
    Marks(Marks),
}

/// The contents of a disk while no store has it open.
#[derive(Default)]
pub(crate) struct Disk {
    writes: Vec<Write>,
    /// The contents at each earlier crash.
    backups: Vec<Vec<Write>>,
}

impl Disk {
    pub fn open_store(&self) -> io::Result<SimulatedStore> {
        let mut memory = MemoryStore::default();
        for write in &self.writes {
            match write {
                Write::Proposal(proposal) => memory.append(proposal)?,
                Write::Marks(marks) => memory.write_marks(*marks)?,
            };
        }
        Ok(SimulatedStore {
            memory,
            writes: Vec::new(),
        })
    }

    /// Takes what survives of `store`, whose writes are synced up to `synced_sequence`.
    pub fn apply_crash(
        &mut self,
        store: &SimulatedStore,
        synced_sequence: Sequence,
        fault: DiskFault,
        rng: &mut SimulationRng,
    ) {
        let kept_count = match fault {
            DiskFault::UnsyncedLost => synced_sequence,
            _ => rng.random_range(synced_sequence..=store.get_last_sequence()),
        };
        self.writes
            .extend_from_slice(&store.writes[..kept_count as usize]);
        self.backups.push(self.writes.clone());
        match fault {
            DiskFault::UnsyncedLost | DiskFault::TailLost => {}
            DiskFault::Restored => {
                let backup = self.backups.choose(rng).expect("one was just added");
                self.writes = backup[..rng.random_range(0..=backup.len())].to_vec();
            }
            DiskFault::Damaged => {
                self.writes
                    .retain(|write| matches!(write, Write::Marks(_)) || rng.random());
            }
            DiskFault::Replaced => self.writes.clear(),
        }
    }
}

/// A store that logs its writes since it was opened.
pub(crate) struct SimulatedStore {
    memory: MemoryStore,
    writes: Vec<Write>,
}

impl SimulatedStore {
    pub fn get_last_sequence(&self) -> Sequence {
        self.writes.len() as Sequence
    }
}

impl DecisionStore for SimulatedStore {
    fn get(&self, key: &QueryKey) -> io::Result<Option<Accepted>> {
        self.memory.get(key)
    }

    fn append(&mut self, proposal: &Proposal) -> io::Result<Sequence> {
        for entry in &proposal.entries {
            let stored_ballot = self.get(&entry.key)?.map(|value| value.ballot);
            if stored_ballot >= Some(proposal.ballot)
                || entry.key.query_id.get_timestamp_ms() < self.get_marks().watermark_ms
            {
                return Err(io::Error::other(
                    "append of an expired key or a ballot that is not higher",
                ));
            }
        }
        self.memory.append(proposal)?;
        self.writes.push(Write::Proposal(Rc::new(proposal.clone())));
        Ok(self.get_last_sequence())
    }

    fn get_marks(&self) -> Marks {
        self.memory.get_marks()
    }

    fn write_marks(&mut self, marks: Marks) -> io::Result<Sequence> {
        let previous = self.get_marks();
        if marks.epoch < previous.epoch || marks.watermark_ms < previous.watermark_ms {
            return Err(io::Error::other(
                "write_marks lowers the epoch or the watermark",
            ));
        }
        self.memory.write_marks(marks)?;
        self.writes.push(Write::Marks(marks));
        Ok(self.get_last_sequence())
    }

    fn get_bucket_digests(&self) -> Vec<BucketDigest> {
        self.memory.get_bucket_digests()
    }

    fn snapshot_bucket(&self, bucket: u64) -> BucketSnapshot {
        self.memory.snapshot_bucket(bucket)
    }
}
