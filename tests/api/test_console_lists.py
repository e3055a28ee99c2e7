"""Drives an analyst's views in headless Chromium: lists, editing and disputes."""

import re
from datetime import UTC, datetime

from cluster import pause_nodes, wait_until
from console import (
    MARKUP,
    fill_identifier,
    fill_report_id,
    refresh_until,
    save_report,
    sign_in,
    submit_until,
)
from playwright.sync_api import expect


def get_report(node, report_id):
    return node.send_request("GET", f"/v1/reports/{report_id}").json()


def test_report_needs_a_choice_of_category(cluster, page):
    node = cluster.members[0][0]
    sign_in(page, node)
    form = page.locator("#report-form")
    fill_identifier(form, "device", "d-1")
    form.get_by_label("Report ID").fill("uncategorized")
    form.get_by_role("button", name="Save report").click()
    expect(form.get_by_label("Category")).to_be_focused()
    assert get_report(node, "uncategorized")["code"] == "report_not_found"
    form.get_by_label("Category").select_option("card_fraud")
    submit_until(form, "[Ss]aved.*card fraud")
    expect(form.get_by_label("Category")).to_have_value("")
    expect(page.locator("#recent-reports .report").first).to_contain_text("uncategorized")


def test_every_invalid_identifier_has_its_cause_beside_it(cluster, page):
    sign_in(page, cluster.members[0][0])
    fill_report_id(page.locator("#report-form"), "invalid")
    for form_id, middle_value in [("report-form", "a@mail.net"), ("query-form", "no address")]:
        form = page.locator(f"#{form_id}")
        values = [("card", "4111 1111 1111 1112"), ("email", middle_value), ("iban", "GB00")]
        for index, (identifier_type, value) in enumerate(values):
            if index > 0:
                form.locator(".add-identifier").click()
            fill_identifier(form, identifier_type, value, index)
        submit_until(form, "Identifier 1: .*Identifier 3: ")
        rows = form.locator(".identifier")
        expect(rows.nth(0).locator(".field-error")).to_contain_text("Luhn")
        expect(rows.nth(1).locator(".field-error")).to_have_count(int(form_id == "query-form"))
        expect(rows.nth(2).locator(".field-error")).to_be_visible()
        fill_identifier(form, "card", "4111 1111 1111 1111")
        expect(rows.nth(0).locator(".field-error")).to_have_count(0)
        expect(rows.nth(2).locator(".field-error")).to_be_visible()


def test_show_more_keeps_the_scroll_position(cluster, page):
    node = cluster.members[1][0]
    fields = {"category": "other", "confirmed_at": "2024-01-05T09:30:00Z"}
    fields["identifiers"] = [{"type": "email", "value": "ring@mail.net"}]
    reports = [{"report_id": f"r{45 - index}", **fields} for index in range(45)]
    wait_until(lambda: node.send_request("POST", "/v1/reports/batch", {"reports": reports}).ok)
    sign_in(page, node)
    search_form, recent = page.locator("#search-form"), page.locator("#recent-reports")
    fill_identifier(search_form, "email", "ring@mail.net")
    submit_until(search_form, "more than 20 reports")
    for view, count in [(search_form, 20), (recent, 10)]:
        button, last_entry = view.get_by_text("Show more"), view.locator(".report").nth(count - 1)
        button.evaluate("button => button.scrollIntoView({block: 'center'})")
        expected_top = last_entry.bounding_box()["y"]
        button.click()
        expect(view.locator(".report")).to_have_count(2 * count)
        assert abs(last_entry.bounding_box()["y"] - expected_top) <= 1
        expect(view.locator(".report").nth(count)).to_be_focused()
    expect(recent.locator(".actions code")).to_have_text([f"r{index}" for index in range(1, 21)])


