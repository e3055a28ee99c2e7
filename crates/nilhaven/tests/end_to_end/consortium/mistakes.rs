//! An operator's mistakes get a message that names the cause, and leave no files behind.

use super::Operators;
use crate::harness::{TestCluster, build_command, run_failing};

#[test]
fn setup_mistakes_name_their_cause() {
    let cluster = TestCluster::start();
    let operators = Operators::for_cluster(&cluster);
    operators.run_command("a0", "manifest draft --retention-s 600");
    for (organization, arguments, expected) in [
        (
            "new",
            "org init --consortium local --name m00 --role member",
            "m00 is already enrolled",
        ),
        (
            "a0",
            "manifest draft --exchange mistyped",
            "mistyped is not a directory",
        ),
        ("a0", "manifest draft --retention-s 900", "--replace"),
        (
            "a0",
            "manifest draft --replace --add m99",
            "no enrolment file from: m99",
        ),
        ("m00", "config generate --node-dir node", "--store-peers"),
    ] {
        let stderr = run_failing(&mut operators.build_command(organization, arguments));
        assert!(stderr.contains(expected), "{arguments}: {stderr}");
    }
    for path in ["organizations/new", "mistyped", "node"] {
        assert!(!operators.root.join(path).exists(), "{path}");
    }

    let member = &cluster.file.members[0];
    for (command, node, expected) in [
        ("aggregator", &member.nodes[0], "run `nilhaven member`"),
        (
            "member",
            &cluster.file.aggregators[0].node,
            "run `nilhaven aggregator`",
        ),
    ] {
        let stderr = run_failing(build_command(&[command, "--config"]).arg(&node.config));
        assert!(stderr.contains(expected), "{stderr}");
    }

    let token = operators.run_command("m00", "org token");
    assert_eq!(token.trim_end(), member.api_token);

    // Publishing needs one running node, and warns about the others and about the open draft.
    cluster.processes.kill_node("m00-0").unwrap();
    let [stopped_url, running_url] = [0, 1].map(|index| &member.nodes[index].url);
    let arguments = format!("manifest publish --token {token} --url {stopped_url}");
    let stderr = run_failing(&mut operators.build_command("m00", &arguments));
    assert!(
        stderr.contains("no node received") && stderr.contains("not finalized"),
        "{stderr}"
    );
    let stdout = operators.run_command("m00", &format!("{arguments},{running_url}"));
    assert!(stdout.contains("has manifest version 1"), "{stdout}");
}
