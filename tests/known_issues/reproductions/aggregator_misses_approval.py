"""Aggregators without a record of a stopped member's approval omit its former mate with it.

In the control, they keep their records.
"""

import time

from support.consortium import IS_CONTROL, poll_until, run_scenario, start_nodes, stop_nodes
from support.levels import wait_for_verdict

# A gateway uses a version at most this long after it has installed it.
ACTIVATION_DELAY_S = 3


def find_violation(consortium):
    consortium.start_cluster()
    querier = consortium.members[0]
    for cohort_size in (1, 2, 1):
        consortium.run_command("manifest", "draft", f"--cohort-size={cohort_size}")
        consortium.finalize_draft()
        consortium.approve_version(consortium.members)
        consortium.publish_version()
        consortium.accept_version()
    time.sleep(ACTIVATION_DELAY_S)
    wait_for_verdict(querier, complete=True)
    stop_nodes(consortium.members[5].nodes)
    for aggregator in consortium.aggregators:
        stop_nodes(aggregator.nodes)
        if not IS_CONTROL:
            (aggregator.nodes[0].directory / "data" / "member-approvals.json").unlink()
        start_nodes(aggregator.nodes)
    if not poll_until(lambda: wait_for_verdict(querier)["members_counted"] >= 5, 10):
        return "verdicts omit a running member, although all have approved cohort_size 1"


run_scenario(find_violation)
