"""Drives the web console in headless Chromium."""

import csv
import json
import os
import random
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pytest
from cluster import pause_nodes, wait_until
from console import MARKUP, fill_identifier, fill_report_id, save_report, sign_in, submit_until
from playwright.sync_api import expect

from nilhaven import Client, Identifier, Report, RetryPolicy


def wait_until_covered(node):
    def is_covered():
        coverage = node.send_request("GET", "/v1/status").json()["coverage"]
        return min(coverage["table_holders"], coverage["key_holders"]) >= 2

    wait_until(is_covered)


def wait_for_new_traffic_sample(node):
    """Waits until a new query at `node` cannot share a 1 s sample with an earlier one."""

    def get_uptime_s():
        return node.send_request("GET", "/v1/status").json()["uptime_s"]

    # The samples and `uptime_s` have different origins, so one increment is not enough.
    end_s = get_uptime_s() + 2
    wait_until(lambda: get_uptime_s() >= end_s)


def test_console_needs_this_members_token(cluster, page):
    node = cluster.members[0][0]
    sign_in(page, node, token=cluster.members[1][0].token)
    expect(page.get_by_role("alert")).to_contain_text("not valid at this node")
    expect(page.get_by_label("API token")).to_be_focused()
    assert node.name not in page.content()

    sign_in(page, node)
    expect(page.locator("#node-name")).to_have_text(node.name)
    page.reload()
    expect(page.locator("#node-name")).to_have_text(node.name)
    assert node.token not in page.url + page.content()

    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("API token")).to_be_visible()
    assert node.name not in page.content()


def test_report_at_one_member_shows_in_a_query_at_another(cluster, page):
    sign_in(page, cluster.members[1][0])
    form = page.locator("#report-form")
    fill_identifier(form, "iban", "GB82 WEST 1234 5698 7654 32")
    fill_report_id(form, " case-1 ")
    form.get_by_label("Loss").fill("1250")
    form.get_by_label("Currency").fill("gbp")
    submit_until(form, r"(Saved|Already saved).*loss 1,250\.00 GBP")
    expect(form.get_by_label("Report ID")).to_have_value("")
    saved = cluster.members[1][1].send_request("GET", "/v1/reports/case-1").json()
    assert (saved["amount_minor"], saved["category"]) == (125000, "mule_account")

    sign_in(page, cluster.members[4][0])
    form = page.locator("#query-form")
    fill_identifier(form, "uk_account", "12-34-56 98765432")
    form.get_by_role("button", name="Add identifier").click()
    fill_identifier(form, "phone", "020 7946 0958", index=1)
    form.get_by_label("Country").nth(1).fill("GB")
    submit_until(form, r"98765432\s+(suspicious|known fraud)\s+1 member\s")
    expect(form.locator("tbody tr").nth(1).locator("td")).to_have_text(
        ["phone +442079460958", re.compile("^clear"), "0 members", "0"]
    )

    expect(page.locator("#rate .note")).to_have_text(re.compile(r"^[1-9]\d* at this node"))
    expect(page.locator("#latency .value")).to_have_text(re.compile(r"^\d+\+?ms"))
    expect(page.locator("#responders .value")).to_have_text(re.compile(r"^[4-6][.\d]*of 6 members"))


def test_invalid_identifier_shows_the_cause_and_no_verdict(cluster, page):
    sign_in(page, cluster.members[0][0])
    form = page.locator("#query-form")
    fill_identifier(form, "card", "4111 1111 1111 1112")
    submit_until(form, "^Identifier: .*Luhn")
    expect(form.get_by_label("Identifier value")).to_be_focused()
    expect(form.get_by_label("Identifier value")).to_have_attribute("aria-invalid", "true")
    expect(form.locator(".badge")).to_have_count(0)


