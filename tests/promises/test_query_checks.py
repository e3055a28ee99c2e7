"""Histories that break P1, P2 or P5, beside the nearest valid ones."""

from dataclasses import replace

import pytest
from promise_check.__main__ import add_faults
from promise_check.check_sets import find_isolated_members
from promise_check.history import (
    NO_RESPONSE,
    NOT_CONNECTED,
    SKEWED_ID_SUFFIX,
    Downtime,
    Phase,
    Stall,
)

REFUSAL = {"status": "not_enough_members", "final": True, "cause": "too_few_responders"}


def test_valid_history_passes(builder):
    builder.add_verdict(20, 0, counted=[0, 1, 4, 5, 6, 7])
    builder.add_query(21, 200, REFUSAL)
    builder.add_verdict(22, 0, covered=[2, 5])
    assert builder.list_broken_rules() == set()


def test_verdict_after_provisional_refusal_passes(builder):
    builder.add_query(20, 200, REFUSAL | {"final": False}, key="id")
    builder.add_verdict(30, 0, key="id")
    assert builder.list_broken_rules() == set()


@pytest.mark.parametrize(
    ("edits", "expected"),
    [({"covered": [2]}, set()), ({"counted": [0, 1, 4, 5, 6, 7]}, {"verdict_changed"})],
)
def test_absent_member_must_not_change_verdict(builder, edits, expected):
    builder.history.phases = [Phase("outage", 15, expects_consistency=True)]
    builder.add_verdict(20, 0, **edits)
    assert builder.list_broken_rules() == expected


def test_values_that_differ_in_covered_members_conflict(builder):
    builder.add_verdict(20, 0, covered=[7])
    builder.add_decision("query-20", range(7), ballot=0)
    assert builder.list_broken_rules() == {"two_values_chosen"}


def test_history_without_verdicts_fails(builder):
    builder.history.exchanges.pop()
    assert builder.list_broken_rules() == {"empty_history"}


@pytest.mark.parametrize(
    ("edits", "rule"),
    [
        ({"counted": [2, 3]}, "responders_out_of_range"),
        ({"covered": [0, 1, 2, 3, 4]}, "responders_out_of_range"),
        ({"responders": 6}, "decision_differs"),
        ({"counted": [0, 1, 4, 5, 6, 7], "complete": True}, "wrong_completeness"),
        ({"member_count": 9}, "wrong_completeness"),
        (
            {"counted": [0, 1, 6, 7], "members_counted": 8, "complete": True},
            "wrong_members_counted",
        ),
        ({"verdict": "clear"}, "wrong_classification"),
        ({"final": False}, "malformed_verdict"),
        ({"min_responders": 2}, "wrong_min_responders"),
        ({"counted": [0, 1, 2, 4, 5, 6, 7]}, "cohort_rule_broken"),
        ({"counted": [0, 1, 2, 4, 5, 6, 7]}, "member_isolated"),
        ({"counted": [2, 3, 4, 5, 6, 7]}, "cohort_rule_broken"),
        ({"answered": [0, 1, 4, 5, 6, 7]}, "decision_differs"),
    ],
)
def test_wrong_verdict_fails(builder, edits, rule):
    builder.add_verdict(20, 0, **edits)
    assert rule in builder.list_broken_rules()


def test_refusal_with_sums_fails(builder):
    builder.add_query(20, 200, REFUSAL | {"identifiers": []})
    assert builder.list_broken_rules() == {"malformed_refusal"}


def test_internal_error_fails(builder):
    builder.add_query(20, 500, {"code": "internal_error"})
    assert builder.list_broken_rules() == {"undocumented_response"}


