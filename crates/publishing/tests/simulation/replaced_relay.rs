//! A relay's machine is replaced while it is cut off, and its old process returns.

use nilhaven_publishing::Readiness;
use nilhaven_publishing::timing::{MILLISECOND, SECOND};

use crate::cluster::*;
use crate::faults::{block_links, split_holders};

/// Acknowledges a write on relays 0 to 2 alone, of which 0 is a replacement, and leaves only holders
/// that lack it. Then only relays 3 and 4 and the old process of relay 0 run.
fn hide_minimum_behind_old_process(mut cluster: Cluster) -> Cluster {
    let restore_machine = cluster.replace_machine(get_relay(0));
    cluster.run_for(4 * SECOND);
    let (stale_holders, current_holders) = split_holders(&cluster);
    block_links(&mut cluster, &stale_holders, &list_aggregators());
    block_links(&mut cluster, &[3, 4].map(get_relay), &list_all_nodes());
    cluster.run_for(3 * SECOND);
    cluster.write_level(0, 4, false);
    cluster.run_until(3 * SECOND, Cluster::is_acknowledged);
    cluster.kill_nodes(&[list_nodes(OWNER), current_holders].concat());
    cluster.kill_nodes(&[get_relay(1), get_relay(2), OTHER_COMMITTEE]);
    cluster.run_for(100 * MILLISECOND);
    restore_machine(&mut cluster);
    cluster.blocked_links.clear();
    cluster
}

#[test]
fn old_process_neither_revives_a_stale_version_nor_hides_the_witness() {
    let mut cluster = hide_minimum_behind_old_process(Cluster::start(1));
    cluster.restart_nodes(&list_nodes(OWNER));
    assert_eq!(cluster.read_witness(0, 10 * SECOND), None);
    for relay in [0, 3, 4].map(get_relay) {
        assert_eq!(cluster.count_planned_nodes(relay), Some(0));
    }

    cluster.restart_nodes(&[get_relay(1), get_relay(2)]);
    let witness = cluster.read_witness(0, 10 * SECOND).unwrap();
    assert!(witness.index >= cluster.writes[0].position.index);
}

/// The positive control.
#[test]
#[should_panic(expected = "lacks the write")]
fn old_process_revives_a_stale_version_without_epochs() {
    let cluster = Cluster::start_without_epochs(1);
    hide_minimum_behind_old_process(cluster).run_for(10 * SECOND);
}

#[test]
fn old_process_confirms_no_write_until_it_has_recovered_again() {
    let mut cluster = Cluster::start(2);
    let relay = get_relay(0);
    let restore_machine = cluster.replace_machine(relay);
    cluster.run_for(4 * SECOND);
    restore_machine(&mut cluster);
    let others = [list_nodes(OWNER), vec![relay]].concat();
    block_links(&mut cluster, &[1, 2].map(get_relay), &others);
    cluster.run_for(SECOND);
    cluster.write_level(0, 4, false);
    cluster.run_for(10 * SECOND);
    assert!(!cluster.is_acknowledged());
    assert_ne!(cluster.get_readiness(relay), Some(Readiness::Ready));

    cluster
        .blocked_links
        .retain(|link| link.0 != relay && link.1 != relay);
    cluster.run_until(10 * SECOND, |cluster| {
        cluster.is_acknowledged() && cluster.get_readiness(relay) == Some(Readiness::Ready)
    });
}

#[test]
fn relays_recover_after_their_acceptors_have_lost_their_epochs() {
    let mut cluster = Cluster::start(3);
    for _ in 0..3 {
        cluster.restart_nodes(&list_aggregators());
        cluster.run_for(3 * SECOND);
    }
    cluster.epochs.clear();
    // Each new process learns the old epochs from the others.
    for relay in (0..RELAY_COUNT).map(get_relay) {
        cluster.restart_nodes(&[relay]);
        cluster.run_for(100 * MILLISECOND);
    }
    cluster.write_level(0, 4, false);
    cluster.run_until(10 * SECOND, |cluster| {
        cluster.is_acknowledged() && cluster.is_covered()
    });

    // Now only the owner has them, in the last announcement of a relay that it no longer reaches.
    cluster.epochs.clear();
    block_links(&mut cluster, &[get_relay(4)], &list_nodes(OWNER));
    cluster.restart_nodes(&list_aggregators());
    cluster.write_level(0, 3, false);
    cluster.run_until(10 * SECOND, Cluster::is_acknowledged);
}
