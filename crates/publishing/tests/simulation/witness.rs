//! The relays show a restarted owner which writes its store must have.

use nilhaven_crypto::Token;
use nilhaven_publishing::Witness;
use nilhaven_publishing::timing::{MILLISECOND, SECOND};
use nilhaven_standby::HolderKind;

use crate::cluster::*;
use crate::steady_state::name_holders;

/// Returns the index of a write that was acknowledged just before the owner's nodes restarted.
fn write_and_restart_owner(cluster: &mut Cluster) -> u64 {
    cluster.write_level(0, 1, false);
    cluster.run_until(3 * SECOND, Cluster::is_acknowledged);
    cluster.restart_nodes(&list_nodes(OWNER));
    cluster.writes.last().unwrap().position.index
}

#[test]
fn witness_includes_the_last_write_of_a_covered_and_of_a_withdrawn_owner() {
    let mut cluster = Cluster::start(1);
    let index = write_and_restart_owner(&mut cluster);
    assert!(cluster.read_witness(1, 100 * MILLISECOND).unwrap().index >= index);

    cluster.kill_nodes(&cluster.list_holder_nodes(HolderKind::Key));
    cluster.elect_leader(0);
    cluster.write_level(1, 1, false);
    cluster.run_for(5 * SECOND);
    let index = write_and_restart_owner(&mut cluster);
    let witness = cluster.read_witness(1, 100 * MILLISECOND);
    assert_eq!(witness.unwrap().index, index);
}

#[test]
fn witness_follows_an_import() {
    let mut cluster = Cluster::start(2);
    for token_index in 0..300 {
        cluster.write_level(token_index, 1, true);
        cluster.run_for(10 * MILLISECOND);
    }
    cluster.run_for(400 * MILLISECOND);
    let witness = cluster.read_witness(1, 100 * MILLISECOND);
    assert_eq!(witness, Some(cluster.store.get_witness()));
}

#[test]
fn read_waits_for_a_relay_that_has_the_minimum() {
    let mut cluster = Cluster::start(3);
    let index = write_and_restart_owner(&mut cluster);
    let relays = Vec::from_iter((0..RELAY_COUNT).map(get_relay));
    // The write waited only for a majority, which need not include the disk that survives below.
    cluster.run_for(200 * MILLISECOND);
    cluster.kill_nodes(&relays);
    assert_eq!(cluster.read_witness(0, 10 * SECOND), None);

    cluster.disks.retain(|relay, _| relays[3..].contains(relay));
    cluster.restart_nodes(&relays[..3]);
    assert_eq!(cluster.read_witness(0, 10 * SECOND), None);

    // The member cannot tell this from three old disks and a relay that missed the write.
    cluster.restart_nodes(&relays[3..4]);
    assert_eq!(cluster.read_witness(0, 10 * SECOND), None);

    cluster.restart_nodes(&relays[4..]);
    assert!(cluster.read_witness(0, 5 * SECOND).unwrap().index >= index);
}

#[test]
fn read_completes_with_two_relays_down_if_the_others_run_or_are_attested() {
    let relays = Vec::from_iter((0..RELAY_COUNT).map(get_relay));
    for restart_count in 0..=3 {
        let mut cluster = Cluster::start(6);
        let index = write_and_restart_owner(&mut cluster);
        cluster.kill_nodes(&relays[3..]);
        cluster.attested_relays.extend(&relays);
        cluster.restart_nodes(&relays[..restart_count]);
        cluster.restart_nodes(&list_nodes(OWNER));
        let witness = cluster.read_witness(0, 5 * SECOND);
        assert!(witness.unwrap().index >= index, "{restart_count} restarts");
    }
}

