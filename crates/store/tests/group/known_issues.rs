//! Open bugs. Each test asserts the promise, and is expected to fail at that assertion.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use nilhaven_scoring::testing::TestService;
use nilhaven_scoring::{ScorerConfig, ServiceConfig};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::harness::{Group, create_reports, save_with_retries, wait_for_lookup, wait_until};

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
    let mut group = Group::new(1);
    group.scorers[0] = ScorerConfig::Grpc(ServiceConfig::new(service.get_url()));
    group.start_all().await;
    let store = group.get_store(0);
    wait_until("the first sweep ends", || {
        store.get_status().rescored_index > 0
    })
    .await;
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
#[should_panic(expected = "no save is acknowledged")]
async fn known_issue_saves_fail_while_the_only_node_with_all_siblings_lacks_the_relays() {
    let mut group = Group::start(3).await;
    // Node 2 dials both others, and gets an address of the leader at which nothing responds.
    group.kill_node(2);
    let leader = group.find_leader().await;
    let follower = group.get_store(1 - leader);
    follower.set_relay_check(Arc::new(|| false));
    follower.set_write_gate(Arc::new(|_, _| Box::pin(ready(false))));
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut config = group.create_config(2);
    config.peers[leader].1 = silent_listener.local_addr().unwrap().to_string();
    let _store = group.start_store(config);

    let save = save_with_retries(group.get_store(leader), create_reports(0..1));
    let result = timeout(Duration::from_secs(8), save).await;
    assert!(result.is_ok(), "no save is acknowledged");
}