@pytest.mark.parametrize(
    ("downtimes", "stalls", "expected"),
    [
        ([], [], {"late"}),
        ([Downtime("node", 20.1, 20.2)], [], set()),
        ([Downtime("other", 20.1, 20.2)], [], {"late"}),
        ([Downtime("node", 18, 19.9)], [], {"late"}),
        ([], [Stall(20.195, 20.25)], {"late_during_client_stall"}),
        ([], [Stall(20.05, 20.15)], {"late"}),
    ],
)
def test_late_answer_needs_stopped_node(builder, downtimes, stalls, expected):
    builder.add_verdict(20, 0).received_s = 20.25
    builder.history.downtimes, builder.history.stalls = downtimes, stalls
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(("resumed_s", "expected"), [(20.3, set()), (20.1, {"late_after_pause"})])
def test_late_answer_at_paused_node_is_reported(builder, resumed_s, expected):
    builder.add_verdict(20, 0).received_s = 20.4
    builder.history.downtimes = [Downtime("node", 20.05, resumed_s, is_pause=True)]
    assert builder.list_broken_rules() == expected
    assert builder.list_expected_failures() == (set() if expected else {"late_during_pause"})


def test_short_pause_explains_no_long_delay(builder):
    builder.add_verdict(20, 0).received_s = 21
    builder.history.downtimes = [Downtime("node", 20.99, 20.995, is_pause=True)]
    assert builder.list_broken_rules() == {"late_after_pause"}


@pytest.mark.parametrize(("verdict_count", "expected"), [(19, set()), (18, {"refused_too_often"})])
def test_refusals_with_enough_members_are_bounded(builder, verdict_count, expected):
    builder.history.phases = [Phase("outage", 15, expects_consistency=True)]
    builder.add_query(20, 200, REFUSAL | {"final": False})
    for index in range(verdict_count):
        builder.add_verdict(21 + index, 0)
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(("received_s", "expected"), [(22, set()), (21, {"late"})])
def test_paused_node_may_time_out_but_not_close_connection(builder, received_s, expected):
    builder.add_query(20, NO_RESPONSE, {}).received_s = received_s
    builder.history.downtimes = [Downtime("node", 19, 27, is_pause=True)]
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(("is_consistent", "expected"), [(False, set()), (True, {"refused"})])
def test_refusal_with_enough_members_is_reported(builder, is_consistent, expected):
    builder.history.phases = [Phase("outage", 15, expects_consistency=is_consistent)]
    builder.add_query(20, 200, REFUSAL | {"final": False})
    assert builder.list_expected_failures() == expected


@pytest.mark.parametrize("downtimes", [[], [Downtime("node", 19, 19.5, is_pause=True)]])
def test_closed_connection_at_running_node_fails(builder, downtimes):
    builder.add_query(20, NO_RESPONSE, {})
    builder.history.downtimes = downtimes
    assert builder.list_broken_rules() == {"late"}


@pytest.mark.parametrize(
    ("downtimes", "expected"),
    [
        ([], {"connection_failed"}),
        ([Downtime("node", 10, 19)], set()),
        ([Downtime("node", 10, 14)], {"connection_failed"}),
        ([Downtime("node", 10, 19.5, is_pause=True)], set()),
        ([Downtime("node", 10, 18, is_pause=True)], {"connection_failed"}),
        ([Downtime("node", 19.5, 19.51, is_pause=True)], {"connection_failed"}),
    ],
)
def test_running_node_must_accept_connections(builder, downtimes, expected):
    builder.add_query(20, NOT_CONNECTED, {})
    builder.history.downtimes = downtimes
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize("started_s", [19, 14])
def test_503_after_start_fails(builder, started_s):
    builder.add_query(20, 503, {"code": "not_ready"})
    builder.history.downtimes = [Downtime("node", 10, started_s)]
    assert builder.list_broken_rules() == {"neither_verdict_nor_refusal"}


def test_503_after_pause_fails(builder):
    builder.add_query(20, 503, {"code": "not_ready"})
    builder.history.downtimes = [Downtime("node", 19, 20, is_pause=True)]
    assert builder.list_broken_rules() == {"neither_verdict_nor_refusal"}


def test_failed_connection_after_first_response_fails(builder):
    builder.add_verdict(19, 0)
    builder.add_query(20, NOT_CONNECTED, {})
    builder.history.downtimes = [Downtime("node", 11, 18)]
    assert builder.list_broken_rules() == {"connection_failed"}


