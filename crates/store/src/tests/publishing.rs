//! Shards, their changes, log positions and the write gate.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nilhaven_crypto::TokenHash;
use nilhaven_standby::DayLevels;
use nilhaven_store::{BUCKET_COUNT, LogPosition, Store, StoreError, Unavailability};
use tokio::sync::{mpsc, oneshot};

use super::harness::{
    Group, apply, create_report, create_reports, create_token, get_host, look_up_level,
    save_with_retries, simulated_test, wait_until,
};

const TOKEN_COUNT: u64 = 300;

/// The levels that were scanned for each label.
type Tables = HashMap<Vec<u8>, HashMap<TokenHash, DayLevels>>;

pub async fn find_publisher(group: &Group) -> &Store {
    let store = group.get_store(group.find_leader().await);
    wait_until("the leader has a position", || {
        store.get_leader_position().is_some()
    })
    .await;
    store
}

/// Saves 100 reports on random tokens, and retracts some earlier ones.
async fn write_randomly(store: &Store, round: u64) {
    let numbers = round * 100..(round + 1) * 100;
    let reports = numbers.clone().map(|number| {
        create_report(
            format!("case-{number}"),
            &[rand::random_range(0..TOKEN_COUNT)],
        )
    });
    save_with_retries(store, reports.collect()).await;
    let retractions = (0..40).map(async |_| {
        let report_id = format!("case-{}", rand::random_range(0..numbers.end));
        while store.retract_report(&report_id).await.is_err() {}
    });
    futures::future::join_all(retractions).await;
}

async fn assert_tables_match_lookups(store: &Store, tables: &Tables) {
    let view = store.read_changes(usize::MAX).await.unwrap();
    let changes = view.changes.unwrap();
    let get_level = |levels: &DayLevels| levels.get_level(*view.unix_days.start());
    for number in 0..TOKEN_COUNT {
        let hash = create_token(number).to_hash();
        let bucket = (hash.to_parts().0 >> 52) as u16;
        let (_, label) = view
            .shards
            .iter()
            .find(|(buckets, _)| buckets.contains(&bucket))
            .unwrap();
        let base_level = tables[label.as_ref().unwrap()]
            .get(&hash)
            .map_or(0, get_level);
        let level = look_up_level(store, number).unwrap();
        assert_eq!(
            (changes.iter().find(|change| change.0 == hash)).map(|(hash, base, levels)| (
                *hash,
                get_level(base),
                get_level(levels)
            )),
            (level != base_level).then_some((hash, base_level, level))
        );
    }
}

#[apply(simulated_test)]
async fn shards_plus_changes_equal_the_live_levels_across_splits_snapshots_and_restarts() {
    let mut group = Group::new(3);
    group.options.retained_log_bytes = 0;
    group.start_all().await;
    let mut tables = Tables::new();
    let layouts: [Range<u16>; 5] = [
        0..BUCKET_COUNT,
        1000..1500,
        0..1200,
        3000..BUCKET_COUNT,
        900..3001,
    ];
    for (round, buckets) in (0..).zip(layouts) {
        let store = find_publisher(&group).await;
        let scan = store.begin_shard(buckets).await.unwrap();
        write_randomly(store, 2 * round).await;
        tables.insert(
            vec![round as u8],
            scan.read_levels().unwrap().into_iter().collect(),
        );
        write_randomly(store, 2 * round + 1).await;
        if round > 0 {
            assert_tables_match_lookups(store, &tables).await;
        }
        assert!(store.commit_shard(&scan, vec![round as u8]).await.unwrap());
        assert_tables_match_lookups(store, &tables).await;
    }
    let store = find_publisher(&group).await;
    assert!(store.read_changes(0).await.unwrap().changes.is_none());
    write_randomly(store, 10).await;
    let position = store.confirm_leadership().await.unwrap();

    group.kill_all();
    group.erase_disk(1);
    group.start_all().await;
    for (_, store) in group.list_running() {
        assert_tables_match_lookups(store, &tables).await;
    }
    assert!(find_publisher(&group).await.get_leader_position() > Some(position));
}

#[apply(simulated_test)]
async fn overlapping_build_cancels_an_earlier_one_and_positions_pass_another_history() {
    let group = Group::start(1).await;
    let store = find_publisher(&group).await;
    let [first, second] = [
        store.begin_shard(0..10).await.unwrap(),
        store.begin_shard(9..20).await.unwrap(),
    ];
    assert!(first.read_levels().is_none());
    assert!(!store.commit_shard(&first, vec![1]).await.unwrap());
    assert!(store.commit_shard(&second, vec![2]).await.unwrap());
    let view = store.read_changes(usize::MAX).await.unwrap();
    assert_eq!(
        view.shards,
        [
            (0..9, None),
            (9..20, Some(vec![2])),
            (20..BUCKET_COUNT, None)
        ]
    );
    assert!(view.changes.is_none());

    let other = LogPosition {
        epoch: 7,
        term: u64::MAX,
        ..LogPosition::default()
    };
    store.advance_past(other).await.unwrap();
    assert!(store.get_leader_position() > Some(other));
}

#[apply(simulated_test)]
async fn large_import_discards_the_shards() {
    let mut group = Group::new(1);
    group.options.request_timeout_ms = 60_000;
    group.start_all().await;
    let store = find_publisher(&group).await;
    let scan = store.begin_shard(0..BUCKET_COUNT).await.unwrap();
    assert!(store.commit_shard(&scan, vec![1]).await.unwrap());
    store
        .import_reports(create_reports(0..270_000))
        .await
        .unwrap();
    let view = store.read_changes(usize::MAX).await.unwrap();
    assert_eq!(view.shards, [(0..BUCKET_COUNT, None)]);
    let scan = store.begin_shard(0..BUCKET_COUNT).await.unwrap();
    assert_eq!(scan.read_levels().unwrap().len(), 270_000);
}

#[apply(simulated_test)]
async fn acknowledgements_wait_for_the_gate_of_the_leader() {
    let group = Group::start(3).await;
    let leader = group.find_leader().await;
    let follower = group.get_store((leader + 1) % 3);
    let (sender, mut calls) = mpsc::unbounded_channel();
    get_host(group.get_store(leader)).set_write_gate(Arc::new(move |position, is_import| {
        let (decision, receiver) = oneshot::channel();
        let _ = sender.send((position, is_import, decision));
        Box::pin(async { receiver.await.is_ok() })
    }));
    // A waiting write does not hold up later ones, of which all are duplicates or retractions.
    let mut waiting = Vec::new();
    let mut previous_position = LogPosition::default();
    for index in 0..7 {
        let store = follower.clone();
        let write = tokio::spawn(async move {
            match index {
                4 => store.import_reports(create_reports(0..1)).await.map(drop),
                5 => store.import_reports(create_reports(0..300)).await.map(drop),
                6 => store.retract_report("report-0").await.map(drop),
                _ => store.save_reports(create_reports(0..1)).await.map(drop),
            }
        });
        let (position, is_import, decision) = calls.recv().await.unwrap();
        assert!(position > previous_position && is_import == (index == 5));
        previous_position = position;
        waiting.push((write, decision));
    }
    for (write, decision) in waiting {
        tokio::time::sleep(Duration::from_millis(10)).await;
        assert!(!write.is_finished());
        decision.send(()).unwrap();
        write.await.unwrap().unwrap();
    }
    drop(calls);
    let result = follower.save_reports(create_reports(1..2)).await;
    assert!(matches!(
        result,
        Err(StoreError::Unavailable(Unavailability::Unpublished))
    ));
}
