"""After a loss of values, a later clock error of 2 s stops the committee for a day.

The clocks are 7 s ahead before the loss, and right from then on. In the control, they are right
before it too. Both have the later error.
"""

import importlib
import shutil
import signal
import sys
import time

from support.consortium import (
    IS_CONTROL,
    REPOSITORY_DIRECTORY,
    poll_until,
    run_scenario,
    stop_nodes,
    wait_until,
)
from support.levels import IDENTIFIERS, wait_for_verdict

INITIAL_ERROR_S = 0 if IS_CONTROL else 7
LATER_ERROR_S = 86_400
ERROR_DURATION_S = 2
RECOVERY_TIMEOUT_S = 5


def find_violation(consortium):
    sys.path.append(str(REPOSITORY_DIRECTORY / "tools"))
    wall_clocks = importlib.import_module("promise_check.wall_clocks")
    clocks = wall_clocks.WallClocks(consortium.directory / "clocks")
    consortium.node_environment = clocks.create_environment("all")
    clocks.set_offset("all", INITIAL_ERROR_S)
    consortium.start_cluster(member_count=2, min_responders=2)
    querier = consortium.members[0]
    wait_for_verdict(querier)
    time.sleep(2)

    stop_nodes(consortium.list_nodes(), signal.SIGKILL)
    clocks.set_offset("all", 0)
    for aggregator in consortium.aggregators:
        shutil.rmtree(aggregator.nodes[0].directory / "data" / "decisions")
        shutil.rmtree(aggregator.nodes[0].runtime_directory)
    for node in consortium.list_nodes():
        node.start()

    def has_verdict():
        return "verdict" in querier.nodes[0].send_query(IDENTIFIERS)

    time.sleep(5)
    wait_until(has_verdict, "the committee recovers from the loss", 90)
    clocks.set_offset("all", LATER_ERROR_S)
    time.sleep(ERROR_DURATION_S)
    clocks.set_offset("all", 0)
    if not poll_until(has_verdict, RECOVERY_TIMEOUT_S):
        reasons = consortium.aggregators[0].nodes[0].get_status().get("not_ready_reasons")
        return f"no verdict within {RECOVERY_TIMEOUT_S} s of the correction: {reasons}"


run_scenario(find_violation)
