//! Compares lookups, and shards plus their changes, with levels that are recomputed from the reports.

use std::collections::{BTreeMap, HashMap};

use nilhaven_api::Category;
use nilhaven_crypto::{Token, TokenHash};
use nilhaven_index::Features;
use nilhaven_scoring::{ScorerConfig, ScorerSettings};
use nilhaven_standby::DayLevels;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::reference::DAY_MS;
use super::{apply_entries, open_storage};
use crate::state::applied::State;
use crate::state::expiry::report_age::MaxReportAge;
use crate::state::operations::Operation;
use crate::state::standby::shards::BUCKET_COUNT;
use crate::test_data::{create_entry, create_report};
use crate::types::config::StoreOptions;
use crate::types::report::StoredReport;

const TOKEN_COUNT: u8 = 16;
/// Every time in this test is a multiple of this.
const TICK_MS: i64 = DAY_MS / 4;

struct Reference {
    scorer: ScorerSettings,
    reports: BTreeMap<String, StoredReport>,
    time_ms: i64,
    max_age_days: Option<u32>,
}

impl Reference {
    fn generate_operation(&mut self, rng: &mut StdRng) -> Operation {
        if rng.random_bool(0.3)
            && let Some((report_id, _)) = self.reports.pop_first()
        {
            return Operation::Retract { report_id };
        }
        let report_id = format!("case-{}", rng.random::<u64>());
        let mut report = create_report(
            &report_id,
            &[(); 2].map(|()| rng.random_range(0..TOKEN_COUNT)),
        );
        report.content.category = Category::from_index(rng.random_range(0..7)).unwrap();
        report.content.confirmed_at_ms = self.time_ms - rng.random_range(0..3) * DAY_MS;
        let expires_at_ms = self.time_ms + rng.random_range(-2..24) * TICK_MS;
        report.content.expires_at_ms = rng.random_bool(0.97).then_some(expires_at_ms);
        report.content.level = rng.random_bool(0.2).then(|| rng.random_range(1..=4));
        if rng.random_bool(0.2)
            && let Some(amended) = self.reports.values().next_back()
        {
            report
                .content
                .report_id
                .clone_from(&amended.content.report_id);
            report.content.revision = amended.content.revision + 1;
        }
        self.reports
            .insert(report.content.report_id.clone(), report.clone());
        Operation::Save(report)
    }

