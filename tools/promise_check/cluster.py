"""Reads a test cluster's cluster.json, and gives its members an auditable scorer."""

import json
import re
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MAX_LEVEL = 4
# A member's level is its number of live reports, up to MAX_LEVEL.
SCORER_TABLE = '[scorer]\nkind = "report_count"\nthresholds = [2.0, 3.0, 4.0]\n\n'
SCORER_PATTERN = re.compile(r"^\[scorer\]\n.*?(?=^\[(?!scorer)|\Z)", re.MULTILINE | re.DOTALL)


@dataclass(frozen=True)
class Node:
    name: str
    member: int | None  # None for an aggregator
    host: str
    url: str
    api_token: str
    data_directory: Path
    command: tuple[str, ...]


@dataclass
class Cluster:
    directory: Path
    members: list[list[Node]]
    aggregators: list[Node]
    ca_file: Path | None

    def list_nodes(self) -> list[Node]:
        return [node for nodes in self.members for node in nodes] + self.aggregators

    def get_log_path(self, node: Node) -> Path:
        return self.directory / "logs" / f"{node.name}.log"

    def get_keys_directory(self, node: Node) -> Path:
        return self.directory / "nodes" / node.name / "keys"


def load_cluster(directory: Path) -> Cluster:
    """Reads the cluster in `directory`, which may be a copy at another path."""

    def parse_node(entry: dict[str, Any], member: int | None, api_token: str) -> Node:
        data_directory, original_directory = Path(entry["data_dir"]), Path(entry["config"]).parent
        # Only a data directory inside the node's directory moves with a copy.
        if data_directory.parent == original_directory:
            data_directory = directory / "nodes" / entry["name"] / data_directory.name
        return Node(
            name=entry["name"],
            member=member,
            host=entry["host"],
            url=entry["url"],
            api_token=api_token,
            data_directory=data_directory,
            command=tuple(entry["command"]),
        )

    document = json.loads((directory / "cluster.json").read_text())
    members = [
        [parse_node(entry, index, member["api_token"]) for entry in member["nodes"]]
        for index, member in enumerate(document["members"])
    ]
    aggregators = [parse_node(entry, None, entry["api_token"]) for entry in document["aggregators"]]
    ca_file = directory / Path(document["ca_file"]).name if document.get("ca_file") else None
    return Cluster(directory, members, aggregators, ca_file)


def configure_scorers(directory: Path) -> None:
    """Replaces the scorer of every member node in `directory`. Nodes read it when they start."""
    paths = list(directory.glob("nodes/m*/node.toml"))
    if not paths:
        raise FileNotFoundError(f"{directory} contains no nodes/m*/node.toml")
    for path in paths:
        path.write_text(SCORER_PATTERN.sub("", path.read_text()) + "\n" + SCORER_TABLE)
