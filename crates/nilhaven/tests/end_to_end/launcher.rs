//! `cluster up`, `cluster prepare`, `cluster start` and `demo`.

use std::path::Path;
use std::process::{Command, Stdio};

use nilhaven_client::{Client, ClientConfig};
use nilhaven_cluster::ClusterFile;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{
    Api, BackgroundProcess, ClusterSlot, TestDirectory, build_command, build_query,
    is_process_running, run_failing, wait_until,
};

const SMALL_CLUSTER: [&str; 6] = [
    "--members",
    "4",
    "--nodes-per-member",
    "3",
    "--aggregators",
    "3",
];

fn build_cluster_command(subcommand: &str, directory: &Path, options: &[&str]) -> Command {
    let mut command = build_command(&["cluster", subcommand, "--dir"]);
    command.arg(directory).args(options).stdout(Stdio::null());
    command
}

fn start_launcher(directory: &Path, options: &[&str]) -> (BackgroundProcess, Api) {
    let mut launcher =
        BackgroundProcess::spawn(&mut build_cluster_command("up", directory, options));
    let file = wait_until("cluster.json", || {
        assert_eq!(launcher.0.try_wait().unwrap(), None, "the launcher exited");
        ClusterFile::load(directory)
    });
    (launcher, Api::new(file))
}

fn list_running_pids(file: &ClusterFile) -> Vec<u32> {
    file.iter_nodes()
        .map(|node| node.pid.unwrap())
        .filter(|&pid| is_process_running(pid))
        .collect()
}

