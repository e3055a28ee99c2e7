//! Incremental resizing: a shard is copied a few buckets per update, so no update takes long.

use crate::bucket::BUCKETS_PER_PAGE;
use crate::entry::Entry;
use crate::table::Table;

/// Shards fill evenly and are resized one at a time. At this rate all 64 are done within a 2.5%
/// change of the entry count, before any reaches its maximum load.
const BUCKETS_PER_STEP: usize = 20;

/// A copy of one shard in progress. Readers use the original until it is complete.
pub(crate) struct Resize {
    pub shard: usize,
    pub target: Table,
    /// Pages of `target` that are allocated. Otherwise the first few steps would fault them all in.
    populated_pages: usize,
    copied_buckets: usize,
}

impl Resize {
    /// Starts resizing `source`, the table of `shard`, if that is due.
    pub fn start_if_due(shard: usize, source: &Table) -> Option<Self> {
        let target = source.create_resize_target()?;
        Some(Self {
            shard,
            target,
            populated_pages: 0,
            copied_buckets: 0,
        })
    }

    /// Returns `table`, which has no readers, or a resized copy if one is due.
    pub fn finish_if_due(shard: usize, table: Table) -> Table {
        let Some(mut resize) = Self::start_if_due(shard, &table) else {
            return table;
        };
        while !resize.advance(&table) {}
        resize.target
    }

    /// Repeats a write to the original. A displaced entry counts as a write, because it may have
    /// moved to a bucket that is already copied.
    pub fn mirror_write(&mut self, entry: Entry) {
        if self.copied_buckets > 0 {
            self.target.insert_entries(&[entry]);
        }
    }

    /// Does a bounded amount of work. Returns whether `target` now has every entry of `source`.
    pub fn advance(&mut self, source: &Table) -> bool {
        if let Some(bucket) = self
            .target
            .get_bucket_array()
            .get(self.populated_pages * BUCKETS_PER_PAGE)
        {
            bucket.populate_page();
            self.populated_pages += 1;
            return false;
        }
        let bucket_count = source.get_bucket_array().len();
        let end = (self.copied_buckets + BUCKETS_PER_STEP).min(bucket_count);
        source.copy_entries(self.copied_buckets..end, &mut self.target);
        self.copied_buckets = end;
        end == bucket_count
    }
}
