"""Checks the alert rules and the dashboard against the metrics that real nodes export."""

import json
import re
import subprocess
from pathlib import Path

import pytest
import requests
from cluster import wait_until

ROOT = Path(__file__).parents[2]
PROMETHEUS_DIRECTORY = ROOT / "deploy/prometheus"
DASHBOARD_FILE = ROOT / "deploy/grafana/dashboard.json"
SELECTOR = re.compile(r"\b(nilhaven_\w+)(?:\{([^}]*)\})?")
# Prometheus attaches these labels itself.
TARGET_LABELS = {"job", "instance"}


def list_dashboard_expressions():
    panels = json.loads(DASHBOARD_FILE.read_text())["panels"]
    return [target["expr"] for panel in panels for target in panel.get("targets", [])]


def parse_selectors(text):
    """Returns each metric name in text, with the set of its label="value" matchers."""
    return [
        (
            name,
            {
                pair
                for pair in re.findall(r'(\w+)="([^"]*)"', labels)
                if pair[0] not in TARGET_LABELS
            },
        )
        for name, labels in SELECTOR.findall(text)
    ]


@pytest.fixture(scope="module")
def expositions(cluster):
    member = cluster.get_node("member")
    wait_until(lambda: member.query_device("d-1").get("status") == "verdict")
    nodes = [member, *cluster.aggregators]
    return [node.send_request("GET", "/metrics").text for node in nodes]


@pytest.mark.parametrize(
    "text",
    [
        pytest.param((PROMETHEUS_DIRECTORY / "alerts.yml").read_text(), id="alerts"),
        pytest.param("\n".join(list_dashboard_expressions()), id="dashboard"),
    ],
)
def test_every_selector_matches_an_exported_series(expositions, text):
    exported = parse_selectors("\n".join(expositions))
    selectors = parse_selectors(text)
    assert len(selectors) > 10
    unmatched = [
        (name, labels)
        for name, labels in selectors
        if not any(name == other and labels <= other_labels for other, other_labels in exported)
    ]
    assert unmatched == []


def test_no_metric_is_exported_twice(expositions):
    for text in expositions:
        names = re.findall(r"^# TYPE (\S+)", text, re.MULTILINE)
        assert sorted(names) == sorted(set(names))


def test_anonymous_scrape_of_an_aggregator_names_no_member(cluster):
    aggregator = cluster.get_node("aggregator")
    assert '"m03"' in aggregator.send_request("GET", "/metrics").text
    assert not re.search(r"\bm0\d\b", requests.get(f"{aggregator.url}/metrics", timeout=30).text)


def test_every_alert_is_documented():
    alerts = re.findall(r"- alert: (\w+)", (PROMETHEUS_DIRECTORY / "alerts.yml").read_text())
    pages = [ROOT / "docs/operations.md", PROMETHEUS_DIRECTORY / "README.md"]
    documented = re.findall(r"`(Nilhaven\w+)`", "".join(page.read_text() for page in pages))
    assert set(alerts) == set(documented)


def test_promtool_accepts_configuration_and_rules():
    for arguments in [
        "check config --syntax-only prometheus.yml",
        "test rules alerts_test.yml",
    ]:
        result = subprocess.run(
            ["promtool", *arguments.split()], cwd=PROMETHEUS_DIRECTORY, check=False
        )
        assert result.returncode == 0


def test_promtool_parses_dashboard_expressions(tmp_path):
    rules = [
        {
            "record": f"panel:{index}",
            "expr": expression.replace("$__rate_interval", "1m"),
        }
        for index, expression in enumerate(list_dashboard_expressions())
    ]
    rules_file = tmp_path / "rules.json"
    rules_file.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    assert subprocess.run(["promtool", "check", "rules", rules_file], check=False).returncode == 0
