//! Scripted failures. The cluster itself checks that no plan has a stale version.

use nilhaven_manifest::NodeId;
use nilhaven_publishing::timing::{MILLISECOND, MINIMUM_LEASE, SECOND};
use nilhaven_publishing::{LeaderTerm, StoreRequest, Uncovered};
use nilhaven_standby::HolderKind;

use crate::cluster::*;

pub fn block_links(cluster: &mut Cluster, first_side: &[NodeId], second_side: &[NodeId]) {
    for &first in first_side {
        for &second in second_side {
            (cluster.blocked_links).extend([(first, second), (second, first)]);
        }
    }
}

/// Returns the nodes of one holder of each kind, and those of all other holders.
pub fn split_holders(cluster: &Cluster) -> (Vec<NodeId>, Vec<NodeId>) {
    let [table, key] =
        [HolderKind::Table, HolderKind::Key].map(|kind| cluster.list_holder_nodes(kind));
    let split = usize::from(NODE_COUNT);
    (
        [&table[..split], &key[..split]].concat(),
        [&table[split..], &key[split..]].concat(),
    )
}

#[test]
fn dead_owner_stays_covered_through_rolling_restarts() {
    let mut cluster = Cluster::start(1);
    cluster.write_level(0, 4, false);
    cluster.run_until(2 * SECOND, Cluster::is_acknowledged);
    cluster.kill_nodes(&list_nodes(OWNER));
    let (few, many) = split_holders(&cluster);
    for nodes in [many, few] {
        cluster.run_for(5 * SECOND);
        cluster.restart_nodes(&nodes);
    }
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.gap_count, 0);
    for pair in list_aggregators().chunks(2) {
        cluster.disks.retain(|node, _| !pair.contains(node));
        cluster.restart_nodes(pair);
        cluster.run_until(SECOND, Cluster::is_covered);
        cluster.run_for(3 * SECOND);
    }
    cluster.restart_nodes(&list_aggregators());
    cluster.run_until(3 * SECOND, Cluster::is_covered);
    assert_eq!(cluster.count_planned_nodes(OTHER_COMMITTEE), Some(16));
}

#[test]
fn restarted_holder_does_not_count_a_superseded_version_as_held() {
    for seed in 0..4 {
        let mut cluster = Cluster::start(seed);
        cluster.write_level(0, 4, false);
        cluster.run_until(2 * SECOND, Cluster::is_acknowledged);
        cluster.kill_nodes(&list_nodes(OWNER));
        let (few, many) = split_holders(&cluster);
        for nodes in [many, few] {
            cluster.restart_nodes(&nodes);
            cluster.run_until(10 * SECOND, |cluster| {
                (nodes.iter())
                    .all(|&node| cluster.get_member(node).count_held_owners(cluster.now) == 1)
            });
        }
        cluster.run_for(2 * MINIMUM_LEASE);
        assert!(cluster.is_covered(), "seed {seed}");
    }
}

#[test]
fn new_leader_publishes_without_rebuilding_shards() {
    let mut cluster = Cluster::start(2);
    cluster.kill_nodes(&list_nodes(OWNER)[..1]);
    cluster.shard_build_count = 0;
    cluster.elect_leader(1);
    cluster.run_for(MILLISECOND);
    cluster.write_level(0, 2, false);
    cluster.run_until(1_400 * MILLISECOND, Cluster::is_acknowledged);
    cluster.run_for(MINIMUM_LEASE);
    assert_eq!(cluster.gap_count, 0);
    assert!(cluster.shard_build_count <= 1, "only the rotation builds");
}

#[test]
fn owner_rebuilds_the_shards_that_all_table_holders_lost() {
    let mut cluster = Cluster::start(3);
    cluster.write_level(0, 2, false);
    cluster.restart_nodes(&cluster.list_holder_nodes(HolderKind::Table));
    cluster.run_until(SECOND, |cluster| !cluster.is_covered());
    cluster.run_until(3 * SECOND, Cluster::is_covered);
}

#[test]
fn writes_continue_while_all_holders_of_one_kind_are_down() {
    for kind in [HolderKind::Table, HolderKind::Key] {
        let mut cluster = Cluster::start(4);
        cluster.kill_nodes(&cluster.list_holder_nodes(kind));
        cluster.write_level(0, 1, false);
        cluster.run_until(2_300 * MILLISECOND, Cluster::is_acknowledged);
        cluster.write_level(0, 2, false);
        cluster.run_until(WITNESS_SYNC_TIME, Cluster::is_acknowledged);
        assert_eq!(cluster.get_coverage(), Err(Uncovered::HoldersUnreachable));

        cluster.restart_nodes(&cluster.list_holder_nodes(kind));
        for index in 0..200 {
            cluster.write_level(index, 3, false);
            cluster.run_for(30 * MILLISECOND);
        }
        assert!(cluster.is_covered());
    }
}

