"""A switch to a service that refuses every reported identifier never ends.

The old scorer stays in effect. In the control, the service refuses only one of the identifiers.
"""

import threading

from support.consortium import IS_CONTROL, poll_until, run_scenario, wait_until
from support.levels import IDENTIFIERS, get_sums, save_levels, wait_for_verdict
from support.scoring_service import switch_to_service

SWITCH_TIMEOUT_S = 20


def find_violation(consortium):
    consortium.start_cluster(member_count=2, min_responders=2)
    owner = consortium.members[0]
    save_levels(owner, [1, 1])
    is_called = threading.Event()

    def score_item(item):
        is_called.set()
        return 4 if IS_CONTROL and item.identifier_value != IDENTIFIERS[0] else None

    def is_in_effect():
        unscored_count = owner.nodes[0].get_status()["store"]["unscored_count"]
        return unscored_count == 0 or get_sums(wait_for_verdict(owner))[1] == 4

    with switch_to_service(owner, score_item):
        wait_until(is_called.is_set, "the service is called")
        if not poll_until(is_in_effect, SWITCH_TIMEOUT_S):
            return f"the first sweep of 2 identifiers has not ended after {SWITCH_TIMEOUT_S} s"


run_scenario(find_violation)
