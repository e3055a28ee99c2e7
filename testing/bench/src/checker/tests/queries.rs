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
fn cohort_rule_applies_to_live_and_covered_members_together() {
    // The members that are not live, those of them that are covered, and the counts for querier 0.
    for (absent, covered, responders, members_counted) in [
        (&[5][..], &[5][..], 7, 8),
        (&[0, 1], &[0, 1], 6, 8),
        (&[4, 5], &[5], 6, 6),
        (&[5, 7], &[5], 5, 6),
        (&[1, 3], &[1], 5, 5),
    ] {
        let correct = create_counts(responders, members_counted);
        let mut stated = [correct; 6];
        stated[1].responders += 1;
        stated[2].members_counted -= 1;
        stated[3].member_count += 1;
        stated[4].is_complete ^= true;
        stated[5].min_responders += 1;
        for counts in stated {
            let expected: &[_] = if counts == correct {
                &[]
            } else {
                &[WrongResponderCount]
            };
            assert_violations(expected, |scenario| {
                scenario.add_query(1.0, 0, absent, create_verdict_with_counts(counts, 0, 0));
                scenario.cover_members(covered);
            });
        }
    }
}

#[test]
fn covered_members_do_not_count_toward_k() {
    let verdict = create_verdict_with_counts(create_counts(3, 8), 0, 0);
    for (outcome, expected) in [(REFUSAL, &[][..]), (verdict, &[TooFewResponders])] {
        assert_violations(expected, |scenario| {
            scenario.add_query(1.0, 0, &[3, 4, 5, 6, 7], outcome);
            scenario.cover_members(&[3, 4, 5, 6, 7]);
        });
    }
}

#[test]
fn repeated_or_unknown_member_or_wrong_key_holder_is_an_invalid_decision() {
    for (owners, key_holder) in [(&[5, 4][..], 6), (&[5, 5], 6), (&[5, 8], 6), (&[5], 7)] {
        assert_violations(&[InvalidDecision], |scenario| {
            let verdict = create_verdict_with_counts(create_counts(7, 8), 0, 0);
            scenario.add_query(1.0, 0, &[5], verdict);
            scenario.cover_members(owners)[0].key_holder = key_holder;
        });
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
fn other_value_above_the_chosen_ballot_breaks_p2_but_a_repeated_one_does_not() {
    for (acceptors, value, expected) in [
        (0b11100, create_batch(1, &[]), &[][..]),
        (0b11000, create_batch(2, &[5]), &[TwoValuesChosen]),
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
            scenario.proposals[0].ballot[1] = 4;
            scenario.add_proposal(arrival, 2, 0b11000, Value::Refusal);
            scenario.add_proposal(arrival, second_round, 0b00100, Value::Refusal);
        });
    }
}

#[test]
fn copy_completes_no_majority_but_a_later_vote_in_its_ballot_does() {
    for (has_vote, expected) in [(false, &[][..]), (true, &[TwoValuesChosen])] {
        assert_violations(expected, |scenario| {
            let arrival = scenario.add_query(1.0, 0, &[], create_verdict(8, 0, 0));
            scenario.add_proposal(arrival, 0, 0b11000, Value::Refusal);
            scenario.add_copy(arrival, 0, 0b00100, Value::Refusal);
            if has_vote {
                scenario.add_proposal(arrival, 0, 0b00100, Value::Refusal);
            }
        });
    }
}

#[test]
fn copy_of_another_value_in_or_above_the_chosen_ballot_breaks_p2() {
    for round in [1, 2] {
        assert_violations(&[TwoValuesChosen], |scenario| {
            let arrival = scenario.add_query(1.0, 0, &[], create_verdict(8, 0, 0));
            scenario.add_copy(arrival, round, 0b10000, Value::Refusal);
        });
    }
}

