"""Retries, hedging and node selection."""

import asyncio
import json
import math
import random
import time
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

from ._errors import ProblemError, UnavailableError, UnexpectedResponseError
from ._models import RefusalCause
from ._outliers import DecayingCount, find_outliers
from ._transport import Request, Response, Transport

T = TypeVar("T")
Outcome = Response | ConnectionError

# Time for which a node that answered with a failure is tried after the healthy ones.
SUSPICION_PERIOD_S = 5.0
# Time between probes of an unreachable node, and the timeout of each.
PROBE_INTERVAL_S = 0.5
INITIAL_BACKOFF_S = 0.025
MAX_BACKOFF_S = 1.0
# A running node answers a query within this time.
QUERY_DEADLINE_S = 0.2
QUERY_HEDGE_DELAY_S = 0.22
# The latest time in a call until which a refusal waits. The margin is for the timer's resolution.
MAX_REFUSAL_DELAY_S = QUERY_DEADLINE_S - 0.002
# A query takes over half of that, so its own silence shows a paused node too late. A node that is
# silent for this long gets a probe, and has this long again, plus two round trips, to answer.
SILENCE_LIMIT_S = 0.02


@dataclass(frozen=True, slots=True)
class RetryPolicy:
    """`timeout_s` limits the whole call, and `attempt_timeout_s` the wait for one node.

    After `hedge_delay_s` without a response the next node is asked too, and the first answer
    counts. With `None`, a query is hedged once its node misses a probe, and other calls are not
    hedged.
    """

    timeout_s: float
    attempt_timeout_s: float
    hedge_delay_s: float | None = None


@dataclass(eq=False, slots=True)
class Node:
    url: str
    # True from a missing response until the next response, to a call or to a probe.
    is_unreachable: bool = False
    suspected_until: float = 0.0
    last_response_at: float = 0.0
    last_probe_at: float = 0.0
    round_trip_s: float = 0.0
    # Queries that were late, were refused provisionally, or found the node silent.
    miss_score: DecayingCount = field(default_factory=DecayingCount)
    # Queries that were refused as `overloaded`, which is not a miss.
    overload_score: DecayingCount = field(default_factory=DecayingCount)


