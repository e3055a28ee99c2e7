//! A member's audit log, through the command line and while nodes fail.

use std::process::Command;

use serde_json::Value;

use crate::harness::{TestCluster, TestDirectory, build_command, run_failing, wait_until};

const CARD: &str = "4539148803436467";

pub fn start_cluster() -> TestCluster {
    TestCluster::start_with(|spec| (spec.members, spec.min_responders) = (4, 2))
}

/// Returns the command `line` for member `m00`, with `token` or else the token `config`.
pub fn build_member_command(cluster: &TestCluster, token: Option<&str>, line: &str) -> Command {
    let member = &cluster.file.members[0];
    let mut command = build_command(&Vec::from_iter(line.split(' ')));
    command.args(["--token", token.unwrap_or(&member.api_token)]);
    for node in &member.nodes {
        command.args(["--url", &node.url]);
    }
    command
}

#[track_caller]
pub fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// Returns the caller, action, detail and reason of the entries in `output`, without repeated attempts.
fn summarize_entries(output: &str) -> Vec<String> {
    let mut lines = Vec::from_iter(output.lines().map(|line| {
        let entry: Value = serde_json::from_str(line).unwrap();
        let fields = ["caller", "action", "detail", "reason"].map(|name| entry[name].as_str());
        Vec::from_iter(fields.into_iter().flatten()).join(" ")
    }));
    lines.dedup();
    lines
}

#[test]
fn log_says_who_did_what_and_why_and_holds_no_identifier() {
    let cluster = start_cluster();
    let directory = TestDirectory::create();
    let build = |token, line: &str| build_member_command(&cluster, token, line);
    let run = |token, line: &str| run_command(&mut build(token, line));
    let analyst = run(None, "token create analyst --scope=report");
    let auditor = run(None, "token create auditor --scope=audit");
    let (analyst, auditor) = (Some(&*analyst), Some(&*auditor));

    let source = directory.join("cases.csv");
    let rows = (1..=2500).map(|number| format!("case-{number},d-{number},other,2025-01-05\n"));
    let header = "report_id,device,category,confirmed_at\n".to_owned();
    std::fs::write(&source, header + &String::from_iter(rows)).unwrap();
    run(analyst, &format!("import {}", source.display()));
    run(
        analyst,
        &format!("report --id={CARD} --category=other card:{CARD}"),
    );
    run(analyst, &format!("report search card:{CARD}"));
    run(analyst, "report get case-7");
    let error =
        run_failing(build(analyst, "report retract case-7").arg(format!("--reason=card {CARD}")));
    assert!(
        error.contains("Nilhaven-Reason") && !error.contains(CARD),
        "{error}"
    );
    run_command(build(analyst, "report retract case-7").arg("--reason=Prüfung: 100% \"falsch\""));
    run(
        None,
        &format!(
            "export {} --reason=review",
            directory.join("export.csv").display()
        ),
    );

    let history = summarize_entries(&run(auditor, "audit list --json --report-id=case-7"));
    let expected = [
        "analyst stage",
        "analyst read case-7",
        "analyst retract case-7 Prüfung: 100% \"falsch\"",
    ];
    assert_eq!(history, expected);
    let history = summarize_entries(&run(
        auditor,
        &format!("audit list --json --report-id={CARD}"),
    ));
    assert_eq!(history, ["analyst save", "analyst search"]);
    let history = summarize_entries(&run(auditor, "audit list --json --caller=config"));
    let expected = [
        "config create_token analyst report",
        "config create_token auditor audit",
        "config export review",
    ];
    assert_eq!(history, expected);
    let log = run(auditor, "audit list --json");
    assert!(!log.contains(CARD) && log.lines().count() < 100, "{log}");
    assert!(run_failing(&mut build(analyst, "audit list")).contains("lacks the scope audit"));

    let archive = directory.join("audit.jsonl");
    let verify_archive = format!("audit verify --file={}", archive.display());
    std::fs::write(&archive, log.replace("\"retract\"", "\"read\"")).unwrap();
    assert!(run_failing(&mut build(None, &verify_archive)).contains("does not match its hash"));
    std::fs::write(&archive, &log).unwrap();
    let output = run(None, &verify_archive);
    let head = output.rsplit(' ').next().unwrap();
    let foreign = format!("1:{}", "ab".repeat(32));
    let error = run_failing(&mut build(
        auditor,
        &format!("audit verify --expect={foreign}"),
    ));
    assert!(error.contains("has another hash"), "{error}");
    let error = run_failing(&mut build(
        None,
        &format!("audit prune --through={foreign}"),
    ));
    assert!(error.contains("has no entry with"), "{error}");
    run_failing(&mut build(
        auditor,
        &format!("audit prune --through={head}"),
    ));
    run(None, &format!("audit prune --through={head}"));
    run(auditor, &format!("audit verify --expect={head}"));
    let expected =
        [foreign.as_str(), head].map(|position| format!("config prune_audit {position}"));
    assert_eq!(
        summarize_entries(&run(auditor, "audit list --json")),
        expected
    );
}

#[test]
fn reads_are_recorded_while_a_node_is_down_and_its_empty_disk_gets_the_same_chain() {
    let cluster = start_cluster();
    cluster.save_report("m00-0", "case-1", &["d-1"]);
    let run = |line: &str| run_command(&mut build_member_command(&cluster, None, line));
    let output = run("audit verify");
    let head = output.rsplit(' ').next().unwrap();
    let status = cluster.send("m00-0", "GET", "/v1/status", "").json;
    let leader = format!("m00-{}", status["store"]["leader"]);
    cluster.processes.kill_node(&leader).unwrap();
    wait_until("a read without the former leader", || {
        let mut command = build_member_command(&cluster, None, "report get case-1 --reason=outage");
        let output = command.output().unwrap();
        output.status.success().then_some(()).ok_or(output)
    });

    std::fs::remove_dir_all(&cluster.file.find_node(&leader).unwrap().data_dir).unwrap();
    cluster.restart_nodes(&[&leader]);
    assert_eq!(
        run(&format!("audit verify --expect={head}"))
            .lines()
            .count(),
        3
    );
    let page = cluster
        .send_until_available(&leader, "GET", "/v1/audit?report_id=case-1", "")
        .json;
    let last = page["entries"].as_array().unwrap().last().unwrap();
    assert_eq!([&last["action"], &last["reason"]], ["read", "outage"]);
}
