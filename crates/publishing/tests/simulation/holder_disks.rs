//! Holders that restart from their disks. The cluster itself checks that no plan has a stale version.

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_publishing::timing::{ISOLATION_TIMEOUT, MILLISECOND, MINIMUM_LEASE, SECOND};
use nilhaven_standby::HolderKind;
use rand::RngExt;

use crate::cluster::*;
use crate::faults::split_holders;
use crate::steady_state::name_holders;

fn list_holders() -> Vec<NodeId> {
    Vec::from_iter((1..MEMBER_COUNT).map(MemberId).flat_map(list_nodes))
}

fn write_and_kill_owner(cluster: &mut Cluster) {
    cluster.write_level(0, 4, false);
    cluster.run_until(1_900 * MILLISECOND, Cluster::is_acknowledged);
    cluster.kill_nodes(&list_nodes(OWNER));
}

fn count_files(cluster: &Cluster, nodes: &[NodeId]) -> usize {
    (nodes
        .iter()
        .map(|node| cluster.holder_disks[node].files.len()))
    .sum()
}

#[test]
fn cover_survives_a_crash_of_every_member_at_the_acknowledgement() {
    for seed in 0..5 {
        let mut cluster = Cluster::start(seed);
        // Longer than the rest of an acknowledgement takes, so only a delayed receipt passes.
        (cluster.holder_disks.values_mut()).for_each(|disk| disk.latency = 400 * MILLISECOND);
        write_and_kill_owner(&mut cluster);
        cluster.restart_from_disks(&list_holders());
        cluster.run_for(15 * SECOND);
        assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(16));
    }
}

#[test]
fn only_one_node_of_a_holder_writes_versions_until_the_owner_stops() {
    let mut cluster = Cluster::start(1);
    cluster.run_for(10 * SECOND);
    (cluster.holder_disks.values_mut()).for_each(|disk| disk.operation_count = 0);
    cluster.run_for(10 * SECOND);
    for nodes in cluster.list_holder_nodes(HolderKind::Key).chunks(2) {
        let counts = [0, 1].map(|node| cluster.holder_disks[&nodes[node]].operation_count);
        assert!(matches!(counts, [9..=11, 0]), "{counts:?}");
    }

    write_and_kill_owner(&mut cluster);
    cluster.run_for(5 * SECOND);
    for node in list_holders().iter().step_by(2) {
        cluster.holder_disks.remove(node);
    }
    cluster.restart_from_disks(&list_holders());
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(16));
}

#[test]
fn old_disks_cover_nobody_until_a_current_one_returns() {
    let mut cluster = Cluster::start(2);
    let old_disks = cluster.holder_disks.clone();
    write_and_kill_owner(&mut cluster);
    cluster.kill_nodes(&list_holders());
    let (current_nodes, old_nodes) = split_holders(&cluster);
    (cluster.holder_disks).extend(
        old_nodes
            .iter()
            .map(|node| (*node, old_disks[node].clone())),
    );
    cluster.run_for(MINIMUM_LEASE);
    cluster.restart_from_disks(&old_nodes);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_member(old_nodes[0]).count_held_bytes() > 0);
    assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(0));

    cluster.restart_from_disks(&current_nodes);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(16));
}

#[test]
fn corrupt_and_truncated_files_are_deleted() {
    let mut cluster = Cluster::start(3);
    write_and_kill_owner(&mut cluster);
    cluster.kill_nodes(&list_holders());
    let disks = cluster.holder_disks.values_mut();
    for contents in disks.flat_map(|disk| disk.files.values_mut()) {
        let mut bytes = contents.to_vec();
        let index = bytes.len() - cluster.rng.random_range(1..60);
        match cluster.rng.random() {
            true => bytes[index] ^= 1,
            false => bytes.truncate(index),
        }
        *contents = bytes.into();
    }
    cluster.restart_from_disks(&list_holders());
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(0));
    assert_eq!(count_files(&cluster, &list_holders()), 0);
}

#[test]
fn full_or_stalled_disks_keep_the_cover_and_are_written_later() {
    for is_full in [true, false] {
        let mut cluster = Cluster::start(4);
        for disk in cluster.holder_disks.values_mut() {
            (disk.is_full, disk.latency) = (is_full, if is_full { 0 } else { 20 * SECOND });
        }
        for index in 0..8 {
            cluster.write_level(index, 1, false);
            cluster.run_until(1_900 * MILLISECOND, Cluster::is_acknowledged);
        }
        assert_eq!(cluster.gap_count, 0);
        assert_eq!(
            cluster.get_member(list_holders()[0]).is_disk_failing(),
            is_full
        );

        for disk in cluster.holder_disks.values_mut() {
            (disk.is_full, disk.latency) = (false, 0);
        }
        cluster.kill_nodes(&list_nodes(OWNER));
        cluster.run_for(20 * SECOND);
        assert!(!cluster.get_member(list_holders()[0]).is_disk_failing());
        cluster.restart_from_disks(&list_holders());
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(16));
    }
}

