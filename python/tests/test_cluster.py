"""The client against real node processes."""

import asyncio
import os
import signal
import time
from contextlib import contextmanager, suppress
from dataclasses import replace
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pytest

from nilhaven import (
    AsyncClient,
    Client,
    Identifier,
    LevelChange,
    ProblemError,
    Refusal,
    Report,
    RetryPolicy,
    SkippedIdentifier,
    TokenInfo,
    VerdictResponse,
    audit_reason,
    create_query_id,
)

CONFIRMED_AT = datetime(2024, 1, 5, 9, 30, 0, 500_000, tzinfo=timezone(timedelta(hours=1)))
# A loaded machine may miss the 200 ms deadline, which these tests do not measure.
QUERY_POLICY = RetryPolicy(timeout_s=30, attempt_timeout_s=1)
REPORT_POLICY = RetryPolicy(timeout_s=60, attempt_timeout_s=2)


def connect(cluster, member_index, token=None, client_class=Client):
    member = cluster["members"][member_index]
    return client_class(
        [node["url"] for node in member["nodes"]],
        token or member["api_token"],
        query_policy=QUERY_POLICY,
        report_policy=REPORT_POLICY,
        provisional_refusal_retries=100,
    )


def wait_until(attempt, is_expected):
    deadline = time.monotonic() + 60
    while not is_expected(result := attempt()):
        assert time.monotonic() < deadline, result
        time.sleep(0.05)
    return result


def wait_for_flags(client, identifier, flagged_by):
    return wait_until(
        lambda: client.query([identifier]),
        lambda response: (
            isinstance(response, VerdictResponse)
            and response.identifiers[0].flagged_by == flagged_by
        ),
    )


def list_thread_states(pid):
    """SIGSTOP takes effect only once each thread has run."""
    states = []
    for path in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            states.append((path / "stat").read_text().rpartition(") ")[2][0])
    return states


@contextmanager
def pause_nodes(nodes):
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        for node in nodes:
            wait_until(lambda pid=node["pid"]: list_thread_states(pid), {"T"}.issuperset)
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


def assert_problem(code, call, *arguments, **keywords):
    with pytest.raises(ProblemError) as raised:
        call(*arguments, **keywords)
    assert raised.value.code == code
    return raised.value


def test_a_report_and_its_level_change_by_revision(cluster):
    reporter, querier = connect(cluster, 0), connect(cluster, 2)
    mule = Identifier("email", "mule@bank.org")
    victim = Identifier("email", "victim@bank.org", role="victim")
    report = Report("case 8/1", [mule], "mule_account", CONFIRMED_AT, level=2)
    amended = replace(report, identifiers=[mule, victim])
    applied = ("amended", "duplicate")

    reporter.save_report(report)
    assert reporter.amend_report(amended, 2) in applied
    assert [(saved.report, saved.revision) for saved in reporter.search_reports(victim)] == [
        (amended, 2)
    ]
    assert reporter.change_level(LevelChange(report.report_id, 3, None)) in applied
    outcomes = reporter.change_levels(
        [LevelChange(report.report_id, 4, 3), LevelChange("case 8/2", 2, 1)]
    )
    assert outcomes[0] in applied
    assert outcomes[1] == "not_found"
    assert_problem("report_id_conflict", reporter.amend_report, amended, 2)
    wait_until(
        lambda: [
            entry.score_sum for entry in getattr(querier.query([mule, victim]), "identifiers", ())
        ],
        lambda sums: sums == [3, 0],
    )


def test_a_report_counts_at_another_member_until_it_is_retracted(cluster):
    reporter, querier = connect(cluster, 0), connect(cluster, 2)
    phone = Identifier("phone", "+442079460123")
    national_spelling = Identifier("phone", "020 7946 0123", country="GB")
    report = Report("case 7/1?é", [phone], "mule_account", CONFIRMED_AT, 1250, "GBP")

    assert reporter.save_report(report) in ("created", "duplicate")
    assert reporter.save_report(report) == "duplicate"
    assert_problem("report_id_conflict", reporter.save_report, replace(report, category="other"))
    assert reporter.get_report(report.report_id).report == report
    flagged = wait_for_flags(querier, national_spelling, 1)
    assert flagged.verdict != "clear"

    reporter.retract_report(report.report_id)
    assert wait_for_flags(querier, phone, 0).verdict == "clear"
    assert reporter.save_report(report) == "retracted"
    assert_problem("report_retracted", reporter.get_report, report.report_id)
    assert querier.query([national_spelling], query_id=flagged.query_id) == flagged


def test_an_id_has_one_answer(cluster):
    client = connect(cluster, 1)
    device, other_device = [Identifier("device", "d-1")], [Identifier("device", "d-2")]
    payment = {"payment_id": "payment-1", "created_at": datetime.now(timezone.utc)}
    assert client.query(device, **payment) == client.query(device, **payment)

    query_id = create_query_id()
    assert client.query(device, query_id=query_id).query_id == query_id
    assert_problem("query_id_conflict", client.query, other_device, query_id=query_id)


