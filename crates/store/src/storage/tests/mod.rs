//! Tests of storage without a group.

mod amendments;
mod apply_batches;
mod audit;
mod bounded_work;
mod coming_days;
mod disk_faults;
mod dispute_backup;
mod dispute_comparison;
mod disputes;
mod disputes_v4;
mod due_writes;
mod encryption;
mod erasure;
mod formats;
mod inapplicable;
mod initial;
mod large_transactions;
mod legacy_entries;
mod purge;
mod recent;
mod reference;
mod report_age;
mod restore_sequences;
mod restored_reports;
mod service_floor;
mod statistics;
mod version_4;
mod version_5;
mod version_6;

use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nilhaven_crypto::storage::StorageKeys;
use openraft::StorageError;
use openraft::storage::{RaftLogStorage, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;

use super::Storage;
use super::log::LogStore;
use super::machine::StateMachine;
use crate::engine::directory::DataDirectory;
use crate::engine::executor::{DiskExecutor, Failure};
use crate::state::operations::{Entry, Operation, Types};
use crate::test_data::{create_entry, create_keys, create_report};
use crate::types::config::StoreOptions;
use crate::types::log_ids::{RaftId, create_log_id};

async fn open_storage(path: &Path, options: &StoreOptions) -> io::Result<Storage> {
    open_with_keys(path, options, create_keys()).await
}

async fn open_with_keys(
    path: &Path,
    options: &StoreOptions,
    keys: Arc<StorageKeys>,
) -> io::Result<Storage> {
    Storage::open(
        Arc::new(DataDirectory::open(path, keys)?),
        options,
        DiskExecutor::default(),
    )
    .await
}

async fn apply_entries(machine: &mut StateMachine, entries: Vec<Entry>) -> io::Result<()> {
    machine
        .apply(futures::stream::iter(
            entries.into_iter().map(|entry| Ok((entry, None))),
        ))
        .await
}

struct Builder;

impl StoreBuilder<Types, LogStore, StateMachine, TempDir> for Builder {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<Types>> {
        let directory = TempDir::new().unwrap();
        let storage = open_storage(directory.path(), &StoreOptions::default())
            .await
            .unwrap();
        Ok((directory, storage.log, storage.machine))
    }
}

#[tokio::test]
async fn storage_passes_the_openraft_conformance_suite() {
    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test]
async fn log_that_conflicts_with_the_applied_state_is_restarted() {
    let directory = TempDir::new().unwrap();
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    for index in 0..5 {
        storage
            .log
            .append_and_sync(create_entry(index, None, Vec::new()))
            .await
            .unwrap();
    }
    // The state survived a power loss, but the log's replacement of entry 2 did not.
    let applied = create_log_id(2, RaftId::new(8, 1), 2);
    apply_entries(
        &mut storage.machine,
        vec![Entry {
            log_id: applied,
            ..create_entry(2, None, Vec::new())
        }],
    )
    .await
    .unwrap();
    storage.prepare_for_run().await.unwrap();
    let log_state = storage.log.get_log_state().await.unwrap();
    assert_eq!(
        (log_state.last_purged_log_id, log_state.last_log_id),
        (Some(applied), Some(applied))
    );
}

#[tokio::test]
async fn state_behind_the_purged_log_is_corrupt() {
    let directory = TempDir::new().unwrap();
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    storage
        .log
        .purge(create_entry(3, None, Vec::new()).log_id)
        .await
        .unwrap();
    assert!(storage.prepare_for_run().await.is_err());
    assert_eq!(storage.disk.get_failure(), Some(Failure::Corrupt));
}

#[tokio::test]
async fn previous_run_cannot_apply_after_a_freeze() {
    let directory = TempDir::new().unwrap();
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let mut previous = storage.machine.clone();
    storage.prepare_for_run().await.unwrap();
    assert!(
        apply_entries(&mut previous, vec![create_entry(0, None, Vec::new())])
            .await
            .is_err()
    );
    assert_eq!(storage.machine.get_current().progress.applied, None);
    assert_eq!(storage.disk.get_failure(), None);
}

#[tokio::test]
#[should_panic(expected = "a bug")]
async fn panic_of_a_disk_operation_is_not_taken_for_a_disk_error() {
    let _: io::Result<()> = DiskExecutor::default().run(|| panic!("a bug")).await;
}

#[test]
fn new_data_directory_is_private() {
    let parent = TempDir::new().unwrap();
    let path = parent.path().join("data");
    DataDirectory::open(&path, create_keys()).unwrap();
    assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o700);
}

#[tokio::test]
async fn existing_data_directory_and_its_databases_become_private() {
    let directory = TempDir::new().unwrap();
    formats::unpack_fixture(formats::VERSION_2_FIXTURE, directory.path());
    let paths = ["", "log", "state-0/records"].map(|name| directory.path().join(name));
    for path in &paths {
        std::fs::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap();
    }
    open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let converted = ["", "log", "state-1/records"].map(|name| directory.path().join(name));
    let modes = converted.map(|path| path.metadata().unwrap().mode() & 0o777);
    assert_eq!(modes, [0o700; 3]);
}

#[tokio::test]
async fn flush_frees_the_memtables_and_keeps_the_reports() {
    const REPORT_COUNT: usize = 5_000;
    let (directory, options) = (TempDir::new().unwrap(), StoreOptions::default());
    let mut storage = open_storage(directory.path(), &options).await.unwrap();
    let saves = (0..REPORT_COUNT)
        .map(|number| Operation::Save(create_report(&format!("case-{number}"), &[number as u8])));
    apply_entries(
        &mut storage.machine,
        vec![create_entry(0, None, saves.collect())],
    )
    .await
    .unwrap();
    let state = storage.machine.get_current().state;
    assert!(
        state
            .database
            .get_version()
            .unwrap()
            .database
            .write_buffer_size()
            > 0
    );

    storage.flush_memtables().await.unwrap();
    let wait_for_flush = async {
        while state
            .database
            .get_version()
            .unwrap()
            .database
            .write_buffer_size()
            > 0
        {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_flush)
        .await
        .unwrap();
    drop((state, storage));
    // The log's writer task closes its database once it runs.
    tokio::task::yield_now().await;

    let storage = open_storage(directory.path(), &options).await.unwrap();
    let state = storage.machine.get_current().state;
    assert_eq!(
        state
            .read_reports(None, usize::MAX, usize::MAX)
            .unwrap()
            .len(),
        REPORT_COUNT
    );
    assert_eq!(state.index.len(), 256);
}
