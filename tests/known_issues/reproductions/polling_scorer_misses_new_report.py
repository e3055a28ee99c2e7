"""A service that polls for tokens scores a new report before it knows it, and is not asked again.

In the control, the service polls during each call.
"""

import threading
import time

from support.consortium import IS_CONTROL, VISIBILITY_DELAY_S, SetupError, run_scenario, wait_until
from support.levels import get_sums, save_levels, wait_for_verdict
from support.scoring_service import switch_to_service


def find_violation(consortium):
    consortium.start_cluster(member_count=2, min_responders=2)
    querier, owner = consortium.members
    known_tokens, is_called = set(), threading.Event()

    def poll_tokens():
        body = owner.nodes[0].send_request("GET", "/v1/reports")[1]
        for report in body["reports"]:
            known_tokens.update(report["tokens"])

    def score_item(item):
        if IS_CONTROL:
            poll_tokens()
        level = 4 if item.token.hex() in known_tokens else 1
        is_called.set()
        return level

    with switch_to_service(owner, score_item):
        wait_until(
            lambda: not owner.nodes[0].get_status()["store"]["scorer_overridden"],
            "the service is in effect",
        )
        time.sleep(VISIBILITY_DELAY_S)
        save_levels(owner, [1])
        wait_until(is_called.is_set, "the service is called")
        poll_tokens()
        if not known_tokens:
            raise SetupError("the export has no token")
        time.sleep(VISIBILITY_DELAY_S)
        level = get_sums(wait_for_verdict(querier, complete=True))[0]
    if level != 4:
        return f"the level is {level}, although the service has given 4 for {VISIBILITY_DELAY_S} s"


run_scenario(find_violation)
