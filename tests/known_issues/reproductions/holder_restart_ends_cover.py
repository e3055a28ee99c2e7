"""A member that is down loses its cover if all of its holders restart together.

The control omits the restart.
"""

from support.consortium import IS_CONTROL, run_scenario, start_nodes, stop_nodes
from support.levels import poll_complete_verdict, wait_for_verdict


def find_violation(consortium):
    consortium.start_cluster()
    *holders, owner = consortium.members
    consortium.wait_safe([owner])
    stop_nodes(owner.nodes)
    wait_for_verdict(holders[0], complete=True, responders=5)
    if not IS_CONTROL:
        nodes = [node for holder in holders for node in holder.nodes]
        stop_nodes(nodes)
        start_nodes(nodes)
    if not poll_complete_verdict(holders[0]):
        return "no verdict counts bank5, although all of its holders are ready"


run_scenario(find_violation)
