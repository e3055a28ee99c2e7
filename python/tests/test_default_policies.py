"""The default time limits, against slow nodes in virtual time."""

import asyncio
import json
from dataclasses import dataclass, field

import pytest
from simulation import create_virtual_loop

from nilhaven import AsyncClient, Identifier, ProblemError
from nilhaven._transport import Response

URLS = [f"https://node{index}.invalid" for index in range(3)]
DEVICE = Identifier("device", "d-17")
DETAILS_DISABLED = {"type": "urn:nilhaven:problem:details_disabled", "title": "", "detail": ""}
DETAILS_DISABLED |= {"status": 403, "code": "details_disabled"}


@dataclass
class SlowTransport:
    """Gives the n-th request the n-th delay, and later ones the last."""

    delays_s: list[float]
    status: int
    document: dict
    request_count: int = 0
    response_count: int = 0

    async def send_request(self, method, url, path, body, timeout_s, headers):
        self.request_count += 1
        delay_s = self.delays_s.pop(0) if len(self.delays_s) > 1 else self.delays_s[0]
        await asyncio.sleep(min(delay_s, timeout_s))
        if delay_s > timeout_s:
            raise ConnectionError("timeout")
        self.response_count += 1
        return Response(url, self.status, 0, json.dumps(self.document).encode())

    def reset_connections(self, url):
        pass

    async def close(self):
        pass


def run_call(monkeypatch, transport, call, url_count=3):
    monkeypatch.setattr("nilhaven._async_client.Transport", lambda *_: transport)

    async def use_client():
        async with AsyncClient(URLS[:url_count], "token") as client:
            return await call(client)

    with asyncio.Runner(loop_factory=lambda: create_virtual_loop(monkeypatch)) as runner:
        return runner.run(use_client())


def test_a_write_is_awaited_as_long_as_a_node_with_a_slow_disk_may_take(monkeypatch):
    transport = SlowTransport([11.9], 200, {"report_id": "case-1", "outcome": "retracted"})
    run_call(monkeypatch, transport, lambda client: client.retract_report("case-1"))
    assert transport.response_count == 1


def test_an_inquiry_at_a_paused_node_leaves_time_for_another_node(monkeypatch):
    transport = SlowTransport([60, 5], 403, DETAILS_DISABLED)
    with pytest.raises(ProblemError, match="details_disabled"):
        run_call(monkeypatch, transport, lambda client: client.get_flag_details(DEVICE))


@dataclass
class DroppedConnectionsTransport(SlowTransport):
    """Answers only at the URLs whose connections have been reset."""

    reset_urls: set[str] = field(default_factory=set)

    async def send_request(self, method, url, path, body, timeout_s, headers):
        if url not in self.reset_urls:
            await asyncio.sleep(timeout_s)
            self.reset_connections(url)
            raise ConnectionError("timeout")
        return await super().send_request(method, url, path, body, timeout_s, headers)

    def reset_connections(self, url):
        self.reset_urls.add(url)


@pytest.mark.parametrize("url_count", [1, 3])
def test_a_write_is_hedged_on_a_new_connection(monkeypatch, url_count):
    async def measure_retraction(client):
        await client.retract_report("case-1")
        return asyncio.get_running_loop().time()

    document = {"report_id": "case-1", "outcome": "retracted"}
    transport = DroppedConnectionsTransport([0.1], 200, document)
    duration_s = run_call(monkeypatch, transport, measure_retraction, url_count)
    assert duration_s == pytest.approx(2.1)


@pytest.mark.parametrize("url_count", [1, 3])
def test_an_inquiry_is_hedged_on_a_new_connection(monkeypatch, url_count):
    transport = DroppedConnectionsTransport([5], 403, DETAILS_DISABLED)
    with pytest.raises(ProblemError, match="details_disabled"):
        run_call(monkeypatch, transport, lambda client: client.get_flag_details(DEVICE), url_count)


def test_a_slow_write_is_repeated_only_once(monkeypatch):
    transport = SlowTransport([11.9], 200, {"report_id": "case-1", "outcome": "retracted"})
    run_call(monkeypatch, transport, lambda client: client.retract_report("case-1"), url_count=1)
    assert transport.request_count == 2
