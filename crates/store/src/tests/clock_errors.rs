//! The correction of a state that a leader wrote under a wrong clock.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use nilhaven_scoring::ScorerConfig;
use nilhaven_store::{BUCKET_COUNT, MaxReportAge, ReportState, Store};
use nilhaven_time::{TimeRange, TimeReading};

use super::harness::{
    Group, apply, create_report, create_reports, get_host, look_up, look_up_level,
    save_with_retries, set_clock, simulated_test, wait_for_lookup, wait_until,
};

pub const DAY_MS: i64 = 86_400_000;

pub fn set_time(store: &Store, time_ms: i64) {
    get_host(store).set_time_source(Arc::new(move || TimeReading::from_exact_time(time_ms)));
}

/// Makes reports expire by `expiry_ms`, while the present may have any of `times_ms`.
pub fn set_time_in_doubt(store: &Store, expiry_ms: Option<i64>, times_ms: RangeInclusive<i64>) {
    get_host(store).set_time_source(Arc::new(move || TimeReading {
        expiry_ms,
        doubt: Some(TimeRange::between(*times_ms.start(), *times_ms.end())),
        ..TimeReading::default()
    }));
}

#[apply(simulated_test)]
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
    for (error_days, wrong_level) in [(365, 1), (1, 2), (-4, 4), (-365, 4)] {
        set_time(store, next_noon_ms + error_days * DAY_MS);
        let scan = store.begin_shard(0..BUCKET_COUNT).await.unwrap();
        assert!(store.commit_shard(&scan, Vec::new()).await.unwrap());
        assert_eq!(wait_for_lookup(store, 1).await, wrong_level);
        set_time(store, next_noon_ms);
        group.wait_for_level(1, 3).await;
        let shards = store.read_changes(0).await.unwrap().shards;
        assert_eq!(shards, [(0..BUCKET_COUNT, None)]);
    }
}

#[apply(simulated_test)]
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

#[apply(simulated_test)]
async fn reports_that_are_saved_after_their_expiry_never_count() {
    let mut group = Group::new(1);
    group.options.request_timeout_ms = 30_000;
    group.start_all().await;
    let store = group.get_store(0);
    let mut reports = create_reports(0..10_000);
    for (expires_at_ms, report) in (0..).zip(&mut reports) {
        report.content.expires_at_ms = Some(expires_at_ms);
    }
    let outcomes = store.import_reports(reports).await.unwrap();
    assert_eq!(store.get_status().live_report_count, 0);
    assert_eq!(outcomes, [nilhaven_store::SaveOutcome::Created; 10_000]);
}

#[apply(simulated_test)]
async fn purge_waits_for_reports_whose_expiry_is_due() {
    let mut group = Group::new(1);
    group.options.request_timeout_ms = 30_000;
    group.start_all().await;
    let store = group.get_store(0);
    set_time(store, 0);
    let mut reports = create_reports(0..5_000);
    for report in &mut reports {
        report.content.expires_at_ms = Some(DAY_MS);
    }
    save_with_retries(store, reports).await;
    set_time(store, 2 * DAY_MS);
    let purge = store.purge_reports(i64::MAX, i64::MAX, None);
    assert_eq!(purge.await.unwrap(), (5_000, None));
}