def test_long_country_code_is_not_truncated(cluster, page):
    sign_in(page, cluster.members[0][0])
    form = page.locator("#query-form")
    fill_identifier(form, "phone", "9 1234 5678")
    form.get_by_label("Country").press_sequentially("CHL")
    expect(form.get_by_label("Country")).to_have_value("CHL")
    submit_until(form, "country is not an ISO 3166-1 alpha-2 code")
    expect(form.locator(".badge")).to_have_count(0)


@pytest.mark.parametrize("form_id", ["query-form", "report-form", "search-form"])
def test_pasted_lines_are_not_joined(cluster, page, form_id):
    def paste_text(text):
        page.evaluate("text => navigator.clipboard.writeText(text)", text)
        value_input.press("Control+V")

    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    sign_in(page, cluster.members[0][0])
    form = page.locator(f"#{form_id}")
    value_input = form.get_by_label("Identifier value")
    fill_identifier(form, "device", "")
    paste_text("d-17\r\nfp_8Kq2")
    expect(value_input).to_have_value("")
    expect(form.locator(".error")).to_contain_text("several lines")
    paste_text("d-17\r\n")
    expect(value_input).to_have_value("d-17")
    expect(form.locator(".result")).to_be_empty()


def test_dropped_lines_are_not_joined(cluster, page):
    sign_in(page, cluster.members[0][0])
    form = page.locator("#query-form")
    value_input, source = form.get_by_label("Identifier value"), form.locator("h2")
    source.evaluate(
        """(element, text) => {
            element.draggable = true;
            element.ondragstart = (event) => event.dataTransfer.setData("text/plain", text);
        }""",
        "d-17\nfp_8Kq2",
    )
    # A drag uses coordinates, and any status poll can resize the elements above the form.
    form.evaluate("form => Object.assign(form.style, { position: 'fixed', top: 0, zIndex: 1 })")
    source.drag_to(value_input)
    expect(value_input).to_have_value("")
    expect(form.locator(".error")).to_contain_text("several lines")


def test_clear_that_omits_an_identifier_is_incomplete(cluster, page):
    sign_in(page, cluster.members[0][0])
    form = page.locator("#query-form")
    fill_identifier(form, "device", "d-1")
    form.get_by_role("button", name="Add identifier").click()
    expect(form.get_by_label("Identifier type").nth(1)).to_be_focused()
    fill_identifier(form, "phone", "020 7946 0958", index=1)
    submit_until(form, "^clear, incomplete.*not checked.*Identifier 2: ")
    expect(form.get_by_label("Country").nth(1)).to_be_focused()
    form.get_by_role("button", name="Remove identifier").nth(1).click()
    expect(form.locator(".result")).to_be_empty()


def test_clear_that_omits_members_is_incomplete(cluster, page):
    def omit_members(route):
        counts = {"complete": False, "members_counted": 4, "responders": 4}
        route.fulfill(json=route.fetch().json() | counts)

    sign_in(page, cluster.members[0][0])
    form = page.locator("#query-form")
    fill_identifier(form, "device", "d-1")
    submit_until(form, "All 6 members")
    expect(form.locator(".success")).to_have_count(2)
    page.route("**/v1/verdicts", omit_members)
    submit_until(form, "^clear, incomplete.*Only 4 of 6 members")
    expect(form.locator(".success")).to_have_count(0)


def test_tampered_entry_is_shown_without_its_sums(cluster, page):
    def mark_tampered(route):
        entry = {"verdict": "suspicious", "score_sum": 0, "flagged_by": 0, "tampered": True}
        route.fulfill(json=route.fetch().json() | {"verdict": "suspicious", "identifiers": [entry]})

    page.route("**/v1/verdicts", mark_tampered)
    sign_in(page, cluster.members[0][0])
    form = page.locator("#query-form")
    fill_identifier(form, "device", "d-1")
    submit_until(form, "^suspicious")
    expect(form.locator("tbody td")).to_have_text(
        ["device d-1", "suspicious", "falsified by a member", "\N{EN DASH}"]
    )
    expect(form.locator(".success")).to_have_count(0)


