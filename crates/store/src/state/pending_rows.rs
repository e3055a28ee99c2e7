//! The rows that a transaction has written but not committed.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;

use fjall::Slice;
use itertools::{Either, Itertools};

use crate::engine::database::convert_error;
use crate::engine::encryption::EncryptedKeyspace;
use crate::state::expiry::cursor::Direction;

/// `None` deletes a row.
type RowValue = Option<Vec<u8>>;

/// Sorts as `bytes` does. Most comparisons end at `prefix`, and so read no heap memory.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct RowKey {
    /// The first 16 of `bytes`, padded with zeros, in big-endian order.
    prefix: u128,
    bytes: Vec<u8>,
}

impl From<Vec<u8>> for RowKey {
    fn from(bytes: Vec<u8>) -> Self {
        let mut prefix = [0; 16];
        let length = bytes.len().min(prefix.len());
        prefix[..length].copy_from_slice(&bytes[..length]);
        Self {
            prefix: u128::from_be_bytes(prefix),
            bytes,
        }
    }
}

/// Rows of the `records` keyspace, in ascending order of their keys.
#[derive(Default)]
pub(crate) struct PendingRows(BTreeMap<RowKey, RowValue>);

impl PendingRows {
    pub(crate) fn insert(&mut self, key: Vec<u8>, value: RowValue) {
        self.0.insert(key.into(), value);
    }

    pub(crate) fn extend(&mut self, rows: impl IntoIterator<Item = (Vec<u8>, RowValue)>) {
        for (key, value) in rows {
            self.insert(key, value);
        }
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<&RowValue> {
        self.0.get(&key.to_vec().into())
    }

    pub(crate) fn range(
        &self,
        (start, end): (Bound<Vec<u8>>, Bound<Vec<u8>>),
    ) -> impl DoubleEndedIterator<Item = (&[u8], &RowValue)> {
        let rows = self
            .0
            .range((start.map(RowKey::from), end.map(RowKey::from)));
        rows.map(|(key, value)| (&key.bytes[..], value))
    }

    /// Returns the rows of `range` as they will be in `keyspace` after the commit. It reads them on demand.
    pub(crate) fn merge_range(
        &self,
        keyspace: &EncryptedKeyspace,
        range: (Bound<Vec<u8>>, Bound<Vec<u8>>),
        direction: Direction,
    ) -> impl Iterator<Item = io::Result<(Slice, Slice)>> {
        let stored = (keyspace.range(range.clone()))
            .map(|row| row.into_inner().map_err(convert_error))
            .filter_ok(|(key, _)| self.get(key).is_none());
        let pending = (self.range(range))
            .filter_map(|(key, value)| Some(Ok((key.into(), value.as_deref()?.into()))));
        let is_forward = direction == Direction::Forward;
        let (stored, pending) = match is_forward {
            true => (Either::Left(stored), Either::Left(pending)),
            false => (Either::Right(stored.rev()), Either::Right(pending.rev())),
        };
        stored.merge_by(pending, move |stored, pending| match (stored, pending) {
            (Ok(stored), Ok(pending)) => (stored.0 < pending.0) == is_forward,
            _ => true,
        })
    }

    pub(crate) fn into_rows(self) -> impl Iterator<Item = (Vec<u8>, RowValue)> {
        self.0.into_iter().map(|(key, value)| (key.bytes, value))
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    #[test]
    fn keys_compare_as_their_bytes() {
        let keys: Vec<_> = iproduct!([0, 1, 255], [0, 1, 14, 15, 16, 17], [0, 1, 255])
            .map(|(byte, length, last_byte)| [vec![byte; length], vec![last_byte]].concat())
            .collect();
        for (first, second) in iproduct!(&keys, &keys) {
            let ordering = RowKey::from(first.clone()).cmp(&second.clone().into());
            assert_eq!(ordering, first.cmp(second), "{first:?} {second:?}");
        }
    }
}
