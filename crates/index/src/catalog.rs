//! The catalog: the one file that defines a checkpoint. Replacing it is the commit point.
//!
//! Layout: magic (8 bytes), version (`u32` LE), postcard body, CRC-32 of all of that (`u32` LE).

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::IndexError;
use crate::entry::{ENTRY_BYTES, SHARD_COUNT};

/// Version of the checkpoint directory and of the snapshot stream.
pub const FORMAT_VERSION: u32 = 3;
/// See [`crate::migration`].
const MIN_FORMAT_VERSION: u32 = 1;

const MAGIC: &[u8; 8] = b"NHINDEX\0";
const CATALOG_FILE_NAME: &str = "catalog";
pub(crate) const ENTRY_FILE_EXTENSION: &str = "entries";

/// Describes the committed prefix of one entry file. With `entry_count` 0 no file need exist.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct FileInfo {
    pub id: u64,
    pub entry_count: u64,
    pub checksum: u32,
}

impl FileInfo {
    pub fn new(id: u64) -> Self {
        Self {
            id,
            ..Self::default()
        }
    }

    pub fn get_path(&self, directory: &Path) -> PathBuf {
        directory.join(format!("{:010}.{ENTRY_FILE_EXTENSION}", self.id))
    }

    pub fn get_byte_count(&self) -> u64 {
        self.entry_count.saturating_mul(ENTRY_BYTES as u64)
    }
}

/// The state at `marker` is the shard files with the change logs replayed over them in order.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Catalog {
    pub marker: Option<Vec<u8>>,
    /// One immutable file per shard, sorted by key.
    pub shards: Vec<FileInfo>,
    /// Append-only change logs, oldest first.
    pub logs: Vec<FileInfo>,
    /// Whether the files have version 1 or 2.
    #[serde(skip)]
    pub may_have_save_times: bool,
}

impl Default for Catalog {
    fn default() -> Self {
        Self {
            marker: None,
            shards: vec![FileInfo::default(); SHARD_COUNT],
            logs: Vec::new(),
            may_have_save_times: false,
        }
    }
}

impl Catalog {
    /// Reads the catalog of `directory`, if it has one.
    pub fn read(directory: &Path) -> Result<Option<Self>, IndexError> {
        let path = directory.join(CATALOG_FILE_NAME);
        match fs::read(&path) {
            Ok(bytes) => Self::decode(&bytes, |cause| IndexError::Corrupt {
                path: path.clone(),
                cause,
            })
            .map(Some),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(source) => Err(IndexError::Io { path, source }),
        }
    }

    /// Replaces the catalog of `directory` atomically and durably. The contents of the files that
    /// it lists must be synced already.
    pub fn write(&self, directory: &Path) -> Result<(), IndexError> {
        let path = directory.join(CATALOG_FILE_NAME);
        let temporary_path = path.with_extension("new");
        let replace_file = || {
            let directory = File::open(directory)?;
            let mut file = File::create(&temporary_path)?;
            file.write_all(&self.encode())?;
            file.sync_all()?;
            // The directory entries of new files must be durable before the catalog lists them.
            directory.sync_all()?;
            fs::rename(&temporary_path, &path)?;
            directory.sync_all()
        };
        replace_file().map_err(IndexError::with_path(&path))
    }

    pub fn encode(&self) -> Vec<u8> {
        let body = postcard::to_vec(self).expect("every catalog is serializable");
        let version = if self.may_have_save_times {
            2
        } else {
            FORMAT_VERSION
        };
        let mut bytes = [MAGIC.as_slice(), &version.to_le_bytes(), &body].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(
        bytes: &[u8],
        create_error: impl Fn(&'static str) -> IndexError,
    ) -> Result<Self, IndexError> {
        let (content, _) = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| crc32fast::hash(content).to_le_bytes() == **checksum)
            .ok_or_else(|| create_error("catalog checksum mismatch"))?;
        let (version, body) = content
            .strip_prefix(MAGIC)
            .and_then(<[u8]>::split_first_chunk)
            .ok_or_else(|| create_error("invalid catalog magic number"))?;
        let version = u32::from_le_bytes(*version);
        if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) {
            return Err(IndexError::UnsupportedVersion { version });
        }
        postcard::from_bytes_exact::<Self>(body)
            .ok()
            .filter(|catalog| catalog.shards.len() == SHARD_COUNT)
            .map(|catalog| Self {
                may_have_save_times: version < 3,
                ..catalog
            })
            .ok_or_else(|| create_error("malformed catalog"))
    }

    /// Returns the files that hold entries: shards, then logs.
    pub fn list_files(&self) -> impl Iterator<Item = &FileInfo> {
        self.shards
            .iter()
            .chain(&self.logs)
            .filter(|file| file.entry_count > 0)
    }
}
