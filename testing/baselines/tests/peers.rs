//! Runs each peer on a small workload. Only correctness is asserted, never speed.

use std::process::Command;

use libtest_mimic::{Arguments, Trial};
use serde_json::Value;

/// Makes this executable, and the nodes that it starts, run the peers' command line instead of the tests.
const RUN_CLI_VARIABLE: &str = "NILHAVEN_PEERS_RUN_CLI";

const SMALL_WORKLOAD: [&str; 12] = [
    "consortium.members=4",
    "consortium.min_responders=2",
    "history.identifiers=2000",
    "queries.rate=100",
    "queries.flagged_fraction=0.5",
    "scoring.node_stall_fraction=0.1",
    "scoring.member_stall_fraction=0",
    "scoring.stall_ms=[50, 100]",
    "network.rtt_ms=[2, 6]",
    "warmup_s=0.5",
    "duration_s=2",
    "events=[{kind='member_down', at_s=0, duration_s=2, members=1}]",
];

/// Returns the JSON results, or the error output.
fn run_peer(arguments: &[&str], extra_overrides: &[&str]) -> Result<Value, String> {
    let directory = tempfile::tempdir().unwrap();
    let json_path = directory.path().join("summary.json");
    let output = Command::new(std::env::current_exe().unwrap())
        .env(RUN_CLI_VARIABLE, "1")
        .args(arguments)
        .args([
            "--workload",
            concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/peak.toml"),
        ])
        .args(
            SMALL_WORKLOAD
                .iter()
                .chain(extra_overrides)
                .flat_map(|setting| ["--set", setting]),
        )
        .arg("--json")
        .arg(&json_path)
        .output()
        .unwrap();
    if !output.status.success() {
        return Err(String::from_utf8_lossy(&output.stderr).into_owned());
    }
    Ok(serde_json::from_slice(&std::fs::read(json_path).unwrap()).unwrap())
}

fn scatter_gather_peers_answer_correctly_with_a_member_down() {
    for mode in ["unary", "batched"] {
        let summary = run_peer(&[mode, "--hedge-margin-ms", "80"], &[]).unwrap();
        assert_eq!(summary["violations"], 0, "{mode}");
        let mean_responders = summary["mean_responders"].as_f64().unwrap();
        assert!(
            (2.0..3.5).contains(&mean_responders),
            "{mode}: {mean_responders}"
        );
        assert!(summary["bytes_per_query"].as_f64().unwrap() > 0.0, "{mode}");
    }
}

fn too_few_members_give_refusals() {
    let summary = run_peer(&["unary"], &["consortium.min_responders=4"]).unwrap();
    assert!(summary["verdict_fraction"].as_f64().unwrap() < 0.5);
    assert!(summary["final_refusals"].as_u64().unwrap() > 0);
}

fn unsupported_fault_is_refused() {
    let error = run_peer(
        &["unary"],
        &["events=[{kind='pause', at_s=0, duration_s=1, role='aggregator', count=1}]"],
    )
    .unwrap_err();
    assert!(error.contains("events[0] is not supported"), "{error}");
}

fn cryptography_peer_checks_the_requested_number_of_queries() {
    let costs = run_peer(&["cryptography", "--query-count", "20"], &[]).unwrap();
    assert_eq!(costs["queries"], 20);
}

fn main() -> anyhow::Result<()> {
    if std::env::var_os(RUN_CLI_VARIABLE).is_some() {
        return nilhaven_baselines::run_cli();
    }
    let tests: [(&str, fn()); 4] = [
        (
            "scatter_gather_peers_answer_correctly_with_a_member_down",
            scatter_gather_peers_answer_correctly_with_a_member_down,
        ),
        (
            "too_few_members_give_refusals",
            too_few_members_give_refusals,
        ),
        ("unsupported_fault_is_refused", unsupported_fault_is_refused),
        (
            "cryptography_peer_checks_the_requested_number_of_queries",
            cryptography_peer_checks_the_requested_number_of_queries,
        ),
    ];
    let trials = tests.map(|(name, run_test)| {
        Trial::test(name, move || {
            run_test();
            Ok(())
        })
    });
    libtest_mimic::run(&Arguments::from_args(), trials.into()).exit()
}
