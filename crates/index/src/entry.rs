//! Keys and entries, as stored in memory and on disk.

use std::hint::select_unpredictable;

use nilhaven_crypto::{Token, TokenHash};

use crate::Features;
use crate::bucket::BUCKETS_PER_PAGE;

const SHARD_BITS: u32 = 6;
/// Number of independently resized tables, and of shard files.
pub(crate) const SHARD_COUNT: usize = 1 << SHARD_BITS;
/// Encoded size of an [`Entry`].
pub(crate) const ENTRY_BYTES: usize = 20;

/// A [`TokenHash`] in machine words, most significant first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key([u32; 3]);

impl Key {
    pub fn from_token(token: &Token) -> Self {
        let (high, low) = token.to_hash().to_parts();
        Self::from_parts(high, low)
    }

    pub fn to_hash(self) -> TokenHash {
        let (high, low) = self.to_parts();
        TokenHash::from_parts(high, low)
    }

    /// Returns the 32 high bits.
    pub fn get_prefix(self) -> u32 {
        self.0[0]
    }

    pub fn from_parts(high: u64, low: u32) -> Self {
        Self([(high >> 32) as u32, high as u32, low])
    }

    /// Returns the 64 high and the 32 low bits.
    pub fn to_parts(self) -> (u64, u32) {
        (u64::from(self.0[0]) << 32 | u64::from(self.0[1]), self.0[2])
    }

    /// Returns the key's two candidate buckets in its shard, whose size is a whole number of pages.
    ///
    /// Half of the keys have both in one page, which saves a page table walk. The others may move
    /// to any other page, which evens out the pages' loads (journal/design/token-index.md).
    pub fn select_buckets(self, bucket_count: usize) -> [usize; 2] {
        let scale = |hash: u32, range: usize| ((u64::from(hash) * range as u64) >> 32) as usize;
        let (high, low) = self.to_parts();
        let first = scale((high >> (32 - SHARD_BITS)) as u32, bucket_count);
        let in_same_page = first ^ (1 + scale(low, BUCKETS_PER_PAGE - 1));
        [
            first,
            select_unpredictable(high % 2 == 0, scale(low, bucket_count), in_same_page),
        ]
    }

    pub fn get_shard(self) -> usize {
        select_shard(self.get_prefix())
    }
}

/// Returns the shard of the keys whose 32 high bits are `prefix`.
pub(crate) fn select_shard(prefix: u32) -> usize {
    (prefix >> (32 - SHARD_BITS)) as usize
}

/// A key with its features. An entry without features is a deletion, or an empty slot.
#[derive(Clone, Copy, Default)]
pub(crate) struct Entry {
    pub key: Key,
    /// Two words instead of a `u64`, whose alignment would pad the entry to 24 bytes.
    value: [u32; 2],
}

const _: () = assert!(size_of::<Entry>() == ENTRY_BYTES);

impl Entry {
    pub fn new(key: Key, features: Option<Features>) -> Self {
        let bits = features.map_or(0, Features::to_bits);
        Self {
            key,
            value: [bits as u32, (bits >> 32) as u32],
        }
    }

    pub fn get_features(self) -> Option<Features> {
        Features::from_bits(u64::from(self.value[0]) | u64::from(self.value[1]) << 32)
    }

    fn to_words(self) -> [u32; 5] {
        let Self {
            key: Key([a, b, c]),
            value: [d, e],
        } = self;
        [a, b, c, d, e]
    }

    fn from_words([a, b, c, d, e]: [u32; 5]) -> Self {
        Self {
            key: Key([a, b, c]),
            value: [d, e],
        }
    }

    pub fn encode(self) -> [u8; ENTRY_BYTES] {
        let mut bytes = [0; ENTRY_BYTES];
        bytes.copy_from_slice(self.to_words().map(u32::to_le_bytes).as_flattened());
        bytes
    }

    pub fn decode(bytes: &[u8; ENTRY_BYTES]) -> Self {
        let (words, _) = bytes.as_chunks();
        Self::from_words(std::array::from_fn(|index| {
            u32::from_le_bytes(words[index])
        }))
    }
}
