//! The in-memory index of one second of query IDs: 8 bytes per accepted entry, 12 per record.
//!
//! New slots go into a hash table, where a lookup touches one or two cache lines. *Sealing* moves
//! them into a sorted array, which needs about half the memory.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use foldhash::HashSet;
use hashbrown::HashTable;
use nilhaven_protocol::query::QueryKey;
use smallvec::SmallVec;

use crate::DecisionError;
use crate::format::Location;

/// A slot is a 38-bit key hash above a 26-bit index into `Bucket::records`. With 12,000 keys in a
/// bucket, one lookup of an unknown key in 23 million reads a record needlessly.
const RECORD_BITS: u32 = 26;
const RECORD_MASK: u64 = (1 << RECORD_BITS) - 1;
/// Bounds the slots that one rehash or one sort handles. A table of 2^16 entries holds this many.
const MAX_RUN_SLOTS: usize = (1 << 16) / 8 * 7;
/// A smaller table stays unsealed, so that a retry of an old query does not sort its bucket.
const MIN_SEALED_SLOTS: usize = 256;

/// Hashes keys under a random seed, so that a client cannot choose colliding query IDs.
#[derive(Default)]
pub(crate) struct KeyHasher(foldhash::quality::RandomState);

/// The hash bits of a slot.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct KeyHash(u64);

impl KeyHasher {
    pub fn hash_key(&self, key: &QueryKey) -> KeyHash {
        KeyHash(
            self.0
                .hash_one((u128::from_le_bytes(key.query_id.0), key.member.0))
                & !RECORD_MASK,
        )
    }
}

impl KeyHash {
    fn matches_slot(self, slot: u64) -> bool {
        slot & !RECORD_MASK == self.0
    }
}

/// The table uses the highest and the lowest bits of a hash, and a slot's lowest are its record.
fn get_table_hash(slot: &u64) -> u64 {
    (slot & !RECORD_MASK) ^ (slot >> RECORD_BITS)
}

#[derive(Default)]
pub(crate) struct Bucket {
    /// The XOR of the hashes of all current votes.
    pub digest: u64,
    /// The records that have an entry in this bucket, oldest first.
    pub records: Vec<Location>,
    /// Sorted arrays of slots, oldest first. A key has a slot for its newest record, and may have
    /// slots for older ones.
    runs: Vec<Vec<u64>>,
    /// The slots that are newer than all runs.
    unsealed: HashTable<u64>,
}

impl Bucket {
    /// Returns the records that may contain a key, newest first.
    pub fn find_candidates(&self, hash: KeyHash) -> SmallVec<[Location; 2]> {
        let mut slots = SmallVec::<[u64; 2]>::new();
        let unsealed = self.unsealed.iter_hash(get_table_hash(&hash.0));
        slots.extend(unsealed.copied().filter(|&slot| hash.matches_slot(slot)));
        for run in &self.runs {
            let tail = run[run.partition_point(|slot| *slot < hash.0)..].iter();
            slots.extend(tail.copied().take_while(|&slot| hash.matches_slot(slot)));
        }
        slots.sort_unstable();
        let slots = slots.iter().rev();
        slots.map(|slot| self.get_location(*slot)).collect()
    }

    /// Records that the newest record, at `location`, contains a key of bucket `number`.
    /// `superseded` is the record that held the key's value until now.
    pub fn insert_key(
        &mut self,
        number: u64,
        hash: KeyHash,
        location: Location,
        superseded: Option<Location>,
    ) -> Result<(), DecisionError> {
        let slot = hash.0 | add_record(&mut self.records, number, location)?;
        let is_superseded = |other: &u64| {
            hash.matches_slot(*other)
                && superseded == Some(self.records[(other & RECORD_MASK) as usize])
        };
        // Replacing the slot keeps the probe sequence of an often retried key short.
        self.unsealed
            .entry(get_table_hash(&slot), is_superseded, get_table_hash)
            .insert(slot);
        if self.unsealed.len() >= MAX_RUN_SLOTS {
            self.seal_slots();
        }
        Ok(())
    }

    /// Returns whether sealing would save a noticeable amount of memory.
    pub fn is_worth_sealing(&self) -> bool {
        self.unsealed.len() >= MIN_SEALED_SLOTS
    }

