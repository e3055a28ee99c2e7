//! A log entry that one replica or every replica cannot apply.

use crate::state::applied::RECORDS;
use crate::state::schema::create_report_key;
use crate::tests::harness::{Group, apply, create_report, simulated_test, wait_until};

/// Makes a save of the report `bad` fail on `node`.
fn write_undecodable_row(group: &Group, node: usize) {
    let replica = group.get_store(node).inner.node.get_replica().unwrap();
    let state = replica.storage.machine.get_current().state;
    let row = (RECORDS, create_report_key("bad").into(), Some("?".into()));
    state.database.write_rows(vec![row]).unwrap();
    state.sync().unwrap();
}

fn has_quarantine(group: &Group, node: usize) -> bool {
    group.get_data_directory(node).join("quarantine").exists()
}

#[apply(simulated_test)]
async fn entry_that_no_node_can_apply_quarantines_nothing() {
    let group = Group::start(1).await;
    let get_run = || Some(group.get_store(0).inner.node.get_replica().ok()?.raft_id);
    let first_run = get_run();
    write_undecodable_row(&group, 0);
    let reports = vec![create_report("bad", &[1])];
    assert!(group.get_store(0).save_reports(reports).await.is_err());
    // The supervisor decides on a quarantine before it starts a run.
    wait_until("another run starts", || {
        get_run().is_some_and(|run| Some(run) != first_run)
    })
    .await;
    assert!(!has_quarantine(&group, 0));
}

#[apply(simulated_test)]
async fn node_that_alone_cannot_apply_an_entry_fetches_a_copy() {
    let group = Group::start(3).await;
    let leader = group.find_leader().await;
    let follower = (leader + 1) % 3;
    write_undecodable_row(&group, follower);
    let reports = vec![create_report("bad", &[1])];
    crate::tests::harness::save_with_retries(group.get_store(leader), reports).await;
    group.wait_for_report_count(1, 1).await;
    assert!(has_quarantine(&group, follower));
}