class NodePool:
    """One member's nodes and their health, for use on one event loop."""

    def __init__(self, urls: Sequence[str], transport: Transport) -> None:
        self._nodes = [Node(url) for url in dict.fromkeys(urls)]
        # Short-lived processes would otherwise all use the first node.
        self._offset = random.randrange(len(urls))
        self._transport = transport
        self._probes: set[asyncio.Task[None]] = set()

    async def close(self) -> None:
        probes = [probe for probe in self._probes if not probe.get_loop().is_closed()]
        for probe in probes:
            probe.cancel()
        await asyncio.gather(*probes, return_exceptions=True)
        await self._transport.close()

    async def execute(
        self,
        request: Request[T],
        policy: RetryPolicy,
        *,
        is_query: bool = False,
        get_provisional_cause: Callable[[T], RefusalCause | None] = lambda _: None,
        provisional_retries: int = 0,
    ) -> T:
        """Send `request` until a response is accepted, an error is permanent, or time runs out.

        A response for which `get_provisional_cause` returns a cause is retried
        `provisional_retries` times, and is the result if no final one arrives. After that it waits
        only for the attempts in flight, until their nodes miss a probe or the query's deadline is
        due.
        """
        refusal_deadline = time.monotonic() + MAX_REFUSAL_DELAY_S
        body = None if request.body is None else json.dumps(request.body).encode()
        sent_at: dict[Node, float] = {}

        async def send_attempt(node: Node) -> Outcome:
            sent_at[node] = time.monotonic()
            return await self._send_request(
                node, request.method, request.path, body, policy.attempt_timeout_s, request.headers
            )

        def find_hedge_time(node: Node, started_at: float) -> float:
            if policy.hedge_delay_s is not None:
                return started_at + policy.hedge_delay_s
            if is_query:
                return min(started_at + QUERY_HEDGE_DELAY_S, self._watch_node(node, started_at))
            return math.inf

        def find_refusal_time() -> float:
            times = [
                self._watch_node(node, sent_at[node]) for node in schedule.list_awaited_nodes()
            ]
            return min(refusal_deadline, max(times, default=0.0))

        def record_silence(node: Node, now: float) -> None:
            if is_query and not node.is_unreachable:
                node.miss_score.record_event(now)
            node.is_unreachable = True

        # A query's attempt times out soon enough, and its hedge has no time for a handshake.
        reset_connections = None if is_query else self._transport.reset_connections
        schedule = AttemptSchedule(
            self._order_nodes(),
            send_attempt,
            find_hedge_time,
            record_silence,
            reset_connections,
            policy.timeout_s,
        )
        provisional: list[T] = []
        last_error: Exception | None = None
        misrouted_nodes: set[Node] = set()
        try:
            while completed := await schedule.wait_for_outcome():
                node, outcome = completed
                misrouted_nodes.discard(node)
                now = time.monotonic()
                is_late = is_query and now - sent_at[node] > QUERY_DEADLINE_S
                if is_late:
                    node.miss_score.record_event(now)
                if isinstance(outcome, ConnectionError):
                    # A running node's problem document explains more than a stopped node's error.
                    if not isinstance(last_error, ProblemError):
                        last_error = outcome
                    schedule.retry_node(node, 0)
                    continue
                is_overloaded = False
                try:
                    result = outcome.decode_body(request.decode)
                    refusal_cause = get_provisional_cause(result)
                    is_overloaded = refusal_cause == "overloaded"
                    if refusal_cause and not is_late:
                        score = node.overload_score if is_overloaded else node.miss_score
                        score.record_event(now)
                    if refusal_cause is None:
                        return result
                    provisional.append(result)
                    if len(provisional) > provisional_retries:
                        schedule.stop_attempts(find_refusal_time)
                        continue
                except UnexpectedResponseError as error:
                    if not outcome.is_transient_failure():
                        misrouted_nodes.add(node)
                        if len(misrouted_nodes) == len(self._nodes) and not provisional:
                            raise
                    if is_query and not is_late:
                        node.miss_score.record_event(now)
                    if not isinstance(last_error, ProblemError):
                        last_error = error
                except ProblemError as error:
                    if error.needs_operator or not outcome.is_transient_failure():
                        raise
                    last_error = error
                # Avoiding an overloaded node would overload the others.
                schedule.retry_node(node, outcome.retry_after_s, is_suspected=not is_overloaded)
            if len(provisional) <= provisional_retries:
                for node in schedule.list_awaited_nodes():
                    self._transport.reset_connections(node.url)
        finally:
            schedule.cancel_attempts()
        if provisional:
            return provisional[-1]
        cause = last_error or "no node answered"
        message = f"no attempt succeeded within {policy.timeout_s} s: {cause}"
        raise UnavailableError(message) from last_error

    async def _send_request(
        self,
        node: Node,
        method: str,
        path: str,
        body: bytes | None,
        timeout_s: float,
        headers: dict[str, str] | None = None,
    ) -> Outcome:
        try:
            response = await self._transport.send_request(
                method, node.url, path, body, timeout_s, headers
            )
        except ConnectionError as error:
            node.is_unreachable = True
            return error
        node.is_unreachable = False
        node.last_response_at = time.monotonic()
        return response

    def _watch_node(self, node: Node, started_at: float) -> float:
        """Return the time until which `node` counts as running, and probe it if that is due."""
        if node.last_probe_at <= node.last_response_at:
            probe_at = max(node.last_response_at, started_at) + SILENCE_LIMIT_S
            if time.monotonic() < probe_at:
                return probe_at
            self._start_probe(node)
        return node.last_probe_at + SILENCE_LIMIT_S + 2 * node.round_trip_s

    def _order_nodes(self) -> list[Node]:
        """Return the healthy nodes in rotation, the outliers, the suspected, then the unreachable.

        Probes the unreachable ones, so that no call has to find out whether they are back.
        """
        now = time.monotonic()
        healthy, others = [], []
        for node in self._nodes:
            if node.is_unreachable and node.last_probe_at + PROBE_INTERVAL_S <= now:
                self._start_probe(node)
            if node.is_unreachable or node.suspected_until > now:
                others.append(node)
            else:
                healthy.append(node)
        others.sort(key=lambda node: (node.is_unreachable, node.suspected_until))
        outlier_indexes = find_outliers(
            [node.miss_score.get_value(now) for node in healthy],
            [node.overload_score.get_value(now) for node in healthy],
            len(self._nodes),
        )
        outliers = [healthy[index] for index in outlier_indexes]
        healthy = [node for node in healthy if node not in outliers]
        self._offset += 1
        offset = self._offset % max(len(healthy), 1)
        return healthy[offset:] + healthy[:offset] + outliers + others

    def _start_probe(self, node: Node) -> None:
        node.last_probe_at = time.monotonic()
        probe = asyncio.create_task(self._probe_node(node))
        self._probes.add(probe)
        probe.add_done_callback(self._probes.discard)

    async def _probe_node(self, node: Node) -> None:
        started_at = time.monotonic()
        outcome = await self._send_request(node, "GET", "/readyz", None, PROBE_INTERVAL_S)
        if isinstance(outcome, Response):
            now = time.monotonic()
            # The first response after a pause says nothing about the network.
            node.round_trip_s = min(now - started_at, node.round_trip_s + SILENCE_LIMIT_S / 4)
            node.suspected_until = 0.0 if outcome.status == 200 else now + SUSPICION_PERIOD_S