    /// Moves the unsealed slots into the last run, or into a new one if that is full.
    pub fn seal_slots(&mut self) {
        let mut slots: Vec<u64> = std::mem::take(&mut self.unsealed).into_iter().collect();
        slots.sort_unstable();
        match self.runs.last_mut() {
            Some(run) if run.len() + slots.len() <= MAX_RUN_SLOTS => {
                run.reserve_exact(slots.len());
                run.append(&mut slots);
                // The stable sort merges two sorted sequences in linear time.
                run.sort();
            }
            _ => self.runs.push(slots),
        }
    }

    pub fn count_slots(&self) -> usize {
        self.unsealed.len() + self.runs.iter().map(Vec::len).sum::<usize>()
    }

    /// Returns the hashes that have several slots in one run, and the records of those slots, once each and oldest first.
    pub fn find_repeated_hashes(&self) -> (HashSet<KeyHash>, Vec<Location>) {
        let (mut hashes, mut indices) = (HashSet::default(), BTreeSet::new());
        let groups = (self.runs.iter()).flat_map(|run| run.chunk_by(|a, b| a ^ b <= RECORD_MASK));
        for slots in groups.filter(|slots| slots.len() > 1) {
            hashes.insert(KeyHash(slots[0] & !RECORD_MASK));
            indices.extend(slots.iter().map(|slot| slot & RECORD_MASK));
        }
        let locations = indices.into_iter().map(|index| self.get_location(index));
        (hashes, locations.collect())
    }

    pub fn count_bytes(&self) -> usize {
        let slot_count: usize = self.runs.iter().map(Vec::capacity).sum();
        size_of::<Self>()
            + self.unsealed.allocation_size()
            + slot_count * size_of::<u64>()
            + self.records.capacity() * size_of::<Location>()
    }

    fn get_location(&self, slot: u64) -> Location {
        self.records[(slot & RECORD_MASK) as usize]
    }
}

/// Collects a bucket's slots unsorted while the store is opened.
#[derive(Default)]
pub(crate) struct BucketBuilder {
    /// The XOR of the hashes of all votes, superseded ones included.
    digest: u64,
    records: Vec<Location>,
    slots: Vec<u64>,
}

impl BucketBuilder {
    pub fn add_vote(
        &mut self,
        number: u64,
        hash: KeyHash,
        vote_hash: u64,
        location: Location,
    ) -> Result<(), DecisionError> {
        self.slots
            .push(hash.0 | add_record(&mut self.records, number, location)?);
        self.digest ^= vote_hash;
        Ok(())
    }

    /// Joins the parts of bucket `number`, oldest first, into a bucket with a single run.
    pub fn join_parts(number: u64, parts: Vec<Self>) -> Result<Bucket, DecisionError> {
        let record_count = parts.iter().map(|part| part.records.len()).sum();
        if record_count as u64 > RECORD_MASK {
            return Err(DecisionError::BucketFull { bucket: number });
        }
        let mut records = Vec::with_capacity(record_count);
        let mut slots = Vec::with_capacity(parts.iter().map(|part| part.slots.len()).sum());
        let mut digest = 0;
        for part in parts {
            slots.extend(part.slots.iter().map(|slot| slot + records.len() as u64));
            records.extend(part.records);
            digest ^= part.digest;
        }
        slots.sort_unstable();
        Ok(Bucket {
            digest,
            records,
            runs: vec![slots],
            unsealed: HashTable::new(),
        })
    }
}

/// Appends `location` unless it is the last record already, and returns its index.
fn add_record(
    records: &mut Vec<Location>,
    bucket: u64,
    location: Location,
) -> Result<u64, DecisionError> {
    if records.last() != Some(&location) {
        if records.len() as u64 >= RECORD_MASK {
            return Err(DecisionError::BucketFull { bucket });
        }
        reserve_one(records);
        records.push(location);
    }
    Ok(records.len() as u64 - 1)
}

/// Grows by an eighth instead of doubling: spare capacity stays allocated until the bucket expires.
fn reserve_one<T>(values: &mut Vec<T>) {
    if values.len() == values.capacity() {
        values.reserve_exact(values.len() / 8 + 8);
    }
}
