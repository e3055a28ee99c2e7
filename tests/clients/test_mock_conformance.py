"""What every client sends, decodes and retries."""

import socket
import ssl
import subprocess
import time
from dataclasses import replace
from datetime import datetime
from uuid import RFC_4122, UUID

import pytest
from drivers import DEFAULT_SETTINGS
from mock_nodes import PAUSE, Reply

QUERY_ID = "01943f2e-7c00-7abc-8def-0123456789ab"
QUERY = {"identifiers": [{"type": "device", "value": "d-17"}]}
REPORT = {
    "report_id": "case-1",
    "category": "other",
    "confirmed_at": "2024-01-05T09:30:00Z",
    **QUERY,
}
SKIPPED = {"code": "invalid_identifier", "field": "identifiers[2].value", "detail": 'é "😀"\n'}
VERDICT = {
    "status": "verdict",
    "query_id": QUERY_ID,
    "final": True,
    "verdict": "known_fraud",
    "responders": 30,
    "min_responders": 20,
    "members_counted": 38,
    "member_count": 40,
    "complete": False,
    "may_include_expired": True,
    "may_use_former_report_age": True,
    "identifiers": [
        {"verdict": "known_fraud", "score_sum": 7, "flagged_by": 2},
        {"verdict": "suspicious", "score_sum": 0, "flagged_by": 0, "tampered": True},
        {"error": SKIPPED},
    ],
}
SUCCESS = Reply(200, VERDICT)
CREATED = Reply(201, {"report_id": "case-1", "outcome": "created"})
HTML = b"<html><body>no route</body></html>"
GATEWAY_PROBLEM = {
    "type": "about:blank",
    "title": "",
    "status": 403,
    "code": "forbidden",
    "detail": "",
}
FOREIGN_REPLIES = {
    **{f"html_{status}": Reply(status, HTML) for status in (200, 400, 401, 403, 404, 405, 413)},
    "redirect": Reply(307, b"", {"Location": "/login"}),
    "no_content": Reply(204, b""),
    "binary": Reply(200, bytes(range(256))),
    "json_null": Reply(200, None),
    "json_array": Reply(404, ["no route"]),
    "json_object": Reply(200, {"status": "ok", "outcome": "ok", "query_id": 7}),
    "deep_json": Reply(200, b'{"a":' * 100_000),
    "gateway_problem": Reply(403, GATEWAY_PROBLEM),
}


def create_problem(status, code, headers=None, **fields):
    body = {"type": f"urn:nilhaven:problem:{code}", "title": "", "detail": "scripted"}
    return Reply(status, body | {"status": status, "code": code} | fields, headers or {})


def create_refusal(is_final, cause):
    body = {"status": "not_enough_members", "query_id": QUERY_ID, "min_responders": 20}
    return Reply(200, body | {"final": is_final, "cause": cause})


RETRIED_REPLIES = {
    **FOREIGN_REPLIES,
    "html_407": Reply(407, HTML),
    "html_502": Reply(502, HTML, {"Retry-After": "Fri, 31 Dec 1999 23:59:59 GMT"}),
    "closed_connection": b"",
    "not_http": b"220 mail.example.org ESMTP\r\n\r\n",
    "truncated_body": b"HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n{",
    "invalid_length": b"HTTP/1.1 200 OK\r\nContent-Length: many\r\n\r\n{}",
    "request_timeout": create_problem(408, "request_timeout"),
    "quota_exceeded": create_problem(429, "quota_exceeded", {"Retry-After": "1"}),
    "not_ready": create_problem(503, "not_ready", {"Retry-After": "1"}),
}


def test_every_field_is_decoded_and_unknown_fields_are_ignored(driver, start_nodes):
    unknown = {"added_later": [{"ratio": -1.5e3, "verdict": None, "count": 2**64 - 1}]}
    entries = [entry | unknown for entry in VERDICT["identifiers"]]
    start_nodes(Reply(200, VERDICT | unknown | {"identifiers": entries}))
    assert driver.run_operation("query", **QUERY) == VERDICT


