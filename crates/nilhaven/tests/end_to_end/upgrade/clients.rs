//! One member's clients, which write and query while nodes restart, and check every answer.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use nilhaven_cluster::MemberInfo;
use serde_json::{Value, json};

use super::cluster::MEMBER_COUNT;
use crate::harness::{Api, Response, VISIBILITY_DELAY, build_query, build_report, wait_until};

/// Every member has reported this device.
pub const COMMON_DEVICE: &str = "reported-by-all";
/// One report in this many is retracted.
const RETRACTION_INTERVAL: usize = 4;

/// An acknowledged report, or an acknowledged retraction of one. Its ID is also its only device.
pub struct Write {
    pub report_id: String,
    pub is_retracted: bool,
    acknowledged_at: Instant,
}

/// One attempt at a query.
pub struct Attempt {
    pub query: Value,
    pub sent_at: Instant,
    pub latency: Duration,
    pub response: Response,
}

/// The clients of one member.
pub struct Clients<'a> {
    api: &'a Api,
    pub member: &'a str,
    /// The level that the previous release gave one report of this member.
    level: u64,
    request_count: AtomicUsize,
    report_count: AtomicUsize,
    /// In order of acknowledgement.
    pub writes: Mutex<Vec<Write>>,
    pub attempts: Mutex<Vec<Attempt>>,
}

/// Returns a report on `device` to which every built-in scorer gives a level above 0.
fn build_scored_report(device: &str) -> String {
    let mut report = build_report(device, &[device]);
    report["confirmed_at"] = json!(jiff::Timestamp::now());
    (report["amount_minor"], report["currency"]) = (json!(500_000), json!("EUR"));
    report.to_string()
}

impl<'a> Clients<'a> {
    /// Saves each member's first reports, and returns once all are visible.
    pub fn start_all(api: &'a Api) -> Vec<Self> {
        let create_clients = |member: &'a MemberInfo| Self {
            api,
            member: &member.id,
            level: 0,
            request_count: AtomicUsize::new(0),
            report_count: AtomicUsize::new(0),
            writes: Mutex::default(),
            attempts: Mutex::default(),
        };
        let mut all_clients = Vec::from_iter(api.file.members.iter().map(create_clients));
        std::thread::scope(|scope| {
            for clients in &all_clients {
                scope.spawn(|| clients.save_report(COMMON_DEVICE));
                for _ in 0..RETRACTION_INTERVAL {
                    scope.spawn(|| clients.write_report());
                }
            }
        });
        std::thread::sleep(VISIBILITY_DELAY);
        for clients in &mut all_clients {
            let device = format!("{}-case-0", clients.member);
            let body = api.wait_for_responders("m00-0", &[&device], MEMBER_COUNT);
            clients.level = body["identifiers"][0]["score_sum"].as_u64().unwrap();
            assert!(clients.level > 0, "{body}");
            api.wait_for_coverage(&format!("{}-0", clients.member));
        }
        all_clients
    }

    fn select_node(&self) -> String {
        let index = self.request_count.fetch_add(1, Ordering::Relaxed);
        format!("{}-{}", self.member, index % 3)
    }

    /// Sends a request to one node after another, until one gives a status other than 503.
    fn send_with_failover(&self, method: &str, path: &str, body: &str) -> Response {
        wait_until(
            &format!("{method} {path} at {}", self.member),
            || match self.api.try_send(&self.select_node(), method, path, body) {
                Ok(response) if response.status != 503 => Ok(response),
                result => Err(result),
            },
        )
    }

    fn save_report(&self, device: &str) {
        let response = self.send_with_failover("POST", "/v1/reports", &build_scored_report(device));
        let outcome = response.json["outcome"].as_str();
        assert!(
            matches!(outcome, Some("created" | "duplicate")),
            "{response:?}"
        );
    }

    pub fn retract_report(&self, report_id: &str) {
        let response = self.send_with_failover("DELETE", &format!("/v1/reports/{report_id}"), "");
        assert_eq!(response.json["outcome"], "retracted", "{response:?}");
    }

    /// Saves a new report, and retracts some at once.
    pub fn write_report(&self) {
        let index = self.report_count.fetch_add(1, Ordering::Relaxed);
        let report_id = format!("{}-case-{index}", self.member);
        let is_retracted = (index + 1).is_multiple_of(RETRACTION_INTERVAL);
        self.save_report(&report_id);
        if is_retracted {
            self.retract_report(&report_id);
        }
        self.writes.lock().unwrap().push(Write {
            report_id,
            is_retracted,
            acknowledged_at: Instant::now(),
        });
    }

    /// Queries [`COMMON_DEVICE`], and the devices of `expected`, and checks the verdict. Returns whether the answer is final.
    pub fn send_query(&self, expected: &ExpectedSums) -> bool {
        let query = build_query(&[vec![COMMON_DEVICE], expected.list_devices()].concat());
        let sent_at = Instant::now();
        let response = self.send_with_failover("POST", "/v1/verdicts", &query.to_string());
        assert_eq!(response.status, 200, "{response:?}");
        let body = &response.json;
        if body["status"] == "verdict" {
            assert_eq!(
                body["identifiers"][0]["flagged_by"], body["members_counted"],
                "{body}"
            );
            assert_eq!(
                body["complete"],
                body["members_counted"] == MEMBER_COUNT,
                "{body}"
            );
            expected.check_sums(body, 1);
        }
        let is_final = body["final"] == true;
        self.attempts.lock().unwrap().push(Attempt {
            query,
            sent_at,
            latency: sent_at.elapsed(),
            response,
        });
        is_final
    }

    /// Returns the newest `count` of the writes that every verdict must now show.
    pub fn get_visible_writes(&self, count: usize) -> ExpectedSums {
        let get_sum = |write: &Write| {
            (
                write.report_id.clone(),
                if write.is_retracted { 0 } else { self.level },
            )
        };
        let writes = self.writes.lock().unwrap();
        let visible = writes
            .iter()
            .filter(|write| write.acknowledged_at.elapsed() >= VISIBILITY_DELAY);
        ExpectedSums(visible.rev().take(count).map(get_sum).collect())
    }
}

/// Devices, each with its score sum in a complete verdict.
pub struct ExpectedSums(pub Vec<(String, u64)>);

impl ExpectedSums {
    pub fn list_devices(&self) -> Vec<&str> {
        self.0.iter().map(|sum| sum.0.as_str()).collect()
    }

    /// Checks the identifiers of the verdict `body` from `first_index` on. Only an incomplete one may lack a report.
    #[track_caller]
    pub fn check_sums(&self, body: &Value, first_index: usize) {
        for (index, (device, level)) in (first_index..).zip(&self.0) {
            let result = &body["identifiers"][index];
            let has_level =
                |level: u64| result["score_sum"] == level && result["flagged_by"] == level.min(1);
            assert!(
                has_level(*level) || (body["complete"] == false && has_level(0)),
                "expected level {level} for {device}: {body}"
            );
        }
    }
}
