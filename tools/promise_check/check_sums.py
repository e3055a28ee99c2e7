"""Recomputes each verdict's sums from the client's own reports (P4, P6, consistency)."""

from collections import Counter

from .check_queries import Answer
from .check_sets import apply_cohort_rule, check_differencing, find_chosen_decisions
from .cluster import MAX_LEVEL
from .findings import Findings
from .history import Decision, History, Setup
from .probes import decode_counted_members, list_probes
from .report_model import Content, Report


class SumChecker:
    def __init__(self, setup: Setup, reports: list[Report], findings: Findings) -> None:
        self._probes = set(list_probes(setup))
        self._findings = findings
        self._reports: dict[str, list[tuple[Report, Content]]] = {}
        for report in reports:
            for content in report.sent_s:
                for identifier in content:
                    self._reports.setdefault(identifier, []).append((report, content))

    def check_answer(self, answer: Answer, counted: frozenset[int], covered: list[int]) -> None:
        """`covered` only labels the counts and the evidence: covered members get no exception."""
        results = answer.document["identifiers"]
        for identifier, result in zip(answer.identifiers, results, strict=False):
            required: Counter[int] = Counter()
            allowed: Counter[int] = Counter()
            is_covered = False
            for report, content in self._reports.get(identifier, []):
                if report.member in counted:
                    interval_s = answer.start_s, answer.end_s
                    allowed[report.member] += report.may_be_live(content, *interval_s)
                    required[report.member] += report.must_be_live(content, *interval_s)
                    is_covered |= report.member in covered and identifier not in self._probes
            low, high = compute_sums(required), compute_sums(allowed)
            actual = result["score_sum"], result["flagged_by"]
            self._findings.counts["sums_checked"] += 1
            self._findings.counts["sums_with_one_allowed_value"] += low == high
            self._findings.counts["sums_of_covered_subjects"] += is_covered
            if actual[0] < low[0] or actual[1] < low[1]:
                rule = "report_missing"
            elif actual[0] > high[0] or actual[1] > high[1]:
                rule = "sum_too_high"
            else:
                continue
            evidence = (
                f"{identifier} has (score_sum, flagged_by) {actual}, expected {low} to {high}, in "
                f"{answer.document['query_id']} with counted={sorted(counted)} {covered=}"
            )
            self._findings.add_violation("P4", rule, answer.start_s, evidence)


def compute_sums(report_counts: Counter[int]) -> tuple[int, int]:
    levels = [min(count, MAX_LEVEL) for count in report_counts.values()]
    return sum(levels), sum(map(bool, levels))


def check_counted_members(
    history: History, answer: Answer, counted: frozenset[int], findings: Findings
) -> None:
    setup = history.setup
    if len(counted) != answer.document.get("members_counted"):
        findings.add_violation("P4", "wrong_members_counted", answer.start_s, answer)
    if counted != apply_cohort_rule(setup, answer.member, counted):
        findings.add_violation("P5", "cohort_rule_broken", answer.start_s, answer)
    # Every member flags a probe, so a probe's result changes whenever a member is left out.
    phases = map(history.find_phase, (answer.start_s, answer.end_s))
    if all(phase.expects_consistency for phase in phases):
        findings.counts["consistency_verdicts"] += 1
        if len(counted) < setup.member_count:
            evidence = (
                f"{answer.document['query_id']} of member {answer.member} counts {sorted(counted)}"
            )
            findings.add_violation("consistency", "verdict_changed", answer.start_s, evidence)


def matches_decision(
    setup: Setup, answer: Answer, counted: frozenset[int], decision: Decision
) -> bool:
    present = decision.answered + decision.covered if decision.digest else []
    expected = apply_cohort_rule(setup, answer.member, present)
    live_count = len(expected.intersection(decision.answered))
    if live_count < setup.min_responders:
        return not counted
    return counted == expected and answer.document["responders"] == live_count


def check_sums(
    history: History, answers: list[Answer], reports: list[Report], findings: Findings
) -> None:
    setup = history.setup
    chosen = find_chosen_decisions(history, answers, findings)
    checker = SumChecker(setup, reports, findings)
    sets_by_querier: dict[int, set[frozenset[int]]] = {}
    for answer in answers:
        decision = chosen.get(answer.document["query_id"])
        counted: frozenset[int] = frozenset()
        if answer.document["status"] == "verdict":
            counted = decode_counted_members(setup, answer.document["identifiers"])
            sets_by_querier.setdefault(answer.member, set()).add(counted)
            check_counted_members(history, answer, counted, findings)
            checker.check_answer(answer, counted, decision.covered if decision else [])
        if decision and not matches_decision(setup, answer, counted, decision):
            findings.add_violation("P2", "decision_differs", answer.start_s, [answer, decision])
    check_differencing(setup, sets_by_querier, findings)