#[test]
fn relays_that_lose_most_members_delay_no_write_and_cause_no_gap() {
    let mut cluster = Cluster::start(5);
    let (_, many) = split_holders(&cluster);
    block_links(&mut cluster, &[get_relay(0), get_relay(1)], &many);
    for index in 0..10 {
        cluster.write_level(index, 1, false);
        cluster.run_until(1_500 * MILLISECOND, Cluster::is_acknowledged);
    }
    cluster.kill_nodes(&list_nodes(OWNER));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.gap_count, 0);
    assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(4));
}

/// Acknowledges a write on relays 0 to 2 alone, and leaves only holders that lack it. Then restarts
/// all aggregators, the first `old_disk_count` of them with disks from before the write.
pub fn restart_with_stale_holders(old_disk_count: u8) -> Cluster {
    let mut cluster = Cluster::start(6);
    let (stale_holders, current_holders) = split_holders(&cluster);
    let old_disks = cluster.disks.clone();
    block_links(&mut cluster, &stale_holders, &list_aggregators());
    cluster.kill_nodes(&[get_relay(3), get_relay(4)]);
    cluster.run_for(3 * SECOND);
    cluster.write_level(0, 4, false);
    cluster.run_until(2 * SECOND, Cluster::is_acknowledged);
    cluster.kill_nodes(&[list_nodes(OWNER), current_holders].concat());
    (cluster.disks).extend(old_disks.into_iter().take(old_disk_count.into()));
    cluster.restart_nodes(&list_aggregators());
    cluster.blocked_links.clear();
    cluster
}

#[test]
fn two_old_disks_do_not_revive_a_stale_version() {
    let mut cluster = restart_with_stale_holders(2);
    cluster.pause_node(get_relay(2), 5 * SECOND);
    cluster.run_for(10 * SECOND);
    for aggregator in list_aggregators() {
        assert_eq!(cluster.count_planned_nodes(aggregator), Some(0));
    }
}

/// The positive control: three bad disks are outside the fault model.
#[test]
#[should_panic(expected = "lacks the write")]
fn three_old_disks_revive_a_stale_version() {
    restart_with_stale_holders(3).run_for(10 * SECOND);
}

/// Relay 0 confirms a withdrawal, loses its disk, and recovers before relays 1 and 2 receive it.
#[test]
fn confirmation_from_before_a_recovery_does_not_count() {
    for delay in [1_100 * MILLISECOND, 4 * SECOND] {
        // A new epoch would void the confirmation, whatever its timing.
        let mut cluster = Cluster::start_without_epochs(7);
        let (owner, relays) = (list_nodes(OWNER), list_aggregators());
        block_links(&mut cluster, &owner, &relays[3..]);
        for &relay in &relays[1..3] {
            cluster.link_delays.insert((owner[0], relay), delay);
        }
        let started_at = cluster.now;
        let import_until = |cluster: &mut Cluster, elapsed| {
            while cluster.now < started_at + elapsed {
                cluster.write_level(0, 4, true);
                cluster.run_for(50 * MILLISECOND);
            }
        };
        let isolate_relay = |cluster: &mut Cluster| {
            (cluster.blocked_links).extend(relays.iter().map(|&peer| (relays[0], peer)));
        };
        isolate_relay(&mut cluster);
        import_until(&mut cluster, 200 * MILLISECOND);
        cluster.blocked_links.retain(|link| link.0 != relays[0]);
        block_links(&mut cluster, &owner, &relays[..1]);
        cluster.disks.remove(&relays[0]);
        cluster.restart_nodes(&relays[..1]);
        import_until(&mut cluster, delay - 50 * MILLISECOND);
        block_links(&mut cluster, &relays[1..3], &relays);
        import_until(&mut cluster, delay + 2 * MINIMUM_LEASE);
        let is_planned = cluster.count_planned_nodes(relays[3]) != Some(0);
        assert_ne!(is_planned, cluster.writes[0].acknowledged_at.is_some());
    }
}

#[test]
fn deposed_leader_neither_acknowledges_nor_supersedes() {
    let mut cluster = Cluster::start(8);
    cluster.write_level(0, 1, true);
    cluster.run_until(SECOND, Cluster::is_acknowledged);
    cluster.elect_leader(1);
    for index in 0..40 {
        cluster.run_for(250 * MILLISECOND);
        cluster.write_level(index, 2, false);
        cluster.run_for(MILLISECOND);
        assert!(!cluster.is_acknowledged());
    }
    cluster.run_until(2 * SECOND, Cluster::is_acknowledged);
    cluster.kill_nodes(&list_nodes(OWNER)[1..]);
    cluster.run_for(10 * SECOND);
    assert!(cluster.is_covered());
}

