//! Reports with their own level, and changes of saved reports by revision.

use serde_json::{Value, json};

use crate::harness::{Response, TestCluster, build_command, build_report, wait_until};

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
