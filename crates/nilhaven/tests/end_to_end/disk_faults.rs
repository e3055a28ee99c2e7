//! Corrupt files, and disks that refuse writes.

use std::fs::File;
use std::os::unix::fs::FileExt as _;
use std::path::Path;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use serde_json::{Value, json};

use crate::harness::{TestCluster, build_query, build_report, list_files, wait_until};

/// Inverts every 61st of the first 64 KiB of each file under `directory`, from byte 40 on.
fn corrupt_files(directory: &Path) {
    let mut corrupted_count = 0;
    for path in list_files(directory) {
        let file = File::options().read(true).write(true).open(path).unwrap();
        let mut bytes = vec![0; file.metadata().unwrap().len().min(1 << 16) as usize];
        file.read_exact_at(&mut bytes, 0).unwrap();
        for byte in bytes.iter_mut().skip(40).step_by(61) {
            *byte = !*byte;
            corrupted_count += 1;
        }
        file.write_all_at(&bytes, 0).unwrap();
    }
    assert!(corrupted_count > 0, "no data in {}", directory.display());
}

/// Makes every file write of node `name` fail with EFBIG, or lifts that limit.
fn set_writes_failing(cluster: &TestCluster, name: &str, is_failing: bool) {
    let pid = Pid::from_raw(cluster.processes.get_pid(name).unwrap() as i32);
    let original = getrlimit(Resource::Fsize);
    let current = if is_failing {
        Some(0)
    } else {
        original.current
    };
    prlimit(
        pid,
        Resource::Fsize,
        Rlimit {
            current,
            ..original
        },
    )
    .unwrap();
}

fn build_retry(verdict: &Value) -> Value {
    let mut query = build_query(&["mule"]);
    query["query_id"] = verdict["query_id"].clone();
    query
}

#[test]
fn corrupt_decision_segment_changes_no_answer() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    // Only a0 and a1 store these decisions.
    cluster.processes.kill_node("a2").unwrap();
    let verdicts: Vec<Value> = (0..10)
        .map(|_| cluster.wait_for_responders("m00-0", &["mule"], 6))
        .collect();
    cluster.save_report("m02-0", "case-1", &["mule"]);

    cluster.processes.kill_node("a0").unwrap();
    corrupt_files(
        &cluster
            .file
            .find_node("a0")
            .unwrap()
            .data_dir
            .join("decisions"),
    );
    cluster.restart_nodes(&["a0", "a2"]);
    cluster.processes.kill_node("a1").unwrap();

    cluster.wait_for_flags("m00-0", "mule", 6, 1);
    for verdict in &verdicts {
        assert_eq!(
            &cluster
                .query_until_final("m00-0", &build_retry(verdict))
                .json,
            verdict
        );
    }
}

#[test]
fn node_with_corrupt_store_files_answers_only_with_every_report() {
    let cluster = TestCluster::start();
    let devices = ["d-0", "d-1", "d-2", "d-3", "d-4", "d-5", "d-6", "d-7"];
    for device in devices {
        cluster.save_report("m02-0", device, &[device]);
    }
    cluster.processes.stop_node("m02-0").unwrap();
    corrupt_files(&cluster.file.find_node("m02-0").unwrap().data_dir);
    // The other nodes are too slow to count, so m02-0 gives every answer of its member.
    for node in ["m02-1", "m02-2"] {
        let injection = json!({"scoring_delay_ms": 2000}).to_string();
        assert!(
            cluster
                .send(node, "PUT", "/v1/injection", &injection)
                .status
                < 300
        );
    }

    cluster.processes.start_node("m02-0").unwrap();
    let verdict = cluster.wait_for_responders("m04-0", &devices, 6);
    for (index, device) in devices.iter().enumerate() {
        assert_eq!(verdict["identifiers"][index]["score_sum"], 1, "{verdict}");
        let path = format!("/v1/reports/{device}");
        assert_eq!(
            cluster
                .send_until_available("m02-0", "GET", &path, "")
                .status,
            200
        );
    }
}

#[test]
fn report_is_not_acknowledged_while_one_of_three_disks_refuses_writes() {
    let cluster = TestCluster::start();
    cluster.save_report("m02-0", "case-1", &["mule"]);
    cluster.wait_for_flags("m00-0", "mule", 6, 1);

    set_writes_failing(&cluster, "m02-1", true);
    let report = build_report("case-2", &["mule"]).to_string();
    // The second attempt may find the report on two disks, and must not confirm it as a duplicate.
    for node in ["m02-0", "m02-2", "m02-1"] {
        let response = cluster.send(node, "POST", "/v1/reports", &report);
        assert_eq!(response.status, 503, "{node}: {response:?}");
    }
    let verdict = cluster.wait_for_responders("m00-0", &["mule"], 6);
    assert_eq!(verdict["identifiers"][0]["flagged_by"], 1, "{verdict}");

    set_writes_failing(&cluster, "m02-1", false);
    cluster.save_report("m02-1", "case-2", &["mule"]);
    cluster.kill_member("m02");
    for node in ["m02-0", "m02-2"] {
        cluster.processes.erase_data(node).unwrap();
    }
    cluster.restart_member("m02");
    let verdict = cluster.wait_for_responders("m00-0", &["mule"], 6);
    assert_eq!(verdict["identifiers"][0]["score_sum"], 2, "{verdict}");
}

#[test]
fn no_answer_is_final_while_a_majority_of_aggregator_disks_refuses_writes() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    set_writes_failing(&cluster, "a0", true);
    let first = cluster.wait_for_responders("m00-0", &["mule"], 6);
    wait_until("a0 to report the failure", || {
        cluster.query_once("m00-0", &build_query(&["mule"]));
        let status = cluster.send("a0", "GET", "/v1/status", "").text;
        status
            .contains("the decision store failed")
            .then_some(())
            .ok_or(status)
    });

    set_writes_failing(&cluster, "a1", true);
    for _ in 0..10 {
        let response = cluster.query_once("m00-0", &build_query(&["mule"]));
        assert_eq!(response.json["final"], false, "{response:?}");
    }

    for node in ["a0", "a1"] {
        set_writes_failing(&cluster, node, false);
    }
    cluster.save_report("m02-0", "case-1", &["mule"]);
    cluster.wait_for_flags("m00-0", "mule", 6, 1);
    assert_eq!(
        cluster
            .query_until_final("m00-0", &build_retry(&first))
            .json,
        first
    );
}

#[test]
fn attested_majority_recovers_beside_a_running_node_whose_disk_refuses_writes() {
    let cluster = TestCluster::start();
    cluster.save_report("m02-0", "case-1", &["mule"]);
    let healthy_nodes = ["m02-0", "m02-1"];
    for node in healthy_nodes {
        cluster.processes.kill_node(node).unwrap();
    }
    // Without a leader this node writes nothing, so it notices only in the recovery.
    set_writes_failing(&cluster, "m02-2", true);
    for node in healthy_nodes {
        cluster.processes.start_node(node).unwrap();
    }
    for node in healthy_nodes {
        wait_until("the store", || {
            match cluster.try_send(node, "GET", "/v1/reports/case-1", "") {
                Ok(response) if response.status == 200 => Ok(()),
                result => Err(result),
            }
        });
    }
}