def create_skewed_id(timestamp_s):
    return f"{timestamp_s * 1000:012x}-{SKEWED_ID_SUFFIX}"


@pytest.mark.parametrize(
    ("timestamp_s", "status", "expected"),
    [
        (100, 410, set()),
        (100, 422, {"valid_id_rejected"}),
        (7_002, 422, {"valid_id_rejected"}),
        (7_061, 422, set()),
        (14_000, 422, set()),
        (14_000, 410, {"valid_id_rejected"}),
    ],
)
def test_skewed_id_is_rejected_only_for_its_timestamp(builder, timestamp_s, status, expected):
    code = "query_expired" if status == 410 else "query_id_in_future"
    builder.add_query(7_000, status, {"code": code}, key=create_skewed_id(timestamp_s))
    assert builder.list_broken_rules() == expected


def test_decision_of_future_id_must_remain_at_majority(builder):
    builder.add_verdict(20, 0, key=create_skewed_id(7_200))
    builder.history.phases.append(Phase("audit", 100))
    assert builder.list_broken_rules() == set()
    builder.history.decisions.pop()
    assert builder.list_broken_rules() == {"decision_lost"}


def test_skewed_id_may_be_rejected_but_has_one_answer(builder):
    key = create_skewed_id(7_200)
    builder.add_verdict(20, 0, key=key)
    builder.add_query(30, 422, {"code": "query_id_in_future"}, key=key)
    assert builder.list_broken_rules() == set()
    builder.add_verdict(40, 0, key=key, covered=[2])
    assert builder.list_broken_rules() == {"answer_changed", "two_values_chosen"}


@pytest.mark.parametrize(
    ("time_s", "status", "has_wrong_clocks", "expected"),
    [
        (30, 410, False, {"valid_id_rejected"}),
        (30, 422, False, {"valid_id_rejected"}),
        (30, 410, True, set()),
        (30, 422, True, set()),
        (3618.5, 410, False, {"valid_id_rejected"}),
        (3620, 410, False, set()),
    ],
)
def test_rejected_id_needs_age_or_wrong_clocks(builder, time_s, status, has_wrong_clocks, expected):
    builder.add_verdict(20, 0, key="id")
    code = "query_expired" if status == 410 else "query_id_in_future"
    builder.add_query(time_s, status, {"code": code}, key="id")
    builder.history.phases = [Phase("earlier", 0, True), Phase("later", 25, has_wrong_clocks)]
    assert builder.list_broken_rules() == expected


def test_answer_to_other_query_id_fails(builder):
    builder.add_verdict(20, 0, query_id="other")
    assert builder.list_broken_rules() == {"wrong_query_id"}


def test_retry_must_return_same_bytes(builder):
    builder.add_verdict(20, 0, key="id")
    retry = builder.add_verdict(30, 0, key="id")
    assert builder.list_broken_rules() == set()
    retry.body += " "
    assert builder.list_broken_rules() == {"answer_changed"}


def test_verdict_after_final_refusal_fails(builder):
    builder.add_query(20, 200, REFUSAL, key="id")
    builder.add_verdict(30, 0, key="id")
    assert "answer_changed" in builder.list_broken_rules()


def test_one_id_answered_for_other_identifiers_fails(builder):
    builder.add_verdict(20, 0, key="id")
    builder.add_verdict(30, 0, key="id", subject="other")
    assert builder.list_broken_rules() == {"answer_changed"}


