//! Causes of the `io::Error`s that the store returns.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// The payload of every error from this crate; see [`io::Error::downcast`].
#[derive(Debug, thiserror::Error)]
pub enum DecisionError {
    /// The operating system refused an operation.
    #[error("I/O error on {path}: {source}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        source: io::Error,
    },
    /// A record that was valid when the store was opened, or was written since, is not valid now.
    #[error("decision segment {path} is corrupt")]
    Corrupt {
        /// The segment file.
        path: PathBuf,
    },
    /// A segment was written by an incompatible release.
    #[error(
        "decision segment {path} has format version {version}, which this release does not support"
    )]
    UnsupportedVersion {
        /// The segment file.
        path: PathBuf,
        /// The version in its header.
        version: u32,
    },
    /// Another store holds the directory's lock.
    #[error("decision directory {path} is in use by another process")]
    Locked {
        /// The directory.
        path: PathBuf,
    },
    /// The disk is slower than the rate of writes.
    #[error("unwritten decisions exceed max_queued_bytes = {max_queued_bytes}")]
    QueueFull {
        /// The configured limit.
        max_queued_bytes: usize,
    },
    /// Too many proposals have query IDs in the same second.
    #[error("time bucket {bucket} has reached its record limit")]
    BucketFull {
        /// The Unix second.
        bucket: u64,
    },
    /// The sync thread has reported a failure through its callback.
    #[error("an earlier write to the decision store failed")]
    Failed,
}

impl DecisionError {
    /// Returns a `map_err` argument that attaches `path` to an I/O error.
    pub(crate) fn with_path(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io {
            path: path.to_owned(),
            source,
        }
    }
}

impl From<DecisionError> for io::Error {
    fn from(error: DecisionError) -> Self {
        let kind = match &error {
            DecisionError::Io { source, .. } => source.kind(),
            DecisionError::Corrupt { .. } => ErrorKind::InvalidData,
            DecisionError::UnsupportedVersion { .. } => ErrorKind::Unsupported,
            DecisionError::Locked { .. } => ErrorKind::ResourceBusy,
            DecisionError::QueueFull { .. }
            | DecisionError::BucketFull { .. }
            | DecisionError::Failed => ErrorKind::Other,
        };
        Self::new(kind, error)
    }
}
