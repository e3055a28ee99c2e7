"""A valid batch with more identifiers than about 2 s of `oprf_per_s` gets 429 at every attempt.

The control sends a batch within that quota.
"""

import time

from support.consortium import (
    IS_CONTROL,
    SetupError,
    create_identifier,
    create_report,
    run_scenario,
)
from support.levels import wait_for_verdict

OPRF_PER_S = 1200
ATTEMPT_COUNT = 10
RETRY_AFTER_S = 1


def find_violation(consortium):
    consortium.start_cluster(member_count=2, min_responders=2)
    consortium.run_command("manifest", "draft", f"--oprf-per-s={OPRF_PER_S}")
    consortium.finalize_draft()
    consortium.publish_version()
    # Gateways keep the previous version for 3 s.
    time.sleep(5)
    member = consortium.members[0]
    wait_for_verdict(member)
    report_count = 50 if IS_CONTROL else 1000
    reports = [create_report([create_identifier() for _ in range(4)]) for _ in range(report_count)]
    statuses = set()
    for _ in range(ATTEMPT_COUNT):
        statuses.add(
            member.nodes[0].send_request("POST", "/v1/reports/batch", {"reports": reports})[0]
        )
        if not statuses <= {None, 429, 503}:
            return None
        time.sleep(RETRY_AFTER_S)
    if 429 not in statuses:
        raise SetupError(f"the batch gets the statuses {statuses}")
    return f"{ATTEMPT_COUNT} attempts get the statuses {statuses}, which ask for another one"


run_scenario(find_violation)
