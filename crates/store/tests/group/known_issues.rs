//! Open bugs. Each test asserts the promise, and is expected to fail at that assertion.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use crate::harness::{Group, create_reports, save_with_retries};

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