#[test]
fn answer_whose_votes_are_partly_missing_must_match_the_highest_ballot() {
    for (round, expected) in [(0, &[][..]), (2, &[UndecidedAnswer])] {
        assert_violations(expected, |scenario| {
            let arrival = scenario.add_query(1.0, 0, &[], create_verdict(8, 0, 0));
            scenario.proposals[0].acceptors = 0b00011;
            scenario.add_copy(arrival, 1, 0b00100, create_batch(1, &[]));
            scenario.add_proposal(arrival, round, 0b11000, Value::Refusal);
            scenario.add_copy(arrival, round, 0b00100, Value::Refusal);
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
fn history_report_counts_only_until_it_expires() {
    let create_scenario = || {
        let mut scenario = Scenario::new(1.0);
        scenario.traffic.workload.history.lifetime_days = Some(1);
        scenario.traffic = Traffic::new(scenario.traffic.workload, 0);
        scenario
    };
    let (traffic, mut holdings) = (create_scenario().traffic, Vec::new());
    let run_start_ms = 20_000 * 86_400_000 + 3_600_000;
    let arrivals = (0..).map(|sequence| Arrival {
        time_us: 0,
        sequence,
        stream: 0,
        member: 0,
    });
    let find_single_expiry = |arrival| {
        let index = traffic.plan_query(arrival).get_identifiers()[0].get_index();
        traffic.history.list_holdings(index, &mut holdings);
        let [profile] = Vec::from_iter(holdings[0].iter_profiles())[..] else {
            return None;
        };
        let time_ms =
            (traffic.history).get_expiry_ms(holdings[0].member, index, profile, 20_000)?;
        let offset_ms = time_ms - run_start_ms;
        (10_000..50_000)
            .contains(&offset_ms)
            .then_some((arrival, offset_ms))
    };
    let (arrival, expiry_ms) = arrivals
        .take(1_000_000)
        .find_map(find_single_expiry)
        .unwrap();
    for (delay_ms, flagged_by, expected_count) in [
        (-2_000, 1, 0),
        (-2_000, 0, 1),
        (3_000, 1, 0),
        (3_000, 0, 0),
        (7_000, 1, 1),
        (7_000, 0, 0),
    ] {
        let (mut scenario, time_us) = (create_scenario(), (expiry_ms + delay_ms) as u64 * 1000);
        let outcome = create_verdict(8, flagged_by, flagged_by);
        scenario.add_decided_query(Arrival { time_us, ..arrival }, &[], outcome);
        let violation_count = scenario.check_history().count_violations();
        assert_eq!(
            violation_count, expected_count,
            "{delay_ms} ms, {flagged_by}"
        );
    }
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
    let holder = [mate ^ 1];
    let create_covered = |score_sum: u32| {
        create_verdict_with_counts(create_counts(7, 8), score_sum, score_sum.min(1))
    };
    for (absent, is_covered, outcome, expected_count, expected_recalled) in [
        (&[][..], false, create_verdict(8, level, 1), 0, 1),
        (&[], false, create_verdict(8, level + 1, 1), 1, 1),
        (&[], false, create_verdict(8, 0, 0), 1, 0),
        (&[mate], false, create_verdict(remaining, 0, 0), 0, 0),
        (&[mate], false, create_verdict(remaining, level, 1), 1, 1),
        (&holder, false, create_verdict(remaining, 0, 0), 0, 0),
        (&[mate], true, create_covered(level), 0, 1),
        (&[mate], true, create_covered(0), 1, 0),
        (&holder, true, create_covered(level), 0, 1),
        (&holder, true, create_covered(level + 1), 1, 1),
        (&holder, true, create_covered(0), 1, 0),
    ] {
        let mut scenario = Scenario::new(1.0);
        scenario.add_decided_query(arrival, absent, outcome);
        if is_covered {
            scenario.cover_members(absent);
        }
        let findings = scenario.check_history();
        assert_eq!(findings.recall.flagged, 1);
        assert_eq!(
            findings
                .violation_counts
                .get(&WrongVerdict)
                .copied()
                .unwrap_or(0),
            expected_count
        );
        assert_eq!(
            (findings.count_violations(), findings.recall.recalled),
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
                counts: create_counts(8, 8),
                identifier_count: 1,
                sums,
            },
        );
    });
}

#[test]
fn imported_report_counts_once_and_only_while_its_member_is_in_the_set() {
    let arrival = Arrival {
        time_us: 1_000_000,
        sequence: 0,
        stream: 0,
        member: 0,
    };
    let traffic = Scenario::new(1.0).traffic;
    let mut holdings = Vec::new();
    let index = traffic.plan_query(arrival).get_identifiers()[0].get_index();
    traffic.history.list_holdings(index, &mut holdings);
    let (holder, level) = (
        holdings[0].member,
        holdings[0].iter_profiles().count() as u32,
    );
    for (flagged_fraction, importer, absent, outcome, expected_count) in [
        (0.0, 5, &[][..], create_verdict(8, 1, 1), 0),
        (0.0, 5, &[], create_verdict(8, 0, 0), 1),
        (0.0, 5, &[], create_verdict(8, 2, 1), 1),
        (0.0, 5, &[5], create_verdict(6, 0, 0), 0),
        (0.0, 5, &[5], create_verdict(6, 1, 1), 1),
        (1.0, holder, &[], create_verdict(8, level + 1, 1), 0),
        (1.0, holder, &[], create_verdict(8, level, 1), 1),
        (1.0, holder, &[], create_verdict(8, level + 1, 2), 1),
        (1.0, holder ^ 1, &[], create_verdict(8, level + 1, 2), 0),
    ] {
        let mut scenario = Scenario::new(flagged_fraction);
        let key = scenario.traffic.plan_query(arrival).get_identifiers()[0];
        let mut value = String::new();
        key.write_value(&mut value);
        let request: nilhaven_api::ReportRequest = serde_json::from_value(serde_json::json!({
            "report_id": "case-1",
            "identifiers": [{"type": key.get_type(), "value": value}],
            "category": "mule_account",
            "confirmed_at": "2024-01-01T00:00:00Z",
        }))
        .unwrap();
        scenario.rules.imported_reports = vec![(importer, request.validate().unwrap())];
        scenario.add_decided_query(arrival, absent, outcome.clone());
        let violation_count = scenario.check_history().count_violations();
        assert_eq!(
            violation_count, expected_count,
            "{importer} {absent:?} {outcome:?}"
        );
    }
}
