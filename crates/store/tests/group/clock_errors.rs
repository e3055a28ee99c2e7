//! The correction of a state that a leader wrote under a wrong clock.

use std::sync::Arc;

use nilhaven_scoring::ScorerConfig;
use nilhaven_store::{BUCKET_COUNT, ReportState, Store};

use crate::harness::{Group, create_report, look_up_level, save_with_retries, wait_until};

const DAY_MS: i64 = 86_400_000;

fn set_time(store: &Store, time_ms: i64) {
    store.set_unix_clock(Arc::new(move || Some(time_ms as u64)));
}

#[tokio::test]
async fn shard_that_was_built_under_a_wrong_clock_is_discarded_after_the_correction() {
    let mut group = Group::new(1);
    group.scorers[0] = ScorerConfig::RecencyDecay {
        half_life_days: 1.0,
        thresholds: [0.2, 0.4, 0.8],
    };
    group.start_all().await;
    let (store, report) = (group.get_store(0), create_report("case-1", &[1]));
    let next_noon_ms = (report.content.confirmed_at_ms / DAY_MS + 1) * DAY_MS + DAY_MS / 2;
    save_with_retries(store, vec![report]).await;
    for (error_days, wrong_level) in [(365, 1), (1, 2), (-1, 4), (-365, 4)] {
        set_time(store, next_noon_ms + error_days * DAY_MS);
        let scan = store.begin_shard(0..BUCKET_COUNT).await.unwrap();
        assert!(store.commit_shard(&scan, Vec::new()).await.unwrap());
        assert_eq!(look_up_level(store, 1), Some(wrong_level));
        set_time(store, next_noon_ms);
        group.wait_for_level(1, 3).await;
        let shards = store.read_changes(0).await.unwrap().shards;
        assert_eq!(shards, [(0..BUCKET_COUNT, None)]);
    }
}

#[tokio::test]
async fn purge_spares_a_report_that_has_expired_only_by_the_clock_of_the_leader() {
    let group = Group::start(3).await;
    let leader = group.find_leader().await;
    let follower = group.get_store((leader + 1) % 3);
    let mut report = create_report("case-1", &[1]);
    let now_ms = report.content.confirmed_at_ms;
    report.content.expires_at_ms = Some(now_ms + DAY_MS);
    for (_, store) in group.list_running() {
        set_time(store, now_ms + 2 * DAY_MS);
    }
    save_with_retries(follower, vec![report]).await;
    let record = follower.get_report("case-1").await.unwrap().unwrap();
    assert_eq!(record.state, ReportState::Expired);

    set_time(follower, now_ms);
    assert_eq!(
        follower
            .purge_reports(i64::MAX, i64::MAX, None)
            .await
            .unwrap()
            .0,
        0
    );
    for (_, store) in group.list_running() {
        set_time(store, now_ms);
    }
    wait_until("the report counts again", || {
        look_up_level(follower, 1) == Some(1)
    })
    .await;
}
