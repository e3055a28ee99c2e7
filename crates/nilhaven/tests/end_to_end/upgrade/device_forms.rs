//! Devices that the previous release saved under one of their canonical forms.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use super::cluster::{MEMBER_COUNT, MixedCluster, PREVIOUS_RELEASE, Release};
use crate::harness::{Api, build_query, build_report, wait_until};

const UDIDS: [&str; 3] = [
    "00008030-001a2b3c4d5e802e",
    "00008030-001A2B3C4D5E802E",
    "00008030001a2b3c4d5e802e",
];
const GROUPED_IMEI: &str = "352,099,001,761,481";
const IMEI: &str = "352099001761481";
const REPORTS: [(&str, &str); 3] = [
    ("udid", UDIDS[0]),
    ("imei", GROUPED_IMEI),
    ("mixed-group", "1A2B-3C4D"),
];

/// Asserts that `node` repeats, shows and finds each report as its client sent it.
fn check_reports(api: &Api, node: &str) {
    for (report_id, device) in REPORTS {
        let report = build_report(report_id, &[device]);
        let retry = api.send_until_available(node, "POST", "/v1/reports", &report.to_string());
        assert_eq!(retry.json["outcome"], "duplicate", "{node}: {retry:?}");
        let search = json!({"identifier": report["identifiers"][0]}).to_string();
        let found = api.send_until_available(node, "POST", "/v1/report-searches", &search);
        let saved = &found.json["reports"][0];
        assert_eq!(saved["identifiers"], report["identifiers"], "{node}");
        assert_eq!(saved["tokens"].as_array().unwrap().len(), 1, "{node}");
    }
}

#[test]
fn a_saved_device_matches_its_other_forms_once_its_member_is_upgraded() {
    let mut cluster = MixedCluster::start(PREVIOUS_RELEASE);
    let api = &Api::new(cluster.file.clone());
    for (report_id, device) in &REPORTS[..2] {
        api.save_report("m00-0", report_id, &[device]);
    }
    let (query, answer) = wait_until("a final answer", || {
        let query = build_query(&[GROUPED_IMEI, UDIDS[0]]);
        let answer = api.query_once("m00-0", &query);
        match answer.json["final"] == true {
            true => Ok((query, answer)),
            false => Err(answer),
        }
    });
    let mut upgrade_node = |name| {
        cluster.stop_node(name, Signal::TERM);
        cluster.start_node(name, Release::Current);
        cluster.wait_until_ready(api);
    };
    upgrade_node("m00-0");
    assert_eq!(api.query_until_final("m00-0", &query).text, answer.text);
    api.save_report("m00-0", REPORTS[2].0, &[REPORTS[2].1]);
    check_reports(api, "m00-0");
    check_reports(api, "m00-1");
    upgrade_node("m00-1");
    upgrade_node("m00-2");

    // The querier still runs the previous release.
    for device in UDIDS.into_iter().chain([GROUPED_IMEI, IMEI, "1a2b-3c4d"]) {
        api.wait_for_flags("m01-0", device, MEMBER_COUNT, 1);
    }
    check_reports(api, "m00-2");
    let retraction = api.send_until_available("m00-1", "DELETE", "/v1/reports/udid", "");
    assert_eq!(retraction.status, 200);
    for device in UDIDS {
        api.wait_for_flags("m01-0", device, MEMBER_COUNT, 0);
    }
    api.save_report("m00-1", "new", &[UDIDS[2]]);
    api.wait_for_flags("m01-0", UDIDS[1], MEMBER_COUNT, 1);
}

/// Restarts `names` together, and waits until every node is ready.
fn restart_nodes(cluster: &mut MixedCluster, api: &Api, names: &[&str], release: Release) {
    for name in names {
        cluster.stop_node(name, Signal::TERM);
    }
    for name in names {
        cluster.start_node(name, release);
    }
    cluster.wait_until_ready(api);
}

#[test]
fn a_device_that_is_saved_during_a_rollback_gets_its_other_forms() {
    let mut cluster = MixedCluster::start(PREVIOUS_RELEASE);
    let api = &Api::new(cluster.file.clone());
    let names = ["m00-0", "m00-1", "m00-2"];
    let markers = names.map(|name| {
        (api.file.find_node(name).unwrap().data_dir).join("incoming-release-1/equivalents")
    });
    let wait_for_markers = || {
        for marker in &markers {
            wait_until("the end of the node's scan", || fs::metadata(marker));
        }
    };
    restart_nodes(&mut cluster, api, &names, Release::Current);
    wait_for_markers();
    restart_nodes(&mut cluster, api, &names, Release::Previous);
    api.save_report("m00-0", "udid", &[UDIDS[0]]);
    for marker in &markers {
        assert!(!marker.exists(), "the rollback has kept {marker:?}");
        // A node that is down throughout a rollback keeps its marker.
        fs::create_dir(marker.parent().unwrap()).unwrap();
        fs::write(marker, "").unwrap();
    }
    restart_nodes(&mut cluster, api, &names, Release::Current);

    // The restart makes the only node without a marker a follower.
    wait_for_markers();
    fs::remove_file(&markers[0]).unwrap();
    restart_nodes(&mut cluster, api, &names[..1], Release::Current);
    api.wait_for_flags("m01-0", UDIDS[1], MEMBER_COUNT, 1);
    wait_for_markers();
}

#[test]
#[should_panic(expected = "an identical retry conflicts")]
fn known_issue_a_report_with_a_udid_can_be_repeated_after_a_rollback() {
    let mut cluster = MixedCluster::start(PREVIOUS_RELEASE);
    let api = &Api::new(cluster.file.clone());
    let names = ["m00-0", "m00-1", "m00-2"];
    restart_nodes(&mut cluster, api, &names, Release::Current);
    api.save_report("m00-0", "udid", &[UDIDS[0]]);
    api.wait_for_flags("m01-0", UDIDS[1], MEMBER_COUNT, 1);
    restart_nodes(&mut cluster, api, &names, Release::Previous);
    let report = build_report("udid", &[UDIDS[0]]).to_string();
    let retry = api.send_until_available("m00-0", "POST", "/v1/reports", &report);
    // A panic would keep its directory.
    drop(cluster);
    assert_ne!(retry.status, 409, "an identical retry conflicts");
}
