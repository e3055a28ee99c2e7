"""Signs in to the API and the console with a real OpenID Connect provider."""

import contextlib
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest
import requests
from cluster import pause_nodes, wait_until
from playwright.sync_api import expect

from nilhaven import Client, Identifier, ProblemError, VerdictResponse

AUDIENCE = "urn:nilhaven:m00"
SETTINGS = """
[http.oidc]
issuer = "{issuer}"
audience = "{audience}"
roles_claim = "groups"
console_client_id = "console"
console_parameters = {{ resource = "{audience}" }}
roles = {{ fraud-analysts = ["query", "report"], payment-systems = ["query"] }}
"""
READ_TOKEN_SCRIPT = "sessionStorage.getItem('nilhaven.token')"
READ_RENEWAL_SCRIPT = "sessionStorage.getItem('nilhaven.oidc.renewal')"

expect.set_options(timeout=30_000)


@dataclass
class Provider:
    issuer: str
    pid: int

    def fetch_service_token(self, resource=AUDIENCE):
        response = requests.post(
            f"{self.issuer}/token",
            {"grant_type": "client_credentials", "resource": resource},
            auth=("payments", "payments-secret"),
            timeout=30,
        )
        return response.json()["access_token"]


def get_status_code(node, token, path="/v1/status"):
    with contextlib.suppress(requests.ConnectionError):
        headers = {"Authorization": f"Bearer {token}"}
        return requests.get(node.url + path, headers=headers, timeout=30).status_code


@pytest.fixture(scope="module")
def provider(cluster, restart_node):
    """A provider that the nodes of m00 and one aggregator trust."""
    nodes = [*cluster.members[0], cluster.aggregators[0]]
    script = Path(__file__).with_name("provider") / "provider.js"
    command = ["node", script, *(f"{node.url}/console/" for node in nodes)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            issuer = next(line for line in process.stdout if line.startswith("issuer ")).split()[1]
            for node in nodes:
                with node.config.open("a") as config:
                    config.write(SETTINGS.format(issuer=issuer, audience=AUDIENCE))
                restart_node(node)
            yield Provider(issuer, process.pid)
        finally:
            process.kill()


def log_in(page, node, user):
    page.goto(node.url)
    page.get_by_role("button", name="Use single sign-on").click()
    page.get_by_label("User").fill(user)
    page.get_by_role("button", name="Log in").click()


def test_service_token_has_the_scopes_of_its_role_at_its_audience(cluster, provider):
    tokens = [provider.fetch_service_token("urn:nilhaven:m01")]
    query = [Identifier("device", "d-1")]
    with Client([node.url for node in cluster.members[0]], lambda: tokens[-1]) as client:
        with pytest.raises(ProblemError, match=r"http\.oidc\.audience"):
            client.query(query)
        tokens.append(provider.fetch_service_token())
        wait_until(lambda: isinstance(client.query(query), VerdictResponse))
        with pytest.raises(ProblemError, match="oidc:payments lacks the scope"):
            client.get_report("case-1")
    assert get_status_code(cluster.aggregators[0], tokens[-1]) == 200
    assert get_status_code(cluster.members[1][0], tokens[-1]) == 401


def test_console_user_signs_in_stays_signed_in_and_is_in_the_audit_log(cluster, provider, page):
    node = cluster.members[0][0]
    log_in(page, node, "analyst")
    expect(page.locator("#node-name")).to_have_text(node.name)
    assert page.url == f"{node.url}/console/"
    token = page.evaluate(READ_TOKEN_SCRIPT)
    wait_until(lambda: get_status_code(node, token, "/v1/reports/case-7") == 404)
    entries = node.send_request("GET", "/v1/audit?report_id=case-7").json()["entries"]
    assert {(entry["caller"], entry["action"]) for entry in entries} == {("oidc:analyst", "read")}

    wait_until(lambda: get_status_code(node, token) == 401)
    assert get_status_code(node, page.evaluate(READ_TOKEN_SCRIPT)) == 200
    expect(page.locator("#node-name")).to_be_visible()
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("API token")).to_be_visible()
    assert page.evaluate("sessionStorage.length") == 0


def test_console_outlasts_a_rate_limit_and_a_duplicate_of_its_tab(cluster, provider, page):
    node = cluster.members[0][0]
    log_in(page, node, "analyst")
    expect(page.locator("#node-name")).to_have_text(node.name)
    rate_limit = {"status": 429, "json": {}, "headers": {"Access-Control-Allow-Origin": "*"}}
    with page.expect_response(lambda response: response.status == 429):
        page.route("**/token", lambda route: route.fulfill(**rate_limit), times=1)
    token = page.evaluate(READ_TOKEN_SCRIPT)
    wait_until(lambda: page.evaluate(READ_TOKEN_SCRIPT) not in (token, None))

    # A window that a page opens gets a copy of its sessionStorage, as a duplicate does.
    with page.expect_popup() as popup:
        page.evaluate("void open(location.href)")
    wait_until(lambda: popup.value.evaluate(READ_RENEWAL_SCRIPT) is None)
    assert page.evaluate(READ_RENEWAL_SCRIPT) is not None


@pytest.mark.parametrize(
    ("user", "expected"), [("visitor", "has none of the roles"), ("unknown", "access_denied")]
)
def test_console_names_the_cause_of_a_failed_sign_in(cluster, provider, page, user, expected):
    log_in(page, cluster.members[0][0], user)
    expect(page.get_by_role("alert")).to_contain_text(expected)


def test_console_ignores_a_response_to_another_tabs_request(cluster, provider, page):
    page.goto(f"{cluster.members[0][0].url}/console/?code=other&state=other")
    expect(page.get_by_role("alert")).to_contain_text("did not start that sign-in")


def test_absent_provider_stops_neither_a_start_nor_other_tokens(cluster, provider, restart_node):
    running, restarted, _ = cluster.members[0]
    token = provider.fetch_service_token()
    with pause_nodes([provider]):
        restart_node(restarted)
        assert get_status_code(running, token) == 200
        assert get_status_code(restarted, token) == 503
        wait_until(lambda: restarted.query_device("d-1").get("status") == "verdict")
        wait_until(lambda: "provider_down 1" in restarted.send_request("GET", "/metrics").text)
    wait_until(lambda: get_status_code(restarted, token) == 200)
