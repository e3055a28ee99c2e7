//! Pins data directory version 6, and its retraction of one revision.

use std::collections::BTreeMap;
use std::fs;

use openraft::RaftLogReader;
use tempfile::TempDir;

use super::disputes::{Machine, NOW_MS};
use super::formats::unpack_fixture;
use super::version_4::pack_directory;
use super::{apply_entries, open_storage};
use crate::replication::write_copies::select_copy_operations;
use crate::state::operations::{Entry, Operation, Outcome};
use crate::test_data::{create_entry, create_report};
use crate::types::codec::encode;
use crate::types::config::StoreOptions;
use crate::types::report::{ReportState, RetractOutcome, SaveOutcome};

/// A data directory that has logged and applied [`create_fixture_entry`]. `UPDATE_FIXTURES=1` rewrites it.
const FIXTURE_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/fixtures/data-directory-v6.postcard"
);
const CONFLICT: Outcome = Outcome::Save(SaveOutcome::Conflict);

fn create_retraction(report_id: &str, revision: u64) -> Operation {
    let report_id = report_id.to_owned();
    Operation::RetractRevision {
        report_id,
        revision,
    }
}

fn create_fixture_entry() -> Entry {
    let operations = [("a", 1), ("b", 2)].map(|(report_id, revision)| {
        [
            Operation::Save(create_report(report_id, &[1])),
            create_retraction(report_id, revision),
        ]
    });
    create_entry(0, Some(NOW_MS), operations.concat())
}

async fn write_fixture() {
    let (directory, options) = (TempDir::new().unwrap(), StoreOptions::default());
    // The second pass only trims the journals' preallocation.
    for entry in [Some(create_fixture_entry()), None] {
        let mut storage = open_storage(directory.path(), &options).await.unwrap();
        if let Some(entry) = entry {
            storage.log.append_and_sync(entry.clone()).await.unwrap();
            apply_entries(&mut storage.machine, vec![entry])
                .await
                .unwrap();
        }
        drop(storage);
        // The log's writer task closes its database once it runs.
        tokio::task::yield_now().await;
    }
    let mut files = BTreeMap::new();
    pack_directory(directory.path(), directory.path(), &mut files);
    fs::write(FIXTURE_PATH, encode(&files)).unwrap();
}

#[tokio::test]
async fn version_6_data_directory_opens() {
    if std::env::var_os("UPDATE_FIXTURES").is_some() {
        write_fixture().await;
    }
    let directory = TempDir::new().unwrap();
    unpack_fixture(&fs::read(FIXTURE_PATH).unwrap(), directory.path());
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let entries = storage.log.try_get_log_entries(..).await.unwrap();
    assert_eq!(encode(&entries), encode(&vec![create_fixture_entry()]));
    let state = storage.machine.get_current().state;
    let read_state = |report_id: &str| state.read_report(report_id.into()).unwrap().unwrap().state;
    assert_eq!(
        ["a", "b"].map(read_state),
        [ReportState::Retracted, ReportState::Live]
    );
}

#[tokio::test]
async fn retraction_of_a_revision_spares_any_other_and_is_copied_without_its_condition() {
    let mut machine = Machine::new().await;
    let mut amended = create_report("a", &[1]);
    amended.content.revision = 5;
    machine.apply_operation(Operation::Save(create_report("a", &[1, 2])));
    machine.apply_operation(Operation::Amend(amended));
    let operations = [1, 6, 5, 5].map(|revision| create_retraction("a", revision));
    let outcomes = operations
        .clone()
        .map(|operation| machine.apply_operation(operation));
    let [first, repeated] =
        [RetractOutcome::Retracted, RetractOutcome::AlreadyRetracted].map(Outcome::Retract);
    assert_eq!(outcomes, [CONFLICT, CONFLICT, first, repeated]);
    let copy = select_copy_operations(
        &machine.get_state(),
        (&operations[..3], &outcomes[..3]),
        None,
    );
    assert!(matches!(copy.unwrap()[..], [Operation::Retract { .. }]));
}
