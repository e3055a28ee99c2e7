"""Retry rules, against scripted HTTP servers."""

import json
import threading
import time
from datetime import datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from uuid import RFC_4122

import pytest

from nilhaven import (
    Client,
    Identifier,
    LevelChange,
    ProblemError,
    Report,
    RetryPolicy,
    UnavailableError,
    UnexpectedResponseError,
    create_query_id,
)

DEVICE = [Identifier("device", "d-17")]
# A hedge on a slow machine would consume a scripted response. test_hedging.py covers hedges.
POLICY = RetryPolicy(timeout_s=20, attempt_timeout_s=10, hedge_delay_s=20)
QUERY_ID = "01943f2e-7c00-7abc-8def-0123456789ab"
REFUSAL = {"query_id": QUERY_ID, "status": "not_enough_members", "min_responders": 2}
PROVISIONAL = (200, {**REFUSAL, "final": False, "cause": "overloaded"}, {})
FINAL = (200, {**REFUSAL, "final": True, "cause": "too_few_responders"}, {})
CLOSE_CONNECTION = None


def create_problem(code):
    return {"type": f"urn:nilhaven:problem:{code}", "code": code, "detail": "scripted"}


NOT_READY = (503, create_problem("not_ready"), {})


@pytest.fixture
def start_nodes():
    """Starts two servers that share one list of responses, and record (port, body) per request."""
    servers = []

    def start(responses, create_client=lambda urls: Client(urls, "token", query_policy=POLICY)):
        requests = []

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                requests.append((self.server.server_port, body))
                response = responses.pop(0)
                if response is not CLOSE_CONNECTION:
                    status, document, headers = response
                    self.send_response(status)
                    for name, value in headers.items():
                        self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(json.dumps(document).encode())

        for _ in range(2):
            servers.append(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
            threading.Thread(target=servers[-1].serve_forever, args=[0.01]).start()
        urls = [f"http://127.0.0.1:{server.server_port}" for server in servers]
        return create_client(urls), requests

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()


def test_every_attempt_has_the_same_query_id(start_nodes):
    client, requests = start_nodes([CLOSE_CONNECTION, NOT_READY, PROVISIONAL, FINAL])
    assert client.query(DEVICE).final
    ports, bodies = zip(*requests, strict=True)
    assert ports[0] != ports[1]
    assert "query_id" in bodies[0]
    assert bodies == (bodies[0],) * 4


def test_a_provisional_refusal_is_returned_after_its_retry(start_nodes):
    client, requests = start_nodes([PROVISIONAL, PROVISIONAL, FINAL])
    assert client.query(DEVICE).cause == "overloaded"
    assert len(requests) == 2


def test_permanent_errors_are_not_retried(start_nodes):
    client, requests = start_nodes([(409, create_problem("query_id_conflict"), {}), FINAL])
    with pytest.raises(ProblemError):
        client.query(DEVICE)
    assert len(requests) == 1


@pytest.mark.parametrize(
    "response",
    [
        (200, ["another service"], {}),
        (200, {"query_id": 7}, {}),
        (307, {}, {"Location": "/elsewhere"}),
        (404, {"type": "about:blank", "code": "not_found", "detail": "no route"}, {}),
    ],
)
def test_an_unexpected_response_is_an_error_only_if_every_url_gives_one(start_nodes, response):
    client, requests = start_nodes([response, FINAL, response, response, FINAL])
    assert client.query(DEVICE).final
    with pytest.raises(UnexpectedResponseError):
        client.query(DEVICE)
    assert len(requests) == 4


def test_require_complete_is_sent_with_every_attempt_and_only_on_request(start_nodes):
    client, requests = start_nodes([PROVISIONAL, FINAL, FINAL])
    client.query(DEVICE, require_complete=True)
    client.query(DEVICE)
    assert [body.get("require_complete") for _, body in requests] == [True, True, None]


def test_a_retry_after_beyond_the_timeout_ends_the_call(start_nodes):
    exhausted = (429, create_problem("quota_exceeded"), {"Retry-After": "3600"})
    client, requests = start_nodes([exhausted, exhausted, FINAL])
    with pytest.raises(UnavailableError, match="quota_exceeded") as raised:
        client.query(DEVICE)
    assert raised.value.__cause__.status == 429
    assert len(requests) == 2


def test_urls_from_one_string_and_a_token_from_a_file_are_accepted(start_nodes):
    client, requests = start_nodes(
        [NOT_READY, FINAL], lambda urls: Client(", ".join(urls), "token\n", query_policy=POLICY)
    )
    assert client.query(DEVICE).final
    assert len({port for port, _ in requests}) == 2


def test_invalid_arguments_are_rejected_before_any_request(start_nodes):
    for urls, token in [([], "t"), ("127.0.0.1:1", "t"), ("http://node.invalid", "t")]:
        with pytest.raises(ValueError, match="(?i)url|https"):
            Client(urls, token)
    client, requests = start_nodes([])
    with pytest.raises(ValueError, match="confirmed_at has no time zone"):
        client.save_report(Report("case-1", DEVICE, "other", datetime(2024, 1, 5)))
    with pytest.raises(ValueError, match="report_id"):
        client.retract_report("..")
    assert requests == []


def test_query_ids_are_version_7_with_the_current_time():
    before_ms = time.time_ns() // 1_000_000
    query_id = create_query_id()
    assert (query_id.version, query_id.variant) == (7, RFC_4122)
    assert before_ms <= query_id.int >> 80 <= time.time_ns() // 1_000_000


def test_repr_omits_identifier_values():
    assert "d-17" not in repr(DEVICE)


@pytest.mark.parametrize("method", ["save_reports", "change_levels"])
def test_a_batch_response_with_another_result_count_fails_over(start_nodes, method):
    receipts = [{"report_id": "case-1", "outcome": "duplicate"}]
    client, _ = start_nodes([(200, {"results": []}, {}), (200, {"results": receipts}, {})])
    report = Report("case-1", DEVICE, "other", datetime.now().astimezone())
    item = report if method == "save_reports" else LevelChange("case-1", 2, 4)
    assert getattr(client, method)([item]) == ["duplicate"]
