"""Runs every check on a history, and prints the result."""

from bisect import bisect_right
from collections import Counter

from .check_queries import check_latencies, check_responses, collect_answers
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
    reports = list_reports(history)
    check_reports(history, reports, findings)
    check_sums(history, collect_answers(history, findings), reports, findings)
    if not findings.counts["query.verdict"] or not findings.counts["acknowledged_reports"]:
        findings.add_violation("API", "empty_history", 0, "no verdict or no acknowledged report")
    return findings


def print_findings(history: History, findings: Findings) -> None:
    phases = sorted(history.phases, key=lambda phase: phase.start_s)
    starts_s = [phase.start_s for phase in phases]

    def get_phase_name(time_s: float) -> str:
        index = bisect_right(starts_s, time_s) - 1
        return phases[index].name if index >= 0 else "whole run"

    outcomes: dict[str, Counter[str]] = {phase.name: Counter() for phase in phases}
    for exchange in history.exchanges:
        if exchange.operation == "query":
            name = get_phase_name(exchange.sent_s)
            outcomes.setdefault(name, Counter())[exchange.get_outcome()] += 1
    for name, counts in outcomes.items():
        print(f"{name}:", *(f"{outcome}={count}" for outcome, count in counts.most_common()))
    print(*(f"{name}={count}" for name, count in sorted(findings.counts.items())))

    groups: dict[str, list[Violation]] = {}
    for violation in findings.violations:
        name = f"{violation.promise} {violation.rule} in {get_phase_name(violation.time_s)}"
        groups.setdefault(name, []).append(violation)
    for name, violations in groups.items():
        print(f"VIOLATION {name}: {len(violations)}")
        for violation in violations[:EXAMPLES_PER_GROUP]:
            print(f"    {violation.time_s:.3f} {violation.evidence[:1000]}")
    print(f"violations: {len(findings.violations)}")
