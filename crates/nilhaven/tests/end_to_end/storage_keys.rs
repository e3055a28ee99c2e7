//! A member rotates its storage key, takes it from a command, and restores a lost site.

use std::fs;

use nilhaven_config::MemberConfig;

use crate::harness::{TestCluster, TestDirectory, build_command, run_failing, wait_until};

const NODE: &str = "m00-0";

#[test]
fn backups_of_before_and_after_a_rotation_restore_a_lost_site() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let (node, files) = (
        cluster.file.find_node(NODE).unwrap(),
        TestDirectory::create(),
    );
    let organization = (cluster.processes.get_prepared().consortium).get_organization_path("m00");
    let build = |arguments: &str| {
        let mut command = build_command(&Vec::from_iter(arguments.split(' ')));
        command
            .env("NILHAVEN_URL", &node.url)
            .env("NILHAVEN_TOKEN", cluster.file.get_api_token(NODE).unwrap())
            .env("NILHAVEN_ORG", &organization)
            .current_dir(&*files);
        command
    };
    let run = |arguments: &str| {
        let output = build(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let wait_for_store = |field: &str, expected: &str| {
        wait_until(expected, || {
            let status = cluster.send(NODE, "GET", "/v1/status", "").json;
            (status["store"][field] == expected)
                .then_some(())
                .ok_or(status)
        })
    };
    let node_directory = node.config.parent().unwrap();
    let renew = format!("config renew --node-dir {}", node_directory.display());
    let keys_paths = ["keys/storage-keys.json", "keys/fingerprint-key.json"]
        .map(|name| node_directory.join(name));
    cluster.save_report(NODE, "case-1", &["first-mule"]);
    cluster.save_report(NODE, "unchanged", &["earlier-mule"]);
    run("backup first.backup");

    let output = run("org rotate-storage-key");
    let key_id = output.split_whitespace().nth(2).unwrap();
    run(&renew);
    cluster.processes.stop_node(NODE).unwrap();
    cluster.restart_nodes(&[NODE]);
    wait_for_store("storage_key", key_id);
    cluster.save_report(NODE, "case-2", &["second-mule"]);
    run("report amend case-1 --add device:amended-mule --remove device:first-mule");
    let output = run("backup second.backup --base first.backup");
    assert!(output.starts_with("wrote 2 reports"), "{output}");
    for name in ["first.backup", "second.backup"] {
        let contents = fs::read(files.join(name)).unwrap();
        assert_eq!(memchr::memmem::find(&contents, b"-mule"), None);
    }

    cluster.processes.stop_node(NODE).unwrap();
    fs::remove_file(&keys_paths[0]).unwrap();
    let message = run_failing(&mut build(&format!(
        "member --config {}",
        node.config.display()
    )));
    assert!(
        message.contains(&format!("storage key {key_id}")),
        "{message}"
    );

    // A file stands in for a KMS.
    let secret_path = files.join("secret");
    fs::write(&secret_path, run("org storage-keys")).unwrap();
    let mut config = MemberConfig::load(&node.config).unwrap();
    config.keys.command = Some(vec!["cat".to_owned(), secret_path.display().to_string()]);
    config.save(&node.config).unwrap();
    fs::remove_file(&keys_paths[1]).unwrap();
    run(&renew);
    assert!(keys_paths.iter().all(|path| !path.exists()));
    cluster.restart_nodes(&[NODE]);
    assert_eq!(run("export").lines().count(), 3);

    cluster.processes.kill_node(NODE).unwrap();
    cluster.processes.erase_data(NODE).unwrap();
    cluster.processes.start_node(NODE).unwrap();
    cluster.wait_for_log(NODE, "the report store is behind");
    run("restore second.backup --base first.backup");
    for (device, flag_count) in [
        ("earlier-mule", 1),
        ("first-mule", 0),
        ("amended-mule", 1),
        ("second-mule", 1),
    ] {
        cluster.wait_for_flags("m01-0", device, 6, flag_count);
    }
}
