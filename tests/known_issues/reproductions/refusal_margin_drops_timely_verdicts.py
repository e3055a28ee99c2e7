"""A gateway that is 90 ms from the aggregators refuses at 186 ms, just before its verdicts arrive.

Release 0.4.0 gives most of them within 200 ms. The control has a round-trip time of 80 ms.
"""

import time

from support.consortium import (
    IS_CONTROL,
    ZERO_LINK_DELAYS,
    SetupError,
    create_identifier,
    run_scenario,
)
from support.levels import wait_for_verdict

ROUND_TRIP_MS = 80 if IS_CONTROL else 90
ESTIMATION_DELAY_S = 4
QUERY_COUNT = 100
MIN_VERDICT_COUNT = 30


def find_violation(consortium):
    consortium.start_cluster(link_delays=ZERO_LINK_DELAYS)
    querier = consortium.members[0]
    gateway = querier.nodes[0]
    wait_for_verdict(querier, complete=True)
    gateway.inject_faults(link_delay_ms=ROUND_TRIP_MS // 2)
    time.sleep(ESTIMATION_DELAY_S)
    # A new identifier has no cached token, so each query takes two round trips.
    answers = [gateway.send_query([create_identifier()]) for _ in range(QUERY_COUNT)]
    if not any(answers):
        raise SetupError("no query has a response")
    verdict_count = sum("verdict" in answer for answer in answers)
    if verdict_count < MIN_VERDICT_COUNT:
        return f"{verdict_count} of {QUERY_COUNT} queries get a verdict"


run_scenario(find_violation)
