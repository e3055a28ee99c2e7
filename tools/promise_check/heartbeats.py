"""Dates the outages of a host whose faults come from outside, by the gaps in a process's log.

The log's first line is the JSON list of the host's nodes. Every other line is a Unix time.
"""

import itertools
import json
import time
from pathlib import Path
from typing import NoReturn

from .history import Downtime

INTERVAL_S = 0.01
# A shorter gap may be a busy machine, which excuses nothing.
MIN_OUTAGE_S = 0.5
# The largest difference between the wall clocks of a host and the client.
MAX_CLOCK_ERROR_S = 0.1


def write_heartbeats(path: Path, node_names: list[str]) -> NoReturn:
    with path.open("a", buffering=1) as file:
        if not file.tell():
            print(json.dumps(node_names), file=file)
        while True:
            print(f"{time.time():.3f}", file=file)
            time.sleep(INTERVAL_S)


def load_downtimes(path: Path) -> list[Downtime]:
    header, *lines = path.read_text().splitlines()
    return [
        Downtime(name, start_s - MAX_CLOCK_ERROR_S, end_s + MAX_CLOCK_ERROR_S)
        for start_s, end_s in itertools.pairwise(map(float, lines))
        if end_s - start_s >= MIN_OUTAGE_S
        for name in json.loads(header)
    ]
