"""Removing the cohort (bank2, bank3) gives bank0 the levels of its mate, whose cohort is unchanged.

In the control, the querier is bank4, whose cohort keeps its successor.
"""

import time

from support.consortium import IS_CONTROL, run_scenario
from support.levels import LEVELS, VerdictRecorder, save_all_levels


def find_violation(consortium):
    consortium.start_cluster()
    save_all_levels(consortium)
    consortium.wait_safe(consortium.members)
    querier_index = 4 if IS_CONTROL else 0
    with VerdictRecorder(consortium.members[querier_index]) as recorder:
        consortium.remove_members(consortium.members[2:4])
        time.sleep(8)
    mate_levels = LEVELS[querier_index + 1]
    if recorder.has_difference(mate_levels):
        return f"two verdicts differ by {mate_levels}, the levels of the querier's mate"


run_scenario(find_violation)
