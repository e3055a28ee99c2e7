"""The types of disputes, and their JSON decoding."""

from dataclasses import dataclass
from datetime import datetime
from typing import Literal

from ._models import Identifier, JsonObject, decode_time

DisputeState = Literal["open", "closed", "cancelled", "expired"]
Decision = Literal["suspend", "uphold", "retract"]


@dataclass(frozen=True, slots=True)
class FlagDetails:
    """How many of all members flag an identifier: in all, by category, and in the last 30 days.

    `unspecified` counts those whose reports all have their own level, and so are in no other count.
    """

    member_count: int
    flagged_by: int
    categories: dict[str, int]
    recent: int
    unspecified: int


@dataclass(frozen=True, slots=True)
class DisputeCount:
    """How many members flagged the identifier, and how many of those reviewed it in time."""

    flagged_by: int
    reviewed_by: int


@dataclass(frozen=True, slots=True)
class Dispute:
    """One of the member's own disputes. `count` is None unless `state` is `closed`."""

    dispute_id: str
    state: DisputeState
    opened_at: datetime
    review_ends_at: datetime
    count: DisputeCount | None


@dataclass(frozen=True, slots=True)
class IncomingDispute:
    """A dispute about the member's `report_ids`. `identifier` is None once no report has it.

    `report_ids` are the first 1,000 of `report_count`. The decision `suspend` or `retract` does not
    apply to `later_report_ids`, which have named the identifier only after it. This or another
    dispute suspends the identifier in `suspended_count` reports.
    """

    id: str
    report_ids: tuple[str, ...]
    identifier: Identifier | None
    received_at: datetime
    review_ends_at: datetime
    decision: Decision | None
    report_count: int = 0
    suspended_count: int = 0
    later_report_ids: tuple[str, ...] = ()


def decode_flag_details(body: JsonObject) -> FlagDetails:
    return FlagDetails(
        member_count=body["member_count"],
        flagged_by=body["flagged_by"],
        categories=dict(body["categories"]),
        recent=body["recent"],
        unspecified=body["unspecified"],
    )


def decode_dispute(body: JsonObject) -> Dispute:
    count = body["count"]
    return Dispute(
        dispute_id=body["dispute_id"],
        state=body["state"],
        opened_at=decode_time(body["opened_at"]),
        review_ends_at=decode_time(body["review_ends_at"]),
        count=count and DisputeCount(count["flagged_by"], count["reviewed_by"]),
    )


def decode_incoming_dispute(body: JsonObject) -> IncomingDispute:
    identifier = body["identifier"]
    return IncomingDispute(
        id=body["id"],
        report_ids=tuple(body["report_ids"]),
        identifier=identifier and Identifier(identifier["type"], identifier["value"]),
        received_at=decode_time(body["received_at"]),
        review_ends_at=decode_time(body["review_ends_at"]),
        decision=body["decision"],
        report_count=body["report_count"],
        suspended_count=body["suspended_count"],
        later_report_ids=tuple(body["later_report_ids"]),
    )
