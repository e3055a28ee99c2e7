//! Members with home committees.

use super::Operators;
use crate::harness::{TestCluster, build_query};

#[test]
fn a_member_whose_home_is_down_still_saves_reports_and_others_still_query() {
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member, spec.committees) = (10, 1, 2);
    });
    let summary = (Operators::for_cluster(&cluster))
        .run_command("a0", "manifest show exchange/manifests/000001.json");
    for line in [
        "committee 1: 5 members, 50% of the declared volume, 20% of that from one member",
        "home of m00: 0",
        "home of m01: 1",
    ] {
        assert!(summary.lines().any(|each| each == line), "{summary}");
    }
    let query = build_query(&["mule"]);
    let answer = cluster.query_until_final("m01-0", &query).text;

    let home = ["a0-1", "a1-1", "a2-1"];
    for node in home {
        cluster.processes.kill_node(node).unwrap();
    }
    cluster.save_report("m01-0", "case-1", &["mule", "not-cached"]);
    cluster.wait_for_flags("m00-0", "not-cached", 10, 1);
    assert_eq!(cluster.query_once("m01-0", &query).json["final"], false);

    cluster.restart_nodes(&home);
    assert_eq!(cluster.query_until_final("m01-0", &query).text, answer);
}

#[test]
fn a_draft_gives_a_region_its_committee_once_five_members_have_declared_it() {
    let cluster = TestCluster::start_selected(|spec| spec.members = 10, |_| false);
    let operators = Operators::for_cluster(&cluster);
    for name in ["a0", "a1", "a2"] {
        let arguments = format!("org set-addresses --address {name}:1 --address west.{name}:1");
        operators.run_command(name, &arguments);
    }
    operators.run_at_each(
        &["m01", "m02", "m03", "m04", "m05"],
        "org declare --region west",
    );
    let draft = "manifest draft --committees 2 --committees-from 2099-01-01T00:00:00Z \
                 --regions 1=west --update a0,a1,a2";
    for (members, expected) in [
        ("", "region west has no member"),
        (",m01,m02,m03,m04", "committee 1 would serve 4 members"),
    ] {
        let mut command = operators.build_command("a0", &format!("{draft}{members}"));
        let error = crate::harness::run_failing(&mut command);
        assert!(error.contains(expected), "{error}");
    }
    let review = operators.run_command("a0", &format!("{draft},m01,m02,m03,m04,m05"));
    for expected in ["committee 1 (region west): 5 members", "home of m05: 1"] {
        assert!(review.contains(expected), "{review}");
    }
    assert!(!review.contains("home of m06"), "{review}");
}
