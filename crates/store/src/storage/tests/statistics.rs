//! Merging the rows of statistics, and their stored encoding.

use nilhaven_api::limits::MAX_AMOUNT_TOTAL;
use nilhaven_api::{PaymentOutcome, StatisticsRow};
use serde_json::json;
use tempfile::TempDir;

use super::{apply_entries, open_storage};
use crate::state::operations::Operation;
use crate::test_data::create_entry;
use crate::types::codec::{decode, encode};
use crate::types::config::StoreOptions;

const QUERY_DAY: u32 = 20_095;

fn create_outcome(query_index: u8, amount_minor: u64, revision: u64) -> StatisticsRow {
    let row = json!({"outcome": {
        "query_id": format!("01943f2e-7c00-7abc-8def-{query_index:012}"), "verdict": "known_fraud",
        "outcome": "fraud", "amount_minor": amount_minor, "currency": "EUR", "revision": revision,
    }});
    serde_json::from_value(row).unwrap()
}

fn create_counts(unix_day: u32, process_id: u32, verdicts: u64) -> StatisticsRow {
    let counts = json!({"verdicts": verdicts, "hits": 2, "peer_only_hits": 1});
    let row = json!({"counts": {"unix_day": unix_day, "process_id": process_id, "counts": counts}});
    serde_json::from_value(row).unwrap()
}

#[tokio::test]
async fn late_and_repeated_rows_change_nothing_and_a_correction_is_exact() {
    let directory = TempDir::new().unwrap();
    let options = StoreOptions::default();
    let mut storage = open_storage(directory.path(), &options).await.unwrap();
    let mut log_indexes = 0..;
    let mut apply_rows = async |rows: Vec<StatisticsRow>| {
        let operations = Vec::from_iter(rows.into_iter().map(Operation::MergeStatistics));
        let entry = create_entry(log_indexes.next().unwrap(), Some(7), operations);
        apply_entries(&mut storage.machine, vec![entry])
            .await
            .unwrap();
        let state = storage.machine.get_current().state;
        let (counts, sums) = state.read_statistics(QUERY_DAY..=QUERY_DAY).unwrap();
        let total = sums.get_total(true, PaymentOutcome::Fraud);
        (counts.verdicts, total.count, total.amounts_minor["EUR"])
    };
    let first_rows = vec![
        create_counts(QUERY_DAY - 1, 1, 1000),
        create_counts(QUERY_DAY, 1, 10),
        create_counts(QUERY_DAY, 2, 5),
        create_counts(QUERY_DAY + 1, 0, 1000),
        create_outcome(1, u64::MAX, 1),
        create_outcome(2, 30, 1),
        create_outcome(2, 30, 1),
    ];
    assert_eq!(
        apply_rows(first_rows.clone()).await,
        (15, 2, MAX_AMOUNT_TOTAL)
    );
    let later_rows = vec![create_counts(QUERY_DAY, 1, 20), create_outcome(1, 4, 2)];
    assert_eq!(apply_rows(later_rows).await, (25, 2, 34));
    assert_eq!(apply_rows(first_rows).await, (25, 2, 34));
}

#[test]
fn statistics_rows_have_their_version_4_bytes() {
    let rows = vec![create_counts(QUERY_DAY, 1, 10), create_outcome(1, 30, 2)];
    let expected = "0200ff9c01010a0201011001943f2e7c007abc8def0000000000010200011e01034555520102";
    assert_eq!(hex::encode(encode(&rows)), expected);
    let decoded: Vec<StatisticsRow> = decode(&hex::decode(expected).unwrap()).unwrap();
    assert_eq!(decoded, rows);
}
