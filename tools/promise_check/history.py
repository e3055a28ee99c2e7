"""The records of one run, and their file format: gzip-compressed JSON Lines.

All times are Unix seconds, read from the client's monotonic clock.
"""

import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

FORMAT_VERSION = 4
NO_RESPONSE = 0
NOT_CONNECTED = -1
PAYMENT_PREFIX = "payment@"
# Ends every query ID whose timestamp comes from a wrong clock.
SKEWED_ID_SUFFIX = "000000000000"


def get_timestamp_s(query_id: str) -> float:
    """Returns the time in the UUIDv7 `query_id`."""
    return int(query_id.replace("-", "")[:12], 16) / 1000


@dataclass
class Setup:
    """The run's name prefix, and the terms of the manifest."""

    run_id: str
    cohorts: list[list[int]]
    min_responders: int
    aggregator_count: int
    retention_s: int
    known_fraud_score_sum: int
    known_fraud_flagged_by: int

    @property
    def member_count(self) -> int:
        return sum(len(cohort) for cohort in self.cohorts)


class Content(NamedTuple):
    """One revision of a report. `identifiers` are its suspects, and `level` is its own level."""

    identifiers: frozenset[str]
    victims: frozenset[str] = frozenset()
    level: int | None = None
    revision: int = 1

    @property
    def order(self) -> tuple[int, bool]:
        """Sorts a report's states. A suspension starts in revision 1, and ends in a later one."""
        is_suspended = not self.identifiers
        return self.revision, is_suspended == (self.revision == 1)


def suspend_content(content: Content) -> Content:
    """A suspended report flags nothing, so the model lists its suspects as victims."""
    return content._replace(identifiers=frozenset(), victims=content.identifiers | content.victims)


def parse_content(record: dict[str, Any], is_legacy_suspension: bool = False) -> Content:
    """Parses the `record` of a read or an export.

    The state `expired` is valid only with `is_legacy_suspension`, at revision 2.
    """
    items = record["identifiers"]
    content = Content(
        frozenset(item["value"] for item in items if item.get("role") != "victim"),
        frozenset(item["value"] for item in items if item.get("role") == "victim"),
        record.get("level"),
        record.get("revision", 1),
    )
    suspended = {item["value"] for item in record.get("suspended_identifiers", [])}
    match record.get("state", "live"):
        case "live" if not suspended:
            return content
        case "suspended" if suspended == content.identifiers:
            return suspend_content(content)
        case "expired" if is_legacy_suspension and content.revision == 2 and not suspended:
            return suspend_content(content)
    # No write has revision 0, so the checks refuse it.
    return content._replace(revision=0)


@dataclass
class Exchange:
    """One request to one node, with its response."""

    operation: str  # query, details, save, stage, commit, amend, set_level, decide, retract or read
    member: int
    node: str
    key: str  # the query ID, payment ID or report ID
    identifiers: list[str]
    sent_s: float
    received_s: float
    status: int  # an HTTP status, NO_RESPONSE or NOT_CONNECTED
    body: str
    victims: list[str] = field(default_factory=list)
    level: int | None = None
    revision: int = 1
    requires_complete: bool = False

    def get_content(self) -> Content:
        """Returns the content that the report has if this write succeeds."""
        return Content(
            frozenset(self.identifiers), frozenset(self.victims), self.level, self.revision
        )

    def is_legacy_suspension(self) -> bool:
        """Whether this suspends a report in a history of release 0.6.0, which amends its expiry.

        Such a decision is recorded with revision 2. In later histories it keeps revision 1.
        """
        return self.operation == "decide" and self.revision == 2 and not self.identifiers

    def parse_body(self) -> dict[str, Any]:
        try:
            document = json.loads(self.body)
        except ValueError:
            return {}
        return document if isinstance(document, dict) else {}

    def get_outcome(self) -> str:
        """Returns the response's problem code, outcome, report state, refusal cause or status."""
        if self.status <= NO_RESPONSE:
            return "no_response" if self.status == NO_RESPONSE else "not_connected"
        document = self.parse_body()
        if "committed" in document:
            return "committed" if document["committed"] else "pending"
        if "decision" in document:
            return "decided"
        if "categories" in document:
            return "counted"
        names = ("code", "outcome", "state", "cause", "status")
        outcome = next((str(document[name]) for name in names if name in document), "malformed")
        return "conflict" if outcome.endswith("_conflict") else outcome

    def is_final(self) -> bool:
        return self.status == 200 and self.parse_body().get("final") is True


