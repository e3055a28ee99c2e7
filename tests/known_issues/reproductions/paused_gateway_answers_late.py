"""A query that reaches a paused gateway has no response within 200 ms.

The control omits the pause.
"""

import signal
import threading
import time

from support.consortium import IS_CONTROL, SetupError, run_scenario
from support.levels import IDENTIFIERS, wait_for_verdict

DEADLINE_S = 0.2
PAUSE_S = 1


def find_violation(consortium):
    consortium.start_cluster(member_count=2, min_responders=2)
    querier = consortium.members[0]
    gateway = querier.nodes[0]
    wait_for_verdict(querier)
    if not IS_CONTROL:
        gateway.pause()
    sent_at = time.monotonic()
    if not IS_CONTROL:
        threading.Timer(PAUSE_S, gateway.process.send_signal, [signal.SIGCONT]).start()
    if not gateway.send_query(IDENTIFIERS):
        raise SetupError("the query has no response")
    latency_s = time.monotonic() - sent_at
    if latency_s > DEADLINE_S:
        return f"the response took {latency_s:.3f} s"


run_scenario(find_violation)
