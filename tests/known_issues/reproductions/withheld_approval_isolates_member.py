"""A querier can compute the levels of the one member that does not approve a cohort size of 1.

In the control, that member approves too.
"""

import time

from support.consortium import IS_CONTROL, run_scenario
from support.levels import LEVELS, VerdictRecorder, save_all_levels, wait_for_verdict


def find_violation(consortium):
    consortium.start_cluster()
    save_all_levels(consortium)
    consortium.wait_safe(consortium.members)
    consortium.run_command("manifest", "draft", "--cohort-size=1")
    consortium.finalize_draft()
    consortium.approve_version(consortium.members if IS_CONTROL else consortium.members[:5])
    with VerdictRecorder(consortium.members[0]) as recorder:
        consortium.publish_version()
        time.sleep(8)
        recorder.verdicts.append(wait_for_verdict(consortium.members[0]))
    if recorder.has_difference(LEVELS[5]):
        return f"two verdicts differ by {LEVELS[5]}, the levels of bank5"


run_scenario(find_violation)
