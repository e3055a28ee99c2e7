"""A member that once rebooted all machines under 0.4.0 is left out of verdicts after its upgrade.

Every clock is right. In the control, only its process restarts.
"""

import json
import time
import uuid

from support.consortium import (
    IS_CONTROL,
    build_release,
    create_identifier,
    create_report,
    run_scenario,
    start_nodes,
    stop_nodes,
)
from support.expiry import format_time
from support.levels import poll_complete_verdict, save_reports, wait_for_verdict

# Longer than the 30 s within which clocks agree.
OUTAGE_S = 45
EXPIRY_INTERVAL_S = 5


def find_violation(consortium):
    current_executable, consortium.executable = consortium.executable, build_release("0.4.0")
    consortium.start_cluster()
    querier, owner = consortium.members[0], consortium.members[5]
    expiries = [format_time(time.time() + EXPIRY_INTERVAL_S * index) for index in range(100)]
    save_reports(
        owner,
        [create_report([create_identifier()]) | {"expires_at": expiry} for expiry in expiries],
    )
    stop_nodes(owner.nodes)
    time.sleep(OUTAGE_S)
    node = owner.nodes[0]
    if not IS_CONTROL:
        path = node.directory / "manifests/clock.json"
        document = json.loads(path.read_text())
        document["content"]["boot_id"] = f"{uuid.uuid4()}\n"
        path.write_text(json.dumps(document))
    start_nodes([node])
    wait_for_verdict(querier, responders=6)
    stop_nodes([node])
    node.executable = current_executable
    node.start()
    time.sleep(15)
    if not poll_complete_verdict(querier) and node.is_running():
        return "no verdict counts bank5 after its upgrade"


run_scenario(find_violation)