@pytest.mark.parametrize(
    ("subject", "expected"), [("other", set()), ("subject", {"false_query_conflict"})]
)
def test_conflict_needs_other_identifiers(builder, subject, expected):
    builder.add_verdict(20, 0, key="id")
    builder.add_query(30, 409, {"code": "query_id_conflict"}, key="id", subject=subject)
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(("voter_count", "expected"), [(2, set()), (3, {"two_values_chosen"})])
def test_earlier_value_must_lack_majority(builder, voter_count, expected):
    builder.add_decision("query-10", [0, 1, 6, 7], ballot=0, voter_count=voter_count)
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(
    ("third_lines", "expected"),
    [
        ([{"is_copy": True}], set()),
        ([{"is_copy": True}, {}], {"two_values_chosen"}),
        ([{"is_copy": True}, {"is_on_replaced_disk": True}], {"two_values_chosen"}),
    ],
)
def test_only_a_vote_completes_a_majority(builder, third_lines, expected):
    builder.add_decision("query-10", [0, 1, 6, 7], ballot=0)
    third = builder.history.decisions.pop()
    builder.history.decisions += [replace(third, **fields) for fields in third_lines]
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize("ballot", [1, 2])
def test_copy_in_or_above_the_chosen_ballot_must_have_its_value(builder, ballot):
    chosen = builder.history.decisions[-1]
    copy = replace(chosen, aggregator="a4", ballot=[1, ballot, 0], digest="other", is_copy=True)
    builder.history.decisions.append(copy)
    assert builder.list_broken_rules() == {"two_values_chosen"}


@pytest.mark.parametrize(
    ("field", "expected"), [("is_copy", set()), ("is_on_replaced_disk", {"decision_lost"})]
)
def test_copy_retains_a_decision_but_a_replaced_disk_does_not(builder, field, expected):
    builder.history.phases.append(Phase("audit", 100))
    setattr(builder.history.decisions[-1], field, True)
    assert builder.list_broken_rules() == expected


def test_decision_must_remain_at_majority(builder):
    builder.history.phases.append(Phase("audit", 100))
    assert builder.list_broken_rules() == set()
    builder.history.decisions.pop()
    assert builder.list_broken_rules() == {"decision_lost"}


def test_differencing_combines_several_sums_and_the_own_level():
    sets = [frozenset(members) for members in ([1, 2], [2, 3], [1, 3])]
    assert find_isolated_members(4, 0, sets[:2]) == []
    assert sorted(find_isolated_members(4, 0, sets)) == [1, 2, 3]
    assert find_isolated_members(4, 0, [frozenset([0, 1])]) == [1]


@pytest.mark.parametrize(("covered", "value"), [([2], None), ([], True), ([], False)])
def test_may_include_expired_must_match_coverage(builder, covered, value):
    builder.add_verdict(20, 0, covered=covered, may_include_expired=value)
    assert builder.list_broken_rules() == {"wrong_may_include_expired"}


@pytest.mark.parametrize(
    ("times_s", "covered", "value", "is_valid"),
    [
        ([20, 40], [], True, True),
        ([20], [], None, True),
        ([20], [2], None, False),
        ([12], [], True, False),
        ([40], [], True, False),
    ],
)
def test_time_lag_allows_may_include_expired_only_for_its_ids(
    builder, tmp_path, times_s, covered, value, is_valid
):
    faults_path = tmp_path / "faults.json"
    faults_path.write_text('[{"start_s": 15, "confirmed_s": 30}]')
    add_faults(builder.history, faults_path)
    for time_s in times_s:
        builder.add_verdict(time_s, 0, covered=covered, key="query", may_include_expired=value)
    assert builder.list_broken_rules() == (set() if is_valid else {"wrong_may_include_expired"})


def test_honest_members_must_not_appear_to_tamper(builder):
    exchange = builder.add_verdict(20, 0)
    exchange.body = exchange.body.replace('"flagged_by": 0', '"flagged_by": 0, "tampered": true')
    assert builder.list_broken_rules() == {"false_tampering"}


@pytest.mark.parametrize(
    ("counted", "plain_request_s", "expected"),
    [
        (range(8), 21, set()),
        ([0, 1, 4, 5, 6, 7], 19, set()),
        ([0, 1, 4, 5, 6, 7], 21, {"required_complete_ignored"}),
    ],
)
def test_only_plain_request_may_decide_incomplete_verdict(
    builder, counted, plain_request_s, expected
):
    builder.add_query(plain_request_s, 200, REFUSAL | {"final": False}, key="id")
    builder.add_verdict(20, 0, counted, key="id").requires_complete = True
    assert builder.list_broken_rules() == expected