def test_input_cannot_change_during_a_slow_request(cluster, page):
    sign_in(page, cluster.members[0][0])
    form = page.locator("#query-form")
    fill_identifier(form, "device", "d-1")
    with pause_nodes([cluster.members[0][0]]):
        form.get_by_label("Identifier value").press("Enter")
        expect(form.locator(".result")).to_have_text("Querying…")
        expect(form.get_by_label("Identifier value")).to_be_disabled()
    expect(form.get_by_label("Identifier value")).to_be_focused()
    expect(form.locator(".outcome")).to_be_visible()
    page.keyboard.type("2")
    expect(form.locator(".result")).to_be_empty()


def test_confirmation_time_is_the_first_submission_time(cluster, page):
    def drop_response(route):
        wait_until(lambda: route.fetch().ok)
        route.abort()

    node = cluster.members[1][0]
    submission_time = datetime.now(UTC).replace(microsecond=0)
    page.clock.set_fixed_time(submission_time - timedelta(hours=3))
    sign_in(page, node)
    form = page.locator("#report-form")
    fill_identifier(form, "device", "d-2")
    fill_report_id(form, "case-2")
    page.clock.set_fixed_time(submission_time)
    page.route("**/v1/reports", drop_response, times=1)
    submit_until(form, "The node is unreachable. The outcome is unknown")
    page.clock.set_fixed_time(submission_time + timedelta(minutes=5))
    submit_until(form, "Already saved")
    saved = node.send_request("GET", "/v1/reports/case-2").json()
    assert datetime.fromisoformat(saved["confirmed_at"]) == submission_time


def test_resubmission_after_a_reload_is_a_duplicate(cluster, page):
    def submit_report(device, expected_text):
        page.reload()
        fill_identifier(form, "device", device)
        fill_report_id(form, "case-reload")
        submit_until(form, expected_text)
        return node.send_request("GET", "/v1/reports/case-reload").json()

    node, form = cluster.members[1][0], page.locator("#report-form")
    sign_in(page, node)
    expect(page.locator("#node-name")).to_have_text(node.name)
    page.clock.set_fixed_time(datetime(2024, 1, 5, 12, tzinfo=UTC))
    saved = submit_report("d-4", "Saved|Already saved")
    page.clock.set_fixed_time(datetime(2024, 2, 5, 12, tzinfo=UTC))
    assert submit_report("d-4", "Already saved|Report ID:") == saved
    expect(form.locator(".result")).to_contain_text(re.compile("Already saved.*Jan 2024"))
    assert submit_report("d-5", "^Report ID: .*other content") == saved


def test_resubmission_without_the_read_scope_suggests_no_new_id(cluster, page):
    node, form = cluster.members[1][0], page.locator("#report-form")
    save_report(node, "case-submit", "submit@mail.net")
    created = node.send_request("POST", "/v1/tokens", {"name": "intake", "scopes": ["submit"]})
    sign_in(page, node, token=created.json()["token"])
    fill_identifier(form, "email", "submit@mail.net")
    fill_report_id(form, "case-submit")
    submit_until(form, "^Report ID: a report with this ID is already saved.*scope read$")


def test_rejected_submission_does_not_set_the_confirmation_time(cluster, page):
    node, form = cluster.members[1][0], page.locator("#report-form")
    submission_time = datetime.now(UTC).replace(microsecond=0)
    sign_in(page, node)
    fill_identifier(form, "device", "d-6")
    fill_report_id(form, "case-rejected")
    form.get_by_label("Confirmed at").fill("2999-01-01T00:00")
    page.clock.set_fixed_time(submission_time - timedelta(hours=3))
    submit_until(form, "^Confirmed at: .*future")
    form.get_by_label("Confirmed at").fill("")
    page.clock.set_fixed_time(submission_time)
    submit_until(form, "Saved|Already saved")
    saved = node.send_request("GET", "/v1/reports/case-rejected").json()
    assert datetime.fromisoformat(saved["confirmed_at"]) == submission_time


