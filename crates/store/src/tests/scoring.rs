//! The replicated scorer, and levels from a scoring service.

use std::collections::HashMap;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use itertools::Itertools;
use nilhaven_identifier::{IdentifierType, Rules};
use nilhaven_scoring::messages::Item;
use nilhaven_scoring::testing::{Status, TestService};
use nilhaven_scoring::{ScorerConfig, ServiceConfig};
use nilhaven_store::{BUCKET_COUNT, Store, StoredReport};
use tokio::sync::{mpsc, oneshot};

use super::harness::{
    Group, create_report, create_reports, create_token, get_host, look_up_level, save_with_retries,
    wait_for_lookup, wait_until,
};

pub fn create_config(service: &TestService, sweep_interval_s: u32) -> ScorerConfig {
    ScorerConfig::Grpc(ServiceConfig {
        sweep_interval_s: Some(sweep_interval_s),
        ..ServiceConfig::new(service.get_url())
    })
}

#[tokio::test]
async fn scorer_changes_on_every_node_once_a_majority_is_configured_with_it() {
    let mut group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    for (node, expected) in [(0, 1), (1, 4)] {
        group.scorers[node] = ScorerConfig::ReportCount {
            thresholds: [1.0; 3],
        };
        group.kill_node(node);
        group.start_all().await;
        group.wait_for_level(0, expected).await;
        assert_eq!(
            group.get_store(0).get_status().is_scorer_overridden,
            node == 0
        );
        assert_eq!(
            group.get_store(2).get_status().is_scorer_overridden,
            node == 1
        );
    }
}

#[tokio::test]
async fn sweeps_continue_when_the_leader_has_no_service() {
    let level = Arc::new(AtomicU32::new(2));
    let service = start_constant_service(&level);
    let mut group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    let leader = group.find_leader().await;
    for node in (0..3).filter(|&node| node != leader) {
        group.scorers[node] = create_config(&service, 1);
        group.kill_node(node);
        group.start_all().await;
    }
    for expected in [2, 4, 3] {
        level.store(expected.into(), Ordering::Relaxed);
        group.wait_for_level(0, expected).await;
    }
}

#[tokio::test]
async fn reply_applies_only_to_unchanged_reports() {
    let (sender, mut calls) = mpsc::unbounded_channel::<(Item, oneshot::Sender<u32>)>();
    let last_report_ids = std::sync::Mutex::new(Vec::new());
    let service = TestService::start(move |mut request| {
        let (item, (reply, level)) = (request.items.remove(0), oneshot::channel());
        // A recheck can come at any time, and fails.
        let previous_ids = std::mem::replace(
            &mut *last_report_ids.lock().unwrap(),
            item.report_ids.clone(),
        );
        if previous_ids != item.report_ids {
            let _ = sender.send((item, reply));
        }
        async { Ok(vec![level.await.map_err(|_| Status::cancelled(""))?]) }
    });
    let mut group = Group::new(1);
    group.scorers[0] = create_config(&service, 86_400);
    group.start_all().await;
    let store = group.get_store(0);
    wait_until("the first sweep ends", || {
        store.get_status().rescored_index > 0
    })
    .await;
    let save_report =
        async |report_id| save_with_retries(store, vec![create_report(report_id, &[1])]).await;

    save_report("a").await;
    let (item, reply) = calls.recv().await.unwrap();
    assert_eq!(
        item.identifier_value,
        create_report("a", &[1]).content.identifiers[0].value()
    );
    save_report("b").await;
    reply.send(4).unwrap();
    let (item, reply) = calls.recv().await.unwrap();
    assert_eq!(item.report_ids, ["a", "b"]);
    // The default scorer's level for two reports.
    assert_eq!(look_up_level(store, 1), Some(2));
    reply.send(3).unwrap();
    group.wait_for_level(1, 3).await;

    store.retract_report("a").await.unwrap();
    let (item, reply) = calls.recv().await.unwrap();
    assert_eq!(item.report_ids, ["b"]);
    assert_eq!(look_up_level(store, 1), Some(3));
    store.retract_report("b").await.unwrap();
    assert_eq!(look_up_level(store, 1), Some(0));
    reply.send(4).unwrap();
    wait_until("nothing is unscored", || {
        store.get_status().unscored_count == 0
    })
    .await;
    assert_eq!(look_up_level(store, 1), Some(0));
    save_report("c").await;
    assert_eq!(look_up_level(store, 1), Some(1));
}

