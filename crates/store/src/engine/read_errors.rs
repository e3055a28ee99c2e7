//! Finds a file that the disk can no longer read, which no reopening repairs.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::io::Errno;

use super::directory::{DataDirectory, STATE_PREFIX};

impl DataDirectory {
    /// Reads the log and the state in full, and returns a file that gives `EIO`. It blocks.
    pub(crate) fn find_unreadable_file(&self) -> Option<PathBuf> {
        let read_file = |path: &Path| io::copy(&mut File::open(path)?, &mut io::sink()).map(drop);
        let entries = ["log", STATE_PREFIX]
            .into_iter()
            .flat_map(|prefix| self.list_entries(prefix));
        entries
            .flatten()
            .find_map(|(_, path)| find_io_error(path, &read_file))
    }
}

/// Other errors, such as wrong permissions, say nothing about the file's contents.
fn find_io_error(path: PathBuf, read_file: &impl Fn(&Path) -> io::Result<()>) -> Option<PathBuf> {
    if let Ok(entries) = fs::read_dir(&path) {
        return entries
            .flatten()
            .find_map(|entry| find_io_error(entry.path(), read_file));
    }
    let error = read_file(&path).err()?;
    (Errno::from_io_error(&error) == Some(Errno::IO)).then_some(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_io_error_makes_a_file_unreadable() {
        let directory = tempfile::tempdir().unwrap();
        let table_path = directory.path().join("records/tables/7");
        fs::create_dir_all(table_path.parent().unwrap()).unwrap();
        fs::write(directory.path().join("records/lock"), "").unwrap();
        fs::write(&table_path, "").unwrap();
        for (errno, expected) in [
            (Errno::IO, Some(&table_path)),
            (Errno::ACCESS, None),
            (Errno::MFILE, None),
        ] {
            let read_file = |path: &Path| match path == table_path {
                true => Err(errno.into()),
                false => Ok(()),
            };
            let found = find_io_error(directory.path().to_owned(), &read_file);
            assert_eq!(found.as_ref(), expected);
        }
    }
}
