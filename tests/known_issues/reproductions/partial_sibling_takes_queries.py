"""Two of a member's three nodes lose committee 1, and pass its queries to each other.

Q14 has them pass the queries to the third node, which reaches both committees.
The control blocks no link.
"""

import time

from support.consortium import IS_CONTROL, run_scenario, start_nodes, wait_until
from support.levels import IDENTIFIERS
from support.link_proxy import LinkProxy, block_nodes

CONNECTION_DELAY_S = 3
DETECTION_DELAY_S = 5
QUERY_COUNT = 100
MAX_REFUSAL_COUNT = 5


def count_refusals(node):
    return sum("verdict" not in node.send_query(IDENTIFIERS) for _ in range(QUERY_COUNT))


def find_violation(consortium):
    consortium.committee_count = 2
    consortium.generate_cluster(nodes_per_member=3, member_count=2, min_responders=2)
    proxies = [LinkProxy(aggregator.nodes[1]) for aggregator in consortium.aggregators]
    start_nodes(consortium.list_nodes())
    gateway, connected_sibling, blocked_sibling = consortium.members[0].nodes
    time.sleep(CONNECTION_DELAY_S)
    if not IS_CONTROL:
        block_nodes(proxies, [gateway, blocked_sibling])
    time.sleep(DETECTION_DELAY_S)
    wait_until(
        lambda: count_refusals(connected_sibling) <= MAX_REFUSAL_COUNT,
        f"{connected_sibling.name} gets verdicts from both committees",
    )
    refusal_count = min(count_refusals(gateway) for _ in range(2))
    if refusal_count > MAX_REFUSAL_COUNT:
        return f"{gateway.name} refuses {refusal_count} of {QUERY_COUNT} queries"


run_scenario(find_violation)
