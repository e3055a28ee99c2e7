//! Transfer of a checkpoint between replicas, as a byte stream.
//!
//! Stream layout: catalog length (`u32` LE), catalog, then each listed file in catalog order.

use std::collections::VecDeque;
use std::path::Path;

use crate::IndexError;
use crate::catalog::{Catalog, FileInfo};
use crate::disk::{Disk, delete_file};
use crate::entry_file::{FileReader, FileWriter};

const LENGTH_BYTES: usize = 4;
const MAX_CATALOG_BYTES: usize = 1 << 20;

/// A source of snapshot chunks. It holds its files open, so later checkpoints do not affect it.
pub struct Snapshot {
    header: VecDeque<u8>,
    files: VecDeque<FileReader>,
    byte_count: u64,
}

impl Snapshot {
    pub(crate) fn open(disk: &Disk) -> Result<Self, IndexError> {
        let catalog = disk.catalog.encode();
        let header = [&(catalog.len() as u32).to_le_bytes(), catalog.as_slice()].concat();
        let file_bytes: u64 = disk
            .catalog
            .list_files()
            .map(FileInfo::get_byte_count)
            .sum();
        Ok(Self {
            byte_count: header.len() as u64 + file_bytes,
            header: header.into(),
            files: disk
                .catalog
                .list_files()
                .map(|file| FileReader::open(&disk.directory, file))
                .collect::<Result<_, _>>()?,
        })
    }

    /// Returns the total length of the stream.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Reads the next `max_bytes` from disk, or fewer at the end; `None` after the end.
    pub fn read_chunk(&mut self, max_bytes: usize) -> Result<Option<Vec<u8>>, IndexError> {
        if self.header.is_empty() && self.files.is_empty() {
            return Ok(None);
        }
        let mut chunk: Vec<u8> = self
            .header
            .drain(..max_bytes.min(self.header.len()))
            .collect();
        while chunk.len() < max_bytes
            && let Some(file) = self.files.front_mut()
        {
            file.read_bytes(max_bytes - chunk.len(), &mut chunk)?;
            if file.is_finished() {
                self.files.pop_front();
            }
        }
        Ok(Some(chunk))
    }
}

/// A sink of snapshot chunks. It writes beside the directory's current checkpoint, and deletes its
/// files when dropped unfinished. Drop it after an error.
pub struct SnapshotReceiver {
    disk: Disk,
    header: Vec<u8>,
    /// The received catalog, with local file IDs.
    catalog: Option<Catalog>,
    incomplete_files: VecDeque<FileInfo>,
    created_files: Vec<FileInfo>,
    writer: Option<FileWriter>,
}

impl SnapshotReceiver {
    /// Starts receiving into `directory`, which must not be open. It is created if it is missing.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self, IndexError> {
        Ok(Self {
            disk: Disk::open(directory.as_ref())?,
            header: Vec::new(),
            catalog: None,
            incomplete_files: VecDeque::new(),
            created_files: Vec::new(),
            writer: None,
        })
    }

    /// Writes the next bytes of the stream to disk. Chunk boundaries are arbitrary.
    pub fn write_chunk(&mut self, chunk: &[u8]) -> Result<(), IndexError> {
        if self.catalog.is_some() {
            return self.write_files(chunk);
        }
        self.header.extend_from_slice(chunk);
        let Some((length, rest)) = self.header.split_first_chunk::<LENGTH_BYTES>() else {
            return Ok(());
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_CATALOG_BYTES {
            return Err(create_error("the catalog exceeds 1 MiB"));
        }
        let Some(encoded_catalog) = rest.get(..length) else {
            return Ok(());
        };
        let mut catalog = Catalog::decode(encoded_catalog, create_error)?;
        for file in catalog.shards.iter_mut().chain(&mut catalog.logs) {
            file.id = self.disk.allocator.allocate_file().id;
        }
        self.incomplete_files = catalog.list_files().copied().collect();
        self.catalog = Some(catalog);
        let header = std::mem::take(&mut self.header);
        self.write_files(&header[LENGTH_BYTES + length..])
    }

    /// Durably replaces the directory's checkpoint by the received one, without loading it.
    pub fn finish(mut self) -> Result<(), IndexError> {
        let catalog = self
            .catalog
            .take()
            .filter(|_| self.incomplete_files.is_empty())
            .ok_or(create_error("the stream is truncated"))?;
        self.created_files.clear();
        self.disk.commit_catalog(catalog)
    }

    fn write_files(&mut self, mut bytes: &[u8]) -> Result<(), IndexError> {
        while !bytes.is_empty() {
            let expected = *self
                .incomplete_files
                .front()
                .ok_or(create_error("the stream has trailing bytes"))?;
            let mut writer = match self.writer.take() {
                Some(writer) => writer,
                None => {
                    self.created_files.push(expected);
                    FileWriter::open(&self.disk.directory, &FileInfo::new(expected.id))?
                }
            };
            let missing_bytes = expected.get_byte_count() - writer.get_byte_count();
            let (head, tail) = bytes.split_at(missing_bytes.min(bytes.len() as u64) as usize);
            writer.write_bytes(head)?;
            bytes = tail;
            if (head.len() as u64) < missing_bytes {
                self.writer = Some(writer);
            } else if writer.finish()?.checksum == expected.checksum {
                self.incomplete_files.pop_front();
            } else {
                return Err(create_error("file checksum mismatch"));
            }
        }
        Ok(())
    }
}

impl Drop for SnapshotReceiver {
    fn drop(&mut self) {
        self.created_files
            .iter()
            .for_each(|file| delete_file(&self.disk.directory, file));
    }
}

fn create_error(cause: &'static str) -> IndexError {
    IndexError::InvalidSnapshot { cause }
}
