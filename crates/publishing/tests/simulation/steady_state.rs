//! Coverage, latency and traffic without failures.

use nilhaven_manifest::NamedHolders;
use nilhaven_publishing::timing::{MILLISECOND, MINIMUM_LEASE, Micros, SECOND};
use nilhaven_publishing::{HolderCounts, Uncovered};
use nilhaven_standby::HolderKind;
use rand::RngExt;

use crate::cluster::*;

#[test]
fn plan_has_no_gaps_while_holders_stall() {
    for seed in 0..4 {
        let mut cluster = Cluster::start(seed);
        for index in 0..60 {
            for node in list_all_nodes()[usize::from(NODE_COUNT)..].iter().take(16) {
                if cluster.rng.random_bool(0.1) {
                    let duration = cluster.rng.random_range(50..800) * MILLISECOND;
                    cluster.pause_node(*node, duration);
                }
            }
            cluster.write_level(index % 17, (index % 5) as u8, false);
            cluster.run_for(830 * MILLISECOND);
        }
        cluster.run_until(2 * SECOND, Cluster::is_acknowledged);
        assert_eq!(cluster.gap_count, 0);
        for write in &cluster.writes {
            assert!(write.acknowledged_at.unwrap() - write.started_at < 1_400 * MILLISECOND);
        }
    }
}

#[test]
fn plan_lists_every_node_of_every_holder() {
    let mut cluster = Cluster::start(1);
    for _ in 0..50 {
        cluster.run_for(330 * MILLISECOND);
        for aggregator in list_aggregators() {
            assert_eq!(cluster.count_planned_nodes(aggregator), Some(16));
        }
    }
    assert_eq!(
        cluster.get_coverage(),
        Ok(HolderCounts { table: 4, key: 4 })
    );
}

#[test]
fn traffic_is_independent_of_writes_within_the_change_budget() {
    let record_traffic = |writes_per_second| {
        let mut cluster = Cluster::start(2);
        for second in 0..50 {
            for index in 0..writes_per_second {
                cluster.write_level(second * writes_per_second + index, 1, false);
            }
            cluster.run_for(SECOND);
        }
        assert_eq!(cluster.gap_count, 0);
        cluster.traffic
    };
    let idle_traffic = record_traffic(0);
    assert!(record_traffic(1) == idle_traffic);
    assert!(
        record_traffic(5) != idle_traffic,
        "5 writes/s overflow the delta"
    );
}

/// Runs the cluster for `duration`, and returns the length of the longest frame in that time.
fn measure_longest_frame(cluster: &mut Cluster, duration: Micros) -> usize {
    cluster.traffic.clear();
    cluster.run_for(duration);
    cluster.traffic.iter().map(|frame| frame.2).max().unwrap()
}

#[test]
fn traffic_is_back_to_idle_one_rotation_after_a_burst_of_reports_or_expiries() {
    let mut cluster = Cluster::start(1);
    let idle_bytes = measure_longest_frame(&mut cluster, SIZING.rotation_period);
    for level in [3, 0] {
        (0..250).for_each(|index| cluster.write_level(index, level, false));
        assert!(measure_longest_frame(&mut cluster, SIZING.rotation_period) > idle_bytes + 1_000);
        cluster.shard_build_count = 0;
        let frame_bytes = measure_longest_frame(&mut cluster, SIZING.rotation_period);
        assert!(frame_bytes < idle_bytes + 10, "{frame_bytes} bytes");
        assert!(cluster.shard_build_count <= 5);
    }
    cluster.run_for(SECOND);
    assert!(cluster.is_acknowledged());
    assert_eq!(cluster.gap_count, 0);
}

#[test]
fn growing_owner_stays_covered_while_its_shards_split() {
    let mut cluster = Cluster::start(3);
    let holder = cluster.list_holder_nodes(HolderKind::Table)[0];
    let initial_bytes = cluster.get_member(holder).count_held_bytes();
    for index in 0..700 {
        cluster.write_level(index, 1 + (index % 4) as u8, false);
        cluster.run_for(100 * MILLISECOND);
    }
    assert_eq!(cluster.gap_count, 0);
    assert!(cluster.get_member(holder).count_held_bytes() > 2 * initial_bytes);
}

