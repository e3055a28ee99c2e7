//! The size of a row, and the work of a log entry, do not grow with the state.

use nilhaven_api::{Category, PaymentOutcome, StatisticsRow};
use nilhaven_crypto::Token;
use nilhaven_index::Features;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tempfile::TempDir;

use super::reference::DAY_MS;
use super::{apply_entries, open_storage};
use crate::state::applied::RECORDS;
use crate::state::expiry::report_age::MaxReportAge;
use crate::state::operations::Operation;
use crate::state::schema::{Progress, SCHEDULE_PREFIX, SCHEDULED_REPORT_PREFIX};
use crate::state::transaction::Transaction;
use crate::storage::Storage;
use crate::test_data::{create_entry, create_report};
use crate::types::config::StoreOptions;
use crate::types::report::StoredReport;

const NOW_MS: i64 = 1_000 * DAY_MS;

async fn create_storage(directory: &TempDir) -> Storage {
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    apply_command(&mut storage, NOW_MS, [Operation::StartLookAhead]).await;
    storage
}

async fn apply_command(
    storage: &mut Storage,
    time_ms: i64,
    operations: impl IntoIterator<Item = Operation>,
) -> Progress {
    let applied = storage.machine.get_current().progress.applied;
    let index = applied.map_or(0, |log_id| log_id.index + 1);
    let entry = create_entry(index, Some(time_ms), Vec::from_iter(operations));
    apply_entries(&mut storage.machine, vec![entry])
        .await
        .unwrap();
    storage.machine.get_current().progress
}

fn list_row_sizes(storage: &Storage, prefix: &[u8]) -> Vec<usize> {
    let version = storage
        .machine
        .get_current()
        .state
        .database
        .get_version()
        .unwrap();
    Vec::from_iter(
        (version.keyspaces[RECORDS].prefix(prefix)).map(|row| row.value().unwrap().len()),
    )
}

fn create_expiring_report(
    number: usize,
    token_numbers: &[u8],
    expires_at_ms: Option<i64>,
) -> StoredReport {
    let mut report = create_report(&format!("case-{number}"), token_numbers);
    (report.content.confirmed_at_ms, report.content.expires_at_ms) = (NOW_MS, expires_at_ms);
    report
}

fn create_retraction(report: &StoredReport) -> Operation {
    Operation::Retract {
        report_id: report.content.report_id.clone(),
    }
}

#[tokio::test]
async fn identifier_with_many_scheduled_reports_has_small_rows_and_an_exact_timeline() {
    let (directory, mut rng) = (TempDir::new().unwrap(), StdRng::seed_from_u64(1));
    let mut storage = create_storage(&directory).await;
    let mut reports = Vec::from_iter((0..3_000).map(|number| {
        let expires_at_ms = NOW_MS + rng.random_range(1..=2_000);
        let mut report =
            create_expiring_report(number, &[1], (number > 0).then_some(expires_at_ms));
        // Most values are rare, so that the features change throughout the timeline.
        let mut draw_value = |max: u32| {
            rng.random::<u64>()
                .leading_zeros()
                .saturating_sub(4)
                .min(max)
        };
        report.content.category = Category::from_index(draw_value(6) as u8).unwrap();
        report.content.confirmed_at_ms -= i64::from(20 - draw_value(20)) * DAY_MS;
        report.content.amount_minor = Some(10u64.pow(draw_value(9)));
        report.content.level = Some(draw_value(4) as u8).filter(|&level| level > 0);
        report
    }));
    apply_command(
        &mut storage,
        NOW_MS,
        reports.iter().cloned().map(Operation::Save),
    )
    .await;
    for now_ms in (NOW_MS..=NOW_MS + 2_000).step_by(250) {
        let retracted = Vec::from_iter(reports.extract_if(1.., |_| rng.random_bool(0.3)));
        apply_command(
            &mut storage,
            now_ms,
            retracted.iter().map(create_retraction),
        )
        .await;
        assert!(
            list_row_sizes(&storage, &[SCHEDULE_PREFIX])
                .into_iter()
                .max()
                < Some(1_024)
        );
        let (state, token) = (storage.machine.get_current().state, Token([1; 16]));
        let timeline = state.timelines.get(token.to_hash());
        for time_ms in now_ms..=NOW_MS + 2_000 {
            let expected = (reports.iter())
                .filter(|report| {
                    report
                        .content
                        .expires_at_ms
                        .is_none_or(|end_ms| end_ms > time_ms)
                })
                .map(StoredReport::to_features)
                .reduce(Features::merge);
            assert_eq!(
                timeline.project_entry(state.index.get(&token), time_ms),
                expected
            );
        }
    }
    for prefix in [SCHEDULE_PREFIX, SCHEDULED_REPORT_PREFIX] {
        assert_eq!(list_row_sizes(&storage, &[prefix]).len(), 0);
    }
}