#[tokio::test]
async fn follower_sweeps_when_the_service_of_the_leader_fails_and_levels_survive_a_restart() {
    let levels = [(); 3].map(|()| Arc::new(AtomicU32::new(2)));
    let services = levels.each_ref().map(start_constant_service);
    let mut group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..2_500)).await;
    group.kill_all();
    for (node, service) in services.iter().enumerate() {
        group.scorers[node] = create_config(service, 1);
    }
    group.start_all().await;
    for number in 0..2_500 {
        group.wait_for_level(number, 2).await;
    }
    let leader = group.find_leader().await;
    for (node, level) in levels.iter().enumerate() {
        // Level 9 is an invalid reply.
        level.store(if node == leader { 9 } else { 4 }, Ordering::Relaxed);
    }
    for number in 0..2_500 {
        group.wait_for_level(number, 4).await;
    }
    drop(services);
    group.kill_all();
    group.start_all().await;
    group.wait_for_level(0, 4).await;
}

#[tokio::test]
async fn identifier_that_the_service_refuses_does_not_block_other_changes() {
    let service = TestService::start(|request| {
        let score_item = |item: &Item| {
            (item.report_ids != ["report-0"])
                .then_some(3)
                .ok_or(Status::internal(""))
        };
        ready(request.items.iter().map(score_item).collect())
    });
    let mut group = Group::new(1);
    group.scorers[0] = create_config(&service, 86_400);
    group.start_all().await;
    save_with_retries(group.get_store(0), create_reports(0..8)).await;
    for number in 1..8 {
        group.wait_for_level(number, 3).await;
    }
    assert_eq!(look_up_level(group.get_store(0), 0), Some(1));
}

#[tokio::test]
async fn first_sweep_passes_identifiers_that_the_service_refuses_and_a_later_one_scores_them() {
    let is_refusing = Arc::new(AtomicBool::new(true));
    let service = TestService::start({
        let is_refusing = is_refusing.clone();
        move |request| {
            let score_item = |item: &Item| {
                (!is_refusing.load(Ordering::Relaxed) || !item.report_ids[0].ends_with('0'))
                    .then_some(3)
                    .ok_or(Status::invalid_argument(""))
            };
            ready(request.items.iter().map(score_item).collect())
        }
    });
    let mut group = Group::start(1).await;
    save_with_retries(group.get_store(0), create_reports(0..100)).await;
    group.kill_all();
    group.scorers[0] = create_config(&service, 86_400);
    group.start_all().await;
    let store = group.get_store(0);
    group.wait_for_level(1, 3).await;
    for number in 0..100 {
        let expected = if number % 10 == 0 { 1 } else { 3 };
        assert_eq!(look_up_level(store, number), Some(expected), "{number}");
    }
    wait_until("the sweep counts", || store.get_status().rescored_index > 0).await;
    let error = store.get_status().scoring_error.unwrap();
    assert!(error.contains("refused 10 identifiers"), "{error}");

    is_refusing.store(false, Ordering::Relaxed);
    store.request_rescoring().await.unwrap();
    group.wait_for_level(0, 3).await;
    wait_until("the error is cleared", || {
        store.get_status().scoring_error.is_none()
    })
    .await;
}

/// Starts a service that answers with `level`, which is invalid above 4.
pub fn start_constant_service(level: &Arc<AtomicU32>) -> TestService {
    let level = level.clone();
    TestService::start(move |request| {
        ready(Ok(vec![level.load(Ordering::Relaxed); request.items.len()]))
    })
}

#[tokio::test]
async fn unscored_report_has_the_default_level_or_the_last_answer_whichever_is_higher() {
    let service_level = Arc::new(AtomicU32::new(2));
    let service = start_constant_service(&service_level);
    let mut group = Group::new(1);
    group.scorers[0] = create_config(&service, 86_400);
    group.start_all().await;
    let store = group.get_store(0);
    let save_report = async |number: u8| {
        save_with_retries(store, vec![create_report(number, &[1])]).await;
    };
    save_report(1).await;
    group.wait_for_level(1, 2).await;

    service_level.store(9, Ordering::Relaxed);
    for (number, expected) in [(2, 2), (3, 3), (4, 3), (5, 4), (6, 4)] {
        save_report(number).await;
        assert_eq!(look_up_level(store, 1), Some(expected));
    }
    for report_id in ["6", "5"] {
        store.retract_report(report_id).await.unwrap();
    }
    assert_eq!(look_up_level(store, 1), Some(3));
    assert_eq!(store.get_status().unscored_count, 1);

    // An answer may be below the floor, and a retraction does not raise it.
    service_level.store(1, Ordering::Relaxed);
    group.wait_for_level(1, 1).await;
    service_level.store(9, Ordering::Relaxed);
    store.retract_report("4").await.unwrap();
    assert_eq!(look_up_level(store, 1), Some(1));
}