def test_every_option_is_sent_and_a_payment_gets_no_query_id(driver, start_nodes):
    group = start_nodes(SUCCESS)
    query = {
        "identifiers": [{"type": "phone", "value": 'é "😀" \\ \t', "country": "GB"}],
        "payment_id": "payment-1",
        "deadline_ms": 150,
        "skip_invalid": True,
        "require_complete": True,
        "priority": "background",
    }
    created_at = datetime.fromisoformat("2025-01-05T09:30:00.123+01:00")
    driver.run_operation("query", **query, created_at=created_at.isoformat())
    (request,) = group.requests
    assert datetime.fromisoformat(request.body.pop("created_at")) == created_at
    assert (request.path, request.body) == ("/v1/verdicts", query)
    assert request.headers["Authorization"] == "Bearer token"


def test_every_attempt_has_the_traceparent_unless_it_is_unsendable(driver, start_nodes):
    valid = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
    for value, expected in [(valid, valid), (f"{valid}\n", None), ("é", None), (valid * 999, None)]:
        group = start_nodes(RETRIED_REPLIES["not_ready"], SUCCESS)
        assert driver.run_operation("query", **QUERY, traceparent=value) == VERDICT
        assert [request.headers["traceparent"] for request in group.requests] == [expected] * 2


def test_each_call_has_a_new_version_7_id_and_calls_rotate(driver, start_nodes):
    group = start_nodes(SUCCESS)
    start_ms = time.time_ns() // 1_000_000
    for _ in range(2):
        driver.run_operation("query", **QUERY)
    query_ids = {UUID(request.body["query_id"]) for request in group.requests}
    assert len(query_ids) == len({request.url for request in group.requests}) == 2
    for query_id in query_ids:
        assert (query_id.version, query_id.variant) == (7, RFC_4122)
        assert start_ms <= query_id.int >> 80 <= time.time_ns() // 1_000_000


@pytest.mark.parametrize("name", RETRIED_REPLIES)
def test_a_failed_attempt_is_repeated_unchanged_at_another_node(driver, start_nodes, name):
    for operation, arguments, success, expected in [
        ("query", QUERY, SUCCESS, VERDICT),
        ("save_report", REPORT, CREATED, "created"),
    ]:
        group = start_nodes(RETRIED_REPLIES[name], success)
        assert driver.run_operation(operation, **arguments) == expected
        first, second = group.requests
        assert first.url != second.url
        assert (first.path, first.body) == (second.path, second.body)


@pytest.mark.parametrize("name", FOREIGN_REPLIES)
def test_a_foreign_response_from_every_url_ends_the_call(driver, start_nodes, name):
    group = start_nodes(FOREIGN_REPLIES[name])
    error = driver.expect_error("unexpected_response", "save_report", **REPORT)
    assert f"HTTP {FOREIGN_REPLIES[name].status}" in error["message"]
    assert sorted(request.url for request in group.requests) == sorted(group.urls)


def test_a_refused_connection_fails_over(driver, start_nodes):
    group = start_nodes(SUCCESS, node_count=1)
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        driver.connect([f"http://127.0.0.1:{closed_port.getsockname()[1]}", *group.urls])
        assert [driver.run_operation("query", **QUERY) for _ in range(2)] == [VERDICT] * 2


@pytest.mark.parametrize(
    "problem",
    [
        create_problem(401, "unauthorized", {"WWW-Authenticate": "Bearer"}),
        create_problem(422, "invalid_identifier", field="identifiers[0].value"),
        create_problem(503, "not_ready", needs_operator=True),
    ],
    ids=lambda problem: problem.body["code"],
)
def test_a_permanent_problem_is_not_retried(driver, start_nodes, problem):
    group = start_nodes(problem, SUCCESS)
    error = driver.expect_error(problem.body["code"], "query", **QUERY)
    assert (error["field"], len(group.requests)) == (problem.body.get("field"), 1)


@pytest.mark.parametrize(
    ("is_final", "retry_count", "request_count"), [(True, 1, 1), (False, 0, 1), (False, 2, 3)]
)
def test_only_a_provisional_refusal_is_retried(
    driver, start_nodes, is_final, retry_count, request_count
):
    refusal = create_refusal(is_final, "too_few_responders")
    group = start_nodes(refusal, provisional_refusal_retries=retry_count)
    assert driver.run_operation("query", **QUERY) == refusal.body
    assert len(group.requests) == request_count


def test_a_retry_after_beyond_the_timeout_ends_the_call(driver, start_nodes):
    group = start_nodes(create_problem(429, "quota_exceeded", {"Retry-After": "3600"}))
    assert "quota_exceeded" in driver.expect_error("unavailable", "query", **QUERY)["message"]
    assert len(group.requests) == 2


