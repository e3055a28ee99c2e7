"""Drives the console in headless Chromium: suspensions, decisions, and what a save reports."""

import re

from console import (
    fill_identifier,
    fill_report_id,
    list_emails,
    open_dispute,
    refresh_until,
    save_report,
    send_write,
    sign_in,
    submit_until,
    suspend_reports,
    wait_for_disputes,
)
from playwright.sync_api import expect


def test_suspended_report_shows_its_own_expiry_and_stays_suspended_when_edited(cluster, page):
    node = cluster.members[0][0]
    save_report(node, "case-1", "first@mail.net", expires_at="2999-06-15T12:00:00Z")
    open_dispute(cluster.members[5][0], "c-1", "first@mail.net")
    suspend_reports(node, wait_for_disputes(node, 1)[0])
    sign_in(page, node)
    form, card = page.locator("#report-form"), page.locator("#recent-reports .report").first
    expect(card.locator(".badge")).to_have_text("suspended")
    expect(card).to_contain_text(re.compile("expires 1. Jun 2999"))
    card.get_by_role("button", name="Edit").click()
    expect(form.get_by_label("Expires at")).to_have_value(re.compile("^2999-06"))
    form.get_by_label("Expires at").fill("2998-06-15T12:00")
    form.locator(".add-identifier").click()
    fill_identifier(form, "email", "more@mail.net", 1)
    submit_until(form, "^Amended.*except for its suspended.*first@mail.net .suspended by a dispute")
    expect(card.locator(".badge")).to_have_text("partly suspended")
    card.get_by_role("button", name="Edit").click()
    expect(form.get_by_label("Report ID")).to_have_value("case-1")
    form.get_by_role("button", name="Remove identifier").nth(1).click()
    submit_until(form, "^Amended.*flags nothing while a dispute suspends it")


def test_retraction_dialog_lists_what_is_erased(cluster, page):
    node = cluster.members[1][0]
    identifiers = list_emails("second@mail.net", "mule@mail.net")
    save_report(node, "erased", "", identifiers=identifiers)
    save_report(node, "spared", "", identifiers=identifiers)
    open_dispute(cluster.members[5][0], "c-2", "second@mail.net")
    suspend_reports(node, wait_for_disputes(node, 1)[0])
    save_report(node, "later", "second@mail.net")
    sign_in(page, node)
    queue, dialog = page.locator("#incoming-disputes"), page.get_by_role("dialog")
    refresh_until(queue, "does not apply to the later reports later.*3 reports")
    amendment = {"report_id": "spared", "identifiers": identifiers[1:], "revision": 2}
    amendment |= {"category": "other", "confirmed_at": "2024-01-05T09:30:00Z"}
    send_write(node, "PUT", "/v1/reports/spared", amendment)
    queue.get_by_role("button", name="Retract").click()
    expect(dialog.locator(".entry > code")).to_have_text(["erased", "later"])
    expect(dialog).to_contain_text("mule@mail.net")
    dialog.get_by_role("button", name="Retract 2 reports").click()
    expect(queue.locator(".badge")).to_have_text("retracted")
    assert node.send_request("GET", "/v1/reports/spared").json()["state"] == "live"


def test_uphold_is_confirmed_and_shows_the_suspension_of_another_dispute(cluster, page):
    node = cluster.members[2][0]
    save_report(node, "case-3", "third@mail.net")
    for dispute_id in ("c-3", "c-4"):
        open_dispute(cluster.members[5][0], dispute_id, "third@mail.net")
    for dispute in wait_for_disputes(node, 2):
        suspend_reports(node, dispute)
    sign_in(page, node)
    card, dialog = page.locator("#incoming-disputes .entry").first, page.get_by_role("dialog")
    card.get_by_role("button", name="Uphold").click()
    dialog.get_by_role("button", name="Cancel").click()
    expect(card).to_have_attribute("aria-busy", "false")
    assert [dispute["decision"] for dispute in wait_for_disputes(node, 2)] == ["suspend"] * 2
    card.get_by_role("button", name="Uphold").click()
    dialog.get_by_role("button", name="Uphold reports").click()
    expect(card.locator(".badge")).to_have_text("upheld, but suspended by another dispute")
    page.locator("#incoming-disputes .entry").last.get_by_role("button", name="Uphold").click()
    dialog.get_by_role("button", name="Uphold reports").click()
    expect(page.locator("#incoming-disputes .badge")).to_have_text(["upheld", "upheld"])


def test_opened_dispute_is_listed_first(cluster, page):
    node = cluster.members[4][0]
    for index in range(11):
        open_dispute(node, f"a-{index}", "nobody@mail.net")
    sign_in(page, node)
    form, section = page.locator("#dispute-form"), page.locator("#own-disputes")
    fill_identifier(form, "email", "nobody@mail.net")
    form.get_by_label("Dispute ID").fill("z-1")
    submit_until(form, "^Opened")
    expect(section.locator(".entry code").first).to_have_text("z-1")
    section.get_by_text("Show more").click()
    expect(section.locator(".entry")).to_have_count(12)


def test_save_says_when_the_report_flags_nothing_and_shows_an_amended_one(cluster, page):
    node = cluster.members[3][0]
    sign_in(page, node)
    form = page.locator("#report-form")

    def fill_report(report_id):
        fill_identifier(form, "email", "fourth@mail.net")
        fill_report_id(form, report_id)
        form.get_by_label("Confirmed at").fill("2024-01-05T09:30")

    fill_report("victim")
    form.get_by_label("Victim").check()
    submit_until(form, "flags nothing, because it names only victims")
    fill_report("expired")
    form.get_by_label("Expires at").fill("2024-02-05T09:30")
    submit_until(form, "flags nothing, because it has expired")
    fill_report("amended")
    submit_until(form, "counts in verdicts")
    amendment = {"report_id": "amended", "identifiers": list_emails("other@mail.net")}
    amendment |= {"category": "card_fraud", "confirmed_at": "2024-01-05T09:30:00Z", "revision": 2}
    send_write(node, "PUT", "/v1/reports/amended", amendment)
    fill_report("amended")
    submit_until(form, "^Already saved.*other@mail.net.*card fraud")


def test_edit_asks_before_it_discards_a_draft(cluster, page):
    node = cluster.members[3][0]
    save_report(node, "case-5", "fifth@mail.net")
    sign_in(page, node)
    report_id = page.locator("#report-form").get_by_label("Report ID")
    report_id.fill("draft")
    card = page.locator("#recent-reports .report").first
    for answer, expected in [("Cancel", "draft"), ("Discard draft", "case-5")]:
        card.get_by_role("button", name="Edit").click()
        page.get_by_role("dialog").get_by_role("button", name=answer).click()
        expect(card).to_have_attribute("aria-busy", "false")
        expect(report_id).to_have_value(expected)


def test_verdict_says_that_it_may_include_an_expired_report(cluster, page):
    def add_flag(route):
        route.fulfill(json=route.fetch().json() | {"may_include_expired": True})

    page.route("**/v1/verdicts", add_flag)
    sign_in(page, cluster.members[3][0])
    form = page.locator("#query-form")
    fill_identifier(form, "email", "sixth@mail.net")
    submit_until(form, "a report that has expired since it stopped may still count")
