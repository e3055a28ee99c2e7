//! The commit of a staged import.

use nilhaven_crypto::TokenHash;
use nilhaven_publishing::Sizing;
use nilhaven_publishing::timing::SECOND;
use nilhaven_standby::HolderKind;
use rand::RngExt;

use crate::cluster::*;

/// Stages ten times as many levels as the shards or the largest delta hold.
fn start_commit(cluster: &mut Cluster) {
    for _ in 0..10 * SIZING.max_delta_capacity {
        cluster
            .store
            .stage_level(TokenHash(cluster.rng.random()), 1);
    }
}

#[test]
fn commit_keeps_the_cover_through_writes_and_a_crash() {
    let mut cluster = Cluster::start(1);
    start_commit(&mut cluster);
    cluster.write_level(0, 4, false);
    cluster.shard_build_count = 0;
    cluster.run_until(3 * SECOND, |cluster| cluster.shard_build_count > 15);
    cluster.kill_nodes(&list_nodes(OWNER));
    cluster.run_for(10 * SECOND);
    assert!(cluster.store.is_committing());
    cluster.restart_nodes(&list_nodes(OWNER));
    cluster.elect_leader(0);
    cluster.write_level(1, 2, false);
    cluster.run_until(5 * SECOND, |cluster| {
        !cluster.store.is_committing() && cluster.is_acknowledged()
    });
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.gap_count, 0);
}

#[test]
fn commit_ends_without_holders_only_after_a_withdrawal() {
    let mut cluster = Cluster::start(2);
    let holders = cluster.list_holder_nodes(HolderKind::Table);
    cluster.kill_nodes(&holders);
    start_commit(&mut cluster);
    cluster.write_level(0, 4, false);
    cluster.run_until(10 * SECOND, |cluster| !cluster.store.is_committing());
    assert!(cluster.is_acknowledged());
    cluster.restart_from_disks(&holders);
    cluster.run_until(10 * SECOND, Cluster::is_covered);
}

/// The second import adds a twentieth to the levels, which one delta would hold.
#[test]
#[should_panic(expected = "a small import has sent")]
fn known_issue_commit_of_a_small_import_sends_the_tables_again() {
    let sizing = Sizing {
        rotation_period: 3_600 * SECOND,
        ..SIZING
    };
    let mut cluster = Cluster::start_with_sizing(1, sizing);
    let [table_shard_count, sent_count] = [2_560, 128].map(|level_count| {
        cluster.shard_build_count = 0;
        for _ in 0..level_count {
            (cluster.store).stage_level(TokenHash(cluster.rng.random()), 1);
        }
        cluster.write_level(0, 4, false);
        cluster.run_until(30 * SECOND, |cluster| !cluster.store.is_committing());
        cluster.run_for(5 * SECOND);
        cluster.shard_build_count
    });
    assert!(
        4 * sent_count < table_shard_count,
        "a small import has sent {sent_count} shards, and the whole table {table_shard_count}"
    );
}

#[test]
fn commit_does_not_restart_a_slow_rebuild() {
    let mut cluster = Cluster::start(3);
    cluster.set_bandwidth(10_000, 0);
    (0..400).for_each(|index| cluster.write_level(index, 2, true));
    cluster.run_for(SECOND);
    start_commit(&mut cluster);
    cluster.run_until(10 * SECOND, |cluster| cluster.store.has_labels());
    let started_at = cluster.now;
    cluster.run_until(120 * SECOND, |cluster| {
        assert!(cluster.store.has_labels());
        !cluster.store.is_committing()
    });
    assert!(cluster.now > started_at + 6 * SECOND);
}
