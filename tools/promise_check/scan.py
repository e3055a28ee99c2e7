"""Searches nodes' files for other organizations' plaintext identifiers (P3)."""

import re
from pathlib import Path

from .cluster import Cluster, Node

SUBJECT_PATTERN = re.compile(rb"pc[0-9a-f]{6}-m(\d\d)-\d")


def find_owners(path: Path) -> set[int]:
    try:
        return {int(owner) for owner in SUBJECT_PATTERN.findall(path.read_bytes())}
    except FileNotFoundError:  # A running node deletes files when it compacts them.
        return set()


def scan_node(cluster: Cluster, node: Node) -> list[str]:
    """Returns a message for each leak. Logs may hold no identifier, not even the node's own."""
    messages = []
    if owners := find_owners(cluster.get_log_path(node)):
        messages.append(f"the log of {node.name} holds identifiers of members {owners}")
    paths = [path for path in node.data_directory.rglob("*") if path.is_file()]
    owners = set().union(*map(find_owners, paths))
    if others := owners - {node.member}:
        messages.append(f"{node.data_directory} holds identifiers of members {others}")
    if node.member is not None and node.member not in owners:
        messages.append(f"the scan is inconclusive: {node.name} lacks its own identifiers")
    return messages
