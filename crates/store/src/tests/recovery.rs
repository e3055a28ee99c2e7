//! Scripted failures: kills, partitions, and old, empty and corrupt disks.

use std::fs;
use std::path::Path;
use std::time::Duration;

use nilhaven_store::{LEASE_DURATION, Role, SaveOutcome, StoreError};
use tokio::time::sleep;

use super::harness::{
    Group, apply, create_reports, look_up, save_with_retries, simulated_test, wait_until,
};

/// Asserts that each node serves `token_number` from its first answer on.
async fn assert_never_missing(group: &Group, token_number: u64) {
    wait_until("every node answers", || {
        let answers: Vec<_> = group
            .list_running()
            .map(|(_, store)| look_up(store, token_number))
            .collect();
        assert!(
            !answers.contains(&Some(None)),
            "a node answered without token {token_number}"
        );
        !answers.contains(&None)
    })
    .await;
}

#[apply(simulated_test)]
async fn three_nodes_acknowledge_nothing_with_one_down_but_keep_serving() {
    let mut group = Group::new(3);
    group.options.request_timeout_ms = 1_000;
    group.start_all().await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    let leader = group.find_leader().await;
    let (remaining, isolated) = ((leader + 1) % 3, (leader + 2) % 3);

    // The link stays open, so the leader commits on two nodes and must still not acknowledge.
    group.set_partition(isolated, true, true);
    let store = group.get_store(remaining);
    let (new, duplicate, retraction) = tokio::join!(
        store.save_reports(create_reports(1..2)),
        store.import_reports(create_reports(0..1)),
        store.retract_report("other")
    );
    for error in [new.err(), duplicate.err(), retraction.err()] {
        assert!(
            matches!(error, Some(StoreError::Unavailable(_))),
            "{error:?}"
        );
    }
    group.set_partition(isolated, false, false);
    save_with_retries(store, create_reports(1..2)).await;

    group.kill_node(leader);
    sleep(LEASE_DURATION).await;
    assert_never_missing(&group, 1).await;
    assert!(
        group
            .get_store(remaining)
            .save_reports(create_reports(2..3))
            .await
            .is_err()
    );
    group.start_all().await;
    assert_eq!(
        save_with_retries(group.get_store(leader), create_reports(2..3)).await,
        [SaveOutcome::Created]
    );
}

#[apply(simulated_test)]
async fn five_nodes_save_with_two_down_and_readmit_an_old_and_an_empty_disk() {
    let mut group = Group::start(5).await;
    let leader = group.find_leader().await;
    let (other, remaining) = ((leader + 1) % 5, (leader + 2) % 5);
    group.kill_node(other);
    group.save_disk(other);
    group.start_all().await;
    save_with_retries(group.get_store(other), create_reports(0..10)).await;

    group.kill_node(leader);
    group.kill_node(other);
    save_with_retries(group.get_store(remaining), create_reports(10..20)).await;
    group.erase_disk(leader);
    group.restore_disk(other);
    sleep(LEASE_DURATION).await;
    group.start_node(leader);
    group.start_node(other);
    assert_never_missing(&group, 19).await;
    group.wait_until_ready().await;

    // The readmitted nodes vote: the group survives the loss of two others.
    group.kill_node((leader + 3) % 5);
    group.kill_node((leader + 4) % 5);
    save_with_retries(group.get_store(other), create_reports(20..21)).await;
    assert_eq!(
        group
            .get_store(leader)
            .export_reports(None, 100)
            .await
            .unwrap()
            .len(),
        21
    );
}

#[apply(simulated_test)]
async fn group_restart_waits_for_the_only_good_copy() {
    let mut group = Group::start(3).await;
    group.kill_all();
    group.save_disk(0);
    group.start_all().await;
    save_with_retries(group.get_store(0), create_reports(0..10)).await;
    group.kill_all();
    group.restore_disk(0);
    group.erase_disk(1);

    group.start_node(0);
    group.start_node(1);
    sleep(Duration::from_secs(2)).await;
    wait_until("node 0 waits for node 2", || {
        group.get_store(0).get_recovery_wait().is_some()
    })
    .await;
    assert!(
        group
            .list_running()
            .all(|(_, store)| look_up(store, 9).is_none())
    );
    group.start_node(2);
    assert_never_missing(&group, 9).await;
}

#[apply(simulated_test)]
async fn running_minority_is_frozen_when_the_majority_restarts() {
    let mut group = Group::start(5).await;
    save_with_retries(group.get_store(0), create_reports(0..10)).await;
    let leader = group.find_leader().await;
    let generation = group.get_store(leader).get_status().generation;
    for offset in 1..=3 {
        group.kill_node((leader + offset) % 5);
    }
    group.erase_disk((leader + 1) % 5);
    group.erase_disk((leader + 2) % 5);
    group.start_all().await;
    save_with_retries(group.get_store(leader), create_reports(10..11)).await;
    assert!(group.get_store(leader).get_status().generation > generation);
    group.wait_for_report_count(9, 1).await;
    group.wait_for_report_count(10, 1).await;
}

