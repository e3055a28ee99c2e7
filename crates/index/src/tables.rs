//! The in-memory tables: per shard, an immutable sorted array with a prefix directory, and a hash
//! map of recent changes that is merged into a new array when it reaches 1/16 of the shard.

use std::sync::Arc;

use foldhash::HashMap;
use memmap2::{Advice, MmapMut};
use nilhaven_crypto::Token;
use parking_lot::RwLock;

use crate::Features;
use crate::entry::{ENTRY_BYTES, Entry, Key, SHARD_COUNT};

const ENTRIES_PER_PREFIX: usize = 4;
const GROUP_SIZE: usize = 32;

struct SortedArray {
    /// Encoded entries, then the directory: the index of each prefix's first entry.
    memory: MmapMut,
    entry_count: usize,
    prefix_count: usize,
}

impl SortedArray {
    fn new(entries: &[Entry]) -> Self {
        let prefix_count = entries.len() / ENTRIES_PER_PREFIX + 1;
        let entry_bytes = entries.len() * ENTRY_BYTES;
        let mut memory =
            MmapMut::map_anon(entry_bytes + (prefix_count + 1) * 4).expect("out of memory");
        let _ = memory.advise(Advice::HugePage);
        let (body, directory) = memory.split_at_mut(entry_bytes);
        for (bytes, entry) in body.as_chunks_mut().0.iter_mut().zip(entries) {
            *bytes = entry.encode();
        }
        let mut index = 0;
        for (prefix, bytes) in directory.as_chunks_mut().0.iter_mut().enumerate() {
            while index < entries.len() && get_prefix(entries[index].key, prefix_count) < prefix {
                index += 1;
            }
            *bytes = (index as u32).to_le_bytes();
        }
        Self {
            memory,
            entry_count: entries.len(),
            prefix_count,
        }
    }

    fn get_entries(&self) -> &[[u8; ENTRY_BYTES]] {
        self.memory[..self.entry_count * ENTRY_BYTES].as_chunks().0
    }

    fn get_bounds(&self, key: Key) -> &[[u8; 4]] {
        let directory = self.memory[self.entry_count * ENTRY_BYTES..].as_chunks().0;
        &directory[get_prefix(key, self.prefix_count)..][..2]
    }

    fn get_candidates(&self, key: Key) -> &[[u8; ENTRY_BYTES]] {
        let bounds = self.get_bounds(key);
        &self.get_entries()
            [u32::from_le_bytes(bounds[0]) as usize..u32::from_le_bytes(bounds[1]) as usize]
    }
}

fn get_prefix(key: Key, prefix_count: usize) -> usize {
    ((u64::from(key.0[0] << 6 | key.0[1] >> 26) * prefix_count as u64) >> 32) as usize
}

fn prefetch<T>(_address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<3>(_address.cast());
    }
}

/// Entries in the order of their application.
pub(crate) struct TableBuilder(Vec<Entry>);

impl TableBuilder {
    pub fn with_capacity(entry_count: usize) -> Self {
        Self(Vec::with_capacity(entry_count))
    }

    pub fn apply_entries(&mut self, entries: &[Entry]) {
        self.0.extend(entries);
    }

    fn finish(mut self) -> Shard {
        self.0.sort_by_key(|entry| entry.key);
        self.0.dedup_by(|later, kept| {
            let is_duplicate = later.key == kept.key;
            if is_duplicate {
                *kept = *later;
            }
            is_duplicate
        });
        self.0.retain(|entry| entry.get_features().is_some());
        Shard {
            entry_count: self.0.len(),
            array: Arc::new(SortedArray::new(&self.0)),
            changes: HashMap::default(),
        }
    }
}

struct Shard {
    array: Arc<SortedArray>,
    changes: HashMap<Key, Option<Features>>,
    entry_count: usize,
}

impl Shard {
    fn find_features(&self, key: Key) -> Option<Features> {
        let stored = self
            .array
            .get_candidates(key)
            .iter()
            .map(Entry::decode)
            .fold(None, |result, entry| {
                std::hint::select_unpredictable(entry.key == key, entry.get_features(), result)
            });
        self.changes.get(&key).copied().unwrap_or(stored)
    }
}

pub(crate) struct Tables(RwLock<Vec<Shard>>);

impl Tables {
    pub fn new() -> Self {
        Self(RwLock::new(
            (0..SHARD_COUNT)
                .map(|_| TableBuilder::with_capacity(0).finish())
                .collect(),
        ))
    }

    pub fn replace_shard(&self, shard: usize, table: TableBuilder) {
        let replacement = table.finish();
        let _previous = std::mem::replace(&mut self.0.write()[shard], replacement);
    }

    pub fn apply_entries(&self, entries: &[Entry]) {
        for entry in entries {
            let mut shards = self.0.write();
            let shard = &mut shards[entry.key.get_shard()];
            shard.entry_count += usize::from(entry.get_features().is_some());
            shard.entry_count -= usize::from(shard.find_features(entry.key).is_some());
            shard.changes.insert(entry.key, entry.get_features());
            if shard.changes.len() > shard.array.entry_count / 16 + 256 {
                drop(shards);
                let shards = self.0.read();
                let shard = &shards[entry.key.get_shard()];
                let stored = shard.array.get_entries().iter().map(Entry::decode);
                let changes = shard
                    .changes
                    .iter()
                    .map(|(key, features)| Entry::new(*key, *features));
                let builder = TableBuilder(stored.chain(changes).collect());
                drop(shards);
                self.replace_shard(entry.key.get_shard(), builder);
            }
        }
    }

    pub fn lookup_all(&self, tokens: &[Token], output: &mut [Option<Features>]) {
        let shards = self.0.read();
        for (tokens, output) in tokens.chunks(GROUP_SIZE).zip(output.chunks_mut(GROUP_SIZE)) {
            let mut keys = [Key::default(); GROUP_SIZE];
            for (key, token) in keys.iter_mut().zip(tokens) {
                *key = Key::from_token(token);
                prefetch(shards[key.get_shard()].array.get_bounds(*key).as_ptr());
            }
            for key in &keys[..tokens.len()] {
                let range = shards[key.get_shard()]
                    .array
                    .get_candidates(*key)
                    .as_ptr_range();
                prefetch(range.start);
                prefetch(range.start.wrapping_byte_add(64).min(range.end));
                prefetch(range.end);
            }
            for (key, output) in keys.iter().zip(output) {
                *output = shards[key.get_shard()].find_features(*key);
            }
        }
    }

    pub fn count_entries(&self) -> usize {
        self.0.read().iter().map(|shard| shard.entry_count).sum()
    }

    pub fn count_bytes(&self) -> usize {
        let slot_bytes = size_of::<(Key, Option<Features>)>() + 1;
        self.0
            .read()
            .iter()
            .map(|shard| shard.array.memory.len() + shard.changes.capacity() * 8 / 7 * slot_bytes)
            .sum()
    }
}