#[test]
fn holder_frees_the_shards_that_the_rotation_replaced() {
    let mut cluster = Cluster::start(4);
    let holder = cluster.list_holder_nodes(HolderKind::Table)[0];
    cluster.run_for(SIZING.rotation_period);
    let held_bytes = cluster.get_member(holder).count_held_bytes();
    cluster.shard_build_count = 0;
    cluster.run_for(3 * SIZING.rotation_period);
    assert_eq!(cluster.shard_build_count, 3 * 4);
    assert_eq!(cluster.get_member(holder).count_held_bytes(), held_bytes);
}

#[test]
fn import_waits_only_for_its_witness_and_is_covered_afterwards() {
    let mut cluster = Cluster::start(5);
    cluster.write_level(0, 1, true);
    cluster.run_until(300 * MILLISECOND, Cluster::is_acknowledged);
    for index in 1..400 {
        cluster.write_level(index, 2, true);
        cluster.run_for(10 * MILLISECOND);
    }
    // A write waits for the minimum in transit, and then for its own.
    cluster.run_until(2 * WITNESS_SYNC_TIME, Cluster::is_acknowledged);
    for write in &cluster.writes {
        assert!(write.acknowledged_at.unwrap() - write.started_at < 2 * WITNESS_SYNC_TIME);
    }
    assert_eq!(cluster.get_coverage(), Err(Uncovered::Withdrawn));
    assert!(!cluster.is_covered());
    cluster.run_until(5 * SECOND, Cluster::is_covered);
}

#[test]
fn only_an_import_that_exceeds_the_delta_discards_the_shards_early() {
    for (write_count, is_import, is_discarded) in
        [(4, true, false), (400, false, false), (400, true, true)]
    {
        let mut cluster = Cluster::start(5);
        for index in 0..write_count {
            cluster.write_level(index, 2, is_import);
        }
        cluster.run_for(10 * MILLISECOND);
        assert_eq!(
            cluster.store.has_labels(),
            !is_discarded,
            "{write_count} writes, is_import {is_import}"
        );
        cluster.run_until(10 * SECOND, |cluster| {
            cluster.is_acknowledged() && cluster.is_covered()
        });
    }
}

pub fn name_holders(cluster: &mut Cluster, table: &[&str], key: &[&str]) {
    let [table, key] = [table, key].map(|names| names.iter().map(|&name| name.into()).collect());
    cluster.consortium.manifest.members[0].declaration.holders = Some(NamedHolders { table, key });
    cluster.install_manifest();
}

#[test]
fn owner_without_holders_withdraws_and_acknowledges_writes() {
    let mut cluster = Cluster::start(6);
    name_holders(&mut cluster, &[], &[]);
    cluster.run_until(MINIMUM_LEASE + SECOND, |cluster| !cluster.is_covered());
    cluster.write_level(0, 1, false);
    cluster.run_until(300 * MILLISECOND, Cluster::is_acknowledged);
    cluster.shard_build_count = 0;
    cluster.run_for(SIZING.rotation_period);
    assert_eq!(cluster.shard_build_count, 0);
    assert_eq!(cluster.get_coverage(), Err(Uncovered::NoHolders));
}

#[test]
fn table_holder_that_becomes_a_key_holder_gets_only_keys_of_new_shards() {
    let mut cluster = Cluster::start(7);
    cluster.write_level(0, 3, false);
    for (table, key) in [(&["m01", "m02"][..], "m03"), (&["m01"], "m02")] {
        cluster.shard_build_count = 0;
        name_holders(&mut cluster, table, &[key]);
        cluster.run_for(MINIMUM_LEASE + 3 * SECOND);
        assert!(cluster.shard_build_count >= 4);
        assert_eq!(
            cluster.get_coverage(),
            Ok(HolderCounts {
                table: table.len() as u8,
                key: 1
            })
        );
    }
}

#[test]
fn rotation_that_is_due_after_an_import_waits_for_the_new_layout() {
    let mut cluster = Cluster::start(8);
    for index in 0..2_100 {
        cluster.write_level(index, 2, true);
        if index % 300 == 0 {
            cluster.run_for(SECOND);
        }
    }
    let first_bytes = measure_longest_frame(&mut cluster, 5 * SECOND);
    assert!(cluster.is_covered());
    let later_bytes = measure_longest_frame(&mut cluster, SIZING.rotation_period);
    assert!(
        first_bytes < later_bytes + 100,
        "{first_bytes} and {later_bytes} bytes"
    );
}
