//! One shard: a cuckoo hash table in which each key has two candidate buckets of three slots.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::bucket::{Bucket, BucketArray, SLOTS_PER_BUCKET, find_features};
use crate::entry::{Entry, Key};

// A slot is 64 / 3 bytes, so an entry costs 2133 / load bytes: 23.4 at most load, 31.4 at least.
const MAX_LOAD_PERCENT: usize = 91;
const LOAD_PERCENT_AFTER_OPEN: usize = 84;
const LOAD_PERCENT_AFTER_RESIZE: usize = 75;
const MIN_LOAD_PERCENT: usize = 68;
const _: () = assert!(100 * size_of::<Bucket>() <= 32 * SLOTS_PER_BUCKET * MIN_LOAD_PERCENT);

/// How many keys ahead of the current one buckets are prefetched.
pub(crate) const PREFETCH_DISTANCE: usize = 32;
/// Buckets that one insertion examines before the table is declared full.
const MAX_SEARCH_BUCKETS: usize = 2048;

/// The table has no room for an entry. It is unchanged.
pub(crate) struct TableFull;

/// One thread at a time may modify a table; any number may read its buckets meanwhile.
pub(crate) struct Table {
    buckets: BucketArray,
    entry_count: AtomicUsize,
}

/// A bucket in the breadth-first search for an empty slot.
#[derive(Clone, Copy)]
struct SearchNode {
    bucket: usize,
    /// The node and slot whose entry can move to `bucket`; `None` for the new key's own buckets.
    source: Option<(usize, usize)>,
}

impl Table {
    pub fn with_capacity(entry_count: usize) -> Self {
        Self::with_buckets(count_buckets(entry_count, LOAD_PERCENT_AFTER_OPEN))
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count.load(Relaxed)
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val::<[Bucket]>(&self.buckets)
    }

    /// Returns the two buckets of `key`, and starts loading them.
    #[inline]
    pub fn prefetch_buckets(&self, key: Key) -> [&Bucket; 2] {
        let buckets = self.get_buckets(key);
        buckets.into_iter().for_each(Bucket::prefetch);
        buckets
    }

    /// Inserts, replaces or removes one entry.
    #[inline]
    pub fn apply_entry(&self, entry: Entry) -> Result<(), TableFull> {
        let buckets = self.get_buckets(entry.key);
        let is_removal = entry.get_features().is_none();
        if find_features(buckets, entry.key).is_none() {
            return if is_removal {
                Ok(())
            } else {
                self.insert_new_entry(buckets, entry)
            };
        }
        // An empty slot has the zero key, which is a valid key too.
        let is_current = |stored: Entry| stored.key == entry.key && stored.get_features().is_some();
        for bucket in buckets {
            if let Some(slot) =
                (0..SLOTS_PER_BUCKET).find(|slot| is_current(bucket.read_slot(*slot)))
            {
                bucket.write_slot(slot, if is_removal { Entry::default() } else { entry });
                break;
            }
        }
        self.entry_count
            .store(self.count_entries() - usize::from(is_removal), Relaxed);
        Ok(())
    }

    /// Applies `entries` in order to a table that has no readers, growing it as needed.
    pub fn insert_entries(&mut self, entries: &[Entry]) {
        for (index, entry) in entries.iter().enumerate() {
            if let Some(later) = entries.get(index + PREFETCH_DISTANCE) {
                self.prefetch_buckets(later.key);
            }
            while self.apply_entry(*entry).is_err() {
                *self = self.grow();
            }
        }
    }

    /// Returns a larger copy.
    pub fn grow(&self) -> Self {
        let min_bucket_count = count_buckets(self.count_entries(), LOAD_PERCENT_AFTER_RESIZE);
        self.copy_with_buckets(min_bucket_count.max(self.buckets.len() + 1))
    }

