#!/usr/bin/env python3
"""Follows sampled queries through a hop trace, and prints the milliseconds of each segment.

No clocks are compared: a link's delay is half the sum of its two directions' minimum
differences, and a frame's wait is its difference less that direction's minimum.
"""

import argparse
import itertools
import statistics
import struct
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

(ARRIVED, STARTED, TICK, JOINED_REQUEST, EVALUATION_STARTED, JOINED_BATCH) = range(6)
(SCORED, CLOSED, VOTED, SYNCED, FINISHED, REPLIED) = range(6, 12)
# A message's kind is that of its entry into an outbox. `SENT` and `RECEIVED` are added to it.
(FORWARD, EVALUATE, EVALUATED, SUBMIT, BATCH, REPLY, ACCEPT, SHARES, OUTCOME, PING) = range(
    16, 46, 3
)
SENT, RECEIVED = 1, 2
FIRST_MEMBER_NODE = 256
TIME_UNIT_MS = 0.01
# A query is closed up to this long before its cut-off, together with one that has reached it.
CUT_OFF_TOLERANCE_MS = 2.5
LIMIT_SEGMENTS = ("link", "scoring delay")
OUTCOME_NAMES = ("complete", "incomplete", "lost")


@dataclass(frozen=True, slots=True)
class Event:
    time: float
    node: int
    peer: int
    value: int


class MissingEventError(Exception):
    """The path of a query ends before the named segment."""


def format_node(node: int) -> str:
    if node < FIRST_MEMBER_NODE:
        return f"a{node}"
    return f"m{(node - FIRST_MEMBER_NODE) >> 4:02}-{node & 15}"


def read_events(path: Path) -> Iterator[tuple[int, int, Event]]:
    """Yields the kind, the ID and the rest of each event. A truncated last block is ignored."""
    data = subprocess.run(["zstd", "-dcq", path], capture_output=True, check=False).stdout
    node, offset = int(path.name.split("-")[0]), 0
    while offset + 16 <= len(data):
        count, start = struct.unpack_from("<QQ", data, offset)
        offset += 16
        if offset + 15 * count > len(data):
            return
        columns = []
        for code in "IBHII":
            columns.append(struct.unpack_from(f"<{count}{code}", data, offset))
            offset += count * struct.calcsize(code)
        times = itertools.accumulate(columns[0])
        for time, kind, peer, key, value in zip(times, *columns[1:], strict=True):
            yield kind, key, Event((start + time) * TIME_UNIT_MS, node, peer, value)


class Trace:
    def __init__(self, directory: Path, jitter_ms: float) -> None:
        self.jitter_ms = jitter_ms
        self.events: dict[tuple[int, int], list[Event]] = defaultdict(list)
        for path in directory.rglob("*.trace.zst"):
            for kind, key, event in read_events(path):
                self.events[kind, key].append(event)
        self.syncs: dict[int, list[tuple[int, float]]] = defaultdict(list)
        self.min_delays: dict[tuple[int, int], float] = {}
        for (kind, key), events in list(self.events.items()):
            if kind == SYNCED:
                for event in events:
                    self.syncs[event.node].append((key, event.time))
            elif kind >= FORWARD and (kind - FORWARD) % 3 == RECEIVED:
                self.update_min_delays(self.events.get((kind - 1, key), []), events)

    def update_min_delays(self, sends: list[Event], receipts: list[Event]) -> None:
        counts = Counter((event.node, event.peer, event.value) for event in sends)
        times = {(event.node, event.peer, event.value): event.time for event in sends}
        for event in receipts:
            if counts[event.peer, event.node, event.value] == 1:
                delay = event.time - times[event.peer, event.node, event.value]
                link = (event.peer, event.node)
                self.min_delays[link] = min(delay, self.min_delays.get(link, delay))

    def list_events(
        self, kind: int, key: int, node: int | None = None, peer: int | None = None
    ) -> list[Event]:
        """Returns the matching events, in the order of time for any one node."""
        return [
            event
            for event in self.events.get((kind, key), [])
            if node in (None, event.node) and peer in (None, event.peer)
        ]

    def split_delay(self, send: Event, receipt: Event) -> tuple[float, float]:
        """Returns the link's mean delay, and the frame's wait beyond it."""
        delay = receipt.time - send.time
        forward = self.min_delays.get((send.node, receipt.node), delay)
        backward = self.min_delays.get((receipt.node, send.node), forward)
        is_sibling = min(send.node, receipt.node) >= FIRST_MEMBER_NODE
        jitter = 0 if is_sibling else self.jitter_ms
        return (forward + backward) / 2 + jitter, delay - forward - jitter


