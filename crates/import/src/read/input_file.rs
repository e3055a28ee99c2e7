//! An input that is read several times, and must have the same content each time.
//!
//! The metadata shows most changes early, but not a write through `mmap` or one that NFS's attribute
//! cache hides. So each block is also compared with its hash from the first pass, before it is used.

use std::{
    fs::{File, Metadata},
    io::{self, Cursor, Read},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;

use crate::ImportError;

const CHANGE_CAUSE: &str = "the file has changed since it was checked; wait until its writer has finished, or have it write a new file and rename that";
const BLOCK_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, PartialEq)]
struct FileVersion {
    inode: (u64, u64),
    length: u64,
    modified_at: (i64, i64),
}

impl FileVersion {
    fn from_metadata(metadata: &Metadata) -> Self {
        Self {
            inode: (metadata.dev(), metadata.ino()),
            length: metadata.len(),
            modified_at: (metadata.mtime(), metadata.mtime_nsec()),
        }
    }
}

#[derive(Clone)]
pub(crate) struct InputFile {
    pub path: PathBuf,
    version: FileVersion,
    /// The hash of each block as it was first read.
    block_hashes: Arc<Mutex<Vec<blake3::Hash>>>,
}

impl InputFile {
    pub fn new(path: &Path) -> Result<Self, ImportError> {
        let metadata = path.metadata().map_err(ImportError::for_file(path))?;
        if !metadata.is_file() {
            return Err(ImportError::NotRegularFile(path.to_owned()));
        }
        Ok(Self {
            path: path.to_owned(),
            version: FileVersion::from_metadata(&metadata),
            block_hashes: Arc::default(),
        })
    }

    pub fn get_length(&self) -> u64 {
        self.version.length
    }

    /// Adds the content to `hasher`. Fails if it is not the one that the earlier passes have read.
    pub fn hash_content(&self, hasher: &mut blake3::Hasher) -> Result<(), ImportError> {
        let reader = self.open_reader(Arc::default())?;
        (hasher.update_reader(reader).map(drop)).map_err(ImportError::Read)
    }

    /// Returns a reader that adds its progress to `bytes_read`, and fails once the file has changed.
    pub fn open_reader(&self, bytes_read: Arc<AtomicU64>) -> Result<InputReader, ImportError> {
        Ok(InputReader {
            file: File::open(&self.path).map_err(ImportError::for_file(&self.path))?,
            input: self.clone(),
            block: Cursor::default(),
            block_count: 0,
            bytes_read,
        })
    }
}

pub(crate) struct InputReader {
    file: File,
    input: InputFile,
    block: Cursor<Vec<u8>>,
    /// The number of blocks that were read.
    block_count: usize,
    bytes_read: Arc<AtomicU64>,
}

impl InputReader {
    /// The last block is empty.
    fn read_block(&mut self) -> io::Result<()> {
        let mut bytes = std::mem::take(&mut self.block).into_inner();
        bytes.clear();
        (&self.file).take(BLOCK_BYTES).read_to_end(&mut bytes)?;
        let (hash, mut hashes) = (blake3::hash(&bytes), self.input.block_hashes.lock());
        if hashes.len() == self.block_count {
            hashes.push(hash);
        }
        if hashes[self.block_count] != hash
            || FileVersion::from_metadata(&self.file.metadata()?) != self.input.version
        {
            return Err(io::Error::other(CHANGE_CAUSE));
        }
        self.block_count += usize::from(!bytes.is_empty());
        self.block = Cursor::new(bytes);
        Ok(())
    }
}

impl Read for InputReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.block.position() == self.block.get_ref().len() as u64 {
            self.read_block()?;
        }
        let length = self.block.read(buffer)?;
        self.bytes_read.fetch_add(length as u64, Ordering::Relaxed);
        Ok(length)
    }
}
