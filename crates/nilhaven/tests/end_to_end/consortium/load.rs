//! Continuous queries during a change, with every answer checked.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde_json::Value;

use crate::harness::{Api, StopOnDrop, build_query};

/// Every member reports this device once, so each adds 1 to its `score_sum` and `flagged_by`.
pub const DEVICE: &str = "reported-by-all";

/// Files the reports on [`DEVICE`], and waits until a verdict counts all of them.
pub fn report_at_every_member(api: &Api) {
    for member in &api.file.members {
        api.save_report(&member.nodes[0].name, "case-1", &[DEVICE]);
    }
    let member_count = api.file.members.len() as u16;
    api.wait_for_flags("m00-0", DEVICE, member_count, member_count.into());
    // A report may take this long to reach each replica that answers.
    std::thread::sleep(Duration::from_secs(5));
}

/// Runs `change` while `m00-0` and `m03-0` are queried, checks every sum, and then retries every
/// query at another node of its member. Returns the final bodies.
pub fn run_under_load(api: &Api, change: impl FnOnce()) -> Vec<Value> {
    let is_stopped = AtomicBool::new(false);
    let send_queries = |member: &'static str| {
        let mut answers = Vec::new();
        while !is_stopped.load(Ordering::Relaxed) {
            let query = build_query(&[DEVICE, "reported-by-none"]);
            answers.push((
                member,
                api.query_once(&format!("{member}-0"), &query),
                query,
            ));
            std::thread::sleep(Duration::from_millis(40));
        }
        answers
    };
    let answers = std::thread::scope(|scope| {
        let guard = StopOnDrop(&is_stopped);
        let clients = ["m00", "m03"].map(|member| scope.spawn(move || send_queries(member)));
        change();
        drop(guard);
        clients.map(|client| client.join().unwrap())
    });

    let mut bodies = Vec::new();
    for (member, first, query) in answers.into_iter().flatten() {
        assert_eq!(first.status, 200, "{first:?}");
        let retry = api.query_until_final(&format!("{member}-1"), &query);
        if first.json["final"] == true {
            assert_eq!(retry.text, first.text);
        }
        check_sums(&retry.json);
        bodies.push(retry.json);
    }
    bodies
}

fn check_sums(body: &Value) {
    if body["status"] == "not_enough_members" {
        return;
    }
    let get_count = |value: &Value| value.as_u64().unwrap_or_else(|| panic!("{body}"));
    let (reported, unreported) = (&body["identifiers"][0], &body["identifiers"][1]);
    let responder_count = get_count(&body["responders"]);
    assert!(
        responder_count >= get_count(&body["min_responders"]),
        "{body}"
    );
    assert!(
        (responder_count..=6).contains(&get_count(&body["members_counted"])),
        "{body}"
    );
    assert_eq!(reported["flagged_by"], body["members_counted"], "{body}");
    assert_eq!(reported["score_sum"], reported["flagged_by"], "{body}");
    assert_eq!(unreported["score_sum"], 0, "{body}");
}
