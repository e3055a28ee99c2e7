"""The library that gives a process a wrong wall clock."""

import subprocess
import sys

import pytest
from promise_check.wall_clocks import WallClocks

PRINT_CLOCKS = "import sys, time\nfor _ in sys.stdin: print(time.time(), time.monotonic())"


def test_offset_moves_only_the_wall_clock_of_a_running_process(tmp_path):
    clocks = WallClocks(tmp_path / "clocks")
    with subprocess.Popen(
        [sys.executable, "-u", "-c", PRINT_CLOCKS],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env=clocks.create_environment("node"),
        text=True,
    ) as process:

        def read_clock_difference():
            print(file=process.stdin, flush=True)
            wall_s, monotonic_s = map(float, process.stdout.readline().split())
            return wall_s - monotonic_s

        initial_s = read_clock_difference()
        clocks.set_offset("node", -86_400)
        assert read_clock_difference() - initial_s == pytest.approx(-86_400, abs=60)
