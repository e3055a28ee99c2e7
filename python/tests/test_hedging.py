"""Hedging, node health and the client's life cycle, against servers that can be paused."""

import asyncio
import json
import subprocess
import sys
import threading
import time
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from nilhaven import (
    AsyncClient,
    Client,
    Identifier,
    RetryPolicy,
    SkippedIdentifier,
    UnavailableError,
)

DEVICE = [Identifier("device", "d-17")]
# An attempt outlasts the call, so only a hedge can get past a paused node.
POLICY = RetryPolicy(timeout_s=20, attempt_timeout_s=60)
VERDICT = {
    "status": "verdict",
    "query_id": "01943f2e-7c00-7abc-8def-0123456789ab",
    "verdict": "clear",
    "responders": 30,
    "min_responders": 20,
    "members_counted": 38,
    "member_count": 40,
    "complete": False,
    "identifiers": [{"verdict": "clear", "score_sum": 0, "flagged_by": 0}],
}


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        self.server.queries.append(self.rfile.read(int(self.headers["Content-Length"])))
        self.do_GET()

    def do_GET(self):
        self.server.is_running.wait()
        body = json.dumps(VERDICT).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


class PausableNode(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.queries = []
        self.is_running = threading.Event()
        self.is_running.set()
        threading.Thread(target=self.serve_forever, args=[0.01]).start()

    def handle_error(self, request, client_address):
        """The client closes the connection of an attempt that it cancels."""


@pytest.fixture
def nodes():
    nodes = [PausableNode(), PausableNode()]
    yield nodes
    for node in nodes:
        node.is_running.set()
        node.shutdown()
        node.server_close()


def test_a_query_at_a_paused_node_is_hedged_with_the_same_id(nodes, monkeypatch):
    # Only a missed probe can then cause the hedge.
    monkeypatch.setattr("nilhaven._failover.QUERY_HEDGE_DELAY_S", 60)

    async def query_twice():
        urls = [node.url for node in nodes]
        async with AsyncClient(urls, "token", query_policy=POLICY) as client:
            return await asyncio.gather(client.query(DEVICE), client.query(DEVICE))

    nodes[0].is_running.clear()
    assert [response.verdict for response in asyncio.run(query_twice())] == ["clear", "clear"]
    assert nodes[0].queries
    assert set(nodes[0].queries) <= set(nodes[1].queries)


def test_a_paused_node_gets_no_calls_until_it_answers_a_probe(nodes, monkeypatch):
    monkeypatch.setattr("nilhaven._failover.SUSPICION_PERIOD_S", 0)
    paused = nodes[0]
    paused.is_running.clear()
    policy = RetryPolicy(timeout_s=20, attempt_timeout_s=60, hedge_delay_s=2)
    with Client([node.url for node in nodes], "token", query_policy=policy) as client:
        for _ in range(30):
            client.query(DEVICE)
            time.sleep(0.04)
        assert len(paused.queries) == 1

        paused.is_running.set()
        deadline = time.monotonic() + 20
        while len(paused.queries) == 1:
            assert time.monotonic() < deadline
            client.query(DEVICE)


def test_a_call_ends_at_its_timeout_if_every_node_is_paused(nodes):
    for node in nodes:
        node.is_running.clear()
    client = Client([node.url for node in nodes], "token", query_policy=RetryPolicy(0.3, 60))
    with pytest.raises(UnavailableError, match="no node answered"):
        client.query(DEVICE)


def test_an_incomplete_verdict_is_shown_as_incomplete(nodes):
    response = Client(nodes[0].url, "token", query_policy=POLICY).query(DEVICE)
    assert not response.complete
    assert str(response) == "clear (incomplete: 38 of 40 members counted)"


def test_a_verdict_is_shown_with_its_caveats(nodes):
    response = Client(nodes[0].url, "token", query_policy=POLICY).query(DEVICE)
    response = replace(response, complete=True, members_counted=40)
    skipped = SkippedIdentifier("invalid_identifier", "identifiers[1].value", "")
    for changes, expected in [
        ({"identifiers": (skipped, *response.identifiers)}, "1 of 2 identifiers not checked"),
        ({"verdict": "suspicious", "may_include_expired": True}, "possibly with expired reports"),
        ({"may_use_former_report_age": True}, "possibly by a former maximum report age"),
    ]:
        assert str(replace(response, **changes)).endswith(f"40 members counted; {expected})")


def test_a_client_works_after_close_and_fork_and_exits_without_warnings(nodes):
    script = f"""
import os, sys, threading
from nilhaven import Client, Identifier, RetryPolicy
def create_client():
    return Client({nodes[0].url!r}, "token", query_policy=RetryPolicy(20, 60))
device = [Identifier("device", "d-17")]
create_client().query(device)
assert threading.active_count() == 1
client = create_client()
client.close()
client.query(device)
if child := os.fork():
    assert os.waitpid(child, 0)[1] == 0
client.query(device)
"""
    command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", script]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert (result.returncode, result.stderr) == (0, "")
    assert len(nodes[0].queries) == 4
