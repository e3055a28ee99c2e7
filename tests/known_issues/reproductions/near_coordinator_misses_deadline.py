"""A gateway prefers a near coordinator whose other links are too slow for the deadline.

Aggregator 0 has slow links to its peers, and member 5 to aggregators 1 and 2. In the control, only
aggregator 0 has slow links.
"""

import contextlib
import queue
import socket
import time
from collections import Counter

from support.consortium import IS_CONTROL, run_scenario, start_nodes
from support.levels import IDENTIFIERS, wait_for_verdict
from support.link_proxy import LinkProxy, list_tcp_ports, shut_down_socket, start_thread

ORDINARY_ROUND_TRIP_S = 0.02
PEER_ROUND_TRIPS_S = {("agg0", "agg1"): 0.3, ("agg0", "agg2"): 0.3}
MEMBER_ROUND_TRIPS_S = {} if IS_CONTROL else {("agg1", "bank5"): 0.17, ("agg2", "bank5"): 0.17}
# A baseline is the least round trip of the last 8 to 16 s.
BASELINE_DELAY_S = 18
SAMPLE_DURATION_S = 10
MIN_VERDICT_FRACTION = 0.99


class DelayProxy(LinkProxy):
    """Delays each direction of a connection by half of its entry in `round_trips_s`."""

    def __init__(self, aggregator_node):
        self.round_trips_s = {}
        super().__init__(aggregator_node)

    def forward_connection(self, connection):
        try:
            ports = (connection.getpeername()[1], self.port)
            upstream = socket.create_connection(("127.0.0.1", self.upstream_port))
        except OSError:
            shut_down_socket(connection)
            return
        start_thread(self.delay_stream, upstream, connection, ports)
        self.delay_stream(connection, upstream, ports)

    def delay_stream(self, source, destination, ports):
        chunks = queue.SimpleQueue()
        start_thread(send_chunks, chunks, destination)
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                chunks.put((time.monotonic() + self.round_trips_s.get(ports, 0) / 2, chunk))
        chunks.put(None)


def send_chunks(chunks, destination):
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for send_time, chunk in iter(chunks.get, None):
            time.sleep(max(0, send_time - time.monotonic()))
            destination.sendall(chunk)
    shut_down_socket(destination)


def count_outcomes(node):
    outcomes, deadline = Counter(), time.monotonic() + SAMPLE_DURATION_S
    while time.monotonic() < deadline:
        answer = node.send_query(IDENTIFIERS)
        outcomes["verdict" if "verdict" in answer else answer.get("cause")] += 1
        time.sleep(0.02)
    return outcomes


def find_violation(consortium):
    consortium.generate_cluster(min_responders=4)
    proxies = {item.name: DelayProxy(item.nodes[0]) for item in consortium.aggregators}
    start_nodes(consortium.list_nodes())
    querier = consortium.members[0]
    wait_for_verdict(querier, complete=True)
    consortium.wait_safe(consortium.members)
    round_trips_s = PEER_ROUND_TRIPS_S | MEMBER_ROUND_TRIPS_S
    for node in consortium.list_nodes():
        node_ports = list_tcp_ports(node.process)
        for name, proxy in proxies.items():
            pair = tuple(sorted([name, node.organization.name]))
            round_trip_s = round_trips_s.get(pair, ORDINARY_ROUND_TRIP_S)
            proxy.round_trips_s |= dict.fromkeys(node_ports, round_trip_s)
    time.sleep(BASELINE_DELAY_S)
    samples = [count_outcomes(querier.nodes[0]) for _ in range(2)]
    print(list(map(dict, samples)))
    outcomes = sum(samples, Counter())
    if outcomes["verdict"] < MIN_VERDICT_FRACTION * outcomes.total():
        return f"only {outcomes['verdict']} of {outcomes.total()} queries get a verdict"


run_scenario(find_violation)
