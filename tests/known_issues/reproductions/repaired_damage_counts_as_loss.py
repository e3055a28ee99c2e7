"""Two aggregators each recover from a corrupt record. A later power cut counts as a loss of values.

In the control, no record is corrupted.
"""

import shutil
import signal

from support.consortium import IS_CONTROL, run_scenario, start_nodes, stop_nodes, wait_until
from support.levels import IDENTIFIERS, wait_for_verdict

# The headers of the segment and of its first frame precede this byte.
FIRST_RECORD_OFFSET = 28 + 12


def corrupt_first_record(node):
    path = min(node.directory.glob("data/decisions/*.segment"))
    content = bytearray(path.read_bytes())
    content[FIRST_RECORD_OFFSET] ^= 1
    path.write_bytes(content)


def find_loss_reason(gateway):
    reasons = gateway.get_status().get("not_ready_reasons", [])
    return next((reason for reason in reasons if "empty or old disks" in reason), None)


def find_violation(consortium):
    consortium.start_cluster(member_count=2, min_responders=2)
    querier = consortium.members[0]
    wait_for_verdict(querier, complete=True)
    for aggregator in consortium.aggregators[:2]:
        stop_nodes(aggregator.nodes, signal.SIGKILL)
        if not IS_CONTROL:
            corrupt_first_record(aggregator.nodes[0])
        start_nodes(aggregator.nodes)
        wait_for_verdict(querier, complete=True)
    stop_nodes(consortium.list_nodes(), signal.SIGKILL)
    for node in consortium.list_nodes():
        shutil.rmtree(node.runtime_directory)
        node.start()
    gateway = querier.nodes[0]
    wait_until(
        lambda: "verdict" in gateway.send_query(IDENTIFIERS) or find_loss_reason(gateway),
        "the gateway gives a verdict or reports a loss",
    )
    return find_loss_reason(gateway)


run_scenario(find_violation)