@pytest.mark.parametrize(
    ("invalid_amount", "amount", "currency", "expected_minor"),
    [("1,250", "19.99", "EUR", 1999), ("5.5", "500", "JPY", 500), ("-1", "1.5", "IQD", 1500)],
)
def test_amount_is_in_major_units(cluster, page, invalid_amount, amount, currency, expected_minor):
    node = cluster.members[1][0]
    sign_in(page, node)
    form = page.locator("#report-form")
    fill_identifier(form, "device", "d-3")
    fill_report_id(form, currency)
    form.get_by_label("Currency").fill(currency)
    form.get_by_label("Loss").fill(invalid_amount)
    submit_until(form, f"^Loss: expected {currency}")
    form.get_by_label("Loss").fill(amount)
    submit_until(form, "Saved|Already saved")
    saved = node.send_request("GET", f"/v1/reports/{currency}").json()
    assert saved["amount_minor"] == expected_minor


def test_report_is_found_and_retracted_after_confirmation(cluster, page):
    node = cluster.members[2][0]
    save_report(node, "2027/7#a", "mule@mail.net")
    sign_in(page, node)
    form, dialog = page.locator("#search-form"), page.get_by_role("dialog")
    fill_identifier(form, "email", "Mule@MAIL.net")
    submit_until(form, "has 1 report on.*2027/7#a")
    form.get_by_role("button", name="Retract").click()
    expect(dialog).to_contain_text("mule@mail.net")
    page.keyboard.press("Enter")
    expect(dialog).to_be_hidden()

    fill_identifier(form, "report_id", " 2027/7#a ")
    submit_until(form, "live.*mule@mail.net")
    form.get_by_role("button", name="Retract").click()
    dialog.get_by_role("button", name="Retract report").click()
    expect(form.locator(".result")).to_contain_text("is erased")
    problem = node.send_request("GET", "/v1/reports/2027%2F7%23a").json()
    assert problem["code"] == "report_retracted"
    submit_until(form, "was retracted")
    fill_identifier(form, "report_id", "unknown")
    submit_until(form, "Not found")

    form = page.locator("#report-form")
    fill_identifier(form, "email", "mule@mail.net")
    fill_report_id(form, "2027/7#a")
    submit_until(form, "^Report ID: this ID was retracted")


@pytest.mark.parametrize(
    ("second_click_count", "gap_ms"),
    [(2, 100), (1, 400), (2, 1500)],
    ids=["mouse", "touch", "slow"],
)
def test_double_click_does_not_confirm_a_retraction(cluster, page, second_click_count, gap_ms):
    node, report_id = cluster.members[2][0], f"double-click-{gap_ms}"
    save_report(node, report_id, "double@mail.net")
    page.clock.install()
    sign_in(page, node)
    form, dialog = page.locator("#search-form"), page.get_by_role("dialog")
    fill_identifier(form, "report_id", report_id)
    submit_until(form, "live")
    opener = form.get_by_role("button", name="Retract")
    confirmation = dialog.get_by_role("button", name="Retract report")
    opener.click()
    box = confirmation.bounding_box()
    page.keyboard.press("Escape")
    # Some window size and scroll position put the two buttons at the same coordinates.
    opener.evaluate(
        "(button, {x, y}) => button.style.cssText = `position: fixed; left: ${x}px; top: ${y}px`",
        box,
    )
    page.clock.pause_at(datetime.now(UTC) + timedelta(minutes=1))
    page.mouse.click(box["x"] + 10, box["y"] + 10)
    expect(dialog).to_be_visible()
    page.clock.run_for(gap_ms)
    page.mouse.down(click_count=second_click_count)
    page.mouse.up(click_count=second_click_count)
    assert dialog.is_visible()
    assert node.send_request("GET", f"/v1/reports/{report_id}").json()["state"] == "live"

    page.clock.resume()
    confirmation.click()
    expect(form.locator(".result")).to_contain_text("is erased")


