//! P4: visibility, counting once, retraction and durability.

use super::*;

/// Checks one probe of member 4's level, once with that member live and once with it covered.
#[track_caller]
fn assert_probe_violations(
    expected: &[ViolationKind],
    time_s: f64,
    score_sum: u32,
    add_reports: impl Fn(&mut Scenario),
) {
    for (covered, responders) in [(&[][..], 8), (&[4], 7)] {
        assert_violations(expected, |scenario| {
            add_reports(scenario);
            let counts = create_counts(responders, 8);
            let verdict = create_verdict_with_counts(counts, score_sum, score_sum.min(1));
            scenario.add_probe(time_s, covered, verdict);
            scenario.cover_members(covered);
        });
    }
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
        assert_probe_violations(expected, time_s, score_sum, |scenario| {
            scenario.add_report(10.0, 4);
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
        assert_probe_violations(
            if is_valid { &[] } else { &[ReportMiscounted] },
            time_s,
            flagged_by,
            |scenario| {
                let record = scenario.add_report(1.0, 4);
                (record.retraction_sent_us, record.retraction_acknowledged_us) =
                    (Some(20_000_000), Some(20_100_000));
                record.read_back = Some(ReadBack::Retracted);
            },
        );
    }
}

#[test]
fn live_member_outside_the_set_adds_a_report_only_in_a_history_with_a_fresh_lane() {
    for (has_fresh_lane, flagged_by, expected) in [
        (false, 0, &[][..]),
        (false, 1, &[ReportMiscounted]),
        (true, 0, &[]),
        (true, 1, &[]),
    ] {
        assert_violations(expected, |scenario| {
            scenario.rules.has_fresh_lane = has_fresh_lane;
            scenario.add_report(35.0, 4);
            scenario.add_probe(50.0, &[5], create_verdict(6, flagged_by, flagged_by));
        });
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
