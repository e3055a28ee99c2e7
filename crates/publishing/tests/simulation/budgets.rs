//! The bounds on a holder's memory and on a relay's traffic.

use nilhaven_manifest::NodeId;
use nilhaven_publishing::timing::{MILLISECOND, SECOND};
use nilhaven_publishing::{HolderCounts, Sizing, StoreRequest, Uncovered};
use nilhaven_standby::HolderKind;

use crate::cluster::*;

/// Returns the bytes that aggregators have sent to `nodes`.
fn count_relayed_bytes(cluster: &Cluster, nodes: &[NodeId]) -> usize {
    let links = cluster.link_bytes.iter().filter(|((sender, receiver), _)| {
        matches!(sender, NodeId::Aggregator { .. }) && nodes.contains(receiver)
    });
    links.map(|(_, byte_count)| byte_count).sum()
}

#[test]
fn holder_declines_a_table_beyond_its_memory_and_takes_it_when_there_is_room() {
    let mut cluster = Cluster::start(1);
    cluster.run_for(5 * SECOND);
    let holders = cluster.list_holder_nodes(HolderKind::Table);
    let short_nodes = &holders[..3];
    let table_bytes = cluster.get_member(holders[0]).count_held_bytes();
    for &node in short_nodes {
        cluster.set_memory_limit(node, table_bytes / 2);
    }
    cluster.run_for(3 * SECOND);
    cluster.link_bytes.clear();
    for index in 0..60 {
        cluster.write_level(index % 20, 1, false);
        cluster.run_until(1_400 * MILLISECOND, Cluster::is_acknowledged);
    }
    cluster.run_for(10 * SECOND);
    let counts = HolderCounts { table: 3, key: 4 };
    assert_eq!((cluster.get_coverage(), cluster.gap_count), (Ok(counts), 0));
    for &node in short_nodes {
        let member = cluster.get_member(node);
        assert_eq!(member.list_declined_owners(), [OWNER]);
        assert_eq!(member.count_held_bytes(), 0);
        assert!(
            count_relayed_bytes(&cluster, &[node]) < 1_000,
            "only statuses"
        );
        cluster.set_memory_limit(node, 4 * table_bytes);
    }
    cluster.run_until(6 * SECOND, |cluster| {
        cluster.count_planned_nodes(get_relay(0)) == Some(16)
    });
}

#[test]
fn owner_that_every_table_holder_declines_acknowledges_writes_and_builds_nothing() {
    let mut cluster = Cluster::start(2);
    for node in cluster.list_holder_nodes(HolderKind::Table) {
        cluster.set_memory_limit(node, 0);
    }
    cluster.write_level(0, 1, false);
    cluster.run_until(2_300 * MILLISECOND, Cluster::is_acknowledged);
    cluster.run_for(3 * SECOND);
    cluster.shard_build_count = 0;
    cluster.run_for(SIZING.rotation_period);
    assert_eq!(cluster.get_coverage(), Err(Uncovered::HoldersUnreachable));
    assert_eq!(cluster.shard_build_count, 0);
}

#[test]
fn relay_sends_one_copy_to_a_holder_unless_its_nodes_have_no_link() {
    let measure_traffic = |has_sibling_links: bool| {
        let mut cluster = Cluster::start(3);
        cluster.has_sibling_links = has_sibling_links;
        cluster.restart_nodes(&list_all_nodes());
        cluster.elect_leader(0);
        cluster.run_for(10 * SECOND);
        cluster.link_bytes.clear();
        cluster.run_for(SIZING.rotation_period);
        assert_eq!(cluster.count_planned_nodes(OTHER_COMMITTEE), Some(16));
        count_relayed_bytes(&cluster, &cluster.list_holder_nodes(HolderKind::Table))
    };
    assert!(100 * measure_traffic(true) < 52 * measure_traffic(false));
}

#[test]
fn restarted_node_fetches_from_its_sibling() {
    let mut cluster = Cluster::start(4);
    cluster.kill_nodes(&list_nodes(OWNER));
    cluster.run_for(5 * SECOND);
    let node = cluster.list_holder_nodes(HolderKind::Table)[0];
    cluster.link_bytes.clear();
    cluster.restart_nodes(&[node]);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.count_planned_nodes(get_relay(0)), Some(16));
    assert!(
        count_relayed_bytes(&cluster, &[node]) < 500,
        "only statuses"
    );
}

