"""One slow member makes gateways leave two working coordinators for one that is too far to answer.

Aggregator 2 has slow links to all members, and member 5 to all aggregators. In the control, only
aggregator 2 has slow links.
"""

import contextlib
import queue
import socket
import time
from collections import Counter

from support.consortium import IS_CONTROL, run_scenario, start_nodes
from support.levels import IDENTIFIERS, wait_for_verdict
from support.link_proxy import (
    LinkProxy,
    copy_stream,
    list_tcp_ports,
    shut_down_socket,
    start_thread,
)

DELAY_S = 0.15
# By aggregator, then by member.
LINK_DELAYS_S = [[0] * 5 + [0 if IS_CONTROL else DELAY_S]] * 2 + [[DELAY_S] * 6]
INTERVAL_S = 4
INTERVAL_COUNT = 8
MAX_REFUSAL_COUNT = 8


class DelayProxy(LinkProxy):
    """Delays the bytes that arrive on a connection by its entry in `delays_s`."""

    def __init__(self, aggregator_node):
        self.delays_s = {}
        super().__init__(aggregator_node)

    def forward_connection(self, connection):
        try:
            ports = (connection.getpeername()[1], self.port)
            upstream = socket.create_connection(("127.0.0.1", self.upstream_port))
        except OSError:
            shut_down_socket(connection)
            return
        chunks = queue.SimpleQueue()
        start_thread(copy_stream, upstream, connection)
        start_thread(send_chunks, chunks, upstream)
        with contextlib.suppress(OSError):
            while chunk := connection.recv(1 << 16):
                chunks.put((time.monotonic() + self.delays_s.get(ports, 0), chunk))
        chunks.put(None)


def send_chunks(chunks, destination):
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for send_time, chunk in iter(chunks.get, None):
            time.sleep(max(0, send_time - time.monotonic()))
            destination.sendall(chunk)
    shut_down_socket(destination)


def count_outcomes(node):
    outcomes, deadline = Counter(), time.monotonic() + INTERVAL_S
    while time.monotonic() < deadline:
        outcomes["verdict" if "verdict" in node.send_query(IDENTIFIERS) else "refusal"] += 1
        time.sleep(0.02)
    return outcomes


def find_violation(consortium):
    consortium.generate_cluster(min_responders=4)
    proxies = [DelayProxy(aggregator.nodes[0]) for aggregator in consortium.aggregators]
    start_nodes(consortium.list_nodes())
    querier = consortium.members[0]
    wait_for_verdict(querier, complete=True)
    consortium.wait_safe(consortium.members)
    for proxy, delays_s in zip(proxies, LINK_DELAYS_S, strict=True):
        proxy.delays_s = {
            ports: delay_s
            for member, delay_s in zip(consortium.members, delays_s, strict=True)
            for ports in list_tcp_ports(member.nodes[0].process)
        }
    intervals = [count_outcomes(querier.nodes[0]) for _ in range(INTERVAL_COUNT)]
    print([dict(outcomes) for outcomes in intervals])
    # The first interval allows for the detection of the delays.
    outcomes = sum(intervals[1:], Counter())
    if outcomes["refusal"] > MAX_REFUSAL_COUNT:
        return f"{outcomes['refusal']} of {outcomes.total()} queries are refused"


run_scenario(find_violation)
