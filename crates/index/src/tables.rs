//! The set of shards. A shard is resized by building a copy and swapping one pointer.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread;

use arc_swap::ArcSwap;
use nilhaven_crypto::{Token, TokenHash};
use parking_lot::{Mutex, MutexGuard};

use crate::Features;
use crate::bucket::{BucketArray, find_features};
use crate::entry::{Entry, Key, SHARD_COUNT, select_shard};
use crate::resize::Resize;
use crate::table::{PREFETCH_DISTANCE, Table};

/// Lookups whose buckets are loaded together.
const LOOKUP_GROUP_SIZE: usize = 128;

/// The current table of each shard.
struct Shards {
    /// The buckets of `tables`. Side by side, they cost a lookup with cold caches no further miss.
    buckets: [BucketArray; SHARD_COUNT],
    /// Dropped after `buckets`, so a table's last owner unmaps its memory.
    tables: [Arc<Table>; SHARD_COUNT],
}

impl Shards {
    fn new(tables: [Arc<Table>; SHARD_COUNT]) -> Self {
        Self {
            buckets: tables
                .each_ref()
                .map(|table| table.get_bucket_array().clone()),
            tables,
        }
    }
}

/// Any number of threads may read while one writes. Readers take no lock.
pub(crate) struct Tables {
    shards: ArcSwap<Shards>,
    /// At most one resize runs, which bounds its extra memory. The lock serializes writers.
    resize: Mutex<Option<Resize>>,
}

impl Tables {
    /// `tables` has one element per shard.
    pub fn new(tables: Vec<Table>) -> Self {
        let mut tables = tables.into_iter().map(Arc::new);
        let shards = std::array::from_fn(|_| tables.next().expect("every shard has a table"));
        Self {
            shards: ArcSwap::from_pointee(Shards::new(shards)),
            resize: Mutex::default(),
        }
    }

    pub fn apply_entries(&self, entries: &[Entry]) {
        let mut resize = self.resize.lock();
        let mut shards = self.shards.load();
        for (index, entry) in entries.iter().enumerate() {
            if let Some(later) = entries.get(index + PREFETCH_DISTANCE) {
                shards.tables[later.key.get_shard()].prefetch_buckets(later.key);
            }
            if let Some((shard, table)) = apply_entry(&shards.tables, &mut resize, *entry) {
                drop(shards);
                self.publish_table(shard, table);
                shards = self.shards.load();
            }
        }
    }

    pub fn lookup_all(&self, tokens: &[Token], output: &mut [Option<Features>]) {
        let shards = self.shards.load();
        for (tokens, output) in tokens
            .chunks(LOOKUP_GROUP_SIZE)
            .zip(output.chunks_mut(LOOKUP_GROUP_SIZE))
        {
            let mut lookups = [None; LOOKUP_GROUP_SIZE];
            let lookups = &mut lookups[..tokens.len()];
            for (lookup, token) in lookups.iter_mut().zip(tokens) {
                let key = Key::from_token(token);
                *lookup = Some((shards.buckets[key.get_shard()].get_buckets(key), key));
            }
            // A loop of nothing but prefetches keeps the most page table walks in flight.
            for (buckets, _) in lookups.iter().flatten() {
                buckets.iter().for_each(|bucket| bucket.prefetch());
            }
            for (output, (buckets, key)) in output.iter_mut().zip(lookups.iter().flatten()) {
                *output = find_features(*buckets, *key);
            }
        }
    }

    pub fn scan_prefixes(
        &self,
        prefixes: RangeInclusive<u32>,
        mut visit: impl FnMut(TokenHash, Features),
    ) {
        for shard in select_shard(*prefixes.start())..=select_shard(*prefixes.end()) {
            // A writer could move an entry to a bucket that the scan has passed.
            let writer = self.resize.lock();
            self.shards.load().tables[shard]
                .iter_slots()
                .filter(|entry| prefixes.contains(&entry.key.get_prefix()))
                .for_each(|entry| {
                    if let Some(features) = entry.get_features() {
                        visit(entry.key.to_hash(), features);
                    }
                });
            MutexGuard::unlock_fair(writer);
        }
    }

    pub fn count_entries(&self) -> usize {
        self.shards
            .load()
            .tables
            .iter()
            .map(|table| table.count_entries())
            .sum()
    }

    pub fn count_bytes(&self) -> usize {
        self.shards
            .load()
            .tables
            .iter()
            .map(|table| table.count_bytes())
            .sum()
    }

    /// The caller holds the `resize` lock.
    fn publish_table(&self, shard: usize, table: Table) {
        let mut shards = self.shards.load().tables.clone();
        let previous = std::mem::replace(&mut shards[shard], Arc::new(table));
        self.shards.store(Arc::new(Shards::new(shards)));
        // Outlive the lookups in progress, so that no reader pays for unmapping the old table.
        while Arc::strong_count(&previous) > 1 {
            thread::yield_now();
        }
    }
}

/// Applies `entry` and advances any resize. Returns a shard and a table to replace it, if one is ready.
fn apply_entry(
    shards: &[Arc<Table>; SHARD_COUNT],
    resize: &mut Option<Resize>,
    entry: Entry,
) -> Option<(usize, Table)> {
    let shard = entry.key.get_shard();
    let mut mirror_write = |written| {
        if let Some(resize) = resize.as_mut().filter(|resize| resize.shard == shard) {
            resize.mirror_write(written);
        }
    };
    if shards[shard].apply_entry(entry, &mut mirror_write).is_err() {
        // Only a small table fills before its incremental resize, so this copy is short.
        resize.take_if(|resize| resize.shard == shard);
        let mut larger = shards[shard].grow();
        larger.insert_entries(&[entry]);
        return Some((shard, larger));
    }
    mirror_write(entry);
    if resize.is_none() {
        *resize = Resize::start_if_due(shard, &shards[shard]);
    }
    let finished = resize.take_if(|resize| resize.advance(&shards[resize.shard]))?;
    Some((finished.shard, finished.target))
}
