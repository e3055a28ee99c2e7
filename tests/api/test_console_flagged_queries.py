"""Drives the console in headless Chromium: what the list of flagged queries knows, and outcomes."""

import re
from datetime import datetime

from cluster import wait_until
from console import refresh_until, save_report, sign_in
from playwright.sync_api import expect


def create_flagged_query(cluster, node):
    """Returns the ID of a query of `node` whose verdict is `suspicious`."""
    email = f"payee-of-{node.name}@mail.net"
    save_report(cluster.members[5][0], node.name, email)
    body = {"identifiers": [{"type": "email", "value": email}], "require_complete": True}
    answer = {}

    def is_flagged():
        answer.update(node.send_request("POST", "/v1/verdicts", body).json())
        return answer.get("verdict") == "suspicious"

    wait_until(is_flagged)
    return answer["query_id"]


def record_fraud(node, query_id, amount_minor, revision=1):
    outcome = {"query_id": query_id, "verdict": "suspicious", "outcome": "fraud"}
    outcome |= {"amount_minor": amount_minor, "currency": "GBP", "revision": revision}
    wait_until(lambda: node.send_request("POST", "/v1/outcomes", {"outcomes": [outcome]}).ok)


def test_recorded_outcome_is_shown_and_its_replacement_keeps_the_present_amount(cluster, page):
    node = cluster.members[0][0]
    query_id = create_flagged_query(cluster, node)
    record_fraud(node, query_id, 125_000)
    sign_in(page, node)
    entry = page.locator("#flagged-queries .entry").first
    expect(entry).to_contain_text("Recorded: Fraud, 1,250.00 GBP.")
    entry.get_by_role("button", name="False alarm").click()
    record_fraud(node, query_id, 99, revision=2)
    replace = entry.get_by_role("button", name='Replace with "False alarm"')
    replace.click()
    expect(entry).to_contain_text("Recorded: Fraud, 0.99 GBP.")
    replace.click()
    expect(entry).to_contain_text("Recorded: False alarm, 0.99 GBP.")
    false_alarms = node.send_request("GET", "/v1/statistics").json()["false_alarms"]
    assert false_alarms == {"count": 1, "amounts_minor": {"GBP": 99}}


def test_amount_that_a_number_would_round_is_not_replaced(cluster, page):
    node = cluster.members[1][0]
    record_fraud(node, create_flagged_query(cluster, node), 2**53 + 1)
    sign_in(page, node)
    entry = page.locator("#flagged-queries .entry").first
    entry.get_by_role("button", name="False alarm").click()
    entry.get_by_role("button", name="Replace").click()
    expect(entry.locator(".error")).to_contain_text("too large for the console")


def test_listed_verdict_says_that_it_is_incomplete_or_may_include_expired_reports(cluster, page):
    def add_caveats(route):
        body = route.fetch().json()
        for query in body["queries"]:
            assert query["complete"] is True
            query |= {"complete": False, "may_include_expired": True}
        route.fulfill(json=body)

    node = cluster.members[2][0]
    create_flagged_query(cluster, node)
    page.route(re.compile("/v1/flagged-queries"), add_caveats)
    sign_in(page, node)
    entry = page.locator("#flagged-queries .entry").first
    expect(entry.locator(".badge")).to_have_text(["suspicious", "incomplete"])
    expect(entry).to_contain_text("a report that has expired since it stopped may still count")


def test_list_says_that_the_queries_before_a_restart_are_missing(cluster, page, restart_node):
    nodes = cluster.members[3]
    create_flagged_query(cluster, nodes[1])
    [query] = nodes[0].send_request("GET", "/v1/flagged-queries").json()["queries"]
    restart_node(nodes[1])
    sign_in(page, nodes[0])
    section = page.locator("#flagged-queries")
    refresh_until(section, "Refresh\\s*Queries up to .* may be missing.*know of no flagged query")
    missing_until = nodes[0].send_request("GET", "/v1/flagged-queries").json()["missing_until"]
    assert datetime.fromisoformat(missing_until) >= datetime.fromisoformat(query["created_at"])
