"""Checks receipts, reads and exports against each other (P4)."""

import sys
from math import inf

from .findings import Findings
from .history import Exchange, Export, History
from .report_model import SAVED_OUTCOMES, Content, Report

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


def find_broken_rule(report: Report, exchange: Exchange) -> str | None:
    outcome, content = exchange.get_outcome(), tuple(exchange.identifiers)
    if exchange.operation == "save":
        if outcome in (*SAVED_OUTCOMES, "conflict") and report.retracted_s < exchange.sent_s:
            return "retraction_lost"
        if outcome == "created" and report.saved_s[content] < exchange.sent_s:
            return "report_lost"
        if outcome == "retracted" and exchange.received_s < report.retraction_sent_s:
            return "false_retraction"
        others_sent_s = [sent_s for other, sent_s in report.sent_s.items() if other != content]
        if outcome == "conflict" and (
            content in report.saved_s or exchange.received_s < min(others_sent_s, default=inf)
        ):
            return "false_report_conflict"
    elif exchange.operation == "retract":
        if outcome == "report_not_found" and report.saved_s:
            return "report_lost"
    elif outcome in ("live", "report_retracted", "report_not_found"):
        items = exchange.parse_body().get("identifiers")
        found = tuple(item["value"] for item in items) if items else None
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
        content = tuple(export.live[report_id]) if report_id in export.live else None
        is_retracted = report_id in retracted
        if not is_state_allowed(report, content, is_retracted, END_OF_RUN_S, END_OF_RUN_S):
            evidence = f"{export.node} has {content=} {is_retracted=} after {report.exchanges}"
            findings.add_violation("P4", "wrong_export", report.exchanges[0].sent_s, evidence)


def check_reports(history: History, reports: list[Report], findings: Findings) -> None:
    for report in reports:
        findings.counts["acknowledged_reports"] += bool(report.saved_s)
        findings.counts["acknowledged_retractions"] += report.retracted_s < inf
        created_count = sum(exchange.get_outcome() == "created" for exchange in report.exchanges)
        if created_count > 1 or len(report.saved_s) > 1:
            start_s = report.exchanges[0].sent_s
            findings.add_violation("P4", "saved_twice", start_s, report.exchanges)
        for exchange in report.exchanges:
            if rule := find_broken_rule(report, exchange):
                findings.add_violation("P4", rule, exchange.sent_s, report.exchanges)
    for export in history.exports:
        check_export(export, reports, findings)
