//! `manifest publish` succeeds only if the version can spread, and updates a node that lags.

use nilhaven_manifest::RoutingEntry;
use nilhaven_setup::ManifestChanges;
use nilhaven_setup::local::LocalConsortium;

use super::Operators;
use crate::harness::{TestCluster, run_failing, wait_until};

fn format_publication(cluster: &TestCluster, nodes: &[&str]) -> String {
    let urls: Vec<&str> = (nodes.iter())
        .map(|node| cluster.file.find_node(node).unwrap().url.as_str())
        .collect();
    let token = cluster.file.get_api_token(nodes[0]).unwrap();
    format!("manifest publish --token {token} --url {}", urls.join(","))
}

#[test]
fn publication_fails_at_nodes_that_cannot_pass_the_version_on() {
    let cluster = TestCluster::start();
    let operators = Operators::for_cluster(&cluster);
    operators.sign_version("--remove m01", &["m00"]);
    let review = operators.run_command("m00", "manifest verify");
    assert!(review.contains("exposes the levels of m01"), "{review}");
    let arguments = format_publication(&cluster, &["m01-0"]);
    let stderr = run_failing(&mut operators.build_command("m01", &arguments));
    assert!(
        stderr.contains("does not list the organization"),
        "{stderr}"
    );

    for aggregator in &cluster.file.aggregators {
        cluster.processes.kill_node(&aggregator.node.name).unwrap();
    }
    let arguments = format_publication(&cluster, &["m00-0"]);
    wait_until("the links to close", || {
        let status = cluster.send("m00-0", "GET", "/v1/status", "");
        (!status.text.contains(r#""connected":true"#))
            .then_some(())
            .ok_or(status)
    });
    let stderr = run_failing(&mut operators.build_command("m00", &arguments));
    assert!(stderr.contains("has not been passed on"), "{stderr}");
}

#[test]
fn a_past_routing_entry_is_sent_to_a_lagging_node_once_another_has_it() {
    let cluster = TestCluster::start();
    let operators = Operators::for_cluster(&cluster);
    let changes = ManifestChanges {
        add_routing: Some(RoutingEntry {
            from_ms: 1,
            committee_count: 1,
        }),
        ..ManifestChanges::default()
    };
    let mut consortium = LocalConsortium::open(&operators.root).unwrap();
    let signed = consortium.sign_successor(&changes).unwrap();
    let lagging_only = format_publication(&cluster, &["m00-1"]);
    let stderr = run_failing(&mut operators.build_command("m00", &lagging_only));
    assert!(stderr.contains("less than 60 s from now"), "{stderr}");

    let partition = r#"{"partition_inbound": true}"#;
    assert_eq!(
        cluster
            .send("m00-1", "PUT", "/v1/injection", partition)
            .status,
        200
    );
    let file = String::from_utf8(signed.to_bytes()).unwrap();
    assert_eq!(
        cluster.send("m00-0", "PUT", "/v1/manifest", &file).status,
        200
    );
    operators.run_command("m00", &format_publication(&cluster, &["m00-1", "m00-0"]));
    let status = cluster.send("m00-1", "GET", "/v1/status", "");
    assert!(
        status.text.contains(&hex::encode(signed.hash())),
        "{status:?}"
    );
}
