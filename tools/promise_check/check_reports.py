"""Checks receipts, reads and exports against each other (P4)."""

import sys
from math import inf

from .findings import Findings
from .history import Content, Exchange, Export, History, parse_content
from .report_model import AMENDING_OPERATIONS, SAVED_OUTCOMES, Report

# Later than every event, and earlier than those that never happened.
END_OF_RUN_S = sys.float_info.max


def is_state_allowed(
    report: Report, content: Content | None, is_retracted: bool, start_s: float, end_s: float
) -> bool:
    """Whether a read may find `content`, a retraction, or nothing.

    Unlike a verdict, a read reflects every earlier acknowledgement.
    """
    if content is not None:
        return report.may_be_live(content, start_s, end_s, visibility_s=0)
    if is_retracted:
        return report.retraction_sent_s <= end_s
    return start_s < min([report.retracted_s, *report.saved_s.values()])


def find_broken_amendment_rule(report: Report, exchange: Exchange) -> str | None:
    outcome, content = exchange.get_outcome(), exchange.get_content()
    if outcome in SAVED_OUTCOMES and report.retracted_s < exchange.sent_s:
        return "retraction_lost"
    if outcome in SAVED_OUTCOMES and report.get_replaced_s(content) < exchange.sent_s:
        return "stale_revision_accepted"
    if outcome == "amended" and report.saved_s[content] < exchange.sent_s:
        return "amendment_lost"
    if outcome == "report_not_found" and report.first_saved_s < exchange.sent_s:
        return "report_lost"
    rivals_sent_s = [
        sent_s
        for other, sent_s in report.sent_s.items()
        if other != content and other.revision >= content.revision
    ]
    has_cause = min([report.retraction_sent_s, *rivals_sent_s]) <= exchange.received_s
    return "false_report_conflict" if outcome == "conflict" and not has_cause else None


def find_broken_rule(report: Report, exchange: Exchange) -> str | None:
    if exchange.operation in AMENDING_OPERATIONS:
        return find_broken_amendment_rule(report, exchange)
    outcome, content = exchange.get_outcome(), exchange.get_content()
    if exchange.operation in ("save", "stage"):
        if outcome in (*SAVED_OUTCOMES, "conflict") and report.retracted_s < exchange.sent_s:
            return "retraction_lost"
        if outcome == "created" and report.first_saved_s < exchange.sent_s:
            return "report_lost"
        if outcome == "retracted" and exchange.received_s < report.retraction_sent_s:
            return "false_retraction"
        others_sent_s = [
            sent_s
            for other, sent_s in report.sent_s.items()
            if other != content and other.revision == 1
        ]
        if outcome == "conflict" and (
            content in report.saved_s or exchange.received_s < min(others_sent_s, default=inf)
        ):
            return "false_report_conflict"
    elif exchange.operation == "retract":
        if outcome == "report_not_found" and report.saved_s:
            return "report_lost"
    elif outcome in ("live", "expired", "suspended", "report_retracted", "report_not_found"):
        is_legacy = any(other.is_legacy_suspension() for other in report.exchanges)
        found = parse_content(exchange.parse_body(), is_legacy) if exchange.status == 200 else None
        is_retracted = outcome == "report_retracted"
        if not is_state_allowed(report, found, is_retracted, exchange.sent_s, exchange.received_s):
            return "wrong_read"
    return None


def check_export(export: Export, reports: list[Report], findings: Findings) -> None:
    own_reports = {report.report_id: report for report in reports if report.member == export.member}
    retracted = set(export.retracted)
    for report_id in (export.live.keys() | retracted) - own_reports.keys():
        findings.add_violation("P4", "unknown_report", inf, f"{report_id} at {export.node}")
    for report_id, report in own_reports.items():
        findings.counts["exported_states"] += 1
        content = export.get_content(report_id)
        is_retracted = report_id in retracted
        if not is_state_allowed(report, content, is_retracted, END_OF_RUN_S, END_OF_RUN_S):
            evidence = f"{export.node} has {content=} {is_retracted=} after {report.exchanges}"
            findings.add_violation("P4", "wrong_export", report.exchanges[0].sent_s, evidence)


def has_repeated_revision(report: Report) -> bool:
    """Whether one revision was applied twice, or acknowledged with two contents."""
    applied = [
        exchange.revision
        for exchange in report.exchanges
        if exchange.operation != "stage" and exchange.get_outcome() in ("created", "amended")
    ]
    acknowledged = [content.order for content in report.saved_s]
    return len(set(applied)) < len(applied) or len(set(acknowledged)) < len(acknowledged)


def check_reports(history: History, reports: list[Report], findings: Findings) -> None:
    for report in reports:
        findings.counts["acknowledged_reports"] += bool(report.saved_s)
        findings.counts["acknowledged_retractions"] += report.retracted_s < inf
        findings.counts["acknowledged_amendments"] += sum(
            content.revision > 1 for content in report.saved_s
        )
        findings.counts["acknowledged_decisions"] += sum(
            exchange.get_outcome() == "decided" for exchange in report.exchanges
        )
        if has_repeated_revision(report):
            start_s = report.exchanges[0].sent_s
            findings.add_violation("P4", "saved_twice", start_s, report.exchanges)
        for exchange in report.exchanges:
            if rule := find_broken_rule(report, exchange):
                findings.add_violation("P4", rule, exchange.sent_s, report.exchanges)
    for export in history.exports:
        check_export(export, reports, findings)
