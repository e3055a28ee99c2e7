//! A small file that follows every sync of one directory, and is valid until the next reboot.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt as _;
use std::os::unix::fs::{FileExt as _, MetadataExt as _, OpenOptionsExt as _};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::SystemTime;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::DiskState;

const FILE_PREFIX: &str = "marker-1-";
/// A file in the marked directory, which names the marker that has followed it since it was last opened.
const BINDING_FILE_NAME: &str = "attestation-1";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// Every write has this length. It is within one page, so a killed process leaves no partial write.
const FILE_BYTES: usize = 512;

/// Every marker that this process has opened.
static MARKER_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

fn lock_marker_paths() -> MutexGuard<'static, BTreeSet<PathBuf>> {
    MARKER_PATHS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Deletes every marker of this process, which must then exit. A memory snapshot restores markers together with their disks.
pub fn delete_open_markers() -> io::Result<()> {
    let paths = lock_marker_paths();
    let results = paths
        .iter()
        .map(|path| fs::remove_file(path).map_err(|error| add_path(&error, path)));
    // An error must not spare the other markers.
    Vec::from_iter(results).into_iter().collect()
}

/// What must be unchanged for a disk to be intact. A copy of a directory has another identity.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Identity {
    boot_id: String,
    device: u64,
    inode: u64,
    created_at: Option<SystemTime>,
}

impl Identity {
    fn new(boot_id: &str, metadata: &fs::Metadata) -> Self {
        Self {
            boot_id: boot_id.to_owned(),
            device: metadata.dev(),
            inode: metadata.ino(),
            created_at: metadata.created().ok(),
        }
    }
}

/// Records the [`DiskState`] of a directory, and a summary `T` of what is synced in it.
///
/// The owner must record each sync before it tells another node of it, and treat an error like one
/// of the disk.
pub struct Marker<T> {
    file: Option<(File, PathBuf)>,
    identity: Identity,
    state: DiskState,
    summary: T,
}

impl<T: Default + Serialize + DeserializeOwned> Marker<T> {
    /// Opens the marker of `directory`, which the caller has locked. The caller must then compare
    /// the disk with the summary. Without `runtime_directory`, the marker ends with the process.
    ///
    /// If `directory` was last used without this marker, `keep_lower_bounds` must reduce the summary to what
    /// any later use preserves. That tells a volume which returns from another machine from an old copy.
    pub fn open(
        runtime_directory: Option<&Path>,
        directory: &Path,
        keep_lower_bounds: fn(&mut T),
    ) -> io::Result<Self> {
        let mut marker = Self {
            file: None,
            identity: Identity::new("", &fs::metadata(directory)?),
            state: DiskState::Unverified,
            summary: T::default(),
        };
        if let Some(runtime_directory) = runtime_directory {
            let hash = blake3::hash(directory.canonicalize()?.as_os_str().as_bytes());
            let path = runtime_directory.join(format!("{FILE_PREFIX}{}", &hash.to_hex()[..32]));
            marker.identity.boot_id = read_boot_id()?;
            let file = marker
                .load_file(&path)
                .map_err(|error| add_path(&error, &path))?;
            lock_marker_paths().insert(path.clone());
            marker.file = Some((file, path));
        }
        let binding_path = directory.join(BINDING_FILE_NAME);
        (marker.bind_directory(directory, &binding_path, keep_lower_bounds))
            .map_err(|error| add_path(&error, &binding_path))?;
        Ok(marker)
    }

