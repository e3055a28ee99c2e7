"""A current node refuses reads in an outage of the aggregators, because of a history that is lost.

The member has accepted a loss. Its disk and those of committee 0 are then emptied, so it starts
again with history 0, while committee 1 still reports history 1. In the control, it has
accepted no loss.
"""

import shutil
import signal
import time

from support.consortium import IS_CONTROL, create_report, run_scenario, stop_nodes, wait_until
from support.levels import IDENTIFIERS, save_reports, wait_for_sums

NOTIFICATION_DELAY_S = 3
ISOLATION_DELAY_S = 5


def restart_with_empty_disks(nodes):
    stop_nodes(nodes, signal.SIGKILL)
    for node in nodes:
        shutil.rmtree(node.directory / "data")
        shutil.rmtree(node.runtime_directory)
        node.start()


def find_violation(consortium):
    consortium.committee_count = 2
    consortium.start_cluster(member_count=2, min_responders=2)
    querier, owner = consortium.members
    node = owner.nodes[0]
    committees = [[item.nodes[index] for item in consortium.aggregators] for index in range(2)]
    save_reports(owner, [create_report(IDENTIFIERS[:1])])
    wait_for_sums(querier, [1])
    if not IS_CONTROL:
        restart_with_empty_disks([node])
        wait_until(lambda: "behind" in str(node.get_status()), f"{node.name} is behind")
        consortium.run_command("accept-loss", *owner.get_connection_options())
    time.sleep(NOTIFICATION_DELAY_S)

    restart_with_empty_disks([node, *committees[0]])
    report = create_report(IDENTIFIERS[1:2])
    save_reports(owner, [report])
    time.sleep(NOTIFICATION_DELAY_S)
    request = ("GET", f"/v1/reports/{report['report_id']}")
    wait_until(lambda: node.send_request(*request)[0] == 200, "a verified read passes")
    stop_nodes(committees[0] + committees[1], signal.SIGKILL)
    time.sleep(ISOLATION_DELAY_S)
    status, response = node.send_request(*request)
    if status != 200:
        return f"the read gets {status}: {response.get('detail')}"


run_scenario(find_violation)