def get_event(events: list[Event], index: int, segment: str) -> Event:
    if not -len(events) <= index < len(events):
        raise MissingEventError(segment)
    return events[index]


@dataclass
class QueryPath:
    """The critical path of one query, up to the event `cursor`."""

    trace: Trace
    query: int
    cursor: Event
    total_ms: float
    outcome: int
    segments: dict[str, tuple[float, int]] = field(default_factory=dict)
    """The milliseconds of each segment, with the node that owns them."""
    tags: set[str] = field(default_factory=set)
    end: str = ""

    def advance_to(self, segment: str, event: Event) -> None:
        self.segments[segment] = (event.time - self.cursor.time, event.node)
        self.cursor = event

    def follow_event(self, segment: str, kind: int, key: int, peer: int | None = None) -> Event:
        events = self.trace.list_events(kind, key, self.cursor.node, peer)
        self.advance_to(segment, get_event(events, 0, segment))
        return self.cursor

    def follow_message(self, hop: str, kind: int, key: int, receipt: Event, index: int = 0) -> None:
        """Follows message `index` of its link from its outbox to `receipt`."""
        if receipt.node == self.cursor.node:
            self.advance_to(f"{hop} arrival wait", receipt)
            return
        sends = self.trace.list_events(kind + SENT, key, self.cursor.node, receipt.node)
        sends = [event for event in sends if event.value == receipt.value]
        self.advance_to(f"{hop} frame wait", get_event(sends, index, f"{hop} frame wait"))
        link_ms, wait_ms = self.trace.split_delay(self.cursor, receipt)
        self.segments[f"{hop} link"] = (link_ms, receipt.node)
        self.segments[f"{hop} arrival wait"] = (wait_ms, receipt.node)
        self.cursor = receipt

    def follow_evaluation(self, threshold: int) -> None:
        trace, gateway = self.trace, self.cursor.node
        self.follow_event("1 tick", TICK, self.query)
        requests = {event.value for event in trace.list_events(JOINED_REQUEST, self.query, gateway)}
        if not requests:
            self.tags.add("all tokens cached")
            return
        quorums = []
        for request in requests:
            replies = trace.list_events(EVALUATED + RECEIVED, request, gateway)
            if replies:
                quorums.append((get_event(replies, threshold - 1, "2 link"), request))
        if not quorums:
            self.tags.add("joined an earlier OPRF request")
            return
        reply, request = max(quorums, key=lambda quorum: quorum[0].time)
        self.follow_event("1 blinding, with its job", EVALUATE, request)
        self.follow_event("1 wait before an OPRF hedge", EVALUATE, request, reply.peer)
        receipts = trace.list_events(EVALUATE + RECEIVED, request, reply.peer)
        self.follow_message("1", EVALUATE, request, get_event(receipts, 0, "1 link"))
        self.follow_event("2 handover to the OPRF job", EVALUATION_STARTED, request)
        self.follow_event("2 evaluation", EVALUATED, request)
        self.follow_message("2", EVALUATED, request, reply)

    def follow_scoring(self, batch: int, close: Event) -> None:
        """Follows the last reply before `close` that could have added a member."""
        trace, coordinator = self.trace, close.node
        replies = trace.list_events(REPLY + RECEIVED, batch, coordinator)
        live: dict[int, Event] = {}
        replies = [reply for reply in replies if reply.time <= close.time]
        for reply in replies:
            if reply.value == 0:
                live.setdefault((reply.peer - FIRST_MEMBER_NODE) >> 4, reply)
        covers = [reply for reply in replies if reply.value and reply.value - 1 not in live]
        reply = get_event(sorted([*live.values(), *covers], key=lambda e: e.time), -1, "5 link")
        self.tags.add("last reply is a cover" if reply.value else "last reply is scores")
        sends = trace.list_events(REPLY + SENT, batch, reply.peer, coordinator)
        send = get_event([event for event in sends if event.value == reply.value], 0, "5 link")
        scorings = [
            (abs(event.time + event.value / 1000 - send.time), index, event)
            for index, event in enumerate(trace.list_events(SCORED, batch, reply.peer))
        ]
        if not scorings:
            raise MissingEventError("5 scoring")
        _, index, scored = min(scorings)
        requests = trace.list_events(BATCH + SENT, batch, coordinator, reply.peer)
        request = get_event(requests, index, "4 link")
        if request.time - self.cursor.time > 2:
            self.tags.add("last reply answers a later request")
        kind = "a cover" if reply.value else "scores"
        self.advance_to(f"4 wait before asking for {kind}", request)
        receipts = trace.list_events(BATCH + RECEIVED, batch, reply.peer)
        self.follow_message("4", BATCH, batch, get_event(receipts, index, "4 link"), index)
        self.advance_to("5 scoring, with its step", scored)
        self.advance_to(
            "5 scoring delay", Event(scored.time + scored.value / 1000, scored.node, 0, 0)
        )
        self.follow_message("5", REPLY, batch, reply)

    def follow_decision(self, threshold: int) -> None:
        trace, query, gateway = self.trace, self.query, self.cursor.node
        first = self.follow_event("3 finalizing, with its job", SUBMIT, query)
        joins = trace.list_events(JOINED_BATCH, query)
        self.tags |= {"scored twice"} if len(joins) > 1 else set()
        self.tags |= {"submitted twice"} if trace.list_events(SUBMIT, query)[1:] else set()
        shares: dict[int, Event] = {}
        for event in trace.list_events(SHARES + RECEIVED, query, gateway):
            shares.setdefault(event.peer, event)
        quorum = list(shares.values())[threshold - 1 : threshold]
        accepts = trace.list_events(ACCEPT + RECEIVED, query, quorum[0].peer if quorum else None)
        coordinator = accepts[0].peer if accepts else first.peer
        if coordinator == first.peer:
            receipts = trace.list_events(SUBMIT + RECEIVED, query, coordinator)
            self.follow_message("3", SUBMIT, query, get_event(receipts, 0, "3 link"))
        else:
            # The only segment that compares two clocks.
            self.tags.add("decided by a successor")
            self.advance_to(
                "3 takeover",
                get_event(trace.list_events(JOINED_BATCH, query, coordinator), 0, "3 takeover"),
            )
        batch = self.follow_event("4 batch wait", JOINED_BATCH, query).value
        close = get_event(trace.list_events(CLOSED, query, coordinator), 0, "5 closing")
        self.follow_scoring(batch, close)
        is_cut_off = close.value / 1000 <= CUT_OFF_TOLERANCE_MS
        self.tags |= {"closed at the cut-off"} if is_cut_off else set()
        self.advance_to(
            "5 wait for the cut-off" if is_cut_off else "5 closing, with decoding", close
        )
        self.follow_event("6 wait for promises", ACCEPT, query)
        share = get_event(quorum, 0, "7 link")
        self.follow_message("6", ACCEPT, query, get_event(accepts, 0, "6 link"))
        sequence = self.follow_event("7 handover to the vote job", VOTED, query).value
        self.follow_event("7 computing shares", SHARES, query)
        synced_at = min(
            (time for number, time in trace.syncs[share.peer] if number >= sequence), default=0.0
        )
        self.advance_to("7 sync", Event(max(synced_at, self.cursor.time), share.peer, 0, 0))
        self.follow_message("7", SHARES, query, share)

    def follow_query(self, threshold: int) -> None:
        trace, query, entry = self.trace, self.query, self.cursor.node
        self.segments["0 HTTP request"] = (self.cursor.value / 1000, entry)
        self.follow_event("0 wait for a step", STARTED, query)
        forwards = trace.list_events(FORWARD + RECEIVED, query)
        is_forwarded = bool(forwards) and not trace.list_events(TICK, query, entry)
        if is_forwarded:
            self.tags.add("forwarded")
            self.follow_message("0 forwarding", FORWARD, query, forwards[0])
        self.follow_evaluation(threshold)
        self.follow_decision(threshold)
        if self.outcome == OUTCOME_NAMES.index("lost"):
            raise MissingEventError("the deadline")
        self.follow_event("7 opening", FINISHED, query)
        if is_forwarded:
            receipts = trace.list_events(OUTCOME + RECEIVED, query, entry)
            self.follow_message("8 return", OUTCOME, query, get_event(receipts, 0, "8 return"))
        self.follow_event("8 wait for the HTTP handler", REPLIED, query)

    def get_time(self, segment: str) -> float:
        return self.segments.get(segment, (0.0, 0))[0]

    def compute_limit(self) -> float:
        return sum(
            time for name, (time, _) in self.segments.items() if name.endswith(LIMIT_SEGMENTS)
        )


