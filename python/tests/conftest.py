"""Starts a real cluster with the executable that NILHAVEN_BINARY names."""

import json
import os
import subprocess
import time
from pathlib import Path

import pytest

DEFAULT_BINARY = Path(__file__).parents[2] / "target/debug/nilhaven"
STARTUP_TIMEOUT_S = 90


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """The contents of cluster.json: 4 members of 5 nodes, 3 aggregators, and k = 4."""
    directory = tmp_path_factory.mktemp("cluster")
    binary = os.environ.get("NILHAVEN_BINARY", DEFAULT_BINARY)
    shape = ["--members=4", "--nodes-per-member=5", "--aggregators=3", "--min-responders=4"]
    with subprocess.Popen([binary, "cluster", "up", "--dir", directory, *shape]) as launcher:
        try:
            deadline = time.monotonic() + STARTUP_TIMEOUT_S
            while not (directory / "cluster.json").exists():
                assert launcher.poll() is None, "the launcher exited"
                assert time.monotonic() < deadline, "the cluster did not become ready"
                time.sleep(0.05)
            yield json.loads((directory / "cluster.json").read_text())
        finally:
            launcher.terminate()
