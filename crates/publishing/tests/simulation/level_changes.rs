//! Levels that change without a write at the gate, as by expiry, rescoring or a new scorer.

use nilhaven_crypto::TokenHash;
use nilhaven_publishing::timing::{MINIMUM_LEASE, SECOND};
use nilhaven_publishing::{StoreRequest, Uncovered};
use nilhaven_standby::HolderKind;

use crate::cluster::*;

fn change_levels(cluster: &mut Cluster, token_count: u32) {
    for index in 0..token_count {
        let hash = blake3::hash(&index.to_be_bytes());
        let token = TokenHash(std::array::from_fn(|index| hash.as_bytes()[index]));
        cluster.store.set_level(token, 4);
    }
}

fn discard_shards(cluster: &mut Cluster) {
    let term = cluster.store.get_term();
    (cluster.store).handle_request(StoreRequest::ClearLabels, term);
}

const CHANGES: [fn(&mut Cluster); 5] = [
    discard_shards,
    |cluster| change_levels(cluster, 1),
    |cluster| change_levels(cluster, 300),
    |cluster| cluster.store.are_levels_unknown = true,
    |cluster| {
        change_levels(cluster, 1);
        cluster.elect_leader(0);
    },
];

/// Drops what the relays send to the table holders, who thus keep their versions and confirm no new one.
fn block_table_holders(cluster: &mut Cluster) {
    for node in cluster.list_holder_nodes(HolderKind::Table) {
        let links = list_aggregators().into_iter().map(|relay| (relay, node));
        cluster.blocked_links.extend(links);
    }
}

fn is_covered_after_stop(cluster: &mut Cluster) -> bool {
    cluster.kill_nodes(&list_nodes(OWNER));
    cluster.blocked_links.clear();
    cluster.run_for(2 * MINIMUM_LEASE);
    (list_aggregators().into_iter()).any(|node| cluster.count_planned_nodes(node) != Some(0))
}

#[test]
fn owner_withdraws_while_it_cannot_publish_a_change() {
    for (index, apply_change) in CHANGES.into_iter().enumerate() {
        let mut cluster = Cluster::start(1);
        block_table_holders(&mut cluster);
        apply_change(&mut cluster);
        cluster.run_for(4 * SECOND);
        assert_eq!(
            cluster.get_coverage(),
            Err(Uncovered::Withdrawn),
            "change {index}"
        );
        assert!(!is_covered_after_stop(&mut cluster), "change {index}");

        cluster.store.are_levels_unknown = false;
        cluster.restart_nodes(&list_nodes(OWNER));
        cluster.elect_leader(0);
        cluster.run_until(10 * SECOND, Cluster::is_covered);
    }
}

#[test]
fn flush_withdraws_a_change_that_it_cannot_publish() {
    for (index, apply_change) in CHANGES.into_iter().enumerate() {
        let mut cluster = Cluster::start(2);
        block_table_holders(&mut cluster);
        apply_change(&mut cluster);
        cluster.start_flush();
        let (leader, deadline) = (list_nodes(OWNER)[0], cluster.now + 7 * SECOND);
        cluster.run_until(8 * SECOND, |cluster| {
            cluster.now >= deadline || cluster.get_member(leader).is_flushed(cluster.now)
        });
        assert!(!is_covered_after_stop(&mut cluster), "change {index}");
    }
}

#[test]
fn only_a_change_withdraws_an_owner_whose_holders_are_unreachable() {
    for token_count in [0, 1] {
        let mut cluster = Cluster::start(3);
        for node in cluster.list_holder_nodes(HolderKind::Key) {
            let links = list_aggregators().into_iter().map(|relay| (node, relay));
            cluster.blocked_links.extend(links);
        }
        // No rotation may be committed meanwhile, because a new shard counts as a change.
        block_table_holders(&mut cluster);
        cluster.run_for(8 * SECOND);
        assert_eq!(cluster.get_coverage(), Err(Uncovered::HoldersUnreachable));
        change_levels(&mut cluster, token_count);
        cluster.run_for(4 * SECOND);
        assert_eq!(is_covered_after_stop(&mut cluster), token_count == 0);
    }
}

#[test]
fn owner_that_has_never_published_does_not_withdraw() {
    let mut cluster = Cluster::start(4);
    cluster.disks.clear();
    cluster.restart_nodes(&list_all_nodes());
    block_table_holders(&mut cluster);
    discard_shards(&mut cluster);
    cluster.elect_leader(0);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_coverage(), Err(Uncovered::Publishing));
}

#[test]
fn mass_change_that_outlasts_a_rebuild_leaves_no_large_delta() {
    let mut cluster = Cluster::start(5);
    discard_shards(&mut cluster);
    cluster.shard_build_count = 0;
    cluster.run_until(2 * SECOND, |cluster| cluster.shard_build_count >= 4);
    change_levels(&mut cluster, 200);
    cluster.run_for(3 * SECOND);
    assert!(cluster.is_covered());
    assert_eq!(cluster.store.count_level_changes(), 0);
}