/// The advice for a stop uses only the plans, which do not tell memory from disk.
#[test]
#[should_panic(expected = "the stopped owner has lost its cover")]
fn known_issue_power_cut_at_holders_with_stalled_disks_ends_the_cover_of_a_stopped_owner() {
    let mut cluster = Cluster::start(4);
    (cluster.holder_disks.values_mut()).for_each(|disk| disk.latency = 60 * SECOND);
    write_and_kill_owner(&mut cluster);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(16));

    (cluster.holder_disks.values_mut()).for_each(|disk| disk.latency = 0);
    cluster.restart_from_disks(&list_holders());
    cluster.run_for(15 * SECOND);
    assert!(cluster.is_covered(), "the stopped owner has lost its cover");
}

#[test]
fn former_holder_erases_its_files_even_if_it_was_down_or_its_disk_is_full() {
    let mut cluster = Cluster::start(5);
    write_and_kill_owner(&mut cluster);
    cluster.run_for(5 * SECOND);
    let former_holders = &list_holders()[4..];
    assert!((former_holders.iter()).all(|&node| count_files(&cluster, &[node]) > 0));
    (cluster.holder_disks.values_mut()).for_each(|disk| disk.is_full = true);
    cluster.kill_nodes(&former_holders[..6]);
    name_holders(&mut cluster, &["m01"], &["m02"]);
    cluster.restart_from_disks(&former_holders[..6]);
    cluster.run_for(SECOND);
    assert_eq!(count_files(&cluster, former_holders), 0);
}

#[test]
fn removed_member_erases_its_files_and_writes_no_more() {
    let mut cluster = Cluster::start(8);
    let nodes = list_nodes(MemberId(1));
    assert!(count_files(&cluster, &nodes) > 0);
    nodes
        .iter()
        .for_each(|&node| cluster.discard_holdings(node));
    cluster.run_for(3 * SECOND);
    assert_eq!(count_files(&cluster, &nodes), 0);
}

#[test]
fn holder_that_no_relay_answers_erases_its_files_after_three_days() {
    let mut cluster = Cluster::start(9);
    let nodes = list_nodes(MemberId(1));
    cluster.kill_nodes(&list_aggregators());
    for (duration, has_files) in [
        (ISOLATION_TIMEOUT - 10 * SECOND, true),
        (10 * SECOND, false),
    ] {
        cluster.run_for(2 * SECOND);
        (list_all_nodes().into_iter()).for_each(|node| cluster.pause_node(node, duration));
        cluster.run_for(duration + SECOND);
        assert_eq!(count_files(&cluster, &nodes) > 0, has_files);
    }

    cluster.restart_nodes(&list_aggregators());
    cluster.run_until(15 * SECOND, |cluster| {
        cluster.count_planned_nodes(get_relay(0)) == Some(16)
    });
}

#[test]
fn holder_erases_its_table_when_it_gets_keys() {
    let mut cluster = Cluster::start(6);
    let has_shard = |cluster: &Cluster| {
        let nodes = list_nodes(MemberId(1));
        let mut files = (nodes.iter()).flat_map(|node| cluster.holder_disks[node].files.keys());
        files.any(|file| file.is_shard)
    };
    name_holders(&mut cluster, &["m01"], &["m02"]);
    cluster.run_for(5 * SECOND);
    assert!(has_shard(&cluster));
    name_holders(&mut cluster, &["m02"], &["m01"]);
    cluster.run_for(5 * SECOND);
    assert!(cluster.is_covered() && !has_shard(&cluster));
}

#[test]
fn slowly_loading_holders_are_not_ready_and_cause_no_rebuild() {
    let mut cluster = Cluster::start(7);
    let holders = cluster.list_holder_nodes(HolderKind::Table);
    (cluster.holder_disks.values_mut()).for_each(|disk| disk.latency = 500 * MILLISECOND);
    cluster.restart_from_disks(&holders);
    (cluster.holder_disks.values_mut()).for_each(|disk| disk.latency = 0);
    cluster.shard_build_count = 0;
    cluster.run_for(1_900 * MILLISECOND);
    assert!(!cluster.get_member(holders[0]).has_caught_up());
    cluster.run_until(4 * SECOND, |cluster| {
        cluster.is_covered() && cluster.get_member(holders[0]).has_caught_up()
    });
    assert!(cluster.shard_build_count <= 2, "only the rotation");
}
