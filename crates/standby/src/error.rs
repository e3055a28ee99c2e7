//! Reasons why a table cannot be built or used.

use crate::{HolderKind, MAX_LEVEL, MAX_TABLE_CAPACITY};

/// Why the owner's entries do not form a table.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BuildError {
    /// The capacity exceeds [`MAX_TABLE_CAPACITY`].
    #[error("table capacity {0} exceeds the limit of {MAX_TABLE_CAPACITY}")]
    CapacityTooLarge(usize),
    /// There are more entries than the capacity.
    #[error("{entry_count} entries exceed the table capacity of {capacity}")]
    TooManyEntries {
        /// The number of entries to store.
        entry_count: usize,
        /// The requested capacity.
        capacity: usize,
    },
    /// The table would not fit in a message.
    #[error("a shard of {entry_count} entries exceeds the limit of {max_bytes} bytes")]
    ShardTooLarge {
        /// The number of entries to store.
        entry_count: usize,
        /// The size of the largest table that can be sent.
        max_bytes: usize,
    },
    /// Two entries have the same token.
    #[error("a token occurs in more than one entry of a table")]
    DuplicateToken,
    /// A level exceeds [`MAX_LEVEL`].
    #[error("a level exceeds the maximum of {MAX_LEVEL}")]
    InvalidLevel,
}

/// Why data received from an owner is not usable.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidPart {
    /// The bytes are not the encoding of a part.
    #[error("{byte_count} bytes are not a valid part of kind {kind:?}")]
    Malformed {
        /// The expected kind.
        kind: HolderKind,
        /// The length of the input.
        byte_count: usize,
    },
    /// A version has no shard.
    #[error("a version must have at least one shard")]
    NoShards,
    /// A version has both tables and keys.
    #[error("the shards and the delta of a version must be of one kind")]
    MixedKinds,
}
