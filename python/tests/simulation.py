"""Simulated nodes, and an event loop in virtual time."""

import asyncio
import json
import selectors
from dataclasses import dataclass, field
from types import SimpleNamespace

from nilhaven import AsyncClient
from nilhaven._transport import Response

MAX_QUEUE_DELAY_S = 0.02


class VirtualTimeSelector(selectors.DefaultSelector):
    """Advances `now` instead of waiting."""

    now = 0.0

    def select(self, timeout=None):
        # The extra nanosecond passes a timer's time despite rounding.
        self.now += timeout + 1e-9
        return []


@dataclass
class SimulatedNode:
    query_s: float = 0.125
    # The node stalls for this long in the middle of every second.
    stall_s: float = 0.0
    # A query is refused as `overloaded` if it would wait more than `MAX_QUEUE_DELAY_S`.
    service_s: float = 0.0
    provisional_cause: str | None = None
    busy_until: float = 0.0

    async def wait_for_response(self, duration_s):
        await asyncio.sleep(duration_s)
        phase_s = (asyncio.get_running_loop().time() - 0.5) % 1
        await asyncio.sleep(max(self.stall_s - phase_s, 0))

    async def answer_query(self):
        """Return the cause of a provisional refusal, or `None` for a final answer."""
        now = asyncio.get_running_loop().time()
        if self.busy_until > now + MAX_QUEUE_DELAY_S:
            return "overloaded"
        self.busy_until = max(self.busy_until, now) + self.service_s
        await self.wait_for_response(self.query_s)
        return self.provisional_cause


@dataclass
class SimulatedTransport:
    nodes: dict[str, SimulatedNode]
    # The URL and the time of the first attempt, by query ID.
    first_attempts: dict[str, tuple[str, float]] = field(default_factory=dict)

    async def send_request(self, method, url, path, body, timeout_s, headers):
        if path == "/readyz":
            await self.nodes[url].wait_for_response(0.001)
            return Response(url, 200, 0, b"")
        query_id = json.loads(body)["query_id"]
        self.first_attempts.setdefault(query_id, (url, asyncio.get_running_loop().time()))
        cause = await self.nodes[url].answer_query()
        answer = {"query_id": query_id, "status": "not_enough_members", "min_responders": 2}
        answer |= {"final": cause is None, "cause": cause or "too_few_responders"}
        return Response(url, 200, 0, json.dumps(answer).encode())

    async def close(self):
        pass


def create_virtual_loop(monkeypatch):
    selector = VirtualTimeSelector()
    loop = asyncio.SelectorEventLoop(selector)
    loop.time = lambda: selector.now
    monkeypatch.setattr("nilhaven._failover.time", SimpleNamespace(monotonic=loop.time))
    return loop


def create_client(monkeypatch, nodes, **options):
    """Return a client that starts with `nodes[1]` and retries no refusal, and its transport."""
    urls = [f"https://node{index}.invalid" for index in range(len(nodes))]
    transport = SimulatedTransport(dict(zip(urls, nodes, strict=True)))
    monkeypatch.setattr("nilhaven._async_client.Transport", lambda *_: transport)
    monkeypatch.setattr("nilhaven._failover.random.randrange", lambda _: 0)
    return AsyncClient(urls, "token", **{"provisional_refusal_retries": 0, **options}), transport
