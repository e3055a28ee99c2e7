"""Runs every check on a history, and prints the result."""

from collections import Counter

from .check_queries import (
    check_connections,
    check_latencies,
    check_refusals,
    check_rejected_ids,
    check_responses,
    collect_answers,
)
from .check_reports import check_reports
from .check_sums import check_sums
from .findings import Findings, Violation
from .history import History
from .report_model import list_reports

EXAMPLES_PER_GROUP = 2


def check_history(history: History) -> Findings:
    findings = Findings()
    for failure in history.failures:
        findings.add_violation(failure.promise, "run_failed", failure.time_s, failure.message)
    check_responses(history, findings)
    check_latencies(history, findings)
    check_connections(history, findings)
    check_refusals(history, findings)
    check_rejected_ids(history, findings)
    reports = list_reports(history)
    check_reports(history, reports, findings)
    check_sums(history, collect_answers(history, findings), reports, findings)
    if not findings.counts["query.verdict"] or not findings.counts["acknowledged_reports"]:
        findings.add_violation("API", "empty_history", 0, "no verdict or no acknowledged report")
    return findings


def print_phases(history: History) -> None:
    """Prints each phase's query outcomes, its slowest acknowledged save and its failed saves."""
    outcomes: dict[str, Counter[str]] = {}
    answered_keys: set[str] = set()
    for exchange in sorted(history.exchanges, key=lambda exchange: exchange.sent_s):
        counts = outcomes.setdefault(history.find_phase(exchange.sent_s).name, Counter())
        if exchange.operation == "query":
            counts[exchange.get_outcome()] += 1
            document = exchange.parse_body()
            if "members_counted" in document and exchange.key not in answered_keys:
                answered_keys.add(exchange.key)
                counts["new_verdicts"] += 1
                counts["new_covered"] += document["members_counted"] > document["responders"]
                counts["new_incomplete"] += not document["complete"]
        elif exchange.operation == "save" and exchange.status == 503:
            counts["failed_saves"] += 1
        elif exchange.operation == "save" and exchange.status in (200, 201):
            latency_ms = round((exchange.received_s - exchange.sent_s) * 1000)
            counts["slowest_save_ms"] = max(counts["slowest_save_ms"], latency_ms)
    for name, counts in outcomes.items():
        print(f"{name}:", *(f"{outcome}={count}" for outcome, count in sorted(counts.items())))


def print_violations(history: History, label: str, violations: list[Violation]) -> None:
    groups: dict[str, list[Violation]] = {}
    for violation in violations:
        phase = history.find_phase(violation.time_s)
        name = f"{violation.promise} {violation.rule} in {phase.name}"
        groups.setdefault(name, []).append(violation)
    for name, group in groups.items():
        print(f"{label} {name}: {len(group)}")
        for violation in group[:EXAMPLES_PER_GROUP]:
            print(f"    {violation.time_s:.3f} {violation.evidence[:1000]}")


def print_findings(history: History, findings: Findings) -> None:
    print_phases(history)
    print(*(f"{name}={count}" for name, count in sorted(findings.counts.items())))
    print_violations(history, "KNOWN ISSUE", findings.expected_failures)
    print_violations(history, "VIOLATION", findings.violations)
    print(
        f"violations: {len(findings.violations)}, known issues: {len(findings.expected_failures)}"
    )
