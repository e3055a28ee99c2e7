//! The layout of a node's data directory.
//!
//! | entry | contents |
//! |---|---|
//! | `FORMAT`, `LOCK` | the format version; an advisory lock against a second process |
//! | `log/` or `log.N/` | the Raft log and vote, after `N` rewrites |
//! | `state-N/` | report records and the index; the highest `N` is current |
//! | `incoming-*/` | a directory under construction, renamed once it is complete and durable |
//! | `partial-state/` | a snapshot that is being received |
//! | `write-copies/` | acknowledged writes that the log does not have yet |
//! | `migrated/` | a converted `log/` and `state/`, until they have replaced the originals |
//! | `HISTORY` | the history that the directory was last verified to hold |
//! | `quarantine/`, `quarantine-N/` | the last and earlier contents that were corrupt or had diverged |
//! | `incoming-release-1/` | release 0.5.0's marker that every report has all forms of its devices |
//! | `standby/` | other members' tables, which are not the store's |
//! | `DAMAGED` | present from a quarantine until the node has caught up again |

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use nilhaven_crypto::storage::{MissingStorageKey, StorageKeys};
use tempfile::TempDir;

use super::attestation::Attestor;
use super::encryption::RowCipher;
use super::release_files::RELEASE_DIRECTORY;
use super::rewritable::{find_current_version, get_version_path, list_versions};

const FORMAT: &str = "nilhaven-store 6\n";
/// Later formats only add kinds of rows and of log entries, so these need no conversion.
const COMPATIBLE_FORMATS: [&str; 2] = ["nilhaven-store 4\n", "nilhaven-store 5\n"];
/// Formats 1 to 3, which a start converts.
const PLAINTEXT_FORMATS: [&str; 3] = [
    "nilhaven-store 1\n",
    "nilhaven-store 2\n",
    "nilhaven-store 3\n",
];
pub(crate) const STATE_PREFIX: &str = "state-";
pub(crate) const RECORDS_DIRECTORY: &str = "records";
const INCOMING_PREFIX: &str = "incoming-";
const PRIVATE_MODE: u32 = 0o700;

/// A data directory that this process has locked.
pub(crate) struct DataDirectory {
    pub(crate) path: PathBuf,
    pub attestor: Arc<Attestor>,
    pub keys: Arc<StorageKeys>,
    /// Held while `partial-state/` changes. A thread of an earlier run may still write it.
    pub(crate) partial_state_lock: tokio::sync::Mutex<()>,
    pub failed_removals: Arc<crate::engine::deferred_removal::FailedRemovals>,
    _lock: File,
}

impl DataDirectory {
    /// Creates the directory if needed, locks it, and checks its format version and that `keys`
    /// has its storage keys.
    pub(crate) fn open(path: &Path, keys: Arc<StorageKeys>) -> io::Result<Self> {
        Self::open_with_marker(path, keys, None)
    }

    /// Like [`Self::open`], with an attestation marker in `runtime_directory`.
    pub(crate) fn open_with_marker(
        path: &Path,
        keys: Arc<StorageKeys>,
        runtime_directory: Option<&Path>,
    ) -> io::Result<Self> {
        create_private_directory(path)?;
        let path = path.canonicalize()?;
        let lock = File::create(path.join("LOCK"))?;
        lock.try_lock().map_err(|error| {
            io::Error::other(format!("it is in use by another process: {error}"))
        })?;
        let directory = Self {
            attestor: Arc::new(Attestor::open(runtime_directory, &path)?),
            path,
            keys,
            partial_state_lock: Default::default(),
            failed_removals: Arc::default(),
            _lock: lock,
        };
        match fs::read(directory.path.join("FORMAT")) {
            Ok(format) if format == FORMAT.as_bytes() => directory.check_storage_keys()?,
            Ok(format) if COMPATIBLE_FORMATS.map(str::as_bytes).contains(&&*format) => {
                directory.check_storage_keys()?;
                directory.write_file("FORMAT", FORMAT)?;
            }
            Ok(format) if PLAINTEXT_FORMATS.map(str::as_bytes).contains(&&*format) => {}
            Ok(format) => {
                let format = String::from_utf8_lossy(&format);
                return Err(io::Error::other(format!(
                    "its FORMAT file holds {format:?}; expected {FORMAT:?}"
                )));
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                directory.write_file("FORMAT", FORMAT)?;
                directory
                    .path
                    .ancestors()
                    .skip(1)
                    .take(2)
                    .try_for_each(sync_path)?;
            }
            Err(error) => return Err(error),
        }
        for (_, incoming) in directory.list_entries(INCOMING_PREFIX)? {
            if !incoming.ends_with(RELEASE_DIRECTORY) {
                fs::remove_dir_all(incoming)?;
            }
        }
        Ok(directory)
    }

    /// Fails only for a missing key. Opening the databases reports any other defect, and can repair it.
    fn check_storage_keys(&self) -> io::Result<()> {
        let state = self.list_states()?.pop();
        let records = state.map(|(_, path)| path.join(RECORDS_DIRECTORY));
        for base_path in records.into_iter().chain([self.get_log_path()]) {
            let result = find_current_version(&base_path)
                .and_then(|(_, path)| RowCipher::open(&path, &self.keys));
            if let Some(Ok(MissingStorageKey(id))) = result.err().map(io::Error::downcast) {
                return Err(io::Error::other(format!(
                    "it is encrypted under storage key {id}, which this node lacks; its data is unchanged. \
                     Give the node the member's keys with `nilhaven config renew`, or through `keys.command`"
                )));
            }
        }
        Ok(())
    }

    pub(crate) fn get_log_path(&self) -> PathBuf {
        self.path.join("log")
    }

