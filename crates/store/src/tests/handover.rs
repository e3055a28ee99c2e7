//! A leader that cannot do its work hands over to a node that can.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use nilhaven_store::{Role, Store};

use super::harness::{
    Group, apply, create_report, create_reports, get_host, save_with_retries, set_clock,
    simulated_test, wait_until,
};

async fn wait_for_leader(group: &Group, node: usize) {
    let is_leader = || group.get_store(node).get_status().role == Role::Leader;
    wait_until("the fit node leads", is_leader).await;
}

#[apply(simulated_test)]
async fn leader_without_relays_or_the_time_hands_over_to_the_only_node_with_them() {
    let faults: [fn(&Store); 2] = [
        |store| get_host(store).set_relay_check(Arc::new(|| false)),
        |store| set_clock(store, Arc::new(|| None)),
    ];
    for add_fault in faults {
        let group = Group::start(3).await;
        let fit_node = (group.find_leader().await + 1) % 3;
        for (_, store) in group.list_running().filter(|&(node, _)| node != fit_node) {
            add_fault(store);
        }
        wait_for_leader(&group, fit_node).await;

        let mut report = create_report("expired", &[1]);
        report.content.expires_at_ms = Some(1);
        save_with_retries(group.get_store(fit_node), vec![report]).await;
        group.wait_for_report_count(1, 0).await;
    }
}

#[apply(simulated_test)]
async fn leader_stays_while_every_node_has_the_same_fault() {
    let group = Group::start(3).await;
    let read_counts = [(); 3].map(|()| Arc::new(AtomicUsize::new(0)));
    for (node, store) in group.list_running() {
        let read_count = read_counts[node].clone();
        set_clock(
            store,
            Arc::new(move || {
                read_count.fetch_add(1, Ordering::Relaxed);
                None
            }),
        );
    }
    // Every new leader appends an entry. A follower reads its clock at most five times a second.
    let mut applied_indexes = std::collections::BTreeSet::new();
    wait_until("the leader has made many checks", || {
        let indexes = group
            .list_running()
            .map(|(_, store)| store.get_status().applied_index);
        applied_indexes.insert(indexes.max());
        (read_counts.iter()).all(|count| count.load(Ordering::Relaxed) > 50)
    })
    .await;
    // An election on a busy machine may add one, and a handover after every four checks adds five.
    assert!(applied_indexes.len() <= 3, "{applied_indexes:?}");
}

#[apply(simulated_test)]
async fn leader_with_slow_links_to_its_siblings_hands_over() {
    let group = Group::start(3).await;
    let slow_node = group.find_leader().await;
    group.set_link_delay(slow_node, Duration::from_millis(250));
    let store = group.get_store((slow_node + 1) % 3);
    wait_until("another node leads", || {
        (store.get_status().leader).is_some_and(|leader| usize::from(leader) != slow_node)
    })
    .await;
    save_with_retries(store, create_reports(0..1)).await;
    group.wait_for_report_count(0, 1).await;
}
