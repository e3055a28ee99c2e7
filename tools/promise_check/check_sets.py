"""Checks responder sets: the cohort rule, differencing (P5), and the aggregators' records (P2)."""

from collections.abc import Iterable
from fractions import Fraction

from .check_queries import Answer
from .findings import Findings
from .history import SKEWED_ID_SUFFIX, Decision, History, Setup, get_timestamp_s


def apply_cohort_rule(setup: Setup, querier: int, answered: Iterable[int]) -> frozenset[int]:
    """Returns the members of `answered` that count in a query by `querier`."""
    answered = set(answered)
    index = next(index for index, cohort in enumerate(setup.cohorts) if querier in cohort)
    units = [set(cohort) - {querier} for cohort in setup.cohorts]
    if len(units[index]) == 1:
        mate = units[index].pop()
        units[(index + 1) % len(units)].add(mate)
    return frozenset(member for unit in [{querier}, *units] if unit <= answered for member in unit)


def find_isolated_members(
    member_count: int, querier: int, counted_sets: Iterable[frozenset[int]]
) -> list[int]:
    """Returns the members whose level is a linear combination of the sums and the querier's level.

    In reduced row echelon form, such a member is the only nonzero entry of its row.
    """
    rows: dict[int, list[Fraction]] = {}
    for members in [frozenset([querier]), *counted_sets]:
        row = [Fraction(member in members) for member in range(member_count)]
        for pivot, other in rows.items():
            row = [left - row[pivot] * right for left, right in zip(row, other, strict=True)]
        column = next((column for column, value in enumerate(row) if value), None)
        if column is None:
            continue
        row = [value / row[column] for value in row]
        for pivot, other in rows.items():
            rows[pivot] = [a - other[column] * b for a, b in zip(other, row, strict=True)]
        rows[column] = row
    return [pivot for pivot, row in rows.items() if pivot != querier and sum(map(bool, row)) == 1]


def check_differencing(
    setup: Setup, sets_by_querier: dict[int, set[frozenset[int]]], findings: Findings
) -> None:
    for querier, counted_sets in sets_by_querier.items():
        findings.counts["distinct_responder_sets"] += len(counted_sets)
        if isolated := find_isolated_members(setup.member_count, querier, counted_sets):
            evidence = f"member {querier} isolates {isolated} with {counted_sets}"
            findings.add_violation("P5", "member_isolated", 0, evidence)


def has_second_value(decisions: list[Decision], majority: int) -> bool:
    """Returns whether a ballot has two values, or another value than a chosen lower ballot."""
    by_ballot: dict[tuple[int, ...], list[Decision]] = {}
    for decision in decisions:
        by_ballot.setdefault(tuple(decision.ballot), []).append(decision)
    chosen = None
    for _, lines in sorted(by_ballot.items()):
        expected = (chosen or lines[0]).get_value()
        if any(line.get_value() != expected for line in lines):
            return True
        if len({line.aggregator for line in lines if not line.is_copy}) >= majority:
            chosen = lines[0]
    return False


def find_chosen_decisions(
    history: History, answers: list[Answer], findings: Findings
) -> dict[str, Decision]:
    """Returns the highest proposal of each query ID, and checks that the chosen ones equal it."""
    listed: dict[str, list[Decision]] = {}
    for decision in history.decisions:
        for query_id in decision.query_ids:
            listed.setdefault(query_id, []).append(decision)
    majority = history.setup.aggregator_count // 2 + 1
    audit_s = next((phase.start_s for phase in history.phases if phase.name == "audit"), None)
    chosen = {}
    for answer in answers:
        query_id = answer.document["query_id"]
        timestamp_s = answer.start_s
        if query_id.endswith(SKEWED_ID_SUFFIX):
            findings.counts["final_skewed_ids"] += 1
            timestamp_s = min(timestamp_s, get_timestamp_s(query_id))
        decisions = listed.get(query_id, [])
        was_retained = (
            audit_s and answer.start_s < audit_s < timestamp_s + history.setup.retention_s - 1
        )
        holders = {line.aggregator for line in decisions if not line.is_on_replaced_disk}
        if was_retained and len(holders) < majority:
            evidence = f"{query_id} is only in {decisions}"
            findings.add_violation("P2", "decision_lost", answer.start_s, evidence)
        if not decisions:
            continue
        findings.counts["decisions_compared"] += 1
        chosen[query_id] = max(decisions, key=lambda decision: decision.ballot)
        if has_second_value(decisions, majority):
            findings.add_violation("P2", "two_values_chosen", answer.start_s, decisions)
    return chosen
