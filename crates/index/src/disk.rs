//! The checkpoint directory: appending changes, and compacting them into the shard files.
//!
//! Nothing here reads the in-memory tables, so disk work never delays a lookup or an update.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use crate::IndexError;
use crate::catalog::{Catalog, ENTRY_FILE_EXTENSION, FileInfo};
use crate::entry::Entry;
use crate::entry_file::{FileWriter, append_entries, read_changes, read_entries};

/// Compaction starts when the logs hold this fraction of the shard files' entries...
const COMPACTION_DIVISOR: u64 = 16;
/// ...and at least this many entries (2 MB).
const MIN_COMPACTION_ENTRIES: u64 = 100_000;

/// Allocates the IDs of new entry files.
pub(crate) struct FileAllocator(AtomicU64);

impl FileAllocator {
    pub fn allocate_file(&self) -> FileInfo {
        FileInfo::new(self.0.fetch_add(1, Ordering::Relaxed))
    }
}

/// A merge of the oldest change logs into the shard files, one shard per step. The logs remain in
/// the catalog until the end; replaying them over a shard that contains them changes nothing.
struct Compaction {
    log_count: usize,
    /// The changes of the shards that remain, which are `0..changes.len()`.
    changes: Vec<Vec<Entry>>,
}

pub(crate) struct Disk {
    pub directory: PathBuf,
    pub catalog: Catalog,
    pub allocator: FileAllocator,
    /// Changes of checkpoints that failed. The next checkpoint includes them.
    unwritten: Vec<Entry>,
    compaction: Option<Compaction>,
}

impl Disk {
    /// Opens or creates `directory`, and deletes the files that a crash left uncommitted.
    pub fn open(directory: &Path) -> Result<Self, IndexError> {
        fs::create_dir_all(directory).map_err(IndexError::with_path(directory))?;
        let mut paths = list_entry_files(directory).map_err(IndexError::with_path(directory))?;
        let catalog = match Catalog::read(directory)? {
            Some(catalog) => catalog,
            None if paths.is_empty() => {
                Catalog::default().write(directory)?;
                Catalog::default()
            }
            None => {
                return Err(IndexError::Corrupt {
                    path: directory.to_owned(),
                    cause: "the catalog is missing",
                });
            }
        };
        paths.retain(|path| {
            catalog
                .list_files()
                .all(|file| file.get_path(directory) != *path)
        });
        for path in paths {
            fs::remove_file(&path).map_err(IndexError::with_path(&path))?;
        }
        let last_id = catalog
            .shards
            .iter()
            .chain(&catalog.logs)
            .map(|file| file.id)
            .max();
        let mut disk = Self {
            directory: directory.to_owned(),
            catalog,
            allocator: FileAllocator(AtomicU64::new(last_id.unwrap_or(0) + 1)),
            unwritten: Vec::new(),
            compaction: None,
        };
        if disk.catalog.may_have_save_times {
            disk.migrate_files()?;
        }
        Ok(disk)
    }

    /// Durably appends `changes` and records `marker`.
    pub fn write_checkpoint(
        &mut self,
        changes: Vec<Entry>,
        marker: Vec<u8>,
    ) -> Result<(), IndexError> {
        self.unwritten.extend(changes);
        let mut catalog = self.catalog.clone();
        catalog.marker = Some(marker);
        let sealed_log_count = self
            .compaction
            .as_ref()
            .map_or(0, |compaction| compaction.log_count);
        if catalog.logs.len() == sealed_log_count {
            catalog.logs.push(self.allocator.allocate_file());
        }
        let log = catalog
            .logs
            .last_mut()
            .expect("an unsealed log was added above");
        *log = append_entries(&self.directory, log, &self.unwritten)?;
        self.commit_catalog(catalog)?;
        self.unwritten = Vec::new();
        Ok(())
    }

    pub fn is_compaction_due(&self) -> bool {
        let count_entries =
            |files: &[FileInfo]| files.iter().map(|file| file.entry_count).sum::<u64>();
        let threshold = count_entries(&self.catalog.shards) / COMPACTION_DIVISOR;
        self.compaction.is_some()
            || count_entries(&self.catalog.logs) >= threshold.max(MIN_COMPACTION_ENTRIES)
    }

    /// Rewrites one shard file. An error abandons the compaction and leaves the checkpoint valid.
    pub fn advance_compaction(&mut self) -> Result<(), IndexError> {
        let mut compaction = match self.compaction.take() {
            Some(compaction) => compaction,
            None => Compaction {
                log_count: self.catalog.logs.len(),
                changes: read_changes(&self.directory, &self.catalog.logs)?,
            },
        };
        let mut catalog = self.catalog.clone();
        let Some(changes) = compaction.changes.pop() else {
            catalog.logs.drain(..compaction.log_count);
            return self.commit_catalog(catalog);
        };
        if !changes.is_empty() {
            let shard = &mut catalog.shards[compaction.changes.len()];
            let output = self.allocator.allocate_file();
            *shard = merge_changes(&self.directory, shard, changes, &output)
                .inspect_err(|_| delete_file(&self.directory, &output))?;
            self.commit_catalog(catalog)?;
        }
        self.compaction = Some(compaction);
        Ok(())
    }

    /// Writes `catalog`, then deletes the files that only its predecessor lists.
    pub fn commit_catalog(&mut self, catalog: Catalog) -> Result<(), IndexError> {
        catalog.write(&self.directory)?;
        let previous = std::mem::replace(&mut self.catalog, catalog);
        for file in previous.list_files() {
            if self
                .catalog
                .list_files()
                .all(|current| current.id != file.id)
            {
                delete_file(&self.directory, file);
            }
        }
        Ok(())
    }
}

/// Deletes a file that no catalog lists. On failure it remains until the next [`Disk::open`].
pub(crate) fn delete_file(directory: &Path, file: &FileInfo) {
    let path = file.get_path(directory);
    if let Err(error) = fs::remove_file(&path) {
        tracing::warn!(path = %path.display(), %error, "cannot delete an obsolete index file");
    }
}

fn list_entry_files(directory: &Path) -> std::io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(directory)?
        .map(|entry| Ok(entry?.path()))
        .collect::<std::io::Result<Vec<_>>>()?;
    paths.retain(|path| {
        path.extension()
            .is_some_and(|extension| extension == ENTRY_FILE_EXTENSION)
    });
    Ok(paths)
}

/// Writes the sorted file `shard` to `output`, with `changes` (oldest first) applied.
fn merge_changes(
    directory: &Path,
    shard: &FileInfo,
    mut changes: Vec<Entry>,
    output: &FileInfo,
) -> Result<FileInfo, IndexError> {
    // The sort is stable, so after the reversal the deduplication keeps each key's newest change.
    changes.reverse();
    changes.sort_by_key(|entry| entry.key);
    changes.dedup_by_key(|entry| entry.key);
    let mut changes = changes.iter().peekable();

    let mut writer = FileWriter::open(directory, output)?;
    let mut write_unless_deleted = |entry: &Entry| match entry.get_features() {
        Some(_) => writer.write_entry(entry),
        None => Ok(()),
    };
    read_entries(directory, shard, |entries| {
        entries.iter().try_for_each(|entry| {
            while let Some(change) = changes.next_if(|change| change.key < entry.key) {
                write_unless_deleted(change)?;
            }
            write_unless_deleted(
                changes
                    .next_if(|change| change.key == entry.key)
                    .unwrap_or(entry),
            )
        })
    })?;
    changes.try_for_each(write_unless_deleted)?;
    writer.finish()
}
