//! A node that receives a snapshot: writes in the meantime, and interruptions.

use std::fs;
use std::time::Duration;

use nilhaven_api::{AuditAction, Caller, LevelChange, Scope, StatisticsRow, TokenSecret};
use nilhaven_store::{HistoryError, Role, SaveOutcome, build_initial_state};

use super::audit::{list_entries, record_event};
use super::harness::{
    Group, apply, create_report, create_reports, create_storage_keys, look_up, save_with_retries,
    simulated_test, wait_until,
};

/// Starts a group whose first `report_count` reports are in no log, and empties a follower, which it returns.
async fn start_with_empty_follower(size: usize, report_count: u64) -> (Group, usize) {
    let mut group = Group::new(size);
    let directories = Vec::from_iter((0..size).map(|node| group.get_data_directory(node)));
    let reports = create_reports(0..report_count);
    build_initial_state(&directories, &create_storage_keys(), reports, None).unwrap();
    group.start_all().await;
    let follower = (group.find_leader().await + 1) % size;
    group.kill_node(follower);
    group.erase_disk(follower);
    (group, follower)
}

/// A file in the way makes each transfer fail.
fn start_with_blocked_transfer(group: &mut Group, node: usize) -> std::path::PathBuf {
    let path = group.get_data_directory(node).join("partial-state");
    fs::create_dir(group.get_data_directory(node)).unwrap();
    fs::write(&path, "").unwrap();
    group.start_node(node);
    path
}

fn count_copies(group: &Group, node: usize) -> usize {
    fs::read_dir(group.get_data_directory(node).join("write-copies")).map_or(0, Iterator::count)
}

#[apply(simulated_test)]
async fn three_nodes_acknowledge_writes_while_one_lacks_the_state() {
    let (mut group, new_node) = start_with_empty_follower(3, 10).await;
    let blocker = start_with_blocked_transfer(&mut group, new_node);
    let leader = group.get_store(group.find_leader().await);
    save_with_retries(leader, create_reports(10..11)).await;
    assert!(count_copies(&group, new_node) > 0);
    assert_eq!(group.get_store(new_node).get_status().role, Role::Joining);
    assert_eq!(look_up(group.get_store(new_node), 10), None);

    group.set_partition(new_node, true, true);
    assert!(leader.save_reports(create_reports(11..12)).await.is_err());
    group.set_partition(new_node, false, false);
    fs::remove_file(blocker).unwrap();
    group.wait_for_report_count(10, 1).await;
    wait_until("the copies are deleted", || {
        count_copies(&group, new_node) == 0
    })
    .await;
}

#[apply(simulated_test)]
async fn writes_during_a_transfer_survive_the_loss_of_both_other_disks() {
    let (mut group, new_node) = start_with_empty_follower(3, 10).await;
    let blocker = start_with_blocked_transfer(&mut group, new_node);
    let leader = group.get_store(group.find_leader().await);
    save_with_retries(leader, create_reports(10..12)).await;
    let conflict = save_with_retries(leader, vec![create_report("report-2", &[99])]).await;
    assert_eq!(conflict, [SaveOutcome::Conflict]);
    for report_id in ["report-1", "report-11"] {
        leader.retract_report(report_id).await.unwrap();
    }
    let outcome = r#"{"query_id": "01943f2e-7c00-7abc-8def-0123456789ab", "verdict": "clear", "outcome": "fraud"}"#;
    let rows = vec![StatisticsRow::Outcome(
        serde_json::from_str(outcome).unwrap(),
    )];
    (leader.save_statistics_rows(rows.clone(), false).await).unwrap();
    // The backup has neither of these two reports.
    let mut amended = create_report("report-3", &[33]);
    amended.content.revision = 2;
    leader.amend_report(amended).await.unwrap();
    let change = LevelChange {
        report_id: "report-4".to_owned(),
        revision: 2,
        level: Some(3),
    };
    leader.change_levels(vec![change]).await.unwrap();
    for name in ["kept", "revoked"] {
        let (holder, secret) = (
            Caller::new(name, &[Scope::Admin]).unwrap(),
            TokenSecret::generate(),
        );
        (leader.create_api_token(holder, &secret, None).await)
            .unwrap()
            .unwrap();
    }
    (leader.revoke_api_token("revoked".parse().unwrap()).await)
        .unwrap()
        .unwrap();
    let tokens = leader.list_api_tokens().await.unwrap();
    record_event(leader, AuditAction::Amend).await.unwrap();
    let recorded_by = jiff::Timestamp::from_millisecond(leader.get_unix_ms().unwrap()).unwrap();
    group.witness.send_replace(leader.get_leader_witness());

    group.kill_all();
    group.erase_disk((new_node + 1) % 3);
    group.erase_disk((new_node + 2) % 3);
    fs::remove_file(blocker).unwrap();
    group.start_stopped_nodes();
    wait_until("the group is behind", || {
        (group.list_running()).all(|(_, store)| store.check_history() == Err(HistoryError::Behind))
    })
    .await;
    let store = group.get_store(0);
    store.restore_reports(create_reports(0..2)).await.unwrap();
    assert!(store.accept_loss(None).await.unwrap());
    assert_eq!(count_copies(&group, new_node), 0);
    assert_eq!(store.list_api_tokens().await.unwrap(), tokens);
    let record = store.get_report("report-4").await.unwrap().unwrap();
    assert_eq!(record.report.unwrap().content.level, Some(3));
    let entries = list_entries(store).await;
    assert!(matches!(&entries[..], [entry] if entry.time <= Some(recorded_by)));
    for (token_number, expected) in [(0, 1), (1, 0), (10, 1), (11, 0), (33, 1), (99, 0)] {
        group.wait_for_report_count(token_number, expected).await;
    }
    let (saved_rows, _) = store.read_statistics_page(Vec::new()).await.unwrap();
    assert_eq!(saved_rows, rows);
}

