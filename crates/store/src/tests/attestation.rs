//! Generations that start while nodes are missing.

use std::time::Duration;

use nilhaven_store::StoreConfig;
use tokio::time::Instant;

use super::harness::{
    Group, apply, create_reports, look_up, save_with_retries, simulated_test, wait_until,
};

#[apply(simulated_test)]
async fn three_restarted_nodes_of_five_save_and_the_isolated_leader_rejoins() {
    let mut group = Group::start(5).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    let leader = group.find_leader().await;
    let isolated = [leader, (leader + 1) % 5];
    for node in isolated {
        group.set_partition(node, true, true);
    }
    for offset in 2..5 {
        group.kill_node((leader + offset) % 5);
    }
    group.start_stopped_nodes();
    save_with_retries(group.get_store((leader + 2) % 5), create_reports(1..2)).await;
    assert_eq!(look_up(group.get_store(leader), 1), None);

    for node in isolated {
        group.set_partition(node, false, false);
    }
    group.wait_until_ready().await;
    group.wait_for_report_count(0, 1).await;
    group.wait_for_report_count(1, 1).await;
}

#[apply(simulated_test)]
async fn marker_is_superseded_once_the_node_has_voted_on_another_machine() {
    let mut group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    group.kill_node(0);
    let other_machine = tempfile::tempdir().unwrap();
    let moved = group.start_store(StoreConfig {
        data_directory: other_machine.path().to_owned(),
        ..group.create_config(0)
    });
    wait_until("the moved node votes", || moved.is_ready()).await;
    save_with_retries(&moved, create_reports(1..2)).await;
    drop(moved);
    group.kill_node(2);

    group.start_node(0);
    let get_wait = || group.get_store(0).get_recovery_wait();
    wait_until("node 0 waits", || get_wait().is_some()).await;
    let wait = get_wait().unwrap();
    assert_eq!((wait.missing_nodes, wait.unattested_nodes), (0b100, 0b001));
    group.start_all().await;
    group.wait_for_report_count(1, 1).await;
}

/// The links of five nodes. Even through a sibling, node 0 reaches only nodes 1 and 2.
const LINKS: [&[usize]; 5] = [&[1], &[0, 2], &[1, 3, 4], &[2, 4], &[2, 3]];

#[apply(simulated_test)]
async fn attested_majority_recovers_although_the_lowest_node_reaches_only_two_of_them() {
    let mut group = Group::start(5).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    group.kill_all();
    group.erase_disk(0);
    let stores = [0, 1, 2, 3, 4].map(|node| group.start_with_links(node, LINKS[node]));
    wait_until("nodes 1 to 4 have the report", || {
        (stores[1..].iter()).all(|store| store.is_ready() && look_up(store, 0).flatten().is_some())
    })
    .await;
}

#[tokio::test]
async fn replacement_votes_again_after_the_replaced_machine_has_run() {
    let mut group = Group::start(3).await;
    // This node dials the others, so they need not know its address.
    let node = 2;
    group.kill_node(node);
    let machine = tempfile::tempdir().unwrap();
    let config = group.create_config(node);
    let (faults, host) = (config.faults.clone().unwrap(), config.listen.ip());
    // The replacement has another address, so both machines can run at once.
    let replacement = group.start_store(StoreConfig {
        data_directory: machine.path().to_owned(),
        listen: (host, 0).into(),
        ..config
    });
    wait_until("the replacement votes", || replacement.is_ready()).await;
    faults.set_partition(true, true);
    group.start_all().await;
    group.kill_node(node);
    faults.set_partition(false, false);
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    wait_until("the replacement votes again", || replacement.is_ready()).await;
}

/// Two coordinators that act at once make each other's attempt fail.
#[apply(simulated_test)]
async fn takeover_waits_from_when_a_recovery_becomes_possible() {
    let mut group = Group::start(5).await;
    group.kill_all();
    group.erase_disk(0);
    let start_store = |node: usize| group.start_with_links(node, LINKS[node]);
    let stores = [0, 1, 3, 4].map(start_store);
    // Node 1 has then been without a leader for longer than any delay of its takeover.
    tokio::time::sleep(Duration::from_secs(8)).await;
    let (started_at, _last_store) = (Instant::now(), start_store(2));
    wait_until("node 1 is ready", || stores[1].is_ready()).await;
    assert!(started_at.elapsed() >= Duration::from_secs(4));
}