    /// A volume may have been used on another machine, or without this marker, and then restored to
    /// any state of that time. It is ahead of the summary, yet not current.
    fn bind_directory(
        &mut self,
        directory: &Path,
        binding_path: &Path,
        keep_lower_bounds: fn(&mut T),
    ) -> io::Result<()> {
        let mut binding = blake3::Hasher::new();
        if let Some((file, _)) = &self.file {
            let identity = Identity::new(&self.identity.boot_id, &file.metadata()?);
            let mut buffer = [0; FILE_BYTES];
            binding.update(postcard::to_slice(&identity, &mut buffer).map_err(io::Error::other)?);
        }
        let binding = binding.finalize().to_hex();
        match fs::read(binding_path) {
            Ok(previous) if previous == binding.as_bytes() => return Ok(()),
            Ok(_) => self.update(|state, summary| {
                if *state == DiskState::Intact {
                    *state = DiskState::Unverified;
                }
                keep_lower_bounds(summary);
            })?,
            // Release 0.3.0 wrote no binding.
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        // Overwriting needs no free space, and a torn write matches no marker.
        let file = open_private_file(binding_path)?;
        file.write_all_at(binding.as_bytes(), 0)?;
        file.set_len(binding.len() as u64)?;
        file.sync_all()?;
        File::open(directory)?.sync_all()
    }

    fn load_file(&mut self, path: &Path) -> io::Result<File> {
        let file = open_private_file(path)?;
        if let Ok((identity, state, summary)) =
            postcard::from_bytes::<(Identity, _, _)>(&fs::read(path)?)
            && identity.boot_id == self.identity.boot_id
        {
            self.summary = summary;
            if identity == self.identity || state == DiskState::Altered {
                self.state = state;
            }
        }
        Ok(file)
    }

    /// Returns the state last recorded.
    pub fn get_state(&self) -> DiskState {
        self.state
    }

    /// Returns the summary last recorded since the machine booted, or the default.
    pub fn get_summary(&self) -> &T {
        &self.summary
    }

    /// Changes the state and the summary, and writes them.
    pub fn update(&mut self, change: impl FnOnce(&mut DiskState, &mut T)) -> io::Result<()> {
        change(&mut self.state, &mut self.summary);
        let Some((file, path)) = &self.file else {
            return Ok(());
        };
        let mut bytes = [0; FILE_BYTES];
        postcard::to_slice(&(&self.identity, self.state, &self.summary), &mut bytes)
            .map_err(io::Error::other)?;
        file.write_all_at(&bytes, 0)
            .map_err(|error| add_path(&error, path))
    }
}

fn open_private_file(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.write(true).create(true).truncate(false).mode(0o600);
    options.open(path)
}

/// Returns the kernel's random ID of the current boot.
pub fn read_boot_id() -> io::Result<String> {
    fs::read_to_string(BOOT_ID_PATH).map_err(|error| add_path(&error, BOOT_ID_PATH.as_ref()))
}

/// The kind is dropped, so that no caller takes the error for corruption of its own data.
fn add_path(error: &io::Error, path: &Path) -> io::Error {
    io::Error::other(format!("attestation marker: {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_marker(runtime_directory: &Path, directory: &Path) -> (DiskState, u64) {
        let marker = Marker::open(Some(runtime_directory), directory, |_| {}).unwrap();
        (marker.get_state(), *marker.get_summary())
    }

    fn record_intact(runtime_directory: Option<&Path>, directory: &Path, value: u64) {
        let mut marker = Marker::<u64>::open(runtime_directory, directory, |_| {}).unwrap();
        marker
            .update(|state, summary| (*state, *summary) = (DiskState::Intact, value))
            .unwrap();
    }

    #[test]
    fn marker_does_not_attest_a_directory_that_was_used_without_it() {
        let [first, second, data] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let (first, data) = (first.path(), data.path());
        for other in [Some(second.path()), None] {
            record_intact(Some(first), data, 7);
            assert_eq!(read_marker(first, data), (DiskState::Intact, 7));
            record_intact(other, data, 9);
            // The first read binds the directory again, which must not attest the second.
            for _ in 0..2 {
                assert_eq!(read_marker(first, data), (DiskState::Unverified, 7));
            }
        }
    }

    #[test]
    fn another_binding_reduces_the_summary_once_and_keeps_an_altered_state() {
        let [runtime, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open_marker =
            || Marker::<u64>::open(Some(runtime.path()), data.path(), |value| *value /= 2).unwrap();
        open_marker()
            .update(|state, summary| (*state, *summary) = (DiskState::Altered, 8))
            .unwrap();
        record_intact(None, data.path(), 9);
        for _ in 0..2 {
            let marker = open_marker();
            assert_eq!(
                (marker.get_state(), *marker.get_summary()),
                (DiskState::Altered, 4)
            );
        }
    }

    #[test]
    fn marker_of_a_release_without_bindings_stays_intact() {
        let [runtime, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        record_intact(Some(runtime.path()), data.path(), 7);
        fs::remove_file(data.path().join("attestation-1")).unwrap();
        assert_eq!(
            read_marker(runtime.path(), data.path()),
            (DiskState::Intact, 7)
        );
    }

    #[test]
    fn marker_is_intact_only_for_the_same_directory_and_boot() {
        let root = tempfile::tempdir().unwrap();
        let (root, data) = (root.path(), root.path().join("data"));
        fs::create_dir(&data).unwrap();
        let mut marker = Marker::<u64>::open(Some(root), &data, |_| {}).unwrap();
        marker
            .update(|state, summary| (*state, *summary) = (DiskState::Intact, 7))
            .unwrap();
        assert_eq!(read_marker(root, &data), (DiskState::Intact, 7));

        fs::rename(&data, root.join("original")).unwrap();
        fs::create_dir(&data).unwrap();
        assert_eq!(read_marker(root, &data), (DiskState::Unverified, 7));

        fs::remove_dir_all(&data).unwrap();
        fs::rename(root.join("original"), &data).unwrap();
        marker.identity.boot_id = "previous boot".into();
        marker.update(|_, _| {}).unwrap();
        assert_eq!(read_marker(root, &data), (DiskState::Unverified, 0));
    }
}
