//! File operations whose errors name the path.

use std::io;
use std::path::Path;

use nilhaven_config::files::{Access, replace_file};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ClusterError;

pub(crate) fn create_directory(path: &Path) -> Result<(), ClusterError> {
    std::fs::create_dir_all(path).map_err(ClusterError::for_file(path))
}

/// Replaces `path` atomically with a file that only its owner can read.
pub(crate) fn write_file(path: &Path, contents: &str) -> Result<(), ClusterError> {
    Ok(replace_file(path, contents.as_bytes(), Access::Private)?)
}

pub(crate) fn read_file(path: &Path) -> Result<String, ClusterError> {
    std::fs::read_to_string(path).map_err(ClusterError::for_file(path))
}

pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<(), ClusterError> {
    let text = serde_json::to_string_pretty(value).map_err(ClusterError::for_format(path))?;
    write_file(path, &(text + "\n"))
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, ClusterError> {
    serde_json::from_str(&read_file(path)?).map_err(ClusterError::for_format(path))
}

/// Removes a file or a directory tree, if it exists.
pub(crate) fn remove_path(path: &Path) -> Result<(), ClusterError> {
    let result = if path.is_dir() {
        std::fs::remove_dir_all(path)
    } else {
        std::fs::remove_file(path)
    };
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(ClusterError::for_file(path)),
    }
}
