"""Member 2 suspends its report at 30 s, amends it at 40 s, and may decide again at 50 s."""

import pytest
from promise_check.history import parse_content

DEVICE = {"type": "device", "value": "subject"}


@pytest.fixture
def suspended(builder):
    builder.add_write(20, "created")
    builder.add_change("decide", 30, "decided", [], victims=["subject"])
    builder.add_change("amend", 40, "amended", [], victims=["subject"], revision=2)
    return builder


@pytest.mark.parametrize(
    ("time_s", "level", "expected"),
    [
        (35, 1, set()),
        (35.2, 1, {"sum_too_high"}),
        (46, 1, {"sum_too_high"}),
        (55, 0, set()),
        (55.2, 0, {"report_missing"}),
    ],
)
def test_report_counts_again_once_it_is_upheld(suspended, time_s, level, expected):
    suspended.add_change("decide", 50, "decided", revision=2)
    suspended.add_verdict(time_s, level)
    assert suspended.list_broken_rules() == expected


@pytest.mark.parametrize(
    ("time_s", "state", "revision", "expected"),
    [
        (25, "suspended", 1, {"wrong_read"}),
        (31, "suspended", 1, set()),
        (31, "live", 1, {"wrong_read"}),
        (31, "expired", 1, {"wrong_read"}),
        (31, "suspended", 2, {"wrong_read"}),
        (41, "suspended", 1, {"wrong_read"}),
        (41, "suspended", 2, set()),
        (41, "live", 2, {"wrong_read"}),
        (41, "expired", 2, {"wrong_read"}),
        (51, "suspended", 2, {"wrong_read"}),
    ],
)
def test_report_is_suspended_only_from_its_suspension_to_its_retraction(
    suspended, time_s, state, revision, expected
):
    suspended.add_exchange("retract", 2, "report", [], 50, 200, {"decision": "retract"})
    record = {"identifiers": [DEVICE], "state": state, "revision": revision}
    record["suspended_identifiers"] = [DEVICE] * (state == "suspended")
    suspended.add_exchange("read", 2, "report", [], time_s, 200, record)
    assert suspended.list_broken_rules() == expected


def test_upheld_report_was_never_expired(suspended):
    suspended.add_change("decide", 50, "decided", revision=2)
    record = {"identifiers": [DEVICE], "state": "expired", "revision": 2}
    suspended.add_exchange("read", 2, "report", [], 41, 200, record)
    assert suspended.list_broken_rules() == {"wrong_read"}


def test_expired_report_in_an_export_has_an_invalid_revision():
    record = {"identifiers": [DEVICE], "state": "expired", "revision": 2}
    assert parse_content(record).revision == 0


@pytest.mark.parametrize(
    ("time_s", "state", "revision", "expected"),
    [
        (25, "expired", 1, {"wrong_read"}),
        (31, "expired", 2, set()),
        (31, "live", 2, {"wrong_read"}),
        (51, "expired", 2, {"wrong_read"}),
    ],
)
def test_suspended_report_is_expired_in_a_history_of_release_0_6_0(
    builder, time_s, state, revision, expected
):
    builder.add_write(20, "created")
    builder.add_change("decide", 30, "decided", [], victims=["subject"], revision=2)
    builder.add_change("decide", 50, "decided", revision=3)
    record = {"identifiers": [DEVICE], "state": state, "revision": revision}
    builder.add_exchange("read", 2, "report", [], time_s, 200, record)
    assert builder.list_broken_rules() == expected
