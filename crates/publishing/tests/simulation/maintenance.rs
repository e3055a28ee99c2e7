//! An owner that stops on purpose, and what happens while it is away.

use nilhaven_manifest::MemberId;
use nilhaven_publishing::timing::{MILLISECOND, MINIMUM_LEASE, SECOND};
use nilhaven_publishing::{Maintenance, Uncovered};
use nilhaven_standby::HolderKind;

use crate::cluster::*;
use crate::steady_state::name_holders;

fn stop_after_flush(cluster: &mut Cluster) {
    let leader = list_nodes(OWNER)[0];
    cluster.run_until(8 * SECOND, |cluster| {
        cluster.get_member(leader).is_flushed(cluster.now)
    });
    cluster.kill_nodes(&list_nodes(OWNER));
    cluster.run_for(2 * MINIMUM_LEASE);
}

#[test]
fn flush_right_after_an_import_leaves_the_owner_covered() {
    // The larger import overflows the delta, so that all shards are rebuilt.
    for write_count in [1, 400] {
        let mut cluster = Cluster::start(1);
        (0..write_count).for_each(|index| cluster.write_level(index, 2, true));
        cluster.run_until(SECOND, Cluster::is_acknowledged);
        cluster.start_flush();
        stop_after_flush(&mut cluster);
        assert!(cluster.is_covered(), "{write_count} writes");
    }
}

#[test]
fn import_that_arrives_during_the_flush_does_not_withdraw_the_owner() {
    let mut cluster = Cluster::start(2);
    cluster.start_flush();
    cluster.write_level(0, 2, true);
    cluster.run_for(300 * MILLISECOND);
    stop_after_flush(&mut cluster);
    assert!(cluster.is_covered());
}

#[test]
fn every_node_shows_a_withdrawal_before_its_write_is_acknowledged() {
    for seed in 0..8 {
        let mut cluster = Cluster::start(seed);
        cluster.run_for(SECOND + seed * 125 * MILLISECOND);
        cluster.write_level(0, 2, true);
        cluster.run_until(SECOND, Cluster::is_acknowledged);
        for node in list_nodes(OWNER) {
            let member = cluster.get_member(node);
            assert_eq!(member.get_coverage(cluster.now), Err(Uncovered::Withdrawn));
            assert_eq!(
                member.get_maintenance(cluster.now),
                Some(Maintenance::NotCovered)
            );
        }
    }
}

#[test]
fn maintenance_is_safe_only_if_a_majority_of_relays_says_so() {
    use Maintenance::{QueriesRefused, Safe};
    let mut cluster = Cluster::start(3);
    cluster.run_for(SECOND);
    for (relay, effect, expected) in [
        (0, Safe, None),
        (1, Safe, None),
        (2, QueriesRefused, Some(QueriesRefused)),
        (3, Safe, Some(Safe)),
    ] {
        (cluster.get_aggregator(get_relay(relay))).set_maintenance([(OWNER, effect)].into());
        cluster.run_for(SECOND);
        let member = cluster.get_member(list_nodes(OWNER)[1]);
        assert_eq!(member.get_maintenance(cluster.now), expected);
    }
}

/// Restarts one node of every holder at a time, and waits for their readiness.
fn restart_holders_in_turn(cluster: &mut Cluster) {
    cluster.run_for(2 * MINIMUM_LEASE);
    let holders = [HolderKind::Table, HolderKind::Key].map(|kind| cluster.list_holder_nodes(kind));
    for number in 0..usize::from(NODE_COUNT) {
        let nodes = holders.concat().into_iter().skip(number);
        let nodes = Vec::from_iter(nodes.step_by(NODE_COUNT.into()));
        // A fetch then takes several times as long as the first status.
        for &node in &nodes {
            let links = list_all_nodes().into_iter().map(|sender| (sender, node));
            (cluster.link_delays).extend(links.map(|link| (link, 200 * MILLISECOND)));
        }
        cluster.restart_nodes(&nodes);
        cluster.run_until(10 * SECOND, |cluster| {
            nodes
                .iter()
                .all(|&node| cluster.get_member(node).has_caught_up())
        });
    }
    cluster.run_for(MINIMUM_LEASE);
}

#[test]
fn rolling_restart_of_all_holders_at_once_keeps_an_absent_owner_covered() {
    let mut cluster = Cluster::start(4);
    cluster.kill_nodes(&list_nodes(OWNER));
    restart_holders_in_turn(&mut cluster);
    assert!(cluster.is_covered());
}

