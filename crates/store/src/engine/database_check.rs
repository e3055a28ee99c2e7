//! Checks that `fjall` omits when it opens a database. They depend on its version 3 file layout.

use std::fs::File;
use std::path::Path;
use std::{fs, io};

use rustix::fs::{Advice, fadvise};
use xxhash_rust::xxh3::xxh3_128;

use crate::types::codec::create_corruption_error;

/// Verifies the closed database at `path`. A missing file gives `NotFound`, which counts as corruption.
pub(crate) fn verify_database(path: &Path) -> io::Result<()> {
    // A handle that is still closing replaces manifests, which would look like corruption.
    let lock = File::open(path.join("lock"))?;
    lock.try_lock()?;
    // Without this file, `fjall` would create a new database.
    fs::metadata(path.join("version"))?;
    for entry in fs::read_dir(path.join("keyspaces"))? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            verify_keyspace(&entry.path())?;
        }
    }
    let mut has_journal = false;
    for entry in fs::read_dir(path)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "jnl") {
            evict_file(&path)?;
            has_journal = true;
        }
    }
    // `fjall` would create one and restart its sequence numbers, which hides the flushed rows from
    // scans and makes the next start skip the new ones.
    if !has_journal {
        return Err(create_corruption_error("the journal is missing"));
    }
    // A child process that is starting shares the descriptor, so closing it may not unlock.
    lock.unlock()
}

/// `current` holds the number and the checksum of the keyspace's manifest. `fjall` ignores the
/// checksum, aborts on some corrupt manifests, and deletes a keyspace that has no `current`.
fn verify_keyspace(path: &Path) -> io::Result<()> {
    let create_error =
        || create_corruption_error(format!("the manifest of {} is corrupt", path.display()));
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.parse::<u64>().map_err(|_| create_error())?;
    let current = fs::read(path.join("current"))?;
    let (number, rest) = current.split_first_chunk().ok_or_else(create_error)?;
    let manifest = fs::read(path.join(format!("v{}", u64::from_le_bytes(*number))))?;
    if !rest.starts_with(&xxh3_128(&manifest).to_le_bytes()) {
        return Err(create_error());
    }
    Ok(())
}

/// After a failed sync, Linux marks the unwritten pages clean. Evicting them keeps a reopened
/// journal from showing entries that are not on the disk.
fn evict_file(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    file.sync_data()?;
    Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
}
