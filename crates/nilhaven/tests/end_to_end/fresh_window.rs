//! The fresh window across restarts.

use std::time::Duration;

use crate::harness::TestCluster;

/// More than the 6 s by which the fresh window starts before an outage.
const WINDOW_MARGIN: Duration = Duration::from_secs(8);

#[test]
fn fresh_window_survives_a_restart_of_every_node() {
    let cluster = TestCluster::start();
    cluster.save_report("m00-0", "case-1", &["old"]);
    std::thread::sleep(WINDOW_MARGIN);
    cluster.kill_member("m01");
    cluster.save_report("m00-0", "case-2", &["new"]);
    cluster.wait_for_flags("m02-0", "new", 4, 1);
    std::thread::sleep(WINDOW_MARGIN);

    let nodes = cluster.file.iter_nodes().map(|node| node.name.as_str());
    let names: Vec<_> = nodes.filter(|name| !name.starts_with("m01")).collect();
    for name in &names {
        cluster.processes.kill_node(name).unwrap();
    }
    cluster.restart_nodes(&names);
    cluster.wait_for_flags("m02-0", "new", 4, 1);
    let verdict = cluster.wait_for_responders("m02-0", &["old"], 4);
    assert_eq!(verdict["verdict"], "clear");
}
