//! Reports with their own level, and changes of saved reports by revision.

use serde_json::{Value, json};

use crate::harness::{Response, TestCluster, build_command, build_query, build_report, wait_until};

fn send_json(cluster: &TestCluster, method: &str, path: &str, body: &Value) -> Response {
    cluster.send_until_available("m02-0", method, path, &body.to_string())
}

/// Runs `nilhaven report` against m02's nodes, and returns its output.
fn run_report_command(cluster: &TestCluster, arguments: &str) -> String {
    let mut command = build_command(&["report"]);
    command
        .args(arguments.split(' '))
        .args(["--member", "m02", "--dir"]);
    command.arg(&cluster.processes.get_prepared().spec.directory);
    let output = command.output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

fn wait_for_sums(cluster: &TestCluster, responder_count: u16, expected: &[(&str, u64)]) {
    let devices = Vec::from_iter(expected.iter().map(|(device, _)| *device));
    wait_until("a complete verdict with the expected sums", || {
        let verdict = cluster.wait_for_responders("m04-0", &devices, responder_count);
        let has_sum =
            |index: usize| verdict["identifiers"][index]["score_sum"] == expected[index].1;
        let is_expected = verdict["complete"] == true && (0..expected.len()).all(has_sum);
        is_expected.then_some(()).ok_or(verdict)
    });
}

#[test]
fn pushed_levels_replace_own_levels_by_revision_and_are_in_the_cover_once_acknowledged() {
    let cluster = TestCluster::start();
    let output = run_report_command(
        &cluster,
        "--id case-1 --category other --level 3 device:d-1",
    );
    assert_eq!(output, "report case-1 is saved\n");
    cluster.save_report("m02-0", "case-2", &["d-2"]);
    wait_for_sums(&cluster, 6, &[("d-1", 3), ("d-2", 1)]);

    let output = run_report_command(&cluster, "set-level case-2 2");
    assert_eq!(output, "report case-2 is amended\n");
    let push = |body| send_json(&cluster, "PUT", "/v1/report-levels/case-2", &body);
    assert_eq!(
        push(json!({"revision": 2, "level": 2})).json["outcome"],
        "duplicate"
    );
    push(json!({"revision": 2, "level": 3})).assert_problem(409, "report_id_conflict");
    for body in [
        json!({"revision": 3, "level": 0}),
        json!({"revision": 3, "level": 5}),
        json!({"revision": 3}),
    ] {
        assert_eq!(push(body).status, 422);
    }
    let retry = send_json(
        &cluster,
        "POST",
        "/v1/reports",
        &build_report("case-2", &["d-2"]),
    );
    assert_eq!(retry.json["outcome"], "duplicate");
    let record = cluster.send("m02-1", "GET", "/v1/reports/case-2", "").json;
    assert_eq!([&record["revision"], &record["level"]], [2, 2]);

    cluster.wait_for_coverage("m02-0");
    let changes = [
        ("case-1", 2, None),
        ("case-2", 9, Some(4)),
        ("case-2", 8, Some(1)),
        ("case-3", 2, Some(1)),
    ];
    let levels = changes.map(|(report_id, revision, level)| {
        json!({"report_id": report_id, "revision": revision, "level": level})
    });
    let response = send_json(
        &cluster,
        "POST",
        "/v1/report-levels",
        &json!({"levels": levels}),
    );
    cluster.kill_member("m02");
    let outcomes = [0, 1, 2, 3].map(|index| &response.json["results"][index]["outcome"]);
    assert_eq!(outcomes, ["amended", "amended", "conflict", "not_found"]);
    wait_for_sums(&cluster, 5, &[("d-1", 1), ("d-2", 4)]);
}

#[test]
fn amendments_keep_a_remaining_identifier_flagged_while_nodes_crash_and_an_old_revision_changes_nothing()
 {
    let cluster = TestCluster::start();
    let amend = |report_id: &str, revision: u64, device: &str| {
        let mut report = build_report(report_id, &["stays", device]);
        report["revision"] = json!(revision);
        send_json(
            &cluster,
            "PUT",
            &format!("/v1/reports/{report_id}"),
            &report,
        )
    };
    amend("case-1", 2, "d-2").assert_problem(404, "report_not_found");
    cluster.save_report("m02-0", "case-1", &["stays", "d-1"]);
    wait_for_sums(&cluster, 6, &[("stays", 1), ("d-1", 1)]);
    let last_revision = std::thread::scope(|scope| {
        let faults = scope.spawn(|| {
            for node in ["m02-1", "m02-2"] {
                cluster.processes.kill_node(node).unwrap();
                cluster.restart_nodes(&[node]);
            }
        });
        let amendments = scope.spawn(move || {
            let is_last = |&revision: &u64| {
                let response = amend("case-1", revision, &format!("d-{revision}"));
                assert_eq!(response.status, 200, "{response:?}");
                revision > 3 && faults.is_finished()
            };
            (2..).find(is_last).unwrap()
        });
        let mut complete_count = 0;
        wait_until("the last amendment", || {
            let verdict = cluster.query_once("m04-0", &build_query(&["stays"])).json;
            if verdict["complete"] == true {
                assert_eq!(verdict["identifiers"][0]["score_sum"], 1);
                complete_count += 1;
            }
            (amendments.is_finished() && complete_count > 0)
                .then_some(())
                .ok_or(verdict)
        });
        amendments.join().unwrap()
    });
    let last_device = format!("d-{last_revision}");
    assert_eq!(
        amend("case-1", last_revision, &last_device).json["outcome"],
        "duplicate"
    );
    for revision in [1, 2, last_revision] {
        amend("case-1", revision, "d-2").assert_problem(409, "report_id_conflict");
    }
    for (device, expected) in [("d-1", 200), ("d-0", 409)] {
        let report = build_report("case-1", &["stays", device]);
        assert_eq!(
            send_json(&cluster, "POST", "/v1/reports", &report).status,
            expected
        );
    }
    cluster.wait_for_coverage("m02-0");
    assert_eq!(amend("case-1", 1000, "d-1000").status, 200);
    cluster.kill_member("m02");
    wait_for_sums(
        &cluster,
        5,
        &[
            ("stays", 1),
            ("d-1000", 1),
            ("d-1", 0),
            ("d-2", 0),
            (&last_device, 0),
        ],
    );
}

#[test]
fn victims_are_searchable_and_flag_nothing_and_the_command_changes_roles() {
    let cluster = TestCluster::start();
    let run_command = |arguments| run_report_command(&cluster, arguments);
    assert_eq!(
        run_command("--id case-1 --category other --victim device:d-1"),
        "report case-1 is saved\n"
    );
    assert!(run_command("search device:d-1").starts_with("case-1\t"));
    let amended = "report case-1 is amended\n";
    assert_eq!(
        run_command("amend case-1 --add device:d-2 --add device:d-3 --level 3"),
        amended
    );
    wait_for_sums(&cluster, 6, &[("d-1", 0), ("d-2", 3), ("d-3", 3)]);
    assert_eq!(
        run_command("amend case-1 --add device:d-1 --victim device:d-2 --remove device:d-3"),
        amended
    );
    wait_for_sums(&cluster, 6, &[("d-1", 3), ("d-2", 0), ("d-3", 0)]);
    assert_eq!(run_command("search device:d-3"), "no report found\n");
    assert!(run_command("amend case-1 --remove device:d-3").contains("is not in the report"));

    let mut record = cluster.send("m02-1", "GET", "/v1/reports/case-1", "").json;
    let victim = json!({"type": "device", "value": "d-2", "role": "victim"});
    assert_eq!(record["identifiers"][1], victim);
    let mut query = build_query(&[]);
    query["identifiers"] = record["identifiers"].take();
    assert_eq!(cluster.query_once("m04-0", &query).status, 422);
    run_command("retract case-1");
    let mut report = build_report("case-1", &["d-1"]);
    report["revision"] = json!(9);
    send_json(&cluster, "PUT", "/v1/reports/case-1", &report)
        .assert_problem(409, "report_id_conflict");
}
