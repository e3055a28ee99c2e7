//! Levels at a given time: in lookups, in shards, and while the expiry cursor has a backlog.

use std::collections::HashMap;
use std::sync::Arc;

use futures::FutureExt;
use nilhaven_scoring::ScorerConfig;
use nilhaven_store::{BUCKET_COUNT, Store, StoreError};

use super::clock_errors::{DAY_MS, set_time, set_time_in_doubt};
use super::harness::{
    Group, apply, create_report, create_reports, create_token, look_up, look_up_level_at,
    save_with_retries, set_clock, simulated_test, wait_until,
};

/// Sets the time, and waits until the leader schedules reports.
pub async fn start_look_ahead(store: &Store, time_ms: i64) {
    set_time(store, time_ms);
    let mut probe = create_report("probe", &[u64::MAX]);
    probe.content.expires_at_ms = Some(time_ms + 1);
    save_with_retries(store, vec![probe]).await;
    wait_until("the probe is scheduled", || {
        look_up_level_at(store, u64::MAX, time_ms as u64 + 1) == Some(0)
    })
    .await;
    while store.retract_report("probe").await.is_err() {}
}

/// Commits one shard, and returns its levels of tokens 0 to 2 on the four days from `first_day`.
pub async fn build_shard(store: &Store, first_day: u32) -> [[u8; 4]; 3] {
    let scan = store.begin_shard(0..BUCKET_COUNT).await.unwrap();
    let table: HashMap<_, _> = scan.read_levels().unwrap().into_iter().collect();
    assert!(store.commit_shard(&scan, vec![7]).await.unwrap());
    [0, 1, 2].map(|number| {
        let levels = table.get(&create_token(number).to_hash());
        [0, 1, 2, 3].map(|offset| levels.map_or(0, |levels| levels.get_level(first_day + offset)))
    })
}

#[apply(simulated_test)]
async fn shard_has_the_levels_of_each_midnight_and_lookups_those_of_each_millisecond() {
    let mut group = Group::new(1);
    group.scorers[0] = ScorerConfig::ReportCount {
        thresholds: [2.0, 3.0, 4.0],
    };
    group.start_all().await;
    let store = group.get_store(0);
    start_look_ahead(store, 10 * DAY_MS).await;
    let noon_ms = 11 * DAY_MS + DAY_MS / 2;
    let expiries = [
        (0, 11 * DAY_MS),
        (0, 13 * DAY_MS),
        (0, 99 * DAY_MS),
        (1, noon_ms),
        (2, 14 * DAY_MS),
    ];
    let reports = expiries.map(|(token_number, expires_at_ms)| {
        let mut report = create_report(format!("case-{expires_at_ms}"), &[token_number]);
        report.content.expires_at_ms = Some(expires_at_ms);
        report
    });
    save_with_retries(store, reports.into()).await;
    assert_eq!(
        build_shard(store, 10).await,
        [[3, 2, 2, 1], [1, 1, 0, 0], [1; 4]]
    );
    assert_eq!(look_up_level_at(store, 1, noon_ms as u64 - 1), Some(1));
    assert_eq!(look_up_level_at(store, 1, noon_ms as u64), Some(0));
    assert_eq!(store.read_changes(0).await.unwrap().unix_days, 10..=13);

    set_time(store, noon_ms);
    group.wait_for_level(1, 0).await;
    let view = store.read_changes(usize::MAX).await.unwrap();
    assert_eq!(view.unix_days, 11..=13);
    let changes = view.changes.unwrap().into_iter();
    assert!(
        changes
            .map(|(hash, base, levels)| (hash, base.get_level(11), levels.get_level(11)))
            .eq([(create_token(1).to_hash(), 1, 0)])
    );
    assert_eq!(
        build_shard(store, 11).await,
        [[2, 2, 1, 1], [0; 4], [1, 1, 1, 0]]
    );
}

#[apply(simulated_test)]
async fn level_decays_at_midnight_in_lookups_and_shards_alike() {
    let mut group = Group::new(1);
    group.scorers[0] = ScorerConfig::RecencyDecay {
        half_life_days: 1.0,
        thresholds: [0.2, 0.4, 0.8],
    };
    group.start_all().await;
    let store = group.get_store(0);
    start_look_ahead(store, 10 * DAY_MS).await;
    let mut report = create_report("case-1", &[0]);
    report.content.confirmed_at_ms = 10 * DAY_MS;
    save_with_retries(store, vec![report]).await;
    assert_eq!(build_shard(store, 10).await[0], [4, 3, 2, 1]);
    for (day, expected) in (10..).zip([4, 3, 2, 1]) {
        for time_ms in [day * DAY_MS, (day + 1) * DAY_MS - 1] {
            assert_eq!(look_up_level_at(store, 0, time_ms as u64), Some(expected));
        }
    }
    for (day, label) in [(13, Some(vec![7])), (14, None)] {
        set_time(store, day * DAY_MS);
        // Any command logs the new day.
        store.request_compaction().await.unwrap();
        assert_eq!(
            store.read_changes(0).await.unwrap().shards,
            [(0..BUCKET_COUNT, label)]
        );
    }
}

