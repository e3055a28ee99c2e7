"""A polling service is down for 6 s at a repeated call, which is then dropped and not retried.

In the control, the service stays up.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import grpc
from support.consortium import IS_CONTROL, run_scenario, start_nodes
from support.levels import get_sums, save_levels, wait_for_verdict
from support.scoring_service import messages, services

# Seconds after the report. The repeated calls are due at 32 s and 64 s.
POLL_TIME_S, STOP_TIME_S, START_TIME_S, CHECK_TIME_S = 20, 29, 35, 55


def find_violation(consortium):
    consortium.generate_cluster(nodes_per_member=3, member_count=2, min_responders=2)
    querier, owner = consortium.members
    address, level = consortium.allocate_address(), 1

    def score_batch(request, _context):
        return messages.ScoreBatchResponse(levels=[level] * len(request.items))

    def start_service():
        server = grpc.server(ThreadPoolExecutor(4))
        services.add_ScorerServicer_to_server(SimpleNamespace(ScoreBatch=score_batch), server)
        server.add_insecure_port(address)
        server.start()
        return server

    def sleep_until(time_s):
        time.sleep(max(0, saved_at + time_s - time.monotonic()))

    # `switch_to_service` restarts the nodes, which would cause sweeps.
    table = f'[scorer]\nkind = "grpc"\nurl = "http://{address}"\nsweep_interval_s = 86400\n'
    for node in owner.nodes:
        path = node.directory / "node.toml"
        settings = re.sub(r"(?ms)^\[scorer\].*?(?=^\[|\Z)", "", path.read_text())
        path.write_text(f"{settings}\n{table}")
    server = start_service()
    try:
        start_nodes(consortium.list_nodes())
        save_levels(owner, [1])
        saved_at = time.monotonic()
        sleep_until(POLL_TIME_S)
        level = 4
        if not IS_CONTROL:
            sleep_until(STOP_TIME_S)
            server.stop(None).wait()
            sleep_until(START_TIME_S)
            server = start_service()
        sleep_until(CHECK_TIME_S)
        actual_level = get_sums(wait_for_verdict(querier, complete=True))[0]
        errors = [node.get_status()["store"].get("scoring_error") for node in owner.nodes]
        if actual_level != level:
            return f"level {actual_level} 20 s after the service's return; scoring_error: {errors}"
    finally:
        server.stop(None).wait()


run_scenario(find_violation)
