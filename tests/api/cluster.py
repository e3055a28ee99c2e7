"""Access to the nodes that a cluster.json lists."""

import contextlib
import os
import signal
import time
from dataclasses import dataclass
from pathlib import Path

import requests


def wait_until(condition, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition stayed false for {timeout_s} s"
        time.sleep(0.1)


@dataclass
class Node:
    name: str
    url: str
    token: str
    pid: int
    config: Path
    command: list[str]

    def send_request(self, method, path, body=None):
        headers = {"Authorization": f"Bearer {self.token}"}
        return requests.request(method, self.url + path, json=body, headers=headers, timeout=30)

    def wait_for_health(self):
        """A fault from a busy disk in an earlier test lasts for 60 s after the last query."""
        wait_until(lambda: not self.send_request("GET", "/v1/status").json()["faults"], 180)

    def query_device(self, device):
        body = {"identifiers": [{"type": "device", "value": device}]}
        return self.send_request("POST", "/v1/verdicts", body).json()


class Cluster:
    def __init__(self, description):
        def create_node(entry, token):
            return Node(
                entry["name"],
                entry["url"],
                token,
                entry["pid"],
                Path(entry["config"]),
                entry["command"],
            )

        self.members = [
            [create_node(entry, member["api_token"]) for entry in member["nodes"]]
            for member in description["members"]
        ]
        self.aggregators = [
            create_node(entry, entry["api_token"]) for entry in description["aggregators"]
        ]

    def get_node(self, role):
        return {"member": self.members[0][0], "aggregator": self.aggregators[0]}[role]


@contextlib.contextmanager
def pause_nodes(nodes):
    try:
        for node in nodes:
            os.kill(node.pid, signal.SIGSTOP)
        yield
    finally:
        for node in nodes:
            os.kill(node.pid, signal.SIGCONT)
