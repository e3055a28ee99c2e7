//! The Raft log and vote on disk. Every method blocks.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use fjall::{Database, Keyspace};
use openraft::LogIdOptionExt;
use serde::de::DeserializeOwned;

use super::directory::DataDirectory;
use super::engine::{
    convert_error, create_database, create_keyspace, flush_memtables, open_database, open_keyspace,
    sync_database,
};
use crate::codec::{create_corruption_error, decode, encode};
use crate::raft_types::{Entry, LogId, Vote};

const VOTE_KEY: &[u8] = b"v";
const PURGED_KEY: &[u8] = b"p";
/// Entries are read back only for a follower that is behind, and then only once.
const CACHE_BYTES: u64 = 1 << 20;

/// A change to the log. Changes are applied in order.
pub(super) enum LogWrite {
    Append { index: u64, encoded_entry: Vec<u8> },
    Delete(Range<u64>),
    SetVote(Vote),
    SetPurged(LogId),
}

/// What is known about the log without reading its entries.
#[derive(Default)]
pub(super) struct LogSummary {
    pub vote: Option<Vote>,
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
    keyspace: Keyspace,
    database: Database,
}

impl LogDatabase {
    pub(super) fn open(directory: &DataDirectory) -> io::Result<Self> {
        let path = directory.get_log_path();
        if !path.exists() {
            let incoming = directory.create_incoming()?;
            create_keyspace(&create_database(incoming.path(), CACHE_BYTES)?, "log")?;
            directory.publish(incoming, &path)?;
        }
        let database = open_database(&path, CACHE_BYTES)?;
        Ok(Self {
            keyspace: open_keyspace(&database, "log")?,
            database,
        })
    }

    /// Scans the log, which also verifies its checksums and that it has no gap.
    pub(super) fn read_summary(&self) -> io::Result<LogSummary> {
        let purged: Option<LogId> = self.read_value(PURGED_KEY)?;
        let mut entry_sizes = VecDeque::new();
        let mut last_value = None;
        for (index, row) in (purged.next_index()..).zip(self.scan(purged.next_index()..u64::MAX)) {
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
            purged,
            last: last.or(purged),
            entry_sizes,
        })
    }

    pub(super) fn read_entries(&self, range: Range<u64>) -> io::Result<Vec<Entry>> {
        self.scan(range)
            .map(|row| decode(&row.value().map_err(convert_error)?))
            .collect()
    }

    /// Applies each group of writes atomically and in order, then makes all of them durable.
    pub(super) fn write_and_sync(&self, groups: Vec<Vec<LogWrite>>) -> io::Result<()> {
        for writes in groups {
            let mut batch = self.database.batch().durability(None);
            for write in writes {
                match write {
                    LogWrite::Append {
                        index,
                        encoded_entry,
                    } => {
                        batch.insert(&self.keyspace, create_entry_key(index), encoded_entry);
                    }
                    LogWrite::Delete(range) => range
                        .for_each(|index| batch.remove(&self.keyspace, create_entry_key(index))),
                    LogWrite::SetVote(vote) => {
                        batch.insert(&self.keyspace, VOTE_KEY, encode(&vote))
                    }
                    LogWrite::SetPurged(log_id) => {
                        batch.insert(&self.keyspace, PURGED_KEY, encode(&log_id))
                    }
                }
            }
            batch.commit().map_err(convert_error)?;
        }
        sync_database(&self.database)
    }

    pub(super) fn flush_memtables(&self) -> io::Result<()> {
        flush_memtables(&self.database, &[&self.keyspace])
    }

    fn scan(&self, range: Range<u64>) -> fjall::Iter {
        self.keyspace
            .range(create_entry_key(range.start)..create_entry_key(range.end))
    }

    fn read_value<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.keyspace
            .get(key)
            .map_err(convert_error)?
            .map(|value| decode(&value))
            .transpose()
    }
}

fn create_entry_key(index: u64) -> [u8; 9] {
    let mut key = [b'e'; 9];
    key[1..].copy_from_slice(&index.to_be_bytes());
    key
}
