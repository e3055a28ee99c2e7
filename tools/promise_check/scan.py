"""Searches nodes' files for plaintext identifiers (P3). Stores encrypt even their own."""

import hashlib
from pathlib import Path

from .cluster import Cluster, Node

MAX_MEMBER_COUNT = 18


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
    """Returns a message for each leak. No file may hold an identifier, not even the node's own."""
    messages = []
    if not cluster.get_log_path(node).exists():
        messages.append(f"the scan is inconclusive: {cluster.get_log_path(node)} is missing")
    if owners := find_owners(cluster.get_log_path(node)):
        messages.append(f"the log of {node.name} holds identifiers of members {owners}")
    paths = [path for path in node.data_directory.rglob("*") if path.is_file()]
    if not paths:
        messages.append(f"the scan is inconclusive: {node.data_directory} has no file")
    if owners := set().union(*map(find_owners, paths)):
        messages.append(f"{node.data_directory} holds identifiers of members {owners}")
    return messages
