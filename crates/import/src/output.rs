//! Files that appear complete or not at all.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
};

use serde::Serialize;
use tempfile::NamedTempFile;

use crate::ImportError;

/// A file that replaces `path` on [`Self::commit`]. Only its owner can read it.
pub struct AtomicFile {
    path: PathBuf,
    writer: BufWriter<NamedTempFile>,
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
        let file =
            NamedTempFile::new_in(get_directory(path)).map_err(ImportError::for_file(path))?;
        Ok(Self {
            path: path.to_owned(),
            writer: BufWriter::new(file),
        })
    }

    /// Syncs the file and renames it to its path.
    pub fn commit(self) -> Result<(), ImportError> {
        let persist = || {
            let file = self.writer.into_inner()?;
            file.as_file().sync_all()?;
            file.persist(&self.path)?;
            File::open(get_directory(&self.path))?.sync_all()
        };
        persist().map_err(ImportError::for_file(&self.path))
    }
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
