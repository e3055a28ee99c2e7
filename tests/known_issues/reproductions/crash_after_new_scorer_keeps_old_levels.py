"""A member that crashes within a second of a change of scorer is covered with the previous levels.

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
    save_levels(owner, [1])
    wait_for_sums(querier, [1])
    is_scoring = threading.Event()
    with switch_to_service(owner, lambda _: is_scoring.wait(60) and 4):
        # The old scorer stays in effect, and its levels are published again.
        time.sleep(3)
        consortium.wait_safe([owner])
        is_scoring.set()
        wait_until(lambda: get_sums(wait_for_verdict(querier))[0] == 4, "level 4", interval_s=0.01)
        time.sleep(VISIBILITY_DELAY_S if IS_CONTROL else 0)
        stop_nodes(owner.nodes, signal.SIGKILL)
    time.sleep(VISIBILITY_DELAY_S)
    verdict = wait_for_verdict(querier)
    if verdict["complete"] and get_sums(verdict)[0] != 4:
        return f"a complete verdict has level {get_sums(verdict)[0]}, after an earlier one had 4"


run_scenario(find_violation)
