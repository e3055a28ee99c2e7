"""An old node of release 0.4.0 keeps answering committee 1 after a new history has started.

It reaches no node of committee 0. In the control, it runs the current release like all others.
"""

import time

from support.consortium import (
    IS_CONTROL,
    build_release,
    run_scenario,
    start_nodes,
    wait_until,
)
from support.levels import IDENTIFIERS, get_sums, save_levels, wait_for_sums
from support.link_proxy import LinkProxy, list_tcp_ports, shut_down_socket

NOTIFICATION_DELAY_S = 10
QUERY_COUNT = 80


class FilterProxy(LinkProxy):
    """Closes the connections of `blocked_node`. Other nodes can still open new ones."""

    blocked_node = None

    def block_node(self, node):
        self.blocked_node = node
        for ports in list_tcp_ports(node.process) & self.connections.keys():
            shut_down_socket(self.connections[ports])

    def forward_connection(self, connection):
        ports = (connection.getpeername()[1], self.port)
        if self.blocked_node and ports in list_tcp_ports(self.blocked_node.process):
            shut_down_socket(connection)
        else:
            super().forward_connection(connection)


def start_new_history(member):
    """Replaces `member.nodes` by one node with an empty disk."""
    member.name += "-new"
    member.generate_nodes(1)
    node = member.nodes[0]
    node.start()
    wait_until(lambda: "behind" in str(node.get_status()), f"{node.name} is behind")
    member.consortium.run_command("accept-loss", *member.get_connection_options())
    wait_until(node.is_ready, f"{node.name} is ready")


def find_violation(consortium):
    current_executable, consortium.executable = consortium.executable, build_release("0.4.0")
    consortium.committee_count = 2
    consortium.generate_cluster(member_count=3, min_responders=2)
    querier, _, owner = consortium.members
    old_node = owner.nodes[0]
    consortium.executable = current_executable
    for node in consortium.list_nodes():
        if IS_CONTROL or node is not old_node:
            node.executable = current_executable
    proxies = [FilterProxy(aggregator.nodes[0]) for aggregator in consortium.aggregators]
    start_nodes(consortium.list_nodes())
    save_levels(owner, [1])
    wait_for_sums(querier, [1])
    for proxy in proxies:
        proxy.block_node(old_node)

    start_new_history(owner)
    save_levels(owner, [0, 2])
    time.sleep(NOTIFICATION_DELAY_S)
    answers = [querier.nodes[0].send_query(IDENTIFIERS[:2]) for _ in range(QUERY_COUNT)]
    all_sums = [get_sums(answer) for answer in answers if answer.get("complete")]
    wrong_count = len(all_sums) - all_sums.count([0, 2])
    description = f"{wrong_count} of {len(all_sums)} complete verdicts lack acknowledged reports"
    print(description)
    return description if wrong_count else None


run_scenario(find_violation)
