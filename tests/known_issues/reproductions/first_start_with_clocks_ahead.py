"""A member that first starts after all clocks have jumped ahead must not expire its reports early.

An older member knows the right time. In the control, the clocks jump after both first starts.
"""

import time

from support.clocks import install_wall_clocks
from support.consortium import (
    IS_CONTROL,
    VISIBILITY_DELAY_S,
    create_query,
    run_scenario,
    start_nodes,
)
from support.expiry import format_time
from support.levels import IDENTIFIERS, get_sums, save_levels, wait_for_verdict

CLOCK_ERROR_S = 600
LIFETIME_S = 500
QUERY_COUNT = 20


def find_violation(consortium):
    clocks = install_wall_clocks(consortium)
    consortium.generate_cluster(member_count=2, min_responders=2)
    querier, owner = consortium.members
    start_nodes([node for node in consortium.list_nodes() if node not in owner.nodes])
    time.sleep(VISIBILITY_DELAY_S)
    clocks.set_offset("all", 0 if IS_CONTROL else CLOCK_ERROR_S)
    start_nodes(owner.nodes)
    save_levels(owner, [4], expires_at=format_time(time.time() + LIFETIME_S))
    time.sleep(VISIBILITY_DELAY_S)
    clocks.set_offset("all", CLOCK_ERROR_S)
    time.sleep(VISIBILITY_DELAY_S)
    for _ in range(QUERY_COUNT):
        _, answer = querier.nodes[0].send_request("POST", "/v1/verdicts", create_query(IDENTIFIERS))
        if answer.get("complete") and get_sums(answer)[0] != 4:
            return f"a complete verdict lacks reports that expire in {LIFETIME_S} s"
    clocks.set_offset("all", 0)
    if get_sums(wait_for_verdict(querier, complete=True))[0] != 4:
        return "a complete verdict lacks live reports after the correction of the clocks"


run_scenario(find_violation)
