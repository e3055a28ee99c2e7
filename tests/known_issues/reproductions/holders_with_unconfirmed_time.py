"""After the whole consortium has been off for over a day, no cover may use an earlier day.

The holders confirm the time one by one, and the cover must return.
"""

import time
import uuid
from pathlib import Path

from support.clocks import install_wall_clocks
from support.consortium import (
    VISIBILITY_DELAY_S,
    create_query,
    run_scenario,
    start_nodes,
    stop_nodes,
    wait_until,
)
from support.expiry import format_time
from support.levels import IDENTIFIERS, get_sums, save_levels

DAY_S = 86_400
MAX_SETUP_S = 600
QUERY_COUNT = 10


def query_covered_sums(querier, clock_offset_s):
    """Returns None unless the verdict is complete."""
    query = create_query(IDENTIFIERS)
    shifted_id = uuid.UUID(query["query_id"]).int + (clock_offset_s * 1000 << 80)
    query["query_id"] = str(uuid.UUID(int=shifted_id))
    _, answer = querier.nodes[0].send_request("POST", "/v1/verdicts", query)
    return get_sums(answer) if answer.get("complete") else None


def find_violation(consortium):
    clocks = install_wall_clocks(consortium)
    consortium.start_cluster()
    *holders, owner = consortium.members
    midnight_s = (int(time.time() + MAX_SETUP_S) // DAY_S + 1) * DAY_S
    save_levels(owner, [4], expires_at=format_time(midnight_s))
    time.sleep(VISIBILITY_DELAY_S)
    consortium.wait_safe([owner])
    stop_nodes(consortium.list_nodes())

    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    for holder in holders:
        path = holder.nodes[0].directory / "manifests" / "clock.json"
        path.write_text(path.read_text().replace(boot_id, str(uuid.uuid4())))
    clock_offset_s = midnight_s + DAY_S + 60 - int(time.time())
    clocks.set_offset("all", clock_offset_s)
    start_nodes([node for node in consortium.list_nodes() if node not in owner.nodes])
    time.sleep(VISIBILITY_DELAY_S)
    for confirmed_count, holder in enumerate(holders):
        for _ in range(QUERY_COUNT):
            if any(sums := query_covered_sums(holders[0], clock_offset_s) or []):
                return f"expired reports give the sums {sums} after {confirmed_count} confirmations"
        consortium.run_command("confirm-time", *holder.get_connection_options())
    sums = wait_until(lambda: query_covered_sums(holders[0], clock_offset_s), "a complete verdict")
    if any(sums):
        return f"a complete verdict has the sums {sums} of reports that expired at midnight"


run_scenario(find_violation)