@dataclass
class Export:
    """One node's reports of this run, after the last fault."""

    member: int
    node: str
    live: dict[str, list[str]]
    retracted: list[str]
    # The victims, level and revision of each report in `live`.
    attributes: dict[str, tuple[list[str], int | None, int]] = field(default_factory=dict)

    def get_content(self, report_id: str) -> Content | None:
        if report_id not in self.live:
            return None
        victims, level, revision = self.attributes.get(report_id, ([], None, 1))
        return Content(frozenset(self.live[report_id]), frozenset(victims), level, revision)


@dataclass
class Decision:
    """A proposal that an aggregator lists as accepted, reduced to this run's queries."""

    aggregator: str
    ballot: list[int]
    digest: str | None
    answered: list[int]
    query_ids: list[str]
    covered: list[int] = field(default_factory=list)
    is_copy: bool = False  # a recovery read it from a peer, so it is no vote
    is_on_replaced_disk: bool = False

    def get_value(self) -> tuple[str | None, list[int], list[int]]:
        return self.digest, self.answered, self.covered


@dataclass
class Downtime:
    """An interval in which a node's process was not running, so P1 does not apply to it."""

    node: str
    start_s: float
    end_s: float
    is_pause: bool = False  # the same process continues afterwards


@dataclass
class Stall:
    """An interval in which the client itself did not run, which inflates latencies."""

    start_s: float
    end_s: float


@dataclass
class Phase:
    """The start of a named part of the run, which lasts until the next one."""

    name: str
    start_s: float
    has_wrong_clocks: bool = False
    expects_consistency: bool = False  # every verdict must count every member


@dataclass
class Failure:
    """A violation that the client saw directly, such as a node that never recovered."""

    promise: str
    message: str
    time_s: float


RECORD_TYPES = {
    "exchanges": Exchange,
    "exports": Export,
    "decisions": Decision,
    "downtimes": Downtime,
    "stalls": Stall,
    "phases": Phase,
    "failures": Failure,
}


@dataclass
class History:
    setup: Setup
    exchanges: list[Exchange] = field(default_factory=list)
    exports: list[Export] = field(default_factory=list)
    decisions: list[Decision] = field(default_factory=list)
    downtimes: list[Downtime] = field(default_factory=list)
    stalls: list[Stall] = field(default_factory=list)
    phases: list[Phase] = field(default_factory=list)
    failures: list[Failure] = field(default_factory=list)
    # The start and end of each period in which members' times may lag. Only `--faults` gives them.
    lag_periods_s: list[tuple[float, float]] = field(default_factory=list)

    def find_phase(self, time_s: float) -> Phase:
        started = (phase for phase in self.phases if phase.start_s <= time_s)
        return max(started, key=lambda phase: phase.start_s, default=Phase("whole run", 0))

    def list_downtimes(self, node: str, start_s: float, end_s: float) -> list[Downtime]:
        """Returns the downtimes of `node` that overlap the time from `start_s` to `end_s`."""
        return [
            downtime
            for downtime in self.downtimes
            if downtime.node == node and downtime.start_s <= end_s and start_s <= downtime.end_s
        ]

    def list_restarts(self, node: str, start_s: float, end_s: float) -> list[Downtime]:
        return [item for item in self.list_downtimes(node, start_s, end_s) if not item.is_pause]

    def group_exchanges(self, *operations: str) -> list[list[Exchange]]:
        """Groups the exchanges of `operations` that reached a node by member and key."""
        groups: dict[tuple[int, str], list[Exchange]] = {}
        for exchange in self.exchanges:
            if exchange.operation in operations and exchange.status != NOT_CONNECTED:
                groups.setdefault((exchange.member, exchange.key), []).append(exchange)
        return list(groups.values())


def save_history(history: History, path: Path) -> None:
    with gzip.open(path, "wt", compresslevel=3) as file:
        print(json.dumps([FORMAT_VERSION, vars(history.setup)]), file=file)
        for name in RECORD_TYPES:
            for record in getattr(history, name):
                print(json.dumps([name, vars(record)]), file=file)


def load_history(path: Path) -> History:
    with gzip.open(path, "rt") as file:
        version, setup = json.loads(next(file))
        if not 1 <= version <= FORMAT_VERSION:
            raise ValueError(f"{path} has format version {version}, expected 1 to {FORMAT_VERSION}")
        history = History(Setup(**setup))
        for line in file:
            name, fields = json.loads(line)
            getattr(history, name).append(RECORD_TYPES[name](**fields))
    return history
