"""Every client against real nodes."""

import os
import secrets
import signal
import subprocess
import time
from datetime import UTC, datetime

# A hedged attempt may save it first.
SAVED = ("created", "duplicate")
AMENDED = ("amended", "duplicate")


def connect_to_member(driver, member, **settings):
    defaults = {"token": member["api_token"], "hedge_delay_ms": 2000, "probe_delay_ms": 20}
    driver.connect([node["url"] for node in member["nodes"]], **defaults | settings)


def create_report(report_id, *identifiers):
    fields = {"category": "mule_account", "confirmed_at": "2024-01-05T09:30:00Z"}
    return {"report_id": report_id, "identifiers": list(identifiers), **fields}


def create_email(driver, name):
    return {"type": "email", "value": f"{name}.{driver.language}@example.org"}


def wait_for_sums(driver, identifiers, expected_sums, **options):
    """Returns the first payment with `expected_sums`, and its answer."""
    deadline = time.monotonic() + 60
    while True:
        payment = {"payment_id": "payment-1", "created_at": datetime.now(UTC).isoformat()}
        query = {"identifiers": identifiers, **payment, **options}
        answer = driver.run_operation("query", **query)
        if [entry.get("score_sum") for entry in answer.get("identifiers", [])] == expected_sums:
            return query, answer
        assert time.monotonic() < deadline, answer
        time.sleep(0.05)


def test_a_report_is_saved_amended_and_retracted(driver, members):
    connect_to_member(driver, members[0])
    suspect, victim = create_email(driver, "suspect"), create_email(driver, "victim")
    report_id = f"{driver.language} 7/1+é😀?"
    report = create_report(report_id, suspect, victim | {"role": "victim"})
    report |= {"amount_minor": 2**40 + 1, "currency": "GBP", "level": 3}
    report |= {"expires_at": "2999-01-01T00:00:00Z"}
    assert driver.run_operation("save_report", **report) in SAVED
    assert driver.run_operation("save_report", **report) == "duplicate"
    driver.expect_error("report_id_conflict", "save_report", **report | {"category": "other"})
    saved = driver.run_operation("get_report", report_id=report_id)
    expected = report | {"state": "live", "revision": 1}
    assert {name: saved[name] for name in expected} == expected
    assert driver.run_operation("search_reports", **victim) == [report_id]
    wait_for_sums(driver, [suspect, victim], [3, 0], require_complete=True)

    revision = 2**41
    amendment = report | {"level": 4, "revision": revision}
    assert driver.run_operation("amend_report", **amendment) in AMENDED
    driver.expect_error("report_id_conflict", "amend_report", **report, revision=2)
    wait_for_sums(driver, [suspect], [4])
    change = {"report_id": report_id, "revision": revision + 1, "level": None}
    assert driver.run_operation("change_level", **change) in AMENDED
    assert driver.run_operation("get_report", report_id=report_id).get("level") is None
    levels = [change, change | {"report_id": "missing"}]
    assert driver.run_operation("change_levels", levels=levels) == ["duplicate", "not_found"]

    driver.expect_error(
        "report_id_conflict", "retract_report", report_id=report_id, revision=revision
    )
    driver.run_operation("retract_report", report_id=report_id, revision=revision + 1)
    wait_for_sums(driver, [suspect], [0])
    assert driver.run_operation("save_report", **report) == "retracted"
    driver.expect_error("report_retracted", "get_report", report_id=report_id)


def wait_for_result(driver, is_expected, operation, **arguments):
    deadline = time.monotonic() + 60
    while not is_expected(result := driver.run_operation(operation, **arguments)):
        assert time.monotonic() < deadline, result
        time.sleep(0.05)
    return result


