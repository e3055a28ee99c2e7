//! P4: visibility, counting once, retraction, the fresh lane and durability.

use super::*;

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