#[test]
fn second_run_reuses_keys_and_data_and_nodes_end_with_the_launcher() {
    let (_slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
    let (mut launcher, api) = start_launcher(
        &directory,
        &[&SMALL_CLUSTER[..], &["--rtt-ms", "2..6"]].concat(),
    );
    assert_eq!(api.file.cohorts, [["m00", "m01"], ["m02", "m03"]]);
    assert_eq!(list_running_pids(&api.file).len(), 15);
    api.save_report("m02-0", "case-1", &["mule"]);
    let first = api.wait_for_flags("m00-0", "mule", 4, 1);
    let error = run_failing(&mut build_cluster_command("up", &directory, &[]));
    assert!(error.contains("another launcher is using"), "{error}");
    assert!(launcher.stop(Signal::INT).success());
    assert_eq!(list_running_pids(&api.file), [0; 0]);

    let error = run_failing(&mut build_cluster_command(
        "up",
        &directory,
        &["--members", "6"],
    ));
    assert!(error.contains("members = 4, not 6"), "{error}");

    let (mut launcher, second_api) = start_launcher(&directory, &[]);
    assert_eq!(
        second_api.file.members[0].api_token,
        api.file.members[0].api_token
    );
    second_api.wait_for_flags("m00-0", "mule", 4, 1);
    let mut retry = build_query(&["mule"]);
    retry["query_id"] = first.json["query_id"].clone();
    assert_eq!(
        second_api.query_until_final("m00-1", &retry).text,
        first.text
    );
    launcher.stop(Signal::KILL);
    wait_until("the nodes to exit", || {
        match list_running_pids(&second_api.file) {
            pids if pids.is_empty() => Ok(()),
            pids => Err(pids),
        }
    });
}

#[test]
fn dead_node_is_reaped_and_its_command_restarts_it_from_an_empty_disk() {
    let (_slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
    let (mut launcher, api) = start_launcher(&directory, &SMALL_CLUSTER);
    api.save_report("m01-0", "case-1", &["mule"]);
    let node = api.file.find_node("m01-0").unwrap();
    let pid = node.pid.unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
    wait_until("the launcher to reap the node", || {
        std::fs::metadata(format!("/proc/{pid}"))
            .err()
            .ok_or("exists")
    });

    std::fs::remove_dir_all(&node.data_dir).unwrap();
    let log = std::fs::File::options()
        .append(true)
        .open(&node.log)
        .unwrap();
    let mut restarted = BackgroundProcess::spawn(
        Command::new(&node.command[0])
            .args(&node.command[1..])
            .current_dir("/")
            .stderr(log),
    );
    wait_until("the node to listen", || {
        std::net::TcpStream::connect(node.url.trim_start_matches("http://"))
    });
    assert_eq!(
        api.send_until_available("m01-0", "GET", "/readyz", "")
            .status,
        200
    );
    assert_eq!(
        api.send_until_available("m01-0", "GET", "/v1/reports/case-1", "")
            .status,
        200
    );

    assert!(launcher.stop(Signal::TERM).success());
    assert_eq!(list_running_pids(&api.file), [0; 0]);
    assert!(is_process_running(restarted.0.id()));
    assert!(restarted.stop(Signal::TERM).success());
}

#[test]
fn identifiers_option_loads_synthetic_history() {
    let (_slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
    let (_launcher, api) = start_launcher(
        &directory,
        &[&SMALL_CLUSTER[..], &["--identifiers", "2000"]].concat(),
    );
    let count_identifiers = |node| {
        api.send(node, "GET", "/v1/status", "").json["store"]["identifier_count"]
            .as_u64()
            .unwrap()
    };
    let total: u64 = ["m00-0", "m01-1", "m02-2", "m03-0"]
        .map(count_identifiers)
        .iter()
        .sum();
    assert!((1800..2200).contains(&total), "{total}");
}

#[test]
fn invalid_options_name_the_cause_and_leave_the_directory_usable() {
    let directory = TestDirectory::create();
    let occupied = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let occupied_port = occupied.local_addr().unwrap().port().to_string();
    for (options, expected) in [
        (&["--members", "0"][..], "members"),
        (&["--nodes-per-member", "0"], "nodes_per_member"),
        (
            &["--members", "4", "--min-responders", "5"],
            "min_responders",
        ),
        (&["--members", "4", "--aggregators", "0"], "aggregators"),
        (&["--members", "4", "--cohort-size", "0"], "cohort_size"),
        (&["--rtt-ms", "40..10"], "LOW <= HIGH"),
        (&["--base-port", "65500"], "base_port"),
        (&["--base-port", &occupied_port], "is not available"),
    ] {
        let error = run_failing(&mut build_cluster_command("up", &directory, options));
        assert!(error.contains(expected), "{options:?}: {error}");
    }
    let error = run_failing(&mut build_command(&["member", "--config", "missing.toml"]));
    assert!(error.contains("missing.toml"), "{error}");
}

#[test]
fn prepared_directory_runs_from_another_path_over_https() {
    let (_slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
    let ports = nilhaven_cluster::PortReservation::choose_range(30).unwrap();
    let (hosts_path, data_root) = (directory.join("hosts.toml"), directory.join("disks"));
    let hosts = format!(
        "member_hosts = ['localhost']\naggregator_hosts = ['127.0.0.1']\ndata_root = {data_root:?}"
    );
    std::fs::write(&hosts_path, hosts).unwrap();
    let (original, copy) = (directory.join("original"), directory.join("copy"));
    let mut prepare = build_cluster_command("prepare", &original, &SMALL_CLUSTER);
    prepare
        .arg("--hosts")
        .arg(hosts_path)
        .args(["--base-port", &ports.base_port.to_string()]);
    assert!(prepare.status().unwrap().success());
    std::fs::rename(original, &copy).unwrap();

    let error = run_failing(&mut build_cluster_command(
        "start",
        &copy,
        &["--host", "localhost", "--node", "a0"],
    ));
    assert!(error.contains("node a0 is on host 127.0.0.1"), "{error}");
    let _launchers = ["localhost", "127.0.0.1"].map(|host| {
        BackgroundProcess::spawn(&mut build_cluster_command(
            "start",
            &copy,
            &["--host", host],
        ))
    });

    let file = ClusterFile::load(&copy).unwrap();
    let member = &file.members[0];
    assert!(member.nodes[0].url.starts_with("https://localhost:"));
    let mut config = ClientConfig::new([member.nodes[0].url.clone()], &member.api_token);
    config.ca_certificates_pem = Some(std::fs::read(file.ca_file.as_ref().unwrap()).unwrap());
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let client = Client::new(config).unwrap();
    wait_until("a verdict", || {
        let query = serde_json::from_value(build_query(&["device"])).unwrap();
        match runtime.block_on(client.query(&query)) {
            Ok(nilhaven_client::api::QueryResponse::Verdict(_)) => Ok(()),
            other => Err(other),
        }
    });
    assert!(data_root.join("m00-0").read_dir().unwrap().next().is_some());
}

#[test]
fn demo_shows_a_covered_flag_and_a_refusal_and_cleans_up() {
    let (_slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
    let output = build_command(&["demo"])
        .env("TMPDIR", &*directory)
        .output()
        .unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(
        output.status.success(),
        "{stdout}\n{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let count_flagged_verdicts = |member_counts: &str| {
        let lines = stdout
            .lines()
            .filter(|line| line.contains("known_fraud, flagged by 3,"));
        lines.filter(|line| line.contains(member_counts)).count()
    };
    // The first answer and its retry; then without a reporter, and without an aggregator too.
    assert_eq!(
        count_flagged_verdicts("6 of 6 members counted, 6 live"),
        2,
        "{stdout}"
    );
    assert_eq!(
        count_flagged_verdicts("6 of 6 members counted"),
        4,
        "{stdout}"
    );
    for expected in ["not_enough_members", "Between organizations: in 0 of"] {
        assert!(
            stdout.contains(expected),
            "{expected:?} is not in:\n{stdout}"
        );
    }
    assert!(
        !stdout.contains("own replicas: in 0 of"),
        "the search must find the plaintext where it is"
    );
    assert_eq!(directory.read_dir().unwrap().count(), 0);
}

#[test]
fn version_names_the_protocol_and_the_curve_backend() {
    let output = build_command(&["--version"]).output().unwrap();
    let expected = format!(
        "protocol: {}, curve backend: {}",
        nilhaven_protocol::message::WIRE_PROTOCOL,
        nilhaven_crypto::get_backend_name()
    );
    assert!(
        String::from_utf8(output.stdout)
            .unwrap()
            .contains(&expected)
    );
}
