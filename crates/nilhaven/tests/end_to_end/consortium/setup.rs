//! A consortium that is created only with the commands that real organizations run.

use nilhaven_cluster::{AggregatorInfo, ClusterFile, PortReservation};
use serde_json::json;

use super::{Operators, find_field, list_nodes};
use crate::harness::{Api, ClusterSlot, TestDirectory, run_failing};

const AGGREGATORS: [&str; 3] = ["a0", "a1", "a2"];
const MEMBERS: [&str; 4] = ["east-bank", "north-bank", "south-bank", "west-bank"];

fn enrol_organizations(operators: &Operators, base_port: u16) {
    for (port, name) in (base_port..).zip(AGGREGATORS) {
        operators.run_command(name, &format!("org init --consortium test --name {name} --role aggregator --address 127.0.0.1:{port}"));
    }
    for name in MEMBERS {
        operators.run_command(
            name,
            &format!("org init --consortium test --name {name} --role member"),
        );
    }
}

fn run_ceremony(operators: &Operators) {
    operators.run_at_each(&AGGREGATORS, "ceremony round1");
    operators.run_at_each(&AGGREGATORS, "ceremony round2");
    let outputs = operators.run_at_each(&AGGREGATORS, "ceremony finish");
    let expected = find_field(
        &operators.run_command("nobody", "ceremony verify"),
        "transcript hash",
    );
    assert!(
        outputs
            .iter()
            .all(|output| find_field(output, "transcript hash") == expected)
    );
}

