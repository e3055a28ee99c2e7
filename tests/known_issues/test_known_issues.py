"""Runs the reproduction of each open bug on NILHAVEN_BINARY, as a test that is expected to fail.

To add a bug, add a script to reproductions/ and a line to REPRODUCTIONS. See docs/testing.md.
"""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from port_ranges import reserve_ports

SCRIPT_DIRECTORY = Path(__file__).parent / "reproductions"
CORES_PER_SCRIPT = 2
SCRIPT_TIMEOUT_S = 300


class PromiseViolation(Exception):
    """A script has shown its bug. No other exception counts as the expected failure."""


class SetupFailure(Exception):
    """A script has ended before it could check its promise."""


def expect_failure(name, is_race=False):
    """Unless `is_race`, a run that does not show the bug fails, so that a fix removes the entry."""
    mark = pytest.mark.xfail(raises=PromiseViolation, strict=not is_race, reason="known issue")
    return pytest.param(name, marks=mark)


REPRODUCTIONS = [
    # The longest scripts start first.
    expect_failure("expired_report_of_covered_member"),
    expect_failure("rolling_restart_omits_members", is_race=True),
    expect_failure("founding_with_clocks_ahead"),
    expect_failure("founding_with_clocks_behind"),
    expect_failure("removal_isolates_member"),
    expect_failure("uncovered_member_exposes_cohort"),
    expect_failure("return_exposes_expired_levels"),
    expect_failure("undeclared_aggregator_becomes_holder"),
    expect_failure("replaced_aggregator_blocks_retry"),
    expect_failure("maintenance_advice_reserves_nothing"),
    expect_failure("paused_gateway_answers_late"),
    # These bugs are fixed, so their promises must hold.
    pytest.param("slow_link_to_one_sibling_blocks_saves"),
    pytest.param("follower_cut_from_leader_fails_reads"),
    pytest.param("holders_with_unconfirmed_time"),
    pytest.param("reordered_write_counts_as_loss"),
    pytest.param("first_start_with_clocks_ahead"),
    pytest.param("isolated_node_accepts_revoked_token"),
    pytest.param("repeated_identifiers_pass_budget_check"),
    pytest.param("short_outage_stops_other_committees"),
]


def run_script(path):
    """Returns the exit status and the output of one run, after ending all of its processes."""
    with (
        reserve_ports() as ports,
        tempfile.TemporaryDirectory(prefix="nilhaven-") as directory,
        # Attestation markers need a tmpfs.
        tempfile.TemporaryDirectory(prefix="nilhaven-", dir="/dev/shm") as runtime_directory,
        tempfile.TemporaryFile("w+", errors="replace") as log,
    ):
        arguments = [directory, runtime_directory, str(ports.start), str(ports.stop)]
        process = subprocess.Popen(
            [sys.executable, path, *arguments],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(SCRIPT_TIMEOUT_S)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        status = process.wait()
        log.seek(0)
        return status, log.read().strip()


def check_script(path):
    """Returns if the promise holds. Python's status 1 after an exception is a SetupFailure."""
    status, output = run_script(path)
    last_line = output.rpartition("\n")[2]
    if status == 1 and last_line.startswith("BUG: "):
        raise PromiseViolation(output)
    if status != 0 or not last_line.startswith("ok: "):
        raise SetupFailure(f"the script had status {status}:\n{output}")


@pytest.fixture(scope="module")
def script_runs(request):
    """Starts the script of every selected test, and yields their futures by name."""
    items = [item for item in request.session.items if "script_runs" in item.fixturenames]
    names = [item.callspec.params["name"] for item in items]
    executor = ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_PER_SCRIPT))
    yield {name: executor.submit(check_script, SCRIPT_DIRECTORY / f"{name}.py") for name in names}
    executor.shutdown(cancel_futures=True)


@pytest.mark.parametrize("name", REPRODUCTIONS)
def test_promise_holds(name, script_runs):
    script_runs[name].result()


def test_every_script_is_listed():
    paths = SCRIPT_DIRECTORY.glob("*.py")
    assert {path.stem for path in paths} == {entry.values[0] for entry in REPRODUCTIONS}


@pytest.mark.parametrize("source", ["raise ValueError", "print('BUG: x'); exit(2)", "exit(0)"])
def test_script_without_result_is_setup_failure(source, tmp_path):
    path = tmp_path / "script.py"
    path.write_text(source)
    with pytest.raises(SetupFailure):
        check_script(path)