def test_batches_are_saved_and_listed_across_pages(cluster):
    client = connect(cluster, 1)
    reports = [
        Report(f"bulk-{index:04}", [Identifier("device", f"b-{index}")], "other", CONFIRMED_AT)
        for index in range(1200)
    ]
    assert set(client.save_reports(reports[:600], allowance="import")) <= {"created", "duplicate"}
    conflicting = replace(reports[0], category="card_fraud")
    outcomes = client.save_reports([conflicting, *reports[1:2], *reports[600:]], allowance="import")
    assert outcomes[:2] == ["conflict", "duplicate"]
    assert [saved.report for saved in client.list_reports()] == reports


def test_invalid_requests_name_the_cause(cluster):
    client = connect(cluster, 0)
    error = assert_problem("invalid_identifier", client.query, [Identifier("iban", "GB00")])
    assert (error.status, error.field) == (422, "identifiers[0].value")
    assert_problem("report_not_found", client.get_report, "missing")
    assert_problem("unauthorized", connect(cluster, 0, token="wrong").get_report, "missing")


def test_an_invalid_identifier_can_be_skipped(cluster):
    identifiers = [Identifier("iban", "GB00"), Identifier("device", "d-4")]
    response = wait_until(
        lambda: connect(cluster, 0).query(identifiers, skip_invalid=True),
        lambda response: isinstance(response, VerdictResponse),
    )
    skipped, queried = response.identifiers
    assert isinstance(skipped, SkippedIdentifier)
    assert (skipped.field, queried.verdict) == ("identifiers[0].value", "clear")
    assert str(response) == "clear (4 of 4 members counted; 1 of 2 identifiers not checked)"


def test_the_async_client_finds_and_purges_reports(cluster):
    phone = Identifier("phone", "020 7946 0456", country="GB")
    expires_at = CONFIRMED_AT + timedelta(days=1)

    async def run_calls():
        async with connect(cluster, 2, client_class=AsyncClient) as client:

            async def list_states():
                return [saved.state async for saved in client.search_reports(phone)]

            await asyncio.gather(
                client.save_report(Report("a", [phone], "other", CONFIRMED_AT)),
                client.save_report(
                    Report("b", [phone], "other", CONFIRMED_AT, expires_at=expires_at)
                ),
            )
            assert await list_states() == ["live", "expired"]
            await client.purge_reports(datetime.now(timezone.utc))
            assert await list_states() == ["live"]
            assert await client.request_compaction() > 0

    asyncio.run(run_calls())
    assert [saved.report.report_id for saved in connect(cluster, 2).search_reports(phone)] == ["a"]


def test_a_token_is_created_with_scopes_and_revoked(cluster):
    admin = connect(cluster, 1)
    secret = admin.create_token("payments", ["query"])
    assert admin.create_token("payments", ["query"], secret) == secret
    payments = connect(cluster, 1, secret)
    payments.query([Identifier("device", "d-5")])
    assert_problem("forbidden", payments.retract_report, "case-1")
    admin.revoke_token("payments")
    assert TokenInfo("payments", ("query",), revoked=True) in admin.list_tokens()


def test_a_token_is_listed_with_its_expiry_time(cluster):
    admin = connect(cluster, 1)
    expires_at = CONFIRMED_AT.replace(year=2200)
    admin.create_token("temporary", ["read"], expires_at=expires_at)
    assert TokenInfo("temporary", ("read",), False, expires_at) in admin.list_tokens()


def test_the_audit_log_has_the_reason_of_calls_within_the_block(cluster):
    client = connect(cluster, 1)
    with audit_reason("Prüfung 100%"):
        client.save_report(Report("audited", [Identifier("device", "d-6")], "other", CONFIRMED_AT))
    client.get_report("audited")
    page = client.read_audit_page(report_id="audited")
    entries = {(entry.caller, entry.action, entry.reason) for entry in page.entries}
    assert entries == {("config", "save", "Prüfung 100%"), ("config", "read", None)}
    assert client.read_audit_page(page.entries[-1].sequence, report_id="audited").entries == []


def test_requests_fail_over_from_a_paused_node(cluster):
    client = connect(cluster, 3)
    device = Identifier("device", "failover")
    with pause_nodes(cluster["members"][3]["nodes"][:1]):
        # Round-robin selection sends one of these to the paused node first.
        for index in range(5):
            client.save_report(Report(f"failover-{index}", [device], "other", CONFIRMED_AT))
        assert wait_for_flags(client, device, 1).responders == 4


def test_too_few_members_give_a_final_refusal(cluster):
    client = connect(cluster, 0)
    with pause_nodes(cluster["members"][2]["nodes"]):
        refusal = client.query([Identifier("device", "d-3")])
    assert refusal == Refusal(refusal.query_id, True, "too_few_responders", 4)