#[test]
fn separate_organizations_answer_a_query_and_admit_a_new_member() {
    let (_slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
    let ports = PortReservation::choose_range(36).unwrap();
    let operators = Operators {
        root: directory.to_path_buf(),
    };
    enrol_organizations(&operators, ports.base_port);
    run_ceremony(&operators);
    let hash = operators.sign_version("--min-responders 4", &MEMBERS);
    operators.run_at_each(
        &[&AGGREGATORS[..], &MEMBERS].concat(),
        &format!("manifest accept --hash {hash}"),
    );

    let empty_file = json!({"format_version": 1, "min_responders": 4, "cohorts": [], "members": [], "aggregators": []});
    let mut file: ClusterFile = serde_json::from_value(empty_file).unwrap();
    let mut processes = Vec::new();
    for (http_port, name) in (ports.base_port + 3..).zip(AGGREGATORS) {
        let (process, mut node, api_token) = operators.start_node(name, 0, http_port, "");
        node.name = name.to_owned();
        file.aggregators.push(AggregatorInfo { node, api_token });
        processes.push(process);
    }
    let mut start_member = |index: u16, name: &str| {
        let (member_processes, member) =
            operators.start_member(name, ports.base_port + 6 + 6 * index);
        processes.extend(member_processes);
        member
    };
    file.members = (0..)
        .zip(MEMBERS)
        .map(|(index, name)| start_member(index, name))
        .collect();
    let api = Api::new(file.clone());
    api.save_report("east-bank-0", "case-1", &["mule"]);
    api.save_report("south-bank-2", "case-1", &["mule"]);
    let response = api.wait_for_flags("west-bank-1", "mule", 4, 2);
    assert_eq!(response.json["verdict"], "suspicious");

    operators.run_command(
        "new-bank",
        "org init --consortium test --name new-bank --role member",
    );
    operators.run_command("nobody", "manifest draft --add new-bank");
    let message = run_failing(&mut operators.build_command("new-bank", "manifest contribute"));
    assert!(
        message.contains("exposes the levels of new-bank"),
        "{message}"
    );
    let hash = operators.change_manifest(
        &api,
        "--replace --add new-bank",
        &["new-bank"],
        &list_nodes(&api),
    );
    operators.run_command("new-bank", &format!("manifest accept --hash {hash}"));
    file.members.push(start_member(4, "new-bank"));
    let api = Api::new(file);
    api.save_report("new-bank-0", "case-1", &["mule"]);
    for node in ["new-bank-1", "north-bank-0"] {
        assert_eq!(
            api.wait_for_flags(node, "mule", 5, 3).json["verdict"],
            "known_fraud"
        );
    }
    assert!(
        operators
            .run_command("nobody", "manifest verify")
            .contains("add member new-bank")
    );
}

#[test]
fn a_premature_or_mistaken_command_names_the_cause() {
    let directory = TestDirectory::create();
    let operators = Operators {
        root: directory.to_path_buf(),
    };
    let assert_fails = |organization: &str, arguments: &str, expected: &str| {
        let message = run_failing(&mut operators.build_command(organization, arguments));
        assert!(message.contains(expected), "{arguments}: {message}");
    };
    assert_fails(
        "a0",
        "ceremony round1",
        "cannot open the organization in organizations/a0",
    );
    assert_fails(
        "a0",
        "org init --consortium test --name Bank_A --role member",
        "lowercase letters",
    );
    assert_fails(
        "a0",
        "org init --consortium test --name a0 --role aggregator",
        "--address",
    );
    enrol_organizations(&operators, 7400);
    assert_fails(
        "a0",
        "org init --consortium test --name other --role member",
        "already exists",
    );
    assert_fails(
        "east-bank",
        "ceremony round1",
        "does not have the role aggregator",
    );
    assert_fails("a0", "ceremony round2", "run round 1 first");
    assert_fails(
        "nobody",
        "manifest draft",
        "no round1 file from: a0, a1, a2",
    );
    run_ceremony(&operators);

    assert_fails("east-bank", "manifest contribute", "no draft");
    assert_fails(
        "nobody",
        "manifest draft --min-responders 5",
        "between 1 and the member count, 4",
    );
    operators.run_command("nobody", "manifest draft");
    operators.run_at_each(&MEMBERS[..2], "manifest contribute");
    assert_fails(
        "nobody",
        "manifest assemble",
        "missing for: south-bank, west-bank",
    );
    let hash = operators.sign_version("--replace", &MEMBERS);
    assert_fails(
        "east-bank",
        "config generate --node-dir node",
        "has not accepted a manifest",
    );
    assert_fails(
        "east-bank",
        &format!("manifest accept --hash {}", "0".repeat(64)),
        "does not match",
    );
    operators.run_command("a0", &format!("manifest accept --hash {hash}"));
    assert_fails(
        "a0",
        "config generate --node-dir node --http-listen 0.0.0.0:8400",
        "http.tls",
    );
    assert!(!directory.join("node").exists());
    operators.run_command("a0", "config generate --node-dir node");
    let path = directory.join("node/node.toml");
    let text = std::fs::read_to_string(&path).unwrap() + "[tuning]\nbatch_interval = 5\n";
    std::fs::write(path, text).unwrap();
    assert_fails(
        "a0",
        "config check --config node/node.toml",
        "unknown field `batch_interval`",
    );
    assert_eq!(
        find_field(
            &operators.run_command("nobody", "manifest show exchange/manifests/000001.json"),
            "hash"
        ),
        hash
    );

    operators.run_command(
        "nobody",
        "manifest draft --committees 1 --committees-from 2020-01-01T00:00:00Z",
    );
    let hash = find_field(
        &operators.run_command("nobody", "manifest assemble"),
        "hash",
    );
    assert_fails(
        "a0",
        &format!("manifest sign --hash {hash}"),
        "less than 60 s from now",
    );
    assert!(
        operators
            .run_command("nobody", "manifest tolerance --members 40")
            .contains("any 9 of 40")
    );
    assert_fails(
        "nobody",
        "manifest tolerance --members 4 --min-responders 5",
        "exceeds --members 4",
    );
}

#[test]
fn a_member_is_no_holder_until_it_declares_that_it_runs_no_aggregator() {
    let directory = TestDirectory::create();
    let operators = Operators {
        root: directory.to_path_buf(),
    };
    // No node starts, so nothing connects to these addresses. Each member sees one more of them.
    let hosts = ["127.0.0.1", "localhost", "aggregator.example"];
    for (index, name) in MEMBERS.into_iter().enumerate() {
        let command = "org init --consortium test --name";
        operators.run_command(name, &format!("{command} {name} --role member"));
        if let Some((name, host)) = AGGREGATORS.get(index).zip(hosts.get(index)) {
            let arguments = format!("{command} {name} --role aggregator --address {host}:7400");
            operators.run_command(name, &arguments);
        }
    }
    run_ceremony(&operators);
    let assemble_draft = || {
        operators.run_command("nobody", "manifest draft --replace");
        operators.run_at_each(&MEMBERS, "manifest contribute");
        let mut command = operators.build_command("nobody", "manifest assemble");
        let output = command.output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let review = assemble_draft();
    for name in MEMBERS {
        assert!(
            review.contains(&format!("holders of {name}: none")),
            "{review}"
        );
    }
    assert_eq!(
        review.matches("may run an aggregator").count(),
        MEMBERS.len()
    );
    assert!(
        review.contains("too few members can be holders"),
        "{review}"
    );

    operators.run_at_each(&MEMBERS, "org declare --runs-aggregator false");
    let review = assemble_draft();
    assert!(
        !review.contains(": none") && !review.contains("too few"),
        "{review}"
    );
}
