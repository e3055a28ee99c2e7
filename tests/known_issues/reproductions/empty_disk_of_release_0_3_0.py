"""A member that still runs 0.3.0 starts on an empty disk, and counts as live without its reports.

The control keeps the disk.
"""

import shutil

from support.consortium import (
    IS_CONTROL,
    build_release,
    run_scenario,
    start_nodes,
    stop_nodes,
)
from support.levels import get_sums, save_levels, wait_for_sums, wait_for_verdict


def find_violation(consortium):
    current_executable, consortium.executable = consortium.executable, build_release("0.3.0")
    consortium.start_cluster()
    querier, owner = consortium.members[0], consortium.members[5]
    save_levels(owner, [4])
    wait_for_sums(querier, [4])
    stop_nodes(consortium.list_nodes())
    for node in consortium.list_nodes():
        if node not in owner.nodes:
            node.executable = current_executable
    if not IS_CONTROL:
        shutil.rmtree(owner.nodes[0].directory / "data")
    start_nodes(consortium.list_nodes())
    if get_sums(wait_for_verdict(querier, responders=6))[0] != 4:
        return "a complete verdict lacks the acknowledged reports of bank5"


run_scenario(find_violation)
