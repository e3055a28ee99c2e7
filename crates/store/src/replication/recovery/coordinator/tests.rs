use std::sync::Arc;

use super::*;
use crate::engine::executor::DiskExecutor;
use crate::tests::harness::{
    Group, apply, create_reports, save_with_retries, simulated_test, wait_until,
};

fn get_node(group: &Group, number: usize) -> &Arc<Node> {
    &group.get_store(number).inner.node
}

fn get_disk(group: &Group, number: usize) -> DiskExecutor {
    let replica = get_node(group, number).get_replica().unwrap();
    replica.storage.disk.clone()
}

#[apply(simulated_test)]
async fn generation_starts_although_one_freeze_outlasts_the_freeze_timeout() {
    let group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    let (node, disk) = (get_node(&group, 0), get_disk(&group, 2));
    let stall_guard = disk.log_stall_lock.lock().await;
    let end_stall = async move {
        tokio::time::sleep(FREEZE_TIMEOUT + Duration::from_secs(1)).await;
        drop(stall_guard);
    };
    let (result, ()) = tokio::join!(start_generation(node, &node.group, None), end_stall);
    assert_eq!(result, Ok(()));
    group.wait_until_ready().await;
    group.wait_for_report_count(0, 1).await;
}

#[apply(simulated_test)]
async fn node_with_a_slow_disk_awaits_the_founder_of_its_prepared_generation() {
    let group = Group::start(1).await;
    let node = get_node(&group, 0);
    let mut storage = node.get_replica().unwrap().storage.clone();
    let frozen = freeze_nodes(node, &node.group).await.unwrap();
    let plan = recovery_rules::plan_generation(&node.group, &frozen).unwrap();
    let start_follower = async {
        let prepared = reserve_generation(node, &frozen, plan).await.unwrap();
        *storage.disk.log_write_delay.lock() = Some(Duration::from_secs(1));
        prepare_generation(node, &frozen, prepared).await.unwrap();
        *storage.disk.log_write_delay.lock() = None;
        storage.prepare_for_run().await.unwrap();
        let follower = (Replica::start(node, plan.founder, storage.clone()).await).unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
        assert_eq!(follower.get_leaderless_ms(), 0);
        follower.raft.shutdown().await.unwrap();
    };
    extend_freezes_during(node, [0], start_follower).await;
}

#[apply(simulated_test)]
async fn majority_recovers_after_a_node_fails_between_freeze_and_prepare() {
    let mut group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    let node = get_node(&group, 0).clone();
    let frozen = freeze_nodes(&node, &node.group).await.unwrap();
    let plan = recovery_rules::plan_generation(&node.group, &frozen).unwrap();
    group.kill_node(2);

    assert!(execute_plan(&node, &frozen, plan).await.is_err());
    group.wait_until_ready().await;
    group.wait_for_report_count(0, 1).await;
}

/// Takes the steps up to the preparation, with node 2 as the coordinator and the founder.
async fn prepare_with_node_2_as_founder(group: &Group) -> Vec<FrozenReport> {
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    let node = get_node(group, 2);
    let mut frozen = freeze_nodes(node, &node.group).await.unwrap();
    // Only the highest log may found a generation.
    while frozen
        .iter()
        .any(|report| report.log.last_log_id > frozen[2].log.last_log_id)
    {
        let plan = recovery_rules::plan_generation(&node.group, &frozen).unwrap();
        execute_plan(node, &frozen, plan).await.unwrap();
        group.wait_until_ready().await;
        frozen = freeze_nodes(node, &node.group).await.unwrap();
    }
    let plan = GenerationPlan {
        founder: frozen[2].raft_id,
        ..recovery_rules::plan_generation(&node.group, &frozen).unwrap()
    };
    let prepared = reserve_generation(node, &frozen, plan).await.unwrap();
    prepare_generation(node, &frozen, prepared).await.unwrap();
    frozen
}

#[apply(simulated_test)]
async fn majority_recovers_without_the_founder_of_a_prepared_generation() {
    let mut group = Group::start(3).await;
    let founder = prepare_with_node_2_as_founder(&group).await[2].raft_id;
    let request = Request::Resume {
        raft_id: founder,
        founder,
    };
    let resumption = get_node(&group, 2)
        .links
        .call::<()>(2, request, STEP_TIMEOUT);
    resumption.await.unwrap();
    (0..3).for_each(|number| group.kill_node(number));

    (0..2).for_each(|number| group.start_node(number));
    group.wait_until_ready().await;
    group.wait_for_report_count(0, 1).await;

    group.start_node(2);
    group.wait_until_ready().await;
    save_with_retries(group.get_store(2), create_reports(1..2)).await;
    group.wait_for_report_count(1, 1).await;
    let quarantine = get_node(&group, 2)
        .directory
        .get_log_path()
        .with_file_name("quarantine");
    assert!(!quarantine.exists(), "the founder's intact disk diverged");
}

#[apply(simulated_test)]
async fn run_that_is_admitted_during_its_probes_is_not_restarted() {
    let mut group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..1)).await;
    // The leader's log gets a later generation than that of node 2.
    group.kill_node(2);
    start_generation(get_node(&group, 0), &[0, 1].into(), None)
        .await
        .unwrap();
    group.wait_until_ready().await;
    let replicas = [0, 1].map(|number| get_node(&group, number).get_replica().unwrap());
    let admission_guards = join_all(
        replicas
            .iter()
            .map(|replica| replica.membership_lock.lock()),
    )
    .await;
    group.start_node(2);
    let node = get_node(&group, 2);
    wait_until("node 2 runs and is connected", || {
        node.get_replica().is_ok() && node.links.list_connected_peers().len() == 2
    })
    .await;
    let raft_id = node.get_replica().unwrap().raft_id;

    // The first poll sends the probes, whose responses precede those of the later ones.
    let mut takeover = None;
    let mut attempt = std::pin::pin!(recover_group(node, &mut takeover));
    assert!(futures::poll!(&mut attempt).is_pending());
    probe_nodes(node).await;
    drop(admission_guards);
    group.wait_until_ready().await;

    attempt.await.unwrap();
    assert_eq!(
        node.get_replica().map(|replica| replica.raft_id),
        Ok(raft_id)
    );
}
