"""The sums fall by one member's levels if it returns on the day on which its reports expired.

Its holders know which member they covered. In the control, the member stops after the expiry.
"""

import time

from support.consortium import IS_CONTROL, VISIBILITY_DELAY_S, run_scenario, start_nodes, stop_nodes
from support.expiry import OWNER_LEVELS, expire_reports
from support.levels import get_sums, subtract_sums, wait_for_verdict


def find_violation(consortium):
    expire_reports(consortium, stops_owner=not IS_CONTROL)
    querier, owner = consortium.members[0], consortium.members[5]
    if IS_CONTROL:
        consortium.wait_safe([owner])
        stop_nodes(owner.nodes)
    covered_sums = get_sums(wait_for_verdict(querier, complete=True, responders=5))
    start_nodes(owner.nodes)
    time.sleep(VISIBILITY_DELAY_S)
    live_sums = get_sums(wait_for_verdict(querier, responders=6))
    if subtract_sums(covered_sums, live_sums) == OWNER_LEVELS:
        return f"at the return of bank5, the sums fall by its levels {OWNER_LEVELS}"


run_scenario(find_violation)
