//! Staged reports: when they count, and what their commit guarantees.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use nilhaven_store::{BUCKET_COUNT, LogPosition, RetractOutcome, SaveOutcome, Store, StoreError};

use super::harness::{
    Group, apply, create_report, create_reports, create_token, get_host, save_with_retries,
    simulated_test, wait_for_lookup,
};
use super::publishing::find_publisher;
use super::scoring::{create_config, start_constant_service, start_group_with_service};

/// The first reports of an import, which go through the delta.
const UNHIDDEN_COUNT: usize = 512;

/// Returns the number of levels in the new shard.
async fn rebuild_shard(store: &Store, buckets: Range<u16>) -> usize {
    let scan = store.begin_shard(buckets).await.unwrap();
    let level_count = scan.read_levels().unwrap().len();
    assert!(store.commit_shard(&scan, vec![1]).await.unwrap());
    level_count
}

async fn stage_after_publication(store: &Store, numbers: Range<u64>) -> Vec<LogPosition> {
    rebuild_shard(store, 0..BUCKET_COUNT).await;
    let (outcomes, positions) = store.stage_reports(create_reports(numbers)).await.unwrap();
    assert!(
        outcomes
            .iter()
            .all(|&outcome| outcome == SaveOutcome::Created)
    );
    positions
}

async fn count_flagged(store: &Store, numbers: Range<u64>) -> usize {
    let mut count = 0;
    for number in numbers {
        count += usize::from(wait_for_lookup(store, number).await > 0);
    }
    count
}

async fn count_changes(store: &Store) -> usize {
    store
        .read_changes(usize::MAX)
        .await
        .unwrap()
        .changes
        .unwrap()
        .len()
}

#[apply(simulated_test)]
async fn staged_reports_count_exactly_when_a_shard_or_the_delta_has_them() {
    let mut group = Group::start(3).await;
    let store = find_publisher(&group).await;
    let positions = stage_after_publication(store, 0..3000).await;
    assert_eq!(count_flagged(store, 0..3000).await, UNHIDDEN_COUNT);
    assert_eq!(count_changes(store).await, UNHIDDEN_COUNT);

    let early_scan = store.begin_shard(0..BUCKET_COUNT).await.unwrap();
    assert!(
        !store
            .commit_staged_reports(positions.clone())
            .await
            .unwrap()
    );
    assert_eq!(early_scan.read_levels().unwrap().len(), UNHIDDEN_COUNT);
    assert!(store.commit_shard(&early_scan, vec![2]).await.unwrap());
    assert_eq!(count_flagged(store, 0..3000).await, UNHIDDEN_COUNT);

    let first_count = rebuild_shard(store, 0..BUCKET_COUNT / 2).await;
    let (_, later_positions) = store
        .stage_reports(create_reports(3000..4000))
        .await
        .unwrap();
    group.kill_all();
    group.erase_disk(1);
    group.start_all().await;
    for (_, store) in group.list_running() {
        for number in UNHIDDEN_COUNT as u64..3000 {
            let is_in_first_half = create_token(number).to_hash().to_parts().0 >> 63 == 0;
            assert_eq!(wait_for_lookup(store, number).await > 0, is_in_first_half);
        }
    }
    let store = find_publisher(&group).await;
    assert!(
        !store
            .commit_staged_reports(positions.clone())
            .await
            .unwrap()
    );
    let second_count = rebuild_shard(store, BUCKET_COUNT / 2..BUCKET_COUNT).await;
    assert!(!store.commit_staged_reports(later_positions).await.unwrap());
    assert!(store.commit_staged_reports(positions).await.unwrap());
    let published_count = first_count + second_count + count_changes(store).await;
    assert_eq!(published_count, 3000 + UNHIDDEN_COUNT);
    assert_eq!(count_flagged(store, 0..4000).await, published_count);
}

#[apply(simulated_test)]
async fn small_import_and_one_without_shards_need_no_rebuild() {
    let group = Group::start(1).await;
    let store = find_publisher(&group).await;
    let (_, positions) = store.stage_reports(create_reports(0..2000)).await.unwrap();
    assert!(store.commit_staged_reports(positions).await.unwrap());
    let positions = stage_after_publication(store, 2000..2300).await;
    assert!(store.commit_staged_reports(positions).await.unwrap());
    assert_eq!(count_flagged(store, 0..2300).await, 2300);
}

#[apply(simulated_test)]
async fn acknowledged_writes_apply_at_once_to_staged_reports() {
    let group = Group::start(1).await;
    let store = find_publisher(&group).await;
    let positions = stage_after_publication(store, 0..1000).await;
    let mut reports = create_reports(900..901);
    reports.push(create_report("live", &[901]));
    let outcomes = save_with_retries(store, reports).await;
    assert_eq!(outcomes, [SaveOutcome::Duplicate, SaveOutcome::Created]);
    assert_eq!(
        store.retract_report("report-902").await.unwrap(),
        RetractOutcome::Retracted
    );

    let mut reports = create_reports(902..904);
    reports.extend([
        create_report("report-904", &[1]),
        create_report("second", &[905]),
    ]);
    let (outcomes, _) = store.stage_reports(reports).await.unwrap();
    use SaveOutcome::{Conflict, Created, Duplicate, Retracted};
    assert_eq!(outcomes, [Retracted, Duplicate, Conflict, Created]);
    assert_eq!(count_flagged(store, 900..902).await, 2);
    assert_eq!(count_flagged(store, 902..1000).await, 0);
    assert_eq!(count_changes(store).await, UNHIDDEN_COUNT + 2);

    assert!(!store.commit_staged_reports(positions).await.unwrap());
    assert_eq!(rebuild_shard(store, 0..BUCKET_COUNT).await, 999);
    assert_eq!(wait_for_lookup(store, 902).await, 0);
}

