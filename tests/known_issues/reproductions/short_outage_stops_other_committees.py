"""After all aggregators were down for 4 s, committee 1 gives no verdict without committee 0.

In the control, only committee 0 stops.
"""

import signal
import time

from support.consortium import IS_CONTROL, SetupError, run_scenario, stop_nodes, wait_until
from support.levels import IDENTIFIERS, wait_for_verdict

OUTAGE_S = 4
RECONNECTION_DELAY_S = 15
QUERY_COUNT = 40


def find_violation(consortium):
    consortium.committee_count = 2
    consortium.start_cluster(nodes_per_member=3, member_count=2, min_responders=2)
    querier = consortium.members[0]
    wait_for_verdict(querier, complete=True)
    stop_nodes([aggregator.nodes[0] for aggregator in consortium.aggregators], signal.SIGKILL)
    if not IS_CONTROL:
        second_committee = [aggregator.nodes[1] for aggregator in consortium.aggregators]
        stop_nodes(second_committee, signal.SIGKILL)
        time.sleep(OUTAGE_S)
        for node in second_committee:
            node.start()
        for node in second_committee:
            wait_until(node.get_status, f"{node.name} has a status")
    time.sleep(RECONNECTION_DELAY_S)
    answers = [querier.nodes[0].send_query(IDENTIFIERS) for _ in range(QUERY_COUNT)]
    if not any(answers):
        raise SetupError("no query has a response")
    if not any("verdict" in answer for answer in answers):
        return f"none of {QUERY_COUNT} queries gets a verdict: {answers[-1]}"


run_scenario(find_violation)
