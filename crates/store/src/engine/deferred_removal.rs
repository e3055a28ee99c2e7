//! Deletes a superseded state's directory once its last reader is done. It may hold erased reports.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use parking_lot::Mutex;

/// The directories whose deletion has failed. No compaction is complete while one remains.
#[derive(Default)]
pub(crate) struct FailedRemovals(Mutex<Vec<PathBuf>>);

impl FailedRemovals {
    /// It blocks.
    pub(crate) fn retry_removals(&self) -> io::Result<()> {
        let mut paths = self.0.lock();
        while let Some(path) = paths.last() {
            match fs::remove_dir_all(path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => paths.pop(),
            };
        }
        Ok(())
    }

    /// Must precede the creation of `path`, which may have the name of one that has since been moved or deleted.
    pub(crate) fn forget_path(&self, path: &Path) {
        self.0.lock().retain(|failed| failed != path);
    }
}

/// Deletes a directory when dropped, once a path has been set.
#[derive(Default)]
pub(crate) struct DeferredRemoval(OnceLock<(PathBuf, Arc<FailedRemovals>)>);

impl DeferredRemoval {
    pub(crate) fn set_path(&self, path: &Path, failures: &Arc<FailedRemovals>) {
        self.0.get_or_init(|| (path.to_owned(), failures.clone()));
    }
}

impl Drop for DeferredRemoval {
    fn drop(&mut self) {
        if let Some((path, failures)) = self.0.take()
            && let Err(error) = fs::remove_dir_all(&path)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot delete a superseded state directory; the next compaction or start will");
            failures.0.lock().push(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_removal_is_repeated_until_it_succeeds() {
        let directory = tempfile::TempDir::new().unwrap();
        let (path, failures) = (directory.path().join("state-0"), Arc::default());
        // A file makes the deletion fail.
        fs::write(&path, "").unwrap();
        DeferredRemoval::default().set_path(&path, &failures);
        assert!(failures.retry_removals().is_err());
        fs::remove_file(&path).unwrap();
        fs::create_dir(&path).unwrap();
        failures.retry_removals().unwrap();
        assert!(!path.exists());
    }
}
