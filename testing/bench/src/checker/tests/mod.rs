//! Hand-built histories. Each test starts from a correct one, and breaks one promise.
//!
//! Eight members form the cohorts (0, 1), (2, 3), (4, 5) and (6, 7), with k = 4. A member's level is its number of
//! reports on the identifier.

mod queries;
mod reports;

use std::path::Path;

use nilhaven_api::{Cover, RefusalCause, Verdict};

use super::ViolationKind::*;
use super::*;
use crate::Value;
use crate::record::{
    MAX_PROBES_PER_REPORT, MemberCounts, Outcome, PROBE_STREAM, QueryRecord, ReadBack,
    ReportRecord, Sums,
};
use crate::workload::{
    Arrival, IdentifierKey, Namespace, PlannedReport, ReportProfile, load_workload,
};

const REFUSAL: Outcome = Outcome::Refusal {
    is_final: true,
    cause: RefusalCause::TooFewResponders,
};

struct Scenario {
    traffic: Traffic,
    rules: Rules,
    load: LoadRecord,
    proposals: Vec<Proposal>,
}

fn convert_to_us(time_s: f64) -> u64 {
    crate::workload::convert_to_us(time_s)
}

fn create_batch(digest: u64, absent: &[u16]) -> Value {
    Value::Batch {
        digest,
        answered: (0..8).filter(|member| !absent.contains(member)).collect(),
        covered: Box::default(),
    }
}

/// Returns a verdict without covered members.
fn create_verdict(responders: u16, score_sum: u32, flagged_by: u32) -> Outcome {
    create_verdict_with_counts(create_counts(responders, responders), score_sum, flagged_by)
}

fn create_counts(responders: u16, members_counted: u16) -> MemberCounts {
    MemberCounts::new(responders, 4, members_counted, 8)
}

fn create_verdict_with_counts(counts: MemberCounts, score_sum: u32, flagged_by: u32) -> Outcome {
    let verdict = Policy::default().classify(score_sum, flagged_by);
    let sums = Some(Sums {
        verdict,
        score_sum,
        flagged_by,
    })
    .filter(|sums| *sums != Sums::CLEAR);
    Outcome::Verdict {
        verdict,
        counts,
        identifier_count: 1,
        sums: sums.into_iter().collect(),
    }
}

impl Scenario {
    /// Each ordinary query names one identifier: a flagged one with probability `flagged_fraction`.
    fn new(flagged_fraction: f64) -> Self {
        let overrides = [
            "consortium.members=8",
            "consortium.min_responders=4",
            "events=[]",
            "reports.rate=0",
            "warmup_s=0",
            "history.overlap=0",
            "queries.identifier_count_weights=[1]",
            &format!("queries.flagged_fraction={flagged_fraction}"),
        ];
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/peak.toml");
        let rules = Rules {
            cohorts: vec![vec![0, 1], vec![2, 3], vec![4, 5], vec![6, 7]],
            min_responders: 4,
            aggregator_count: 5,
            policy: Policy::default(),
            scorers: vec![
                ScorerConfig::ReportCount {
                    thresholds: [2.0, 3.0, 4.0]
                };
                8
            ],
            reference_unix_day: 20_000,
            key_holders: (0..8).map(|owner| vec![(owner + 1) % 8]).collect(),
            has_fresh_lane: false,
            imported_reports: Vec::new(),
        };
        let traffic = Traffic::new(
            load_workload(&path, &overrides.map(String::from)).unwrap(),
            0,
        );
        Self {
            traffic,
            rules,
            load: LoadRecord::default(),
            proposals: Vec::new(),
        }
    }

    fn add_response(&mut self, arrival: Arrival, latency_us: u32, outcome: Outcome) {
        let is_first = latency_us == 100_000;
        self.load.queries.push(QueryRecord {
            arrival,
            is_first,
            first_node: 0,
            latency_us,
            lag_us: 0,
            body_checksum: 0,
            outcome,
        });
    }

    fn add_proposal(&mut self, arrival: Arrival, round: u64, acceptors: u16, value: Value) {
        self.proposals.push(Proposal {
            committee: 0,
            ballot: [1, round, 1],
            value,
            acceptors,
            queries: [arrival.into()].into(),
            is_copy: false,
        });
    }

    fn add_copy(&mut self, arrival: Arrival, round: u64, acceptors: u16, value: Value) {
        self.add_proposal(arrival, round, acceptors, value);
        self.proposals.last_mut().unwrap().is_copy = true;
    }

    fn add_decided_query(&mut self, arrival: Arrival, absent: &[u16], outcome: Outcome) -> Arrival {
        self.add_response(arrival, 100_000, outcome);
        self.add_proposal(arrival, 1, 0b00111, create_batch(1, absent));
        arrival
    }

    fn add_query(&mut self, time_s: f64, member: u16, absent: &[u16], outcome: Outcome) -> Arrival {
        let sequence = self.proposals.len() as u32;
        self.add_decided_query(
            Arrival {
                time_us: convert_to_us(time_s),
                sequence,
                stream: 0,
                member,
            },
            absent,
            outcome,
        )
    }

    /// Adds a query from member 0 for the identifier that every report names.
    fn add_probe(&mut self, time_s: f64, absent: &[u16], outcome: Outcome) {
        let probe_count = self
            .load
            .queries
            .iter()
            .filter(|record| record.arrival.stream == PROBE_STREAM)
            .count() as u32;
        assert!(probe_count < MAX_PROBES_PER_REPORT);
        let arrival = Arrival {
            time_us: convert_to_us(time_s),
            sequence: probe_count,
            stream: PROBE_STREAM,
            member: 0,
        };
        self.add_decided_query(arrival, absent, outcome);
    }

    /// Adds a report that is acknowledged 0.1 s after `time_s`.
    fn add_report(&mut self, time_s: f64, member: u16) -> &mut ReportRecord {
        self.traffic.reports.push(PlannedReport {
            time_us: convert_to_us(time_s),
            member,
            node: 0,
            identifier: IdentifierKey::new(Namespace::Reported, 0),
            profile: ReportProfile::new(0),
            retry: None,
            retract_after_us: None,
            is_probed: true,
        });
        self.load.reports.push_mut(ReportRecord {
            index: self.traffic.reports.len() as u32 - 1,
            acknowledged_us: Some(convert_to_us(time_s + 0.1)),
            created_count: 1,
            read_back: Some(ReadBack::Live),
            ..Default::default()
        })
    }

    /// Makes the last decision cover `owners`, each with the next member as its key holder.
    fn cover_members(&mut self, owners: &[u16]) -> &mut [Cover] {
        let Value::Batch { covered, .. } = &mut self.proposals.last_mut().unwrap().value else {
            panic!("the last decision is a refusal");
        };
        let create_cover = |&owner: &u16| Cover {
            owner,
            key_holder: (owner + 1) % 8,
        };
        *covered = owners.iter().map(create_cover).collect();
        covered
    }

    fn check_history(mut self) -> Findings {
        let query_ids = QueryIds {
            start_unix_ms: 20_000 * 86_400_000 + 3_600_000,
            nonce: 1,
        };
        check_history(
            &self.traffic,
            &self.rules,
            query_ids,
            &mut self.load,
            &self.proposals,
        )
        .unwrap()
    }
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], build: impl FnOnce(&mut Scenario)) -> Findings {
    let mut scenario = Scenario::new(0.0);
    build(&mut scenario);
    let findings = scenario.check_history();
    assert_eq!(
        findings
            .violation_counts
            .keys()
            .copied()
            .collect::<Vec<_>>(),
        expected,
        "{:#?}",
        findings.examples
    );
    findings
}
