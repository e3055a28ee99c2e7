"""TCP proxies that delay the link between two nodes of a member, which injection cannot do."""

import contextlib
import queue
import re
import socket
import threading
import time

from .consortium import wait_until

# This delay exceeds the duration of any script.
PARTITION_DELAY_S = 3600


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def shut_down_socket(connection):
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


class SiblingLinks:
    """Proxies between the nodes of `member`, which must not have started yet."""

    def __init__(self, member):
        self.delays_s = {}
        for node in member.nodes:
            path = node.directory / "node.toml"
            settings = path.read_text()
            ports = re.findall(r'(?m)^address = "127.0.0.1:(\d+)"', settings)
            for peer, port in zip(member.nodes, ports, strict=True):
                if peer is not node:
                    proxy_port = member.consortium.allocate_port()
                    settings = settings.replace(f':{port}"', f':{proxy_port}"')
                    listener = socket.create_server(("127.0.0.1", proxy_port))
                    pair = frozenset((node, peer))
                    start_thread(self.accept_connections, listener, int(port), pair)
            path.write_text(settings)

    def set_delay(self, first_node, second_node, delay_s):
        self.delays_s[frozenset((first_node, second_node))] = delay_s

    def accept_connections(self, listener, port, pair):
        while True:
            connection = listener.accept()[0]
            try:
                upstream = socket.create_connection(("127.0.0.1", port))
            except OSError:
                connection.close()
                continue
            for source, destination in ((connection, upstream), (upstream, connection)):
                chunks = queue.SimpleQueue()
                start_thread(self.read_chunks, source, chunks, pair)
                start_thread(self.write_chunks, destination, chunks)

    def read_chunks(self, source, chunks, pair):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                chunks.put((time.monotonic() + self.delays_s.get(pair, 0), chunk))
        chunks.put(None)

    def write_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for due_time, chunk in iter(chunks.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                destination.sendall(chunk)
        shut_down_socket(destination)


def is_leader(node):
    return node.get_status().get("store", {}).get("role") == "leader"


def sort_by_role(member):
    """Returns the nodes of `member`, with the store's leader first."""
    leader = wait_until(lambda: next(filter(is_leader, member.nodes), None), "a node leads")
    return sorted(member.nodes, key=lambda node: node is not leader)