#[test]
fn owner_that_is_restored_to_an_earlier_term_is_covered_again() {
    let mut cluster = Cluster::start(9);
    let backup = cluster.store.clone();
    for _ in 0..3 {
        cluster.elect_leader(0);
        cluster.write_level(0, 1, false);
        cluster.run_for(6 * SECOND);
    }
    cluster.store = backup;
    cluster.writes.clear();
    for node in [0, 1] {
        cluster.restart_nodes(&list_nodes(OWNER));
        cluster.elect_leader(node);
        cluster.write_level(0, 2 + node, false);
        cluster.run_until(1_500 * MILLISECOND, Cluster::is_acknowledged);
        cluster.run_for(2 * MINIMUM_LEASE);
        assert!(cluster.is_covered());
    }
}

#[test]
fn minority_of_relays_neither_acknowledges_nor_covers() {
    let mut cluster = Cluster::start(10);
    let (owner, relays) = (list_nodes(OWNER), list_aggregators());
    block_links(&mut cluster, &owner, &relays[2..]);
    cluster.write_level(0, 1, false);
    cluster.run_for(5 * SECOND);
    assert!(!cluster.is_acknowledged());

    cluster.blocked_links.clear();
    block_links(&mut cluster, &relays[..2], &relays[2..]);
    cluster.run_for(5 * SECOND);
    assert!(cluster.is_acknowledged());
    assert_eq!(cluster.count_planned_nodes(relays[0]), Some(0));
    assert_eq!(cluster.count_planned_nodes(relays[2]), Some(16));
}

#[test]
fn restored_owner_is_covered_although_holders_have_versions_of_a_lost_term() {
    let mut cluster = Cluster::start(11);
    let backup = cluster.store.clone();
    // Holders get the versions of the later term, but the owner gets none of their receipts.
    cluster.restart_nodes(&list_nodes(OWNER));
    for node in [HolderKind::Table, HolderKind::Key]
        .map(|kind| cluster.list_holder_nodes(kind))
        .concat()
    {
        let links = list_aggregators()
            .into_iter()
            .map(|relay| ((relay, node), 4 * SECOND));
        cluster.link_delays.extend(links);
    }
    let disks = cluster.disks.clone();
    (0..3).for_each(|_| cluster.elect_leader(0));
    cluster.run_for(7 * SECOND);
    cluster.kill_nodes(&list_nodes(OWNER));
    cluster.link_delays.clear();
    cluster.run_for(5 * SECOND);
    // The withdrawal of that term is lost too.
    cluster.disks = disks;
    cluster.restart_nodes(&list_aggregators());

    cluster.store = backup;
    cluster.restart_nodes(&list_nodes(OWNER));
    cluster.elect_leader(0);
    cluster.write_level(0, 4, false);
    cluster.run_for(10 * SECOND);
    assert!(cluster.is_acknowledged());
    assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(16));
}

#[test]
fn restored_owner_regains_the_only_holder_that_has_versions_of_a_lost_term() {
    let mut cluster = Cluster::start(12);
    let (store, disks) = (cluster.store.clone(), cluster.disks.clone());
    let mut holder_disks = cluster.holder_disks.clone();
    (0..3).for_each(|_| cluster.elect_leader(0));
    cluster.run_for(7 * SECOND);
    cluster.kill_nodes(&list_nodes(OWNER));
    cluster.run_for(5 * SECOND);
    for node in &cluster.list_holder_nodes(HolderKind::Key)[..NODE_COUNT.into()] {
        holder_disks.insert(*node, cluster.holder_disks[node].clone());
    }
    (cluster.store, cluster.disks, cluster.holder_disks) = (store, disks, holder_disks);
    cluster.restart_from_disks(&list_all_nodes());
    cluster.elect_leader(0);
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(16));
}

#[test]
fn restored_owner_regains_holders_that_have_versions_of_lost_epochs() {
    for holder_order in [&[0][..], &[0, 1], &[1, 0]] {
        let mut cluster = Cluster::start(12);
        let (store, disks) = (cluster.store.clone(), cluster.disks.clone());
        let mut holder_disks = cluster.holder_disks.clone();
        let key_nodes = cluster.list_holder_nodes(HolderKind::Key);
        let key_holders = Vec::from_iter(key_nodes.chunks(NODE_COUNT.into()));
        for &holder_index in holder_order {
            let term = cluster.store.get_term();
            let epoch = term.epoch + 3;
            let request = StoreRequest::AdvanceEpoch(LeaderTerm { epoch, ..term });
            cluster.store.handle_request(request, term);
            cluster.elect_leader(0);
            cluster.run_for(7 * SECOND);
            for node in key_holders[holder_index] {
                holder_disks.insert(*node, cluster.holder_disks[node].clone());
            }
        }
        cluster.kill_nodes(&list_all_nodes());
        (cluster.store, cluster.disks, cluster.holder_disks) = (store, disks, holder_disks);
        cluster.restart_from_disks(&list_all_nodes());
        cluster.elect_leader(0);
        cluster.run_for(15 * SECOND);
        let node_count = cluster.count_planned_nodes(get_relay(0));
        assert_eq!(node_count, Some(16), "{holder_order:?}");
    }
}