#[tokio::test]
async fn previous_scorer_and_its_shards_stay_in_effect_until_the_first_sweep_ends() {
    let service_level = Arc::new(AtomicU32::new(9));
    let service = start_constant_service(&service_level);
    let mut group = Group::new(1);
    group.scorers[0] = ScorerConfig::ReportCount {
        thresholds: [1.0; 3],
    };
    group.start_all().await;
    let store = group.get_store(0);
    save_with_retries(store, create_reports(0..10)).await;
    let scan = store.begin_shard(0..BUCKET_COUNT).await.unwrap();
    assert!(store.commit_shard(&scan, vec![7]).await.unwrap());
    group.kill_all();
    group.scorers[0] = create_config(&service, 86_400);
    group.start_all().await;
    let store = group.get_store(0);
    wait_until("a call fails", || {
        store.get_status().scoring_error.is_some()
    })
    .await;
    let read_label = async || store.read_changes(0).await.unwrap().shards.remove(0).1;
    assert_eq!(look_up_level(store, 0), Some(4));
    assert_eq!(read_label().await, Some(vec![7]));
    assert_eq!(store.get_status().unscored_count, 10);

    service_level.store(3, Ordering::Relaxed);
    group.wait_for_level(0, 3).await;
    assert!((0..10).all(|number| look_up_level(store, number) == Some(3)));
    assert_eq!(read_label().await, None);
}

