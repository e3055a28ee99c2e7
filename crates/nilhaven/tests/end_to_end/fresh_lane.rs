//! Reports that are filed while a neighbouring member is in an outage.

use std::thread::sleep;
use std::time::{Duration, Instant};

use nilhaven_protocol::time::{OUTAGE_THRESHOLD, REPORT_VISIBILITY};
use serde_json::Value;

use crate::harness::{TestCluster, wait_until};

const VISIBILITY: Duration = Duration::from_micros(REPORT_VISIBILITY);

/// Waits until no outage that begins later can put the saved reports into a fresh lane.
pub fn wait_until_reports_are_old(cluster: &TestCluster) {
    // The window opens 5 s before an outage, and store time adds up to 2 s of rounding.
    sleep(VISIBILITY + Duration::from_secs(3));
    // A member that missed a batch counts as absent until it is in one.
    cluster.wait_for_responders("m00-0", &["unreported"], cluster.file.members.len() as u16);
    sleep(Duration::from_secs(1));
}

fn list_flags(verdict: &Value) -> Vec<u64> {
    let identifiers = verdict["identifiers"].as_array().unwrap().iter();
    identifiers
        .map(|result| result["flagged_by"].as_u64().unwrap())
        .collect()
}

#[test]
fn report_filed_during_an_outage_shows_within_5_s_while_older_ones_vanish_with_the_cohort() {
    let cluster = TestCluster::start_with(|spec| spec.min_responders = 3);
    for member in ["m01", "m02", "m03"] {
        cluster.save_report(
            &format!("{member}-0"),
            "case-1",
            &[&format!("old-{member}")],
        );
    }
    wait_until_reports_are_old(&cluster);

    cluster.kill_member("m03");
    cluster.save_report("m02-0", "case-2", &["new-m02"]);
    cluster.save_report("m01-0", "case-2", &["new-m01"]);
    sleep(VISIBILITY);
    // A left-out member that misses a batch adds nothing, and the count does not show that. So a
    // query is repeated, but only for less time than any timer of the fresh lane.
    let devices = ["old-m01", "old-m02", "old-m03", "new-m01", "new-m02"];
    for (node, responder_count, expected) in [
        ("m04-0", 4, [1, 0, 0, 1, 1]),
        // In the queries of m00, its mate m01 counts only together with m02 and m03.
        ("m00-0", 3, [0, 0, 0, 1, 1]),
    ] {
        let query_flags =
            |_| list_flags(&cluster.wait_for_responders(node, &devices, responder_count));
        let results: Vec<_> = (0..3).map(query_flags).collect();
        assert!(
            results.iter().all(|flags| flags[..3] == expected[..3]),
            "{node}: {results:?}"
        );
        assert!(
            results.iter().any(|flags| *flags == expected),
            "{node}: {results:?}"
        );
    }

    cluster.restart_member("m03");
    assert_eq!(
        list_flags(&cluster.wait_for_responders("m04-0", &devices, 6)),
        [1; 5]
    );
}

#[test]
fn outage_in_another_cohort_does_not_split_a_cohort_that_misses_one_batch() {
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member, spec.min_responders) = (10, 1, 4);
    });
    // This outage opens the fresh lane of m00, for the queries of m01.
    cluster.kill_member("m03");
    cluster.save_report("m00-0", "case-1", &["mule"]);
    sleep(VISIBILITY);
    cluster.wait_for_flags("m01-0", "mule", 7, 1);

    let verdict = wait_until("a verdict while m01 is absent but not in an outage", || {
        let start = Instant::now();
        cluster.wait_for_flags("m06-0", "mule", 8, 1);
        cluster.processes.pause_node("m01-0").unwrap();
        let verdict = cluster.wait_for_responders("m06-0", &["mule"], 6);
        cluster.processes.resume_node("m01-0").unwrap();
        let elapsed = start.elapsed();
        (elapsed < Duration::from_micros(OUTAGE_THRESHOLD))
            .then_some(verdict)
            .ok_or(elapsed)
    });
    // With the level of m00 in this sum, the difference of the two sums would be the level of m01.
    assert_eq!(list_flags(&verdict), [0]);
}
