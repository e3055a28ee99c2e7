//! Files that appear complete or not at all.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use nilhaven_config::unnamed_file::{create_unnamed_file, link_file};
use serde::Serialize;
use tempfile::{NamedTempFile, TempPath};

use crate::ImportError;

/// A file that replaces `path` on [`Self::commit`]. Only its owner can read it.
pub struct AtomicFile {
    path: PathBuf,
    writer: BufWriter<File>,
    /// `None` while the file has no name, so that a killed process leaves no plaintext behind.
    temporary_path: Option<TempPath>,
    /// The file that was at `path` when this one was created.
    replaced_identity: Option<FileIdentity>,
}

/// The inode and its time of modification, since an inode's number is reused.
type FileIdentity = (u64, i64, i64);

fn read_identity(path: &Path) -> Option<FileIdentity> {
    let metadata = path.metadata().ok()?;
    Some((metadata.ino(), metadata.mtime(), metadata.mtime_nsec()))
}

impl AtomicFile {
    /// Creates a temporary file beside `path`. Dropping it leaves `path` unchanged.
    pub fn create(path: &Path) -> Result<Self, ImportError> {
        // The rename would replace a device such as /dev/stdout instead of writing to it.
        if path
            .symlink_metadata()
            .is_ok_and(|metadata| !metadata.is_file())
        {
            return Err(ImportError::NotRegularFile(path.to_owned()));
        }
        let (file, temporary_path) = match create_unnamed_file(get_directory(path)) {
            Ok(file) => (file, None),
            // NFS, for example, has no unnamed files.
            Err(_) => {
                let file = create_sibling(path, |sibling| {
                    File::options()
                        .write(true)
                        .create_new(true)
                        .mode(0o600)
                        .open(sibling)
                });
                let (file, sibling) = file.map_err(ImportError::for_file(path))?.into_parts();
                (file, Some(sibling))
            }
        };
        Ok(Self {
            path: path.to_owned(),
            writer: BufWriter::new(file),
            temporary_path,
            replaced_identity: read_identity(path),
        })
    }

    /// Like [`Self::commit`], but fails if `path` has been created or replaced since [`Self::create`].
    pub(crate) fn commit_if_unchanged(mut self) -> Result<(), ImportError> {
        let mut lock_directory = || {
            self.writer.flush()?;
            self.writer.get_ref().sync_all()?;
            let directory = File::open(get_directory(&self.path))?;
            // NFS cannot lock a directory. Two commits can then overlap only between the check and the rename.
            let _ = directory.lock();
            Ok(directory)
        };
        let _lock = lock_directory().map_err(ImportError::for_file(&self.path))?;
        if read_identity(&self.path) != self.replaced_identity {
            return Err(ImportError::DestinationChanged(self.path));
        }
        self.commit()
    }

    /// Syncs the file and renames it to its path.
    pub fn commit(self) -> Result<(), ImportError> {
        let persist = || {
            let file = self.writer.into_inner()?;
            file.sync_all()?;
            // A link cannot replace a file.
            let temporary_path = match self.temporary_path {
                Some(temporary_path) => temporary_path,
                None => create_sibling(&self.path, |sibling| link_file(&file, sibling))?
                    .into_temp_path(),
            };
            temporary_path.persist(&self.path)?;
            File::open(get_directory(&self.path))?.sync_all()
        };
        persist().map_err(ImportError::for_file(&self.path))
    }
}

/// Calls `create` with an unused, visible name in the directory of `path`.
fn create_sibling<T>(
    path: &Path,
    create: impl FnMut(&Path) -> io::Result<T>,
) -> io::Result<NamedTempFile<T>> {
    (tempfile::Builder::new()
        .prefix("nilhaven-")
        .suffix(".partial"))
    .make_in(get_directory(path), create)
}

impl Write for AtomicFile {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.writer.write(buffer)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

fn get_directory(path: &Path) -> &Path {
    (path
        .parent()
        .filter(|parent| !parent.as_os_str().is_empty()))
    .unwrap_or(Path::new("."))
}

pub(crate) fn write_json_line(
    output: &mut impl Write,
    value: &impl Serialize,
) -> Result<(), ImportError> {
    serde_json::to_writer(&mut *output, value).map_err(|error| ImportError::Write(error.into()))?;
    output.write_all(b"\n").map_err(ImportError::Write)
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use super::*;

    #[test]
    fn an_unfinished_file_has_no_name() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("reports.backup");
        fs::write(&path, "old").unwrap();
        let mut file = AtomicFile::create(&path).unwrap();
        file.write_all(b"new").and_then(|()| file.flush()).unwrap();
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
        assert_eq!(fs::read(&path).unwrap(), b"old");

        file.commit().unwrap();
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}
