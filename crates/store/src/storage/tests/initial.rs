//! An initial state must equal the state that saving its reports leaves.

use fjall::Slice;
use nilhaven_crypto::Token;
use nilhaven_index::Features;
use tempfile::TempDir;

use super::{apply_entries, open_storage};
use crate::state::applied::RECORDS;
use crate::state::operations::Operation;
use crate::storage::Storage;
use crate::storage::initial::stream_initial_state;
use crate::test_data::{create_entry, create_keys, create_report};
use crate::types::config::StoreOptions;
use crate::types::report::StoredReport;

const FIRST_EXPIRY_MS: i64 = 1_800_000_000_000;

fn create_reports() -> impl DoubleEndedIterator<Item = StoredReport> {
    (0..200u8).map(|number| {
        let mut report = create_report(&format!("case-{number:03}"), &[number, number / 3]);
        report.content.expires_at_ms =
            (number % 10 > 0).then_some(FIRST_EXPIRY_MS + i64::from(number % 7));
        if number % 50 == 0 {
            report.content.victims = create_report("", &[250]).content.identifiers;
        }
        report
    })
}

/// Returns the expiry, record, search and tally rows, and the index.
fn read_contents(storage: &Storage) -> (Vec<(Slice, Slice)>, Vec<Option<Features>>) {
    let state = storage.machine.get_current().state;
    let version = state.database.get_version().unwrap();
    let rows = (b"erst".iter()).flat_map(|&prefix| version.keyspaces[RECORDS].prefix([prefix]));
    (
        rows.map(|row| row.into_inner().unwrap()).collect(),
        Vec::from_iter((0..=u8::MAX).map(|byte| state.index.get(&Token([byte; 16])))),
    )
}

#[tokio::test]
async fn streamed_reports_give_the_rows_of_saved_ones_and_are_retracted_and_expire() {
    let directories = [(); 2].map(|()| TempDir::new().unwrap());
    let path = directories[0].path().to_owned();
    stream_initial_state(
        std::slice::from_ref(&path),
        &create_keys(),
        create_reports(),
        None,
    )
    .unwrap();
    let options = StoreOptions::default();
    let mut built = open_storage(&path, &options).await.unwrap();
    let mut saved = open_storage(directories[1].path(), &options).await.unwrap();
    let saves = create_entry(0, None, create_reports().map(Operation::Save).collect());
    apply_entries(&mut saved.machine, vec![saves])
        .await
        .unwrap();
    assert!(read_contents(&built) == read_contents(&saved));

    for storage in [&mut built, &mut saved] {
        let report_id = "case-050".to_owned();
        let operations = vec![Operation::Retract { report_id }];
        let entry = create_entry(1, Some(FIRST_EXPIRY_MS + 6), operations);
        apply_entries(&mut storage.machine, vec![entry])
            .await
            .unwrap();
        assert_eq!(storage.machine.get_current().progress.live_report_count, 19);
    }
    assert!(read_contents(&built) == read_contents(&saved));
}

#[test]
fn reports_out_of_id_order_are_rejected() {
    let directory = TempDir::new().unwrap();
    let paths = [directory.path().to_owned()];
    let result = stream_initial_state(&paths, &create_keys(), create_reports().rev(), None);
    assert!(result.unwrap_err().to_string().contains("not ascending"));
}