#[apply(simulated_test)]
async fn intact_node_that_needs_a_snapshot_has_every_write_after_the_loss_of_both_other_disks() {
    let mut group = Group::new(3);
    group.options.retained_log_bytes = 0;
    group.start_all().await;
    let leader = group.find_leader().await;
    let lagging = (leader + 1) % 3;
    save_with_retries(group.get_store(leader), create_reports(0..10)).await;
    group.kill_node(lagging);
    // Two nodes commit these entries without acknowledging them, and purge them before the timeout.
    for numbers in [100..110, 110..120] {
        assert!(
            group
                .get_store(leader)
                .save_reports(create_reports(numbers))
                .await
                .is_err()
        );
    }
    let blocker = group.get_data_directory(lagging).join("partial-state");
    fs::write(&blocker, "").unwrap();
    group.start_node(lagging);
    let leader = group.get_store(leader);
    save_with_retries(leader, create_reports(10..12)).await;
    leader.retract_report("report-1").await.unwrap();
    group.witness.send_replace(leader.get_leader_witness());
    assert_eq!(group.get_store(lagging).get_status().role, Role::Joining);
    assert!(count_copies(&group, lagging) >= 2);

    group.kill_all();
    group.erase_disk((lagging + 1) % 3);
    group.erase_disk((lagging + 2) % 3);
    fs::remove_file(blocker).unwrap();
    group.start_stopped_nodes();
    wait_until("the group is behind", || {
        (group.list_running()).all(|(_, store)| store.check_history() == Err(HistoryError::Behind))
    })
    .await;
    assert!(group.get_store(0).accept_loss(None).await.unwrap());
    for token_number in 0..12 {
        (group.wait_for_report_count(token_number, u8::from(token_number != 1))).await;
    }
}

/// Starts `node` on a slow link. Once its transfer has reached the records, returns the ID of their data key.
async fn start_slow_transfer(group: &mut Group, node: usize) -> Vec<u8> {
    group.start_node(node);
    group.set_link_delay(node, Duration::from_millis(200));
    let path = group.get_data_directory(node).join("partial-state");
    wait_until("the index has arrived", || path.join("OFFER").exists()).await;
    fs::read(path.join("records/KEY-ID")).unwrap()
}

async fn assert_transfer_resumed(group: &Group, node: usize, key_id: &[u8], report_count: u64) {
    group.wait_until_ready().await;
    let path = group.get_data_directory(node);
    assert_eq!(
        fs::read(path.join("state-1/records/KEY-ID")).unwrap(),
        key_id
    );
    assert!(!path.join("partial-state").exists());
    let (mut after, mut exported_count) = (None, 0);
    loop {
        let page = group
            .get_store(node)
            .export_reports(after, 1000)
            .await
            .unwrap();
        exported_count += page.len() as u64;
        let Some(last) = page.last() else { break };
        after = Some(last.report_id.clone());
    }
    assert_eq!(exported_count, report_count);
    assert_eq!(group.get_store(node).get_status().token_count, report_count);
}

