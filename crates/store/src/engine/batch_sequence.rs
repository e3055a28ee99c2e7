//! Detects write batches that are missing from a keyspace, out of order, or from another database.
//!
//! `fjall` silently skips a missing or undecodable part of a journal and continues with the next
//! journal, and no checksum covers the order of its batches. So each batch inserts a row with a
//! random key and deletes that of its predecessor. Any break in that chain leaves a row behind.
//! The first batch also inserts a row that is never deleted, which reveals the loss of the first batches.
//!
//! Each keyspace has its own sequence, because it is flushed on its own.

use std::io;

use fjall::{Keyspace, OwnedWriteBatch, Slice};
use itertools::Itertools;

use super::database::convert_error;
use crate::types::codec::create_corruption_error;

/// Sorts after every other key of every keyspace.
pub(crate) const SEQUENCE_PREFIX: &[u8] = &[u8::MAX];
/// An empty list. Releases up to 0.4.0 decode every row at the end of `changes` as a list.
const SEQUENCE_VALUE: &[u8] = &[0];

/// The key of the row of a keyspace's last batch, or `None` before the first.
pub(crate) struct BatchSequence(Option<Slice>);

impl BatchSequence {
    /// Fails with a corruption error unless the batches of `keyspace` are one chain.
    pub(crate) fn read_verified(keyspace: &Keyspace) -> io::Result<Self> {
        let keys: Vec<_> = (keyspace.prefix(SEQUENCE_PREFIX).take(3))
            .map(|row| row.key().map_err(convert_error))
            .try_collect()?;
        match &keys[..] {
            [] => Ok(Self(None)),
            [first, last] if **first == *SEQUENCE_PREFIX => Ok(Self(Some(Slice::new(last)))),
            _ => Err(create_corruption_error(format!(
                "the journals of keyspace {} have missing, reordered or foreign batches",
                keyspace.path().display()
            ))),
        }
    }

    /// Makes `batch` the next one of `keyspace`. If its commit fails, so does every later commit.
    pub(crate) fn append_batch(&mut self, batch: &mut OwnedWriteBatch, keyspace: &Keyspace) {
        let key = Slice::from([SEQUENCE_PREFIX, &rand::random::<[u8; 12]>()].concat());
        batch.insert(keyspace, key.clone(), SEQUENCE_VALUE);
        match self.0.replace(key) {
            Some(previous) => batch.remove(keyspace, previous),
            None => batch.insert(keyspace, SEQUENCE_PREFIX, SEQUENCE_VALUE),
        }
    }
}