#[apply(simulated_test)]
async fn levels_and_shards_are_withheld_only_while_a_doubt_about_the_time_affects_a_report() {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    set_time(store, 10 * DAY_MS);
    let mut reports = create_reports(0..2);
    reports[0].content.expires_at_ms = Some(5 * DAY_MS);
    reports[1].content.expires_at_ms = Some(15 * DAY_MS);
    save_with_retries(store, reports).await;
    let set_day_range = |first_day: i64, last_day: i64| {
        set_time_in_doubt(
            store,
            Some(10 * DAY_MS),
            first_day * DAY_MS..=last_day * DAY_MS,
        );
    };
    for (first_day, last_day) in [(4, 10), (10, 16)] {
        let scan = store.begin_shard(0..BUCKET_COUNT).await.unwrap();
        assert!(store.commit_shard(&scan, Vec::new()).await.unwrap());
        set_day_range(first_day, last_day);
        wait_until("lookups fail", || look_up_level(store, 1).is_none()).await;
        assert!(!store.is_ready());
        let wait_for_discard = async {
            while store.read_changes(0).await.unwrap().shards != [(0..BUCKET_COUNT, None)] {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        };
        let timeout = std::time::Duration::from_secs(60);
        tokio::time::timeout(timeout, wait_for_discard)
            .await
            .unwrap();
        assert!(store.begin_shard(0..BUCKET_COUNT).await.is_err());

        set_day_range(6, 14);
        group.wait_for_level(1, 1).await;
        assert_eq!(look_up_level(store, 0), Some(0));
    }
}

#[apply(simulated_test)]
async fn day_is_unknown_while_the_possible_times_span_a_midnight() {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    for (range_ms, expected) in [
        (DAY_MS..=2 * DAY_MS - 600_000, Some(1)),
        (DAY_MS - 600_000..=DAY_MS, None),
        (3 * DAY_MS..=3 * DAY_MS, Some(3)),
        (DAY_MS..=i64::MAX, None),
    ] {
        set_time_in_doubt(store, None, range_ms);
        wait_until("the range applies", || {
            store.refresh_time();
            store.get_time().get_unix_day() == expected
        })
        .await;
    }
}

#[apply(simulated_test)]
async fn levels_are_withheld_until_the_required_report_age_is_applied() {
    let group = Group::start(1).await;
    let (store, report) = (group.get_store(0), create_report("case-1", &[1]));
    set_time(store, report.content.confirmed_at_ms + 400 * DAY_MS);
    save_with_retries(store, vec![report]).await;
    for (manifest_version, days, expected_level) in [(1, 365, 0), (2, 730, 1)] {
        let days = Some(days);
        store.require_report_age(Some(days));
        assert_eq!(look_up_level(store, 1), None);
        wait_until("the store awaits the age", || store.awaits_report_age()).await;
        assert!(store.read_changes(0).await.is_err());

        // If the manifest allows a former maximum, the store answers and publishes by that.
        store.require_report_age(None);
        assert_eq!(wait_for_lookup(store, 1).await, 1 - expected_level);
        assert_ne!(
            store.read_changes(0).await.unwrap().max_report_age_days,
            days
        );
        store.require_report_age(Some(days));

        let target = MaxReportAge {
            manifest_version,
            days,
        };
        store.apply_report_age(target).await.unwrap();
        assert_eq!(wait_for_lookup(store, 1).await, expected_level);
        assert_eq!(
            store.read_changes(0).await.unwrap().max_report_age_days,
            days
        );
    }
}

#[apply(simulated_test)]
async fn node_answers_no_lookup_after_an_outage_until_overdue_reports_have_expired() {
    let mut group = Group::start(1).await;
    set_time(group.get_store(0), 0);
    let mut report = create_report("case-1", &[1]);
    report.content.expires_at_ms = Some(DAY_MS);
    save_with_retries(group.get_store(0), vec![report]).await;
    assert_eq!(look_up_level(group.get_store(0), 1), Some(1));
    group.kill_all();
    group.start_node(0);
    assert_eq!(wait_for_lookup(group.get_store(0), 1).await, 0);
}

#[apply(simulated_test)]
async fn follower_answers_while_only_an_agreeing_clock_of_the_leader_is_behind() {
    let group = Group::start(3).await;
    let follower = group.get_store((group.find_leader().await + 1) % 3);
    (0..3).for_each(|node| set_time(group.get_store(node), 0));
    let mut report = create_report("case-1", &[1]);
    // Beyond the look-ahead, a follower depends on the leader's expiry.
    report.content.expires_at_ms = Some(9 * DAY_MS);
    save_with_retries(follower, vec![report]).await;
    set_time(follower, 9 * DAY_MS + 10_000);
    wait_until("expiry is overdue", || follower.is_expiry_uncertain()).await;
    get_host(follower).set_time_source(Arc::new(|| TimeReading {
        sibling_offset_ms: 10_001,
        ..TimeReading::from_exact_time(9 * DAY_MS + 10_000)
    }));
    wait_until("the follower answers", || {
        look_up_level(follower, 1) == Some(1)
    })
    .await;
}

#[apply(simulated_test)]
async fn shards_are_discarded_while_the_leader_never_catches_up_with_its_clock() {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    set_time(store, 0);
    let mut report = create_report("case-1", &[1]);
    report.content.expires_at_ms = Some(DAY_MS);
    save_with_retries(store, vec![report]).await;
    let scan = store.begin_shard(0..BUCKET_COUNT).await.unwrap();
    assert!(store.commit_shard(&scan, Vec::new()).await.unwrap());

    // Each reading is a day later, so each command leaves another due, as a mass expiry does.
    let day = AtomicU64::new(2);
    get_host(store).set_time_source(Arc::new(move || TimeReading {
        doubt: Some(TimeRange::between(0, 2 * DAY_MS)),
        ..TimeReading::from_exact_time(day.fetch_add(1, Ordering::Relaxed) as i64 * DAY_MS)
    }));
    let wait_for_discard = async {
        while store.read_changes(0).await.unwrap().shards != [(0..BUCKET_COUNT, None)] {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    let timeout = std::time::Duration::from_secs(60);
    (tokio::time::timeout(timeout, wait_for_discard).await).expect("the shard is kept");
}

#[apply(simulated_test)]
async fn purge_stops_at_a_report_whose_expiry_is_not_proven() {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    set_time(store, 10 * DAY_MS);
    let mut reports = create_reports(0..2);
    reports[0].content.expires_at_ms = Some(2 * DAY_MS);
    reports[1].content.expires_at_ms = Some(8 * DAY_MS);
    save_with_retries(store, reports).await;
    let purge_from = |after| store.purge_reports(i64::MAX, 5 * DAY_MS, after);
    let (purged_count, next_after) = purge_from(None).await.unwrap();
    assert!(purged_count == 1 && next_after.is_some());
    let error = purge_from(next_after).await.unwrap_err().to_string();
    assert!(error.contains("nilhaven confirm-time"), "{error}");
}

#[apply(simulated_test)]
async fn follower_answers_no_lookup_while_the_expiry_or_the_day_is_not_that_of_its_time() {
    let mut group = Group::new(3);
    group.scorers.fill(ScorerConfig::RecencyDecay {
        half_life_days: 1.0,
        thresholds: [0.2, 0.4, 0.8],
    });
    group.start_all().await;
    let noon_ms = 10 * DAY_MS + DAY_MS / 2;
    (0..3).for_each(|node| set_time(group.get_store(node), noon_ms));
    let mut reports = create_reports(0..2);
    reports[0].content.expires_at_ms = Some(noon_ms - 1);
    save_with_retries(group.get_store(0), reports).await;
    let follower = group.get_store((group.find_leader().await + 1) % 3);
    for time_ms in [noon_ms - DAY_MS / 4, noon_ms + DAY_MS] {
        wait_until("the follower answers", || {
            look_up_level(follower, 0) == Some(0)
        })
        .await;
        set_time(follower, time_ms);
        wait_until("the check fails", || follower.is_expiry_uncertain()).await;
        set_time(follower, noon_ms);
    }
}

#[apply(simulated_test)]
async fn shards_are_discarded_without_delay_only_for_a_large_overdue_backlog() {
    let mut group = Group::new(1);
    group.options.request_timeout_ms = 30_000;
    group.start_all().await;
    let store = group.get_store(0);
    set_time(store, 0);
    let mut reports = create_reports(0..20_000);
    for (index, report) in reports.iter_mut().enumerate() {
        report.content.expires_at_ms = Some(if index < 1_100 { DAY_MS } else { 3 * DAY_MS });
    }
    save_with_retries(store, reports).await;
    let scan = store.begin_shard(0..BUCKET_COUNT).await.unwrap();
    assert!(store.commit_shard(&scan, vec![7]).await.unwrap());
    for (day, live_count, label) in [(2, 18_900, Some(vec![7])), (4, 0, None)] {
        set_time(store, day * DAY_MS);
        wait_until("the due reports have expired", || {
            store.get_status().live_report_count == live_count
        })
        .await;
        let shards = store.read_changes(0).await.unwrap().shards;
        assert_eq!(shards, [(0..BUCKET_COUNT, label)]);
    }
}

#[apply(simulated_test)]
async fn record_is_marked_as_expired_only_if_it_is_overdue_at_every_possible_time() {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    set_clock(store, Arc::new(|| None));
    let mut reports = create_reports(0..3);
    for (day, report) in [1, 3, 5].into_iter().zip(&mut reports) {
        report.content.expires_at_ms = Some(day * DAY_MS);
    }
    save_with_retries(store, reports).await;
    set_time_in_doubt(store, None, 2 * DAY_MS..=4 * DAY_MS);
    let mut records = store.export_reports(None, 3).await.unwrap();
    store.mark_overdue_records(&mut records).await;
    let states = Vec::from_iter(records.iter().map(|record| record.state));
    assert_eq!(
        states,
        [ReportState::Expired, ReportState::Live, ReportState::Live]
    );
}

#[apply(simulated_test)]
async fn expiry_backlog_ends_when_a_corrected_clock_leaves_no_report_due() {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    set_time(store, DAY_MS - 1);
    let mut reports = create_reports(0..1_100);
    for report in &mut reports {
        report.content.expires_at_ms = Some(DAY_MS);
    }
    reports[1].content.expires_at_ms = None;
    save_with_retries(store, reports).await;
    // The clock is 4 s ahead until the first command has expired the report of token 0.
    set_clock(
        store,
        Arc::new({
            let store = store.clone();
            move || match look_up(&store, 0) {
                Some(Some(_)) => Some(DAY_MS as u64 + 4_000),
                _ => Some(DAY_MS as u64 - 1),
            }
        }),
    );
    group.wait_for_level(0, 0).await;
    // This drops the clock's clone of the store.
    set_time(store, DAY_MS - 1);
    assert_eq!(wait_for_lookup(store, 1).await, 1);
}

#[apply(simulated_test)]
async fn report_keeps_counting_live_and_covered_while_the_time_lags_by_up_to_a_day() {
    const LAGGING_MS: i64 = 11 * DAY_MS - 600_000;
    let group = Group::start(1).await;
    let store = group.get_store(0);
    super::coming_days::start_look_ahead(store, LAGGING_MS - 60_000).await;
    set_time(store, LAGGING_MS);
    let mut report = create_report("case-1", &[1]);
    report.content.expires_at_ms = Some(11 * DAY_MS);
    save_with_retries(store, vec![report]).await;
    let set_lag =
        |lag_ms| set_time_in_doubt(store, Some(LAGGING_MS), LAGGING_MS..=LAGGING_MS + lag_ms);
    let wait_for_lookups = || {
        wait_until("the store answers by the lagging time", || {
            store.get_time().is_lagging() && look_up_level(store, 1) == Some(1)
        })
    };
    set_lag(60_000);
    wait_for_lookups().await;
    assert!(!store.may_count_expired_reports());
    super::coming_days::build_shard(store, 10).await;
    assert!(store.read_changes(0).await.unwrap().unix_days.contains(&11));

    set_lag(DAY_MS + 1);
    wait_until("lookups fail", || look_up_level(store, 1).is_none()).await;
    set_lag(DAY_MS);
    wait_for_lookups().await;
    assert!(store.is_ready() && store.may_count_expired_reports());
    // Whatever their own time, holders can select no other day.
    assert_eq!(store.read_changes(0).await.unwrap().unix_days, 10..=10);
    let mut records = store.export_reports(None, 1).await.unwrap();
    let marking = store.mark_overdue_records(&mut records);
    assert!(futures::FutureExt::now_or_never(marking).is_some());
    assert_eq!(records[0].state, ReportState::Live);

    set_time(store, LAGGING_MS + DAY_MS);
    group.wait_for_level(1, 0).await;
}
