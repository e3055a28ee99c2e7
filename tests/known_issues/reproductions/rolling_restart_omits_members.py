"""A rolling restart can give incomplete verdicts, although every member stays up.

The promise check has seen a few in 10,000 verdicts. The control restarts no node.
"""

import signal

from support.consortium import IS_CONTROL, run_scenario, start_nodes, stop_nodes
from support.levels import VerdictRecorder, wait_for_verdict

LINK_DELAYS = "{ seed = 1, rtt_ms = [10.0, 40.0], jitter_ms = 2.0 }"


def find_violation(consortium):
    consortium.start_cluster(nodes_per_member=3, link_delays=LINK_DELAYS)
    consortium.wait_safe(consortium.members)
    querier = consortium.members[0]
    with VerdictRecorder(querier) as recorder:
        for node in consortium.list_nodes():
            if not IS_CONTROL:
                stop_nodes([node], signal.SIGKILL)
                start_nodes([node])
            wait_for_verdict(querier, responders=6)
    incomplete_count = sum(not verdict["complete"] for verdict in recorder.verdicts)
    if incomplete_count:
        return f"{incomplete_count} of {len(recorder.verdicts)} verdicts are incomplete"


run_scenario(find_violation)
