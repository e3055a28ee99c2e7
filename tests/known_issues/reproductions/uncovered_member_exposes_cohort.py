"""An uncovered member exposes its cohort's sums, and extreme sums expose both members' levels.

The absent member has no holders. In the control, it has.
"""

import time

from support.consortium import IS_CONTROL, run_scenario, stop_nodes
from support.levels import LEVELS, VerdictRecorder, save_all_levels, wait_for_verdict


def find_violation(consortium):
    consortium.start_cluster(last_member_options=[] if IS_CONTROL else ["--holders=none"])
    save_all_levels(consortium)
    querier = consortium.members[0]
    with VerdictRecorder(querier) as recorder:
        stop_nodes(consortium.members[5].nodes)
        time.sleep(5)
        recorder.verdicts.append(wait_for_verdict(querier))
    cohort_sums = list(map(sum, zip(LEVELS[4], LEVELS[5], strict=True)))
    if recorder.has_difference(cohort_sums):
        return f"two verdicts differ by {cohort_sums}, whose 8 means level 4 at bank4 and at bank5"


run_scenario(find_violation)
