//! When an identifier has a fallback level instead of its scoring service's.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use nilhaven_api::LevelChange;
use nilhaven_scoring::messages::{Item, MAX_REPORT_IDS};
use nilhaven_scoring::testing::{Status, TestService};
use nilhaven_scoring::{ScorerConfig, ServiceConfig};
use tokio::sync::Mutex;

use super::harness::{
    Group, create_report, create_reports, save_with_retries, wait_for_lookup, wait_until,
};
use super::scoring::{
    create_config, start_constant_service, start_group_with_service, wait_for_first_sweep,
};

const INVALID_LEVEL: u32 = 9;

/// Starts a service that fails a call if `score_item` fails for any of its items.
fn start_item_service(
    score_item: impl Fn(&Item) -> Result<u32, Status> + Send + Sync + 'static,
) -> TestService {
    TestService::start(move |request| ready(request.items.iter().map(&score_item).collect()))
}

/// An instance that gives every identifier `level`, or returns `NOT_FOUND` while that is 0.
struct Instance {
    level: Arc<AtomicU32>,
    /// The items to which it has given level 4.
    high_count: Arc<AtomicU32>,
    item_count: Arc<AtomicU32>,
    service: Option<TestService>,
}

/// Returns three nodes, and their instances with the leader's first.
async fn start_instances(level: u32) -> (Group, [Instance; 3]) {
    let mut instances = [(); 3].map(|()| {
        let counters = [level, 0, 0].map(|value| Arc::new(AtomicU32::new(value)));
        let [level, high_count, item_count] = counters.clone();
        let service = start_item_service(move |_| {
            let [level, high_count, item_count] = &counters;
            let level = level.load(Ordering::Relaxed);
            high_count.fetch_add((level == 4).into(), Ordering::Relaxed);
            item_count.fetch_add(1, Ordering::Relaxed);
            (level > 0).then_some(level).ok_or(Status::not_found(""))
        });
        Instance {
            level,
            high_count,
            item_count,
            service: Some(service),
        }
    });
    let mut group = Group::new(3);
    for (node, instance) in instances.iter().enumerate() {
        group.scorers[node] = create_config(instance.service.as_ref().unwrap(), 86_400);
    }
    group.start_all().await;
    wait_for_first_sweep(&group).await;
    instances.rotate_left(group.find_leader().await);
    (group, instances)
}

#[tokio::test]
async fn instance_that_has_not_polled_does_not_lower_a_first_answer() {
    let (group, mut instances) = start_instances(1).await;
    instances[0].level.store(4, Ordering::Relaxed);
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    group.wait_for_level(0, 4).await;
    instances[0].service = None;
    let count_items = || -> u32 {
        (instances[1..].iter())
            .map(|instance| instance.item_count.load(Ordering::Relaxed))
            .sum()
    };
    // Two confirmations, a control call, and repeated calls, each with a confirmation.
    wait_until("a third repeated call", || count_items() >= 8).await;
    assert_eq!(wait_for_lookup(group.get_store(0), 0).await, 4);
}

#[tokio::test]
async fn instance_that_has_given_the_new_level_too_may_restore_the_replaced_one() {
    let (group, mut instances) = start_instances(2).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    group.wait_for_level(0, 2).await;
    for instance in instances.iter().rev() {
        instance.level.store(4, Ordering::Relaxed);
    }
    group.wait_for_level(0, 4).await;
    wait_until("every instance has given level 4", || {
        (instances.iter()).all(|instance| instance.high_count.load(Ordering::Relaxed) > 0)
    })
    .await;
    instances[0].service = None;
    for instance in &instances {
        instance.level.store(2, Ordering::Relaxed);
    }
    group.wait_for_level(0, 2).await;
}

#[tokio::test]
async fn case_that_an_instance_does_not_find_keeps_its_level_also_in_a_rescoring() {
    let (group, instances) = start_instances(0).await;
    let store = group.get_store(0);
    instances[2].level.store(4, Ordering::Relaxed);
    save_with_retries(store, create_reports(0..1)).await;
    group.wait_for_level(0, 4).await;
    let log_index = store.request_rescoring().await.unwrap();
    wait_until("the sweep ends", || {
        store.get_status().rescored_index >= log_index
    })
    .await;
    assert_eq!(wait_for_lookup(store, 0).await, 4);
}