#[apply(simulated_test)]
async fn shard_of_an_earlier_day_is_outdated_once_a_rotation_should_have_replaced_it() {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    start_look_ahead(store, 10 * DAY_MS).await;
    build_shard(store, 10).await;
    let count_outdated_shards = async |time_ms| {
        set_time(store, time_ms);
        wait_until("the store has its time", || {
            store.get_time().expiry_ms >= Some(time_ms)
        })
        .await;
        // Any command logs the new day.
        store.request_compaction().await.unwrap();
        store.read_changes(0).await.unwrap().outdated_shards.len()
    };
    let hour_ms = DAY_MS / 24;
    assert_eq!(
        count_outdated_shards(11 * DAY_MS + hour_ms * 9 / 10).await,
        0
    );
    assert_eq!(count_outdated_shards(11 * DAY_MS + hour_ms).await, 1);
    assert_eq!(count_outdated_shards(13 * DAY_MS).await, 1);
    build_shard(store, 13).await;
    assert_eq!(count_outdated_shards(14 * DAY_MS - hour_ms).await, 0);
    assert_eq!(store.read_changes(0).await.unwrap().unix_days, 13..=16);
}

#[apply(simulated_test)]
async fn batch_selects_the_time_only_while_the_store_agrees() {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    let resolve_time = |batch_unix_ms| store.get_time().resolve_batch_time(batch_unix_ms).unix_ms;
    let resolve_day = |day: i64| resolve_time((day * DAY_MS) as u64) as i64 / DAY_MS;
    set_time(store, 10 * DAY_MS);
    wait_until("the store has its time", || resolve_day(40) == 10).await;
    assert_eq!([9, 11].map(resolve_day), [10; 2]);
    let batch_unix_ms = 10 * DAY_MS as u64 - 1;
    assert_eq!(resolve_time(batch_unix_ms), batch_unix_ms);
    // Wall clocks that step back cause such a doubt, and must revive no report.
    set_time_in_doubt(store, Some(9 * DAY_MS), 8 * DAY_MS..=10 * DAY_MS);
    wait_until("the store's time applies", || resolve_day(8) == 9).await;
    set_time_in_doubt(store, None, 8 * DAY_MS..=10 * DAY_MS);
    wait_until("the earliest time applies", || resolve_day(10) == 8).await;
}

/// Saves 5,000 reports at time 0, and then moves the clock to `delay_ms` after their `expires_at_ms`.
/// Returns each distinct lookup of the last one during the backlog, with whether the publisher could
/// read the levels, and then the size of the delta.
async fn observe_backlog(
    expires_at_ms: i64,
    delay_ms: i64,
) -> (Vec<(Option<u8>, bool)>, Option<usize>) {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    start_look_ahead(store, 0).await;
    let mut reports = create_reports(0..5_000);
    for report in &mut reports {
        report.content.expires_at_ms = Some(expires_at_ms);
    }
    for batch in reports.chunks(1_000) {
        save_with_retries(store, batch.to_vec()).await;
    }
    build_shard(store, 0).await;

    // The leader reads the clock between its expiry commands.
    let (sender, observations) = std::sync::mpsc::channel();
    let unix_ms = (expires_at_ms + delay_ms) as u64;
    set_clock(
        store,
        Arc::new({
            let store = store.clone();
            move || {
                // By their IDs, the reports of tokens 0 and 999 expire first and last.
                let is_indexed =
                    |number| look_up(&store, number).map(|features| features.is_some());
                let has_started = is_indexed(0) == Some(false);
                let level = look_up_level_at(&store, 999, unix_ms);
                let read = store.read_changes(0).now_or_never();
                let is_published = !matches!(read, Some(Err(StoreError::UnknownLevels)));
                if has_started && is_indexed(999) == Some(true) {
                    let _ = sender.send((level, is_published));
                }
                Some(unix_ms)
            }
        }),
    );
    group.wait_for_level(999, 0).await;
    // This drops the clock's clone of the store.
    set_time(store, unix_ms as i64);
    wait_until("all have expired", || {
        store.get_status().live_report_count == 0
    })
    .await;
    let mut observations = Vec::from_iter(observations.try_iter());
    observations.dedup();
    let changes = store.read_changes(usize::MAX).await.unwrap().changes;
    (observations, changes.map(|changes| changes.len()))
}

#[apply(simulated_test)]
async fn backlog_at_midnight_stops_neither_lookups_nor_publishing_and_adds_no_change() {
    assert_eq!(
        observe_backlog(DAY_MS, 20_000).await,
        (vec![(Some(0), true)], Some(0))
    );
}

#[apply(simulated_test)]
async fn backlog_at_another_time_stops_only_publishing() {
    assert_eq!(
        observe_backlog(DAY_MS / 2, 20_000).await,
        (vec![(Some(0), false)], Some(5_000))
    );
}

#[apply(simulated_test)]
async fn backlog_beyond_the_look_ahead_stops_publishing_at_once_and_lookups_after_three_seconds() {
    assert_eq!(observe_backlog(9 * DAY_MS, 1).await.0, [(Some(1), false)]);
    assert_eq!(observe_backlog(9 * DAY_MS, 3_001).await.0, [(None, false)]);
}