#[apply(simulated_test)]
async fn old_disk_with_an_abandoned_entry_is_discarded() {
    let mut group = Group::new(3);
    group.options.request_timeout_ms = 1_000;
    group.start_all().await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    let leader = group.find_leader().await;
    let (follower, isolated) = ((leader + 1) % 3, (leader + 2) % 3);
    group.set_partition(isolated, true, true);
    assert!(
        group
            .get_store(leader)
            .save_reports(create_reports(1..2))
            .await
            .is_err()
    );
    wait_until("the unacknowledged report is applied", || {
        look_up(group.get_store(leader), 1).flatten().is_some()
    })
    .await;

    group.kill_all();
    group.save_disk(leader);
    group.erase_disk(leader);
    group.erase_disk(follower);
    group.start_all().await;
    save_with_retries(group.get_store(isolated), create_reports(2..3)).await;

    group.kill_node(leader);
    group.restore_disk(leader);
    group.start_all().await;
    assert!(group.get_data_directory(leader).join("quarantine").exists());
    for (token_number, expected) in [(0, 1), (1, 0), (2, 1)] {
        group.wait_for_report_count(token_number, expected).await;
    }
}

#[apply(simulated_test)]
async fn isolated_leader_loses_its_lease() {
    let group = Group::start(5).await;
    let leader = group.find_leader().await;
    group.set_partition(leader, true, true);
    save_with_retries(group.get_store((leader + 1) % 5), create_reports(0..1)).await;
    sleep(LEASE_DURATION).await;
    assert_eq!(look_up(group.get_store(leader), 0), None);
    group.set_partition(leader, false, false);
    assert_never_missing(&group, 0).await;
}

#[apply(simulated_test)]
async fn leader_that_cannot_receive_is_replaced() {
    let group = Group::start(5).await;
    let leader = group.find_leader().await;
    group.set_partition(leader, true, false);
    let follower = group.get_store((leader + 1) % 5);
    wait_until("another node leads", || {
        follower
            .get_status()
            .leader
            .is_some_and(|node| node != leader as u8)
    })
    .await;
    let status = follower.get_status();
    assert!(
        status.connected_peers.contains(&(leader as u8)),
        "only the link's idle timeout ended the leadership"
    );
    save_with_retries(follower, create_reports(0..1)).await;
    group.set_partition(leader, false, false);
    group.wait_for_report_count(0, 1).await;
}

/// Without a handover, a node stops as a leader, and the others follow it until their election timeout.
#[tokio::test]
async fn leader_hands_over_before_it_shuts_down() {
    let mut group = Group::start(5).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    let leader = group.find_leader().await;
    group.get_store(leader).shutdown();
    group.kill_node(leader);
    let leaders: Vec<_> = group
        .list_running()
        .map(|(_, store)| store.get_status().leader)
        .collect();
    assert!(
        leaders.iter().any(|&known| known != Some(leader as u8)),
        "{leaders:?}"
    );
    save_with_retries(group.get_store((leader + 1) % 5), create_reports(1..2)).await;
}

#[apply(simulated_test)]
async fn empty_node_receives_a_snapshot_after_the_log_is_purged() {
    let mut group = Group::new(3);
    group.options.retained_log_bytes = 10_000;
    group.options.checkpoint_interval_changes = 3_000;
    group.start_all().await;
    save_with_retries(group.get_store(0), create_reports(0..20_000)).await;
    group.get_store(0).retract_report("report-3").await.unwrap();
    // Maintenance purges the log once a second.
    sleep(Duration::from_millis(2_500)).await;

    let follower = (group.find_leader().await + 1) % 3;
    group.kill_node(follower);
    group.erase_disk(follower);
    group.start_all().await;
    assert!(
        group.get_data_directory(follower).join("state-1").exists(),
        "no snapshot was installed"
    );
    assert_eq!(
        save_with_retries(group.get_store(follower), create_reports(3..5)).await,
        [SaveOutcome::Retracted, SaveOutcome::Duplicate]
    );

    // The copy alone restores the group.
    group.kill_all();
    group.erase_disk((follower + 1) % 3);
    group.erase_disk((follower + 2) % 3);
    group.start_all().await;
    for (_, store) in group.list_running() {
        let status = store.get_status();
        assert_eq!(
            (status.token_count, status.live_report_count),
            (19_999, 19_999)
        );
    }
}