def test_the_details_of_a_flag_are_counted(driver, members):
    identifier = create_email(driver, "detailed")
    report = create_report(f"detailed-{driver.language}", identifier)
    connect_to_member(driver, members[3])
    driver.run_operation("save_report", **report)
    connect_to_member(driver, members[2])
    details = wait_for_result(
        driver, lambda details: details["flagged_by"] == 1, "get_flag_details", **identifier
    )
    assert (details["member_count"], details["unspecified"]) == (len(members), 0)
    assert {name: count for name, count in details["categories"].items() if count} == {
        report["category"]: 1
    }


def test_a_dispute_is_opened_decided_and_counted(driver, members):
    identifier = create_email(driver, "disputed")
    report_id, dispute_id = f"disputed-{driver.language}", f"{driver.language} 7/1+é?"
    connect_to_member(driver, members[3])
    driver.run_operation("save_report", **create_report(report_id, identifier))
    connect_to_member(driver, members[2])
    dispute = {"dispute_id": dispute_id, "identifier": identifier}
    assert driver.run_operation("open_dispute", **dispute, review_period_s=1)["state"] == "open"
    driver.expect_error("dispute_id_conflict", "open_dispute", **dispute)
    driver.expect_error("dispute_not_found", "get_dispute", dispute_id="missing")
    closed = wait_for_result(
        driver, lambda dispute: dispute["state"] == "closed", "get_dispute", dispute_id=dispute_id
    )
    assert closed["count"] == {"flagged_by": 1, "reviewed_by": 0}
    assert closed in driver.run_operation("list_disputes")

    connect_to_member(driver, members[3])
    [incoming] = wait_for_result(driver, bool, "list_incoming_disputes", pending=True)
    assert (incoming["report_ids"], incoming["identifier"]) == ([report_id], identifier)
    driver.run_operation("decide_dispute", id=incoming["id"], decision="suspend")
    saved = driver.run_operation("get_report", report_id=report_id)
    assert (saved["state"], saved["suspended_identifiers"]) == ("suspended", [identifier])
    driver.run_operation("save_report", **create_report(f"{report_id}-2", identifier))
    [listed] = driver.run_operation("list_incoming_disputes", pending=True)
    assert (listed["report_count"], listed["later_report_ids"]) == (1, [f"{report_id}-2"])
    assert listed["suspended_count"] == 1
    decided = driver.run_operation("decide_dispute", id=incoming["id"], decision="retract")
    assert (decided["decision"], decided.get("identifier")) == ("retract", None)
    driver.expect_error("decision_conflict", "decide_dispute", id=incoming["id"], decision="uphold")
    assert driver.run_operation("list_incoming_disputes", pending=True) == []
    assert decided in driver.run_operation("list_incoming_disputes", pending=False)


def test_outcomes_are_recorded_corrected_and_counted(driver, members):
    connect_to_member(driver, members[2])
    # Each language has a day of its own.
    day_index = ["java", "python", "rust"].index(driver.language.lower())
    timestamp = f"{day_index * 86_400_000:012x}"

    def create_batch(outcomes, revision=1, currency="EUR"):
        common = {"verdict": "suspicious", "amount_minor": 250, "currency": currency}
        query_id_prefix = f"{timestamp[:8]}-{timestamp[8:]}-7000-8000-"
        records = [
            common
            | {
                "query_id": f"{query_id_prefix}{index:012}",
                "outcome": outcome,
                "revision": revision,
            }
            for index, outcome in enumerate(outcomes)
        ]
        return {"outcomes": records}

    driver.expect_error("invalid_request", "record_outcomes", **create_batch(["fraud"], 1, "E"))
    driver.run_operation("record_outcomes", **create_batch(["fraud"] * 3 + ["legitimate"]))
    results = driver.run_operation("record_outcomes", **create_batch(["legitimate", "fraud"]))
    assert results == ["conflict", "duplicate"]
    driver.run_operation("record_outcomes", **create_batch(["legitimate"], revision=2))
    day = f"1970-01-0{day_index + 1}"
    assert driver.run_operation("get_false_alarms", day=day) == [2, 500, 50]