def test_editing_changes_only_what_the_user_changed(cluster, page):
    node = cluster.members[2][0]
    fields = {"amount_minor": 5, "currency": "KWD", "level": 3}
    fields |= {"confirmed_at": "2024-01-05T09:30:07.25Z", "expires_at": "2999-01-01T00:00:59Z"}
    fields["identifiers"] = [
        {"type": "email", "value": "mule@mail.net"},
        {"type": "phone", "value": "+442079460958", "role": "victim"},
    ]
    save_report(node, "case-1", "", **fields)
    saved = get_report(node, "case-1")
    sign_in(page, node)
    form, card = page.locator("#report-form"), page.locator("#recent-reports .report").first
    card.get_by_role("button", name="Edit").click()
    expect(form.get_by_label("Loss")).to_have_value("0.005")
    expect(form.get_by_label("Victim").nth(1)).to_be_checked()
    form.get_by_label("Category").select_option("first_party")
    submit_until(form, "^Amended")
    assert get_report(node, "case-1") == saved | {"category": "first_party", "revision": 2}
    expect(card).to_contain_text("first party")
    expect(form.get_by_role("button", name="Save report")).to_be_visible()

    card.get_by_role("button", name="Edit").click()
    expect(form.get_by_label("Report ID")).to_have_value("case-1")
    form.get_by_role("button", name="Remove identifier").nth(1).click()
    form.get_by_label("Expires at").fill("")
    form.get_by_label("Level").select_option("")
    submit_until(form, "^Amended")
    amended = get_report(node, "case-1")
    assert amended["identifiers"] == saved["identifiers"][:1]
    assert not {"level", "expires_at"} & amended.keys()


def test_editing_does_not_overwrite_a_concurrent_change(cluster, page):
    node = cluster.members[2][0]
    save_report(node, "case-2", "second@mail.net")
    sign_in(page, node)
    form = page.locator("#report-form")
    page.locator("#recent-reports .report").first.get_by_role("button", name="Edit").click()
    expect(form.get_by_label("Report ID")).to_have_value("case-2")
    change = {"revision": 2, "level": 4}
    wait_until(lambda: node.send_request("PUT", "/v1/report-levels/case-2", change).ok)
    form.get_by_label("Category").select_option("other")
    submit_until(form, "has changed since you opened it")
    assert get_report(node, "case-2")["category"] == "mule_account"
    form.get_by_role("button", name="Cancel").click()
    expect(form.get_by_label("Report ID")).to_be_editable()
    expect(form.get_by_label("Report ID")).to_have_value("")


def test_details_of_a_flag_are_shown(cluster, page):
    save_report(cluster.members[1][0], "case-9", "detailed@mail.net", category="card_fraud")
    sign_in(page, cluster.members[4][0])
    form = page.locator("#details-form")
    fill_identifier(form, "email", "detailed@mail.net")
    submit_until(form, "^Flagged by 1 of .*card fraud: 1")


def test_dispute_is_opened_suspended_upheld_and_retracted(cluster, page):
    flagger = cluster.members[3][0]
    save_report(flagger, "case-3", "customer@mail.net")
    sign_in(page, cluster.members[4][0])
    form = page.locator("#dispute-form")
    fill_identifier(form, "email", "Customer@Mail.net")
    form.get_by_label("Dispute ID").fill(MARKUP)
    submit_until(form, "^Opened")
    expect(page.locator("#own-disputes .entry")).to_contain_text(f"{MARKUP}openIts count comes")

    sign_in(page, flagger)
    queue = page.locator("#incoming-disputes")
    refresh_until(queue, "undecided.*customer@mail.net")
    queue.get_by_text("1 report").click()
    expect(queue.locator(".report")).to_contain_text("case-3live")
    queue.get_by_role("button", name="Suspend").dblclick()
    expect(queue.locator(".report")).to_contain_text("case-3suspended")
    expect(page.locator("#recent-reports .report")).to_contain_text("suspended")
    expect(queue.get_by_role("button", name="Suspend")).to_be_disabled()
    expect(queue.locator(".entry").first).to_have_attribute("aria-busy", "false")
    queue.get_by_role("button", name="Uphold").click()
    page.get_by_role("dialog").get_by_role("button", name="Uphold reports").click()
    expect(queue.locator(".report")).to_contain_text("case-3live")
    refresh_until(queue, "No dispute waits")

    queue.get_by_label("Include decided").check()
    queue.get_by_role("button", name="Retract").click()
    dialog = page.get_by_role("dialog")
    expect(dialog).to_contain_text(re.compile("case-3.*customer@mail.net", re.DOTALL))
    dialog.get_by_role("button", name="Retract report").click()
    expect(queue.locator(".badge")).to_have_text("retracted")
    assert get_report(flagger, "case-3")["code"] == "report_retracted"


