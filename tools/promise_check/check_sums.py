"""Recomputes each verdict's sums from the client's own reports (P4, P6, consistency)."""

from .check_queries import Answer
from .check_sets import apply_cohort_rule, check_differencing, find_chosen_decisions
from .cluster import MAX_LEVEL
from .findings import Findings
from .history import Decision, Exchange, History, Setup
from .probes import decode_counted_members, list_probes
from .report_model import Report


class SumChecker:
    def __init__(self, setup: Setup, reports: list[Report], findings: Findings) -> None:
        self._probes = set(list_probes(setup))
        self._findings = findings
        self._reports: dict[str, dict[int, list[Report]]] = {}
        for report in reports:
            for identifier in {item for content in report.sent_s for item in content.identifiers}:
                by_member = self._reports.setdefault(identifier, {})
                by_member.setdefault(report.member, []).append(report)

    def check_answer(self, answer: Answer, counted: frozenset[int], covered: list[int]) -> None:
        """`covered` only labels the counts and the evidence: covered members get no exception."""
        results = answer.document["identifiers"]
        for identifier, result in zip(answer.identifiers, results, strict=False):
            allowed = {(0, 0)}
            is_covered = is_amended = False
            for member, reports in self._reports.get(identifier, {}).items():
                if member in counted:
                    allowed = {
                        (score_sum + level, flagged_by + bool(level))
                        for level in compute_levels(identifier, reports, answer)
                        for score_sum, flagged_by in allowed
                    }
                    is_covered |= member in covered and identifier not in self._probes
                    is_amended |= any(len(report.saved_s) > 1 for report in reports)
            low, high = min(allowed), max(allowed)
            actual = result["score_sum"], result["flagged_by"]
            self._findings.counts["sums_checked"] += 1
            self._findings.counts["sums_with_one_allowed_value"] += low == high
            self._findings.counts["sums_of_covered_subjects"] += is_covered
            self._findings.counts["sums_of_amended_subjects"] += is_amended
            if actual in allowed:
                continue
            if actual[0] < low[0] or actual[1] < low[1]:
                rule = "report_missing"
            elif actual[0] > high[0] or actual[1] > high[1]:
                rule = "sum_too_high"
            else:
                rule = "level_never_written"
            evidence = (
                f"{identifier} has (score_sum, flagged_by) {actual}, expected {low} to {high}, in "
                f"{answer.document['query_id']} with counted={sorted(counted)} {covered=}"
            )
            self._findings.add_violation("P4", rule, answer.start_s, evidence)

    def check_details(self, exchange: Exchange) -> None:
        """Details count every member. All reports of a run are old, and of one category."""
        document, identifier = exchange.parse_body(), exchange.key
        answer = Answer(exchange.member, [], document, exchange.sent_s, exchange.received_s)
        allowed = {0}
        for reports in self._reports.get(identifier, {}).values():
            levels = compute_levels(identifier, reports, answer)
            allowed = {count + bool(level) for count in allowed for level in levels}
        flagged_by = document["flagged_by"]
        explained_count = sum(document["categories"].values()) + document["unspecified"]
        if flagged_by not in allowed or explained_count != flagged_by or document["recent"]:
            evidence = f"{identifier} has {document}, expected flagged_by in {allowed}"
            self._findings.add_violation("P4", "wrong_details", exchange.sent_s, evidence)


def compute_levels(identifier: str, reports: list[Report], answer: Answer) -> set[int]:
    """Returns the levels that one member's `reports` may give `identifier` in `answer`."""
    # Pairs of the number of reports without an own level, and the highest own level.
    summaries = {(0, 0)}
    for report in reports:
        contributions = {
            (int(state.level is None), state.level or 0)
            if state and identifier in state.identifiers
            else (0, 0)
            for state in report.list_visible_states(answer.start_s, answer.end_s)
        }
        summaries = {
            (report_count + increment, max(highest_level, level))
            for report_count, highest_level in summaries
            for increment, level in contributions
        }
    return {max(min(report_count, MAX_LEVEL), level) for report_count, level in summaries}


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
    for exchange in history.exchanges:
        if (exchange.operation, exchange.status) == ("details", 200):
            checker.check_details(exchange)
    check_differencing(setup, sets_by_querier, findings)
