"""A TCP proxy that partitions aggregator nodes from single nodes, which injection cannot do."""

import contextlib
import os
import re
import socket
import threading
from pathlib import Path


def list_open_files(process):
    """Returns the targets of the file descriptors of `process`, such as `socket:[INODE]`."""
    targets = set()
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(os.readlink(path))
    return targets


def list_tcp_ports(process):
    """Returns the local and the remote port of each IPv4 TCP socket of `process`."""
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    open_files = list_open_files(process)
    return {
        (int(row[1][-4:], 16), int(row[2][-4:], 16))
        for row in rows
        if f"socket:[{row[9]}]" in open_files
    }


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def shut_down_socket(connection):
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


def copy_stream(source, destination):
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while chunk := source.recv(1 << 16):
            destination.sendall(chunk)
    shut_down_socket(destination)


class LinkProxy:
    """Listens on the published address of `aggregator_node`, which must not have started yet."""

    def __init__(self, aggregator_node):
        path = aggregator_node.directory / "node.toml"
        settings = path.read_text()
        listen_setting = re.search(r'^listen = "[^"]*:(\d+)"', settings, re.MULTILINE)
        self.port = int(listen_setting[1])
        self.upstream_port = aggregator_node.organization.consortium.allocate_port()
        path.write_text(
            settings.replace(listen_setting[0], f'listen = "127.0.0.1:{self.upstream_port}"')
        )
        self.connections = {}
        self.listener = socket.create_server(("127.0.0.1", self.port))
        start_thread(self.accept_connections)

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                connection, (_, source_port) = self.listener.accept()
                self.connections[source_port, self.port] = connection
                start_thread(self.forward_connection, connection)

    def forward_connection(self, connection):
        try:
            upstream = socket.create_connection(("127.0.0.1", self.upstream_port))
        except OSError:
            shut_down_socket(connection)
            return
        start_thread(copy_stream, upstream, connection)
        copy_stream(connection, upstream)


def block_nodes(proxies, nodes):
    """Closes the connections of `nodes`. Other nodes keep theirs, but no node can open another."""
    for proxy in proxies:
        shut_down_socket(proxy.listener)
    blocked_ports = {ports for node in nodes for ports in list_tcp_ports(node.process)}
    for proxy in proxies:
        for ports in blocked_ports & proxy.connections.keys():
            shut_down_socket(proxy.connections[ports])
