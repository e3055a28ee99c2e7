"""`nilhaven rescore` succeeds despite refused identifiers, if the node that swept them is paused.

A follower then ends the sweep. The control omits the pause.
"""

import signal
import threading

from support.consortium import (
    IS_CONTROL,
    SetupError,
    create_identifier,
    create_report,
    run_scenario,
    wait_until,
)
from support.levels import save_reports
from support.scoring_service import switch_to_service

IDENTIFIER_COUNT, REFUSED_COUNT, BATCH_SIZE = 3000, 50, 500
PAUSE_S = 12


def find_violation(consortium):
    consortium.start_cluster(nodes_per_member=3, member_count=2, min_responders=2)
    owner = consortium.members[0]
    for _ in range(IDENTIFIER_COUNT // BATCH_SIZE):
        save_reports(owner, [create_report([create_identifier()]) for _ in range(BATCH_SIZE)])
    is_failing, seen, refused, pausable_nodes = threading.Event(), set(), set(), []

    def score_item(item):
        if not is_failing.is_set():
            return 2
        seen.add(item.identifier_value)
        if len(refused) < REFUSED_COUNT:
            refused.add(item.identifier_value)
        if len(seen) > 2 * IDENTIFIER_COUNT // 3 and pausable_nodes:
            send_signal = pausable_nodes.pop().process.send_signal
            send_signal(signal.SIGSTOP)
            threading.Timer(PAUSE_S, send_signal, [signal.SIGCONT]).start()
        return None if item.identifier_value in refused else 4

    def get_scored_store():
        store = owner.nodes[0].get_status()["store"]
        return store["rescored_index"] and not store["unscored_count"] and store

    with switch_to_service(owner, score_item):
        leader_index = wait_until(get_scored_store, "the first sweep ends")["leader"]
        if not IS_CONTROL:
            pausable_nodes.append(owner.nodes[leader_index])
        is_failing.set()
        url = f"http://127.0.0.1:{owner.nodes[leader_index - 1].http_port}"
        try:
            consortium.run_command("rescore", "--wait-s=60", "--url", url, "--token", owner.token)
        except SetupError as error:
            if "refuse" in str(error):
                return None
            raise
    if not refused:
        raise SetupError("the service was not called")
    return f"rescore exited with 0, although the service refused {len(refused)} identifiers"


run_scenario(find_violation)
