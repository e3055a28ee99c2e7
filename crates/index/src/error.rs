//! Errors of the index's disk operations. Lookups and updates cannot fail.

use std::io;
use std::path::{Path, PathBuf};

/// Failure to read or write a checkpoint or snapshot.
#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    /// The operating system refused an operation.
    #[error("I/O error on index file {path}: {source}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
    },
    /// A file is missing, truncated or altered. Restore the index from another replica.
    #[error("index file {path} is corrupt: {cause}")]
    Corrupt {
        /// The corrupt file.
        path: PathBuf,
        /// The check that failed.
        cause: &'static str,
    },
    /// The data was written by an incompatible release.
    #[error("index format version {version} is not supported by this release")]
    UnsupportedVersion {
        /// The version in the catalog.
        version: u32,
    },
    /// A snapshot stream is truncated, too long or altered.
    #[error("invalid index snapshot: {cause}")]
    InvalidSnapshot {
        /// The check that failed.
        cause: &'static str,
    },
    /// The checkpoint thread has exited.
    #[error("the index checkpoint thread has exited")]
    Closed,
}

impl IndexError {
    /// Returns a `map_err` argument that attaches `path` to an I/O error.
    pub(crate) fn with_path(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io {
            path: path.to_owned(),
            source,
        }
    }
}
