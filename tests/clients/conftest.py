"""Drivers, mock nodes and one real cluster. NILHAVEN_BINARY names the executable."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from drivers import Driver
from mock_nodes import MockGroup

ROOT = Path(__file__).parents[2]
BUILD_DIRECTORY = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug"
JUNIT_CLASSPATH = "/usr/share/java/junit4.jar"
STARTUP_TIMEOUT_S = 90


@pytest.fixture(scope="session")
def java_command(tmp_path_factory):
    """Runs a class of the Java client, its tests or its example."""
    classes = tmp_path_factory.mktemp("classes")
    sources = [*ROOT.glob("java/src/*/java/nilhaven/**/*.java"), *ROOT.glob("examples/**/*.java")]
    subprocess.run(["javac", "-cp", JUNIT_CLASSPATH, "-d", classes, *sources], check=True)
    return ["java", "-cp", f"{classes}:{JUNIT_CLASSPATH}"]


@pytest.fixture(scope="session", params=["rust", "python", "java"])
def driver(request):
    match request.param:
        case "rust":
            command = [BUILD_DIRECTORY / "examples/conformance_driver"]
        case "python":
            command = [sys.executable, Path(__file__).with_name("python_driver.py")]
        case "java":
            # Turkish has other case conversions of the letter i.
            arguments = ["-Duser.language=tr", "nilhaven.client.ConformanceDriver"]
            command = [*request.getfixturevalue("java_command"), *arguments]
    driver = Driver(request.param, command)
    with driver.process:
        yield driver
    assert driver.process.returncode == 0


@pytest.fixture
def start_nodes(driver):
    """Starts a `MockGroup`, and connects the driver to it."""
    groups = []

    def start_group(*replies, node_count=2, tls=None, **settings):
        groups.append(MockGroup(replies, node_count, tls))
        driver.connect(groups[-1].urls, **settings)
        return groups[-1]

    yield start_group
    for group in groups:
        group.stop_nodes()


@pytest.fixture(scope="session")
def executable():
    return Path(os.environ.get("NILHAVEN_BINARY", BUILD_DIRECTORY / "nilhaven")).resolve()


@pytest.fixture(scope="session")
def members(cluster_directory):
    return json.loads((cluster_directory / "cluster.json").read_text())["members"]


@pytest.fixture(scope="session")
def cluster_directory(executable, tmp_path_factory):
    """A running cluster, in which every verdict counts all members."""
    directory = tmp_path_factory.mktemp("cluster")
    command = [executable, "cluster", "up", "--dir", directory]
    environment = os.environ | {"NILHAVEN_LOG": "warn,nilhaven_trace=debug"}
    shape = ["--members=4", "--nodes-per-member=5", "--aggregators=3", "--min-responders=4"]
    with subprocess.Popen(command + shape, env=environment) as launcher:
        try:
            deadline = time.monotonic() + STARTUP_TIMEOUT_S
            while not (directory / "cluster.json").exists():
                assert launcher.poll() is None, "the launcher exited"
                assert time.monotonic() < deadline, "the cluster did not become ready"
                time.sleep(0.05)
            yield directory
        finally:
            launcher.terminate()