#[test]
fn read_does_not_trust_relays_that_restarted_on_old_disks() {
    let mut cluster = Cluster::start(5);
    let relays = Vec::from_iter((0..RELAY_COUNT).map(get_relay));
    cluster.run_for(2 * SECOND);
    let old_disks = cluster.disks.clone();
    cluster.kill_nodes(&relays[..1]);
    let index = write_and_restart_owner(&mut cluster);
    cluster.kill_nodes(&relays[1..]);
    // One relay missed the write, and two have bad disks.
    for relay in &relays[1..3] {
        cluster.disks.insert(*relay, old_disks[relay].clone());
    }
    cluster.restart_nodes(&relays[..3]);
    assert_eq!(cluster.read_witness(0, 10 * SECOND), None);

    cluster.restart_nodes(&relays[3..]);
    assert!(cluster.read_witness(0, 5 * SECOND).unwrap().index >= index);
}

#[test]
fn owner_that_never_published_reads_no_witness() {
    let mut cluster = Cluster::start(4);
    cluster.disks.clear();
    cluster.restart_nodes(&list_all_nodes());
    let expected = Some(Witness::default());
    assert_eq!(cluster.read_witness(0, 100 * MILLISECOND), expected);

    cluster.run_for(3 * SECOND);
    cluster.kill_nodes(&[get_relay(0), get_relay(1)]);
    cluster.restart_nodes(&list_nodes(OWNER));
    assert_eq!(cluster.read_witness(0, 100 * MILLISECOND), expected);
}

#[test]
fn withdrawn_owner_acknowledges_no_write_before_its_witness_is_stored() {
    for is_import in [false, true] {
        let mut cluster = Cluster::start(7);
        cluster.write_level(0, 1, true);
        cluster.run_until(SECOND, Cluster::is_acknowledged);
        let links = list_aggregators()
            .into_iter()
            .map(|relay| (list_nodes(OWNER)[0], relay));
        cluster.blocked_links.extend(links);
        cluster.write_level(1, 1, is_import);
        cluster.run_for(2 * SECOND);
        assert!(!cluster.is_acknowledged());

        cluster.blocked_links.clear();
        cluster.run_until(SECOND, Cluster::is_acknowledged);
        let witness = cluster.read_witness(1, 100 * MILLISECOND).unwrap();
        assert!(witness.index >= cluster.writes[1].position.index);
    }
}

#[test]
fn new_leader_without_holders_replaces_its_inherited_witness_without_a_write() {
    let mut cluster = Cluster::start(10);
    name_holders(&mut cluster, &[], &[]);
    cluster.run_for(2 * SECOND);
    cluster.kill_nodes(&list_nodes(OWNER)[..1]);
    cluster.elect_leader(1);
    cluster.run_for(2 * SECOND);

    // These entries pass no write gate. The relays must not learn when the second is committed.
    let mut commit_entry = || {
        let position = cluster.store.set_level(Token([0; _]).to_hash(), 1);
        cluster.run_for(2 * SECOND);
        (position, cluster.read_witness(1, SECOND))
    };
    let (first_position, witness) = commit_entry();
    assert_eq!(witness, Some(first_position.into()));
    assert_eq!(commit_entry().1, witness);
}

#[test]
fn new_leader_with_unreachable_holders_replaces_its_inherited_witness() {
    let relays = Vec::from_iter((0..RELAY_COUNT).map(get_relay));
    for (stopped_relays, commit_delay) in [(&[][..], 0), (&[], 5 * SECOND), (&relays, 5 * SECOND)] {
        let mut cluster = Cluster::start(11);
        for kind in [HolderKind::Table, HolderKind::Key] {
            cluster.kill_nodes(&cluster.list_holder_nodes(kind));
        }
        cluster.kill_nodes(stopped_relays);
        cluster.kill_nodes(&list_nodes(OWNER)[..1]);
        cluster.elect_leader(1);
        cluster.run_for(commit_delay);

        // Like a revocation, this entry changes no level. It passes no write gate.
        let position = cluster.store.set_level(Token([0; _]).to_hash(), 0);
        cluster.restart_nodes(stopped_relays);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.read_witness(1, SECOND), Some(position.into()));
    }
}
