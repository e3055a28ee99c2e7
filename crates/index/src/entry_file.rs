//! Files of concatenated 20-byte entries. Their lengths and checksums are in the catalog.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use crc32fast::Hasher;

use crate::IndexError;
use crate::catalog::FileInfo;
use crate::entry::{ENTRY_BYTES, Entry, SHARD_COUNT};

const BUFFER_BYTES: usize = 8192 * ENTRY_BYTES;
/// Bounds the dirty pages of one file, which would delay other files' syncs on the same disk.
const SYNC_INTERVAL_BYTES: usize = 16 << 20;

/// Reads the committed prefix of a file and verifies its checksum.
pub(crate) struct FileReader {
    file: File,
    path: PathBuf,
    remaining_bytes: u64,
    expected_checksum: u32,
    hasher: Hasher,
}

impl FileReader {
    pub fn open(directory: &Path, info: &FileInfo) -> Result<Self, IndexError> {
        let path = verify_length(directory, info)?;
        Ok(Self {
            file: File::open(&path).map_err(IndexError::with_path(&path))?,
            path,
            remaining_bytes: info.get_byte_count(),
            expected_checksum: info.checksum,
            hasher: Hasher::new(),
        })
    }

    pub fn is_finished(&self) -> bool {
        self.remaining_bytes == 0
    }

    /// Appends up to `max_bytes` to `output`. The call that reaches the end verifies the checksum.
    pub fn read_bytes(&mut self, max_bytes: usize, output: &mut Vec<u8>) -> Result<(), IndexError> {
        let start = output.len();
        let length = self.remaining_bytes.min(max_bytes as u64);
        output.resize(start + length as usize, 0);
        self.file
            .read_exact(&mut output[start..])
            .map_err(IndexError::with_path(&self.path))?;
        self.hasher.update(&output[start..]);
        self.remaining_bytes -= length;
        if self.is_finished() && self.hasher.clone().finalize() != self.expected_checksum {
            return Err(IndexError::Corrupt {
                path: self.path.clone(),
                cause: "checksum mismatch",
            });
        }
        Ok(())
    }
}

/// Returns the file's path if the file holds at least `info.entry_count` entries.
fn verify_length(directory: &Path, info: &FileInfo) -> Result<PathBuf, IndexError> {
    let path = info.get_path(directory);
    match fs::metadata(&path) {
        Ok(metadata) if metadata.len() >= info.get_byte_count() => Ok(path),
        Ok(_) => Err(IndexError::Corrupt {
            path,
            cause: "the file is truncated",
        }),
        Err(error) if error.kind() == ErrorKind::NotFound => Err(IndexError::Corrupt {
            path,
            cause: "the file is missing",
        }),
        Err(source) => Err(IndexError::Io { path, source }),
    }
}

/// Passes the entries of a file to `visit` in blocks. They are valid only if the result is `Ok`.
pub(crate) fn read_entries(
    directory: &Path,
    info: &FileInfo,
    mut visit: impl FnMut(&[Entry]) -> Result<(), IndexError>,
) -> Result<(), IndexError> {
    if info.entry_count == 0 {
        return Ok(());
    }
    let mut reader = FileReader::open(directory, info)?;
    let (mut bytes, mut entries) = (Vec::new(), Vec::new());
    while !reader.is_finished() {
        bytes.clear();
        entries.clear();
        reader.read_bytes(BUFFER_BYTES, &mut bytes)?;
        entries.extend(bytes.as_chunks().0.iter().map(Entry::decode));
        visit(&entries)?;
    }
    Ok(())
}

/// Reads change logs and returns each shard's changes, oldest first.
pub(crate) fn read_changes(
    directory: &Path,
    logs: &[FileInfo],
) -> Result<Vec<Vec<Entry>>, IndexError> {
    let mut changes = vec![Vec::new(); SHARD_COUNT];
    for log in logs {
        read_entries(directory, log, |entries| {
            entries
                .iter()
                .for_each(|entry| changes[entry.key.get_shard()].push(*entry));
            Ok(())
        })?;
    }
    Ok(changes)
}

/// Appends to the committed prefix of a file, overwriting any uncommitted tail.
pub(crate) struct FileWriter {
    file: File,
    path: PathBuf,
    id: u64,
    byte_count: u64,
    unsynced_bytes: usize,
    hasher: Hasher,
    buffer: Vec<u8>,
}

impl FileWriter {
    pub fn open(directory: &Path, info: &FileInfo) -> Result<Self, IndexError> {
        let path = info.get_path(directory);
        let mut file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(&path)
            .map_err(IndexError::with_path(&path))?;
        file.seek(SeekFrom::Start(info.get_byte_count()))
            .map_err(IndexError::with_path(&path))?;
        Ok(Self {
            file,
            path,
            id: info.id,
            byte_count: info.get_byte_count(),
            unsynced_bytes: 0,
            hasher: Hasher::new_with_initial(info.checksum),
            buffer: Vec::new(),
        })
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Appends one entry.
    pub fn write_entry(&mut self, entry: &Entry) -> Result<(), IndexError> {
        self.write_bytes(&entry.encode())
    }

    /// Appends encoded entries, which may be split at any offset.
    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<(), IndexError> {
        self.buffer.extend_from_slice(bytes);
        self.byte_count += bytes.len() as u64;
        if self.buffer.len() >= BUFFER_BYTES {
            self.flush_buffer(SYNC_INTERVAL_BYTES)?;
        }
        Ok(())
    }

    /// Syncs the file and describes its new contents.
    pub fn finish(mut self) -> Result<FileInfo, IndexError> {
        self.flush_buffer(0)?;
        Ok(FileInfo {
            id: self.id,
            entry_count: self.byte_count / ENTRY_BYTES as u64,
            checksum: self.hasher.finalize(),
        })
    }

    fn flush_buffer(&mut self, sync_threshold_bytes: usize) -> Result<(), IndexError> {
        self.file
            .write_all(&self.buffer)
            .map_err(IndexError::with_path(&self.path))?;
        self.hasher.update(&self.buffer);
        self.unsynced_bytes += self.buffer.len();
        self.buffer.clear();
        if self.unsynced_bytes >= sync_threshold_bytes {
            self.file
                .sync_data()
                .map_err(IndexError::with_path(&self.path))?;
            self.unsynced_bytes = 0;
        }
        Ok(())
    }
}

/// Appends `entries` to the file that `info` describes, and syncs it.
pub(crate) fn append_entries(
    directory: &Path,
    info: &FileInfo,
    entries: &[Entry],
) -> Result<FileInfo, IndexError> {
    if entries.is_empty() {
        return Ok(*info);
    }
    let mut writer = FileWriter::open(directory, info)?;
    entries
        .iter()
        .try_for_each(|entry| writer.write_entry(entry))?;
    writer.finish()
}