#[tokio::test]
async fn scans_end_before_the_deleted_expiry_entries_of_later_days() {
    const REPORT_COUNT: usize = 17_000;
    for is_retracted in [false, true] {
        let directory = TempDir::new().unwrap();
        let mut storage = create_storage(&directory).await;
        let create_step = |manifest_version, days| {
            Operation::ApplyReportAge(MaxReportAge {
                manifest_version,
                days: Some(days),
            })
        };
        apply_command(&mut storage, NOW_MS, [create_step(1, 100)]).await;
        let reports = Vec::from_iter(
            (0..REPORT_COUNT).map(|number| create_expiring_report(number, &[1], None)),
        );
        apply_command(
            &mut storage,
            NOW_MS,
            reports.iter().cloned().map(Operation::Save),
        )
        .await;
        let deletions = match is_retracted {
            true => Vec::from_iter(reports.iter().map(create_retraction)),
            false => vec![create_step(2, 200); REPORT_COUNT.div_ceil(1_024)],
        };
        apply_command(&mut storage, NOW_MS, deletions).await;
        let saves = [1, 10 * DAY_MS + 1, 50 * DAY_MS + 1]
            .into_iter()
            .zip(REPORT_COUNT..)
            .map(|(delay_ms, number)| {
                Operation::Save(create_expiring_report(
                    number,
                    &[2],
                    Some(NOW_MS + delay_ms),
                ))
            });
        let live_count = apply_command(&mut storage, NOW_MS, saves)
            .await
            .live_report_count;

        // A scan without an end would find the next entry's time.
        let progress = apply_command(&mut storage, NOW_MS + 1, []).await;
        assert_eq!(progress.next_expiry_ms, Some(NOW_MS + DAY_MS));
        let progress = apply_command(&mut storage, NOW_MS + 7 * DAY_MS, []).await;
        assert_eq!(
            progress.get_unscheduled_expiry_ms(),
            Some(NOW_MS + 11 * DAY_MS)
        );
        assert_eq!(progress.live_report_count, live_count - 1);

        // Past the tombstones, the next expiry time is exact again.
        let progress = apply_command(&mut storage, NOW_MS + 150 * DAY_MS, []).await;
        assert_eq!(progress.live_report_count, live_count - 3);
        assert_eq!(
            progress.next_expiry_ms,
            (!is_retracted).then_some(NOW_MS + 201 * DAY_MS)
        );
    }
}

#[tokio::test]
async fn replica_that_catches_up_divides_a_mass_expiry_into_transactions() {
    let expires_at_ms = NOW_MS + 10 * DAY_MS;
    let create_full_storage = async |directory: &TempDir| {
        let mut storage = create_storage(directory).await;
        let reports =
            (0..12_000).map(|number| create_expiring_report(number, &[1], Some(expires_at_ms)));
        apply_command(&mut storage, NOW_MS, reports.map(Operation::Save)).await;
        storage
    };
    let entries =
        Vec::from_iter((2..14).map(|index| create_entry(index, Some(expires_at_ms), Vec::new())));
    let directories = [(); 2].map(|()| TempDir::new().unwrap());

    let mut storage = create_full_storage(&directories[0]).await;
    apply_entries(&mut storage.machine, entries.clone())
        .await
        .unwrap();
    let progress = storage.machine.get_current().progress;
    assert_eq!(
        (progress.get_position().index, progress.live_report_count),
        (13, 0)
    );

    let storage = create_full_storage(&directories[1]).await;
    let current = storage.machine.get_current();
    let mut transaction = Transaction::new(&current.state, current.progress).unwrap();
    assert_eq!(transaction.apply_entries(&entries).unwrap().len(), 8);
}

#[tokio::test]
async fn outcomes_with_many_currencies_have_small_rows_and_exact_sums() {
    const QUERY_DAY: u32 = 20_095;
    let directory = TempDir::new().unwrap();
    let mut storage = create_storage(&directory).await;
    let create_outcome = |number: usize, code: usize, revision: u64| {
        let currency =
            String::from_iter([676, 26, 1].map(|unit| char::from(b'A' + (code / unit % 26) as u8)));
        let row = json!({"outcome": {
            "query_id": format!("01943f2e-7c00-7abc-8def-{number:012}"), "verdict": "known_fraud",
            "outcome": "fraud", "amount_minor": 5, "currency": currency, "revision": revision,
        }});
        Operation::MergeStatistics(serde_json::from_value::<StatisticsRow>(row).unwrap())
    };
    apply_command(
        &mut storage,
        NOW_MS,
        (0..2_000).map(|number| create_outcome(number, number, 1)),
    )
    .await;
    assert!(list_row_sizes(&storage, b"z").into_iter().max() < Some(128));
    apply_command(
        &mut storage,
        NOW_MS,
        (0..1_000).map(|number| create_outcome(number, 0, 2)),
    )
    .await;
    let state = storage.machine.get_current().state;
    let (_, sums) = state.read_statistics(QUERY_DAY..=QUERY_DAY).unwrap();
    let total = sums.get_total(true, PaymentOutcome::Fraud);
    assert_eq!(
        (
            total.count,
            total.amounts_minor.len(),
            total.amounts_minor["AAA"]
        ),
        (2_000, 1_001, 5_000)
    );
}