/// Starts a service that gives level 3, or the result of `fail` for a call with the report `report-0`.
fn start_selective_service<F>(fail: impl Fn() -> F + Send + Sync + 'static) -> TestService
where
    F: Future<Output = Option<Status>> + Send + 'static,
{
    TestService::start(move |request| {
        let has_report = |item: &Item| item.report_ids == ["report-0"];
        let failure = request.items.iter().any(has_report).then(&fail);
        async move {
            match futures::future::OptionFuture::from(failure).await.flatten() {
                Some(status) => Err(status),
                None => Ok(vec![3; request.items.len()]),
            }
        }
    })
}

pub async fn start_group_with_service(size: usize, config: ScorerConfig) -> Group {
    let mut group = Group::new(size);
    group.scorers.fill(config);
    group.start_all().await;
    group
}

#[tokio::test]
async fn follower_takes_over_exactly_one_full_batch() {
    let levels = [(); 3].map(|()| Arc::new(AtomicU32::new(4)));
    let services = levels.each_ref().map(start_constant_service);
    let mut group = Group::new(3);
    for (node, service) in services.iter().enumerate() {
        group.scorers[node] = create_config(service, 86_400);
    }
    group.start_all().await;
    levels[group.find_leader().await].store(9, Ordering::Relaxed);
    save_with_retries(group.get_store(0), create_reports(0..1_000)).await;
    group.wait_for_level(0, 4).await;
}

#[tokio::test]
async fn identifier_on_which_the_service_hangs_is_not_sent_between_the_batches_of_a_sweep() {
    let call_count = Arc::new(AtomicU32::new(0));
    let counter = call_count.clone();
    let service = start_selective_service(move || {
        counter.fetch_add(1, Ordering::Relaxed);
        std::future::pending()
    });
    let config = ScorerConfig::Grpc(ServiceConfig {
        timeout_ms: 2_000,
        sweep_interval_s: Some(86_400),
        ..ServiceConfig::new(service.get_url())
    });
    let group = start_group_with_service(1, config).await;
    let store = group.get_store(0);
    save_with_retries(store, create_reports(1..3_000)).await;
    wait_until("all are scored", || store.get_status().unscored_count == 0).await;
    save_with_retries(store, create_reports(0..1)).await;
    wait_until("the refusal", || store.get_status().failing_count == 1).await;

    let count_before_sweep = call_count.load(Ordering::Relaxed);
    let log_index = store.request_rescoring().await.unwrap();
    wait_until("the sweep ends", || {
        store.get_status().rescored_index >= log_index
    })
    .await;
    // The request itself causes one more attempt, and none of the sweep's batches does.
    assert_eq!(call_count.load(Ordering::Relaxed), count_before_sweep + 1);
}

#[tokio::test]
async fn identifier_on_which_the_service_resets_the_stream_does_not_block_others() {
    let service = start_selective_service(|| async { panic!("the handler aborts") });
    let group = start_group_with_service(1, create_config(&service, 86_400)).await;
    save_with_retries(group.get_store(0), create_reports(0..8)).await;
    for number in 1..8 {
        group.wait_for_level(number, 3).await;
    }
}

#[tokio::test]
async fn refused_identifier_is_isolated_among_expired_reports() {
    let service = start_selective_service(|| ready(Some(Status::internal(""))));
    let group = start_group_with_service(1, create_config(&service, 86_400)).await;
    let mut expired_reports = create_reports(2..20_000);
    for report in &mut expired_reports {
        report.content.expires_at_ms = Some(0);
    }
    save_with_retries(group.get_store(0), expired_reports).await;
    save_with_retries(group.get_store(0), create_reports(0..2)).await;
    group.wait_for_level(1, 3).await;
}

#[tokio::test]
async fn every_node_names_the_refusals_of_a_sweep_which_is_soon_repeated() {
    let is_refusing = Arc::new(AtomicBool::new(false));
    let flag = is_refusing.clone();
    let service = start_selective_service(move || {
        ready(flag.load(Ordering::Relaxed).then(|| Status::internal("")))
    });
    let group = start_group_with_service(3, create_config(&service, 86_400)).await;
    save_with_retries(group.get_store(0), create_reports(0..8)).await;
    group.wait_for_level(0, 3).await;
    is_refusing.store(true, Ordering::Relaxed);
    let log_index = group.get_store(0).request_rescoring().await.unwrap();
    for (_, store) in group.list_running() {
        wait_until("the sweep ends", || {
            store.get_status().rescored_index >= log_index
        })
        .await;
        let error = store.get_status().scoring_error.unwrap();
        assert!(error.contains("report-0"), "{error}");
    }
    is_refusing.store(false, Ordering::Relaxed);
    for (_, store) in group.list_running() {
        wait_until("a sweep without refusals", || {
            store.get_status().scoring_error.is_none()
        })
        .await;
    }
}

#[tokio::test]
async fn rescoring_fails_at_a_node_whose_service_is_not_in_use() {
    let service = start_constant_service(&Arc::new(AtomicU32::new(3)));
    let mut group = Group::new(3);
    group.scorers[0] = create_config(&service, 86_400);
    group.start_all().await;
    let result = group.get_store(0).request_rescoring().await;
    assert!(
        matches!(result, Err(nilhaven_store::StoreError::UnusedService)),
        "{result:?}"
    );
}

#[tokio::test]
async fn requested_sweep_sends_an_identifier_whose_retry_is_delayed() {
    let is_repaired = Arc::new(AtomicBool::new(false));
    let service = TestService::start({
        let is_repaired = is_repaired.clone();
        move |request| {
            let hangs = !is_repaired.load(Ordering::Relaxed)
                && (request.items.iter()).any(|item| item.report_ids == ["report-1"]);
            async move {
                if hangs {
                    std::future::pending::<()>().await;
                }
                Ok(vec![3; request.items.len()])
            }
        }
    });
    let mut group = Group::new(1);
    group.scorers[0] = ScorerConfig::Grpc(ServiceConfig {
        timeout_ms: 2000,
        sweep_interval_s: Some(86_400),
        ..ServiceConfig::new(service.get_url())
    });
    group.start_all().await;
    let store = group.get_store(0);
    save_with_retries(store, create_reports(0..1)).await;
    group.wait_for_level(0, 3).await;
    save_with_retries(store, create_reports(1..2)).await;
    wait_until("the identifier counts as refused", || {
        store.get_status().failing_count == 1
    })
    .await;

    is_repaired.store(true, Ordering::Relaxed);
    let log_index = store.request_rescoring().await.unwrap();
    wait_until("the sweep ends", || {
        store.get_status().rescored_index >= log_index
    })
    .await;
    assert_eq!(look_up_level(store, 1), Some(3));
}

/// Makes each call of the write gate send its `is_import`, and wait for the receiver's decision.
fn intercept_gate(store: &Store) -> mpsc::UnboundedReceiver<(bool, oneshot::Sender<()>)> {
    let (sender, calls) = mpsc::unbounded_channel();
    get_host(store).set_write_gate(Arc::new(move |_, is_import| {
        let (decision, receiver) = oneshot::channel();
        let _ = sender.send((is_import, decision));
        Box::pin(async { receiver.await.is_ok() })
    }));
    calls
}

#[tokio::test]
async fn new_scorer_takes_effect_only_after_the_withdrawal_of_the_cover() {
    let service = start_constant_service(&Arc::new(AtomicU32::new(4)));
    let built_in = ScorerConfig::ReportCount {
        thresholds: [1.0; 3],
    };
    for scorer in [built_in, create_config(&service, 86_400)] {
        let mut group = Group::start(1).await;
        save_with_retries(group.get_store(0), create_reports(0..1)).await;
        group.kill_all();
        group.scorers[0] = scorer;
        let witness = group.witness.send_replace(None);
        group.start_node(0);
        let store = group.get_store(0);
        let mut calls = intercept_gate(store);
        group.witness.send_replace(witness);
        group.wait_until_ready().await;
        // A second call shows that the refusal of the first has been handled.
        for _ in 0..2 {
            wait_until("a call of the gate", || !calls.is_empty()).await;
            let (is_import, _) = calls.recv().await.unwrap();
            assert!(is_import);
            assert_ne!(look_up_level(store, 0), Some(4));
        }
        get_host(store).set_write_gate(Arc::new(|_, _| Box::pin(ready(true))));
        drop(calls);
        group.wait_for_level(0, 4).await;
    }
}

#[tokio::test]
async fn sweep_counts_as_complete_only_once_its_levels_are_published() {
    let service_level = Arc::new(AtomicU32::new(9));
    let service = start_constant_service(&service_level);
    let group = start_group_with_service(1, create_config(&service, 86_400)).await;
    let store = group.get_store(0);
    save_with_retries(store, create_reports(0..1)).await;
    let log_index = store.request_rescoring().await.unwrap();
    let mut calls = intercept_gate(store);
    service_level.store(4, Ordering::Relaxed);
    wait_until("the answer", || store.get_status().unscored_count == 0).await;
    // The level and the end of the sweep may each call the gate, so only a third call is surely a retry.
    for _ in 0..3 {
        wait_until("a call of the gate", || !calls.is_empty()).await;
        calls.recv().await.unwrap();
        assert!(store.get_status().rescored_index < log_index);
        assert_ne!(look_up_level(store, 0), Some(4));
    }
    get_host(store).set_write_gate(Arc::new(|_, _| Box::pin(ready(true))));
    drop(calls);
    wait_until("the sweep counts", || {
        store.get_status().rescored_index >= log_index
    })
    .await;
}

#[tokio::test]
async fn new_level_shows_only_after_the_write_gate_and_a_restart_never_shows_the_replaced_one() {
    let service_level = Arc::new(AtomicU32::new(2));
    let service = start_constant_service(&service_level);
    let mut group = start_group_with_service(1, create_config(&service, 86_400)).await;
    let store = group.get_store(0);
    save_with_retries(store, create_reports(0..1)).await;
    group.wait_for_level(0, 2).await;
    let scan = store.begin_shard(0..BUCKET_COUNT).await.unwrap();
    assert!(store.commit_shard(&scan, vec![7]).await.unwrap());
    let mut calls = intercept_gate(store);
    service_level.store(4, Ordering::Relaxed);
    let _decision = calls.recv().await.unwrap();
    assert_eq!(
        store.read_changes(9).await.unwrap().changes.unwrap().len(),
        1
    );
    assert_ne!(look_up_level(store, 0), Some(4));

    // The holders may have answered with level 4 during this outage.
    group.kill_all();
    let witness = group.witness.send_replace(None);
    group.start_node(0);
    let store = group.get_store(0);
    get_host(store).set_write_gate(Arc::new(|_, _| Box::pin(ready(false))));
    group.witness.send_replace(witness);
    group.wait_until_ready().await;
    // A member's relay check takes a lock that the caller of a lookup holds.
    let lookup_thread_id = std::thread::current().id();
    let set_relay_majority = |has_majority: bool| {
        get_host(store).set_relay_check(Arc::new(move || {
            assert_ne!(std::thread::current().id(), lookup_thread_id);
            has_majority
        }));
    };
    set_relay_majority(true);
    assert_eq!(look_up_level(store, 0), None);
    set_relay_majority(false);
    assert_eq!(wait_for_lookup(store, 0).await, 2);
    set_relay_majority(true);
    wait_until("lookups are declined", || look_up_level(store, 0).is_none()).await;
    get_host(store).set_write_gate(Arc::new(|_, _| Box::pin(ready(true))));
    assert_eq!(wait_for_lookup(store, 0).await, 4);
}

#[tokio::test]
async fn identifier_on_which_the_service_hangs_does_not_hold_its_batch_until_the_timeout() {
    let service = start_selective_service(std::future::pending);
    let config = ScorerConfig::Grpc(ServiceConfig {
        timeout_ms: 600_000,
        ..ServiceConfig::new(service.get_url())
    });
    let group = start_group_with_service(1, config).await;
    wait_for_first_sweep(&group).await;
    save_with_retries(group.get_store(0), create_reports(0..1_000)).await;
    for number in 1..1_000 {
        group.wait_for_level(number, 3).await;
    }
}

#[tokio::test]
async fn repeated_calls_continue_after_a_restart_of_every_node_without_a_sweep() {
    let service_level = Arc::new(AtomicU32::new(2));
    let service = start_constant_service(&service_level);
    let mut group = start_group_with_service(1, create_config(&service, 86_400)).await;
    wait_for_first_sweep(&group).await;
    let sweep_index = group.get_store(0).get_status().rescored_index;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    group.wait_for_level(0, 2).await;
    group.kill_all();
    service_level.store(4, Ordering::Relaxed);
    group.start_all().await;
    group.wait_for_level(0, 4).await;
    assert_eq!(group.get_store(0).get_status().rescored_index, sweep_index);
}

#[tokio::test]
async fn refusals_of_a_sweep_survive_a_restart() {
    let service = start_selective_service(|| ready(Some(Status::internal(""))));
    let mut group = Group::start(1).await;
    save_with_retries(group.get_store(0), create_reports(0..8)).await;
    group.scorers[0] = create_config(&service, 86_400);
    // The switch leaves no unscored row, so only a sweep meets the refusal.
    for _ in 0..2 {
        group.kill_all();
        group.start_all().await;
        let store = group.get_store(0);
        group.wait_for_level(1, 3).await;
        wait_until("a sweep counts", || store.get_status().rescored_index > 0).await;
        let error = store.get_status().scoring_error.unwrap();
        assert!(error.contains("refused 1 identifiers"), "{error}");
    }
}

#[tokio::test]
async fn new_report_is_scored_again_without_a_sweep_also_by_the_next_leader() {
    let service_level = Arc::new(AtomicU32::new(2));
    let service = start_constant_service(&service_level);
    let mut group = start_group_with_service(3, create_config(&service, 86_400)).await;
    wait_for_first_sweep(&group).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    group.wait_for_level(0, 2).await;
    service_level.store(3, Ordering::Relaxed);
    group.wait_for_level(0, 3).await;
    let leader = group.find_leader().await;
    group.kill_node(leader);
    service_level.store(4, Ordering::Relaxed);
    group.wait_for_level(0, 4).await;
}

#[tokio::test]
async fn first_sweep_ends_although_the_service_calls_every_identifier_invalid() {
    let service = TestService::start(|_| ready(Err(Status::invalid_argument(""))));
    let mut group = Group::start(1).await;
    save_with_retries(group.get_store(0), create_reports(0..20)).await;
    group.kill_all();
    group.scorers[0] = create_config(&service, 86_400);
    group.start_all().await;
    let store = group.get_store(0);
    wait_until("the switch ends", || {
        let status = store.get_status();
        !status.is_scorer_overridden && status.unscored_count == 0 && status.rescored_index > 0
    })
    .await;
    assert_eq!(look_up_level(store, 0), Some(1));
    assert!(store.get_status().scoring_error.is_some());
}

#[tokio::test]
async fn reply_of_an_overdue_call_applies_although_every_later_call_fails() {
    // A call waits for a decision, and then gives level 4.
    let (sender, mut calls) = mpsc::unbounded_channel();
    let call_count = Arc::new(AtomicU32::new(0));
    let counter = call_count.clone();
    let service = TestService::start(move |request| {
        let (decision, receiver) = oneshot::channel::<()>();
        counter.fetch_add(1, Ordering::Relaxed);
        let _ = sender.send(decision);
        async move {
            receiver.await.map_err(|_| Status::unavailable(""))?;
            Ok(vec![4; request.items.len()])
        }
    });
    let mut group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..8)).await;
    group.kill_all();
    group.scorers.fill(ScorerConfig::Grpc(ServiceConfig {
        timeout_ms: 600_000,
        sweep_interval_s: Some(86_400),
        ..ServiceConfig::new(service.get_url())
    }));
    group.start_all().await;
    let first_call = calls.recv().await.unwrap();
    // Every later call of the sweep fails, so only the first can end it.
    drop(calls);
    wait_until("later calls", || call_count.load(Ordering::Relaxed) > 3).await;
    first_call.send(()).unwrap();
    group.wait_for_level(0, 4).await;
}

