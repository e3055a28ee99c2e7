//! Compares the state machine with a direct recomputation from the live reports, across restarts,
//! checkpoints and snapshots.

use std::collections::BTreeMap;

use nilhaven_api::{Category, LevelChange};
use nilhaven_crypto::Token;
use nilhaven_index::Features;
use openraft::RaftSnapshotBuilder;
use openraft::storage::RaftStateMachine;
use proptest::prelude::*;
use tempfile::TempDir;

use super::{apply_entries, open_storage};
use crate::state::operations::Operation;
use crate::state::scoring::tally::Tally;
use crate::storage::Storage;
use crate::test_data::{create_entry, create_report};
use crate::types::codec::encode;
use crate::types::config::StoreOptions;
use crate::types::report::{ReportState, StoredReport};

pub(super) const DAY_MS: i64 = 86_400_000;
const TOKEN_COUNT: u8 = 4;

/// Generates a save, an amendment, a change of level or a retraction among `report_count` IDs and `token_count` tokens.
pub(super) fn generate_operation(
    report_count: u16,
    token_count: u8,
) -> impl Strategy<Value = Operation> {
    let content = (
        prop::collection::vec(0..token_count, 1..3),
        0..7u8,
        0..9i64,
        prop::option::of(0..9u32),
        prop::option::of(-2..6i64),
        (
            prop::option::weighted(0.3, 1..=4u8),
            1..4u64,
            prop::bool::weighted(0.2),
        ),
    );
    (0..report_count, prop::option::weighted(0.75, content)).prop_map(|(number, content)| {
        let report_id = format!("case-{number}");
        let Some((tokens, category_index, day, amount_exponent, expiry_day, change)) = content
        else {
            return Operation::Retract { report_id };
        };
        let (level, revision, changes_only_level) = change;
        if changes_only_level {
            return Operation::ChangeLevel(LevelChange {
                report_id,
                revision,
                level,
            });
        }
        let mut report = create_report(&report_id, &tokens);
        (report.content.level, report.content.revision) = (level, revision);
        if day == 0 {
            report.tokens.pop();
            report
                .content
                .victims
                .extend(report.content.identifiers.pop());
        }
        report.content.category = Category::from_index(category_index).unwrap();
        report.content.confirmed_at_ms = day * DAY_MS;
        report.content.amount_minor = amount_exponent.map(|exponent| 10u64.pow(exponent));
        report.content.expires_at_ms = expiry_day.map(|day| day * DAY_MS);
        Operation::Save(report)
    })
}

/// Per report ID: the report, or `None` once it is retracted.
type Reference = BTreeMap<String, Option<StoredReport>>;

fn assert_matches_reference(storage: &Storage, reference: &Reference, unix_time_ms: i64) {
    let current = storage.machine.get_current();
    let live: Vec<_> = reference
        .values()
        .flatten()
        .filter(|report| {
            report
                .content
                .expires_at_ms
                .is_none_or(|time_ms| time_ms > unix_time_ms)
        })
        .collect();
    for token in (0..TOKEN_COUNT).map(|number| Token([number; 16])) {
        let flagging = live.iter().filter(|report| report.tokens.contains(&token));
        let expected = flagging
            .map(|report| report.to_features())
            .reduce(Features::merge);
        assert_eq!(
            current.state.index.get(&token).map(Features::to_bits),
            expected.map(Features::to_bits)
        );
    }
    for number in 0..TOKEN_COUNT {
        let identifier = create_report("probe", &[number])
            .content
            .identifiers
            .remove(0);
        let found = current
            .state
            .search_reports(&identifier, "", usize::MAX)
            .unwrap();
        let found: Vec<_> = found.iter().flat_map(|record| &record.report).collect();
        let stored = reference.values().flatten();
        let expected: Vec<_> = stored
            .filter(|report| {
                report
                    .content
                    .iter_all_identifiers()
                    .any(|other| *other == identifier)
            })
            .collect();
        assert_eq!(found, expected);
    }
    let records = current
        .state
        .read_reports(None, usize::MAX, usize::MAX)
        .unwrap();
    assert_eq!(records.len(), reference.len());
    assert_eq!(
        records
            .iter()
            .filter(|record| record.state == ReportState::Live)
            .count(),
        live.len()
    );
    assert_eq!(current.progress.live_report_count, live.len() as u64);
}

async fn run_steps(steps: Vec<(Vec<Operation>, i64, u8)>) {
    let options = StoreOptions {
        checkpoint_interval_changes: 30,
        ..StoreOptions::default()
    };
    let directory = TempDir::new().unwrap();
    let mut storage = open_storage(directory.path(), &options).await.unwrap();
    let (mut reference, mut entries) = (Reference::new(), Vec::new());
    for (index, (operations, day, action)) in steps.into_iter().enumerate() {
        for operation in &operations {
            match operation {
                Operation::Save(report) => {
                    let entry = reference.entry(report.content.report_id.clone());
                    if let Some(saved) = entry.or_insert(Some(report.clone()))
                        && saved.content.revision < report.content.revision
                    {
                        *saved = report.clone();
                    }
                }
                Operation::ChangeLevel(change) => {
                    if let Some(Some(StoredReport { content, .. })) =
                        reference.get_mut(&change.report_id)
                        && content.revision < change.revision
                    {
                        (content.level, content.revision) = (change.level, change.revision);
                    }
                }
                Operation::Retract { report_id } => drop(reference.insert(report_id.clone(), None)),
                _ => {}
            }
        }
        entries.push(create_entry(index as u64, Some(day * DAY_MS), operations));
        if action < 8 {
            continue;
        }
        apply_entries(&mut storage.machine, std::mem::take(&mut entries))
            .await
            .unwrap();
        if action == 8 {
            let snapshot = storage.machine.build_snapshot().await.unwrap();
            storage
                .machine
                .install_snapshot(&snapshot.meta, snapshot.snapshot)
                .await
                .unwrap();
        } else if action == 10 {
            let state = storage.machine.get_current().state;
            storage.rewrite_state(&state, u64::MAX).await.unwrap();
        } else if action == 9 {
            drop(storage);
            // The log's writer task closes its database once it runs.
            tokio::task::yield_now().await;
            storage = open_storage(directory.path(), &options).await.unwrap();
        }
        assert_matches_reference(&storage, &reference, day * DAY_MS);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn state_equals_the_merge_of_live_reports(
        steps in prop::collection::vec((prop::collection::vec(generate_operation(24, TOKEN_COUNT), 0..5), -2..6i64, 0..24u8), 15),
    ) {
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(run_steps(steps));
    }
}

#[test]
fn tally_stays_small_and_exact_for_ten_thousand_reports() {
    let create_features = |number: u32| {
        Features::from_report(
            (number % 7) as u8,
            i64::from(number) * 60,
            Some(number.into()),
        )
    };
    let mut tally = Tally::default();
    (0..10_000).for_each(|number| tally.add_report(&create_features(number)));
    assert!(
        encode(&tally).len() < 200,
        "the tally has {} bytes",
        encode(&tally).len()
    );

    (0..9_998).for_each(|number| tally.remove_report(&create_features(number)).unwrap());
    assert_eq!(
        tally.to_features(),
        Some(create_features(9_998).merge(create_features(9_999)))
    );
    tally.remove_report(&create_features(9_999)).unwrap();
    assert_eq!(tally.to_features(), Some(create_features(9_998)));
}
