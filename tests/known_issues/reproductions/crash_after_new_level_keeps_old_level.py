"""A member that crashes just after a level from its service is covered with the previous level.

In the control, it crashes 5 s later.
"""

import signal
import threading
import time

from support.consortium import IS_CONTROL, VISIBILITY_DELAY_S, run_scenario, stop_nodes, wait_until
from support.levels import get_sums, save_levels, wait_for_sums, wait_for_verdict
from support.scoring_service import switch_to_service


def find_violation(consortium):
    consortium.start_cluster()
    querier, owner = consortium.members[0], consortium.members[5]
    is_raised = threading.Event()
    with switch_to_service(owner, lambda _: 4 if is_raised.is_set() else 2):
        consortium.wait_safe([owner])
        save_levels(owner, [1])
        wait_for_sums(querier, [2])
        time.sleep(VISIBILITY_DELAY_S)
        consortium.wait_safe([owner])
        # The node repeats its call for a new report.
        is_raised.set()
        wait_until(lambda: get_sums(wait_for_verdict(querier))[0] == 4, "level 4", interval_s=0.01)
        time.sleep(VISIBILITY_DELAY_S if IS_CONTROL else 0)
        stop_nodes(owner.nodes, signal.SIGKILL)
    time.sleep(VISIBILITY_DELAY_S)
    verdict = wait_for_verdict(querier)
    if verdict["complete"] and get_sums(verdict)[0] != 4:
        return f"a complete verdict has level {get_sums(verdict)[0]}, after an earlier one had 4"


run_scenario(find_violation)
