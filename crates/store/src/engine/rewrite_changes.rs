//! The writes that a [rewrite](crate::engine::rewritable) must add to its copy of a database.
//!
//! While the copy is being ingested, their keys go to a temporary file. Afterwards each write goes to
//! both versions, so that the file stops growing and the rewrite ends at any write rate.

use std::fs::File;
use std::io;
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fjall::{AbstractTree, Slice};
use foldhash::HashSet;
use parking_lot::Mutex;

use super::database::sync_database;
use super::rewritable::{DatabaseVersion, RowWrite};

/// One write to the copy, which blocks the writers, ends at this many rows or [`CATCH_UP_BATCH_BYTES`].
pub(crate) const CATCH_UP_BATCH_ROWS: usize = 4096;
const CATCH_UP_BATCH_BYTES: usize = 4 << 20;
/// A sync of the copy blocks the mirrored writes, so it must have little to write.
const BATCHES_PER_SYNC: usize = 16;
/// `fjall` blocks writes from 4 unflushed memtables, and delays them from 20 unmerged runs. The spooled rows
/// wait below those limits, without the lock, and leave the rest to the mirrored writes.
const MAX_SEALED_MEMTABLES: usize = 1;
const MAX_UNMERGED_RUNS: usize = 16;
/// The mirrored writes alone may keep the copy above those limits.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(1);
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// It is locked during each write.
#[derive(Default)]
pub(crate) enum RewriteChanges {
    #[default]
    Untracked,
    /// Has the keyspace, the length and the bytes of each key.
    Spooled(BufWriter<File>),
    Mirrored {
        copy: Arc<DatabaseVersion>,
        /// The keys that have been written since the running batch of [`copy_spooled_rows`] began.
        recent_keys: HashSet<(usize, Slice)>,
    },
    /// The copy lacks a write. That fails the rewrite, and no writer.
    Failed(io::Error),
}

impl RewriteChanges {
    pub(crate) fn create_spool(directory: &Path) -> io::Result<Self> {
        Ok(Self::Spooled(BufWriter::new(tempfile::tempfile_in(
            directory,
        )?)))
    }

    /// Writes `rows` to `current`, and tracks them.
    pub(crate) fn write_rows(
        &mut self,
        current: &DatabaseVersion,
        rows: Vec<RowWrite>,
    ) -> io::Result<()> {
        if matches!(self, Self::Untracked | Self::Failed(_)) {
            return current.write_rows(rows);
        }
        if let Err(error) = self.track_rows(&rows) {
            *self = Self::Failed(error);
        }
        (current.write_rows(rows)).inspect_err(|error| *self = Self::Failed(error.kind().into()))
    }

    fn track_rows(&mut self, rows: &[RowWrite]) -> io::Result<()> {
        match self {
            Self::Spooled(file) => rows.iter().try_for_each(|(keyspace, key, _)| {
                // The engine limits a key to `u16::MAX` bytes.
                let [low, high] = (key.len() as u16).to_le_bytes();
                file.write_all(&[*keyspace as u8, low, high])?;
                file.write_all(key)
            }),
            Self::Mirrored { copy, recent_keys } => {
                recent_keys.extend(rows.iter().map(|row| (row.0, row.1.clone())));
                copy.write_rows(rows.to_vec())
            }
            Self::Untracked | Self::Failed(_) => Ok(()),
        }
    }

    /// Ends the tracking, and fails if it has missed a write.
    pub(crate) fn finish_tracking(&mut self) -> io::Result<Self> {
        match std::mem::take(self) {
            Self::Failed(error) => Err(error),
            changes => Ok(changes),
        }
    }
}

fn read_spooled_key(spool: &mut BufReader<File>) -> io::Result<(usize, Slice)> {
    let mut header = [0; 3];
    spool.read_exact(&mut header)?;
    let mut key = vec![0; u16::from_le_bytes([header[1], header[2]]).into()];
    spool.read_exact(&mut key)?;
    Ok((header[0].into(), key.into()))
}

fn wait_for_engine_backlog(copy: &DatabaseVersion) {
    let deadline = Instant::now() + BACKLOG_TIMEOUT;
    while Instant::now() < deadline
        && copy.keyspaces.iter().any(|keyspace| {
            keyspace.raw.sealed_memtable_count() > MAX_SEALED_MEMTABLES
                || keyspace.raw.tree.l0_run_count() > MAX_UNMERGED_RUNS
        })
    {
        std::thread::sleep(BACKLOG_POLL_INTERVAL);
    }
}

/// Starts to mirror writes to `copy`, and brings it up to date with `source`. An error of
/// `check_progress`, which runs once for each batch, ends that.
pub(crate) fn copy_spooled_rows(
    changes: &Mutex<RewriteChanges>,
    source: &DatabaseVersion,
    copy: &Arc<DatabaseVersion>,
    check_progress: &dyn Fn() -> io::Result<()>,
) -> io::Result<()> {
    let mut guard = changes.lock();
    let RewriteChanges::Spooled(spool) = guard.finish_tracking()? else {
        unreachable!("a rewrite creates its spool first");
    };
    *guard = RewriteChanges::Mirrored {
        copy: copy.clone(),
        recent_keys: HashSet::default(),
    };
    drop(guard);
    let mut spool = BufReader::new(spool.into_inner()?);
    spool.rewind()?;
    let mut batch_count = 0;
    while !spool.fill_buf()?.is_empty() {
        batch_count += 1;
        if batch_count % BATCHES_PER_SYNC == 0 {
            sync_database(&copy.database)?;
        }
        wait_for_engine_backlog(copy);
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        while rows.len() < CATCH_UP_BATCH_ROWS
            && byte_count < CATCH_UP_BATCH_BYTES
            && !spool.fill_buf()?.is_empty()
        {
            let (keyspace, key) = read_spooled_key(&mut spool)?;
            let value = source.read_row(keyspace, &key)?;
            byte_count += value.as_ref().map_or(0, |value| value.len());
            rows.push((keyspace, key, value));
        }
        check_progress()?;
        rows.sort_unstable_by(|first, second| (first.0, &first.1).cmp(&(second.0, &second.1)));
        rows.dedup_by(|first, second| (first.0, &first.1) == (second.0, &second.1));
        let mut guard = changes.lock();
        let RewriteChanges::Mirrored { recent_keys, .. } = &mut *guard else {
            return guard.finish_tracking().map(drop);
        };
        // The copy has a later value of those rows than the one that was read.
        rows.retain(|row| !recent_keys.contains(&(row.0, row.1.clone())));
        recent_keys.clear();
        copy.write_rows(rows)?;
    }
    Ok(())
}