/// Waits until no node would repeat the first sweep.
pub async fn wait_for_first_sweep(group: &Group) {
    wait_until("the first sweep counts", || {
        (group.list_running()).all(|(_, store)| store.get_status().rescored_index > 0)
    })
    .await;
}

/// Returns a report of a UDID in all its forms, whose tokens have the numbers from 0.
fn create_udid_report() -> StoredReport {
    let mut report = create_report("udid", &[0]);
    let forms = [
        "00008030-001A2B3C4D5E802E",
        "00008030-001a2b3c4d5e802e",
        "00008030001a2b3c4d5e802e",
    ];
    let parse_form = |form| {
        Rules::Version1
            .normalize(IdentifierType::Device, form, None)
            .unwrap()
    };
    let identifiers = &mut report.content.identifiers;
    *identifiers = forms.map(parse_form).into();
    report.tokens = (0..identifiers.len() as u64).map(create_token).collect();
    report
}

#[tokio::test]
async fn every_form_has_the_highest_level_of_the_reported_values() {
    let first = create_udid_report();
    let mut second = first.clone();
    second.content.report_id = "second".to_owned();
    second.content.identifiers.swap(0, 1);
    second.tokens.swap(0, 1);
    // The fallback level 3 is above one case's level and below the other's.
    let cases = [(first, 2_u8), (second, 4)];
    let levels = HashMap::from((cases.each_ref()).map(|(report, level)| {
        (
            report.content.identifiers[0].value().to_owned(),
            u32::from(*level),
        )
    }));
    let has_duplicate = Arc::new(AtomicBool::new(false));
    let flag = has_duplicate.clone();
    let service = TestService::start(move |request| {
        let values = request.items.iter().map(|item| &item.identifier_value);
        flag.fetch_or(!values.clone().all_unique(), Ordering::Relaxed);
        ready(Ok(values
            .map(|value| *levels.get(value).unwrap_or(&3))
            .collect()))
    });
    let group = start_group_with_service(1, create_config(&service, 86_400)).await;
    for (report, expected) in cases {
        let form_count = report.tokens.len() as u64;
        save_with_retries(group.get_store(0), vec![report]).await;
        for token_number in 0..form_count {
            group.wait_for_level(token_number, expected).await;
        }
    }
    assert!(!has_duplicate.load(Ordering::Relaxed));
}

