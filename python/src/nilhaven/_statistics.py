"""The types of outcomes and statistics, and their JSON encoding."""

from collections.abc import Mapping
from dataclasses import dataclass
from datetime import date
from typing import Literal, get_args
from uuid import UUID

from ._models import JsonObject, ReportOutcome, Verdict

PaymentOutcome = Literal["fraud", "legitimate"]


@dataclass(frozen=True, slots=True)
class OutcomeRecord:
    """What the payment of a query has turned out to be. Only a higher `revision` replaces it."""

    query_id: UUID
    verdict: Verdict
    outcome: PaymentOutcome
    amount_minor: int | None = None
    currency: str | None = None
    revision: int = 1


@dataclass(frozen=True, slots=True)
class OutcomeTotal:
    """The number of outcomes of one kind, and the sum of their amounts in each currency."""

    count: int
    amounts_minor: Mapping[str, int]


@dataclass(frozen=True, slots=True)
class Statistics:
    """The member's own queries of a range of UTC days. A rate is None if its base is 0."""

    from_date: date
    to_date: date
    verdicts: int
    hits: int
    peer_only_hits: int
    hit_rate: float | None
    confirmed_hits: OutcomeTotal
    false_alarms: OutcomeTotal
    missed_fraud: OutcomeTotal
    confirmed_clear: OutcomeTotal
    false_alarm_rate: float | None


def encode_outcome_record(record: OutcomeRecord) -> JsonObject:
    return {
        "query_id": str(record.query_id),
        "verdict": record.verdict,
        "outcome": record.outcome,
        "amount_minor": record.amount_minor,
        "currency": record.currency,
        "revision": record.revision,
    }


def decode_outcome_results(expected_count: int, body: JsonObject) -> list[ReportOutcome]:
    results: list[ReportOutcome] = list(body["results"])
    if len(results) != expected_count or any(r not in get_args(ReportOutcome) for r in results):
        raise ValueError(f"expected the effects of {expected_count} outcomes")
    return results


def decode_statistics(body: JsonObject) -> Statistics:
    def decode_total(name: str) -> OutcomeTotal:
        return OutcomeTotal(body[name]["count"], body[name]["amounts_minor"])

    return Statistics(
        from_date=date.fromisoformat(body["from"]),
        to_date=date.fromisoformat(body["to"]),
        verdicts=body["verdicts"],
        hits=body["hits"],
        peer_only_hits=body["peer_only_hits"],
        hit_rate=body["hit_rate"],
        confirmed_hits=decode_total("confirmed_hits"),
        false_alarms=decode_total("false_alarms"),
        missed_fraud=decode_total("missed_fraud"),
        confirmed_clear=decode_total("confirmed_clear"),
        false_alarm_rate=body["false_alarm_rate"],
    )
