//! Pins data directory version 5 and the dispute pages of backup version 4: matched disputes and their links.

use std::fs;

use nilhaven_api::Decision;
use nilhaven_crypto::Token;
use openraft::RaftLogReader;
use tempfile::TempDir;

use super::disputes::{Machine, NOW_MS, TOKEN, create_receipt};
use super::formats::unpack_fixture;
use super::{apply_entries, open_storage};
use crate::state::disputes::backup::BackupPosition;
use crate::state::disputes::links::{Search, SearchProgress};
use crate::state::disputes::rows::{DisputeChange, Table};
use crate::state::operations::{Entry, Operation};
use crate::test_data::{create_entry, create_report};
use crate::types::codec::{decode, encode};
use crate::types::config::StoreOptions;

/// A data directory that has logged and applied [`create_fixture_entries`].
const FIXTURE_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/fixtures/data-directory-v5.postcard"
);
/// The page of its disputes in a backup.
const PAGE_FIXTURE_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/fixtures/dispute-page-v5.postcard"
);

/// Suspends token 1 in `a` and `b`, and leaves the search of a dispute about token 2 unfinished.
async fn create_fixture_entries() -> Vec<Entry> {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    let receipts = vec![
        (create_receipt(0), TOKEN),
        (create_receipt(1), Token([2; 16])),
    ];
    let page = machine
        .get_state()
        .read_dispute_page(BackupPosition::default());
    let changes = [
        DisputeChange::Receive(receipts),
        DisputeChange::Match(vec![id, create_receipt(1).notice.compute_id()]),
        DisputeChange::Merge(page.unwrap().0),
        DisputeChange::Search {
            links: vec![(TOKEN, vec!["a".into()])],
            advanced_tokens: vec![Token([2; 16])],
            progress: SearchProgress::ScannedThrough("0".into()),
        },
        machine.read_first_step(id, Decision::Suspend, NOW_MS),
        DisputeChange::Lift(id, vec!["a".into()]),
    ];
    let operations = (machine.back_up_reports().into_iter())
        .chain(changes.map(|change| Operation::Dispute(Box::new(change))));
    vec![create_entry(0, Some(NOW_MS), operations.collect())]
}

#[tokio::test]
async fn version_5_data_directory_and_its_dispute_page_open() {
    let directory = TempDir::new().unwrap();
    unpack_fixture(&fs::read(FIXTURE_PATH).unwrap(), directory.path());
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let entries = storage.log.try_get_log_entries(..).await.unwrap();
    assert_eq!(encode(&entries), encode(&create_fixture_entries().await));
    let state = storage.machine.get_current().state;
    let search: Option<Search> = state
        .read_value(&Table::Search.create_key(&[2; 16]))
        .unwrap();
    assert_eq!(search.unwrap().scanned_through, "0");
    let page = fs::read(PAGE_FIXTURE_PATH).unwrap();
    assert_eq!(
        encode(
            &state
                .read_dispute_page(BackupPosition::default())
                .unwrap()
                .0
        ),
        page
    );

    // The suspension outlasts the restart, and so an amendment after it.
    let mut amended = create_report("a", &[1, 2, 3]);
    amended.content.revision = 2;
    let entry = create_entry(1, Some(NOW_MS), vec![Operation::Amend(amended)]);
    apply_entries(&mut storage.machine, vec![entry])
        .await
        .unwrap();
    let is_flagged = |number| state.index.get(&Token([number; 16])).is_some();
    assert_eq!([1, 2, 3].map(is_flagged), [false, true, true]);

    let mut restored = Machine::new().await;
    restored.apply_change(DisputeChange::Merge(decode(&page).unwrap()));
    restored.apply_operation(Operation::Save(create_report("a", &[1, 2])));
    assert_eq!(restored.count_flags(), [0, 1]);
}
