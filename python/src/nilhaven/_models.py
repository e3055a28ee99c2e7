"""Request and response types, and their JSON encoding."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, Literal, get_args
from uuid import UUID

IdentifierType = Literal[
    "iban",
    "uk_account",
    "us_account",
    "card",
    "phone",
    "email",
    "device",
    "ip",
    "cpf",
    "cnpj",
    "lei",
    "upi",
    "pix",
    "in_account",
    "br_account",
    "au_account",
]
Category = Literal[
    "mule_account",
    "authorized_push_payment",
    "account_takeover",
    "identity_fraud",
    "card_fraud",
    "first_party",
    "other",
]
Verdict = Literal["clear", "suspicious", "known_fraud"]
RefusalCause = Literal["too_few_responders", "quorum_unreachable", "overloaded"]
ReportOutcome = Literal["created", "duplicate", "conflict", "retracted", "amended", "not_found"]
ReportState = Literal["live", "expired", "retracted", "suspended"]
Role = Literal["suspect", "victim"]
Scope = Literal["query", "report", "admin", "read", "submit", "audit"]
JsonObject = dict[str, Any]


@dataclass(frozen=True, slots=True)
class Identifier:
    """An identifier in any ordinary spelling. `country` is for national phone numbers.

    Only a report sends `role`. A victim's identifier is stored and searchable, and flags nothing.
    """

    type: IdentifierType
    value: str = field(repr=False)
    country: str | None = None
    role: Role | None = None


@dataclass(frozen=True, slots=True)
class IdentifierResult:
    """The sum of the counted members' levels, and how many of them have a level above 0.

    If a member has falsified them, `tampered` is true, both are 0 and the verdict is `suspicious`.
    """

    verdict: Verdict
    score_sum: int = field(repr=False)
    flagged_by: int = field(repr=False)
    tampered: bool = field(default=False, repr=False)


@dataclass(frozen=True, slots=True)
class SkippedIdentifier:
    """An invalid identifier of a query with `skip_invalid`. No member was asked about it."""

    code: str
    field: str
    detail: str


@dataclass(frozen=True, slots=True)
class VerdictResponse:
    """A verdict. `verdict` is the worst in `identifiers`, which has the order of the request.

    `members_counted` of the consortium's `member_count` members have their reports in the sums,
    and `responders` of those answered live. Unless `complete`, `clear` may miss a report.
    With `may_include_expired`, a cover or a power cut may make a report count after its expiry.
    With `may_use_former_report_age`, a report may count, or be missing, by an earlier maximum age.
    """

    query_id: UUID
    verdict: Verdict
    responders: int
    min_responders: int
    identifiers: tuple[IdentifierResult | SkippedIdentifier, ...]
    members_counted: int
    member_count: int
    complete: bool
    may_include_expired: bool = False
    may_use_former_report_age: bool = False

    def __str__(self) -> str:
        prefix = "" if self.complete else "incomplete: "
        counts = f"{self.members_counted} of {self.member_count} members counted"
        notes = [prefix + counts]
        skipped_count = sum(isinstance(entry, SkippedIdentifier) for entry in self.identifiers)
        if skipped_count:
            notes.append(f"{skipped_count} of {len(self.identifiers)} identifiers not checked")
        # An expired report can only raise a verdict.
        if self.may_include_expired and self.verdict != "clear":
            notes.append("possibly with expired reports")
        if self.may_use_former_report_age:
            notes.append("possibly by a former maximum report age")
        return f"{self.verdict} ({'; '.join(notes)})"


@dataclass(frozen=True, slots=True)
class Refusal:
    """No verdict. Unless `final`, a retry with `query_id` may still get one."""

    query_id: UUID
    final: bool
    cause: RefusalCause
    min_responders: int


@dataclass(frozen=True, slots=True)
class Report:
    """A fraud report. `report_id` is the caller's reference, and makes a retry count once.

    With `level`, from 1 to 4, the report has that level and the member's scorer does not read it.
    """

    report_id: str
    identifiers: Sequence[Identifier]
    category: Category
    confirmed_at: datetime
    amount_minor: int | None = None
    currency: str | None = None
    expires_at: datetime | None = None
    level: int | None = field(default=None, repr=False)


@dataclass(frozen=True, slots=True)
class LevelChange:
    """A new `level` for a saved report. It applies only if `revision` exceeds the saved one."""

    report_id: str
    revision: int
    level: int | None = field(repr=False)


@dataclass(frozen=True, slots=True)
class SavedReport:
    """A report as the member stores it, with its identifiers in canonical spelling.

    It does not count for its `suspended_identifiers`. If that is all, a live one is `suspended`.
    """

    report: Report
    state: ReportState
    revision: int = 1
    suspended_identifiers: tuple[Identifier, ...] = ()


@dataclass(frozen=True, slots=True)
class TokenInfo:
    """An API token without its secret."""

    name: str
    scopes: tuple[Scope, ...]
    revoked: bool
    expires_at: datetime | None = None


# The reports of a page, and the `after` of the next one.
ReportPage = tuple[list[SavedReport], str | None]


def drop_none(fields: JsonObject) -> JsonObject:
    return {name: value for name, value in fields.items() if value is not None}


def encode_time(name: str, time: datetime | None) -> str | None:
    if time is None:
        return None
    if time.utcoffset() is None:
        raise ValueError(f"{name} has no time zone; set tzinfo, for example to timezone.utc")
    return time.isoformat()


def decode_time(text: str) -> datetime:
    # Python 3.10 accepts neither "Z" nor a fraction with 1 or 2 digits.
    padded = re.sub(r"\.(\d+)", lambda match: f".{match[1]:0<6.6}", text)
    return datetime.fromisoformat(padded.replace("Z", "+00:00"))


def encode_identifiers(identifiers: Sequence[Identifier]) -> list[JsonObject]:
    return [
        drop_none({"type": item.type, "value": item.value, "country": item.country})
        for item in identifiers
    ]


def encode_report(report: Report) -> JsonObject:
    identifiers = list(report.identifiers)
    pairs = zip(identifiers, encode_identifiers(identifiers), strict=True)
    return drop_none(
        {
            "report_id": report.report_id,
            "identifiers": [drop_none({**fields, "role": item.role}) for item, fields in pairs],
            "category": report.category,
            "confirmed_at": encode_time("confirmed_at", report.confirmed_at),
            "amount_minor": report.amount_minor,
            "currency": report.currency,
            "expires_at": encode_time("expires_at", report.expires_at),
            "level": report.level,
        }
    )


def encode_level_change(change: LevelChange) -> JsonObject:
    return {"report_id": change.report_id, "revision": change.revision, "level": change.level}


def decode_saved_report(body: JsonObject) -> SavedReport:
    report = Report(
        report_id=body["report_id"],
        identifiers=[
            Identifier(item["type"], item["value"], role=item.get("role"))
            for item in body["identifiers"]
        ],
        category=body["category"],
        confirmed_at=decode_time(body["confirmed_at"]),
        amount_minor=body.get("amount_minor"),
        currency=body.get("currency"),
        expires_at=decode_time(body["expires_at"]) if body.get("expires_at") else None,
        level=body.get("level"),
    )
    suspended = tuple(
        Identifier(item["type"], item["value"]) for item in body.get("suspended_identifiers", [])
    )
    return SavedReport(report, body["state"], body["revision"], suspended)


def decode_report_page(page: JsonObject) -> ReportPage:
    return [decode_saved_report(record) for record in page["reports"]], page["next_after"]


def decode_token_info(token: JsonObject) -> TokenInfo:
    expires_at = decode_time(token["expires_at"]) if token.get("expires_at") else None
    return TokenInfo(token["name"], tuple(token["scopes"]), token["revoked"], expires_at)


def decode_outcome(receipt: JsonObject) -> ReportOutcome:
    outcome: ReportOutcome = receipt["outcome"]
    if outcome not in get_args(ReportOutcome) or "report_id" not in receipt:
        raise ValueError("the body is not a report's receipt")
    return outcome


def decode_outcomes(expected_count: int, response: JsonObject) -> list[ReportOutcome]:
    if (result_count := len(response["results"])) != expected_count:
        raise ValueError(f"expected {expected_count} results, found {result_count}")
    return [decode_outcome(receipt) for receipt in response["results"]]


def decode_identifier_entry(entry: JsonObject) -> IdentifierResult | SkippedIdentifier:
    if "error" in entry:
        error = entry["error"]
        return SkippedIdentifier(error["code"], error["field"], error["detail"])
    return IdentifierResult(
        entry["verdict"], entry["score_sum"], entry["flagged_by"], entry.get("tampered", False)
    )


def decode_query_response(body: JsonObject) -> VerdictResponse | Refusal:
    query_id = UUID(body["query_id"])
    if body["status"] == "not_enough_members":
        return Refusal(query_id, body["final"], body["cause"], body["min_responders"])
    if body["status"] != "verdict" or body["verdict"] not in get_args(Verdict):
        raise ValueError("the body is neither a verdict nor a refusal")
    return VerdictResponse(
        query_id=query_id,
        verdict=body["verdict"],
        responders=body["responders"],
        min_responders=body["min_responders"],
        identifiers=tuple(map(decode_identifier_entry, body["identifiers"])),
        members_counted=body["members_counted"],
        member_count=body["member_count"],
        complete=body["complete"],
        may_include_expired=body.get("may_include_expired", False),
        may_use_former_report_age=body.get("may_use_former_report_age", False),
    )
