"""An old node that has learnt of a new history serves old reads again after a restart.

Its group of three is cut from committee 0. It restarts while committee 1 is down. In the control,
it does not restart.
"""

import signal
import time

from support.consortium import (
    IS_CONTROL,
    create_report,
    run_scenario,
    start_nodes,
    stop_nodes,
    wait_until,
)
from support.levels import IDENTIFIERS, save_reports, wait_for_sums
from support.link_proxy import LinkProxy, block_nodes

START_DELAY_S = 8


def find_violation(consortium):
    consortium.committee_count = 2
    consortium.generate_cluster(member_count=2, min_responders=2, nodes_per_member=3)
    proxies = [LinkProxy(aggregator.nodes[0]) for aggregator in consortium.aggregators]
    start_nodes(consortium.list_nodes())
    querier, owner = consortium.members
    old_nodes = owner.nodes
    save_reports(owner, [create_report(IDENTIFIERS[:1])])
    wait_for_sums(querier, [1])

    owner.name += "-new"
    owner.generate_nodes(1)
    owner.nodes[0].start()
    wait_until(lambda: "behind" in str(owner.nodes[0].get_status()), "the new node is behind")
    block_nodes(proxies, old_nodes)
    consortium.run_command("accept-loss", *owner.get_connection_options())
    report = create_report(IDENTIFIERS[1:2])
    save_reports(owner, [report])

    def list_statuses():
        path = f"/v1/reports/{report['report_id']}"
        return [node.send_request("GET", path)[0] for node in old_nodes]

    wait_until(lambda: list_statuses() == [503] * 3, "the old nodes refuse reads")
    stop_nodes([aggregator.nodes[1] for aggregator in consortium.aggregators], signal.SIGKILL)
    if not IS_CONTROL:
        stop_nodes(old_nodes[:1], signal.SIGKILL)
        old_nodes[0].start()
    time.sleep(START_DELAY_S)
    if 404 in (statuses := list_statuses()):
        return f"the old nodes give {statuses} for an acknowledged report"


run_scenario(find_violation)
