#!/usr/bin/env python3
"""Removes one safety rule at a time from a temporary copy of the protocol, and runs the simulator.

Prints a Markdown table. Fails if a mutation no longer applies, or if neither a scripted test nor a
random schedule detects it.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MUTATIONS_FILE = ROOT / "testing/simulator/mutations.toml"
TARGET_DIRECTORY = ROOT / os.environ.get("CARGO_TARGET_DIR", "target/mutations")
PACKAGE_OPTIONS = [f"--package=nilhaven-{name}" for name in ["simulator", "protocol", "publishing"]]
# The simulator's traces, the wire tests, the publishing crate's simulation, and the unit tests.
TEST_TARGETS = ["traces", "wire", "simulation", "lib"]


@dataclass
class Mutation:
    """One entry of mutations.toml."""

    name: str
    file: str
    edits: list[tuple[str, str]]
    redundant: str = ""


def apply_edits(source: str, mutation: Mutation) -> str:
    """Applies each edit. Its original text must match once, whatever its line breaks are."""
    for original, replacement in mutation.edits:
        pattern = r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", original))
        source, match_count = re.subn(pattern, replacement, source)
        if match_count != 1:
            sys.exit(f"{mutation.name}: {original!r} matches {mutation.file} {match_count} times")
    return source


def run_cargo(workspace: Path, command: str, *arguments: str) -> str:
    """Returns the standard output of a cargo command. Only a failed build ends the script."""
    result = subprocess.run(
        ["cargo", command, "--quiet", *PACKAGE_OPTIONS, *arguments],
        cwd=workspace,
        env={**os.environ, "CARGO_TARGET_DIR": str(TARGET_DIRECTORY)},
        capture_output=True,
        text=True,
        check=False,
    )
    if result.returncode != 0 and not result.stdout:
        sys.exit(result.stderr)
    return result.stdout


def run_tests(workspace: Path, targets: list[str]) -> str:
    """Returns the name of a test that fails, or an empty string."""
    for target in targets:
        # The paging trace is slow, and no mutation concerns it.
        selection = "--lib" if target == "lib" else f"--test={target}"
        output = run_cargo(workspace, "test", selection, "--", "--skip", "every_page")
        if names := re.findall(r"^---- (\S+)", output, re.MULTILINE):
            return f"{target}: `{min(names)}`"
    return ""


def run_schedules(workspace: Path, schedule_count: int, thread_count: int) -> str:
    """Returns the first seed with a violation and its kind, or an empty string."""
    run_cargo(workspace, "build", "--example", "simulate")
    program = TARGET_DIRECTORY / "debug/examples/simulate"
    for mode, options in [
        ("registers", [f"--count={schedule_count}"]),
        ("markers", ["--markers", f"--count={schedule_count // 4}"]),
        ("system", ["--system", f"--count={schedule_count // 20}"]),
    ]:
        command = [str(program), f"--threads={thread_count}", *options]
        output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        violations = re.findall(r"^seed (\d+): (\w+)", output, re.MULTILINE)
        if violations:
            seed, kind = min(violations, key=lambda violation: int(violation[0]))
            return f"`{kind}`, {mode} seed {seed}"
    return ""


def main() -> int:
    """Runs the selected mutations."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="run only mutations whose name contains one")
    parser.add_argument("--schedules", type=int, default=10_000, help="seeds for each mutation")
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    mutations = [
        Mutation(**entry)
        for entry in tomllib.loads(MUTATIONS_FILE.read_text())["mutation"]
        if any(name in entry["name"] for name in arguments.names or [""])
    ]
    undetected_count = 0
    with tempfile.TemporaryDirectory() as directory:
        workspace = Path(directory)
        # New modification times, so that cargo reuses no mutated build of an earlier run.
        for name in ["crates", "testing", "workloads"]:
            shutil.copytree(ROOT / name, workspace / name, copy_function=shutil.copy)
        for name in ["Cargo.toml", "Cargo.lock"]:
            shutil.copy(ROOT / name, workspace / name)
        source_directory = workspace / "crates"
        for mutation in mutations:
            apply_edits((source_directory / mutation.file).read_text(), mutation)
        if run_tests(workspace, TEST_TARGETS):
            sys.exit("the tests fail without a mutation")
        print("| rule removed | detected by |\n|---|---|")
        for mutation in mutations:
            path = source_directory / mutation.file
            source = path.read_text()
            path.write_text(apply_edits(source, mutation))
            detection = (
                run_tests(workspace, TEST_TARGETS[:1])
                or run_schedules(workspace, arguments.schedules, arguments.threads)
                or run_tests(workspace, TEST_TARGETS[1:])
            )
            path.write_text(source)
            undetected_count += not (detection or mutation.redundant)
            print(f"| {mutation.name} | {detection or '-'} |", flush=True)
    return int(undetected_count > 0)


if __name__ == "__main__":
    sys.exit(main())
