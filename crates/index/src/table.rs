//! One shard: a cuckoo hash table in which each key has two candidate buckets of three slots.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::bucket::{BUCKETS_PER_PAGE, Bucket, BucketArray, SLOTS_PER_BUCKET, find_features};
use crate::entry::{Entry, Key};

// A slot is 64 / 3 bytes, so an entry costs 2133 / load bytes: 22.9 at most load, 30.5 at least.
/// Insertions fail above this load.
const MAX_LOAD_PERCENT: usize = 93;
/// A resize is due above this load, which leaves time to resize every shard incrementally.
const GROWTH_LOAD_PERCENT: usize = 89;
const LOAD_PERCENT_AFTER_OPEN: usize = 84;
const LOAD_PERCENT_AFTER_RESIZE: usize = 76;
/// A resize is due below this load.
const MIN_LOAD_PERCENT: usize = 70;
/// A small table cannot shrink by less than a page, and must not alternate between two sizes.
const SLACK_BUCKETS: usize = BUCKETS_PER_PAGE;
const _: () = assert!(100 * size_of::<Bucket>() <= 32 * SLOTS_PER_BUCKET * MIN_LOAD_PERCENT);

/// How many keys ahead of the current one buckets are prefetched.
pub(crate) const PREFETCH_DISTANCE: usize = 32;
/// Buckets that one insertion examines before the table is declared full.
const MAX_SEARCH_BUCKETS: usize = 2048;

const COPY_BLOCK_BUCKETS: usize = 1024;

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

    /// Starts loading the two buckets of `key`.
    #[inline]
    pub fn prefetch_buckets(&self, key: Key) {
        self.buckets
            .get_buckets(key)
            .into_iter()
            .for_each(Bucket::prefetch);
    }

    /// Inserts, replaces or removes one entry. Calls `on_move` with each entry that it displaces.
    #[inline]
    pub fn apply_entry(&self, entry: Entry, on_move: impl FnMut(Entry)) -> Result<(), TableFull> {
        let buckets = self.buckets.get_buckets(entry.key);
        let is_removal = entry.get_features().is_none();
        if find_features(buckets, entry.key).is_none() {
            return if is_removal {
                Ok(())
            } else {
                self.insert_new_entry(buckets, entry, on_move)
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
        for entry in entries.iter().take(PREFETCH_DISTANCE) {
            self.prefetch_buckets(entry.key);
        }
        for (index, entry) in entries.iter().enumerate() {
            if let Some(later) = entries.get(index + PREFETCH_DISTANCE) {
                self.prefetch_buckets(later.key);
            }
            while self.apply_entry(*entry, drop).is_err() {
                *self = self.grow();
            }
        }
    }

    /// Returns a larger copy, in time proportional to the table's size.
    pub fn grow(&self) -> Self {
        let min_bucket_count = count_buckets(self.count_entries(), LOAD_PERCENT_AFTER_RESIZE);
        let mut copy = Self::with_buckets(min_bucket_count.max(self.buckets.len() + 1));
        self.copy_entries(0..self.buckets.len(), &mut copy);
        copy
    }

    /// Returns an empty table of the right size for this one's entries, if a resize is due.
    pub fn create_resize_target(&self) -> Option<Self> {
        let entry_count = self.count_entries();
        let bucket_counts = count_buckets(entry_count, GROWTH_LOAD_PERCENT)
            ..=count_buckets(entry_count, MIN_LOAD_PERCENT) + SLACK_BUCKETS;
        let is_due = !bucket_counts.contains(&self.buckets.len());
        is_due.then(|| Self::with_buckets(count_buckets(entry_count, LOAD_PERCENT_AFTER_RESIZE)))
    }

    /// Inserts the entries of the buckets in `range` into `target`.
    pub fn copy_entries(&self, range: Range<usize>, target: &mut Self) {
        let mut entries =
            Vec::with_capacity(range.len().min(COPY_BLOCK_BUCKETS) * SLOTS_PER_BUCKET);
        for buckets in self.buckets[range].chunks(COPY_BLOCK_BUCKETS) {
            let slots = buckets.iter().flat_map(Bucket::iter_slots);
            entries.clear();
            entries.extend(slots.filter(|entry| entry.get_features().is_some()));
            target.insert_entries(&entries);
        }
    }

    /// Returns every slot, empty ones included. The caller must exclude the writer.
    pub fn iter_slots(&self) -> impl Iterator<Item = Entry> {
        self.buckets.iter().flat_map(Bucket::iter_slots)
    }

    pub fn get_bucket_array(&self) -> &BucketArray {
        &self.buckets
    }

    fn with_buckets(min_bucket_count: usize) -> Self {
        Self {
            buckets: BucketArray::new(min_bucket_count),
            entry_count: AtomicUsize::new(0),
        }
    }

    #[inline]
    fn insert_new_entry(
        &self,
        buckets: [&Bucket; 2],
        entry: Entry,
        on_move: impl FnMut(Entry),
    ) -> Result<(), TableFull> {
        let entry_count = self.count_entries() + 1;
        if entry_count * 100 > self.buckets.len() * SLOTS_PER_BUCKET * MAX_LOAD_PERCENT {
            return Err(TableFull);
        }
        // Filling the emptier bucket postpones displacements.
        let masks = buckets.map(Bucket::find_empty_slots);
        let choice = usize::from(masks[1].count_ones() > masks[0].count_ones());
        let (bucket, slot) = match masks[choice] {
            0 => self.vacate_slot(entry.key, on_move)?,
            mask => (buckets[choice], mask.trailing_zeros() as usize),
        };
        bucket.write_slot(slot, entry);
        self.entry_count.store(entry_count, Relaxed);
        Ok(())
    }

    /// Moves entries along the shortest path to an empty slot, last one first. Returns a slot in
    /// one of the buckets of `key` whose entry now has a copy in its other bucket.
    fn vacate_slot(
        &self,
        key: Key,
        mut on_move: impl FnMut(Entry),
    ) -> Result<(&Bucket, usize), TableFull> {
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
                    let moved = self.buckets[source.bucket].read_slot(source_slot);
                    self.buckets[node.bucket].write_slot(slot, moved);
                    on_move(moved);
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

#[cfg(test)]
mod tests {
    use nilhaven_crypto::Token;

    use super::*;
    use crate::Features;

    /// An insertion that fails earlier stalls the writer while the whole shard is copied.
    #[test]
    fn table_fills_to_its_maximum_load() {
        let table = Table::with_buckets(20_000 * BUCKETS_PER_PAGE);
        let entry_count = table.buckets.len() * SLOTS_PER_BUCKET * MAX_LOAD_PERCENT / 100;
        let features = Some(Features::from_report(0, 0, None));
        for number in 0..entry_count as u128 {
            let entry = Entry::new(Key::from_token(&Token(number.to_le_bytes())), features);
            assert!(table.apply_entry(entry, drop).is_ok(), "entry {number}");
        }
        assert_eq!(table.count_entries(), entry_count);
    }
}
