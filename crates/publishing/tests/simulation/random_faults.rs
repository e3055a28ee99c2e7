//! Random schedules of crashes, old disks, pauses, partitions and leader changes.

use nilhaven_publishing::timing::{MILLISECOND, SECOND};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::cluster::*;

fn run_schedule(seed: u64) {
    let mut cluster = Cluster::start(seed);
    let mut backups = vec![Default::default(), cluster.disks.clone()];
    let mut holder_backup = cluster.holder_disks.clone();
    let mut nodes = list_all_nodes();
    // Only relays 0 and 1 get old disks, and they stay attested only until then.
    let attested_count = if seed.is_multiple_of(2) {
        0
    } else {
        RELAY_COUNT
    };
    (cluster.attested_relays).extend((0..attested_count).map(get_relay));
    for _ in 0..300 {
        nodes.shuffle(&mut cluster.rng);
        let group = &nodes[..cluster.rng.random_range(1..8)];
        match cluster.rng.random_range(0..40) {
            0 => cluster.kill_nodes(group),
            action @ 1..=3 => {
                // Member nodes start from empty, old or current disks.
                for node in group.iter().filter(|_| action < 3) {
                    let backup = holder_backup.get(node).filter(|_| action == 2);
                    (cluster.holder_disks).insert(*node, backup.cloned().unwrap_or_default());
                }
                cluster.restart_from_disks(group);
            }
            4 => {
                let relay = get_relay(cluster.rng.random_range(0..2));
                let backup = backups.choose(&mut cluster.rng).unwrap().get(&relay);
                cluster.attested_relays.remove(&relay);
                cluster.disks.remove(&relay);
                (cluster.disks).extend(backup.map(|contents| (relay, contents.clone())));
                cluster.restart_nodes(&[relay]);
            }
            5 => {
                backups.push(cluster.disks.clone());
                holder_backup = cluster.holder_disks.clone();
            }
            6 | 7 => {
                let duration = cluster.rng.random_range(0..5 * SECOND);
                (group.iter()).for_each(|&node| cluster.pause_node(node, duration));
            }
            8 | 9 => {
                let delay = cluster.rng.random_range(0..4 * SECOND);
                for &sender in group {
                    for &receiver in &nodes[8..] {
                        if delay < 2 * SECOND {
                            cluster.link_delays.insert((sender, receiver), delay);
                        } else {
                            cluster.blocked_links.insert((sender, receiver));
                        }
                    }
                }
            }
            10..=12 => {
                cluster.blocked_links.clear();
                cluster.link_delays.clear();
            }
            13 | 14 => {
                let node = cluster.rng.random_range(0..NODE_COUNT);
                cluster.elect_leader(node);
            }
            action => {
                let token_index = cluster.rng.random_range(0..60);
                let level = cluster.rng.random_range(0..=4);
                cluster.write_level(token_index, level, action == 15);
            }
        }
        let duration = cluster.rng.random_range(0..600 * MILLISECOND);
        cluster.run_for(duration);
    }

    cluster.blocked_links.clear();
    cluster.link_delays.clear();
    nodes.retain(|&node| !cluster.is_running(node));
    cluster.restart_nodes(&nodes);
    cluster.set_leader_term(1, None);
    cluster.elect_leader(0);
    cluster.run_for(15 * SECOND);
    assert!(cluster.is_acknowledged());
    for aggregator in list_aggregators() {
        assert_eq!(cluster.count_planned_nodes(aggregator), Some(16));
    }
}

/// `NILHAVEN_SEED_COUNT` sets the number of schedules.
#[test]
fn no_plan_is_stale_and_coverage_returns() {
    let seed_count = std::env::var("NILHAVEN_SEED_COUNT").map_or(30, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        run_schedule(seed);
    }
}