    /// Returns the path of the current state, and deletes superseded ones.
    pub(crate) fn find_state(&self) -> io::Result<Option<PathBuf>> {
        let mut states = self.list_states()?;
        let current = states.pop();
        for (_, superseded) in states {
            fs::remove_dir_all(superseded)?;
        }
        Ok(current.map(|(_, path)| path))
    }

    /// Creates a staging directory, which is deleted unless it is published.
    pub(crate) fn create_incoming(&self) -> io::Result<TempDir> {
        tempfile::Builder::new()
            .prefix(INCOMING_PREFIX)
            .permissions(fs::Permissions::from_mode(PRIVATE_MODE))
            .tempdir_in(&self.path)
    }

    /// Atomically makes `incoming`, whose contents are durable, the current state.
    pub(crate) fn publish_state(&self, incoming: TempDir) -> io::Result<PathBuf> {
        let path = self.get_next_state_path()?;
        self.publish(incoming, &path)?;
        Ok(path)
    }

    fn get_next_state_path(&self) -> io::Result<PathBuf> {
        let number = self
            .list_states()?
            .last()
            .map_or(0, |(number, _)| number + 1);
        let path = self.path.join(format!("{STATE_PREFIX}{number}"));
        self.failed_removals.forget_path(&path);
        Ok(path)
    }

    /// Returns the version of a directory that has not been converted yet.
    pub(crate) fn find_plaintext_version(&self) -> io::Result<Option<usize>> {
        let format = fs::read(self.path.join("FORMAT"))?;
        let index = (PLAINTEXT_FORMATS.iter()).position(|known| known.as_bytes() == format);
        Ok(index.map(|index| index + 1))
    }

    /// Switches to the current format. `incoming` holds the converted log and state, durably.
    pub(crate) fn commit_migration(&self, incoming: TempDir) -> io::Result<()> {
        let migrated = self.path.join("migrated");
        if migrated.try_exists()? {
            fs::remove_dir_all(&migrated)?;
        }
        self.publish(incoming, &migrated)?;
        self.write_file("FORMAT", FORMAT)
    }

    /// Replaces the log and the state by those of a committed migration, if there is one.
    pub(crate) fn finish_migration(&self) -> io::Result<()> {
        let migrated = self.path.join("migrated");
        if !migrated.try_exists()? {
            return Ok(());
        }
        if migrated.join("state").try_exists()? {
            fs::rename(migrated.join("state"), self.get_next_state_path()?)?;
        }
        if migrated.join("log").try_exists()? {
            for number in list_versions(&self.get_log_path())? {
                fs::remove_dir_all(get_version_path(&self.get_log_path(), number))?;
            }
            // A version that returned after a power loss would supersede the converted log.
            sync_path(&self.path)?;
            fs::rename(migrated.join("log"), self.get_log_path())?;
        }
        sync_path(&self.path)?;
        fs::remove_dir(migrated)
    }

    pub(crate) fn publish(&self, mut incoming: TempDir, destination: &Path) -> io::Result<()> {
        sync_path(incoming.path())?;
        fs::rename(incoming.path(), destination)?;
        incoming.disable_cleanup(true);
        sync_path(&self.path)
    }

    pub(crate) fn write_file(&self, name: &str, contents: &str) -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
        file.write_all(contents.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(self.path.join(name))?;
        sync_path(&self.path)
    }

    fn list_states(&self) -> io::Result<Vec<(u64, PathBuf)>> {
        let entries = self.list_entries(STATE_PREFIX)?.into_iter();
        let mut states: Vec<_> = entries
            .filter_map(|(suffix, path)| Some((suffix.parse().ok()?, path)))
            .collect();
        states.sort();
        Ok(states)
    }

    /// Returns the rest of the name and the path of each entry whose name starts with `prefix`.
    pub(crate) fn list_entries(&self, prefix: &str) -> io::Result<Vec<(String, PathBuf)>> {
        let mut entries = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if let Some(suffix) = entry.file_name().to_string_lossy().strip_prefix(prefix) {
                entries.push((suffix.to_owned(), entry.path()));
            }
        }
        Ok(entries)
    }
}

/// Creates `path` if needed, and restricts it to its owner.
pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new()
        .recursive(true)
        .mode(PRIVATE_MODE)
        .create(path)?;
    if fs::metadata(path)?.permissions().mode() & 0o077 == 0 {
        return Ok(());
    }
    match fs::set_permissions(path, fs::Permissions::from_mode(PRIVATE_MODE)) {
        // Another user may own a mount point. The databases in it are restricted on their own.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        result => result,
    }
}

pub(crate) fn sync_path(path: &Path) -> io::Result<()> {
    #[cfg(test)]
    sync_faults::record_sync(path)?;
    File::open(path)?.sync_all()
}

/// Observes and fails the calls of [`sync_path`] on a test's own thread.
#[cfg(test)]
pub(crate) mod sync_faults {
    use std::cell::{Cell, RefCell};

    use super::*;

    thread_local! {
        /// The number of syncs that succeed before all fail.
        pub static SYNC_BUDGET: Cell<Option<usize>> = const { Cell::new(None) };
        pub static SYNCED_PATHS: RefCell<Vec<PathBuf>> = const { RefCell::new(Vec::new()) };
    }

    pub(crate) fn record_sync(path: &Path) -> io::Result<()> {
        if let Some(budget) = SYNC_BUDGET.get() {
            SYNC_BUDGET.set(Some(
                budget.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?,
            ));
        }
        SYNCED_PATHS.with_borrow_mut(|paths| paths.push(path.to_owned()));
        Ok(())
    }
}
