//! The set of shards. A shard is resized by building a copy and swapping one pointer.

use std::sync::Arc;
use std::thread;

use arc_swap::ArcSwap;
use nilhaven_crypto::Token;

use crate::Features;
use crate::bucket::find_features;
use crate::entry::{Entry, Key, SHARD_COUNT};
use crate::table::{PREFETCH_DISTANCE, Table};

/// Lookups whose buckets are loaded together.
const LOOKUP_GROUP_SIZE: usize = 32;

/// One thread at a time may modify a given shard; any number may read meanwhile.
pub(crate) struct Tables(ArcSwap<[Arc<Table>; SHARD_COUNT]>);

impl Tables {
    pub fn new() -> Self {
        Self(ArcSwap::from_pointee(std::array::from_fn(|_| {
            Arc::new(Table::with_capacity(0))
        })))
    }

    pub fn replace_shard(&self, shard: usize, table: Table) {
        let table = Arc::new(table);
        let previous = Arc::clone(&self.0.load()[shard]);
        self.0.rcu(|shards| {
            let mut shards = <[_; SHARD_COUNT]>::clone(shards);
            shards[shard] = Arc::clone(&table);
            shards
        });
        // Outlive the lookups in progress, so that no reader pays for unmapping the old table.
        while Arc::strong_count(&previous) > 1 {
            thread::yield_now();
        }
    }

    pub fn apply_entries(&self, entries: &[Entry]) {
        let mut shards = self.0.load();
        for (index, entry) in entries.iter().enumerate() {
            if let Some(later) = entries.get(index + PREFETCH_DISTANCE) {
                shards[later.key.get_shard()].prefetch_buckets(later.key);
            }
            let shard = entry.key.get_shard();
            let table = &shards[shard];
            let replacement = match table.apply_entry(*entry) {
                Ok(()) => table.shrink_if_sparse(),
                Err(_) => {
                    let mut larger = table.grow();
                    larger.insert_entries(&[*entry]);
                    Some(larger)
                }
            };
            if let Some(replacement) = replacement {
                drop(shards);
                self.replace_shard(shard, replacement);
                shards = self.0.load();
            }
        }
    }

    pub fn lookup_all(&self, tokens: &[Token], output: &mut [Option<Features>]) {
        let shards = self.0.load();
        for (tokens, output) in tokens
            .chunks(LOOKUP_GROUP_SIZE)
            .zip(output.chunks_mut(LOOKUP_GROUP_SIZE))
        {
            let mut lookups = [None; LOOKUP_GROUP_SIZE];
            let lookups = &mut lookups[..tokens.len()];
            for (lookup, token) in lookups.iter_mut().zip(tokens) {
                let key = Key::from_token(token);
                *lookup = Some((shards[key.get_shard()].get_buckets(key), key));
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

    pub fn count_entries(&self) -> usize {
        self.0
            .load()
            .iter()
            .map(|table| table.count_entries())
            .sum()
    }

    pub fn count_bytes(&self) -> usize {
        self.0.load().iter().map(|table| table.count_bytes()).sum()
    }
}
