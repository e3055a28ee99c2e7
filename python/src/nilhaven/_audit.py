"""The entries of a member's audit log, and the reason that calls give to it."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from datetime import datetime
from urllib.parse import quote

from ._models import JsonObject, decode_time

REASON: ContextVar[str | None] = ContextVar("nilhaven_audit_reason", default=None)


@dataclass(frozen=True, slots=True)
class AuditEntry:
    """One request in the audit log. `nilhaven audit verify` checks the chain of hashes."""

    sequence: int
    time: datetime | None
    node: int
    caller: str
    action: str
    detail: str | None
    reason: str | None
    report_count: int
    hash: str
    restored_from: int | None = None
    """If the entry was restored from a backup, its `sequence` in the log that first recorded it."""


@dataclass(frozen=True, slots=True)
class AuditPage:
    """Entries in ascending order. Only a page whose `next_after` is None is the last."""

    entries: list[AuditEntry]
    next_after: int | None


@contextmanager
def audit_reason(reason: str) -> Iterator[None]:
    """Give `reason` to the audit log for the calls of this thread or task within the block."""
    reset_token = REASON.set(reason)
    try:
        yield
    finally:
        REASON.reset(reset_token)


def create_reason_headers() -> dict[str, str] | None:
    reason = REASON.get()
    return None if reason is None else {"Nilhaven-Reason": quote(reason)}


def decode_audit_entry(entry: JsonObject) -> AuditEntry:
    return AuditEntry(
        sequence=entry["sequence"],
        time=decode_time(entry["time"]) if "time" in entry else None,
        node=entry["node"],
        caller=entry["caller"],
        action=entry["action"],
        detail=entry.get("detail"),
        reason=entry.get("reason"),
        report_count=entry["report_count"],
        hash=entry["hash"],
        restored_from=entry["restored_from"]["sequence"] if "restored_from" in entry else None,
    )


def decode_audit_page(page: JsonObject) -> AuditPage:
    return AuditPage([decode_audit_entry(entry) for entry in page["entries"]], page["next_after"])
