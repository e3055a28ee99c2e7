//! Entries of release 0.6.0 that a replica applies only after its upgrade.

use nilhaven_api::LevelChange;
use nilhaven_crypto::Token;
use nilhaven_scoring::ScorerSettings;
use openraft::RaftLogReader;
use tempfile::TempDir;

use super::formats::unpack_fixture;
use super::{apply_entries, open_storage};
use crate::state::operations::{Entry, Operation};
use crate::state::reports::amendment::ChecksumRow;
use crate::state::schema::create_checksum_key;
use crate::storage::Storage;
use crate::test_data::{convert_to_legacy, create_entry, create_report, hash_identifier};
use crate::types::config::StoreOptions;

const VERSION_4_FIXTURE: &[u8] =
    include_bytes!("../../../tests/fixtures/data-directory-v4.postcard");

async fn apply_to_empty_store(entries: Vec<Entry>) -> (TempDir, Storage) {
    let (directory, options) = (TempDir::new().unwrap(), StoreOptions::default());
    let mut storage = open_storage(directory.path(), &options).await.unwrap();
    apply_entries(&mut storage.machine, entries).await.unwrap();
    (directory, storage)
}

fn read_checksum(storage: &Storage) -> Option<(u32, bool)> {
    let state = storage.machine.get_current().state;
    let row: Option<ChecksumRow> = state.read_value(&create_checksum_key("case-1")).unwrap();
    row.map(|row| (row.checksum, row.is_assumed))
}

#[tokio::test]
async fn log_of_release_0_6_0_gives_the_state_that_this_release_has_stored() {
    let (directory, options) = (TempDir::new().unwrap(), StoreOptions::default());
    unpack_fixture(VERSION_4_FIXTURE, directory.path());
    let mut stored = open_storage(directory.path(), &options).await.unwrap();
    let entries = stored.log.try_get_log_entries(..).await.unwrap();
    let (_directory, replayed) = apply_to_empty_store(entries).await;

    assert!(read_checksum(&stored).is_some());
    assert_eq!(read_checksum(&replayed), read_checksum(&stored));
    let list_entries = |storage: &Storage| {
        let state = storage.machine.get_current().state;
        [1, 2, 3, 4].map(|number| state.index.get(&Token([number; 16])))
    };
    assert_eq!(list_entries(&replayed), list_entries(&stored));
}

#[tokio::test]
async fn own_level_keeps_the_service_level_and_a_checksum_only_under_the_current_rules() {
    let report = create_report("case-1", &[1]);
    let operations = vec![
        Operation::SetScorer(ScorerSettings::ServiceWithFloor),
        Operation::Save(report.clone()),
        Operation::RestoreServiceLevel {
            report_id: "case-1".to_owned(),
            hash: hash_identifier(&report.content.identifiers[0]),
            level: 4,
        },
        Operation::ChangeLevel(LevelChange {
            report_id: "case-1".to_owned(),
            revision: 2,
            level: Some(2),
        }),
    ];
    let entries = vec![create_entry(0, Some(7), operations)];
    for (entries, expected) in [
        (entries.clone(), (4, true)),
        (convert_to_legacy(entries), (0, false)),
    ] {
        let (_directory, storage) = apply_to_empty_store(entries).await;
        let entry = (storage.machine.get_current().state.index).get(&report.tokens[0]);
        let has_checksum = read_checksum(&storage).is_some();
        assert_eq!((entry.unwrap().service_level(), has_checksum), expected);
    }
}