#[tokio::test]
async fn control_call_has_only_the_reported_form() {
    let report = create_udid_report();
    let expected_form = (
        report.tokens[0].0.to_vec(),
        report.content.identifiers[0].value().to_owned(),
    );
    let (sender, received_forms) = std::sync::mpsc::channel();
    // Every call fails, so the node tries each form's item as a control.
    let service = TestService::start(move |request| {
        for item in request.items {
            let _ = sender.send((item.token, item.identifier_value));
        }
        ready(Err(Status::internal("")))
    });
    let group = start_group_with_service(1, create_config(&service, 86_400)).await;
    let store = group.get_store(0);
    wait_for_first_sweep(&group).await;
    save_with_retries(store, vec![report]).await;
    wait_until("every control has failed", || {
        store.get_status().scoring_error.is_some()
    })
    .await;
    let forms = Vec::from_iter(received_forms.try_iter().unique());
    assert_eq!(forms, [expected_form]);
}

#[tokio::test]
async fn retokenization_keeps_the_service_level_and_copies_it_to_added_forms() {
    // Three reports have the provisional level 3.
    for expected in [4, 1] {
        let service_level = Arc::new(AtomicU32::new(u32::from(expected)));
        let service = start_constant_service(&service_level);
        let group = start_group_with_service(1, create_config(&service, 86_400)).await;
        let store = group.get_store(0);
        let migrated = ["a", "b", "c"].map(|report_id| {
            let mut report = create_udid_report();
            report.content.report_id = report_id.to_owned();
            report
        });
        let saved = migrated.clone().map(|mut report| {
            report.content.identifiers.truncate(1);
            report.tokens.truncate(1);
            report
        });
        save_with_retries(store, saved.into()).await;
        group.wait_for_level(0, expected).await;
        // Level 9 is an invalid reply, so no call can restore a level.
        service_level.store(9, Ordering::Relaxed);
        store.retokenize_reports(&migrated).await.unwrap();
        for token_number in 0..migrated[0].tokens.len() as u64 {
            assert_eq!(look_up_level(store, token_number), Some(expected));
        }
        service_level.store(2, Ordering::Relaxed);
        group.wait_for_level(1, 2).await;
    }
}

