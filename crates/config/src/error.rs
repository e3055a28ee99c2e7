//! Errors of configuration and file handling.

use std::{
    io,
    path::{Path, PathBuf},
};

use nilhaven_manifest::ManifestError;

/// Why a configuration, key file or manifest directory is unusable.
///
/// Each message includes its cause, and none includes file contents.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// A file system operation failed.
    #[error("cannot {operation} {path}: {cause}")]
    Io {
        /// The verb of the operation.
        operation: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// A file's contents are not in the expected format.
    #[error("{path}: {reason}")]
    MalformedFile {
        /// The file.
        path: PathBuf,
        /// The position and the kind of the defect.
        reason: String,
    },
    /// A setting has an unacceptable value.
    #[error("invalid setting {key}: {reason}")]
    InvalidSetting {
        /// The TOML key.
        key: &'static str,
        /// The constraint that its value violates.
        reason: String,
    },
    /// A manifest cannot be parsed or verified.
    #[error("{path}: {cause}")]
    Manifest {
        /// The file that holds or would hold the manifest.
        path: PathBuf,
        /// Why it was refused.
        cause: ManifestError,
    },
    /// The directory has no genesis manifest.
    #[error("{0} contains no manifest")]
    NoManifest(PathBuf),
    /// A different manifest is installed under the same version.
    #[error("a different manifest of version {0} is already installed")]
    ConflictingManifest(u32),
}

impl ConfigError {
    /// Returns a function that wraps an I/O error of `operation` on `path`.
    pub fn wrap_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        let path = path.to_owned();
        move |cause| Self::Io {
            operation,
            path,
            cause,
        }
    }

    /// Reports that the contents of `path` are defective.
    pub fn describe_malformed(path: &Path, reason: impl ToString) -> Self {
        Self::MalformedFile {
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }

    /// Reports that the value of the setting `key` is unacceptable.
    pub fn describe_setting(key: &'static str, reason: impl ToString) -> Self {
        Self::InvalidSetting {
            key,
            reason: reason.to_string(),
        }
    }
}
