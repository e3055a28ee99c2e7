//! An operator's mistakes get a message that names the cause, and leave no files behind.

use nilhaven_config::MemberConfig;

use super::{Operators, find_field};
use crate::harness::{TestCluster, build_command, run_failing, wait_until};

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

#[test]
fn node_with_a_withdrawn_version_is_ignored_and_names_the_conflict() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let operators = Operators::for_cluster(&cluster);
    cluster.wait_for_coverage("m00-0");
    let withdrawn_hash = operators.sign_version("--retention-s 7200", &[]);
    cluster.processes.kill_node("m00-0").unwrap();
    let config = MemberConfig::load(&cluster.file.find_node("m00-0").unwrap().config).unwrap();
    let withdrawn_path = config.manifest_dir.join("000002.json");
    let exchange_path = operators.root.join("exchange/manifests/000002.json");
    std::fs::rename(exchange_path, &withdrawn_path).unwrap();

    operators.run_command("nobody", "manifest draft --replace --retention-s 9000");
    let hash = find_field(
        &operators.run_command("nobody", "manifest assemble"),
        "hash",
    );
    let arguments = format!("manifest sign --hash {hash} --abandon {withdrawn_hash}");
    operators.run_at_each(&["a0", "a2"], &arguments);
    operators.run_command("nobody", "manifest finalize");
    operators.publish_manifests(&cluster, &hash, &["a0", "a1", "a2", "m02-0"]);
    // A gateway that starts with a version uses it at once.
    cluster.processes.kill_node("m02-0").unwrap();
    cluster.restart_nodes(&["m02-0"]);

    cluster.processes.start_node("m00-0").unwrap();
    let expected = format!("manifest version 2 has the hash {withdrawn_hash} here");
    wait_until("the conflict in /readyz", || {
        match cluster.try_send("m00-0", "GET", "/readyz", "") {
            Ok(response) if response.status == 503 && response.text.contains(&expected) => Ok(()),
            result => Err(result),
        }
    });
    cluster.wait_for_log("a0", "holds another manifest of the same version");
    let verdict = cluster.wait_for_responders("m02-0", &["mule"], 5);
    assert_eq!(verdict["status"], "verdict");

    cluster.processes.kill_node("m00-0").unwrap();
    std::fs::remove_file(withdrawn_path).unwrap();
    cluster.restart_nodes(&["m00-0"]);
    cluster.wait_for_responders("m02-0", &["mule"], 6);
}

#[test]
fn a_restored_organization_directory_keeps_the_published_declaration() {
    let root = tempfile::tempdir().unwrap();
    let operators = Operators {
        root: root.path().to_owned(),
    };
    operators.run_command(
        "bank",
        "org init --consortium local --name bank --role member --runs-aggregator false",
    );
    let path = root.path().join("organizations/bank/enrolment.json");
    let backup = std::fs::read(&path).unwrap();
    operators.run_command("bank", "org declare --runs-aggregator true");
    std::fs::write(&path, backup).unwrap();
    operators.run_command("bank", "org declare --identifiers-per-day 9");
    let exchange = nilhaven_setup::Exchange::new(root.path().join("exchange"));
    let enrolment = exchange.read_enrolment("bank").unwrap().statement;
    assert!(enrolment.declaration.runs_aggregator);
    assert_eq!(
        (enrolment.serial, enrolment.declaration.identifiers_per_day),
        (3, Some(9))
    );
}

#[test]
fn an_omitted_declaration_on_one_machine_is_recorded_until_the_member_states_it() {
    let root = tempfile::tempdir().unwrap();
    let operators = Operators {
        root: root.path().to_owned(),
    };
    for name in ["a0", "a1", "a2"] {
        let options = format!("--name {name} --role aggregator --address 127.0.0.1:7400");
        operators.run_command(name, &format!("org init --consortium local {options}"));
    }
    let exchange = nilhaven_setup::Exchange::new(root.path().join("exchange"));
    for (arguments, is_assumed) in [
        (
            "org init --consortium local --name bank --role member",
            true,
        ),
        ("org declare --identifiers-per-day 9", true),
        ("org declare --runs-aggregator false", false),
    ] {
        operators.run_command("bank", arguments);
        let enrolment = exchange.read_enrolment("bank").unwrap().statement;
        assert!(!enrolment.declaration.runs_aggregator);
        assert_eq!(enrolment.declaration.assumes_no_aggregator, is_assumed);
    }
}
