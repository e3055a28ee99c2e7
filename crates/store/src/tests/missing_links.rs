//! Two nodes without a link reach each other through a sibling.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use super::harness::{
    Group, apply, create_reports, get_host, save_with_retries, simulated_test, wait_until,
};

#[apply(simulated_test)]
async fn saves_succeed_while_the_only_node_with_all_siblings_lacks_the_relays() {
    let mut group = Group::start(3).await;
    group.kill_node(2);
    let leader = group.find_leader().await;
    let follower = group.get_store(1 - leader);
    get_host(follower).set_relay_check(Arc::new(|| false));
    get_host(follower).set_write_gate(Arc::new(|_, _| Box::pin(ready(false))));
    let _store = group.start_with_links(2, &[1 - leader]);

    let save = save_with_retries(group.get_store(leader), create_reports(0..1));
    let result = timeout(Duration::from_secs(8), save).await;
    assert!(result.is_ok(), "no save is acknowledged");
}

#[apply(simulated_test)]
async fn both_ends_of_a_missing_link_save_and_read() {
    for size in [3, 5] {
        let mut group = Group::start(size).await;
        // The last node dials all others.
        let last = size - 1;
        group.kill_node(last);
        let leader = group.find_leader().await;
        let followers = Vec::from_iter((0..last).filter(|&node| node != leader));
        let store = group.start_with_links(last, &followers);

        let ends = [&store, group.get_store(leader)];
        for (number, store) in (0..).zip(ends) {
            save_with_retries(store, create_reports(number..number + 1)).await;
        }
        for store in ends {
            wait_until("the node is ready", || store.is_ready()).await;
            for report_id in ["report-0", "report-1"] {
                assert!(store.get_report(report_id).await.unwrap().is_some());
            }
        }
    }
}