#[test]
fn rolling_restart_keeps_an_owner_covered_that_is_connected_but_has_no_leader() {
    let mut cluster = Cluster::start(4);
    cluster.kill_nodes(&list_nodes(OWNER)[..1]);
    restart_holders_in_turn(&mut cluster);
    assert!(cluster.is_covered());
}

#[test]
fn rolling_restart_keeps_the_tables_of_an_owner_that_a_weaker_manifest_suspends() {
    let mut cluster = Cluster::start(4);
    cluster.kill_nodes(&list_nodes(OWNER));
    cluster.consortium.manifest.min_responders -= 1;
    cluster.install_manifest();
    restart_holders_in_turn(&mut cluster);
    assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(0));
    cluster.consortium.manifest.min_responders += 1;
    cluster.install_manifest();
    cluster.run_until(2 * SECOND, Cluster::is_covered);
}

#[test]
fn status_of_a_restarted_relay_does_not_end_the_catch_up() {
    let mut cluster = Cluster::start(7);
    cluster.kill_nodes(&list_nodes(OWNER));
    cluster.run_for(2 * MINIMUM_LEASE);
    let node = cluster.list_holder_nodes(HolderKind::Table)[0];
    let links = (1..RELAY_COUNT).map(|relay| ((get_relay(relay), node), 200 * MILLISECOND));
    cluster.link_delays.extend(links);
    cluster.restart_nodes(&[get_relay(0), node]);
    cluster.run_until(10 * SECOND, |cluster| {
        cluster.get_member(node).has_caught_up()
    });
    assert!(cluster.get_member(node).count_held_bytes() > 0);
}

#[test]
fn follower_keeps_its_store_running_until_a_withdrawal_ends() {
    let mut cluster = Cluster::start(8);
    let is_flushed = |cluster: &Cluster| {
        cluster
            .get_member(list_nodes(OWNER)[1])
            .is_flushed(cluster.now)
    };
    cluster.run_for(SECOND);
    assert!(is_flushed(&cluster));
    (0..400).for_each(|index| cluster.write_level(index, 2, true));
    cluster.run_until(SECOND, Cluster::is_acknowledged);
    cluster.start_flush();
    cluster.run_until(8 * SECOND, is_flushed);
    assert!(cluster.store.has_labels());
}

#[test]
fn absent_owner_stays_covered_when_its_holders_swap_kinds() {
    let mut cluster = Cluster::start(5);
    name_holders(&mut cluster, &["m01"], &["m02"]);
    cluster.write_level(0, 3, false);
    cluster.run_for(10 * SECOND);
    cluster.kill_nodes(&list_nodes(OWNER));
    name_holders(&mut cluster, &["m02"], &["m01"]);
    for node in [1, 2].map(MemberId).into_iter().flat_map(list_nodes) {
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(4));
        cluster.restart_nodes(&[node]);
    }

    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.count_planned_nodes(OTHER_COMMITTEE), Some(4));

    cluster.restart_nodes(&list_nodes(OWNER));
    cluster.elect_leader(0);
    cluster.write_level(0, 4, false);
    cluster.run_for(10 * SECOND);
    for aggregator in list_aggregators() {
        assert_eq!(cluster.count_planned_nodes(aggregator), Some(4));
    }
}

#[test]
fn holder_that_declined_its_former_table_accepts_keys() {
    let mut cluster = Cluster::start(6);
    name_holders(&mut cluster, &["m01"], &["m02"]);
    cluster.run_for(10 * SECOND);
    cluster.kill_nodes(&list_nodes(OWNER));
    name_holders(&mut cluster, &["m02"], &["m01"]);
    cluster.run_for(5 * SECOND);
    let limit_memory = |cluster: &mut Cluster, duration| {
        for node in list_nodes(MemberId(1)) {
            cluster.set_memory_limit(node, 0);
        }
        cluster.run_for(duration);
    };
    limit_memory(&mut cluster, 5 * SECOND);
    let holder = cluster.get_member(list_nodes(MemberId(1))[0]);
    assert_eq!(holder.list_declined_owners(), [OWNER]);

    cluster.restart_nodes(&list_nodes(OWNER));
    cluster.elect_leader(0);
    cluster.run_for(60 * SECOND);
    limit_memory(&mut cluster, 10 * SECOND);
    assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(4));
}

