//! Expiry and decay at midnight UTC, for a member that is covered.

use jiff::{SignedDuration, Timestamp};
use nilhaven_scoring::ScorerConfig;
use serde_json::{Value, json};
use uuid::{NoContext, Uuid};

use crate::harness::{TestCluster, build_query, build_report, wait_until};
use crate::member_clocks::{restart_with_clock_error, start_with_clock_error};

const DAY: SignedDuration = SignedDuration::from_hours(24);
const OWNER: &str = "m02-0";
const DEVICES: [&str; 4] = ["at-midnight", "before-midnight", "tomorrow", "decaying"];

/// A cluster whose clocks are `offset` ahead from its first start.
struct Scenario {
    cluster: TestCluster,
    offset: SignedDuration,
    midnight: Timestamp,
}

impl Scenario {
    /// Starts a cluster `lead_time` before midnight, saves a report on each of [`DEVICES`], and kills their member.
    fn start(lead_time: SignedDuration) -> Self {
        let cluster = TestCluster::start_selected(
            |spec| {
                spec.nodes_per_member = 1;
                spec.scorers[2] = ScorerConfig::RecencyDecay {
                    half_life_days: 1.0,
                    thresholds: [0.2, 0.4, 0.8],
                };
            },
            |_| false,
        );
        let next_day = Timestamp::now().as_second() / DAY.as_secs() + 1;
        let midnight = Timestamp::from_second(next_day * DAY.as_secs()).unwrap();
        let offset = (midnight - lead_time).duration_since(Timestamp::now());
        for name in [
            "a0", "a1", "a2", "m00-0", "m01-0", OWNER, "m03-0", "m04-0", "m05-0",
        ] {
            start_with_clock_error(&cluster, name, offset);
        }
        cluster.wait_for_holder_count(OWNER, 5);
        let fields = [
            ("expires_at", midnight),
            ("expires_at", midnight - SignedDuration::from_millis(1)),
            ("expires_at", midnight + DAY),
            ("confirmed_at", midnight - DAY),
        ];
        for (device, (field, time)) in DEVICES.into_iter().zip(fields) {
            let mut report = build_report(device, &[device]);
            report[field] = json!(time);
            let response =
                cluster.send_until_available(OWNER, "POST", "/v1/reports", &report.to_string());
            assert!(matches!(response.status, 200 | 201), "{response:?}");
        }
        cluster.wait_for_coverage(OWNER);
        cluster.kill_member("m02");
        Self {
            cluster,
            offset,
            midnight,
        }
    }

    fn read_clock(&self) -> Timestamp {
        Timestamp::now() + self.offset
    }

    /// Returns the first covered sums with the last report, which may take 5 s to become visible.
    fn wait_for_last_report(&self) -> Vec<Value> {
        wait_until("the last report", || match self.query_sums(5) {
            sums if sums[3] == 0 => Err(sums),
            sums => Ok(sums),
        })
    }

    /// Returns the sums of [`DEVICES`] in the first complete verdict with `responder_count` live members.
    fn query_sums(&self, responder_count: u16) -> Vec<Value> {
        let verdict = wait_until("a complete verdict", || {
            let mut query = build_query(&DEVICES);
            let time =
                uuid::Timestamp::from_unix(NoContext, self.read_clock().as_second() as u64, 0);
            query["query_id"] = json!(Uuid::new_v7(time));
            let verdict = self.cluster.query_once("m00-0", &query).json;
            match verdict["complete"] == true && verdict["responders"] == responder_count {
                true => Ok(verdict),
                false => Err(verdict),
            }
        });
        assert_eq!(verdict["may_include_expired"] == true, responder_count < 6);
        let results = verdict["identifiers"].as_array().unwrap();
        results
            .iter()
            .map(|result| result["score_sum"].clone())
            .collect()
    }
}

#[test]
fn covered_reports_expire_and_decay_at_midnight_and_the_return_changes_no_sum() {
    // On a busy machine the set-up can outlast its lead time, and then shows nothing.
    let attempts = [15, 45, 135].into_iter().map(|lead_time_s| {
        let scenario = Scenario::start(SignedDuration::from_secs(lead_time_s));
        let sums = scenario.wait_for_last_report();
        (scenario.read_clock() < scenario.midnight).then_some((scenario, sums))
    });
    let (scenario, sums) = attempts
        .flatten()
        .next()
        .expect("a set-up ends before midnight");
    assert_eq!(sums, [1, 1, 1, 4]);
    // The committee's clock is an estimate, which can be a little behind.
    let remaining =
        scenario.midnight.duration_since(scenario.read_clock()) + SignedDuration::from_secs(1);
    std::thread::sleep(remaining.try_into().unwrap_or_default());
    assert_eq!(scenario.query_sums(5), [0, 0, 1, 3]);
    scenario.cluster.restart_member("m02");
    assert_eq!(scenario.query_sums(6), [0, 0, 1, 3]);
}

#[test]
fn aggregators_that_all_jump_ahead_hide_no_covered_report() {
    let mut scenario = Scenario::start(DAY / 2);
    scenario.wait_for_last_report();
    scenario.offset += DAY * 2;
    for name in ["a0", "a1", "a2"] {
        restart_with_clock_error(&scenario.cluster, name, scenario.offset);
        // A relay recovers the minimums from its peers.
        wait_until("readiness", || {
            let response = scenario.cluster.send(name, "GET", "/readyz", "");
            (response.status == 200).then_some(()).ok_or(response)
        });
    }
    assert_eq!(scenario.query_sums(5), [1, 1, 1, 4]);
}