def test_search_shows_further_pages(cluster, page):
    node = cluster.members[2][0]
    with ThreadPoolExecutor(21) as executor:
        list(executor.map(lambda index: save_report(node, f"r{index}", "ring@mail.net"), range(21)))
    sign_in(page, node)
    form = page.locator("#search-form")
    fill_identifier(form, "email", "ring@mail.net")
    submit_until(form, "more than 20 reports")
    form.get_by_role("button", name="Show more").click()
    expect(form.locator(".report")).to_have_count(21)
    expect(form.get_by_role("button", name="Show more")).to_have_count(0)


def test_missing_scope_and_revocation_are_explained(cluster, page):
    node = cluster.members[0][0]
    created = node.send_request("POST", "/v1/tokens", {"name": "payments", "scopes": ["query"]})
    sign_in(page, node, token=created.json()["token"])
    query_form, search_form = page.locator("#query-form"), page.locator("#search-form")
    fill_identifier(query_form, "device", "d-1")
    submit_until(query_form, "^clear")
    fill_identifier(search_form, "device", "d-1")
    submit_until(search_form, "^Not permitted: the token payments lacks the scope report")
    assert node.send_request("DELETE", "/v1/tokens/payments").ok
    expect(page.locator("#sign-in-error")).to_contain_text("revoked")


def test_identifiers_are_readable_at_360_pixels(cluster, page):
    page.set_viewport_size({"width": 360, "height": 740})
    sign_in(page, cluster.members[0][0])
    form = page.locator("#query-form")
    fill_identifier(form, "iban", "DE89 3704 0044 0532 0130 00")
    form.get_by_role("button", name="Add identifier").click()
    fill_identifier(form, "phone", "+44 20 7946 0958", index=1)
    submit_until(form, "^clear")
    assert form.get_by_label("Identifier value").nth(1).bounding_box()["width"] > 280
    assert page.evaluate("document.documentElement.scrollWidth") == 360


def test_user_text_is_not_interpreted_as_markup(cluster, page):
    sign_in(page, cluster.members[0][0])
    report_form, query_form = page.locator("#report-form"), page.locator("#query-form")
    fill_identifier(report_form, "device", MARKUP)
    fill_report_id(report_form, MARKUP)
    submit_until(report_form, re.escape(MARKUP))
    fill_identifier(query_form, "device", MARKUP)
    submit_until(query_form, re.escape(MARKUP))
    expect(page.locator("main img")).to_have_count(0)


def test_covered_members_flag_survives_its_outage(cluster, page):
    owner_nodes = cluster.members[3]
    save_report(owner_nodes[0], "case-4", "covered@mail.net")
    sign_in(page, owner_nodes[0])
    expect(page.locator("#coverage")).to_contain_text("Safe for maintenance")
    sign_in(page, cluster.members[0][0])
    form = page.locator("#query-form")
    fill_identifier(form, "email", "covered@mail.net")
    with pause_nodes(owner_nodes):
        submit_until(form, r"All 6 members were checked, 1 of them by standby.*\s1 member\s")


def test_member_sees_refusals_but_not_who_is_absent(cluster, page):
    node = cluster.members[0][1]
    node.wait_for_health()
    sign_in(page, node)
    form = page.locator("#query-form")
    fill_identifier(form, "device", "d-17")
    # A sample with one refusal and one verdict is shown as "queries refused".
    submit_until(form, "^clear", before_attempt=lambda: wait_for_new_traffic_sample(node))
    expect(page.locator("#readiness .success")).to_have_text("ready")
    with pause_nodes(cluster.members[2] + cluster.members[4] + cluster.members[5]):
        submit_until(form, "no verdict.*fewer than 4 members could be counted")
        expect(page.locator("#readiness")).to_have_text("queries refused")
        expect(page.locator("#responders .note")).to_contain_text("No current verdict")
        expect(page.locator("#refusals .note")).to_contain_text("too few responders")
        paths = ["/v1/status", "/v1/traffic", "/metrics"]
        texts = [
            page.content(),
            *(node.send_request("GET", path).text for path in paths),
        ]
        assert not re.search(r"\bm0[1-5]\b", "".join(texts))


