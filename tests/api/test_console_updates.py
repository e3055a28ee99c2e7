"""Drives the console in headless Chromium: what it shows after somebody else's change."""

import os
import re
import subprocess
from datetime import UTC, datetime

import pytest
from cluster import pause_nodes, wait_until
from console import (
    fill_identifier,
    fill_report_id,
    list_emails,
    open_dispute,
    save_report,
    send_write,
    sign_in,
    submit_until,
    suspend_reports,
    wait_for_disputes,
)
from playwright.sync_api import expect

MIN_RESPONDERS = 3


def amend_report(node, report_id, email, revision):
    amendment = {"report_id": report_id, "identifiers": list_emails(email), "revision": revision}
    amendment |= {"category": "other", "confirmed_at": "2024-01-05T09:30:00Z"}
    send_write(node, "PUT", f"/v1/reports/{report_id}", amendment)


def get_report(node, report_id):
    return node.send_request("GET", f"/v1/reports/{report_id}").json()


def test_empty_lists_fill_without_refresh_and_without_audit_entries(cluster, page):
    node, other_node = cluster.members[0][:2]
    list_urls = []
    page.on("request", lambda request: "limit=" in request.url and list_urls.append(request.url))
    sign_in(page, node)
    sections = ["#recent-reports", "#incoming-disputes", "#flagged-queries", "#own-disputes"]
    for section in sections:
        expect(page.locator(f"{section} .content")).to_have_text(
            re.compile("^(No|You have|The nodes)")
        )
    list_urls.clear()
    for _ in range(2):
        page.wait_for_event("response", lambda response: "dispute-summary" in response.url)
    assert all("/v1/disputes" in url for url in list_urls)

    save_report(other_node, "case-0", "listed@mail.net")
    open_dispute(other_node, "own-0", "nobody@mail.net")
    open_dispute(cluster.members[5][0], "c-0", "listed@mail.net")
    query = {"identifiers": list_emails("listed@mail.net")}
    wait_until(
        lambda: (
            other_node.send_request("POST", "/v1/verdicts", query).json().get("verdict")
            == "suspicious"
        )
    )
    for section in sections:
        expect(page.locator(f"{section} .entry").first).to_be_visible()
    expect(page.locator("#statistics")).to_contain_text(re.compile(r"Hits[1-9]"))


def test_retraction_erases_only_the_revision_that_its_dialog_shows(cluster, page):
    node = cluster.members[1][0]
    save_report(node, "case-1", "first@mail.net")
    sign_in(page, node)
    card, dialog = page.locator("#recent-reports .report").first, page.get_by_role("dialog")
    expect(card).to_contain_text("first@mail.net")
    amend_report(node, "case-1", "second@mail.net", 2)
    card.get_by_role("button", name="Retract").click()
    expect(dialog).to_contain_text(re.compile("has changed.*second@mail.net"))
    amend_report(node, "case-1", "third@mail.net", 3)
    dialog.get_by_role("button", name="Retract report").click()
    expect(dialog).to_contain_text(re.compile("has changed.*third@mail.net"))
    assert get_report(node, "case-1")["revision"] == 3
    dialog.get_by_role("button", name="Retract report").click()
    expect(card).to_contain_text("is erased")
    assert get_report(node, "case-1")["code"] == "report_retracted"


def test_command_retracts_only_the_named_revision(cluster):
    node = cluster.members[1][0]
    save_report(node, "case-2", "first@mail.net")
    amend_report(node, "case-2", "second@mail.net", 5)
    for parameters in ["revision=0", "revision=x", "revision=5&restore=true"]:
        assert node.send_request("DELETE", f"/v1/reports/case-2?{parameters}").status_code == 422
    command = [os.environ["NILHAVEN_BINARY"], "report", "retract", "case-2"]
    command += ["--url", node.url, "--token", node.token]
    for revision, expected in [
        (1, "is not retracted"),
        (6, "is not retracted"),
        (5, "is retracted"),
        (5, "is retracted"),
    ]:
        result = subprocess.run(
            [*command, f"--revision={revision}"], capture_output=True, text=True
        )
        assert expected in result.stdout + result.stderr
        assert (result.returncode == 0) == (revision == 5)


def test_disputed_reports_that_change_during_the_dialog_are_not_retracted(cluster, page):
    node = cluster.members[2][0]
    save_report(node, "case-3", "disputed@mail.net")
    open_dispute(cluster.members[5][0], "c-3", "disputed@mail.net")
    wait_for_disputes(node, 1)
    sign_in(page, node)
    queue, dialog = page.locator("#incoming-disputes"), page.get_by_role("dialog")
    queue.get_by_role("button", name="Retract").click()
    expect(dialog).to_contain_text("disputed@mail.net")
    amend_report(node, "case-3", "disputed@mail.net", 2)
    dialog.get_by_role("button", name="Retract report").click()
    expect(queue).to_contain_text("nothing is retracted")
    assert get_report(node, "case-3")["state"] == "live"


