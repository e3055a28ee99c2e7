//! `nilhaven bench` on real processes. These tests assert correct answers, never speed.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use nilhaven_bench::RunHistory;
use nilhaven_client::api::{Injection, ProblemCode};
use nilhaven_client::{Client, ClientConfig};
use nilhaven_cluster::{ClusterFile, PortReservation};
use serde_json::Value;

use crate::harness::{BackgroundProcess, ClusterSlot, TestDirectory, build_command, run_failing};

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml");
/// The checks need a verdict and a status sample, which a busy machine can delay by seconds.
const SHORT_RUN: &str = "--set duration_s=6 --set events=[]";

/// Returns `nilhaven` with the words of `arguments`, to be run in `directory`. `WORKLOAD` stands for the file.
fn build_in(directory: &Path, arguments: &str) -> Command {
    let words: Vec<&str> = arguments
        .split_whitespace()
        .map(|word| if word == "WORKLOAD" { WORKLOAD } else { word })
        .collect();
    let mut command = build_command(&words);
    command.current_dir(directory);
    command
}

#[track_caller]
fn run_in(directory: &Path, arguments: &str) {
    let output = build_in(directory, arguments).output().unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

#[track_caller]
fn assert_checked_run(summary: &Value) {
    assert_eq!(summary["violations"], 0);
    for key in ["lost", "lost_by_member"] {
        let counts = summary[key].as_object().unwrap().values();
        let total: u64 = counts
            .chain([&summary["verdicts"]])
            .flat_map(Value::as_u64)
            .sum();
        assert_eq!(summary["queries"], total, "{key}");
    }
    let table = &summary["time_table"];
    let rows = table["last_steps"].as_array().unwrap().iter();
    let lost_count: u64 = rows.flat_map(|row| row["queries"].as_u64()).sum();
    assert_eq!(
        summary["queries"],
        lost_count + summary["verdicts"].as_u64().unwrap()
    );
    for key in [
        "queries",
        "checked_answers",
        "reports_acknowledged",
        "cpu_us_per_query",
        "bytes_per_query",
        "peak_rss_bytes",
        "recall",
        "mean_members_counted",
        "wake_ups_per_query",
        "kernel_cpu_us_per_query",
    ] {
        assert!(
            summary[key].as_f64().unwrap() > 0.0,
            "{key} is {}",
            summary[key]
        );
    }
}

#[test]
fn run_with_every_fault_has_no_violations_and_its_history_checks_again() {
    let (_slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
    run_in(
        &directory,
        "bench --workload WORKLOAD --dir bench --json run.json --history run.history --trace run.trace",
    );
    let summary = read_json(&directory.join("run.json"));
    assert_checked_run(&summary);
    assert!(summary["packets_per_query"].as_f64().unwrap() >= 2.0);
    assert_eq!(summary["timeline"].as_array().unwrap().len(), 14);
    assert!(summary["hot_queries"]["queries"].as_u64().unwrap() > 100);
    // One member is down until second 9. A second in which the machine stalled has too few verdicts to judge.
    let seconds = &summary["timeline"].as_array().unwrap()[5..9];
    let figures = (seconds.iter())
        .find(|figures| figures["verdicts"].as_u64().unwrap() >= 10)
        .unwrap_or(&seconds[0]);
    let [responders, members_counted] =
        ["mean_responders", "mean_members_counted"].map(|key| figures[key].as_f64().unwrap());
    assert!(responders <= 5.0, "one member is down");
    assert!(members_counted > responders, "that member is covered");

    run_in(
        &directory,
        "bench check run.history --trace run.trace --json checked.json",
    );
    assert_eq!(read_json(&directory.join("checked.json")), summary);
}

#[test]
fn reused_directory_starts_from_the_same_history_and_runs_several_rates() {
    let (_slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
    let get_build_time = || {
        directory
            .join("bench/history/history.toml")
            .metadata()
            .unwrap()
            .modified()
            .unwrap()
    };
    run_in(
        &directory,
        &format!("bench --workload WORKLOAD {SHORT_RUN} --dir bench --http1 --json first.json"),
    );
    assert_checked_run(&read_json(&directory.join("first.json")));
    let build_time = get_build_time();

    // The second run reports the same identifiers again, so a report left from the first would count twice.
    run_in(
        &directory,
        &format!(
            "bench --workload WORKLOAD {SHORT_RUN} --dir bench --rates 30,90 --json rates.json"
        ),
    );
    assert_eq!(get_build_time(), build_time);
    let log = fs::read_to_string(directory.join("bench/cluster/logs/a0.log")).unwrap();
    assert!(!log.contains("earlier query IDs expire"), "{log}");
    let summaries = read_json(&directory.join("rates.json"));
    for (index, rate) in [30.0, 90.0].into_iter().enumerate() {
        assert_checked_run(&summaries[index]);
        assert_eq!(summaries[index]["workload"]["queries"]["rate"], rate);
    }
}

#[test]
fn variants_alternate_at_all_nodes_and_an_invalid_one_is_refused_before_the_run() {
    let (_slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
    let bench = "bench --workload WORKLOAD --dir bench --set events=[] --set duration_s=12 \
        --set variant_period_s=3 --set variants.plain={}";
    run_in(
        &directory,
        &format!(
            "{bench} --set variants.stalled.scoring={{median_ms=900,sigma=0}} --json run.json --history run.history --trace run.trace"
        ),
    );
    let summary = read_json(&directory.join("run.json"));
    let [plain, stalled] = [0, 1].map(|index| &summary["variants"][index]);
    assert_eq!([&plain["name"], &stalled["name"]], ["plain", "stalled"]);
    assert_eq!(stalled["periods"][1]["time_s"], 9.0);
    let get_fraction = |figures: &Value| figures["verdict_fraction"].as_f64().unwrap();
    assert!(
        get_fraction(stalled) < get_fraction(plain),
        "{stalled} {plain}"
    );
    run_in(
        &directory,
        "bench check run.history --trace run.trace --json checked.json",
    );
    assert_eq!(read_json(&directory.join("checked.json")), summary);

    let arguments = format!("{bench} --set variants.wrong.tuning.batch_interval_ms=51");
    let output = build_in(&directory, &arguments).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success());
    assert!(
        message.contains("variant \"wrong\"") && message.contains("0 to 50"),
        "{message}"
    );
}

#[test]
fn gateway_workload_sends_every_query_to_one_node() {
    let (_slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
    let overrides = "--set gateway.cpus=1 --set gateway.worker_threads=2";
    run_in(
        &directory,
        &format!(
            "bench --workload WORKLOAD {SHORT_RUN} {overrides} --json run.json --history run.history --trace run.trace"
        ),
    );
    assert_checked_run(&read_json(&directory.join("run.json")));
    let history = RunHistory::read_file(&directory.join("run.history")).unwrap();
    for record in (history.load.queries.iter()).filter(|record| record.arrival.stream == 0) {
        assert_eq!((record.arrival.member, record.first_node), (0, 0));
    }
}

#[test]
fn search_ends_when_its_lowest_rate_has_too_few_responders() {
    let (_slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
    let arguments = format!(
        "bench --workload WORKLOAD {SHORT_RUN} --search 30,90 --min-mean-responders 7 --json search.json"
    );
    let output = build_in(&directory, &arguments).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(
        text.ends_with("highest sustained rate: below 30 queries/s\n"),
        "{text}"
    );
    let summaries = read_json(&directory.join("search.json"));
    assert_eq!(summaries.as_array().unwrap().len(), 1);
    assert_checked_run(&summaries[0]);
}

#[test]
fn shards_drive_a_cluster_that_was_started_separately() {
    run_separately("--set consortium.committees=2", "");
}

#[test]
fn history_of_individual_reports_is_counted_until_it_expires() {
    run_separately(
        "--set history.lifetime_days=2 --set queries.flagged_fraction=0.5",
        "",
    );
}

#[test]
fn nodes_on_separate_machines_apply_the_scoring_delays() {
    let overrides = "--set scoring.median_ms=30 --set scoring.sigma=0";
    let summary = run_separately(overrides, " --scoring-services");
    assert!(summary["p50_ms"].as_f64().unwrap() >= 30.0);
}

#[test]
fn shards_that_start_their_nodes_stop_a_member_once_it_is_covered() {
    let cluster = SeparateCluster::prepare("", "");
    let events = "[{kind='member_down',whole_run=true,members=1},{kind='stop',role='aggregator',count=1,at_s=1,duration_s=1}]";
    let options = format!("--set duration_s=9 --set events={events} --set trace.sample_period=1");
    let summary = cluster.run_shards(
        &options,
        HOSTS.map(|host| format!("--host {host} --start-nodes")),
    );
    let last_second = &summary["timeline"][8];
    assert!(last_second["mean_responders"].as_f64().unwrap() <= 5.0);
    assert!(summary["mean_members_counted"].as_f64() > summary["mean_responders"].as_f64());
    let table = &summary["time_table"];
    let untraced_nodes = table["untraced_nodes"].as_array().unwrap();
    assert!(
        (3..=4).contains(&untraced_nodes.len()),
        "the member, and the aggregator unless it was asked late: {untraced_nodes:?}"
    );
    assert_eq!(table["machines"].as_array().unwrap().len(), HOSTS.len());
    for row in table["segments"].as_array().unwrap() {
        assert!(row["means"][0].is_f64(), "no typical query has {row}");
    }
}

#[test]
fn collector_does_not_wait_for_a_member_that_is_never_started() {
    let cluster = SeparateCluster::prepare("", "");
    let events = "events=[{kind='member_down',whole_run=true,members=1}]";
    let workload = format!("extends = {WORKLOAD:?}\n{events}");
    fs::write(cluster.directory.join("down.toml"), workload).unwrap();
    let _launchers = cluster.start_nodes(" --without-down-members down.toml");
    let options = format!("--set duration_s=6 --set {events}");
    let summary = cluster.run_shards(&options, HOSTS.map(|host| format!("--host {host}")));
    assert!(summary["mean_members_counted"].as_f64().unwrap() <= 5.0);
    assert_eq!(
        summary["time_table"]["untraced_nodes"]
            .as_array()
            .unwrap()
            .len(),
        3
    );
}

const HOSTS: [&str; 2] = ["127.0.0.1", "127.0.0.2"];

/// A cluster for separate machines, on two loopback addresses.
struct SeparateCluster {
    directory: TestDirectory,
    /// The options that name its workload and its directory.
    inputs: String,
    _reservations: (ClusterSlot, PortReservation),
}

impl SeparateCluster {
    fn prepare(overrides: &str, prepare_options: &str) -> Self {
        let (slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
        let ports = PortReservation::choose_range(2 * 6 * 3 + 2 * 2 * 3).unwrap();
        let hosts = format!("member_hosts = {HOSTS:?}\naggregator_hosts = {HOSTS:?}");
        fs::write(directory.join("hosts.toml"), hosts).unwrap();
        let inputs = format!("--workload WORKLOAD {overrides} --dir cluster");
        let prepare = format!(
            "bench prepare {inputs} --hosts hosts.toml --base-port {}",
            ports.base_port
        );
        run_in(&directory, &(prepare + prepare_options));
        Self {
            directory,
            inputs,
            _reservations: (slot, ports),
        }
    }

    fn start_nodes(&self, options: &str) -> [BackgroundProcess; 2] {
        HOSTS.map(|host| {
            run_in(
                &self.directory,
                &format!("bench load --dir cluster --host {host}"),
            );
            let start = format!("cluster start --dir cluster --host {host}{options}");
            BackgroundProcess::spawn(build_in(&self.directory, &start).stdout(Stdio::null()))
        })
    }

    /// Runs the collector and two shards with `options`, each shard also with its own. Returns the summary.
    fn run_shards(&self, options: &str, shard_options: [String; 2]) -> Value {
        let common = format!("{} {options}", self.inputs);
        let arguments = format!(
            "bench collect {common} --listen 127.0.0.1:0 --ready-timeout-s 100000 --json run.json"
        );
        let mut collector =
            BackgroundProcess::spawn(build_in(&self.directory, &arguments).stderr(Stdio::piped()));
        let mut log = BufReader::new(collector.0.stderr.take().unwrap())
            .lines()
            .map(Result::unwrap);
        let address = log
            .find_map(|line| Some(line.strip_prefix("waiting for 2 shards on ")?.to_owned()))
            .unwrap();
        let build_shard = |own_options: &str| {
            build_in(
                &self.directory,
                &format!("bench shard {common} {own_options} --collector {address}"),
            )
        };

        let other_workload =
            shard_options[0].replace("--start-nodes", "") + " --set queries.rate=61";
        let error = run_failing(&mut build_shard(&other_workload));
        assert!(error.contains("differ from the collector's"), "{error}");
        for mut shard in
            shard_options.map(|options| BackgroundProcess::spawn(&mut build_shard(&options)))
        {
            assert!(shard.0.wait().unwrap().success());
        }
        let log: Vec<String> = log.collect();
        assert!(collector.0.wait().unwrap().success(), "{}", log.join("\n"));
        let summary = read_json(&self.directory.join("run.json"));
        assert_checked_run(&summary);
        summary
    }
}

/// Runs every step for separate machines by itself, with `overrides` applied to the workload.
fn run_separately(overrides: &str, prepare_options: &str) -> Value {
    let cluster = SeparateCluster::prepare(overrides, prepare_options);
    let _launchers = cluster.start_nodes("");
    let summary = cluster.run_shards(
        &format!("{SHORT_RUN} --shards 2"),
        [0, 1].map(|index| format!("--index {index}")),
    );
    assert_injection_route_is_disabled(
        &ClusterFile::load(&cluster.directory.join("cluster")).unwrap(),
    );
    summary
}

#[tokio::main(flavor = "current_thread")]
async fn assert_injection_route_is_disabled(cluster: &ClusterFile) {
    let member = &cluster.members[0];
    let mut config = ClientConfig::new([&member.nodes[0].url], &member.api_token);
    config.ca_certificates_pem = Some(fs::read(cluster.ca_file.as_ref().unwrap()).unwrap());
    let client = Client::new(config).unwrap();
    let result = client.nodes()[0].set_injection(&Injection::default()).await;
    assert_eq!(
        result.unwrap_err().get_problem_code(),
        Some(ProblemCode::NotFound)
    );
}

#[test]
fn bad_arguments_fail_before_any_node_starts() {
    let directory = TestDirectory::create();
    fs::write(directory.join("notes.txt"), "not a history").unwrap();
    for (arguments, expected) in [
        ("bench", "--workload"),
        ("bench --workload missing.toml", "missing.toml"),
        ("bench --workload WORKLOAD --set queries.speed=1", "speed"),
        ("bench --workload WORKLOAD --rates 10,inf", "queries.rate"),
        (
            "bench --workload WORKLOAD --json missing/run.json",
            "cannot write missing/run.json",
        ),
        ("bench --workload WORKLOAD --dir .", "neither empty nor"),
        ("bench check notes.txt", "not a history file"),
    ] {
        let error = run_failing(&mut build_in(&directory, arguments));
        assert!(error.contains(expected), "{arguments}: {error}");
    }
    assert_eq!(fs::read_dir(&*directory).unwrap().count(), 1);
}
