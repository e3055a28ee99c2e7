//! Generations that start while nodes are missing.

use nilhaven_store::StoreConfig;

use crate::harness::{Group, create_reports, look_up, save_with_retries, wait_until};

#[tokio::test]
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

#[tokio::test]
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
