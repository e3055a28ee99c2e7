//! Cache-line buckets with a sequence lock each, in anonymous memory.

use std::hint::{select_unpredictable, spin_loop};
use std::ops::Deref;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64, fence};

use memmap2::{MmapOptions, MmapRaw};

use crate::Features;
use crate::entry::{Entry, Key};

pub(crate) const SLOTS_PER_BUCKET: usize = 3;
const PAGE_BYTES: usize = 4096;
pub(crate) const BUCKETS_PER_PAGE: usize = PAGE_BYTES / size_of::<Bucket>();

/// Three entries. One thread at a time may write; any number may read meanwhile.
#[repr(C, align(64))]
pub(crate) struct Bucket {
    /// Odd while a write is in progress.
    version: AtomicU32,
    key_lows: [AtomicU32; SLOTS_PER_BUCKET],
    key_highs: [AtomicU64; SLOTS_PER_BUCKET],
    /// Packed features; 0 marks an empty slot.
    values: [AtomicU64; SLOTS_PER_BUCKET],
}

const _: () = assert!(size_of::<Bucket>() == 64);

impl Bucket {
    /// Starts loading the bucket into the cache.
    pub fn prefetch(&self) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE, and a prefetch never faults.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(self).cast());
        }
        #[cfg(not(target_arch = "x86_64"))]
        std::hint::black_box(self.version.load(Relaxed));
    }

    /// Makes the kernel allocate the bucket's page, without changing the bucket's entries.
    pub fn populate_page(&self) {
        self.version.fetch_add(2, Relaxed);
    }

    /// For the writer only: a concurrent write would tear the result.
    pub fn read_slot(&self, slot: usize) -> Entry {
        let key = Key::from_parts(
            self.key_highs[slot].load(Relaxed),
            self.key_lows[slot].load(Relaxed),
        );
        Entry::new(key, Features::from_bits(self.values[slot].load(Relaxed)))
    }

    /// Calls [`Bucket::read_slot`] for each slot.
    pub fn iter_slots(&self) -> impl Iterator<Item = Entry> {
        (0..SLOTS_PER_BUCKET).map(|slot| self.read_slot(slot))
    }

    /// Returns a mask of the empty slots.
    pub fn find_empty_slots(&self) -> u32 {
        (0..SLOTS_PER_BUCKET).fold(0, |mask, slot| {
            mask | u32::from(self.values[slot].load(Relaxed) == 0) << slot
        })
    }

    pub fn write_slot(&self, slot: usize, entry: Entry) {
        let (high, low) = entry.key.to_parts();
        let version = self.version.load(Relaxed);
        self.version.store(version.wrapping_add(1), Relaxed);
        fence(Release);
        self.key_lows[slot].store(low, Relaxed);
        self.key_highs[slot].store(high, Relaxed);
        self.values[slot].store(entry.get_features().map_or(0, Features::to_bits), Relaxed);
        self.version.store(version.wrapping_add(2), Release);
    }

    /// Returns the packed features of `key`, or 0. No branch depends on the bucket's contents.
    fn select_value(&self, key: Key) -> u64 {
        let (high, low) = key.to_parts();
        (0..SLOTS_PER_BUCKET).fold(0, |result, slot| {
            let difference = (self.key_highs[slot].load(Relaxed) ^ high)
                | u64::from(self.key_lows[slot].load(Relaxed) ^ low);
            result | select_unpredictable(difference == 0, self.values[slot].load(Relaxed), 0)
        })
    }
}

/// Looks `key` up in a consistent view of both its buckets. The writer moves an entry by copying
/// it before overwriting the original, so every such view contains it.
#[inline]
pub(crate) fn find_features([first, second]: [&Bucket; 2], key: Key) -> Option<Features> {
    loop {
        let versions = (first.version.load(Acquire), second.version.load(Acquire));
        let value = first.select_value(key) | second.select_value(key);
        fence(Acquire);
        let is_unchanged = versions == (first.version.load(Relaxed), second.version.load(Relaxed));
        if is_unchanged && (versions.0 | versions.1) & 1 == 0 {
            return Features::from_bits(value);
        }
        spin_loop();
    }
}

/// Empty buckets in a mapping of their own. Unlike heap memory, it uses huge pages and returns to
/// the operating system when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct BucketArray {
    /// The contents of `_mapping`, which a lookup reaches without loading that allocation.
    buckets: NonNull<[Bucket]>,
    _mapping: Arc<MmapRaw>,
}

// SAFETY: `buckets` only ever gives shared access to `Bucket`, which is `Sync`.
unsafe impl Send for BucketArray {}
// SAFETY: as above.
unsafe impl Sync for BucketArray {}

impl BucketArray {
    /// Allocates at least `min_bucket_count` buckets, and at least one page.
    pub fn new(min_bucket_count: usize) -> Self {
        let byte_count =
            (min_bucket_count.max(1) * size_of::<Bucket>()).next_multiple_of(PAGE_BYTES);
        let mapping = MmapOptions::new()
            .len(byte_count)
            .map_anon()
            .expect("out of memory for an index table");
        // The advice fails on a kernel without transparent huge pages, which costs only speed.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise(memmap2::Advice::HugePage);
        let mapping = MmapRaw::from(mapping);
        let start = NonNull::new(mapping.as_mut_ptr()).expect("a mapping is not at address 0");
        Self {
            buckets: NonNull::slice_from_raw_parts(start.cast(), byte_count / size_of::<Bucket>()),
            _mapping: Arc::new(mapping),
        }
    }

    /// Returns the two buckets that may hold `key`.
    #[inline]
    pub fn get_buckets(&self, key: Key) -> [&Bucket; 2] {
        let [first, second] = key.select_buckets(self.len());
        [&self[first], &self[second]]
    }
}

impl Deref for BucketArray {
    type Target = [Bucket];

    fn deref(&self) -> &[Bucket] {
        // SAFETY: the mapping is private, page-aligned and lives as long as `self`. It starts as
        // zeros, which is a valid `Bucket`, and is accessed only through these atomic fields.
        unsafe { self.buckets.as_ref() }
    }
}
