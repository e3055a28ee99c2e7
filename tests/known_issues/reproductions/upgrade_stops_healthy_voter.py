"""In a rolling upgrade from 0.4.0, a healthy aggregator that has missed a restart stops voting.

It is partitioned while one peer restarts and stops, and the other is upgraded and then needs it.
The control upgrades all three before the partition, and then makes the same restarts.
"""

import signal
import time

from support.consortium import (
    IS_CONTROL,
    ZERO_LINK_DELAYS,
    build_release,
    poll_until,
    run_scenario,
    start_nodes,
    stop_nodes,
    wait_until,
)
from support.levels import IDENTIFIERS, wait_for_verdict

TIMEOUT_S = 20


def upgrade_nodes(nodes, executable):
    for node in nodes:
        stop_nodes([node])
        node.executable = executable
        start_nodes([node])
        time.sleep(1)


def find_violation(consortium):
    current_executable, consortium.executable = consortium.executable, build_release("0.4.0")
    consortium.start_cluster(link_delays=ZERO_LINK_DELAYS, member_count=2, min_responders=2)
    querier = consortium.members[0]
    wait_for_verdict(querier)
    survivor, partitioned, stopped = (aggregator.nodes[0] for aggregator in consortium.aggregators)
    first_nodes = [survivor, stopped, partitioned] if IS_CONTROL else [partitioned]
    upgrade_nodes(first_nodes, current_executable)
    partitioned.inject_faults(partition_inbound=True, partition_outbound=True)
    upgrade_nodes([stopped], current_executable)
    stop_nodes([stopped], signal.SIGKILL)
    stop_nodes([survivor])
    survivor.executable = current_executable
    survivor.start()
    wait_until(survivor.get_status, f"{survivor.name} has a status")
    partitioned.inject_faults()
    if not poll_until(lambda: "verdict" in querier.nodes[0].send_query(IDENTIFIERS), TIMEOUT_S):
        reasons = partitioned.get_status().get("not_ready_reasons")
        return f"no verdict for {TIMEOUT_S} s, and {partitioned.name} reports {reasons}"


run_scenario(find_violation)
