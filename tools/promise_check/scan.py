"""Searches nodes' files for other organizations' plaintext identifiers (P3) and erased ones."""

import hashlib
from pathlib import Path

from .cluster import Cluster, Node

MAX_MEMBER_COUNT = 18
# Part of every identifier whose only report is retracted.
ERASED_MARKER = "QZJXWKVYHGNM"


def compute_marker(member: int) -> str:
    """Returns the text that every subject identifier of `member` contains.

    The store compresses its files with LZ4, which replaces repeated text but keeps its first
    occurrence. Markers are therefore random letters, which no other text repeats.
    """
    digest = hashlib.sha256(str(member).encode()).digest()
    return "".join(chr(ord("G") + byte % 20) for byte in digest[:12])


def read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except FileNotFoundError:  # A running node deletes files when it compacts them.
        return b""


def find_owners(path: Path) -> set[int]:
    data = read_file(path)
    return {member for member in range(MAX_MEMBER_COUNT) if compute_marker(member).encode() in data}


def scan_node(cluster: Cluster, node: Node) -> list[str]:
    """Returns a message for each leak. Logs may hold no identifier, not even the node's own."""
    messages = []
    if not cluster.get_log_path(node).exists():
        messages.append(f"the scan is inconclusive: {cluster.get_log_path(node)} is missing")
    if owners := find_owners(cluster.get_log_path(node)):
        messages.append(f"the log of {node.name} holds identifiers of members {owners}")
    paths = [path for path in node.data_directory.rglob("*") if path.is_file()]
    owners = set().union(*map(find_owners, paths))
    if others := owners - {node.member}:
        messages.append(f"{node.data_directory} holds identifiers of members {others}")
    if node.member is not None and node.member not in owners:
        messages.append(f"the scan is inconclusive: {node.name} lacks its own identifiers")
    messages += [
        f"{path} holds a retracted identifier after the compaction"
        for path in paths
        if ERASED_MARKER.encode() in read_file(path)
    ]
    return messages
