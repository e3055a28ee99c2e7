//! A whole state as chunks that a receiver asks for by position, so that it can resume. Every method blocks.

use std::io;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use fjall::{Readable, Slice};
use futures::future::BoxFuture;
use itertools::Itertools;
use nilhaven_crypto::storage::SearchKey;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::engine::batch_sequence::SEQUENCE_PREFIX;
use crate::engine::database::convert_error;
use crate::engine::directory::DataDirectory;
use crate::engine::encryption::Rows;
use crate::engine::rewritable::DatabaseVersion;
use crate::state::applied::{RECORDS, State, convert_index_error};
use crate::state::operations::{SnapshotMeta, Types};
use crate::types::log_ids::LogId;

const CHUNK_BYTES: usize = 512 << 10;

pub(crate) type Snapshot = openraft::alias::SnapshotOf<Types, SnapshotData>;

/// A snapshot that the node `source` keeps open for one receiver.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SnapshotOffer {
    pub source: u8,
    pub transfer_id: u64,
    pub meta: SnapshotMeta,
    /// See [`compute_key_check`].
    pub key_check: u64,
}

/// Under another search key than the sender's, the receiver would find no search row.
pub(crate) fn compute_key_check(key: &SearchKey) -> u64 {
    key.compute_hash(0)
}

/// The position of a [`Chunk`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cursor {
    Index { chunk_number: u64 },
    Records { after: Bytes },
}

/// A stream is any number of `Index`, one `IndexEnd`, any number of `Records`, and one `End`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Chunk {
    /// Part of the index's own snapshot stream.
    Index(Bytes),
    IndexEnd,
    /// `rows` has key and value pairs in plaintext, back to back. Each field starts with its length,
    /// 4 bytes little-endian.
    Records {
        rows: Bytes,
        last_key: Bytes,
    },
    End,
}

impl Cursor {
    pub(crate) const START: Self = Self::Index { chunk_number: 0 };

    /// Returns the position after `chunk`, which is the one at `self`, unless the stream ends there.
    pub(crate) fn advance(&self, chunk: &Chunk) -> Option<Self> {
        match (self, chunk) {
            (Self::Index { chunk_number }, Chunk::Index(_)) => Some(Self::Index {
                chunk_number: chunk_number + 1,
            }),
            (Self::Index { .. }, Chunk::IndexEnd) => Some(Self::Records {
                after: Bytes::new(),
            }),
            (Self::Records { .. }, Chunk::Records { last_key, .. }) => Some(Self::Records {
                after: last_key.clone(),
            }),
            _ => None,
        }
    }
}

pub(crate) enum SnapshotData {
    /// A view of an open state.
    Local(Box<SnapshotSource>),
    /// A complete, durable copy that has not been published yet.
    Received(TempDir),
}

impl SnapshotData {
    pub(super) fn into_directory(self, directory: &DataDirectory) -> io::Result<TempDir> {
        match self {
            Self::Received(incoming) => Ok(incoming),
            Self::Local(mut source) => {
                let offer = source.create_offer(0, SnapshotMeta::default());
                (source.read_chunks())
                    .process_results(|chunks| directory.receive_state(&offer, |_| chunks))??;
                directory.take_received_state()
            }
        }
    }
}

/// The records and the index at one log position.
pub(crate) struct SnapshotSource {
    records: fjall::Snapshot,
    version: Arc<DatabaseVersion>,
    opening_index: Option<BoxFuture<'static, io::Result<nilhaven_index::Snapshot>>>,
    index: Option<nilhaven_index::Snapshot>,
    /// The index can be read only once, so its last chunk is kept for a retry, with its number.
    last_index_chunk: Option<(u64, Chunk)>,
    prefetched: Option<(Cursor, Chunk)>,
    /// A superseded state is deleted when its last reference is dropped.
    state: Arc<State>,
}

impl SnapshotSource {
    /// Syncs `state`, which is at `applied`. The caller must exclude writers.
    pub(super) fn new(state: Arc<State>, applied: Option<LogId>) -> io::Result<Self> {
        let version = state.database.get_version()?;
        Ok(Self {
            records: version.database.snapshot(),
            version,
            opening_index: Some(state.open_index_snapshot(applied)?),
            index: None,
            last_index_chunk: None,
            prefetched: None,
            state,
        })
    }

