//! An input that is read several times, and must have the same content each time.

use std::{
    fs::{File, Metadata},
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use crate::ImportError;

const CHANGE_CAUSE: &str = "the file has changed since it was checked; wait until its writer has finished, or have it write a new file and rename that";

/// A write sets the modification time before it changes any byte.
#[derive(Clone, Copy, PartialEq)]
struct FileVersion {
    inode: (u64, u64),
    length: u64,
    modified_at: (i64, i64),
}

impl FileVersion {
    /// Returns `None` for a pipe or a device, which is read only once.
    fn from_metadata(metadata: &Metadata) -> Option<Self> {
        metadata.is_file().then(|| Self {
            inode: (metadata.dev(), metadata.ino()),
            length: metadata.len(),
            modified_at: (metadata.mtime(), metadata.mtime_nsec()),
        })
    }
}

#[derive(Clone)]
pub(crate) struct InputFile {
    pub path: PathBuf,
    version: Option<FileVersion>,
}

impl InputFile {
    pub fn new(path: &Path) -> Result<Self, ImportError> {
        let metadata = path.metadata().map_err(ImportError::for_file(path))?;
        Ok(Self {
            path: path.to_owned(),
            version: FileVersion::from_metadata(&metadata),
        })
    }

    /// Returns the length of a regular file.
    pub fn get_length(&self) -> Option<u64> {
        self.version.map(|version| version.length)
    }

    /// Fails if the path has had other content since [`Self::new`].
    pub fn check_unchanged(&self) -> Result<(), ImportError> {
        let metadata = (self.path.metadata()).map_err(ImportError::for_file(&self.path))?;
        check_version(self.version, &metadata).map_err(ImportError::Read)
    }

    /// Returns a reader that adds its progress to `bytes_read`, and fails once the file has changed.
    pub fn open_reader(&self, bytes_read: Arc<AtomicU64>) -> Result<InputReader, ImportError> {
        Ok(InputReader {
            file: File::open(&self.path).map_err(ImportError::for_file(&self.path))?,
            version: self.version,
            bytes_read,
        })
    }
}

fn check_version(expected: Option<FileVersion>, metadata: &Metadata) -> io::Result<()> {
    match FileVersion::from_metadata(metadata) == expected {
        true => Ok(()),
        false => Err(io::Error::other(CHANGE_CAUSE)),
    }
}

pub(crate) struct InputReader {
    file: File,
    version: Option<FileVersion>,
    bytes_read: Arc<AtomicU64>,
}

impl Read for InputReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read(buffer)?;
        check_version(self.version, &self.file.metadata()?)?;
        self.bytes_read.fetch_add(length as u64, Ordering::Relaxed);
        Ok(length)
    }
}