#[apply(simulated_test)]
async fn transfer_resumes_after_a_restart_of_the_receiver() {
    let (mut group, new_node) = start_with_empty_follower(3, 50_000).await;
    let key_id = start_slow_transfer(&mut group, new_node).await;
    group.kill_node(new_node);
    group.start_node(new_node);
    save_with_retries(
        group.get_store((new_node + 1) % 3),
        create_reports(50_000..50_001),
    )
    .await;
    assert_transfer_resumed(&group, new_node, &key_id, 50_001).await;
}

#[apply(simulated_test)]
async fn transfer_that_resumes_after_a_key_rotation_ends_under_the_new_key() {
    let (mut group, new_node) = start_with_empty_follower(3, 50_000).await;
    start_slow_transfer(&mut group, new_node).await;
    group.kill_node(new_node);
    group.storage_keys.rotate_key(&mut rand::rng());
    group.start_all().await;
    let expected = Some(group.storage_keys.get_current_id());
    wait_until("the node uses the new key", || {
        group.get_store(new_node).get_status().storage_key == expected
    })
    .await;
}

#[apply(simulated_test)]
async fn transfer_resumes_under_another_leader() {
    let (mut group, new_node) = start_with_empty_follower(5, 50_000).await;
    let key_id = start_slow_transfer(&mut group, new_node).await;
    let source = group.find_leader().await;
    group.set_partition(source, true, true);
    let other = (0..5)
        .find(|node| ![source, new_node].contains(node))
        .unwrap();
    save_with_retries(group.get_store(other), create_reports(50_000..50_001)).await;
    group.set_link_delay(new_node, Duration::ZERO);
    group.set_partition(source, false, false);
    assert_transfer_resumed(&group, new_node, &key_id, 50_001).await;
}

#[apply(simulated_test)]
async fn transfer_starts_over_once_its_source_has_restarted() {
    let (mut group, new_node) = start_with_empty_follower(5, 50_000).await;
    start_slow_transfer(&mut group, new_node).await;
    let source = group.find_leader().await;
    group.kill_node(source);
    group.set_link_delay(new_node, Duration::ZERO);
    group.start_all().await;
    assert_eq!(group.get_store(new_node).get_status().token_count, 50_000);
}

#[apply(simulated_test)]
#[should_panic(expected = "the group needs an operator")]
async fn known_issue_intact_node_replaces_two_disks_that_are_lost_while_it_rejoins() {
    let mut group = Group::start(3).await;
    let leader = group.find_leader().await;
    let rejoining_node = (leader + 1) % 3;
    group.kill_node(rejoining_node);
    group.start_node(rejoining_node);
    // Without the partition, the node can become a voter between two polls, and voters get no write copies.
    group.set_partition(rejoining_node, true, true);
    let store = group.get_store(rejoining_node);
    wait_until("the node runs Raft", || {
        store.inner.node.get_replica().is_ok()
    })
    .await;
    super::harness::get_process(store).set_sync_delay(Duration::from_secs(60));
    let get_last_log_id = || {
        let replica = store.inner.node.get_replica().unwrap();
        replica.storage.log.get_last_log_id()
    };
    let synced_log_id = get_last_log_id();
    group.set_partition(rejoining_node, false, false);
    // A node also applies unsynced entries, so the write must not be part of this first append.
    wait_until("an append waits for its sync", || {
        get_last_log_id() > synced_log_id
    })
    .await;
    save_with_retries(group.get_store(leader), create_reports(0..1)).await;
    assert_eq!(store.get_status().role, Role::Joining);
    assert!(count_copies(&group, rejoining_node) > 0);
    (group.witness).send_replace(group.get_store(leader).get_leader_witness());

    group.kill_all();
    group.erase_disk(leader);
    group.erase_disk((leader + 2) % 3);
    group.start_stopped_nodes();
    let store = group.get_store(rejoining_node);
    let is_behind = || store.check_history() == Err(HistoryError::Behind);
    wait_until("the history is checked", || store.is_ready() || is_behind()).await;
    assert!(!is_behind(), "the group needs an operator");
}
