//! A node that is given another group's data directory.

use std::path::Path;

use nilhaven_manifest::{MemberId, NodeId, SignedManifest};
use nilhaven_server::claim_data_directory;

use crate::harness::{TestCluster, TestDirectory, build_command, list_files, run_failing};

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

#[test]
fn node_with_an_unreadable_token_file_does_not_start() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let node = cluster.file.find_node("m00-0").unwrap();
    cluster.processes.kill_node("m00-0").unwrap();
    let path = node.config.with_file_name("manifests/api-tokens.json");
    std::fs::write(&path, "{").unwrap();
    let arguments: Vec<&str> = node.command[1..].iter().map(String::as_str).collect();
    let error = run_failing(&mut build_command(&arguments));
    assert!(error.contains("api-tokens.json"), "{error}");
    assert_eq!(std::fs::read(path).unwrap(), b"{");
}

#[test]
fn version_1_owner_markers_are_read() {
    let genesis = include_bytes!("../../../manifest/tests/fixtures/v1-genesis.json");
    let genesis = SignedManifest::from_bytes(genesis).unwrap();
    let member = NodeId::Member {
        member: MemberId(2),
        node: 1,
    };
    let aggregator = NodeId::Aggregator {
        aggregator: 1,
        committee: 0,
    };
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/owner-v1");
    for (role, owner, other) in [
        ("member", member, aggregator),
        ("aggregator", aggregator, member),
    ] {
        let directory = TestDirectory::create();
        for path in list_files(&fixtures.join(role)) {
            std::fs::copy(&path, directory.join(path.file_name().unwrap())).unwrap();
        }
        assert!(claim_data_directory(&directory, other, genesis.manifest()).is_err());
        claim_data_directory(&directory, owner, genesis.manifest()).unwrap();
    }
}
