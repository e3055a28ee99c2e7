"""If all clocks are behind at the consortium's founding, reports expire late after the correction.

In the control, the clocks are right throughout.
"""

import time

from support.clocks import install_wall_clocks
from support.consortium import IS_CONTROL, VISIBILITY_DELAY_S, run_scenario
from support.expiry import format_time
from support.levels import get_sums, save_levels, wait_for_verdict

CLOCK_ERROR_S = -600
LIFETIME_S = 5


def find_violation(consortium):
    clocks = install_wall_clocks(consortium)
    clocks.set_offset("all", 0 if IS_CONTROL else CLOCK_ERROR_S)
    consortium.start_cluster(member_count=2, min_responders=2)
    querier, owner = consortium.members
    time.sleep(2 * VISIBILITY_DELAY_S)
    clocks.set_offset("all", 0)
    time.sleep(VISIBILITY_DELAY_S)
    save_levels(owner, [4], expires_at=format_time(time.time() + LIFETIME_S))
    time.sleep(LIFETIME_S + VISIBILITY_DELAY_S)
    if get_sums(wait_for_verdict(querier, complete=True))[0] != 0:
        return f"a complete verdict counts reports that expired {VISIBILITY_DELAY_S} s ago"


run_scenario(find_violation)
