//! Member nodes of release 0.3.0, which do not compare their store with the witness.

use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::cluster::{MEMBER_COUNT, MixedCluster, Release};
use crate::harness::{Api, build_query};

/// Exceeds the time in which a member that is ready replaces its holders' tables.
const OBSERVATION_DURATION: Duration = Duration::from_secs(8);

#[test]
fn a_member_of_release_0_3_0_on_empty_disks_stays_covered() {
    let mut cluster = MixedCluster::start("0.3.0");
    let api = &Api::new(cluster.file.clone());
    let names = cluster.list_nodes();
    let select_nodes = |filter: fn(&&String) -> bool| Vec::from_iter(names.iter().filter(filter));
    let upgrade_nodes = |cluster: &mut MixedCluster, names: Vec<&String>| {
        for name in &names {
            cluster.stop_node(name, Signal::TERM);
        }
        for name in names {
            cluster.start_node(name, Release::Current);
        }
    };
    let holders = select_nodes(|name| name.starts_with('m') && !name.starts_with("m05"));
    upgrade_nodes(&mut cluster, holders);
    cluster.wait_until_ready(api);
    api.save_report("m05-0", "case", &["device"]);
    api.wait_for_holder_count("m05-0", 5);

    let owners = select_nodes(|name| name.starts_with("m05"));
    for name in &owners {
        cluster.stop_node(name, Signal::KILL);
        std::fs::remove_dir_all(&api.file.find_node(name).unwrap().data_dir).unwrap();
    }
    upgrade_nodes(&mut cluster, select_nodes(|name| name.starts_with('a')));
    for name in owners {
        cluster.start_node(name, Release::Previous);
    }
    cluster.wait_until_ready(api);
    let started_at = Instant::now();
    while started_at.elapsed() < OBSERVATION_DURATION {
        let answer = api.query_once("m00-0", &build_query(&["device"])).json;
        if answer["complete"] == true {
            assert_eq!(answer["identifiers"][0]["flagged_by"], 1, "{answer}");
        }
    }
    api.wait_for_flags("m00-0", "device", MEMBER_COUNT - 1, 1);
}