class AttemptSchedule:
    """Starts the attempts of one call: at once after a failure, or as a hedge.

    `find_hedge_time` gets the node and the start of the latest attempt, again at each wake-up.
    `record_silence` gets the time and each node whose attempt is in flight when another starts.
    With `reset_connections`, which gets a URL, a hedge uses a new connection, and one may go to a
    node whose attempt is still in flight, if no other node is left.
    """

    def __init__(
        self,
        nodes: Sequence[Node],
        send_attempt: Callable[[Node], Coroutine[None, None, Outcome]],
        find_hedge_time: Callable[[Node, float], float],
        record_silence: Callable[[Node, float], None],
        reset_connections: Callable[[str], None] | None,
        timeout_s: float,
    ) -> None:
        self._send_attempt = send_attempt
        self._deadline = time.monotonic() + timeout_s
        self._find_hedge_time = find_hedge_time
        self._record_silence = record_silence
        self._reset_connections = reset_connections
        self._may_repeat = reset_connections is not None
        # Set once no other attempt may start.
        self._find_end_time: Callable[[], float] | None = None
        self._latest_attempt: tuple[Node, float] | None = None
        # The earliest next attempt at each node that has none in flight.
        self._not_before = dict.fromkeys(nodes, 0.0)
        self._backoff_s = dict.fromkeys(nodes, INITIAL_BACKOFF_S)
        self._attempts: dict[asyncio.Task[Outcome], Node] = {}

    async def wait_for_outcome(self) -> tuple[Node, Outcome] | None:
        """Return the next completed attempt, or `None` if none can complete by the deadline."""
        while (now := time.monotonic()) < self._deadline:
            node = self._find_next_node()
            wake_at = self._deadline
            if self._find_end_time is not None:
                node, wake_at = None, min(wake_at, self._find_end_time())
                if wake_at <= time.monotonic():
                    break
            elif node is not None:
                latest = self._latest_attempt
                hedge_at = self._find_hedge_time(*latest) if latest else now
                wake_at = min(wake_at, max(self._not_before.get(node, 0.0), hedge_at))
            if node is not None and wake_at <= now:
                self._start_attempt(node, now)
            elif self._attempts:
                done, _ = await asyncio.wait(
                    self._attempts, timeout=wake_at - now, return_when=asyncio.FIRST_COMPLETED
                )
                for attempt in done:
                    return self._attempts.pop(attempt), attempt.result()
            elif wake_at < self._deadline:
                await asyncio.sleep(wake_at - now)
            else:
                break
        return None

    def _find_next_node(self) -> Node | None:
        if self._not_before:
            return min(self._not_before, key=self._not_before.__getitem__)
        return self._latest_attempt[0] if self._may_repeat and self._latest_attempt else None

    def _start_attempt(self, node: Node, now: float) -> None:
        for overdue in self._attempts.values():
            self._record_silence(overdue, now)
        if self._reset_connections and self._latest_attempt:
            # A firewall that has dropped one node's idle connections has dropped the others' too.
            self._reset_connections(self._latest_attempt[0].url)
            self._reset_connections(node.url)
        if self._not_before.pop(node, None) is None:
            self._may_repeat = False
        self._latest_attempt = node, now
        self._attempts[asyncio.create_task(self._send_attempt(node))] = node

    def stop_attempts(self, find_end_time: Callable[[], float]) -> None:
        """Start no other attempt, and wait for those in flight until `find_end_time()`."""
        self._find_end_time = find_end_time

    def retry_node(self, node: Node, retry_after_s: float, is_suspected: bool = True) -> None:
        """Record a failed attempt at `node`, and allow another after a backoff."""
        now, backoff_s = time.monotonic(), self._backoff_s[node]
        if is_suspected:
            node.suspected_until = now + SUSPICION_PERIOD_S
        self._latest_attempt = None
        self._not_before[node] = now + retry_after_s + backoff_s * random.uniform(0.5, 1.0)
        self._backoff_s[node] = min(2 * backoff_s, MAX_BACKOFF_S)

    def list_awaited_nodes(self) -> list[Node]:
        return list(self._attempts.values())

    def cancel_attempts(self) -> None:
        for attempt in self._attempts:
            attempt.cancel()
