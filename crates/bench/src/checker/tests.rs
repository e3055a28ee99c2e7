//! Hand-built histories. Each test starts from a correct one, and breaks one promise.
//!
//! Eight members form the cohorts (0, 1), (2, 3), (4, 5) and (6, 7), with k = 4. A member's level is its number of
//! reports on the identifier.

use std::path::Path;

use nilhaven_api::{RefusalCause, Verdict};
use nilhaven_workload::{
    Arrival, IdentifierKey, Namespace, PlannedReport, ReportProfile, load_workload,
};

use super::ViolationKind::*;
use super::*;
use crate::Value;
use crate::record::{MAX_PROBES_PER_REPORT, Outcome, PROBE_STREAM, ReadBack, ReportRecord, Sums};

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
    nilhaven_workload::convert_to_us(time_s)
}

fn create_batch(digest: u64, absent: &[u16]) -> Value {
    Value::Batch {
        digest,
        answered: (0..8).filter(|member| !absent.contains(member)).collect(),
    }
}

fn create_verdict(responders: u16, score_sum: u32, flagged_by: u32) -> Outcome {
    let verdict = Policy::default().classify(score_sum, flagged_by);
    let sums = Some(Sums {
        verdict,
        score_sum,
        flagged_by,
    })
    .filter(|sums| *sums != Sums::CLEAR);
    Outcome::Verdict {
        verdict,
        responders,
        min_responders: 4,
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
        });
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

    /// Adds ten queries a second for a minute. Member 5 is absent from `outage_start_s` on.
    fn add_outage(&mut self, outage_start_s: f64) {
        for time_s in (0..600).map(|index| f64::from(index) / 10.0) {
            let (absent, responders): (&[u16], _) = if time_s < outage_start_s {
                (&[], 8)
            } else {
                (&[5], 6)
            };
            self.add_query(time_s, 0, absent, create_verdict(responders, 0, 0));
        }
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

#[test]
fn responder_count_follows_the_cohort_rule() {
    // The querier, the absent members and the size of the set.
    for (querier, absent, responders) in [
        (0, &[][..], 8),
        (0, &[5], 6),
        (0, &[3], 4),
        (0, &[1], 4),
        (2, &[1], 6),
        (7, &[0], 4),
    ] {
        for (stated, expected) in [
            (responders, &[][..]),
            (responders + 1, &[WrongResponderCount]),
        ] {
            assert_violations(expected, |scenario| {
                _ = scenario.add_query(1.0, querier, absent, create_verdict(stated, 0, 0))
            });
        }
    }
}

#[test]
fn cohort_of_three_is_not_tied_to_the_next() {
    assert_violations(&[], |scenario| {
        scenario.rules.cohorts = vec![vec![0, 1, 2], vec![3, 4], vec![5, 6, 7]];
        scenario.add_query(1.0, 0, &[3], create_verdict(6, 0, 0));
    });
}

#[test]
fn verdict_over_fewer_than_k_members_breaks_p1() {
    for (outcome, expected) in [
        (REFUSAL, &[][..]),
        (create_verdict(2, 0, 0), &[TooFewResponders]),
        (create_verdict(4, 0, 0), &[TooFewResponders]),
    ] {
        assert_violations(expected, |scenario| {
            _ = scenario.add_query(1.0, 0, &[3, 5], outcome)
        });
    }
}

#[test]
fn malformed_answer_breaks_p1() {
    assert_violations(&[MalformedAnswer], |scenario| {
        _ = scenario.add_query(1.0, 0, &[], Outcome::Malformed)
    });
}

#[test]
fn second_chosen_value_breaks_p2_but_a_repeated_or_minority_value_does_not() {
    for (acceptors, value, expected) in [
        (0b11100, create_batch(1, &[]), &[][..]),
        (0b11000, create_batch(2, &[5]), &[]),
        (0b11100, create_batch(1, &[5]), &[TwoValuesChosen]),
        (0b11100, create_batch(2, &[]), &[TwoValuesChosen]),
        (0b11100, Value::Refusal, &[TwoValuesChosen]),
    ] {
        assert_violations(expected, |scenario| {
            let arrival = scenario.add_query(1.0, 0, &[], create_verdict(8, 0, 0));
            scenario.add_proposal(arrival, 2, acceptors, value);
        });
    }
}

#[test]
fn votes_count_toward_a_majority_only_within_one_ballot() {
    for (second_round, expected) in [(2, &[TwoValuesChosen][..]), (3, &[])] {
        assert_violations(expected, |scenario| {
            let arrival = scenario.add_query(1.0, 0, &[], create_verdict(8, 0, 0));
            scenario.add_proposal(arrival, 2, 0b11000, Value::Refusal);
            scenario.add_proposal(arrival, second_round, 0b00100, Value::Refusal);
        });
    }
}

#[test]
fn retry_with_another_final_answer_breaks_p2() {
    let provisional = Outcome::Refusal {
        is_final: false,
        cause: RefusalCause::Overloaded,
    };
    for (outcome, expected) in [
        (create_verdict(8, 0, 0), &[][..]),
        (provisional, &[]),
        (create_verdict(6, 0, 0), &[AnswersDiffer]),
        (REFUSAL, &[AnswersDiffer]),
        (Outcome::HttpError(409), &[AnswersDiffer]),
    ] {
        assert_violations(expected, |scenario| {
            let arrival = scenario.add_query(1.0, 0, &[], create_verdict(8, 0, 0));
            scenario.add_response(arrival, 2_000_000, outcome);
        });
    }
}

#[test]
fn answer_without_a_matching_decision_breaks_p2() {
    assert_violations(&[UndecidedAnswer], |scenario| {
        _ = scenario.add_query(1.0, 0, &[], REFUSAL)
    });
    for change_proposals in [Vec::clear, |proposals: &mut Vec<Proposal>| {
        proposals[0].value = Value::Refusal
    }] {
        assert_violations(&[UndecidedAnswer], |scenario| {
            scenario.add_query(1.0, 0, &[], create_verdict(8, 0, 0));
            change_proposals(&mut scenario.proposals);
        });
    }
}

#[test]
fn flag_on_an_unflagged_identifier_is_a_wrong_verdict() {
    assert_violations(&[WrongVerdict], |scenario| {
        _ = scenario.add_query(1.0, 0, &[], create_verdict(8, 1, 1))
    });
}

#[test]
fn history_counts_exactly_when_its_holder_is_in_the_set() {
    let arrival = Arrival {
        time_us: 1_000_000,
        sequence: 0,
        stream: 0,
        member: 0,
    };
    let (traffic, mut holdings) = (Scenario::new(1.0).traffic, Vec::new());
    traffic.history.list_holdings(
        traffic.plan_query(arrival).get_identifiers()[0].get_index(),
        &mut holdings,
    );
    let (mate, level) = (
        holdings[0].member ^ 1,
        holdings[0].iter_profiles().count().min(4) as u32,
    );
    let remaining = if mate < 4 { 4 } else { 6 };
    for (absent, outcome, expected_count, expected_recalled) in [
        (&[][..], create_verdict(8, level, 1), 0, 1),
        (&[], create_verdict(8, level + 1, 1), 1, 1),
        (&[], create_verdict(8, 0, 0), 1, 0),
        (&[mate], create_verdict(remaining, 0, 0), 0, 0),
        (&[mate], create_verdict(remaining, level, 1), 1, 1),
    ] {
        let mut scenario = Scenario::new(1.0);
        scenario.add_decided_query(arrival, absent, outcome);
        let findings = scenario.check_history();
        assert_eq!(
            findings
                .violation_counts
                .get(&WrongVerdict)
                .copied()
                .unwrap_or(0),
            expected_count
        );
        assert_eq!(
            (findings.count_violations(), findings.recalled_identifiers),
            (expected_count, expected_recalled)
        );
    }
}

#[test]
fn classification_against_the_policy_is_a_wrong_verdict() {
    assert_violations(&[WrongVerdict], |scenario| {
        scenario.add_report(1.0, 4);
        let sums = [Sums {
            verdict: Verdict::Clear,
            score_sum: 1,
            flagged_by: 1,
        }]
        .into();
        scenario.add_probe(
            10.0,
            &[],
            Outcome::Verdict {
                verdict: Verdict::Clear,
                responders: 8,
                min_responders: 4,
                identifier_count: 1,
                sums,
            },
        );
    });
}

#[test]
fn report_counts_once_not_before_it_is_sent_and_within_5_s() {
    for (time_s, score_sum, expected) in [
        (9.0, 1, &[ReportMiscounted][..]),
        (9.95, 1, &[]),
        (15.0, 0, &[]),
        (15.2, 0, &[ReportMiscounted]),
        (15.2, 1, &[]),
        (15.2, 2, &[ReportMiscounted]),
    ] {
        assert_violations(expected, |scenario| {
            scenario.add_report(10.0, 4);
            scenario.add_probe(time_s, &[], create_verdict(8, score_sum, score_sum.min(1)));
        });
    }
}

#[test]
fn sums_combine_certain_and_recent_reports_of_several_members() {
    for (score_sum, flagged_by, is_valid) in [
        (2, 1, true),
        (3, 1, true),
        (3, 2, true),
        (4, 2, true),
        (1, 1, false),
        (2, 2, false),
        (4, 1, false),
        (5, 3, false),
    ] {
        assert_violations(
            if is_valid { &[] } else { &[ReportMiscounted] },
            |scenario| {
                for (time_s, member) in [(1.0, 4), (2.0, 4), (19.0, 4), (19.0, 6)] {
                    scenario.add_report(time_s, member);
                }
                scenario.add_probe(20.0, &[], create_verdict(8, score_sum, flagged_by));
            },
        );
    }
}

#[test]
fn unacknowledged_report_may_count_or_not() {
    for flagged_by in [0, 1] {
        assert_violations(&[], |scenario| {
            *scenario.add_report(1.0, 4) = ReportRecord::default();
            scenario.add_probe(30.0, &[], create_verdict(8, flagged_by, flagged_by));
        });
    }
}

#[test]
fn retraction_takes_effect_not_before_it_is_sent_and_within_5_s() {
    for (time_s, flagged_by, is_valid) in [
        (19.0, 0, false),
        (21.0, 0, true),
        (25.0, 1, true),
        (25.2, 1, false),
        (25.2, 0, true),
    ] {
        assert_violations(
            if is_valid { &[] } else { &[ReportMiscounted] },
            |scenario| {
                let record = scenario.add_report(1.0, 4);
                (record.retraction_sent_us, record.retraction_acknowledged_us) =
                    (Some(20_000_000), Some(20_100_000));
                record.read_back = Some(ReadBack::Retracted);
                scenario.add_probe(time_s, &[], create_verdict(8, flagged_by, flagged_by));
            },
        );
    }
}

#[test]
fn fresh_lane_must_show_reports_filed_during_an_outage_and_must_hide_old_ones() {
    // Member 4 reports; its mate is absent from 30 s on.
    for (report_s, probe_s, flagged_by, is_valid) in [
        (35.0, 50.0, 1, true),
        (35.0, 50.0, 0, false),
        (35.0, 38.0, 0, true),
        (27.0, 50.0, 1, true),
        (27.0, 50.0, 0, true),
        (10.0, 50.0, 0, true),
        (10.0, 50.0, 1, false),
    ] {
        assert_violations(
            if is_valid { &[] } else { &[ReportMiscounted] },
            |scenario| {
                scenario.add_outage(30.0);
                scenario.add_report(report_s, 4);
                scenario.add_probe(probe_s, &[5], create_verdict(6, flagged_by, flagged_by));
            },
        );
    }
}

#[test]
fn absent_member_adds_nothing() {
    assert_violations(&[ReportMiscounted], |scenario| {
        scenario.add_report(9.0, 5);
        scenario.add_probe(10.0, &[5], create_verdict(6, 1, 1));
    });
}

#[test]
fn lost_resurrected_or_twice_created_report_breaks_p4() {
    for read_back in [
        ReadBack::Missing,
        ReadBack::Altered,
        ReadBack::Unreachable,
        ReadBack::Retracted,
    ] {
        assert_violations(&[ReportLost], |scenario| {
            scenario.add_report(1.0, 4).read_back = Some(read_back)
        });
    }
    assert_violations(&[ReportLost], |scenario| {
        let record = scenario.add_report(1.0, 4);
        (record.retraction_sent_us, record.retraction_acknowledged_us) =
            (Some(2_000_000), Some(2_100_000));
    });
    assert_violations(&[ReportMishandled], |scenario| {
        scenario.add_report(1.0, 4).created_count = 2
    });
    assert_violations(&[ReportMishandled], |scenario| {
        scenario.add_report(1.0, 4).rejection_status = Some(409)
    });
}

#[test]
fn visibility_ends_at_the_probe_after_the_last_miss() {
    let findings = assert_violations(&[], |scenario| {
        scenario.add_report(10.0, 4);
        scenario.add_probe(10.1, &[], create_verdict(8, 0, 0));
        scenario.add_probe(11.0, &[4], create_verdict(6, 0, 0));
        scenario.add_probe(14.0, &[], create_verdict(8, 1, 1));
    });
    assert_eq!(findings.max_visibility_us, 1_000_000);
}
