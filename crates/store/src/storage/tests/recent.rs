//! The ring of the newest reports.

use nilhaven_api::limits::MAX_RECENT_REPORTS;
use tempfile::TempDir;

use super::{apply_entries, open_storage};
use crate::state::applied::State;
use crate::state::operations::Operation;
use crate::test_data::{create_entry, create_report};
use crate::types::codec::encode;
use crate::types::config::StoreOptions;

fn create_save(number: u64) -> Operation {
    Operation::Save(create_report(&number.to_string(), &[number as u8]))
}

fn list_numbers(state: &State, limit: usize) -> Vec<u64> {
    let (mut numbers, mut end) = (Vec::new(), None);
    loop {
        let (page, next_end) = state.read_recent_reports(end, limit).unwrap();
        assert!(page.len() == limit || next_end.is_none());
        numbers.extend(
            page.iter()
                .map(|record| record.report_id.parse::<u64>().unwrap()),
        );
        end = next_end;
        if end.is_none() {
            return numbers;
        }
    }
}

#[tokio::test]
async fn recent_reports_are_the_newest_saves_after_the_ring_wraps() {
    let directory = TempDir::new().unwrap();
    let storage = open_storage(directory.path(), &StoreOptions::default()).await;
    let mut storage = storage.unwrap();
    let state = storage.machine.get_current().state;
    let mut count = 0;
    for (index, length) in (0..).zip([0, 1, 30, 1, 1, 64, 9000, 5, 9000, 31]) {
        let entry = create_entry(
            index,
            None,
            (count..count + length).map(create_save).collect(),
        );
        apply_entries(&mut storage.machine, vec![entry])
            .await
            .unwrap();
        count += length;
        let expected = Vec::from_iter((count.saturating_sub(MAX_RECENT_REPORTS)..count).rev());
        assert_eq!(list_numbers(&state, 997), expected);
    }
}

#[tokio::test]
async fn recent_reports_omit_repetitions_and_retractions_and_have_the_version_4_rows() {
    let directory = TempDir::new().unwrap();
    let storage = open_storage(directory.path(), &StoreOptions::default()).await;
    let mut storage = storage.unwrap();
    let mut operations = Vec::from([7, 3, 7, 5, 9].map(create_save));
    operations.push(Operation::Retract {
        report_id: "5".to_owned(),
    });
    let entries = (0..).zip(operations);
    let entries = entries.map(|(index, operation)| create_entry(index, None, vec![operation]));
    apply_entries(&mut storage.machine, entries.collect())
        .await
        .unwrap();
    let state = storage.machine.get_current().state;
    assert_eq!(list_numbers(&state, 1), [9, 3, 7]);

    assert_eq!(state.read_value::<u64>(b"y").unwrap(), Some(4));
    let block: Vec<String> = state.read_value(b"y\0\0").unwrap().unwrap();
    assert_eq!(hex::encode(encode(&block)), "040137013301350139");
}
