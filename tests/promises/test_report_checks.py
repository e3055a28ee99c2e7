"""Histories that break P4, beside the nearest valid ones. Member 2 reports; its mate is 3."""

import pytest
from promise_check.history import Export

WITHOUT_COHORT = [0, 1, 4, 5, 6, 7]
WITHOUT_MATE = [0, 1, 2, 4, 5, 6, 7]


@pytest.mark.parametrize(
    ("outcome", "time_s", "level", "expected"),
    [
        ("created", 19, 1, {"sum_too_high"}),
        ("created", 25, 0, set()),
        ("created", 25, 1, set()),
        ("created", 25.2, 0, {"report_missing"}),
        ("created", 30, 2, {"sum_too_high"}),
        ("not_saved", 30, 0, set()),
        ("not_saved", 30, 1, set()),
    ],
)
def test_report_counts_once_within_five_seconds(builder, outcome, time_s, level, expected):
    builder.add_write(20, outcome)
    builder.add_verdict(time_s, level)
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(("time_s", "expected"), [(35, set()), (35.2, {"sum_too_high"})])
def test_retraction_shows_within_five_seconds(builder, time_s, expected):
    builder.add_write(20, "created")
    builder.add_write(30, "retracted", subject=None)
    builder.add_verdict(time_s, 1)
    assert builder.list_broken_rules() == expected


def test_conflicting_content_must_not_count(builder):
    builder.add_write(20, "created", "other")
    builder.add_write(21, "conflict")
    builder.add_verdict(22, 1)
    assert builder.list_broken_rules() == {"sum_too_high"}


def test_member_that_did_not_answer_must_not_count(builder):
    builder.add_write(20, "created")
    builder.add_verdict(30, 1, counted=WITHOUT_COHORT)
    assert builder.list_broken_rules() == {"sum_too_high"}


@pytest.mark.parametrize(("level", "expected"), [(0, set()), (1, {"sum_too_high"})])
def test_mate_of_uncovered_member_must_not_count(builder, level, expected):
    builder.add_write(22, "created")
    builder.add_verdict(40, level, WITHOUT_COHORT, WITHOUT_MATE)
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(("level", "expected"), [(1, set()), (0, {"report_missing"})])
def test_report_of_covered_member_must_count(builder, level, expected):
    builder.add_write(22, "created")
    builder.add_verdict(40, level, covered=[2])
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(
    ("writes", "rule"),
    [
        ([("created", "a"), ("duplicate", "a"), ("retracted", None), ("retracted", "a")], None),
        ([("report_not_found", None), ("retracted", "a")], None),
        ([("created", "a"), ("created", "a")], "saved_twice"),
        ([("created", "a"), ("duplicate", "b")], "saved_twice"),
        ([("duplicate", "a"), ("created", "a")], "report_lost"),
        ([("created", "a"), ("report_not_found", None)], "report_lost"),
        ([("report_not_found", None), ("created", "a")], "retraction_lost"),
        ([("created", "a"), ("retracted", None), ("conflict", "b")], "retraction_lost"),
        ([("retracted", "a")], "false_retraction"),
        ([("conflict", "a")], "false_report_conflict"),
    ],
)
def test_receipts_must_agree(builder, writes, rule):
    for time_s, (outcome, subject) in enumerate(writes, start=20):
        builder.add_write(time_s, outcome, subject)
    broken_rules = builder.list_broken_rules()
    assert rule in broken_rules if rule else not broken_rules


@pytest.mark.parametrize(
    ("status", "document", "expected"),
    [
        (200, {"state": "live", "identifiers": [{"value": "subject"}]}, set()),
        (200, {"state": "live", "identifiers": [{"value": "other"}]}, {"wrong_read"}),
        (404, {"code": "report_not_found"}, {"wrong_read"}),
        (404, {"code": "report_retracted"}, {"wrong_read"}),
    ],
)
@pytest.mark.parametrize("time_s", [20.2, 30])
def test_read_must_return_saved_report(builder, time_s, status, document, expected):
    builder.add_write(20, "created")
    builder.add_exchange("read", 2, "report", [], time_s, status, document)
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(("time_s", "expected"), [(21.05, set()), (21.2, {"wrong_read"})])
def test_read_must_reflect_acknowledged_retraction(builder, time_s, expected):
    builder.add_write(20, "created")
    builder.add_write(21, "retracted", None)
    document = {"state": "live", "identifiers": [{"value": "subject"}]}
    builder.add_exchange("read", 2, "report", [], time_s, 200, document)
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(
    ("live", "retracted", "expected"),
    [
        ({"report": ["subject"]}, ["removed"], set()),
        ({}, ["removed"], {"wrong_export"}),
        ({"report": ["subject"]}, [], {"wrong_export"}),
        ({"report": ["subject"], "removed": ["other"]}, [], {"wrong_export"}),
        ({"report": ["subject"]}, ["removed", "unknown"], {"unknown_report"}),
    ],
)
def test_export_must_hold_every_acknowledged_write(builder, live, retracted, expected):
    builder.add_write(20, "created")
    builder.add_write(20, "created", "other", "removed")
    builder.add_write(21, "retracted", None, "removed")
    probes = {f"probe-{index}": [builder.probes[0]] for index in range(4)}
    builder.history.exports.append(Export(2, "node", probes | live, retracted))
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(
    ("time_s", "flagged_by", "category_count", "expected"),
    [
        (21, 0, 0, set()),
        (26, 1, 1, set()),
        (26, 0, 0, {"wrong_details"}),
        (26, 1, 0, {"wrong_details"}),
    ],
)
def test_details_count_every_visible_report(builder, time_s, flagged_by, category_count, expected):
    builder.add_write(20, "created")
    document = {"flagged_by": flagged_by, "recent": 0, "unspecified": 0}
    document["categories"] = {"mule_account": category_count}
    builder.add_exchange("details", 6, "subject", ["subject"], time_s, 200, document)
    assert builder.list_broken_rules() == expected
