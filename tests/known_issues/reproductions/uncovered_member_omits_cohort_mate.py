"""While a member is neither live nor covered, verdicts omit the reports of its healthy mate.

The absent member has no holders. In the control, it has.
"""

from support.consortium import IS_CONTROL, VISIBILITY_DELAY_S, poll_until, run_scenario, stop_nodes
from support.levels import get_sums, save_levels, wait_for_sums, wait_for_verdict


def find_violation(consortium):
    consortium.start_cluster(last_member_options=[] if IS_CONTROL else ["--holders=none"])
    querier, mate, absent = (consortium.members[index] for index in (0, 4, 5))
    save_levels(mate, [4])
    wait_for_sums(querier, [4])
    stop_nodes(absent.nodes)
    if not poll_until(lambda: get_sums(wait_for_verdict(querier))[0] == 4, 2 * VISIBILITY_DELAY_S):
        return "no verdict has the acknowledged reports of bank4, which runs"


run_scenario(find_violation)
