//! The Raft log and vote on disk. Every method blocks.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use openraft::{EntryPayload, LogIdOptionExt};
use serde::de::DeserializeOwned;

use crate::engine::database::convert_error;
use crate::engine::directory::DataDirectory;
use crate::engine::encryption::Rows;
use crate::engine::rewritable::{DatabaseVersion, RewritableDatabase, list_versions};
use crate::state::operations::Entry;
use crate::types::codec::{create_corruption_error, decode, encode};
use crate::types::generation_record::GenerationRecord;
use crate::types::log_ids::{LogId, Vote};

pub(super) const LOG_KEYSPACES: &[&str] = &["log"];
/// The index of the only keyspace.
const LOG: usize = 0;
const VOTE_KEY: &[u8] = b"v";
const GENERATIONS_KEY: &[u8] = b"g";
const PURGED_KEY: &[u8] = b"p";
/// Entries are read back only for a follower that is behind, and then only once.
const CACHE_BYTES: u64 = 1 << 20;

/// A change to the log. Changes are applied in order.
pub(super) enum LogWrite {
    Append { index: u64, encoded_entry: Vec<u8> },
    Delete(Range<u64>),
    SetVote(Vote),
    SetGenerations(GenerationRecord),
    SetPurged(LogId),
}

/// What is known about the log without reading its entries.
#[derive(Default)]
pub(super) struct LogSummary {
    pub vote: Option<Vote>,
    pub generations: GenerationRecord,
    pub purged: Option<LogId>,
    pub last: Option<LogId>,
    /// Encoded size of each entry, ending with `last`.
    pub entry_sizes: VecDeque<u32>,
}

impl LogSummary {
    pub(super) fn get_index_range(&self) -> Range<u64> {
        self.last.next_index() - self.entry_sizes.len() as u64..self.last.next_index()
    }
}

#[derive(Clone)]
pub(super) struct LogDatabase {
    pub rows: Arc<RewritableDatabase>,
}

impl LogDatabase {
    pub(super) fn open(directory: &DataDirectory) -> io::Result<Self> {
        let path = directory.get_log_path();
        if list_versions(&path)?.is_empty() {
            let incoming = directory.create_incoming()?;
            DatabaseVersion::create(incoming.path(), LOG_KEYSPACES, CACHE_BYTES, &directory.keys)?;
            directory.publish(incoming, &path)?;
        }
        let rows =
            RewritableDatabase::open(path, LOG_KEYSPACES, CACHE_BYTES, directory.keys.clone())?;
        Ok(Self { rows })
    }

    /// Scans the log, which also verifies its checksums and that it has no gap.
    pub(super) fn read_summary(&self) -> io::Result<LogSummary> {
        let purged: Option<LogId> = self.read_value(PURGED_KEY)?;
        let mut entry_sizes = VecDeque::new();
        let mut last_value = None;
        let version = self.rows.get_version();
        for (index, row) in
            (purged.next_index()..).zip(scan_entries(&version, purged.next_index()..u64::MAX))
        {
            let (key, value) = row.into_inner().map_err(convert_error)?;
            if *key != create_entry_key(index) {
                return Err(create_corruption_error(format!(
                    "log entry {index} is missing"
                )));
            }
            entry_sizes.push_back(value.len() as u32);
            last_value = Some(value);
        }
        let last = last_value
            .map(|value| decode::<Entry>(&value))
            .transpose()?
            .map(|entry| entry.log_id);
        Ok(LogSummary {
            vote: self.read_value(VOTE_KEY)?,
            generations: self.read_value(GENERATIONS_KEY)?.unwrap_or_default(),
            purged,
            last: last.or(purged),
            entry_sizes,
        })
    }

    /// The commands of the entries that start beyond `max_loaded_bytes` are returned unloaded.
    pub(super) fn read_entries(
        &self,
        range: Range<u64>,
        max_loaded_bytes: usize,
    ) -> io::Result<Vec<Entry>> {
        let (version, mut read_bytes) = (self.rows.get_version(), 0);
        scan_entries(&version, range)
            .map(|row| {
                let bytes = row.value().map_err(convert_error)?;
                let mut entry: Entry = decode(&bytes)?;
                if read_bytes > max_loaded_bytes
                    && let EntryPayload::Normal(command) = &mut entry.payload
                {
                    (command.operations, command.is_unloaded) = (Default::default(), true);
                }
                read_bytes += bytes.len();
                Ok(entry)
            })
            .collect()
    }

    /// Reads the whole entry `log_id`, which the log must have.
    pub(super) fn load_entry(&self, log_id: LogId) -> io::Result<Entry> {
        let mut entries = self.read_entries(log_id.index..log_id.index + 1, usize::MAX)?;
        (entries.pop().filter(|entry| entry.log_id == log_id))
            .ok_or_else(|| io::Error::other(format!("the log lacks the committed entry {log_id}")))
    }

    /// Applies each group of writes atomically and in order, then makes all of them durable.
    pub(super) fn write_and_sync(&self, groups: Vec<Vec<LogWrite>>) -> io::Result<()> {
        for writes in groups {
            let mut rows = Vec::new();
            for write in writes {
                match write {
                    LogWrite::Append {
                        index,
                        encoded_entry,
                    } => {
                        rows.push((
                            LOG,
                            create_entry_key(index).into(),
                            Some(encoded_entry.into()),
                        ));
                    }
                    LogWrite::Delete(range) => {
                        rows.extend(range.map(|index| (LOG, create_entry_key(index).into(), None)));
                    }
                    LogWrite::SetVote(vote) => {
                        rows.push((LOG, VOTE_KEY.into(), Some(encode(&vote).into())));
                    }
                    LogWrite::SetGenerations(record) => {
                        rows.push((LOG, GENERATIONS_KEY.into(), Some(encode(&record).into())));
                    }
                    LogWrite::SetPurged(log_id) => {
                        rows.push((LOG, PURGED_KEY.into(), Some(encode(&log_id).into())));
                    }
                }
            }
            self.rows.write_rows(rows)?;
        }
        self.rows.sync()
    }

    pub(super) fn flush_memtables(&self) -> io::Result<()> {
        self.rows.flush_memtables()
    }

    fn read_value<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.rows.read_value(LOG, key)
    }
}

fn scan_entries(version: &DatabaseVersion, range: Range<u64>) -> impl Rows {
    version.keyspaces[LOG].range(create_entry_key(range.start)..create_entry_key(range.end))
}

fn create_entry_key(index: u64) -> [u8; 9] {
    let mut key = [b'e'; 9];
    key[1..].copy_from_slice(&index.to_be_bytes());
    key
}
