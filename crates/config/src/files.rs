//! Atomic, durable writes, bounded reads, and the JSON container of keys and set-up messages.

use std::{
    fs::{self, File, Permissions},
    io::{Read, Write},
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::Path,
};

use nilhaven_manifest::MAX_MANIFEST_BYTES;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::ConfigError;
use crate::unnamed_file::{create_unnamed_file, link_file};

const DOCUMENT_FORMAT_VERSION: u32 = 1;
const TEMPORARY_PREFIX: &str = ".tmp";
const TEMPORARY_RANDOM_LENGTH: usize = 6;

/// Who may read a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Mode 0644.
    Public,
    /// Mode 0600, from the moment that the file exists.
    Private,
}

/// Creates `path` and its missing ancestors with mode 0700.
pub fn create_private_directory(path: &Path) -> Result<(), ConfigError> {
    let result = fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path);
    result.map_err(ConfigError::wrap_io("create", path))
}

/// Writes `path` atomically and durably, replacing an existing file.
pub fn replace_file(path: &Path, contents: &[u8], access: Access) -> Result<(), ConfigError> {
    write_atomically(path, contents, access, |file| file.persist(path))
}

/// Writes `path` atomically and durably. It is an error if the file exists.
pub fn create_file(path: &Path, contents: &[u8], access: Access) -> Result<(), ConfigError> {
    write_atomically(path, contents, access, |file| file.persist_noclobber(path))
}

fn write_atomically(
    path: &Path,
    contents: &[u8],
    access: Access,
    persist: impl FnOnce(tempfile::NamedTempFile) -> Result<File, tempfile::PersistError>,
) -> Result<(), ConfigError> {
    let mode = match access {
        Access::Public => 0o644,
        Access::Private => 0o600,
    };
    let write = || {
        let absolute_path = std::path::absolute(path)?;
        let directory = absolute_path.parent().unwrap_or(&absolute_path);
        let mut unnamed_file = None;
        if access == Access::Private {
            remove_abandoned_files(directory)?;
            unnamed_file = create_unnamed_file(directory).ok();
        }
        let write_contents = |mut file: &File| {
            // On a file system without locks, `remove_abandoned_files` removes nothing.
            let _ = file.lock();
            file.write_all(contents)?;
            file.sync_all()
        };
        let mut builder = tempfile::Builder::new();
        builder
            .prefix(TEMPORARY_PREFIX)
            .rand_bytes(TEMPORARY_RANDOM_LENGTH);
        if let Some(file) = unnamed_file {
            write_contents(&file)?;
            match link_file(&file, path) {
                // Only a rename can replace a file.
                Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => {
                    let link = |name: &Path| link_file(&file, name).and_then(|()| file.try_clone());
                    persist(builder.make_in(directory, link)?)?;
                }
                result => result?,
            }
        } else {
            let file =
                (builder.permissions(Permissions::from_mode(mode))).tempfile_in(directory)?;
            write_contents(file.as_file())?;
            persist(file)?;
        }
        File::open(directory)?.sync_all()
    };
    write().map_err(ConfigError::wrap_io("write", path))
}

/// Removes the temporary files of interrupted writes, which may be copies of secrets. A running
/// write locks its file while that is still empty.
fn remove_abandoned_files(directory: &Path) -> std::io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let is_temporary = (entry.file_name().to_str())
            .and_then(|name| name.strip_prefix(TEMPORARY_PREFIX))
            .is_some_and(|suffix| suffix.len() == TEMPORARY_RANDOM_LENGTH);
        if is_temporary
            && (entry.metadata()).is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
            && File::open(entry.path()).is_ok_and(|file| file.try_lock().is_ok())
            && let Err(error) = fs::remove_file(entry.path())
            && error.kind() != std::io::ErrorKind::NotFound
        {
            return Err(error);
        }
    }
    Ok(())
}

/// Reads a file of at most [`MAX_MANIFEST_BYTES`], the size of the largest kind.
pub fn read_file(path: &Path) -> Result<Zeroizing<Vec<u8>>, ConfigError> {
    let mut contents = Zeroizing::new(Vec::new());
    File::open(path)
        .and_then(|file| {
            file.take(MAX_MANIFEST_BYTES as u64 + 1)
                .read_to_end(&mut contents)
        })
        .map_err(ConfigError::wrap_io("read", path))?;
    if contents.len() > MAX_MANIFEST_BYTES {
        let reason = format!("the file exceeds {MAX_MANIFEST_BYTES} bytes");
        return Err(ConfigError::describe_malformed(path, reason));
    }
    Ok(contents)
}

/// Reads a UTF-8 file, with the size limit of [`read_file`].
pub fn read_text(path: &Path) -> Result<Zeroizing<String>, ConfigError> {
    let contents = read_file(path)?;
    let text =
        str::from_utf8(&contents).map_err(|error| ConfigError::describe_malformed(path, error))?;
    Ok(Zeroizing::new(text.to_owned()))
}

/// A value that is stored as `{"format": 1, "kind": KIND, "content": value}`.
///
/// The kind turns a mixed-up file into an error that names both kinds.
pub trait Document: Serialize + DeserializeOwned {
    /// The name of the type in the file.
    const KIND: &'static str;
    /// Whether the value is secret.
    const ACCESS: Access;