def test_flagged_queries_of_all_nodes_are_listed_and_explained(cluster, page):
    save_report(cluster.members[0][0], "low", "low@mail.net", level=1)
    for nodes in cluster.members[:2]:
        save_report(nodes[0], "high", "high@mail.net", level=3)
    nodes = cluster.members[5]

    def wait_for_verdict(node, payment_id, email, expected):
        query = {"identifiers": [{"type": "email", "value": email}], "require_complete": True}
        payment = {"payment_id": payment_id, "created_at": datetime.now(UTC).isoformat()}
        wait_until(
            lambda: (
                node.send_request("POST", "/v1/verdicts", query | payment).json().get("verdict")
                == expected
            )
        )

    wait_for_verdict(nodes[1], MARKUP, "low@mail.net", "suspicious")
    wait_for_verdict(nodes[1], "payment-2", "honest@mail.net", "clear")
    wait_for_verdict(nodes[2], "payment-3", "high@mail.net", "known_fraud")
    sign_in(page, nodes[0])
    section = page.locator("#flagged-queries")
    refresh_until(section, "payment-3.*low@mail.net")
    expect(section.locator(".actions code")).to_have_text(["payment-3", MARKUP])
    expect(section.locator(".entry").first).to_contain_text("the score sum of 6 reaches 5")
    expect(page.locator("main img")).to_have_count(0)
    first_page = nodes[0].send_request("GET", "/v1/flagged-queries?limit=1").json()
    path = f"/v1/flagged-queries?after={first_page['next_after']}"
    assert nodes[0].send_request("GET", path).json()["queries"][0]["payment_id"] == MARKUP

    form = page.locator("#query-form")
    fill_identifier(form, "email", "low@mail.net")
    submit_until(form, "^suspicious.*takes a score sum of 5, or flags by 3 members")
    form.get_by_text("How to read a verdict").click()
    expect(form.locator("#policy")).to_contain_text("at least 5, or flags by at least 3 members")
    with pause_nodes([nodes[2]]):
        refresh_until(section, f"The queries of {nodes[2].name} are missing")


def test_lists_need_their_scopes(cluster, page):
    save_report(cluster.members[0][0], "scopes", "scopes@mail.net")
    node = cluster.members[0][0]
    for scope in ["query", "read", "report"]:
        created = node.send_request("POST", "/v1/tokens", {"name": scope, "scopes": [scope]})
        sign_in(page, node, token=created.json()["token"])
        expect(page.locator("#flagged-queries")).to_contain_text("Not permitted")
        expected = "scopes" if scope == "report" else "Not permitted"
        expect(page.locator("#recent-reports")).to_contain_text(expected)
        page.get_by_role("button", name="Sign out").click()


def test_outcome_of_a_flagged_query_is_recorded_and_replaced(cluster, page):
    save_report(cluster.members[0][0], "peer", "peer@mail.net")
    node = cluster.members[4][0]
    query = {"identifiers": [{"type": "email", "value": "peer@mail.net"}], "require_complete": True}
    wait_until(
        lambda: (
            node.send_request("POST", "/v1/verdicts", query).json().get("verdict") == "suspicious"
        )
    )
    sign_in(page, node)
    entry = page.locator("#flagged-queries .entry").first
    statistics = page.locator("#statistics")
    entry.get_by_role("button", name="False alarm").click()
    expect(statistics).to_contain_text(re.compile(r"Confirmed hits\s*0\s*False alarms\s*1\s*100%"))
    entry.get_by_role("button", name="Fraud").click()
    entry.get_by_role("button", name='Replace with "Fraud"').click()
    expect(statistics).to_contain_text(re.compile(r"Confirmed hits\s*1\s*False alarms\s*0\s*0%"))
