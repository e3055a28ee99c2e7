//! The state that a node is receiving. It outlasts the process, so that a transfer resumes. Every method blocks, and those that change it need `spawn_thread`.
//!
//! The index comes first, and is durable once the file `OFFER` exists. The records follow in durable
//! segments of ascending keys, so the last key on disk is the position.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Bytes;
use itertools::Itertools;
use nilhaven_index::SnapshotReceiver;
use tempfile::TempDir;

use super::snapshot::{Chunk, Cursor, SnapshotOffer, compute_key_check, decode_records};
use crate::engine::database::{convert_error, sync_database};
use crate::engine::directory::{
    DataDirectory, RECORDS_DIRECTORY, create_private_directory, sync_path,
};
use crate::engine::rewritable::{DatabaseVersion, RewritableDatabase};
use crate::state::applied::{
    BUILD_CACHE_BYTES, INDEX_DIRECTORY, RECORDS, STATE_KEYSPACES, State, convert_index_error,
};
use crate::types::codec::{decode, encode};
use crate::types::runtime::block_on;

const DIRECTORY: &str = "partial-state";
const OFFER_FILE: &str = "OFFER";
/// A crash of the receiver costs at most this many chunks, which are 64 MiB.
const SEGMENT_CHUNK_COUNT: usize = 128;

fn create_stream_error() -> io::Error {
    io::Error::other("the snapshot stream is malformed")
}

impl DataDirectory {
    fn get_partial_path(&self) -> PathBuf {
        self.path.join(DIRECTORY)
    }

    /// Returns the offer whose transfer [`Self::receive_state`] would resume.
    pub(crate) fn find_partial_offer(&self) -> Option<SnapshotOffer> {
        decode(&fs::read(self.get_partial_path().join(OFFER_FILE)).ok()?).ok()
    }

    /// Writes the state of `offer`. `fetch_chunks` gets the position of the first chunk that is missing.
    /// Returns `false` if its chunks end early. After an error, nothing is kept.
    pub(crate) fn receive_state<I: Iterator<Item = Chunk>>(
        &self,
        offer: &SnapshotOffer,
        fetch_chunks: impl FnOnce(Cursor) -> I,
    ) -> io::Result<bool> {
        if offer.key_check != compute_key_check(&self.keys.derive_search_key()) {
            return Err(io::Error::other(
                "the snapshot is not from a node with this node's fingerprint key",
            ));
        }
        let _exclusive = block_on(self.partial_state_lock.lock());
        let path = self.get_partial_path();
        let result = match self.find_partial_offer().as_ref() == Some(offer) {
            true => self.resume_state(&path, fetch_chunks),
            false => self.start_state(&path, offer, fetch_chunks(Cursor::START)),
        };
        result.or_else(|error| delete_directory(&path).and(Err(error)))
    }

    fn start_state(
        &self,
        path: &Path,
        offer: &SnapshotOffer,
        mut chunks: impl Iterator<Item = Chunk>,
    ) -> io::Result<bool> {
        delete_directory(path)?;
        create_private_directory(path)?;
        let mut index =
            SnapshotReceiver::open(path.join(INDEX_DIRECTORY)).map_err(convert_index_error)?;
        loop {
            match chunks.next() {
                Some(Chunk::Index(bytes)) => {
                    index.write_chunk(&bytes).map_err(convert_index_error)?
                }
                Some(Chunk::IndexEnd) => break,
                Some(_) => return Err(create_stream_error()),
                None => return Ok(false),
            }
        }
        index.finish().map_err(convert_index_error)?;
        let version = State::create_records(path, &self.keys)?;
        sync_database(&version.database)?;
        sync_path(path)?;
        let mut file = File::create_new(path.join(OFFER_FILE))?;
        file.write_all(&encode(offer))?;
        file.sync_all()?;
        write_records(&version, chunks)
    }

    fn resume_state<I: Iterator<Item = Chunk>>(
        &self,
        path: &Path,
        fetch_chunks: impl FnOnce(Cursor) -> I,
    ) -> io::Result<bool> {
        let records_path = path.join(RECORDS_DIRECTORY);
        let database = RewritableDatabase::open(
            records_path,
            STATE_KEYSPACES,
            BUILD_CACHE_BYTES,
            self.keys.clone(),
        )?;
        let version = database.get_version();
        let last_row = version.keyspaces[RECORDS].range::<&[u8], _>(..).next_back();
        let last_key = (last_row.map(|row| row.key()).transpose()).map_err(convert_error)?;
        let after = Bytes::copy_from_slice(last_key.as_deref().unwrap_or_default());
        tracing::info!("resuming the transfer of a snapshot of the reports");
        metrics::counter!("nilhaven_store_snapshots_resumed_total").increment(1);
        write_records(&version, fetch_chunks(Cursor::Records { after }))
    }

    /// Moves the state that [`Self::receive_state`] has completed to a staging directory.
    pub(crate) fn take_received_state(&self) -> io::Result<TempDir> {
        let _exclusive = block_on(self.partial_state_lock.lock());
        let incoming = self.create_incoming()?;
        fs::rename(self.get_partial_path(), incoming.path())?;
        fs::remove_file(incoming.path().join(OFFER_FILE))?;
        Ok(incoming)
    }

    pub(crate) fn delete_partial_state(&self) -> io::Result<()> {
        let _exclusive = block_on(self.partial_state_lock.lock());
        delete_directory(&self.get_partial_path())
    }
}

/// Returns whether `chunks` has reached the end of the stream.
fn write_records(
    version: &DatabaseVersion,
    chunks: impl Iterator<Item = Chunk>,
) -> io::Result<bool> {
    let mut chunks = chunks.peekable();
    while let Some(Chunk::Records { .. }) = chunks.peek() {
        let take_rows = || match chunks.next_if(|chunk| matches!(chunk, Chunk::Records { .. }))? {
            Chunk::Records { rows, .. } => {
                Some(decode_records(&rows).ok_or_else(create_stream_error))
            }
            _ => None,
        };
        let segment = std::iter::from_fn(take_rows).take(SEGMENT_CHUNK_COUNT);
        segment.process_results(|rows| State::ingest_records(version, rows.flatten()))??;
    }
    match chunks.next() {
        Some(Chunk::End) => sync_database(&version.database).map(|()| true),
        Some(_) => Err(create_stream_error()),
        None => Ok(false),
    }
}

/// Deletes the offer first, so that an interrupted deletion is not resumed as a transfer.
fn delete_directory(path: &Path) -> io::Result<()> {
    if path.join(OFFER_FILE).try_exists()? {
        fs::remove_file(path.join(OFFER_FILE))?;
        sync_path(path)?;
    }
    match path.try_exists()? {
        true => fs::remove_dir_all(path),
        false => Ok(()),
    }
}
