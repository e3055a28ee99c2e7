//! A node that is given another group's data directory.

use crate::harness::{TestCluster, build_command, run_failing};

#[test]
fn node_refuses_the_data_directory_of_another_member_or_role() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    cluster.save_report("m01-0", "case-1", &["mule"]);
    for (name, other, owner) in [("m00-0", "m01-0", "member-1"), ("a0", "m01-0", "member-1")] {
        let [node, other_node] = [name, other].map(|name| cluster.file.find_node(name).unwrap());
        let swap_directories = || {
            let parked = node.data_dir.with_extension("parked");
            std::fs::rename(&node.data_dir, &parked).unwrap();
            std::fs::rename(&other_node.data_dir, &node.data_dir).unwrap();
            std::fs::rename(&parked, &other_node.data_dir).unwrap();
        };
        cluster.processes.kill_node(name).unwrap();
        cluster.processes.kill_node(other).unwrap();
        swap_directories();
        let arguments: Vec<&str> = node.command[1..].iter().map(String::as_str).collect();
        let error = run_failing(&mut build_command(&arguments));
        assert!(
            error.contains(&format!("belongs to \"{owner}-of-")),
            "{error}"
        );
        swap_directories();
        cluster.restart_nodes(&[name, other]);
    }
    cluster.wait_for_flags("m00-0", "mule", 6, 1);
}
