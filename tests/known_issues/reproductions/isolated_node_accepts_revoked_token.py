"""A node that is cut off from its four siblings shows its status to a revoked API token.

In the control, the node stays connected.
"""

import signal
import time

from support.consortium import (
    IS_CONTROL,
    poll_until,
    run_scenario,
    stop_nodes,
    wait_until,
)

# Longer than the timeout of a silent link, so that no socket buffers the revocation.
PAUSE_S = 15


def find_violation(consortium):
    consortium.start_cluster(nodes_per_member=5, member_count=2, min_responders=2)
    *siblings, isolated = consortium.members[0].nodes
    token = "nh_" + "5" * 48

    def request_status():
        return isolated.send_request("GET", "/v1/status", token=token)[0]

    creation = ("POST", "/v1/tokens", {"name": "payments", "scopes": ["query"], "token": token})
    wait_until(lambda: siblings[0].send_request(*creation)[0] in (200, 201), "a token is created")
    wait_until(lambda: request_status() == 200, "the token is accepted")
    if not IS_CONTROL:
        isolated.pause()
        time.sleep(PAUSE_S)
    revocation = ("DELETE", "/v1/tokens/payments")
    wait_until(lambda: siblings[0].send_request(*revocation)[0] == 200, "the token is revoked")
    stop_nodes(siblings, signal.SIGKILL)
    isolated.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    if poll_until(lambda: request_status() == 200, 5):
        return "GET /v1/status with the revoked token gets status 200"


run_scenario(find_violation)
