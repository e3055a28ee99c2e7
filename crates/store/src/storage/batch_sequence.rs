//! Detects write batches that are missing from a keyspace, or were replayed out of order.
//!
//! `fjall` silently skips a missing or undecodable part of a journal and continues with the next
//! journal, and no checksum covers the order of its batches. So each batch inserts a row with its
//! own number and deletes that of its predecessor. A batch that is lost or reordered leaves its
//! predecessor's row behind. Row 0 is never deleted, which reveals the loss of the first batches.
//!
//! Each keyspace has its own sequence, because it is flushed on its own.

use std::io;

use fjall::{Keyspace, OwnedWriteBatch};
use itertools::Itertools;

use super::engine::convert_error;
use crate::codec::create_corruption_error;

/// Sorts after every other key of every keyspace.
pub(super) const SEQUENCE_PREFIX: &[u8] = &[u8::MAX];
/// An empty list. Releases up to 0.4.0 decode every row at the end of `changes` as a list.
const SEQUENCE_VALUE: &[u8] = &[0];
/// Numbers wrap around, which bounds the tombstones that a start scans. The journals hold far fewer
/// batches than this.
const MAX_BATCH_NUMBER: u32 = 1 << 22;

/// The number of a keyspace's last batch, or 0 before the first.
#[derive(Clone, Copy, Default)]
pub(super) struct BatchSequence(u32);

impl BatchSequence {
    /// Fails with a corruption error unless `keyspace` has every batch up to its last.
    pub(super) fn read_verified(keyspace: &Keyspace) -> io::Result<Self> {
        let keys: Vec<_> = (keyspace.prefix(SEQUENCE_PREFIX).take(3))
            .map(|row| row.key().map_err(convert_error))
            .try_collect()?;
        let last_number = match &keys[..] {
            [] => Some(0),
            [first, last] if **first == create_key(0) => {
                last.last_chunk().copied().map(u32::from_be_bytes)
            }
            _ => None,
        };
        last_number.map(Self).ok_or_else(|| {
            create_corruption_error(format!(
                "the journal of keyspace {} has missing or reordered batches",
                keyspace.path().display()
            ))
        })
    }

    /// Makes `batch` the next one of `keyspace`. If its commit fails, so does every later commit.
    pub(super) fn append_batch(&mut self, batch: &mut OwnedWriteBatch, keyspace: &Keyspace) {
        match self.0 {
            0 => batch.insert(keyspace, create_key(0), SEQUENCE_VALUE),
            previous => batch.remove(keyspace, create_key(previous)),
        }
        self.0 = self.0 % MAX_BATCH_NUMBER + 1;
        batch.insert(keyspace, create_key(self.0), SEQUENCE_VALUE);
    }
}

fn create_key(batch_number: u32) -> Vec<u8> {
    [SEQUENCE_PREFIX, &batch_number.to_be_bytes()].concat()
}