def test_edit_form_names_a_suspension_and_accepts_an_empty_date(cluster, page):
    node = cluster.members[3][0]
    save_report(node, "case-4", "edited@mail.net", confirmed_at="2024-01-05T09:30:00Z")
    open_dispute(cluster.members[5][0], "c-4", "edited@mail.net")
    suspend_reports(node, wait_for_disputes(node, 1)[0])
    sign_in(page, node)
    form = page.locator("#report-form")
    page.locator("#recent-reports").get_by_role("button", name="Edit").click()
    expect(form.locator(".suspension")).to_contain_text("A dispute suspends edited@mail.net")
    form.get_by_label("Confirmed at").clear()
    started_at = datetime.now(UTC).replace(microsecond=0)
    submit_until(form, "^Amended")
    assert datetime.fromisoformat(get_report(node, "case-4")["confirmed_at"]) >= started_at
    expect(form.locator(".suspension")).to_be_hidden()


def test_open_edit_form_follows_the_decisions_of_a_dispute(cluster, page):
    node = cluster.members[5][0]
    save_report(node, "case-5", "followed@mail.net")
    open_dispute(cluster.members[4][0], "c-5", "followed@mail.net")
    wait_for_disputes(node, 1)
    sign_in(page, node)
    form, queue = page.locator("#report-form"), page.locator("#incoming-disputes")
    page.locator("#recent-reports").get_by_role("button", name="Edit").click()
    expect(form.get_by_label("Report ID")).to_have_value("case-5")
    form.get_by_label("Category").select_option("other")
    queue.get_by_role("button", name="Suspend").click()
    expect(form.locator(".suspension")).to_contain_text("A dispute suspends followed@mail.net")
    queue.get_by_role("button", name="Uphold").click()
    page.get_by_role("button", name="Uphold reports").click()
    expect(form.locator(".suspension")).to_be_hidden()
    expect(form.get_by_label("Category")).to_have_value("other")


def test_reused_dispute_id_is_not_called_opened(cluster, page):
    node = cluster.members[4][0]
    open_dispute(node, "reused", "nobody@mail.net")
    sign_in(page, node)
    form = page.locator("#dispute-form")
    fill_identifier(form, "email", "nobody@mail.net")
    form.get_by_label("Dispute ID").fill("reused")
    submit_until(form, "^Already opened.*has existed since.*needs a new ID")


@pytest.mark.parametrize("uses_keyboard", [False, True])
def test_result_of_a_save_is_on_a_phones_screen(cluster, page, uses_keyboard):
    page.set_viewport_size({"width": 360, "height": 640})
    sign_in(page, cluster.members[4][0])
    form = page.locator("#report-form")
    fill_identifier(form, "email", "phone@mail.net")
    fill_report_id(form, f"phone-{uses_keyboard}")
    target = form.get_by_label("Report ID") if uses_keyboard else form.locator(".primary")

    def is_saved():
        target.evaluate("element => element.scrollIntoView({block: 'end'})")
        target.press("Enter") if uses_keyboard else target.click()
        expect(form.locator(".result :is(.outcome, .error)")).to_be_visible()
        return form.locator(".result .success").is_visible()

    wait_until(is_saved)
    expect(form.locator(".result .outcome")).to_be_in_viewport(ratio=1)


def pause_members(cluster, indices):
    """Waits until the stop of either member alone would change no verdict."""

    def is_safe(index):
        status = cluster.members[index][0].send_request("GET", "/v1/status").json()
        return status["coverage"]["maintenance"] == "safe"

    wait_until(lambda: all(map(is_safe, indices)))
    return pause_nodes([node for index in indices for node in cluster.members[index]])


def test_aggregator_counts_what_each_members_verdicts_count(cluster, page):
    aggregator = cluster.aggregators[0]
    sign_in(page, aggregator)

    def is_forecast_right():
        members = aggregator.send_request("GET", "/v1/status").json()["members"]
        answers = [nodes[0].query_device("d-1") for nodes in cluster.members[2:]]
        counts = [answer.get("members_counted") for answer in answers]
        return counts == [member.get("members_counted") for member in members[2:]] == [6, 4, 6, 6]

    with pause_members(cluster, [0, 1]):
        expect(page.locator("#answering .note")).to_contain_text("4 to 6 are counted")
        expect(page.locator(".member", has_text="m03")).to_contain_text("incomplete, and count 4")
        wait_until(is_forecast_right)


def test_refusal_does_not_say_that_too_few_members_answered(cluster, page):
    sign_in(page, cluster.members[4][0])
    form = page.locator("#query-form")
    fill_identifier(form, "device", "d-1")
    with pause_members(cluster, [1, 2]):
        submit_until(form, "fewer than 3 members could be counted; one that answers is left out")