/// Stops a key holder and starts it again. Returns a check that every plan has all of the holders' nodes again.
fn restart_key_holder_until_ready(cluster: &mut Cluster) -> impl Fn(&Cluster) -> bool + use<> {
    let count_nodes = |cluster: &Cluster| {
        let aggregators = list_aggregators().into_iter();
        Vec::from_iter(aggregators.map(|node| cluster.count_planned_nodes(node)))
    };
    cluster.run_for(2 * MINIMUM_LEASE);
    let expected_counts = count_nodes(cluster);
    let mut nodes = cluster.list_holder_nodes(HolderKind::Key);
    nodes.truncate(NODE_COUNT.into());
    cluster.kill_nodes(&nodes);
    cluster.run_for(2 * MINIMUM_LEASE);
    assert_ne!(count_nodes(cluster), expected_counts);
    cluster.restart_from_disks(&nodes);
    cluster.run_until(10 * SECOND, |cluster| {
        (nodes.iter()).all(|&node| cluster.get_member(node).has_caught_up())
    });
    move |cluster| count_nodes(cluster) == expected_counts
}

#[test]
fn restarted_holder_is_in_every_plan_from_its_readiness_on() {
    for seed in 0..16 {
        let mut cluster = Cluster::start(seed);
        cluster.run_for(seed * 60 * MILLISECOND);
        let is_planned = restart_key_holder_until_ready(&mut cluster);
        for elapsed_ms in 0..4_000 {
            assert!(
                is_planned(&cluster),
                "seed {seed}: a holder is missing from a plan {elapsed_ms} ms after its readiness"
            );
            cluster.run_for(MILLISECOND);
        }
    }
}

#[test]
fn holder_that_cannot_fetch_the_table_of_a_running_owner_still_gets_ready() {
    let mut cluster = Cluster::start(0);
    let nodes = &cluster.list_holder_nodes(HolderKind::Table)[..NODE_COUNT.into()];
    // A relay then forwards 200 bytes a second, and a shard has 1,500.
    cluster.set_bandwidth(500, 10_000);
    cluster.restart_nodes(nodes);
    cluster.run_until(4 * SECOND, |cluster| {
        (nodes.iter()).all(|&node| cluster.get_member(node).has_caught_up())
    });
    assert_eq!(
        cluster.get_member(nodes[0]).count_held_owners(cluster.now),
        0
    );
}

#[test]
#[should_panic(expected = "an unstaged import has ended the cover")]
fn known_issue_change_of_more_levels_than_a_delta_holds_withdraws_the_cover() {
    let mut cluster = Cluster::start(1);
    (0..400).for_each(|index| cluster.write_level(index, 2, true));
    cluster.run_until(SECOND, Cluster::is_acknowledged);
    assert!(
        cluster.get_coverage().is_ok(),
        "an unstaged import has ended the cover"
    );
}

fn can_leader_drain(cluster: &Cluster) -> bool {
    cluster.get_member(list_nodes(OWNER)[0]).can_drain()
}

#[test]
fn every_plan_has_the_last_write_when_its_owner_stops_answering() {
    for seed in 0..16 {
        let mut cluster = Cluster::start(seed);
        cluster.run_for(seed * 60 * MILLISECOND);
        cluster.write_level(0, 4, false);
        // With an odd seed, the flush releases the write.
        if seed % 2 == 0 {
            cluster.run_until(2 * SECOND, Cluster::is_acknowledged);
        }
        cluster.start_flush();
        cluster.run_until(MINIMUM_LEASE + SECOND, can_leader_drain);
        assert!(cluster.is_acknowledged());
        let expected_levels = vec![Some(4); list_aggregators().len()];
        assert_eq!(cluster.list_covered_levels(0), expected_levels, "{seed}");
    }
}

#[test]
fn only_writes_shortly_before_a_shutdown_delay_it() {
    let mut cluster = Cluster::start(0);
    cluster.write_level(0, 4, false);
    cluster.run_until(2 * SECOND, Cluster::is_acknowledged);
    cluster.run_for(MINIMUM_LEASE);
    cluster.start_flush();
    assert!(can_leader_drain(&cluster));
    cluster.write_level(1, 4, false);
    cluster.run_until(2 * SECOND, Cluster::is_acknowledged);
    assert!(can_leader_drain(&cluster));
}
