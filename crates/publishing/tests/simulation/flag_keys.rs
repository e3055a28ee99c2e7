//! When an owner's nodes stop answering under the flag keys of an earlier manifest version.

use nilhaven_publishing::timing::SECOND;

use crate::cluster::*;

fn install_successor(cluster: &mut Cluster) {
    cluster.consortium.manifest.version += 1;
    cluster.install_manifest();
}

/// Runs until every node of the owner has `expected_version` as its floor, which no plan may be below.
fn wait_for_floor(cluster: &mut Cluster, expected_version: u32) {
    cluster.run_until(30 * SECOND, |cluster| {
        let nodes = list_nodes(OWNER).into_iter();
        let floors = Vec::from_iter(nodes.map(|node| cluster.get_min_flag_key_version(node)));
        for version in cluster.list_planned_manifest_versions() {
            assert!(floors.iter().all(|&floor| floor <= version), "{floors:?}");
        }
        floors.iter().all(|&floor| floor == expected_version)
    });
}

#[test]
fn every_node_drops_flag_keys_once_no_plan_uses_them_and_again_after_a_restart() {
    for seed in 0..3 {
        let mut cluster = Cluster::start(seed);
        for version in [2, 3] {
            install_successor(&mut cluster);
            wait_for_floor(&mut cluster, version);
        }
        cluster.restart_nodes(&list_nodes(OWNER)[1..]);
        wait_for_floor(&mut cluster, 3);
    }
}

#[test]
fn flag_keys_stay_while_the_owner_has_published_no_newer_tables() {
    let mut cluster = Cluster::start(3);
    install_successor(&mut cluster);
    wait_for_floor(&mut cluster, 2);
    for node in 0..list_nodes(OWNER).len() {
        cluster.set_leader_term(node as u8, None);
    }
    install_successor(&mut cluster);
    cluster.run_for(20 * SECOND);
    assert!(cluster.is_covered());
    wait_for_floor(&mut cluster, 2);
}
