"""Checks each response's form and latency (P1), and that a query ID has one answer (P2)."""

from dataclasses import dataclass
from functools import cache
from math import inf
from typing import Any

from .client import CONNECT_TIMEOUT_S, IDLE_TIMEOUT_S
from .cluster import MAX_LEVEL
from .findings import Findings
from .history import (
    NO_RESPONSE,
    NOT_CONNECTED,
    PAYMENT_PREFIX,
    SKEWED_ID_SUFFIX,
    Exchange,
    History,
    Setup,
    get_timestamp_s,
)
from .recorder import QUERY_TIMEOUT_S

DEADLINE_S = 0.2
# From here on, a client stall can delay the reading of a timely response.
EARLIEST_STALL_EFFECT_S = 0.19
# How long a started node may take to listen.
START_TIMEOUT_S = 5.0
# Covers the client's clock error, and the connection attempt before an ID's first request.
CLOCK_TOLERANCE_S = 1.0
# How far ahead of the committee's clock a query ID may be.
MAX_FUTURE_S = 60.0
# Beyond this fraction of a phase's queries, refusals are an outage and not the known issue.
MAX_REFUSED_FRACTION = 0.05
VERDICTS = ("clear", "suspicious", "known_fraud")
UNAVAILABLE = {(NO_RESPONSE, "no_response"), (NOT_CONNECTED, "not_connected")}
WRITE_ERRORS = UNAVAILABLE | {(503, "not_saved"), (503, "not_ready"), (429, "quota_exceeded")}
AMENDMENT_RESPONSES = (
    WRITE_ERRORS
    | {(200, "amended"), (200, "duplicate")}
    | {(404, "report_not_found"), (409, "conflict")}
)
DOCUMENTED_RESPONSES = {
    "query": UNAVAILABLE
    | {(200, "verdict"), (200, "too_few_responders"), (200, "quorum_unreachable")}
    | {(200, "overloaded"), (409, "conflict"), (410, "query_expired")}
    | {(422, "query_id_in_future"), (429, "quota_exceeded"), (503, "not_ready")},
    "details": WRITE_ERRORS | {(200, "counted"), (503, "details_incomplete")},
    # A batch gives every outcome with status 200.
    "save": WRITE_ERRORS
    | {(201, "created"), (200, "created"), (200, "duplicate"), (200, "retracted")}
    | {(409, "conflict"), (200, "conflict")},
    "stage": WRITE_ERRORS
    | {(202, "created"), (202, "duplicate"), (202, "retracted"), (202, "conflict")}
    | {(503, "staging_paused")},
    "commit": WRITE_ERRORS | {(200, "committed"), (202, "pending"), (409, "staged_batches_lost")},
    "amend": AMENDMENT_RESPONSES,
    "set_level": AMENDMENT_RESPONSES,
    "decide": WRITE_ERRORS | {(200, "decided")},
    "retract": WRITE_ERRORS | {(200, "retracted"), (200, "decided"), (404, "report_not_found")},
    "read": UNAVAILABLE
    | {(200, "live"), (200, "expired"), (200, "suspended")}
    | {(404, "report_not_found"), (404, "report_retracted"), (503, "not_ready")},
}


@dataclass
class Answer:
    """A query ID's final answer. Members scored it between `start_s` and `end_s`."""

    member: int
    identifiers: list[str]
    document: dict[str, Any]
    start_s: float
    end_s: float


def classify_sums(setup: Setup, score_sum: int, flagged_by: int) -> str:
    if score_sum >= setup.known_fraud_score_sum or flagged_by >= setup.known_fraud_flagged_by:
        return "known_fraud"
    return "suspicious" if flagged_by else "clear"


