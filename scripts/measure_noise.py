#!/usr/bin/env python3
"""Runs `nilhaven bench` in the situations of docs/performance.md, and prints one line for each.

Example: measure_noise.py target/release/nilhaven peak slow-aggregators --seed 7
"""

import argparse
import json
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[1]


@dataclass(frozen=True)
class Situation:
    rate: int
    stolen_fractions: tuple[str, ...] = ()
    """`NODE=FRACTION` for each node that loses CPU time."""
    common_stolen_fraction: float = 0


SITUATIONS = {
    "quiet": Situation(2_000),
    "steady": Situation(12_000),
    "peak": Situation(17_000),
    "slow-aggregators": Situation(12_000, tuple(f"a{index}=0.25" for index in range(5))),
    "slow-aggregator": Situation(17_000, ("a0=0.55",)),
    "slow-nodes": Situation(12_000, common_stolen_fraction=0.15),
    "slow-uplinks": Situation(17_000, ("m00-0=0.55", "m03-0=0.55")),
    "high": Situation(30_000),
    "overload": Situation(70_000),
}


def build_command(
    situation: Situation, arguments: argparse.Namespace, summary_path: Path
) -> list[str]:
    settings = [
        f"seed={arguments.seed}",
        "history.identifiers=1000000",
        "warmup_s=3",
        f"duration_s={arguments.duration_s}",
        f"queries.rate={situation.rate}",
        *arguments.set,
    ]
    command = [sys.executable, str(ROOT / "scripts/steal_cpu.py"), f"--seed={arguments.seed}"]
    command += [f"--all={situation.common_stolen_fraction}"]
    command += [f"--max-pause-ms={arguments.max_pause_ms}"]
    command += [f"--node={fraction}" for fraction in situation.stolen_fractions]
    command += ["--", arguments.executable, "bench", f"--workload={arguments.workload}"]
    return command + [f"--json={summary_path}"] + [f"--set={setting}" for setting in settings]


def format_summary(summary: dict[str, Any]) -> str:
    lost = {cause: count for cause, count in summary["lost"].items() if count}
    return (
        "verdicts {verdict_fraction:.5f} ({verdicts_per_s:.0f}/s) complete {complete_fraction:.4f}"
        " recall {recall:.4f} p50 {p50_ms:.0f} p99 {p99_ms:.0f} late {late}"
        " cpu_us {cpu_us_per_query:.0f} bytes {bytes_per_query:.0f} idle {idle_cores:.1f}"
        " stolen {stolen_cores:.1f} violations {violations}"
    ).format_map({key: value or 0 for key, value in summary.items()}) + f" lost {lost}"


def measure_situation(name: str, arguments: argparse.Namespace, directory: Path) -> int:
    """Prints the result of one run, and returns 1 if it failed or had a violation."""
    summary_path, log_path = directory / f"{name}.json", directory / f"{name}.log"
    summary_path.unlink(missing_ok=True)
    command = build_command(SITUATIONS[name], arguments, summary_path)
    with log_path.open("w") as log:
        status = subprocess.run(command, stdout=log, stderr=log, check=False).returncode
    if summary_path.exists():
        print(f"{name}: {format_summary(json.loads(summary_path.read_text()))}", flush=True)
    else:
        print(f"{name} failed: {log_path.read_text()}", flush=True)
    return int(status != 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("situations", nargs="+", choices=SITUATIONS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=int, default=8)
    parser.add_argument("--max-pause-ms", type=float, default=20)
    parser.add_argument("--workload", default=ROOT / "workloads/steady.toml")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--output-directory", type=Path, help="gets each run's summary and log")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.output_directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        return max(measure_situation(name, arguments, directory) for name in arguments.situations)


if __name__ == "__main__":
    sys.exit(main())