    /// Does not block.
    pub(crate) fn create_offer(&self, source: u8, meta: SnapshotMeta) -> SnapshotOffer {
        SnapshotOffer {
            source,
            transfer_id: rand::random(),
            meta,
            key_check: compute_key_check(&self.state.search_key),
        }
    }

    /// Returns `None` for any chunk of the index but the last one read and the next.
    pub(crate) fn read_chunk(&mut self, cursor: &Cursor) -> io::Result<Option<Chunk>> {
        if let Some((_, chunk)) = self.prefetched.take().filter(|(at, _)| at == cursor) {
            return Ok(Some(chunk));
        }
        match cursor {
            Cursor::Index { chunk_number } => self.read_index_chunk(*chunk_number),
            Cursor::Records { after } => {
                let range = (
                    Bound::Excluded(&after[..]),
                    Bound::Excluded(SEQUENCE_PREFIX),
                );
                let keyspace = &self.version.keyspaces[RECORDS];
                let rows = self.records.range::<&[u8], _>(&keyspace.raw, range);
                encode_records(keyspace.decrypt_rows(rows)).map(Some)
            }
        }
    }

    /// Reads the chunk at `cursor`, a position in the records, for the next [`Self::read_chunk`], which reports any error.
    pub(crate) fn prefetch_chunk(&mut self, cursor: Cursor) {
        self.prefetched = (self.read_chunk(&cursor).ok().flatten()).map(|chunk| (cursor, chunk));
    }

    /// Returns the whole stream. No chunk may have been read before.
    pub(super) fn read_chunks(&mut self) -> impl Iterator<Item = io::Result<Chunk>> {
        let mut next_cursor = Some(Cursor::START);
        std::iter::from_fn(move || {
            let cursor = next_cursor.take()?;
            let chunk = self.read_chunk(&cursor).transpose()?;
            Some(chunk.inspect(|chunk| next_cursor = cursor.advance(chunk)))
        })
    }

    fn read_index_chunk(&mut self, chunk_number: u64) -> io::Result<Option<Chunk>> {
        if let Some(opening_index) = self.opening_index.take() {
            self.index = Some(futures::executor::block_on(opening_index)?);
        }
        let next_number = (self.last_index_chunk.as_ref()).map_or(0, |(number, _)| number + 1);
        if let Some(index) = self.index.as_mut().filter(|_| chunk_number == next_number) {
            let chunk = match index.read_chunk(CHUNK_BYTES).map_err(convert_index_error)? {
                Some(bytes) => Chunk::Index(bytes.into()),
                None => Chunk::IndexEnd,
            };
            self.last_index_chunk = Some((chunk_number, chunk));
        }
        let last = self.last_index_chunk.clone();
        Ok(last.and_then(|(number, chunk)| (number == chunk_number).then_some(chunk)))
    }
}

fn encode_records(mut rows: impl Rows) -> io::Result<Chunk> {
    let (mut buffer, mut last_key) = (Vec::new(), None);
    while buffer.len() < CHUNK_BYTES
        && let Some(row) = rows.next()
    {
        let (key, value) = row.into_inner().map_err(convert_error)?;
        for field in [&key, &value] {
            buffer.extend_from_slice(&(field.len() as u32).to_le_bytes());
            buffer.extend_from_slice(field);
        }
        last_key = Some(key);
    }
    Ok(last_key.map_or(Chunk::End, |last_key| Chunk::Records {
        rows: buffer.into(),
        last_key: Bytes::copy_from_slice(&last_key),
    }))
}

pub(super) fn decode_records(mut buffer: &[u8]) -> Option<Vec<(Slice, Slice)>> {
    let mut rows = Vec::new();
    while !buffer.is_empty() {
        rows.push((take_field(&mut buffer)?, take_field(&mut buffer)?));
    }
    Some(rows)
}

fn take_field(buffer: &mut &[u8]) -> Option<Slice> {
    let length = u32::from_le_bytes(buffer.split_off(..4)?.try_into().ok()?);
    buffer.split_off(..length as usize).map(Slice::from)
}