def list_paths(trace: Trace, skip_s: float, threshold: int) -> list[QueryPath]:
    """Follows each query that starts `skip_s` after the first, and whose ID was sent only once."""
    arrivals = {key: events for (kind, key), events in trace.events.items() if kind == ARRIVED}
    if not arrivals:
        raise SystemExit("the directory holds no *.trace.zst file with a query")
    start = min(events[0].time for events in arrivals.values()) + 1000 * skip_s
    paths = []
    for query, (arrival, *retries) in arrivals.items():
        replies = trace.list_events(REPLIED, query, arrival.node)
        if retries or arrival.time < start or not replies:
            continue
        ends = trace.list_events(FINISHED, query, arrival.node)
        total_ms = replies[0].time - arrival.time + arrival.value / 1000
        path = QueryPath(trace, query, arrival, total_ms, ends[0].value if ends else 2)
        try:
            path.follow_query(threshold)
        except MissingEventError as error:
            path.end = str(error)
        paths.append(path)
    return paths


def order_segments(paths: list[QueryPath]) -> list[str]:
    """Returns every segment's name, after those that precede it in any path."""
    names: list[str] = []
    for sequence in sorted({tuple(path.segments) for path in paths}, key=len, reverse=True):
        for previous, name in itertools.pairwise(["", *sequence]):
            if name not in names:
                names.insert(names.index(previous) + 1 if previous else 0, name)
    return names