    fn get_expiry_ms(&self, report: &StoredReport) -> Option<i64> {
        let is_too_old =
            |days: u32, day: i64| day - report.content.confirmed_at_ms / DAY_MS > days.into();
        let first_day = (self.max_age_days).and_then(|days| {
            (report.content.confirmed_at_ms / DAY_MS..).find(|&day| is_too_old(days, day))
        });
        [
            report.content.expires_at_ms,
            first_day.map(|day| day * DAY_MS),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    fn compute_level(&self, token: Token, time_ms: i64) -> u8 {
        let features = (self.reports.values())
            .filter(|report| report.tokens.contains(&token))
            .filter(|report| {
                self.get_expiry_ms(report)
                    .is_none_or(|expiry_ms| expiry_ms > time_ms)
            })
            .map(StoredReport::to_features)
            .reduce(Features::merge);
        self.scorer
            .compute_level(features, (time_ms / DAY_MS) as u32)
            .value()
    }

    fn assert_lookups_match(&self, state: &State) {
        let rules = state.rules.load_full().unwrap();
        for time_ms in (0..14).map(|tick| self.time_ms + tick * TICK_MS) {
            for token in list_tokens() {
                let mut levels = [0];
                rules.look_up_levels(state, time_ms as u64, &[token], &mut levels);
                assert_eq!(levels, [self.compute_level(token, time_ms)]);
            }
        }
        // A corrected clock leaves no timeline behind.
        for token in list_tokens() {
            let mut reports = self
                .reports
                .values()
                .filter(|report| report.tokens.contains(&token));
            let near_times = Some(self.time_ms + 1)..Some(self.time_ms + 5 * DAY_MS);
            assert!(
                state.timelines.get(token.to_hash()).is_empty()
                    || reports.any(|report| near_times.contains(&self.get_expiry_ms(report)))
            );
        }
    }

    /// Returns the number of days that it has compared.
    fn assert_table_matches(&self, state: &State, table: &HashMap<TokenHash, DayLevels>) -> usize {
        let view = state.read_changes(usize::MAX, 0).unwrap();
        let Some(changes) = view.changes else {
            return 0;
        };
        assert_eq!(i64::from(*view.unix_days.start()), self.time_ms / DAY_MS);
        for day in view.unix_days.clone() {
            for token in list_tokens() {
                let hash = token.to_hash();
                let mut level = table.get(&hash).map_or(0, |levels| levels.get_level(day));
                if let Some((_, base_levels, levels)) =
                    changes.iter().find(|change| change.0 == hash)
                {
                    assert_eq!(base_levels.get_level(day), level);
                    level = levels.get_level(day);
                }
                assert_eq!(
                    level,
                    self.compute_level(token, self.time_ms.max(i64::from(day) * DAY_MS))
                );
            }
        }
        view.unix_days.count()
    }
}

fn list_tokens() -> impl Iterator<Item = Token> {
    (0..TOKEN_COUNT).map(|number| Token([number; 16]))
}

async fn run_random_commands(config: ScorerConfig, seed: u64) {
    run_with_max_ages(config, seed, &[]).await;
}

/// Every 7th command applies the next of `max_ages`, in days.
async fn run_with_max_ages(config: ScorerConfig, seed: u64, max_ages: &[Option<u32>]) {
    let mut max_ages = max_ages.iter().cycle();
    let (directory, options) = (TempDir::new().unwrap(), StoreOptions::default());
    let mut storage = open_storage(directory.path(), &options).await.unwrap();
    let mut rng = StdRng::seed_from_u64(seed);
    let mut reference = Reference {
        scorer: ScorerSettings::new(&config).unwrap(),
        reports: BTreeMap::new(),
        time_ms: 1_000 * DAY_MS,
        max_age_days: None,
    };
    let (mut scanned, mut table, mut compared_day_count) = (None, HashMap::new(), 0);
    for index in 0..1_500u64 {
        let max_jump = if rng.random_bool(0.03) { 30 } else { 0 };
        reference.time_ms += rng.random_range(-max_jump..=max_jump + 1) * TICK_MS;
        let mut operations = Vec::from_iter(
            (0..rng.random_range(0..3)).map(|_| reference.generate_operation(&mut rng)),
        );
        let id = (index / 20).to_le_bytes();
        operations.extend(match (index, index % 20) {
            (0, _) => Some(Operation::SetScorer(reference.scorer.clone())),
            (10, _) => Some(Operation::StartLookAhead),
            (_, 5) => Some(Operation::BeginShard {
                id,
                buckets: 0..BUCKET_COUNT,
            }),
            (_, 12) => Some(Operation::CommitShard {
                id,
                label: Vec::new(),
            }),
            _ => None,
        });
        if index % 7 == 6
            && let Some(&days) = max_ages.next()
        {
            reference.max_age_days = days;
            let target = MaxReportAge {
                manifest_version: index as u32,
                days,
            };
            // One operation sweeps up to 1,024 records.
            operations.extend([target; 2].map(Operation::ApplyReportAge));
        }
        let entry = create_entry(index, Some(reference.time_ms), operations);
        apply_entries(&mut storage.machine, vec![entry])
            .await
            .unwrap();
        if index % 499 == 498 {
            drop(storage);
            // The log's writer task closes its database once it runs.
            tokio::task::yield_now().await;
            storage = open_storage(directory.path(), &options).await.unwrap();
        }
        let state = storage.machine.get_current().state;
        match index % 20 {
            8 => scanned = state.read_shard_levels(id, &(0..BUCKET_COUNT)),
            12 => table = scanned.take().into_iter().flatten().collect(),
            _ => {}
        }
        if index >= 10 {
            reference.assert_lookups_match(&state);
            compared_day_count += reference.assert_table_matches(&state, &table);
        }
    }
    assert!(
        compared_day_count > 1_000,
        "compared {compared_day_count} days"
    );
}

#[tokio::test]
async fn levels_match_the_reports_while_the_maximum_age_changes() {
    let max_ages = [Some(1), Some(4), None, Some(2), Some(2), Some(30), Some(3)];
    run_with_max_ages(ScorerConfig::default(), 3, &max_ages).await;
}

#[tokio::test]
async fn counted_levels_match_the_reports_at_every_time() {
    run_random_commands(
        ScorerConfig::ReportCount {
            thresholds: [2.0, 3.0, 4.0],
        },
        1,
    )
    .await;
}

#[tokio::test]
async fn decaying_levels_match_the_reports_at_every_time() {
    run_random_commands(
        ScorerConfig::RecencyDecay {
            half_life_days: 2.0,
            thresholds: [0.2, 0.4, 0.8],
        },
        2,
    )
    .await;
}

#[tokio::test]
async fn store_is_scheduling_until_the_look_ahead_has_passed_the_days_of_a_shard() {
    let (directory, options) = (TempDir::new().unwrap(), StoreOptions::default());
    let mut storage = open_storage(directory.path(), &options).await.unwrap();
    let mut report = create_report("case-1", &[1]);
    report.content.expires_at_ms = Some(1_003 * DAY_MS);
    for (index, operation, expected) in [
        (0, Operation::Save(report), true),
        (1, Operation::StartLookAhead, false),
    ] {
        let entry = create_entry(index, Some(1_000 * DAY_MS), vec![operation]);
        apply_entries(&mut storage.machine, vec![entry])
            .await
            .unwrap();
        let view = storage.machine.get_current().state.read_changes(0, 0);
        assert_eq!(view.unwrap().is_scheduling, expected);
    }
}