def test_refusals_do_not_outlast_a_verdict_of_the_same_second(cluster, page):
    def replace_samples(route):
        window = route.fetch().json()
        averages = dict.fromkeys(["p50_ms", "p99_ms", "mean_responders"])
        idle = averages | {"verdicts": 0, "refusals": {}}
        latest = averages | {"verdicts": verdict_count, "refusals": {"overloaded": 1}}
        route.fulfill(json=window | {"seconds": [latest] + [idle] * idle_s})

    verdict_count, idle_s = 1, 0
    page.route("**/v1/traffic", replace_samples)
    sign_in(page, cluster.members[0][1])
    expect(page.locator("#readiness")).to_have_text("queries refused")
    idle_s = 10
    expect(page.locator("#readiness")).not_to_have_text("queries refused")
    verdict_count = 0
    expect(page.locator("#readiness")).to_have_text("queries refused")
    page.unroute_all(behavior="ignoreErrors")


def test_aggregator_shows_member_health_and_no_forms(cluster, page):
    sign_in(page, cluster.aggregators[0])
    expect(page.locator(".member.success")).to_have_count(6)
    expect(page.locator("form")).to_have_count(0)
    wait_until_covered(cluster.members[5][0])
    with pause_nodes(cluster.members[5]):
        expect(page.locator(".member.blue")).to_have_text(
            [re.compile(r"^m05absent \d+ s, covered")]
        )
        expect(page.locator(".member.success")).to_have_count(5)
    with pause_nodes([node for nodes in cluster.members[1:] for node in nodes]):
        expect(page.locator("#readiness")).to_have_text("too few members")
        expect(page.locator(".member.danger")).to_have_count(6)
        expect(page.locator(".member").first).to_have_text(re.compile("^m00.*not counted.*refused"))
    expect(page.locator(".member.success")).to_have_count(6)


def test_consoles_show_what_a_second_absence_does(cluster, page):
    cluster.aggregators[0].wait_for_health()
    sign_in(page, cluster.members[1][0])
    expect(page.locator("#coverage")).to_contain_text("Safe for maintenance")
    with pause_nodes(cluster.members[1]):
        sign_in(page, cluster.members[2][0])
        expect(page.locator("#coverage")).to_contain_text(re.compile("Postpone.*would be refused"))
        sign_in(page, cluster.aggregators[0])
        expect(page.locator("#readiness .success")).to_have_text("ready")
        with pause_nodes(cluster.members[2]):
            expect(page.locator("#readiness .danger")).to_have_text("queries refused")
            tile = page.locator(".member.danger", has_text="m04")
            expect(tile).to_contain_text("its queries are refused")
    expect(page.locator(".member.success")).to_have_count(6)


def test_aggregator_outage_is_attributed_to_aggregators(cluster, page):
    sign_in(page, cluster.members[0][2])
    form = page.locator("#query-form")
    fill_identifier(form, "device", "d-17")
    with pause_nodes(cluster.aggregators[1:]):
        submit_until(form, "no verdict.*no majority of the aggregators")
        expect(form.locator(".result")).not_to_contain_text("members")
        expect(page.locator("#readiness")).to_have_text("not ready")
        expect(page.locator("#coverage")).to_contain_text(re.compile("Postpone.*aggregators"))
        sign_in(page, cluster.aggregators[0])
        expect(page.locator("#banner")).to_have_text("no quorum of voting aggregators is reachable")
        expect(page.locator(".member.neutral")).to_have_text([re.compile(r"^m0\dconnected")] * 6)


