"""Counts the payments without a verdict in 200 ms, while a member's five nodes pause in turn.

The Java client and a plain retry alternate. Each run sends 3,000 payments at 200 a second, and
each node pauses once for 2 s.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from nilhaven import Client, Identifier, Report

JAVA_SOURCES = Path(__file__).parents[1] / "java/src"
CLUSTER_OPTIONS = ["--members=6", "--nodes-per-member=5", "--aggregators=3"]
PAUSE_S = 2
GAP_S = 1
# The strategy, and whether nodes pause. The last shows what the machine's own load costs.
VARIANTS = [("retry", True), ("client", True), ("client", False)]


def pause_in_turn(nodes: list[dict[str, Any]]) -> None:
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            time.sleep(PAUSE_S)
        finally:
            os.kill(node["pid"], signal.SIGCONT)
        time.sleep(GAP_S)


def measure_run(classes: Path, member: dict[str, Any], strategy: str, has_pauses: bool) -> str:
    command = ["java", "-cp", str(classes), "nilhaven.client.PaymentLoad", strategy]
    command += [member["api_token"], *(node["url"] for node in member["nodes"])]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as load:
        if load.stdout is None or load.stdout.readline() != "started\n":
            raise RuntimeError("PaymentLoad ended during its warm-up")
        if has_pauses:
            pause_in_turn(member["nodes"])
        return str(load.stdout.read().strip())


def measure_cluster(directory: Path, repeat_count: int) -> None:
    reporter, querier = json.loads((directory / "cluster.json").read_text())["members"][:2]
    with Client([node["url"] for node in reporter["nodes"]], reporter["api_token"]) as client:
        payee = Identifier("email", "mule@example.org")
        client.save_report(Report("case-1", [payee], "other", datetime.now(UTC), level=4))
    classes = directory / "classes"
    source = JAVA_SOURCES / "test/java/nilhaven/client/PaymentLoad.java"
    subprocess.run(
        ["javac", "-sourcepath", JAVA_SOURCES / "main/java", "-d", classes, source], check=True
    )
    for strategy, has_pauses in VARIANTS * repeat_count:
        counts = measure_run(classes, querier, strategy, has_pauses)
        print(
            f"{strategy} {has_pauses=} load_average={os.getloadavg()[0]:.0f} {counts}", flush=True
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--rtt-ms", default="10..30", help="between organizations")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        command = [arguments.executable, "cluster", "up", f"--dir={directory}", *CLUSTER_OPTIONS]
        with subprocess.Popen([*command, f"--rtt-ms={arguments.rtt_ms}"]) as launcher:
            try:
                while not Path(directory, "cluster.json").exists():
                    if launcher.poll() is not None:
                        raise RuntimeError("nilhaven cluster up exited")
                    time.sleep(0.1)
                measure_cluster(Path(directory), arguments.repeats)
            finally:
                launcher.terminate()


if __name__ == "__main__":
    main()
