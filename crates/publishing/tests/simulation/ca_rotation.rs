//! An owner that replaces its CA.

use nilhaven_publishing::timing::{MILLISECOND, MINIMUM_LEASE, SECOND};
use nilhaven_standby::HolderKind;

use crate::cluster::*;
use crate::faults::block_links;

fn publish_cas(cluster: &mut Cluster, owner_cas: CaNumbers) {
    cluster.owner_cas = owner_cas;
    cluster.install_manifest();
    cluster.run_for(SECOND);
}

/// Acknowledges a write, stops the owner, and returns the write's index.
fn write_and_stop_owner(cluster: &mut Cluster) -> u64 {
    cluster.write_level(0, 4, false);
    cluster.run_until(3 * SECOND, Cluster::is_acknowledged);
    cluster.kill_nodes(&list_nodes(OWNER));
    cluster.writes.last().unwrap().position.index
}

/// Restarts one node of a table holder at a time, and waits until it has the owner's table.
fn restart_table_holders(cluster: &mut Cluster) {
    for node in cluster.list_holder_nodes(HolderKind::Table) {
        cluster.restart_nodes(&[node]);
        cluster.run_until(10 * SECOND, |cluster| {
            let member = cluster.get_member(node);
            member.has_caught_up() && member.count_held_owners(cluster.now) == 1
        });
    }
    cluster.run_for(MINIMUM_LEASE);
}

#[test]
fn witness_outlives_its_ca_and_every_disk_of_the_relays() {
    let mut cluster = Cluster::start(1);
    let index = write_and_stop_owner(&mut cluster);
    publish_cas(&mut cluster, 1..=1);
    cluster.restart_nodes(&list_aggregators());
    for relay in (0..RELAY_COUNT).map(get_relay) {
        cluster.run_for(4 * SECOND);
        cluster.disks.remove(&relay);
        cluster.restart_nodes(&[relay]);
    }
    cluster.restart_nodes(&list_nodes(OWNER));
    assert!(cluster.read_witness(0, 5 * SECOND).unwrap().index >= index);
    cluster.run_until(5 * SECOND, Cluster::is_covered);

    cluster.elect_leader(0);
    cluster.write_level(0, 1, false);
    cluster.run_until(5 * SECOND, Cluster::is_acknowledged);
    cluster.run_for(MINIMUM_LEASE);
    cluster.run_until(10 * SECOND, Cluster::is_covered);
}

#[test]
fn read_waits_for_a_retired_minimum_that_only_one_running_relay_has() {
    let mut cluster = Cluster::start(2);
    let relays = Vec::from_iter((0..RELAY_COUNT).map(get_relay));
    cluster.kill_nodes(&relays[3..]);
    cluster.elect_leader(1);
    let index = write_and_stop_owner(&mut cluster);
    publish_cas(&mut cluster, 1..=1);
    cluster.kill_nodes(&relays[..2]);
    cluster.attested_relays.extend(&relays);
    cluster.restart_nodes(&[&relays[3..], &list_nodes(OWNER)].concat());
    assert!(cluster.read_witness(0, 10 * SECOND).unwrap().index >= index);
}

#[test]
fn retired_ca_signs_nothing_new() {
    let mut cluster = Cluster::start(3);
    publish_cas(&mut cluster, 1..=1);
    let witness = cluster.read_witness(1, SECOND);
    cluster.write_level(0, 4, false);
    cluster.run_for(10 * SECOND);
    assert!(!cluster.is_acknowledged());
    assert_eq!(cluster.read_witness(1, SECOND), witness);

    // A relay delivers neither the owner's new payloads to this holder, nor other holders' old ones.
    let nodes = &cluster.list_holder_nodes(HolderKind::Key)[..NODE_COUNT.into()];
    cluster.restart_nodes(nodes);
    cluster.run_for(10 * SECOND);
    for &node in nodes {
        assert_eq!(cluster.get_member(node).count_held_bytes(), 0);
    }
}