#[apply(simulated_test)]
async fn staged_revision_of_a_saved_report_is_never_hidden() {
    let group = Group::start(1).await;
    let store = find_publisher(&group).await;
    save_with_retries(store, vec![create_report("case", &[5000, 5001])]).await;
    stage_after_publication(store, 0..1000).await;
    let mut amended = create_report("case", &[5001, 5002]);
    amended.content.revision = 2;
    store.stage_reports(vec![amended]).await.unwrap();
    assert_eq!(count_flagged(store, 5000..5001).await, 0);
    assert_eq!(count_flagged(store, 5001..5003).await, 2);
}

#[apply(simulated_test)]
async fn commit_fails_if_old_disks_lack_a_staged_batch() {
    let mut group = Group::start(1).await;
    group.kill_all();
    group.save_disk(0);
    group.start_all().await;
    let mut positions = stage_after_publication(find_publisher(&group).await, 0..10).await;
    group.kill_all();
    group.restore_disk(0);
    group.start_all().await;
    let store = find_publisher(&group).await;
    let later_positions = stage_after_publication(store, 10..20).await;
    positions.extend(&later_positions);
    let result = store.commit_staged_reports(positions).await;
    assert!(
        matches!(result, Err(StoreError::StagedBatchesLost)),
        "{result:?}"
    );
    assert!(store.commit_staged_reports(later_positions).await.unwrap());
}

#[apply(simulated_test)]
async fn abandoned_import_is_committed() {
    let mut group = Group::new(1);
    group.options.staging_idle_timeout_ms = 500;
    group.start_all().await;
    let store = find_publisher(&group).await;
    store.stage_reports(create_reports(0..1000)).await.unwrap();
    group
        .wait_for_level(999, wait_for_lookup(store, 0).await)
        .await;
    assert_eq!(count_flagged(store, 0..1000).await, 1000);
}

#[apply(simulated_test)]
async fn commit_of_an_abandoned_import_passes_the_write_gate_until_it_has_finished() {
    let mut group = Group::new(1);
    group.options.staging_idle_timeout_ms = 500;
    group.start_all().await;
    let store = find_publisher(&group).await;
    let gate_count = Arc::new(AtomicU32::new(0));
    let counter = gate_count.clone();
    stage_after_publication(store, 0..1000).await;
    get_host(store).set_write_gate(Arc::new(move |_, _| {
        counter.fetch_add(1, Ordering::SeqCst);
        Box::pin(async { true })
    }));
    // No shard is rebuilt, so the commit stays unfinished.
    super::harness::wait_until("two writes have reached the gate", || {
        gate_count.load(Ordering::SeqCst) >= 2
    })
    .await;
}

#[apply(simulated_test)]
async fn staging_pauses_before_the_delta_overflows() {
    let group = Group::start(1).await;
    let store = find_publisher(&group).await;
    rebuild_shard(store, 0..BUCKET_COUNT).await;
    let numbers = Vec::from_iter(0..1 << 17);
    for chunk in numbers.chunks(1 << 13) {
        let reports = chunk
            .chunks(64)
            .map(|tokens| create_report(tokens[0], tokens));
        store.wait_for_staging_capacity().await.unwrap();
        save_with_retries(store, reports.collect()).await;
    }
    let result = store.wait_for_staging_capacity().await;
    assert!(
        matches!(result, Err(StoreError::StagingPaused)),
        "{result:?}"
    );
    for buckets in store.read_changes(0).await.unwrap().outdated_shards {
        rebuild_shard(store, buckets).await;
    }
    store.wait_for_staging_capacity().await.unwrap();
}

#[tokio::test]
async fn service_levels_of_an_import_do_not_overflow_the_delta() {
    // Level 9 is an invalid reply, so every token stays unscored until it is in a shard.
    let service_level = Arc::new(AtomicU32::new(9));
    let service = start_constant_service(&service_level);
    let group = start_group_with_service(1, create_config(&service, 86_400)).await;
    let store = find_publisher(&group).await;
    let numbers = Vec::from_iter(0..280_000);
    for chunk in numbers.chunks(1 << 13) {
        let reports = chunk
            .chunks(4)
            .map(|tokens| create_report(tokens[0], tokens));
        save_with_retries(store, reports.collect()).await;
    }
    rebuild_shard(store, 0..BUCKET_COUNT).await;
    service_level.store(2, Ordering::Relaxed);
    let publish_until_scored = async {
        while store.get_status().unscored_count > 1_000 {
            for buckets in store.read_changes(0).await.unwrap().outdated_shards {
                rebuild_shard(store, buckets).await;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    (tokio::time::timeout(Duration::from_secs(300), publish_until_scored).await).unwrap();
    let shards = store.read_changes(0).await.unwrap().shards;
    assert_eq!(shards, [(0..BUCKET_COUNT, Some(vec![1]))]);
}