def find_broken_rule(setup: Setup, exchange: Exchange, may_lag: bool) -> str | None:
    """Checks the body of a query response with status 200.

    `may_lag` is whether a member's time may have lagged when the query was scored.
    """
    document = exchange.parse_body()
    if not exchange.key.startswith(PAYMENT_PREFIX) and document.get("query_id") != exchange.key:
        return "wrong_query_id"
    if document.get("min_responders") != setup.min_responders:
        return "wrong_min_responders"
    if document["status"] != "verdict":
        is_wrongly_final = document["final"] and document["cause"] != "too_few_responders"
        has_sums = "identifiers" in document or "verdict" in document
        return "malformed_refusal" if has_sums or is_wrongly_final else None
    results = document["identifiers"]
    members_counted = document.get("members_counted", 0)
    if not setup.min_responders <= document["responders"] <= members_counted <= setup.member_count:
        return "responders_out_of_range"
    is_complete = members_counted == setup.member_count
    if (document.get("member_count"), document.get("complete")) != (
        setup.member_count,
        is_complete,
    ):
        return "wrong_completeness"
    if not document["final"] or len(results) != len(exchange.identifiers):
        return "malformed_verdict"
    has_covered_member = document["responders"] < members_counted
    allowed_flags = {True if has_covered_member else None} | ({True} if may_lag else set())
    if document.get("may_include_expired") not in allowed_flags:
        return "wrong_may_include_expired"
    for result in results:
        if "tampered" in result:
            return "false_tampering"
        score_sum, flagged_by = result["score_sum"], result["flagged_by"]
        if not flagged_by <= score_sum <= MAX_LEVEL * flagged_by:
            return "malformed_verdict"
        if result["verdict"] != classify_sums(setup, score_sum, flagged_by):
            return "wrong_classification"
    worst = max((result["verdict"] for result in results), key=VERDICTS.index)
    return None if document["verdict"] == worst else "wrong_classification"


def check_latencies(history: History, findings: Findings) -> None:
    for exchange in history.exchanges:
        sent_s, received_s = exchange.sent_s, exchange.received_s
        latency_s = received_s - sent_s
        is_lost = exchange.status == NO_RESPONSE
        if exchange.operation != "query" or (latency_s <= DEADLINE_S and not is_lost):
            continue
        start_s = sent_s - (IDLE_TIMEOUT_S if is_lost else 0)
        if history.list_restarts(exchange.node, start_s, received_s):
            findings.counts["late_at_stopped_node"] += 1
            continue
        evidence = f"{latency_s * 1000:.0f} ms at {exchange.node}: {exchange.get_outcome()}"
        pauses = history.list_downtimes(exchange.node, sent_s, received_s)
        paused_s = sum(min(item.end_s, received_s) - max(item.start_s, sent_s) for item in pauses)
        # A pause explains a timeout, but not a closed connection.
        is_closed = is_lost and latency_s < QUERY_TIMEOUT_S - DEADLINE_S
        if not pauses or is_closed:
            has_client_stall = not is_lost and any(
                stall.start_s < received_s and sent_s + EARLIEST_STALL_EFFECT_S < stall.end_s
                for stall in history.stalls
            )
            rule = "late_during_client_stall" if has_client_stall else "late"
            findings.add_violation("P1", rule, sent_s, evidence)
        elif latency_s - paused_s > DEADLINE_S:
            findings.add_violation("P1", "late_after_pause", sent_s, evidence)
        else:
            findings.add_expected_failure("P1", "late_during_pause", sent_s, evidence)


def check_connections(history: History, findings: Findings) -> None:
    """A process may reject connections only until its first response, and never a query."""
    responses: dict[str, list[Exchange]] = {}
    for exchange in history.exchanges:
        if exchange.status > NO_RESPONSE:
            responses.setdefault(exchange.node, []).append(exchange)

    @cache
    def find_first_response_s(node: str, started_s: float) -> float:
        later = (item for item in responses.get(node, []) if item.sent_s > started_s)
        return min((item.received_s for item in later), default=inf)

    for exchange in history.exchanges:
        node, sent_s = exchange.node, exchange.sent_s
        evidence = f"{node}: {exchange.body}"
        if (exchange.operation, exchange.status) == ("query", 503):
            findings.add_violation("P1", "neither_verdict_nor_refusal", sent_s, evidence)
        if exchange.status != NOT_CONNECTED:
            continue
        # `sent_s` is the end of the attempt. A timeout needs a downtime of about its length.
        downtimes = history.list_downtimes(node, sent_s - CONNECT_TIMEOUT_S, sent_s)
        if any(item.end_s - item.start_s >= CONNECT_TIMEOUT_S - DEADLINE_S for item in downtimes):
            continue
        restarts = history.list_restarts(node, sent_s - START_TIMEOUT_S, exchange.received_s)
        if restarts and find_first_response_s(node, max(item.end_s for item in restarts)) >= sent_s:
            findings.counts["rejected_at_starting_node"] += 1
        else:
            findings.add_violation("P1", "connection_failed", sent_s, evidence)


