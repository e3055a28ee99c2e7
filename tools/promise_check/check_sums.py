"""Recomputes each verdict's sums from the client's own reports (P4, P6)."""

from bisect import bisect_left, bisect_right
from collections import Counter

from .check_queries import Answer
from .check_sets import apply_cohort_rule, check_differencing, find_chosen_decisions
from .cluster import MAX_LEVEL
from .findings import Findings
from .history import Decision, History, Setup
from .probes import decode_counted_members, list_probes
from .report_model import Content, Report

# Only an answer that is final this soon after its first request dates an observation.
MAX_OBSERVATION_S = 0.3


class Presence:
    """When each member answered, according to the decisions of this run's verdicts."""

    def __init__(self, answers: list[Answer], chosen: dict[str, Decision]) -> None:
        self._observed_s: list[float] = []
        self._answered_s: dict[int, list[float]] = {}
        for answer in sorted(answers, key=lambda answer: answer.start_s):
            decision = chosen.get(answer.document["query_id"])
            if decision and decision.digest and answer.end_s - answer.start_s < MAX_OBSERVATION_S:
                self._observed_s.append(answer.start_s)
                for member in decision.answered:
                    self._answered_s.setdefault(member, []).append(answer.start_s)

    def is_absent(self, member: int, start_s: float, end_s: float) -> bool:
        """Whether `member` is in no verdict from the last one before `start_s` until `end_s`."""
        previous = bisect_right(self._observed_s, start_s - MAX_OBSERVATION_S) - 1
        if previous < 0:
            return False
        answered_s = self._answered_s.get(member, [])
        index = bisect_left(answered_s, self._observed_s[previous])
        return index == len(answered_s) or answered_s[index] > end_s


class SumChecker:
    def __init__(
        self, setup: Setup, reports: list[Report], presence: Presence, findings: Findings
    ) -> None:
        self._probes = set(list_probes(setup))
        self._presence = presence
        self._findings = findings
        self._mates = {
            member: set(cohort) - {member} for cohort in setup.cohorts for member in cohort
        }
        self._reports: dict[str, list[tuple[Report, Content]]] = {}
        for report in reports:
            for content in report.sent_s:
                for identifier in content:
                    self._reports.setdefault(identifier, []).append((report, content))

    def _is_filed_in_outage(self, report: Report, content: Content, end_s: float) -> bool:
        mates = self._mates[report.member]
        return any(self._presence.is_absent(mate, report.sent_s[content], end_s) for mate in mates)

    def check_answer(
        self, answer: Answer, counted: frozenset[int], answered: list[int] | None
    ) -> None:
        """`answered` comes from the decision, and is None if no aggregator lists one."""
        results = answer.document["identifiers"]
        for identifier, result in zip(answer.identifiers, results, strict=False):
            required: Counter[int] = Counter()
            allowed: Counter[int] = Counter()
            is_fresh = False
            for report, content in self._reports.get(identifier, []):
                is_counted = report.member in counted
                is_excluded = answered is not None and report.member not in answered
                if not is_counted and (is_excluded or identifier in self._probes):
                    continue
                allowed[report.member] += report.may_be_live(content, answer.start_s, answer.end_s)
                if not report.must_be_live(content, answer.start_s, answer.end_s):
                    continue
                if is_counted:
                    required[report.member] += 1
                elif answered and self._is_filed_in_outage(report, content, answer.end_s):
                    required[report.member] += 1
                    is_fresh = True
            low, high = compute_sums(required), compute_sums(allowed)
            actual = result["score_sum"], result["flagged_by"]
            self._findings.counts["sums_checked"] += 1
            self._findings.counts["sums_with_one_allowed_value"] += low == high
            self._findings.counts["sums_requiring_fresh_lane"] += is_fresh
            if actual[0] < low[0] or actual[1] < low[1]:
                rule = "fresh_report_missing" if is_fresh else "report_missing"
            elif actual[0] > high[0] or actual[1] > high[1]:
                rule = "sum_too_high"
            else:
                continue
            evidence = (
                f"{identifier} has (score_sum, flagged_by) {actual}, expected {low} to {high}, in "
                f"{answer.document['query_id']} with counted={sorted(counted)} {answered=}"
            )
            self._findings.add_violation("P4", rule, answer.start_s, evidence)


def compute_sums(report_counts: Counter[int]) -> tuple[int, int]:
    levels = [min(count, MAX_LEVEL) for count in report_counts.values()]
    return sum(levels), sum(map(bool, levels))


def check_sums(
    history: History, answers: list[Answer], reports: list[Report], findings: Findings
) -> None:
    setup = history.setup
    chosen = find_chosen_decisions(history, answers, findings)
    checker = SumChecker(setup, reports, Presence(answers, chosen), findings)
    sets_by_querier: dict[int, set[frozenset[int]]] = {}
    for answer in answers:
        decision = chosen.get(answer.document["query_id"])
        is_verdict = answer.document["status"] == "verdict"
        counted: frozenset[int] = frozenset()
        if is_verdict:
            counted = decode_counted_members(setup, answer.document["identifiers"])
            sets_by_querier.setdefault(answer.member, set()).add(counted)
            if len(counted) != answer.document["responders"]:
                findings.add_violation("P1", "wrong_responder_count", answer.start_s, answer)
            if counted != apply_cohort_rule(setup, answer.member, counted):
                findings.add_violation("P5", "cohort_rule_broken", answer.start_s, answer)
            checker.check_answer(answer, counted, decision.answered if decision else None)
        if decision:
            answered = decision.answered if decision.digest else []
            expected = apply_cohort_rule(setup, answer.member, answered)
            if counted != (expected if len(expected) >= setup.min_responders else frozenset()):
                findings.add_violation("P2", "decision_differs", answer.start_s, [answer, decision])
    check_differencing(setup, sets_by_querier, findings)
