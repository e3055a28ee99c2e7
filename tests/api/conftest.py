"""Runs a small real cluster for each test module. NILHAVEN_BINARY names the executable."""

import json
import os
import subprocess

import pytest
from cluster import Cluster, wait_until

CLUSTER_OPTIONS = [
    "--members=6",
    "--nodes-per-member=3",
    "--aggregators=3",
    "--min-responders=4",
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    cluster_file = directory / "cluster.json"
    command = [os.environ["NILHAVEN_BINARY"], "cluster", "up", f"--dir={directory}"]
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