def test_the_audit_log_is_filtered_by_caller_and_report(driver, members):
    connect_to_member(driver, members[2])
    report_id = f"audited {driver.language} 7/1+é&"
    driver.run_operation("save_report", **create_report(report_id, create_email(driver, "audited")))
    driver.run_operation("retract_report", report_id=report_id)
    actions = driver.run_operation("list_audit_actions", caller="config", report_id=report_id)
    # A hedged request has an entry of its own.
    assert list(dict.fromkeys(actions)) == ["save", "retract"]
    assert driver.run_operation("list_audit_actions", caller="nobody", report_id=report_id) == []


def test_batches_are_listed_and_searched_across_pages(driver, members):
    connect_to_member(driver, members[1])
    email = create_email(driver, "bulk")
    report_ids = [f"{driver.language} &+{index:04}" for index in range(1001)]
    reports = [create_report(report_id, email) for report_id in report_ids]
    assert set(driver.run_operation("save_reports", reports=reports[:1000])) <= set(SAVED)
    batch = [reports[0] | {"category": "other"}, reports[1], reports[1000]]
    assert driver.run_operation("save_reports", reports=batch)[:2] == ["conflict", "duplicate"]
    listed_ids = driver.run_operation("list_reports")
    assert [item for item in listed_ids if item.startswith(driver.language)] == report_ids
    assert driver.run_operation("search_reports", **email) == report_ids
    assert driver.run_operation("list_recent_reports")[:1001] == report_ids[::-1]


def test_invalid_requests_name_the_cause(driver, members):
    connect_to_member(driver, members[2], provisional_refusal_retries=8)
    identifiers = [create_email(driver, "payee"), {"type": "iban", "value": "GB00"}]
    error = driver.expect_error("invalid_identifier", "query", identifiers=identifiers)
    assert error["field"] == "identifiers[1].value"
    query, answer = wait_for_sums(driver, identifiers, [0, None], skip_invalid=True)
    assert driver.run_operation("query", **query) == answer
    others = [create_email(driver, "other")]
    driver.expect_error(
        "query_id_conflict", "query", identifiers=others, query_id=answer["query_id"]
    )
    connect_to_member(driver, members[2], token="wrong")
    driver.expect_error("unauthorized", "get_report", report_id="missing")


def test_only_the_own_nodes_log_a_sampled_trace(driver, members, cluster_directory):
    connect_to_member(driver, members[2])
    unsampled_id, sampled_id = secrets.token_hex(16), secrets.token_hex(16)
    query = {"identifiers": [create_email(driver, "payee")]}
    driver.run_operation("query", **query, traceparent=f"00-{unsampled_id}-{'1' * 16}-00")
    answer = driver.run_operation("query", **query, traceparent=f"00-{sampled_id}-{'1' * 16}-01")

    def find_lines(text):
        command = ["grep", "--recursive", text, "logs"]
        return subprocess.run(command, cwd=cluster_directory, capture_output=True, text=True).stdout

    deadline = time.monotonic() + 30
    while answer["query_id"] not in (lines := find_lines(sampled_id)):
        assert time.monotonic() < deadline, lines
        time.sleep(0.05)
    assert all("m02-" in line.split(":")[0] for line in lines.splitlines())
    assert not find_lines(unsampled_id)


def test_calls_fail_over_from_a_paused_node(driver, members):
    connect_to_member(driver, members[3])
    email, process_id = create_email(driver, "failover"), members[3]["nodes"][0]["pid"]
    os.kill(process_id, signal.SIGSTOP)
    try:
        assert driver.run_operation("save_report", **create_report(driver.language, email)) in SAVED
        # The rotation reaches the paused node within five calls.
        for _ in range(5):
            answer = driver.run_operation("query", identifiers=[create_email(driver, "payee")])
            assert answer["min_responders"] == 4
        wait_for_sums(driver, [create_email(driver, "payee")], [0])
    finally:
        os.kill(process_id, signal.SIGCONT)
