"""Searches nodes' files and decrypted stores for leaked identifiers (P3) and erased ones."""

import hashlib
import subprocess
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


def find_owners(data: bytes) -> set[int]:
    return {member for member in range(MAX_MEMBER_COUNT) if compute_marker(member).encode() in data}


def scan_files(cluster: Cluster, node: Node) -> list[str]:
    """No file may hold an identifier in plaintext, not even one of the node's own member."""
    messages = []
    if not cluster.get_log_path(node).exists():
        messages.append(f"the scan is inconclusive: {cluster.get_log_path(node)} is missing")
    if owners := find_owners(read_file(cluster.get_log_path(node))):
        messages.append(f"the log of {node.name} holds identifiers of members {owners}")
    paths = [path for path in node.data_directory.rglob("*") if path.is_file()]
    if not paths:
        messages.append(f"the scan is inconclusive: {node.data_directory} has no file")
    if owners := set().union(*(find_owners(read_file(path)) for path in paths)):
        messages.append(f"{node.data_directory} holds identifiers of members {owners}")
    return messages


def scan_store(cluster: Cluster, node: Node, decryptor: Path) -> list[str]:
    """The decrypted rows must hold identifiers of the node's member, and no other or erased one."""
    messages, contents = [], []
    for database in sorted(path.parent for path in node.data_directory.rglob("KEY-ID")):
        command = [decryptor, cluster.get_keys_directory(node), database]
        result = subprocess.run(command, capture_output=True, check=False)
        if result.returncode:
            cause = result.stderr.decode(errors="replace").strip()
            return [f"the scan is inconclusive: cannot read {database}; stop its node: {cause}"]
        contents.append(result.stdout)
    owners = set().union(*map(find_owners, contents))
    if any(ERASED_MARKER.encode() in content for content in contents):
        messages.append(f"the store of {node.name} holds a retracted identifier after a compaction")
    if others := owners - {node.member}:
        messages.append(f"the store of {node.name} holds identifiers of members {others}")
    if node.member not in owners:
        messages.append(f"the scan is inconclusive: {node.name} lacks its own identifiers")
    return messages


def scan_node(cluster: Cluster, node: Node, decryptor: Path) -> list[str]:
    """Returns a message for each leak. `decryptor` is the example program `decrypt_store`."""
    messages = scan_files(cluster, node)
    return messages if node.member is None else messages + scan_store(cluster, node, decryptor)