def check_refusals(history: History, findings: Findings) -> None:
    """A phase that expects consistency has k live members and a majority of the aggregators."""
    answers: dict[float, list[Exchange]] = {}
    for exchange in history.exchanges:
        if (exchange.operation, exchange.status) != ("query", 200):
            continue
        phase = history.find_phase(exchange.sent_s)
        if (
            phase.expects_consistency
            and history.find_phase(exchange.received_s).expects_consistency
        ):
            answers.setdefault(phase.start_s, []).append(exchange)
    for start_s, exchanges in answers.items():
        refusals = [exchange for exchange in exchanges if exchange.get_outcome() != "verdict"]
        for exchange in refusals:
            evidence = f"{exchange.node}: {exchange.body}"
            findings.add_expected_failure("availability", "refused", exchange.sent_s, evidence)
        if len(refusals) > MAX_REFUSED_FRACTION * len(exchanges):
            evidence = f"{len(refusals)} of {len(exchanges)} queries were refused"
            findings.add_violation("availability", "refused_too_often", start_s, evidence)


def check_rejected_ids(history: History, findings: Findings) -> None:
    """With right clocks, 422 needs an ID from the future, and 410 one past the retention."""
    created_s: dict[str, float] = {}
    for exchange in sorted(history.exchanges, key=lambda exchange: exchange.sent_s):
        if exchange.operation != "query":
            continue
        if exchange.key.endswith(SKEWED_ID_SUFFIX):
            created_s[exchange.key] = get_timestamp_s(exchange.key)
        timestamp_s = created_s.setdefault(exchange.key, exchange.sent_s)
        is_future = timestamp_s > exchange.sent_s + MAX_FUTURE_S - CLOCK_TOLERANCE_S
        is_retained = (
            exchange.received_s - timestamp_s < history.setup.retention_s - CLOCK_TOLERANCE_S
        )
        if (exchange.status == 422 and not is_future) or (exchange.status == 410 and is_retained):
            times_s = exchange.sent_s, exchange.received_s
            if not any(history.find_phase(time_s).has_wrong_clocks for time_s in times_s):
                findings.add_violation("P2", "valid_id_rejected", exchange.sent_s, exchange)


def check_responses(history: History, findings: Findings) -> None:
    # A retry repeats the flag after the confirmation too.
    lagging_keys = {
        (exchange.member, exchange.key)
        for start_s, end_s in history.lag_periods_s
        for exchange in history.exchanges
        if exchange.sent_s <= end_s and start_s <= exchange.received_s
    }
    for exchange in history.exchanges:
        outcome = exchange.get_outcome()
        findings.counts[f"{exchange.operation}.{outcome}"] += 1
        if (exchange.status, outcome) not in DOCUMENTED_RESPONSES[exchange.operation]:
            findings.add_violation("API", "undocumented_response", exchange.sent_s, exchange)
            continue
        is_answer = exchange.operation == "query" and exchange.status == 200
        may_lag = (exchange.member, exchange.key) in lagging_keys
        if is_answer and (rule := find_broken_rule(history.setup, exchange, may_lag)):
            findings.add_violation("P1", rule, exchange.sent_s, exchange)


def collect_answers(history: History, findings: Findings) -> list[Answer]:
    """Returns each query ID's first final answer, and checks all other responses against it."""
    answers = []
    for group in history.group_exchanges("query"):
        finals = [exchange for exchange in group if exchange.is_final()]
        first = min(finals, key=lambda exchange: exchange.received_s, default=None)
        for exchange in group:
            if exchange.status != 409:
                continue
            has_rival = any(
                other.identifiers != exchange.identifiers and other.sent_s < exchange.received_s
                for other in group
            )
            if not has_rival or (first and first.identifiers == exchange.identifiers):
                findings.add_violation("P2", "false_query_conflict", exchange.sent_s, group)
        if first is None:
            continue
        findings.counts["final_query_ids"] += 1
        findings.counts["repeated_final_answers"] += len(finals) - 1
        for exchange in finals:
            if (exchange.body, exchange.identifiers) != (first.body, first.identifiers):
                findings.add_violation("P2", "answer_changed", exchange.sent_s, [first, exchange])
        start_s = min(item.sent_s for item in group if item.identifiers == first.identifiers)
        earlier_requests = [item for item in group if item.sent_s < first.received_s]
        if all(item.requires_complete for item in earlier_requests):
            findings.counts["answers_requiring_completeness"] += 1
            if first.parse_body().get("complete") is False:
                findings.add_violation("API", "required_complete_ignored", start_s, first)
        answers.append(
            Answer(first.member, first.identifiers, first.parse_body(), start_s, first.received_s)
        )
    return answers
