//! A whole state as a stream of chunks, written and read in constant memory. Every method blocks.

use std::io;
use std::iter;
use std::sync::Arc;

use bytes::Bytes;
use fjall::{Readable, Slice};
use futures::future::BoxFuture;
use itertools::Itertools;
use nilhaven_crypto::storage::SearchKey;
use nilhaven_index::SnapshotReceiver;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::batch_sequence::SEQUENCE_PREFIX;
use super::directory::DataDirectory;
use super::encryption::Rows;
use super::engine::convert_error;
use super::rewritable::DatabaseVersion;
use super::state::{INDEX_DIRECTORY, RECORDS, State, convert_index_error};
use crate::codec::{decode, encode};
use crate::raft_types::{LogId, Types};

const CHUNK_BYTES: usize = 512 << 10;

pub(crate) type Snapshot = openraft::alias::SnapshotOf<Types, SnapshotData>;

/// A stream is one `Start`, then any number of `Records`, then any number of `Index`, then one `End`.
#[derive(PartialEq, Serialize, Deserialize)]
enum Chunk {
    /// The sender's search hash of 0. Under another key the receiver would find no search row.
    Start(u64),
    /// Key and value pairs in plaintext, back to back. Each field starts with its length, 4 bytes little-endian.
    Records(Bytes),
    /// Part of the index's own snapshot stream.
    Index(Bytes),
    End,
}

pub(crate) enum SnapshotData {
    /// A view of an open state.
    Local(SnapshotSource),
    /// A complete, durable copy that has not been published yet.
    Received(TempDir),
}

impl SnapshotData {
    pub(super) fn into_directory(self, directory: &DataDirectory) -> io::Result<TempDir> {
        match self {
            Self::Received(incoming) => Ok(incoming),
            Self::Local(source) => source
                .encode_chunks()?
                .process_results(|chunks| receive_state(directory, chunks))?,
        }
    }
}

/// The records and the index at one log position.
pub(crate) struct SnapshotSource {
    records: fjall::Snapshot,
    version: Arc<DatabaseVersion>,
    index: BoxFuture<'static, io::Result<nilhaven_index::Snapshot>>,
    state: Arc<State>,
}

impl SnapshotSource {
    /// Syncs `state`, which is at `applied`. The caller must exclude writers.
    pub(super) fn new(state: Arc<State>, applied: Option<LogId>) -> io::Result<Self> {
        let version = state.database.get_version()?;
        Ok(Self {
            records: version.database.snapshot(),
            version,
            index: state.open_index_snapshot(applied)?,
            state,
        })
    }

    pub(crate) fn encode_chunks(self) -> io::Result<impl Iterator<Item = io::Result<Bytes>>> {
        let Self {
            records,
            version,
            index,
            state,
        } = self;
        let mut index = futures::executor::block_on(index)?;
        let (start, keyspace) = (create_start(&state.search_key), &version.keyspaces[RECORDS]);
        let record_chunks = keyspace
            .decrypt_rows(records.range(&keyspace.raw, ..SEQUENCE_PREFIX))
            .batching(move |rows| {
                // A superseded version or state is deleted when its last reference is dropped.
                let _keep_open = (&version, &state);
                encode_records(rows).transpose()
            });
        let index_chunks = iter::from_fn(move || {
            index
                .read_chunk(CHUNK_BYTES)
                .map_err(convert_index_error)
                .transpose()
        });
        let chunks = iter::once(Ok(start))
            .chain(record_chunks)
            .chain(index_chunks.map_ok(|bytes| Chunk::Index(bytes.into())))
            .chain([Ok(Chunk::End)]);
        Ok(chunks.map_ok(|chunk| encode(&chunk).into()))
    }
}

fn create_start(key: &SearchKey) -> Chunk {
    Chunk::Start(key.compute_hash(0))
}

fn encode_records(rows: &mut impl Rows) -> io::Result<Option<Chunk>> {
    let mut buffer = Vec::new();
    while buffer.len() < CHUNK_BYTES
        && let Some(row) = rows.next()
    {
        let (key, value) = row.into_inner().map_err(convert_error)?;
        for field in [key, value] {
            buffer.extend_from_slice(&(field.len() as u32).to_le_bytes());
            buffer.extend_from_slice(&field);
        }
    }
    Ok((!buffer.is_empty()).then(|| Chunk::Records(buffer.into())))
}

fn decode_records(mut buffer: &[u8]) -> Option<Vec<(Slice, Slice)>> {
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

/// Writes the state that `chunks` describe to a staging directory. It fails unless the stream is
/// complete.
pub(crate) fn receive_state(
    directory: &DataDirectory,
    chunks: impl Iterator<Item = Bytes>,
) -> io::Result<TempDir> {
    let incoming = directory.create_incoming()?;
    // An undecodable chunk stays at the front, where it ends the records and fails the match below.
    let mut chunks = chunks.map(|chunk| decode::<Chunk>(&chunk).ok()).peekable();
    if chunks.next().flatten() != Some(create_start(&directory.keys.derive_search_key())) {
        return Err(io::Error::other(
            "the snapshot is not from a node with this node's fingerprint key",
        ));
    }
    let records = iter::from_fn(|| {
        let Some(Chunk::Records(buffer)) = chunks.peek()? else {
            return None;
        };
        decode_records(buffer).inspect(|_| drop(chunks.next()))
    });
    State::build_records(incoming.path(), &directory.keys, records.flatten())?;

    let mut receiver = SnapshotReceiver::open(incoming.path().join(INDEX_DIRECTORY))
        .map_err(convert_index_error)?;
    loop {
        match chunks.next().flatten() {
            Some(Chunk::Index(bytes)) => {
                receiver.write_chunk(&bytes).map_err(convert_index_error)?
            }
            Some(Chunk::End) => break,
            _ => {
                return Err(io::Error::other(
                    "the snapshot stream is incomplete or malformed",
                ));
            }
        }
    }
    receiver.finish().map_err(convert_index_error)?;
    Ok(incoming)
}