fn corrupt_files(directory: &Path) {
    for path in fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
    {
        if path.is_dir() {
            corrupt_files(&path);
        } else if let mut bytes = fs::read(&path).unwrap()
            && let middle = bytes.len() / 2
            && let Some(byte) = bytes.get_mut(middle)
        {
            *byte ^= 0xff;
            fs::write(path, bytes).unwrap();
        }
    }
}

#[apply(simulated_test)]
async fn corrupt_node_refetches_its_data() {
    let mut group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..100)).await;
    for part in ["state-0/index", "state-0/records", "log"] {
        group.kill_node(1);
        corrupt_files(&group.get_data_directory(1).join(part));
        group.start_all().await;
        assert_eq!(group.get_store(1).get_status().token_count, 100, "{part}");
        assert_eq!(
            group
                .get_store(1)
                .export_reports(None, 1_000)
                .await
                .unwrap()
                .len(),
            100,
            "{part}"
        );
    }
}

#[apply(simulated_test)]
async fn group_with_every_copy_corrupt_refuses_to_serve() {
    let mut group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..100)).await;
    group.kill_all();
    for node in 0..3 {
        corrupt_files(&group.get_data_directory(node).join("state-0/index"));
        group.start_node(node);
    }
    wait_until("all nodes run on empty storage", || {
        group
            .list_running()
            .all(|(_, store)| store.get_status().role == Role::Joining)
    })
    .await;
    sleep(Duration::from_secs(2)).await;
    assert!(
        group
            .list_running()
            .all(|(_, store)| look_up(store, 0).is_none())
    );
}

#[tokio::test]
async fn group_grows_from_three_to_five_nodes() {
    let mut group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..10)).await;
    group.size = 5;
    for node in 0..3 {
        group.get_store(node).shutdown();
        group.kill_node(node);
        group.start_node(node);
        group.wait_until_ready().await;
    }
    group.start_all().await;
    group.kill_node(0);
    group.kill_node(1);
    save_with_retries(group.get_store(4), create_reports(10..11)).await;
    group.wait_for_report_count(9, 1).await;
}

/// Connects to node 0 as `node`.
fn dial_node_0(
    group: &Group,
    node: usize,
) -> (
    nilhaven_transport::Endpoint,
    tokio::sync::mpsc::UnboundedReceiver<nilhaven_transport::Event>,
) {
    let config = group.create_config(node);
    let (sender, events) = tokio::sync::mpsc::unbounded_channel();
    let endpoint = nilhaven_transport::Endpoint::start(
        nilhaven_transport::EndpointConfig {
            local: config.local,
            certificate_chain: config.certificate_chain,
            private_key: config.private_key,
            listen: None,
            protocol: "nilhaven-store/7",
            secondary_protocol: None,
            trust: config.trust,
            faults: None,
        },
        std::sync::Arc::new(move |event| drop(sender.send(event))),
    )
    .unwrap();
    let target = group.create_config(0);
    endpoint.set_dial_targets(vec![(target.local, target.listen.to_string())]);
    (endpoint, events)
}

#[tokio::test]
async fn node_outside_the_configured_group_cannot_connect() {
    let mut group = Group::start(3).await;
    group.size = 4;
    let (_endpoint, mut events) = dial_node_0(&group, 3);
    let target = group.create_config(0);
    let timeout = std::time::Duration::from_secs(1);
    assert!(tokio::time::timeout(timeout, events.recv()).await.is_err());

    // The same endpoint connects once the node lists it.
    group.kill_node(0);
    group.start_node(0);
    assert_eq!(
        events.recv().await,
        Some(nilhaven_transport::Event::Connected(target.local))
    );
}

#[apply(simulated_test)]
async fn normalization_version_is_recorded_while_a_node_is_down() {
    let mut group = Group::start(3).await;
    let follower = (group.find_leader().await + 1) % 3;
    group.kill_node(follower);
    let store = group.get_store(group.find_leader().await);
    store.set_normalization_version(3).await.unwrap();
    assert_eq!(store.get_normalization_version().await.unwrap(), 3);
}

#[apply(simulated_test)]
async fn empty_node_with_another_fingerprint_key_does_not_join() {
    let mut group = Group::start(3).await;
    group.kill_node(0);
    group.erase_disk(0);
    let mut config = group.create_config(0);
    let foreign_key = nilhaven_crypto::FingerprintKey::from_bytes([99; 32]);
    config.storage_keys = nilhaven_crypto::storage::StorageKeys::new(foreign_key);
    let foreign = group.start_store(config);
    super::harness::wait_until("every node has noticed the other key", || {
        foreign.list_foreign_peers() == [1, 2]
            && (group.list_running()).all(|(_, store)| store.list_foreign_peers() == [0])
    })
    .await;
    assert!(!foreign.is_ready() && foreign.get_status().connected_peers.is_empty());
    drop(foreign);
    group.erase_disk(0);
    group.start_node(0);
    group.wait_until_ready().await;
}