#[tokio::test]
#[should_panic(expected = "a polled report has the fallback level")]
async fn known_issue_a_polled_report_has_the_fallback_level_until_the_next_call() {
    const FALLBACK_LEVEL: u8 = 2;
    let level = Arc::new(Mutex::new(u32::from(FALLBACK_LEVEL)));
    let service = TestService::start({
        let level = level.clone();
        move |request| {
            let level = level.clone();
            async move { Ok(vec![*level.lock().await; request.items.len()]) }
        }
    });
    let config = ScorerConfig::Grpc(ServiceConfig::new(service.get_url()));
    let group = start_group_with_service(1, config).await;
    wait_for_first_sweep(&group).await;
    let store = group.get_store(0);
    save_with_retries(store, create_reports(0..1)).await;
    group.wait_for_level(0, FALLBACK_LEVEL).await;

    // The service's poll finds the case. The lock orders the next reply after the lookup.
    let mut polled_level = level.lock().await;
    *polled_level = 4;
    let level_after_poll = wait_for_lookup(store, 0).await;
    drop(polled_level);
    group.wait_for_level(0, 4).await;
    assert_eq!(
        level_after_poll, 4,
        "a polled report has the fallback level"
    );
}

#[tokio::test]
async fn live_report_is_scored_before_a_backlog_on_which_the_service_fails_or_hangs() {
    for is_hanging in [false, true] {
        let service = TestService::start(move |request| async move {
            match request.items.iter().all(|item| item.report_ids == ["live"]) {
                true => Ok(vec![4; request.items.len()]),
                false if is_hanging => std::future::pending().await,
                false => Err(Status::not_found("")),
            }
        });
        let config = ScorerConfig::Grpc(ServiceConfig {
            timeout_ms: 2_000,
            ..ServiceConfig::new(service.get_url())
        });
        let group = start_group_with_service(1, config).await;
        wait_for_first_sweep(&group).await;
        let store = group.get_store(0);
        store
            .stage_reports(create_reports(1..20_000))
            .await
            .unwrap();
        wait_until("a call fails", || {
            store.get_status().scoring_error.is_some()
        })
        .await;
        save_with_retries(store, vec![create_report("live", &[0])]).await;
        group.wait_for_level(0, 4).await;
    }
}

#[tokio::test]
async fn switch_to_a_service_keeps_the_level_of_each_identifier_that_it_has_not_scored() {
    let level = Arc::new(AtomicU32::new(INVALID_LEVEL));
    let shared_level = level.clone();
    let service = start_item_service(move |item| match item.report_ids[0].as_str() {
        "report-0" | "report-9" => Err(Status::not_found("")),
        _ => Ok(shared_level.load(Ordering::Relaxed)),
    });
    let mut group = Group::new(1);
    group.scorers[0] = ScorerConfig::ReportCount {
        thresholds: [1.0; 3],
    };
    group.start_all().await;
    save_with_retries(group.get_store(0), create_reports(0..8)).await;
    group.kill_all();
    group.scorers[0] = create_config(&service, 86_400);
    group.start_all().await;
    let store = group.get_store(0);
    wait_until("a call fails", || {
        store.get_status().scoring_error.is_some()
    })
    .await;
    save_with_retries(store, create_reports(9..10)).await;
    level.store(3, Ordering::Relaxed);
    group.wait_for_level(1, 3).await;
    for number in [0, 9] {
        assert_eq!(wait_for_lookup(store, number).await, 4);
    }
}

#[tokio::test]
async fn report_whose_own_level_ends_has_the_last_level_of_the_service() {
    let level = Arc::new(AtomicU32::new(4));
    let service = start_constant_service(&level);
    let group = start_group_with_service(1, create_config(&service, 86_400)).await;
    let store = group.get_store(0);
    save_with_retries(store, create_reports(0..1)).await;
    group.wait_for_level(0, 4).await;
    level.store(INVALID_LEVEL, Ordering::Relaxed);
    for (revision, level, expected) in [(2, Some(2), 2), (3, None, 4)] {
        let report_id = "report-0".to_owned();
        let change = LevelChange {
            report_id,
            revision,
            level,
        };
        store.change_levels(vec![change]).await.unwrap();
        assert_eq!(wait_for_lookup(store, 0).await, expected);
    }
}

#[tokio::test]
async fn suspect_is_scored_although_it_is_the_victim_in_many_earlier_reports() {
    let service = start_constant_service(&Arc::new(AtomicU32::new(4)));
    let group = start_group_with_service(1, create_config(&service, 86_400)).await;
    let suspect = create_report("suspect", &[0]);
    let mut reports = create_reports(1..MAX_REPORT_IDS as u64 + 1);
    for report in &mut reports {
        report
            .content
            .victims
            .clone_from(&suspect.content.identifiers);
    }
    save_with_retries(group.get_store(0), reports).await;
    save_with_retries(group.get_store(0), vec![suspect]).await;
    group.wait_for_level(0, 4).await;
}