    /// Reads the value from `path`.
    fn read_from(path: &Path) -> Result<Self, ConfigError> {
        Self::parse_document(&read_file(path)?, path)
    }

    /// Parses the `contents` of a file. Errors name `path`.
    fn parse_document(contents: &[u8], path: &Path) -> Result<Self, ConfigError> {
        // A serde_json message can quote the offending value, which may be a key.
        let describe_error = |error: serde_json::Error| {
            let cause = match Self::ACCESS {
                Access::Public => error.to_string(),
                Access::Private => format!("line {}, column {}", error.line(), error.column()),
            };
            ConfigError::describe_malformed(
                path,
                format!("not a valid {} file: {cause}", Self::KIND),
            )
        };
        let header: Header = serde_json::from_slice(contents).map_err(describe_error)?;
        if header.format != DOCUMENT_FORMAT_VERSION {
            let reason = format!("format {} is not supported by this release", header.format);
            return Err(ConfigError::describe_malformed(path, reason));
        }
        if header.kind != Self::KIND {
            let reason = format!("expected kind {:?}, found {:?}", Self::KIND, header.kind);
            return Err(ConfigError::describe_malformed(path, reason));
        }
        let container: Container<Self> =
            serde_json::from_slice(contents).map_err(describe_error)?;
        Ok(container.content)
    }

    /// Writes the value to `path`, replacing an existing file.
    fn write_to(&self, path: &Path) -> Result<(), ConfigError> {
        replace_file(path, &encode_document(self), Self::ACCESS)
    }

    /// Writes the value to `path`. It is an error if the file exists.
    fn create_at(&self, path: &Path) -> Result<(), ConfigError> {
        create_file(path, &encode_document(self), Self::ACCESS)
    }
}

#[derive(Deserialize)]
struct Header {
    format: u32,
    kind: String,
}

#[derive(Serialize, Deserialize)]
struct Container<T> {
    format: u32,
    kind: String,
    content: T,
}

/// Returns the contents of the file that holds `content`.
pub fn encode_document<T: Document>(content: &T) -> Zeroizing<Vec<u8>> {
    let container = Container {
        format: DOCUMENT_FORMAT_VERSION,
        kind: T::KIND.to_owned(),
        content,
    };
    let mut bytes = serde_json::to_vec_pretty(&container).expect("every document encodes as JSON");
    bytes.push(b'\n');
    Zeroizing::new(bytes)
}

/// Fails unless `directory`, or its nearest ancestor if it does not exist, is on a tmpfs.
pub fn check_on_tmpfs(directory: &Path) -> Result<(), ConfigError> {
    let path =
        std::path::absolute(directory).map_err(ConfigError::wrap_io("inspect", directory))?;
    let existing = path.ancestors().find(|path| path.exists()).unwrap_or(&path);
    let status = rustix::fs::statfs(existing)
        .map_err(|error| ConfigError::wrap_io("inspect", existing)(error.into()))?;
    if status.f_type == libc::TMPFS_MAGIC as rustix::fs::FsWord {
        return Ok(());
    }
    let reason = "the directory is not on a tmpfs, so it could be restored together with data_dir";
    Err(ConfigError::describe_malformed(directory, reason))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_private_write_removes_the_copies_of_interrupted_writes_only() {
        let directory = tempfile::tempdir().unwrap();
        let [abandoned, running, unrelated, target] =
            [".tmpAbCd12", ".tmpEfGh34", ".tmp-notes.txt", "key.json"]
                .map(|name| directory.path().join(name));
        for path in [&abandoned, &running, &unrelated] {
            fs::write(path, "secret").unwrap();
        }
        let running_file = File::open(&running).unwrap();
        running_file.lock().unwrap();
        replace_file(&target, b"new", Access::Private).unwrap();
        assert!(!abandoned.exists() && running.exists() && unrelated.exists());
    }

    #[test]
    fn concurrent_writes_keep_each_others_temporary_files() {
        let directory = tempfile::tempdir().unwrap();
        let write = |name| replace_file(&directory.path().join(name), b"new", Access::Private);
        let persist = |file: tempfile::NamedTempFile| {
            write("second.json").unwrap();
            file.persist(directory.path().join("first.json"))
        };
        let path = directory.path().join("first.json");
        write_atomically(&path, b"new", Access::Private, persist).unwrap();
    }

    #[test]
    fn a_new_secret_never_has_a_temporary_name() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key.json");
        let persist = |file: tempfile::NamedTempFile| panic!("{:?} has the secret", file.path());
        write_atomically(&path, b"secret", Access::Private, persist).unwrap();
        assert!(create_file(&path, b"other", Access::Private).is_err());
        assert_eq!(fs::read(&path).unwrap(), b"secret");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }

    #[test]
    #[should_panic(expected = "a second file has the secret")]
    fn known_issue_a_replacement_of_a_secret_has_a_temporary_name_before_its_rename() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key.json");
        create_file(&path, b"old", Access::Private).unwrap();
        let persist = |file: tempfile::NamedTempFile| {
            let file_count = fs::read_dir(&directory).unwrap().count();
            assert_eq!(file_count, 1, "a second file has the secret");
            file.persist(&path)
        };
        write_atomically(&path, b"new", Access::Private, persist).unwrap();
    }
}