#[tokio::test]
async fn follower_takes_over_rechecks_while_the_service_of_the_leader_is_unavailable() {
    let service_levels = [2; 3].map(|level| Arc::new(AtomicU32::new(level)));
    let services = service_levels.clone().map(|level| {
        TestService::start(move |request| {
            ready(match level.load(Ordering::Relaxed) {
                0 => Err(Status::unavailable("")),
                level => Ok(vec![level; request.items.len()]),
            })
        })
    });
    let mut group = Group::new(3);
    for (node, service) in services.iter().enumerate() {
        group.scorers[node] = create_config(service, 86_400);
    }
    group.start_all().await;
    wait_for_first_sweep(&group).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    group.wait_for_level(0, 2).await;
    let leader = group.find_leader().await;
    for expected in [3, 4] {
        for (node, level) in service_levels.iter().enumerate() {
            let new_level = if node == leader { 0 } else { expected };
            level.store(u32::from(new_level), Ordering::Relaxed);
        }
        group.wait_for_level(0, expected).await;
    }
    let has_error = || group.get_store(leader).get_status().scoring_error.is_some();
    wait_until("the status shows the error", has_error).await;
    service_levels[leader].store(4, Ordering::Relaxed);
    wait_until("the error ends", || !has_error()).await;
}

#[tokio::test]
async fn delegated_recheck_does_not_restore_a_superseded_level() {
    check_level_after_delegated_recheck(false).await;
}

#[tokio::test]
async fn delegated_recheck_does_not_restore_the_fallback_level_after_a_second_report() {
    check_level_after_delegated_recheck(true).await;
}

