//! Service after every machine has been off, while all wall clocks are right.

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use crate::harness::{TestCluster, build_report, wait_until};
use crate::member_clocks::{edit_clock_file, start_with_clock_error};

const HOUR: SignedDuration = SignedDuration::from_hours(1);
const AGGREGATORS: [&str; 3] = ["a0", "a1", "a2"];
const MEMBERS: [&str; 6] = ["m00-0", "m01-0", "m02-0", "m03-0", "m04-0", "m05-0"];
const QUERIER: &str = MEMBERS[0];
const FLAGGER: &str = MEMBERS[2];
/// Flags the disputed identifier. Without an expiring report, it stays ready in any doubt.
const REVIEWER: &str = MEMBERS[5];
/// Enough to make the others follow.
const MAJORITY: [&str; 4] = [MEMBERS[0], MEMBERS[1], MEMBERS[3], MEMBERS[4]];

/// A cluster whose clocks are all `offset` ahead of the test's.
struct Scenario {
    cluster: TestCluster,
    offset: SignedDuration,
}

impl Scenario {
    /// Founds the consortium an hour before midnight. [`FLAGGER`] has a report on `expiring` until then.
    fn start() -> Self {
        let cluster = TestCluster::start_selected(|spec| spec.nodes_per_member = 1, |_| false);
        let next_day = Timestamp::now().as_second() / 86_400 + 1;
        let midnight = Timestamp::from_second(next_day * 86_400).unwrap();
        let offset = (midnight - HOUR).duration_since(Timestamp::now());
        for name in AGGREGATORS.iter().chain(&MEMBERS) {
            start_with_clock_error(&cluster, name, offset);
        }
        let scenario = Self { cluster, offset };
        let mut report = build_report("expiring", &["expiring"]);
        report["expires_at"] = json!(midnight);
        scenario.send(FLAGGER, "POST", "/v1/reports", report);
        (scenario.cluster).save_report(REVIEWER, "lasting", &["lasting"]);
        for name in MEMBERS {
            scenario.cluster.wait_for_holder_count(name, 5);
        }
        scenario
    }

    /// Reboots every machine but those of `absent_nodes`, which stay off.
    fn cut_power(&mut self, outage: SignedDuration, absent_nodes: &[&str]) {
        let names = || AGGREGATORS.iter().chain(&MEMBERS);
        for name in names() {
            self.cluster.processes.kill_node(name).unwrap();
        }
        for name in MEMBERS {
            edit_clock_file(&self.cluster, name, |clock| {
                clock["boot_id"] = json!("another boot")
            });
        }
        self.offset += outage;
        for name in names().filter(|name| !absent_nodes.contains(name)) {
            start_with_clock_error(&self.cluster, name, self.offset);
        }
    }

    #[track_caller]
    fn send(&self, node: &str, method: &str, path: &str, body: Value) -> Value {
        let body = if body.is_null() {
            String::new()
        } else {
            body.to_string()
        };
        let response = (self.cluster).send_until_available(node, method, path, &body);
        assert!(response.status < 300, "{response:?}");
        response.json
    }

    fn confirm_time(&self, nodes: &[&str]) {
        for node in nodes {
            self.send(node, "POST", "/v1/time-confirmations", json!({}));
        }
    }

    /// Returns the score sum and `may_include_expired` of the first complete verdict with `responder_count`.
    #[track_caller]
    fn query_device(&self, device: &str, responder_count: u16) -> (u64, bool) {
        // The node creates the query ID, by the committee's clock.
        let query = json!({"identifiers": [{"type": "device", "value": device}]});
        let verdict = wait_until("a complete verdict", || {
            let response = self.cluster.query_once(QUERIER, &query);
            match response.json["responders"] == responder_count
                && response.json["complete"] == true
            {
                true => Ok(response.json),
                false => Err(response),
            }
        });
        let sum = verdict["identifiers"][0]["score_sum"].as_u64().unwrap();
        (sum, verdict["may_include_expired"] == true)
    }

    fn wait_for_confirmation_metric(&self, expected: u8) {
        let line = format!("\nnilhaven_time_confirmation_needed {expected}\n");
        wait_until("the metric's value", || {
            let metrics = self.cluster.send(FLAGGER, "GET", "/metrics", "").text;
            metrics.contains(&line).then_some(()).ok_or(&line)
        });
    }

