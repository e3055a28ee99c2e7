"""For 3 s after a member's removal, final verdicts omit its healthy cohort mate.

The control changes the policy instead.
"""

import time

from support.consortium import IS_CONTROL, VISIBILITY_DELAY_S, run_scenario
from support.levels import VerdictRecorder, save_levels


def find_violation(consortium):
    consortium.start_cluster()
    querier, mate, removed = (consortium.members[index] for index in (0, 4, 5))
    save_levels(mate, [4])
    time.sleep(VISIBILITY_DELAY_S)
    consortium.wait_safe(consortium.members)
    with VerdictRecorder(querier) as recorder:
        if IS_CONTROL:
            consortium.run_command("manifest", "draft", "--known-fraud-score-sum=7")
            consortium.finalize_draft()
            consortium.publish_version()
        else:
            consortium.remove_members([removed])
        time.sleep(5)
    clear_count = sum(verdict["verdict"] == "clear" for verdict in recorder.verdicts)
    if clear_count:
        return f"{clear_count} verdicts say clear for an identifier to which bank4 gives level 4"


run_scenario(find_violation)