    /// Returns a smaller copy if the load is below [`MIN_LOAD_PERCENT`].
    pub fn shrink_if_sparse(&self) -> Option<Self> {
        // A small table cannot shrink by less than a page, and must not alternate between sizes.
        const SLACK_BUCKETS: usize = 64;
        let is_sparse = self.buckets.len()
            > count_buckets(self.count_entries(), MIN_LOAD_PERCENT) + SLACK_BUCKETS;
        is_sparse.then(|| {
            self.copy_with_buckets(count_buckets(
                self.count_entries(),
                LOAD_PERCENT_AFTER_RESIZE,
            ))
        })
    }

    fn with_buckets(min_bucket_count: usize) -> Self {
        Self {
            buckets: BucketArray::new(min_bucket_count),
            entry_count: AtomicUsize::new(0),
        }
    }

    fn copy_with_buckets(&self, min_bucket_count: usize) -> Self {
        let mut copy = Self::with_buckets(min_bucket_count);
        let mut entries = Vec::new();
        for buckets in self.buckets.chunks(1024) {
            let slots = buckets
                .iter()
                .flat_map(|bucket| (0..SLOTS_PER_BUCKET).map(|slot| bucket.read_slot(slot)));
            entries.clear();
            entries.extend(slots.filter(|entry| entry.get_features().is_some()));
            copy.insert_entries(&entries);
        }
        copy
    }

    #[inline]
    pub fn get_buckets(&self, key: Key) -> [&Bucket; 2] {
        let [first, second] = key.select_buckets(self.buckets.len());
        [&self.buckets[first], &self.buckets[second]]
    }

    #[inline]
    fn insert_new_entry(&self, buckets: [&Bucket; 2], entry: Entry) -> Result<(), TableFull> {
        let entry_count = self.count_entries() + 1;
        if entry_count * 100 > self.buckets.len() * SLOTS_PER_BUCKET * MAX_LOAD_PERCENT {
            return Err(TableFull);
        }
        // Filling the emptier bucket postpones displacements.
        let masks = buckets.map(Bucket::find_empty_slots);
        let choice = usize::from(masks[1].count_ones() > masks[0].count_ones());
        let (bucket, slot) = match masks[choice] {
            0 => self.vacate_slot(entry.key)?,
            mask => (buckets[choice], mask.trailing_zeros() as usize),
        };
        bucket.write_slot(slot, entry);
        self.entry_count.store(entry_count, Relaxed);
        Ok(())
    }

    /// Moves entries along the shortest path to an empty slot, last one first. Returns a slot in
    /// one of the buckets of `key` whose entry now has a copy in its other bucket.
    fn vacate_slot(&self, key: Key) -> Result<(&Bucket, usize), TableFull> {
        let mut nodes = Vec::with_capacity(32);
        nodes.extend(
            key.select_buckets(self.buckets.len())
                .map(|bucket| SearchNode {
                    bucket,
                    source: None,
                }),
        );
        for index in 0..MAX_SEARCH_BUCKETS {
            let mut node = nodes[index];
            let bucket = &self.buckets[node.bucket];
            let empty_slots = bucket.find_empty_slots();
            if empty_slots != 0 {
                let mut slot = empty_slots.trailing_zeros() as usize;
                while let Some((source_index, source_slot)) = node.source {
                    let source = nodes[source_index];
                    self.buckets[node.bucket]
                        .write_slot(slot, self.buckets[source.bucket].read_slot(source_slot));
                    (node, slot) = (source, source_slot);
                }
                return Ok((&self.buckets[node.bucket], slot));
            }
            for slot in 0..SLOTS_PER_BUCKET {
                let [first, second] = bucket
                    .read_slot(slot)
                    .key
                    .select_buckets(self.buckets.len());
                let other = first ^ second ^ node.bucket;
                self.buckets[other].prefetch();
                nodes.push(SearchNode {
                    bucket: other,
                    source: Some((index, slot)),
                });
            }
        }
        Err(TableFull)
    }
}

fn count_buckets(entry_count: usize, load_percent: usize) -> usize {
    (entry_count * 100).div_ceil(SLOTS_PER_BUCKET * load_percent)
}
