//! A member stays covered through an import.

use serde_json::{Value, json};

use crate::harness::{TestCluster, VISIBILITY_DELAY, build_command, build_report};

const OWNER: &str = "m02";
const OWNER_NODE: &str = "m02-0";
const COMMIT_PATH: &str = "/v1/staged-batches/commit";

fn assert_crash_keeps_flag(cluster: &TestCluster, device: &str) {
    cluster.kill_member(OWNER);
    // An earlier minimum's lease must have ended.
    std::thread::sleep(VISIBILITY_DELAY);
    let verdict = cluster.wait_for_flags("m00-0", device, 5, 1).json;
    assert_eq!(verdict["complete"], true);
}

#[test]
fn member_that_crashes_during_or_right_after_an_import_stays_covered() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    cluster.wait_for_holder_count(OWNER_NODE, 5);
    cluster.save_report(OWNER_NODE, "case-1", &["mule"]);
    let devices = Vec::from_iter((0..4000).map(|index| format!("abcdef01{index:016x}")));
    let reports = Vec::from_iter(devices.iter().map(|device| build_report(device, &[device])));
    for reports in reports[..2000].chunks(1000) {
        let body = json!({"reports": reports}).to_string();
        let response =
            cluster.send_until_available(OWNER_NODE, "POST", "/v1/staged-batches", &body);
        assert_eq!(response.status, 202, "{response:?}");
    }
    for (positions, expected_status) in
        [(json!([]), 422), (json!([{"log": "1-1", "index": 1}]), 409)]
    {
        let body = json!({"positions": positions}).to_string();
        let response = cluster.send_until_available(OWNER_NODE, "POST", COMMIT_PATH, &body);
        assert_eq!(response.status, expected_status, "{response:?}");
    }
    assert_crash_keeps_flag(&cluster, "mule");

    cluster.restart_member(OWNER);
    let node = cluster.file.find_node(OWNER_NODE).unwrap();
    let path = node.data_dir.with_extension("jsonl");
    let lines = reports.iter().map(|report| format!("{report}\n"));
    std::fs::write(&path, String::from_iter(lines)).unwrap();
    let output = build_command(&[
        "import",
        path.to_str().unwrap(),
        "--json",
        "--url",
        &node.url,
    ])
    .env(
        "NILHAVEN_TOKEN",
        cluster.file.get_api_token(OWNER_NODE).unwrap(),
    )
    .output()
    .unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_crash_keeps_flag(&cluster, &devices[3999]);
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        (&summary["rows"], &summary["conflicts"]),
        (&json!(4000), &json!(0))
    );
    cluster.wait_for_flags("m00-0", &devices[1999], 5, 1);
}