#[test]
fn restored_owner_supersedes_a_minimum_of_its_retired_ca() {
    let mut cluster = Cluster::start(4);
    let backup = cluster.store.clone();
    (0..3).for_each(|_| cluster.elect_leader(0));
    cluster.run_for(SECOND);
    write_and_stop_owner(&mut cluster);
    publish_cas(&mut cluster, 1..=1);
    // Without the holders' versions, only the minimum shows the lost terms.
    cluster.restart_nodes(
        &[HolderKind::Table, HolderKind::Key]
            .map(|kind| cluster.list_holder_nodes(kind))
            .concat(),
    );
    cluster.store = backup;
    cluster.writes.clear();
    cluster.restart_nodes(&list_nodes(OWNER));
    cluster.elect_leader(0);
    cluster.write_level(0, 1, false);
    cluster.run_until(10 * SECOND, Cluster::is_acknowledged);
}

#[test]
fn holders_can_restart_after_a_rotation() {
    let mut cluster = Cluster::start(5);
    publish_cas(&mut cluster, 0..=1);
    cluster.restart_nodes(&list_nodes(OWNER));
    cluster.elect_leader(0);
    publish_cas(&mut cluster, 1..=1);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_coverage().is_ok());
    write_and_stop_owner(&mut cluster);
    restart_table_holders(&mut cluster);
    // With both of its nodes restarted, a holder needs shards that a current CA has signed.
    cluster.restart_nodes(&cluster.list_holder_nodes(HolderKind::Table)[..NODE_COUNT.into()]);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(16));
}

#[test]
fn owner_that_is_down_stays_covered_when_its_ca_is_retired() {
    let mut cluster = Cluster::start(6);
    write_and_stop_owner(&mut cluster);
    publish_cas(&mut cluster, 1..=1);
    restart_table_holders(&mut cluster);
    assert_eq!(cluster.gap_count, 0);
}

#[test]
fn read_does_not_ignore_a_retired_minimum_that_recovered_relays_have_missed() {
    let mut cluster = Cluster::start(7);
    let relays = Vec::from_iter((0..RELAY_COUNT).map(get_relay));
    cluster.run_for(2 * SECOND);
    // The last reads of these relays stay current for the rest of the trace.
    block_links(&mut cluster, &relays[3..], &list_all_nodes());
    cluster.elect_leader(1);
    cluster.run_for(MILLISECOND);
    cluster.write_level(0, 4, true);
    cluster.run_until(SECOND, Cluster::is_acknowledged);
    cluster.kill_nodes(&[&relays[..2], &list_nodes(OWNER)].concat());
    cluster.owner_cas = 1..=1;
    cluster.install_manifest();
    cluster.run_for(300 * MILLISECOND);
    cluster.blocked_links.clear();
    block_links(&mut cluster, &relays[3..], &relays[2..3]);
    cluster.restart_nodes(&list_nodes(OWNER));
    assert_eq!(cluster.read_witness(0, SECOND), None);

    cluster.blocked_links.clear();
    let witness = cluster.read_witness(0, 5 * SECOND).unwrap();
    assert!(witness.index >= cluster.writes[0].position.index);
}

#[test]
fn every_holder_node_gets_the_last_version_although_its_ca_is_retired_at_once() {
    for seed in 0..8 {
        let mut cluster = Cluster::start(seed);
        cluster.run_for(seed * 125 * MILLISECOND);
        cluster.start_flush();
        write_and_stop_owner(&mut cluster);
        publish_cas(&mut cluster, 1..=1);
        cluster.run_for(2 * MINIMUM_LEASE);
        assert_eq!(cluster.gap_count, 0, "seed {seed}");
        assert_eq!(
            cluster.count_planned_nodes(get_relay(0)),
            Some(16),
            "seed {seed}"
        );
    }
}