async fn check_level_after_delegated_recheck(has_second_report: bool) {
    const FALLBACK_LEVEL: u32 = 2;
    let service_levels = [FALLBACK_LEVEL; 3].map(|level| Arc::new(AtomicU32::new(level)));
    let call_counts = [0; 3].map(|count| Arc::new(AtomicU32::new(count)));
    let services = [0, 1, 2].map(|node| {
        let (level, call_count) = (service_levels[node].clone(), call_counts[node].clone());
        TestService::start(move |request| {
            call_count.fetch_add(1, Ordering::Relaxed);
            ready(match level.load(Ordering::Relaxed) {
                0 => Err(Status::unavailable("")),
                level => Ok(vec![level; request.items.len()]),
            })
        })
    });
    let mut group = Group::new(3);
    for (node, service) in services.iter().enumerate() {
        group.scorers[node] = create_config(service, 86_400);
    }
    group.start_all().await;
    wait_for_first_sweep(&group).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    group.wait_for_level(0, FALLBACK_LEVEL as u8).await;

    // Only the leader's instance polls the case, and then it fails.
    let leader = group.find_leader().await;
    service_levels[leader].store(4, Ordering::Relaxed);
    group.wait_for_level(0, 4).await;
    if has_second_report {
        let store = group.get_store(leader);
        save_with_retries(store, vec![create_report("second", &[0])]).await;
        wait_until("all are scored", || store.get_status().unscored_count == 0).await;
    }
    let count_follower_calls = || -> u32 {
        [1, 2]
            .iter()
            .map(|offset| call_counts[(leader + offset) % 3].load(Ordering::Relaxed))
            .sum()
    };
    let earlier_call_count = count_follower_calls();
    service_levels[leader].store(0, Ordering::Relaxed);
    // A control call, a repeated call, and another one, which follows the commit of the first.
    wait_until("a follower's second repeated call", || {
        count_follower_calls() >= earlier_call_count + 3
    })
    .await;
    let level = wait_for_lookup(group.get_store(leader), 0).await;
    assert_eq!(level, 4, "a follower restores the fallback level");
}

#[tokio::test]
async fn identifier_that_a_recheck_refuses_does_not_block_the_others() {
    for is_hanging in [false, true] {
        let service_level = Arc::new(AtomicU32::new(2));
        let shared_level = service_level.clone();
        let service = TestService::start(move |request| {
            let level = shared_level.load(Ordering::Relaxed);
            let has_report = |item: &Item| item.report_ids == ["report-0"];
            async move {
                match level == 4 && request.items.iter().any(has_report) {
                    true if is_hanging => std::future::pending().await,
                    true => Err(Status::internal("")),
                    false => Ok(vec![level; request.items.len()]),
                }
            }
        });
        let config = ScorerConfig::Grpc(ServiceConfig {
            timeout_ms: 1_000,
            sweep_interval_s: Some(86_400),
            ..ServiceConfig::new(service.get_url())
        });
        let group = start_group_with_service(1, config).await;
        wait_for_first_sweep(&group).await;
        save_with_retries(group.get_store(0), create_reports(0..2)).await;
        group.wait_for_level(1, 2).await;
        service_level.store(4, Ordering::Relaxed);
        group.wait_for_level(1, 4).await;
    }
}

#[tokio::test]
async fn status_shows_the_timeout_of_a_repeated_call() {
    let (is_hanging, hanging_call_count) = (
        Arc::new(AtomicBool::new(false)),
        Arc::new(AtomicU32::new(0)),
    );
    let (flag, counter) = (is_hanging.clone(), hanging_call_count.clone());
    let service = TestService::start(move |request| {
        let is_hanging = flag.load(Ordering::Relaxed);
        counter.fetch_add(is_hanging.into(), Ordering::Relaxed);
        async move {
            if is_hanging {
                std::future::pending::<()>().await;
            }
            Ok(vec![2; request.items.len()])
        }
    });
    let config = ScorerConfig::Grpc(ServiceConfig {
        timeout_ms: 4_000,
        sweep_interval_s: Some(86_400),
        ..ServiceConfig::new(service.get_url())
    });
    let group = start_group_with_service(1, config).await;
    wait_for_first_sweep(&group).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    group.wait_for_level(0, 2).await;
    is_hanging.store(true, Ordering::Relaxed);
    wait_until("a second call", || {
        hanging_call_count.load(Ordering::Relaxed) >= 2
    })
    .await;
    let has_error = || group.get_store(0).get_status().scoring_error.is_some();
    wait_until("the status shows the timeout", has_error).await;
}

#[tokio::test]
async fn rechecks_are_not_limited_to_one_batch_per_second() {
    // At that rate, a round would outlast the timeout of `wait_until`.
    const IDENTIFIER_COUNT: u64 = 80_000;
    let service_level = Arc::new(AtomicU32::new(2));
    let service = start_constant_service(&service_level);
    let group = start_group_with_service(1, create_config(&service, 86_400)).await;
    let store = group.get_store(0);
    wait_for_first_sweep(&group).await;
    for start in (0..IDENTIFIER_COUNT).step_by(2_000) {
        save_with_retries(store, create_reports(start..start + 2_000)).await;
    }
    wait_until("all are scored", || store.get_status().unscored_count == 0).await;
    service_level.store(4, Ordering::Relaxed);
    let mut remaining = (0..IDENTIFIER_COUNT).peekable();
    wait_until("all are rechecked", || {
        while remaining
            .next_if(|&number| look_up_level(store, number) == Some(4))
            .is_some()
        {}
        remaining.peek().is_none()
    })
    .await;
}