def format_nodes(segment: str, paths: list[QueryPath]) -> str:
    """Formats the mean of `segment` at the median, the 90% and the last node with 10 samples."""
    samples = defaultdict(list)
    for path in paths:
        if segment in path.segments:
            time, node = path.segments[segment]
            samples[node].append(time)
    means = sorted((statistics.fmean(times), node) for node, times in samples.items() if times[9:])
    if not means:
        return " | | "
    median, high, last = (means[int(len(means) * part)] for part in (0.5, 0.9, 0.9999))
    return f"{median[0]:5.1f} | {high[0]:5.1f} | {last[0]:5.1f} {format_node(last[1])}"


def print_report(paths: list[QueryPath]) -> None:
    verdicts = sorted((path for path in paths if not path.end), key=lambda path: path.total_ms)
    count = len(verdicts)
    groups = {
        "typical": verdicts[count * 45 // 100 : count * 55 // 100],
        "slowest 1%": verdicts[count * 99 // 100 :],
        "mean": verdicts,
        "incomplete": [path for path in verdicts if path.outcome == 1],
        "lost late": [path for path in paths if path.end == "the deadline"],
    }

    def print_row(name: str, values: list[list[float]], nodes: str = " | | ") -> None:
        cells = [f"{statistics.fmean(group):6.1f}" if group else " " * 6 for group in values]
        print(f"| {name:38} | {' | '.join(cells)} | {nodes} |")

    print(f"| ms | {' | '.join(groups)} | median node | 90% | last node |\n|{'---|' * 9}")
    members = list(groups.values())
    for name in order_segments(verdicts):
        times = [[path.get_time(name) for path in group] for group in members]
        print_row(name, times, format_nodes(name, verdicts))
    sums = [[sum(time for time, _ in path.segments.values()) for path in g] for g in members]
    print_row("sum of the segments", sums)
    print_row(
        "links and scoring delay on the path", [[p.compute_limit() for p in g] for g in members]
    )
    print_row("total at the gateway", [[path.total_ms for path in group] for group in members])
    print_row("queries", [[len(group)] for group in members])
    for tag in sorted({tag for path in paths for tag in path.tags}):
        print_row(f"% {tag}", [[100 * (tag in path.tags) for path in group] for group in members])
    print("\nOutcomes:", dict(Counter(OUTCOME_NAMES[path.outcome] for path in paths)))
    ends = Counter(f"{OUTCOME_NAMES[path.outcome]} before {path.end}" for path in paths if path.end)
    print("Paths that end early:", dict(ends.most_common()))
    for role, segment in [
        ("Coordinators", "4 batch wait"),
        ("Last OPRF servers", "2 evaluation"),
        ("Last acceptors", "7 sync"),
    ]:
        nodes = Counter(path.segments[segment][1] for path in paths if segment in path.segments)
        print(f"{role}:", {format_node(node): total for node, total in sorted(nodes.items())})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the logs of one run, at any depth")
    parser.add_argument("--skip-s", type=float, default=3, help="the warm-up")
    parser.add_argument("--threshold", type=int, default=3, help="t, the size of a quorum")
    parser.add_argument(
        "--jitter-ms",
        type=float,
        default=1.3,
        help="a link's mean delay less its minimum; the default suits the workloads' jitter_ms = 2",
    )
    arguments = parser.parse_args()
    trace = Trace(arguments.directory, arguments.jitter_ms)
    print_report(list_paths(trace, arguments.skip_s, arguments.threshold))


if __name__ == "__main__":
    main()