#[test]
fn shards_that_wait_for_the_budget_are_uploaded_once() {
    let mut cluster = Cluster::start(5);
    (0..300).for_each(|index| cluster.write_level(index, 1, true));
    // Queries leave each relay its minimum of 200 bytes a second, and a shard has 1,500.
    cluster.set_bandwidth(500, 10_000);
    cluster.run_for(SECOND);
    (cluster.shard_build_count, cluster.traffic) = Default::default();
    cluster.run_for(12 * SECOND);
    let count_shards = |nodes: Vec<NodeId>| {
        let frames = cluster.traffic.iter();
        (frames.filter(|frame| nodes.contains(&frame.1) && frame.2 > 1_000)).count()
    };
    assert_eq!(cluster.shard_build_count, 8);
    assert_eq!(count_shards(list_aggregators()), 8);
    assert_eq!(count_shards(cluster.list_holder_nodes(HolderKind::Key)), 0);
    let holder_nodes = cluster.list_holder_nodes(HolderKind::Table);
    // Two from each relay, which a node passes to its sibling.
    assert_eq!(count_shards(holder_nodes), 2 * 2 * usize::from(RELAY_COUNT));

    cluster.set_bandwidth(1_000_000, 10_000);
    cluster.run_until(3 * SECOND, Cluster::is_covered);
}

#[test]
fn table_that_fits_once_is_accepted_again_after_a_rebuild() {
    // The second limit leaves less than the margin for an early retry.
    for (limit_percent, timeout) in [(130, 70 * SECOND), (105, 610 * SECOND)] {
        let mut cluster = Cluster::start(6);
        cluster.run_for(4 * SECOND);
        let nodes = cluster.list_holder_nodes(HolderKind::Table);
        let limit_bytes = cluster.get_member(nodes[0]).count_held_bytes() * limit_percent / 100;
        let deadline = cluster.now + timeout;
        (0..100).for_each(|index| cluster.write_level(index, 1, true));
        let mut has_declined = false;
        while !has_declined || !cluster.is_covered() {
            assert!(
                cluster.now < deadline,
                "{limit_percent}%, has_declined {has_declined}"
            );
            nodes
                .iter()
                .for_each(|&node| cluster.set_memory_limit(node, limit_bytes));
            cluster.run_for(SECOND);
            has_declined |= cluster.get_coverage() == Err(Uncovered::HoldersUnreachable);
        }
    }
}

#[test]
fn shards_are_not_built_while_the_store_schedules_the_coming_days() {
    let mut cluster = Cluster::start(7);
    cluster.store.is_scheduling = true;
    let term = cluster.store.get_term();
    cluster
        .store
        .handle_request(StoreRequest::ClearLabels, term);
    cluster.run_for(2 * SECOND);
    cluster.shard_build_count = 0;
    cluster.write_level(0, 1, false);
    cluster.run_for(SIZING.rotation_period);
    assert_eq!(cluster.shard_build_count, 0);
    assert!(cluster.is_acknowledged());
    cluster.store.is_scheduling = false;
    cluster.run_until(3 * SECOND, Cluster::is_covered);
}

/// Changes 50,000 levels during each of `build_count` builds of all shards. Returns the owner's traffic
/// in the next 20 s, shards included, in multiples of its idle traffic.
fn measure_backlog_traffic(build_count: u8) -> f64 {
    // The delta of an owner of 50 million tokens, with a single small shard.
    let sizing = Sizing {
        min_delta_capacity: 16_384,
        ..Sizing::default()
    };
    let mut cluster = Cluster::start_with_sizing(8, sizing);
    let measure_upload = |cluster: &mut Cluster| {
        cluster.link_bytes.clear();
        cluster.run_for(20 * SECOND);
        let links = cluster.link_bytes.iter();
        let uploads = links.filter(|((sender, _), _)| *sender == list_nodes(OWNER)[0]);
        uploads.map(|(_, byte_count)| byte_count).sum::<usize>() as f64
    };
    let idle_bytes = measure_upload(&mut cluster);
    let term = cluster.store.get_term();
    (cluster.store).handle_request(StoreRequest::ClearLabels, term);
    for level in 1..=build_count {
        cluster.shard_build_count = 0;
        cluster.run_until(3 * SECOND, |cluster| cluster.shard_build_count > 0);
        for index in 0..50_000 {
            (cluster.store).set_level(create_token(index).to_hash(), level);
        }
    }
    let backlog_bytes = measure_upload(&mut cluster);
    assert!(cluster.is_covered());
    backlog_bytes / idle_bytes
}

/// With 2 billion identifiers, four times the idle traffic has filled the relays' default bandwidth.
#[test]
fn changes_during_the_first_build_do_not_multiply_the_traffic() {
    let factor = measure_backlog_traffic(1);
    assert!(
        factor < 2.1,
        "the owner sends {factor:.1} times the idle traffic"
    );
}

#[test]
#[should_panic(expected = "times the idle traffic")]
fn known_issue_changes_during_two_consecutive_builds_multiply_the_traffic() {
    let factor = measure_backlog_traffic(2);
    assert!(
        factor < 2.1,
        "the owner sends {factor:.1} times the idle traffic"
    );
}