@pytest.mark.parametrize("trigger", ["probe_delay_ms", "hedge_delay_ms"])
def test_a_query_at_a_paused_node_is_hedged(driver, start_nodes, trigger):
    group = start_nodes(PAUSE, SUCCESS, **{trigger: 50})
    assert driver.run_operation("query", **QUERY) == VERDICT
    assert group.requests[0].body == group.requests[1].body


def test_a_report_at_a_paused_node_is_hedged(driver, start_nodes):
    start_nodes(PAUSE, CREATED, hedge_delay_ms=50)
    assert driver.run_operation("save_report", **REPORT) == "created"


def test_an_inquiry_is_not_hedged_while_its_node_may_await_members(driver, start_nodes):
    slow_reply = replace(create_problem(403, "details_disabled"), delay_s=0.5)
    group = start_nodes(slow_reply, hedge_delay_ms=50)
    driver.expect_error("details_disabled", "get_flag_details", **QUERY["identifiers"][0])
    assert len(group.requests) == 1


def test_a_report_with_the_largest_amount_is_read(driver, start_nodes):
    amount = {"amount_minor": 2**64 - 1, "currency": "EUR"}
    start_nodes(Reply(200, REPORT | amount | {"revision": 1, "state": "live"}))
    report = driver.run_operation("get_report", report_id="case-1")
    assert report["amount_minor"] == (2**63 if driver.language == "java" else 2**64) - 1


@pytest.mark.parametrize(
    "reply", [PAUSE, Reply(200, b"{", {"Content-Length": 99})], ids=["header", "body"]
)
def test_a_stalled_response_ends_at_the_timeout(driver, start_nodes, reply):
    start_nodes(reply, timeout_ms=200)
    start = time.monotonic()
    driver.expect_error("unavailable", "query", **QUERY)
    assert 0.2 <= time.monotonic() - start < 10


def test_a_report_id_is_one_path_segment_below_the_base_url(driver, start_nodes):
    group = start_nodes(create_problem(404, "report_not_found"))
    driver.connect([f"{url}/fraud/" for url in group.urls])
    driver.expect_error("report_not_found", "get_report", report_id="../a b?%2e#é")
    driver.expect_error("invalid_argument", "retract_report", report_id="..")
    (request,) = group.requests
    assert request.path == "/fraud/v1/reports/..%2Fa%20b%3F%252e%23%C3%A9"


@pytest.mark.parametrize(
    "settings",
    [
        {"urls": []},
        {"urls": ["localhost:1"]},
        {"urls": ["http://node.invalid"]},
        {"urls": ["http://127.0.0.1.invalid"]},
        {"token": ""},
        {"token": "a\nb"},
    ],
    ids=str,
)
def test_invalid_settings_are_rejected_without_a_connection(driver, settings):
    valid_settings = DEFAULT_SETTINGS | {"urls": ["http://[::1]:1", "https://node.invalid"]}
    driver.run_operation("connect", **valid_settings)
    driver.expect_error("invalid_argument", "connect", **valid_settings | settings)


@pytest.fixture(scope="session")
def certificates(tmp_path_factory):
    """Has ca.pem, other-ca.pem, and node.pem, which the first has issued for 127.0.0.1."""
    directory = tmp_path_factory.mktemp("certificates")
    leaf = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE"
    leaf += " -addext subjectAltName=IP:127.0.0.1"
    for name, options in {"ca": "", "other-ca": "", "node": leaf}.items():
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc"
        command += f" -subj /CN={name} -keyout {name}.key -out {name}.pem {options}"
        subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    return directory


def test_tls_verifies_the_issuer_and_the_host_name(driver, start_nodes, certificates):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificates / "node.pem", certificates / "node.key")
    ca_file, other_ca_file = str(certificates / "ca.pem"), str(certificates / "other-ca.pem")
    group = start_nodes(SUCCESS, node_count=1, tls=tls, ca_file=ca_file)
    assert driver.run_operation("query", **QUERY) == VERDICT
    (url,) = group.urls
    other_name = url.replace("127.0.0.1", "localhost")
    for target, trusted_file in [(url, other_ca_file), (url, None), (other_name, ca_file)]:
        driver.connect([target], ca_file=trusted_file, timeout_ms=500)
        driver.expect_error("unavailable", "query", **QUERY)
    assert len(group.requests) == 1
