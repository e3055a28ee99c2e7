"""The scan of real encrypted stores. NILHAVEN_BINARY names the executable."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
import requests
from promise_check.cluster import load_cluster
from promise_check.scan import ERASED_MARKER, compute_marker, scan_files, scan_node

CLUSTER_OPTIONS = ["--members=4", "--nodes-per-member=1", "--aggregators=3", "--min-responders=2"]
# By member: the identifiers that it saves, and a part of the scan's only message.
CASES = [
    ([compute_marker(0)], None),
    ([compute_marker(1), compute_marker(0)], "holds identifiers of members {0}"),
    ([compute_marker(2), ERASED_MARKER], "holds a retracted identifier"),
    ([], "lacks its own identifiers"),
]


def wait_until(condition, timeout_s=120):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition stayed false for {timeout_s} s"
        time.sleep(0.1)


def save_report(node, marker):
    report = {
        "report_id": "r-" + marker[::-1],
        "identifiers": [{"type": "device", "value": f"pc012abc-{marker}-1"}],
        "category": "mule_account",
        "confirmed_at": "2025-01-05T09:30:00Z",
    }
    url, headers = f"{node.url}/v1/reports", {"Authorization": f"Bearer {node.api_token}"}
    wait_until(lambda: requests.post(url, json=report, headers=headers, timeout=60).ok)


@pytest.fixture(scope="module")
def decryptor():
    return Path(os.environ["NILHAVEN_BINARY"]).parent / "examples/decrypt_store"


@pytest.fixture(scope="module")
def moved_cluster(tmp_path_factory):
    """A stopped cluster with the reports of CASES, at another path than in its cluster.json."""
    directory = tmp_path_factory.mktemp("cluster")
    command = [os.environ["NILHAVEN_BINARY"], "cluster", "up", f"--dir={directory}"]
    with subprocess.Popen(command + CLUSTER_OPTIONS) as launcher:
        try:
            wait_until(lambda: (directory / "cluster.json").exists() or launcher.poll() is not None)
            description = (directory / "cluster.json").read_text()
            for [node], (markers, _) in zip(load_cluster(directory).members, CASES, strict=True):
                for marker in markers:
                    save_report(node, marker)
        finally:
            launcher.terminate()
    (directory / "cluster.json").write_text(description)
    return load_cluster(Path(shutil.move(directory, tmp_path_factory.mktemp("copy"))))


@pytest.mark.parametrize("member_index", range(len(CASES)))
def test_scan_sees_encrypted_identifiers(moved_cluster, decryptor, member_index):
    [node], (_, expected_text) = moved_cluster.members[member_index], CASES[member_index]
    assert scan_files(moved_cluster, node) == []
    messages = scan_node(moved_cluster, node, decryptor)
    assert len(messages) == (expected_text is not None), messages
    assert all(expected_text in message for message in messages), messages


def test_scan_finds_the_files_of_a_moved_aggregator(moved_cluster, decryptor):
    assert scan_node(moved_cluster, moved_cluster.aggregators[0], decryptor) == []


def test_unreadable_store_is_inconclusive(moved_cluster):
    [message] = scan_node(moved_cluster, moved_cluster.members[0][0], Path(shutil.which("false")))
    assert "inconclusive: cannot read" in message
