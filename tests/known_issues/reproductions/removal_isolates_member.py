"""The sums before and after a member's removal differ by its levels. The same holds for a join.

The control removes the member's whole cohort.
"""

from support.consortium import IS_CONTROL, run_scenario
from support.levels import LEVELS, get_sums, save_all_levels, subtract_sums, wait_for_verdict


def find_violation(consortium):
    consortium.start_cluster()
    save_all_levels(consortium)
    querier = consortium.members[0]
    old_sums = get_sums(wait_for_verdict(querier, complete=True))
    consortium.remove_members(consortium.members[4 if IS_CONTROL else 5 :])
    verdict = wait_for_verdict(querier, complete=True, member_count=len(consortium.members))
    if subtract_sums(old_sums, get_sums(verdict)) == LEVELS[5]:
        return f"two verdicts differ by {LEVELS[5]}, the levels of bank5"


run_scenario(find_violation)