def test_unreachable_node_is_marked_as_stale(cluster, page):
    node = cluster.members[3][0]
    node.wait_for_health()
    sign_in(page, node)
    expect(page.locator("#readiness")).to_have_text("ready, no recent queries")
    with pause_nodes([node]):
        expect(page.locator("#banner")).to_contain_text("stale")
        expect(page.locator("#coverage")).to_be_hidden()
    expect(page.locator("#readiness")).to_have_text("ready, no recent queries")


def test_unscored_count_and_store_faults_are_shown(cluster, page):
    def add_faults(route):
        status = route.fetch().json()
        status["store"] |= {"unscored_count": 12, "scoring_error": MARKUP, "clock_error": "no time"}
        route.fulfill(json=status)

    page.route("**/v1/status", add_faults)
    sign_in(page, cluster.members[0][0])
    expect(page.locator("#facts")).to_contain_text("Waiting for the scoring service12")
    expected = f"{MARKUP}; identifiers with a provisional level: 12; no time"
    expect(page.locator("#banner")).to_contain_text(expected)
    page.unroute_all(behavior="ignoreErrors")


# Last, because the faults outlast the injection by up to a minute.
def test_late_member_is_named_at_the_member_and_the_aggregator(cluster, page):
    late_nodes = cluster.members[3]

    def has_banner(text):
        cluster.members[0][0].query_device("d-18")
        return text in page.locator("#banner").inner_text()

    try:
        for node in late_nodes:
            node.send_request("PUT", "/v1/injection", {"scoring_delay_ms": 170})
        sign_in(page, late_nodes[0])
        wait_until(lambda: has_banner("this node answers late"))
        expect(page.locator("#readiness .warning")).to_have_text("degraded")
        sign_in(page, cluster.aggregators[0])
        wait_until(lambda: has_banner("member m03 answers late"))
    finally:
        for node in late_nodes:
            node.send_request("PUT", "/v1/injection", {})


def test_double_click_removes_one_identifier(cluster, page):
    sign_in(page, cluster.members[0][0])
    form = page.locator("#query-form")
    for index, value in enumerate(["d-1", "d-2", "d-3"]):
        if index > 0:
            form.locator(".add-identifier").click()
        fill_identifier(form, "device", value, index)
    form.locator(".identifier button").nth(1).dblclick()
    values = [field.input_value() for field in form.get_by_label("Identifier value").all()]
    assert values == ["d-1", "d-3"]


def test_search_prefers_the_exact_report_id(cluster, page):
    node = cluster.members[2][0]
    save_report(node, "pad ", "padded@mail.net")
    save_report(node, "pad", "plain@mail.net")
    sign_in(page, node)
    form = page.locator("#search-form")
    fill_identifier(form, "report_id", "pad ")
    submit_until(form, "live")
    expect(form.locator(".result")).to_contain_text("padded@mail.net", timeout=1000)


def test_saving_a_report_clears_the_search_result(cluster, page):
    sign_in(page, cluster.members[2][0])
    search_form, report_form = page.locator("#search-form"), page.locator("#report-form")
    fill_identifier(search_form, "email", "fresh@mail.net")
    submit_until(search_form, "has 0 reports")
    fill_identifier(report_form, "email", "fresh@mail.net")
    fill_report_id(report_form, "fresh")
    submit_until(report_form, "[Ss]aved.*counts in verdicts")
    assert search_form.locator(".result").inner_text() == ""


def test_missing_replica_and_omitted_cohort_mates_are_named(cluster, page):
    def add_absences(route):
        status = route.fetch().json()
        status["store"]["connected_nodes"] = 2
        status["coverage"] |= {"covered": True, "maintenance": "others_not_covered"}
        route.fulfill(json=status)

    page.route("**/v1/status", add_absences)
    sign_in(page, cluster.members[0][0])
    expect(page.locator("#banner")).to_contain_text("no report can be saved")
    expect(page.locator("#readiness")).to_have_text("degraded")
    expect(page.locator("#coverage")).to_contain_text("its cohort mates")
    page.unroute_all(behavior="ignoreErrors")


