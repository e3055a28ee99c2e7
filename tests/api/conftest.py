"""Runs a small real cluster for each test module. NILHAVEN_BINARY names the executable."""

import contextlib
import json
import os
import re
import select
import shutil
import signal
import subprocess

import pytest
import requests
from cluster import Cluster, wait_until
from playwright.sync_api import sync_playwright

CLUSTER_OPTIONS = [
    "--members=6",
    "--nodes-per-member=3",
    "--aggregators=3",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, request):
    """A module can set k in MIN_RESPONDERS."""
    directory = tmp_path_factory.mktemp("cluster")
    cluster_file = directory / "cluster.json"
    command = [os.environ["NILHAVEN_BINARY"], "cluster", "up", f"--dir={directory}"]
    command.append(f"--min-responders={getattr(request.module, 'MIN_RESPONDERS', 4)}")
    with subprocess.Popen(command + CLUSTER_OPTIONS) as launcher:
        try:
            wait_until(
                lambda: cluster_file.exists() or launcher.poll() is not None,
                timeout_s=120,
            )
            assert launcher.poll() is None, "nilhaven cluster up exited"
            yield Cluster(json.loads(cluster_file.read_text()))
        finally:
            launcher.terminate()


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
        # Chromium also logs the failed requests that some tests cause on purpose.
        if entry.type == "error" and not re.search(r"status of (4\d\d|503)|net::ERR_", entry.text):
            errors.append(entry.text)

    page.on("pageerror", lambda error: errors.append(error.message))
    page.on("console", record_error)
    yield page
    page.close()
    assert errors == []


@pytest.fixture(scope="module")
def restart_node(cluster):
    """A function that restarts a node with its changed settings, and waits until it is ready."""
    processes = []

    def is_ready(node, ca_file):
        with contextlib.suppress(requests.ConnectionError):
            return requests.get(f"{node.url}/readyz", verify=ca_file, timeout=30).ok

    def restart(node, ca_file=None):
        # A pidfd is readable once every thread has exited, which releases the directory's lock.
        with open(os.pidfd_open(node.pid), "rb") as process_handle:
            os.kill(node.pid, signal.SIGTERM)
            wait_until(lambda: select.select([process_handle], [], [], 0)[0])
        processes.append(subprocess.Popen(node.command))
        node.pid = processes[-1].pid
        wait_until(lambda: is_ready(node, ca_file))

    yield restart
    for process in processes:
        process.kill()
        process.wait()
