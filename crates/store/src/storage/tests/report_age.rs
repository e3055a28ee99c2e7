//! A sweep for a new maximum report age that takes several commands.

use nilhaven_scoring::ScorerSettings;
use tempfile::TempDir;

use super::reference::DAY_MS;
use super::{apply_entries, open_storage};
use crate::state::expiry::report_age::MaxReportAge;
use crate::state::operations::Operation;
use crate::state::schema::create_aged_levels_key;
use crate::storage::Storage;
use crate::test_data::{create_entry, create_report, hash_identifier};
use crate::types::config::StoreOptions;

const TODAY: i64 = 1_000;

/// Even numbers are 9 days old, and odd ones 20.
fn create_save(number: i64, revision: u64) -> Operation {
    let mut report = create_report(&format!("case-{number:04}"), &[number as u8]);
    report.content.confirmed_at_ms = (TODAY - if number % 2 == 0 { 9 } else { 20 }) * DAY_MS;
    (report.content.expires_at_ms, report.content.revision) = (None, revision);
    Operation::Save(report)
}

fn create_step(manifest_version: u32, days: Option<u32>) -> Operation {
    Operation::ApplyReportAge(MaxReportAge {
        manifest_version,
        days,
    })
}

/// Applies each of `commands` in one transaction, and returns the number of live reports.
async fn apply_commands(storage: &mut Storage, day: i64, commands: Vec<Vec<Operation>>) -> u64 {
    let applied = storage.machine.get_current().progress.applied;
    let entries = (applied.map_or(0, |log_id| log_id.index + 1)..)
        .zip(commands)
        .map(|(index, operations)| create_entry(index, Some(day * DAY_MS), operations));
    apply_entries(&mut storage.machine, entries.collect())
        .await
        .unwrap();
    storage.machine.get_current().progress.live_report_count
}

#[tokio::test]
async fn writes_and_a_restart_during_a_sweep_leave_every_report_with_the_new_maximum() {
    let (directory, options) = (TempDir::new().unwrap(), StoreOptions::default());
    let mut storage = open_storage(directory.path(), &options).await.unwrap();
    let saves = (0..3_000).map(|number| create_save(number, 1));
    let commands = vec![
        vec![Operation::StartLookAhead],
        saves.collect(),
        vec![create_step(2, Some(10))],
    ];
    assert_eq!(
        apply_commands(&mut storage, TODAY, commands).await,
        3_000 - 512
    );
    // Tables from the middle of a sweep must equal no manifest's maximum.
    let changes = storage.machine.get_current().state.read_changes(0, 0);
    assert_eq!(changes.unwrap().max_report_age_days, Some(0));
    drop(storage);
    tokio::task::yield_now().await;
    let mut storage = open_storage(directory.path(), &options).await.unwrap();

    // Each write affects a young and an old report, on both sides of the sweep's position.
    let retractions = [0, 1, 2_000, 2_001].map(|number| Operation::Retract {
        report_id: format!("case-{number:04}"),
    });
    let amendments = [2, 3, 2_002, 2_003].map(|number| create_save(number, 2));
    let mut commands = vec![retractions.into(), amendments.into()];
    commands.extend(vec![vec![create_step(2, Some(10))]; 2]);
    assert_eq!(apply_commands(&mut storage, TODAY, commands).await, 1_498);

    let stale_steps = vec![vec![create_step(1, None)]; 3];
    assert_eq!(
        apply_commands(&mut storage, TODAY + 1, stale_steps).await,
        1_498
    );
    assert_eq!(
        apply_commands(&mut storage, TODAY + 2, vec![vec![]; 2]).await,
        0
    );
    let steps = vec![vec![create_step(3, None)]; 3];
    assert_eq!(apply_commands(&mut storage, TODAY + 2, steps).await, 2_996);
    let state = storage.machine.get_current().state;
    assert_eq!(state.list_expired_reports(i64::MAX, None, 1).unwrap(), []);
    assert_eq!(
        apply_commands(&mut storage, TODAY + 99, vec![vec![]]).await,
        2_996
    );
}

#[tokio::test]
async fn one_step_sweeps_few_reports_with_many_identifiers() {
    let directory = TempDir::new().unwrap();
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let saves = (0..40).map(|number| {
        let mut report = create_report(&format!("case-{number}"), &Vec::from_iter(0..=u8::MAX));
        report.content.confirmed_at_ms = 0;
        Operation::Save(report)
    });
    apply_commands(&mut storage, TODAY, vec![saves.collect()]).await;
    for expected_count in [24, 8, 0] {
        let step = vec![vec![create_step(2, Some(10))]];
        assert_eq!(
            apply_commands(&mut storage, TODAY, step).await,
            expected_count
        );
    }
}

#[tokio::test]
async fn report_that_a_higher_maximum_revives_has_the_last_level_of_the_scoring_service() {
    let (directory, options) = (TempDir::new().unwrap(), StoreOptions::default());
    let mut storage = open_storage(directory.path(), &options).await.unwrap();
    let reports = [0, 1, 2].map(|number| create_report(&format!("case-{number:04}"), &[number]));
    let set_levels = reports.iter().map(|report| Operation::RestoreServiceLevel {
        report_id: report.content.report_id.clone(),
        hash: hash_identifier(&report.content.identifiers[0]),
        level: 4,
    });
    let commands = vec![
        vec![Operation::SetScorer(ScorerSettings::ServiceWithFloor)],
        (0..3).map(|number| create_save(number, 1)).collect(),
        set_levels.collect(),
        vec![create_step(2, Some(10))],
    ];
    assert_eq!(apply_commands(&mut storage, TODAY, commands).await, 2);
    assert_eq!(
        apply_commands(&mut storage, TODAY + 2, vec![vec![]; 2]).await,
        0
    );
    let report_id = "case-0002".to_owned();
    let key = create_aged_levels_key(&report_id);
    let commands = vec![
        vec![Operation::Retract { report_id }],
        vec![create_step(3, None)],
    ];
    assert_eq!(apply_commands(&mut storage, TODAY + 2, commands).await, 2);
    let state = storage.machine.get_current().state;
    for report in &reports[..2] {
        let level = state.index.get(&report.tokens[0]).unwrap().service_level();
        assert_eq!(ScorerSettings::get_last_answer(level), Some(4));
    }
    assert_eq!(state.read_value::<Vec<u8>>(&key).unwrap(), None);
}