    fn wait_for_incoming_dispute(&self) -> Value {
        wait_until("the dispute at its flagger", || {
            let mut page = self.send(REVIEWER, "GET", "/v1/incoming-disputes", Value::Null);
            (page["disputes"].get_mut(0).map(Value::take)).ok_or(page)
        })
    }
}

fn build_dispute() -> Value {
    let identifier = json!({"type": "device", "value": "lasting"});
    json!({"dispute_id": "complaint", "identifier": identifier, "review_period_s": 3_600})
}

#[track_caller]
fn assert_not_before(time: &Value, earliest: Timestamp) {
    let time: Timestamp = time.as_str().unwrap().parse().unwrap();
    // `opened_at` has whole seconds, and the nodes' clocks are read over their links.
    assert!(time + SignedDuration::from_secs(5) >= earliest, "{time}");
}

#[test]
fn queries_and_saves_resume_with_the_same_levels_live_and_covered() {
    let mut scenario = Scenario::start();
    assert_eq!(scenario.query_device("unreported", 6), (0, false));
    // The flagger's tables are from before the outage, and have the levels of both days.
    scenario.cut_power(HOUR * 2, &[FLAGGER]);
    assert_eq!(scenario.query_device("expiring", 5), (1, true));

    let cluster = &scenario.cluster;
    start_with_clock_error(cluster, FLAGGER, scenario.offset);
    assert_eq!(scenario.query_device("expiring", 6), (1, true));
    assert_eq!(scenario.query_device("unreported", 6), (0, true));
    scenario.wait_for_confirmation_metric(1);
    cluster.wait_for_holder_count(FLAGGER, 5);
    cluster.save_report(FLAGGER, "saved-meanwhile", &["saved-meanwhile"]);

    // Three of its holders now know that midnight has passed, and it does not.
    scenario.confirm_time(&MAJORITY[..3]);
    assert_eq!(scenario.query_device("expiring", 6), (1, true));
    cluster.kill_member("m02");
    wait_until("the new report under the cover", || {
        let result = scenario.query_device("saved-meanwhile", 5);
        (result == (1, true)).then_some(()).ok_or(result)
    });
    assert_eq!(scenario.query_device("expiring", 5), (1, true));

    start_with_clock_error(cluster, FLAGGER, scenario.offset);
    scenario.confirm_time(&MAJORITY[3..]);
    scenario.wait_for_confirmation_metric(0);
    wait_until("a verdict by the confirmed time", || {
        let result = scenario.query_device("expiring", 6);
        assert_ne!(result, (1, false));
        (result == (0, false)).then_some(()).ok_or(result)
    });
}

#[test]
fn time_that_lags_backdates_no_dispute_and_no_audit_entry() {
    let mut scenario = Scenario::start();
    scenario.cut_power(HOUR * 2, &[]);
    let now = Timestamp::now() + scenario.offset;
    let dispute = scenario.send(QUERIER, "POST", "/v1/disputes", build_dispute());
    assert_not_before(&dispute["opened_at"], now);
    let incoming = scenario.wait_for_incoming_dispute();
    assert_not_before(&incoming["review_ends_at"], now + HOUR);
    let log = scenario.send(REVIEWER, "GET", "/v1/audit", Value::Null);
    assert_not_before(
        &log["entries"].as_array().unwrap().last().unwrap()["time"],
        now,
    );
}

#[test]
fn dispute_waits_for_a_flagger_that_is_in_doubt_by_over_a_day() {
    let mut scenario = Scenario::start();
    scenario.cut_power(HOUR * 48, &[]);
    scenario.cluster.wait_for_nodes(&[REVIEWER]);
    wait_until("a refusal that asks for a confirmation", || {
        let body = build_dispute().to_string();
        let response = scenario
            .cluster
            .send(QUERIER, "POST", "/v1/disputes", &body);
        assert_eq!(response.status, 503, "{response:?}");
        (response.text.contains("confirm-time").then_some(())).ok_or(response)
    });
    scenario.confirm_time(&[QUERIER]);
    scenario.send(QUERIER, "POST", "/v1/disputes", build_dispute());
    // A poll leaves no trace, so this waits for several of their intervals.
    std::thread::sleep(std::time::Duration::from_secs(5));
    let now = Timestamp::now() + scenario.offset;
    scenario.confirm_time(&[REVIEWER]);
    let incoming = scenario.wait_for_incoming_dispute();
    assert_not_before(&incoming["review_ends_at"], now + HOUR);
}
