"""Reserves loopback ports under the same locks as testing/cluster/src/ports.rs."""

import contextlib
import os
import random
import socket

BLOCK_PORT_COUNT = 32
RESERVED_PORT_COUNT = 3 * BLOCK_PORT_COUNT
DEFAULT_PORTS = "16384-32767"


def list_base_ports():
    first_port, last_port = map(int, os.environ.get("KNOWN_ISSUES_PORTS", DEFAULT_PORTS).split("-"))
    candidates = range(first_port, last_port + 2 - RESERVED_PORT_COUNT)
    return [port for port in candidates if port % RESERVED_PORT_COUNT == 0]


def lock_ports(ports, locks):
    """Adds the lock of each block to the ExitStack `locks`. Raises OSError if a port is in use."""
    for port in ports[::BLOCK_PORT_COUNT]:
        lock = locks.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        lock.bind(f"\0nilhaven-port-block-{port // BLOCK_PORT_COUNT}")
    for port in ports:
        with socket.socket() as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            probe.bind(("127.0.0.1", port))


@contextlib.contextmanager
def reserve_ports():
    """Yields a range of free ports that no other test or `nilhaven cluster up` can choose."""
    base_ports = list_base_ports()
    random.shuffle(base_ports)
    for base_port in base_ports:
        ports = range(base_port, base_port + RESERVED_PORT_COUNT)
        with contextlib.ExitStack() as locks:
            try:
                lock_ports(ports, locks)
            except OSError:
                continue
            yield ports
            return
    raise OSError(f"no range of {RESERVED_PORT_COUNT} ports is free")