def generate_report(generator, index):
    """Returns a report with only the fields that the console has, and its loss in major units."""
    number = generator.randrange(1000, 10_000)
    identifier_type, value = generator.choice(
        [
            ("email", f"Zoë.O'Neil{number}+tag@Bücher.example"),
            ("phone", f"+44 (0)20 7946 {number}"),
            ("uk_account", f"12-34-56 00{number}"),
            ("device", f"00008030-001a2b3c4d5e{number}"),
            ("device", f"tenant:7/kiosk-{number}"),
            ("ip", f"[2001:DB8:{number}::1]:443"),
        ]
    )
    currency, exponent = generator.choice([("GBP", 2), ("JPY", 0), ("KWD", 3)])
    amount_minor = generator.randrange(10 ** generator.randint(1, 14))
    # No time zone changes its offset in these days, so the console's local time is unambiguous.
    confirmed_at = datetime(2024, 1, 16, tzinfo=UTC) + timedelta(minutes=generator.randrange(9000))
    report = Report(
        report_id=f"same-{index}-{''.join(generator.choices('aZ9é/?#%+,; ', k=4))}x",
        identifiers=[Identifier(identifier_type, value)],
        category=generator.choice(["mule_account", "card_fraud", "first_party", "other"]),
        confirmed_at=confirmed_at,
        amount_minor=amount_minor,
        currency=currency,
    )
    return report, f"{Decimal(amount_minor).scaleb(-exponent):f}"


def test_every_entry_point_gives_a_report_the_same_content(cluster, page, tmp_path):
    """Only equal content is a `duplicate`. The command line uses the Rust client."""
    node, generator = cluster.members[4][0], random.Random(1)
    client = Client([node.url], node.token, report_policy=RetryPolicy(60, 10))

    def run_command(*arguments):
        command = [os.environ["NILHAVEN_BINARY"], *arguments, "--json"]
        command += [f"--url={node.url}", f"--token={node.token}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def check_report(report, amount):
        (identifier,) = report.identifiers
        fields = {
            "report_id": report.report_id,
            "category": report.category,
            "confirmed_at": report.confirmed_at.isoformat(),
            "amount_minor": report.amount_minor,
            "currency": report.currency,
        }
        typed_value = {"type": identifier.type, "value": identifier.value}
        body = fields | {"identifiers": [typed_value]}
        wait_until(lambda: node.send_request("POST", "/v1/reports", body).ok)
        assert client.save_report(report) == "duplicate"

        options = [f"--{name.replace('_', '-')}={value}" for name, value in fields.items()]
        arguments = ["report", *options, f"{identifier.type}:{identifier.value}"]
        wait_until(lambda: (run_command(*arguments) or {}).get("outcome") == "duplicate")

        form = page.locator("#report-form")
        fill_identifier(form, identifier.type, identifier.value)
        form.get_by_label("Report ID").fill(report.report_id)
        form.get_by_label("Category").select_option(report.category)
        form.get_by_label("Loss").fill(amount)
        form.get_by_label("Currency").fill(report.currency)
        form.get_by_label("Confirmed at").fill(f"{report.confirmed_at.astimezone():%Y-%m-%dT%H:%M}")
        submit_until(form, f"Already saved.*{re.escape(report.report_id.split()[0])}")
        return fields | typed_value

    sign_in(page, node)
    with client:
        rows = [check_report(*generate_report(generator, index)) for index in range(8)]
    with open(tmp_path / "reports.csv", "w", encoding="utf-8", newline="") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)
    assert run_command("import", tmp_path / "reports.csv")["duplicates"] == len(rows)
