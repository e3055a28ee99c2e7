"""Steps that the console's tests share."""

import re
from datetime import UTC, datetime

from cluster import wait_until
from playwright.sync_api import expect

MARKUP = "<img src=x onerror=alert(1)>"

expect.set_options(timeout=30_000)


def sign_in(page, node, token=None):
    page.goto(node.url)
    page.get_by_label("API token").fill(token or node.token)
    page.get_by_role("button", name="Sign in").click()


def fill_identifier(form, identifier_type, value, index=0):
    form.get_by_label("Identifier type").nth(index).select_option(identifier_type)
    form.get_by_label("Identifier value").nth(index).fill(value)


def fill_report_id(form, report_id):
    """Also chooses the category, which has no default."""
    form.get_by_label("Report ID").fill(report_id)
    form.get_by_label("Category").select_option("mule_account")


def submit_until(form, expected_text, before_attempt=lambda: None):
    """Repeats the submission, since a loaded machine may cause a refusal or a 503."""

    def submit_form():
        before_attempt()
        form.locator(".primary").click()
        expect(form.locator(".result")).not_to_be_empty()
        expect(form.locator(".primary")).to_be_enabled()
        return re.search(expected_text, form.locator(".result").inner_text(), re.DOTALL)

    wait_until(submit_form)


def refresh_until(section, expected_text):
    def has_text():
        section.get_by_role("button", name="Refresh").click()
        expect(section.locator(".content")).to_have_attribute("aria-busy", "false")
        return re.search(expected_text, section.inner_text(), re.DOTALL)

    wait_until(has_text)


def save_report(node, report_id, email, **fields):
    report = {
        "report_id": report_id,
        "identifiers": [{"type": "email", "value": email}],
        "category": "mule_account",
        "confirmed_at": datetime.now(UTC).isoformat(),
    }
    wait_until(lambda: node.send_request("POST", "/v1/reports", report | fields).ok)


def list_emails(*values):
    return [{"type": "email", "value": value} for value in values]


def send_write(node, method, path, body):
    wait_until(lambda: node.send_request(method, path, body).ok)


def open_dispute(node, dispute_id, email):
    body = {"dispute_id": dispute_id, "identifier": list_emails(email)[0]}
    send_write(node, "POST", "/v1/disputes", body)


def wait_for_disputes(node, expected_count):
    def list_disputes():
        return node.send_request("GET", "/v1/incoming-disputes").json().get("disputes", [])

    wait_until(lambda: len(list_disputes()) == expected_count)
    return list_disputes()


def suspend_reports(node, dispute):
    path = f"/v1/incoming-disputes/{dispute['id']}/decision"
    send_write(node, "PUT", path, {"decision": "suspend"})
