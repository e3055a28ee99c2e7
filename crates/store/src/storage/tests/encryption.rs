//! Encryption of one data directory: what its files show, wrong keys, and the conversion from plaintext.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use nilhaven_crypto::FingerprintKey;
use nilhaven_crypto::storage::StorageKeys;
use openraft::RaftSnapshotBuilder;
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

use super::disk_faults::close_storage;
use super::erasure::find_files;
use super::formats::{assert_corrupt, unpack_fixture};
use super::version_4::pack_directory;
use super::{apply_entries, open_storage, open_with_keys};
use crate::engine::directory::DataDirectory;
use crate::engine::executor::Failure;
use crate::state::applied::RECORDS;
use crate::state::operations::Operation;
use crate::state::schema::create_report_key;
use crate::storage::Storage;
use crate::storage::snapshot::SnapshotData;
use crate::test_data::{create_entry, create_keys, create_report};
use crate::types::config::StoreOptions;

const PLAINTEXT_FIXTURES: [&[u8]; 3] = [
    include_bytes!("../../../tests/fixtures/data-directory-v1.postcard"),
    include_bytes!("../../../tests/fixtures/data-directory-v2.postcard"),
    include_bytes!("../../../tests/fixtures/data-directory-v3.postcard"),
];

fn create_foreign_keys() -> Arc<StorageKeys> {
    Arc::new(StorageKeys::new(FingerprintKey::from_bytes([2; 32])))
}

async fn create_storage(path: &Path, keys: Arc<StorageKeys>) -> Storage {
    let options = StoreOptions::default();
    let mut storage = open_with_keys(path, &options, keys).await.unwrap();
    let saves = [1, 2].map(|number| create_report(&format!("case-{number}"), &[number]));
    let entry = create_entry(0, None, saves.map(Operation::Save).to_vec());
    storage.log.append_and_sync(entry.clone()).await.unwrap();
    (apply_entries(&mut storage.machine, vec![entry]).await).unwrap();
    storage
}

/// Returns whether a file shows an identifier of the tests, or an unkeyed hash that would confirm a guess.
fn has_readable_identifier(path: &Path) -> bool {
    let identifiers = create_report("probe", &[1, 2, 3, 4]).content.identifiers;
    let hashes = identifiers.iter().map(|value| xxh3_64(value.as_bytes()));
    let mut patterns = Vec::from_iter(hashes.map(|hash| hash.to_be_bytes()[1..].to_vec()));
    patterns.push(b"device-".to_vec());
    !find_files(path, &patterns).is_empty()
}

#[tokio::test]
async fn new_directory_shows_no_identifier() {
    let directory = TempDir::new().unwrap();
    close_storage(create_storage(directory.path(), create_keys()).await).await;
    assert!(!has_readable_identifier(directory.path()));
}

#[tokio::test]
async fn conversion_of_every_earlier_format_leaves_no_identifier() {
    for fixture in PLAINTEXT_FIXTURES {
        let directory = TempDir::new().unwrap();
        unpack_fixture(fixture, directory.path());
        // As after a compaction, and after an interrupted one.
        let get_path = |name| directory.path().join(name);
        if fixture != PLAINTEXT_FIXTURES[0] {
            for (name, version) in [("log", "log.2"), ("state-0/records", "state-0/records.2")] {
                fs::rename(get_path(name), get_path(version)).unwrap();
                fs::write(get_path(version).join("COMPLETE"), "").unwrap();
            }
            fs::create_dir(get_path("log.3")).unwrap();
            fs::write(get_path("log.3/0.jnl"), "device-1").unwrap();
        }
        assert!(has_readable_identifier(directory.path()));
        let options = StoreOptions::default();
        let storage = open_storage(directory.path(), &options).await.unwrap();
        assert!(storage.log.get_last_log_id().is_some());
        assert!(!storage.machine.get_current().state.index.is_empty());
        close_storage(storage).await;
        assert!(!has_readable_identifier(directory.path()));
    }
}

#[tokio::test]
async fn missing_key_is_named_and_changes_no_file() {
    let mut rotated = (*create_keys()).clone();
    rotated.rotate_key(&mut rand::rng());
    let (directory, rotated) = (TempDir::new().unwrap(), Arc::new(rotated));
    close_storage(create_storage(directory.path(), rotated.clone()).await).await;
    let read_files = || {
        let mut files = BTreeMap::new();
        pack_directory(directory.path(), directory.path(), &mut files);
        files
    };
    let (files, options) = (read_files(), StoreOptions::default());
    for keys in [create_keys(), create_foreign_keys()] {
        let result = open_with_keys(directory.path(), &options, keys).await;
        let error = result.err().unwrap();
        let expected = format!("storage key {}", rotated.get_current_id());
        assert!(error.to_string().contains(&expected), "{error}");
        assert_ne!(Failure::from_error(&error), Failure::Corrupt);
        assert!(read_files() == files);
    }
    let result = open_with_keys(directory.path(), &options, rotated).await;
    assert_eq!(result.unwrap().machine.get_current().state.index.len(), 2);
}

#[tokio::test]
async fn damaged_key_id_is_corruption_and_not_a_missing_key() {
    // The offsets are in the storage key's ID, the salt and the checksum.
    for (name, offset) in itertools::iproduct!(["log", "state-0/records"], [0, 20, 40]) {
        let directory = TempDir::new().unwrap();
        close_storage(create_storage(directory.path(), create_keys()).await).await;
        let path = directory.path().join(name).join("KEY-ID");
        let mut contents = fs::read(&path).unwrap();
        contents[offset] ^= 1;
        fs::write(&path, contents).unwrap();
        assert_corrupt(directory.path(), &format!("{name} at {offset}")).await;
    }
}

#[tokio::test]
async fn value_under_another_key_is_corrupt() {
    let directory = TempDir::new().unwrap();
    let storage = create_storage(directory.path(), create_keys()).await;
    let state = storage.machine.get_current().state;
    let version = state.database.get_version().unwrap();
    let raw = &version.keyspaces[RECORDS].raw;
    let value = raw.get(create_report_key("case-1")).unwrap().unwrap();
    raw.insert(create_report_key("case-2"), value).unwrap();
    let error = state.read_report("case-2".to_owned()).unwrap_err();
    assert_eq!(Failure::from_error(&error), Failure::Corrupt);
}

#[tokio::test]
async fn snapshot_under_another_fingerprint_key_is_refused() {
    let [source, destination] = [(); 2].map(|()| TempDir::new().unwrap());
    let mut storage = create_storage(source.path(), create_keys()).await;
    let snapshot: SnapshotData = storage.machine.build_snapshot().await.unwrap().snapshot;
    let directory = DataDirectory::open(destination.path(), create_foreign_keys()).unwrap();
    let error = snapshot.into_directory(&directory).unwrap_err();
    assert!(error.to_string().contains("fingerprint key"), "{error}");
}
