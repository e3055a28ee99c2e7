"""A member that is down counts under regrouped cohorts that it has never approved.

The control lowers k instead, which suspends the cover.
"""

import json
import time

from support.consortium import IS_CONTROL, run_scenario, stop_nodes
from support.levels import poll_complete_verdict, wait_for_verdict


def regroup_draft(consortium):
    path = next(consortium.exchange.rglob("draft.json"))
    draft = json.loads(path.read_text())
    draft["manifest"]["cohorts"] = [[0, 5], [1, 2], [3, 4]]
    path.write_text(json.dumps(draft))


def find_violation(consortium):
    consortium.start_cluster()
    *others, absent = consortium.members
    consortium.wait_safe([absent])
    stop_nodes(absent.nodes)
    wait_for_verdict(others[0], complete=True, responders=5)
    consortium.run_command("manifest", "draft", f"--min-responders={2 if IS_CONTROL else 3}")
    if not IS_CONTROL:
        regroup_draft(consortium)
    consortium.finalize_draft()
    consortium.approve_version(others)
    consortium.publish_version()
    # Gateways keep the previous version for 3 s.
    time.sleep(5)
    if poll_complete_verdict(others[0]):
        return "a verdict under the unapproved version counts bank5"


run_scenario(find_violation)
