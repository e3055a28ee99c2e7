//! P1, P2 and the sums of the loaded history.

use super::*;

#[test]
fn responder_count_follows_the_cohort_rule() {
    // The querier, the absent members and the size of the set.
    for (querier, absent, responders) in [
        (0, &[][..], 8),
        (0, &[5], 6),
        (0, &[3], 5),
        (0, &[1], 5),
        (0, &[0], 7),
        (2, &[1], 6),
        (7, &[0], 5),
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
        (create_verdict(3, 0, 0), &[TooFewResponders]),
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
    let remaining = if mate < 4 { 5 } else { 6 };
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
