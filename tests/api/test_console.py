"""Drives the web console in headless Chromium."""

import re
import shutil

import pytest
from cluster import pause_nodes, wait_until
from playwright.sync_api import expect, sync_playwright

MARKUP = "<img src=x onerror=alert(1)>"

expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def browser():
    executable = shutil.which("chromium")
    assert executable, "the console tests need chromium on PATH"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable)


@pytest.fixture
def page(browser):
    """A page on which a script error or a content security policy violation fails the test."""
    errors = []
    page = browser.new_page()

    def record_error(entry):
        # Chromium also logs each 4xx or 503 response, which some tests cause on purpose.
        if entry.type == "error" and not re.search(r"status of (4\d\d|503)", entry.text):
            errors.append(entry.text)

    page.on("pageerror", lambda error: errors.append(error.message))
    page.on("console", record_error)
    yield page
    page.close()
    assert errors == []


def sign_in(page, node, token=None):
    page.goto(node.url)
    page.get_by_label("API token").fill(token or node.token)
    page.get_by_role("button", name="Sign in").click()


def fill_identifier(form, identifier_type, value, index=0):
    form.get_by_label("Identifier type").nth(index).select_option(identifier_type)
    form.get_by_label("Identifier value").nth(index).fill(value)


def submit_until(form, expected_text):
    """Repeats the submission, since a loaded machine may cause a refusal or a 503."""

    def submit_form():
        form.locator(".primary").click()
        expect(form.locator(".result")).not_to_be_empty()
        return re.search(expected_text, form.locator(".result").inner_text())

    wait_until(submit_form)


def test_console_needs_this_members_token(cluster, page):
    node = cluster.members[0][0]
    sign_in(page, node, token=cluster.members[1][0].token)
    expect(page.get_by_role("alert")).to_have_text("This is not the node's API token.")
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
    form.get_by_label("Report ID").fill("case-1")
    form.get_by_label("Loss, minor units").fill("125000")
    form.get_by_label("Currency").fill("GBP")
    submit_until(form, "Saved|Already saved")
    submit_until(form, "Already saved")
    saved = cluster.members[1][1].send_request("GET", "/v1/reports/case-1").json()
    assert (saved["amount_minor"], saved["category"]) == (125000, "mule_account")

    sign_in(page, cluster.members[4][0])
    form = page.locator("#query-form")
    fill_identifier(form, "uk_account", "12-34-56 98765432")
    form.get_by_role("button", name="Add identifier").click()
    fill_identifier(form, "phone", "020 7946 0958", index=1)
    form.get_by_label("Country").nth(1).fill("GB")
    submit_until(form, r"98765432\s+(suspicious|known fraud)\s+1\s")
    expect(form.locator("tbody tr").nth(1).locator("td")).to_have_text(
        ["020 7946 0958", "clear", "0", "0"]
    )

    expect(page.locator("#rate .note")).to_have_text(re.compile(r"^[1-9]\d* at this node"))
    expect(page.locator("#latency .value")).to_have_text(re.compile(r"^\d+\+?ms"))
    expect(page.locator("#responders .value")).to_have_text(re.compile(r"^[4-6][.\d]*of 6 members"))


def test_invalid_identifier_shows_the_cause_and_no_verdict(cluster, page):
    sign_in(page, cluster.members[0][0])
    form = page.locator("#query-form")
    fill_identifier(form, "card", "4111 1111 1111 1112")
    submit_until(form, "Luhn")
    expect(form.get_by_label("Identifier value")).to_have_attribute("aria-invalid", "true")
    expect(form.locator(".badge")).to_have_count(0)


def test_user_text_is_not_interpreted_as_markup(cluster, page):
    sign_in(page, cluster.members[0][0])
    report_form, query_form = page.locator("#report-form"), page.locator("#query-form")
    fill_identifier(report_form, "device", MARKUP)
    report_form.get_by_label("Report ID").fill(MARKUP)
    submit_until(report_form, re.escape(MARKUP))
    fill_identifier(query_form, "device", MARKUP)
    submit_until(query_form, re.escape(MARKUP))
    expect(page.locator("main img")).to_have_count(0)


def test_member_sees_refusals_but_not_who_is_absent(cluster, page):
    node = cluster.members[0][1]
    sign_in(page, node)
    form = page.locator("#query-form")
    fill_identifier(form, "device", "d-17")
    with pause_nodes(cluster.members[2] + cluster.members[4]):
        submit_until(form, "no verdict.*too few responders")
        expect(page.locator("#refusals .note")).to_contain_text("too few responders")
        paths = ["/v1/status", "/v1/traffic", "/metrics"]
        texts = [
            page.content(),
            *(node.send_request("GET", path).text for path in paths),
        ]
        assert not re.search(r"\bm0[1-5]\b", "".join(texts))


def test_aggregator_shows_member_health_and_no_forms(cluster, page):
    sign_in(page, cluster.aggregators[0])
    expect(page.locator(".member.success")).to_have_count(6)
    expect(page.locator("form")).to_have_count(0)
    with pause_nodes(cluster.members[5]):
        expect(page.locator(".member.danger")).to_have_text([re.compile("^m05absent")])
        expect(page.locator(".member.warning")).to_have_text([re.compile("^m04not counted")])
    expect(page.locator(".member.success")).to_have_count(6)


def test_unreachable_node_is_marked_as_stale(cluster, page):
    node = cluster.members[3][0]
    sign_in(page, node)
    expect(page.locator("#readiness")).to_have_text("ready")
    with pause_nodes([node]):
        expect(page.locator("#banner")).to_contain_text("stale")
    expect(page.locator("#readiness")).to_have_text("ready")
