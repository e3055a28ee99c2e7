"""Runs the nodes of a `nilhaven cluster up` directory with any executable, and reads their data."""

import json
import os
import signal
import subprocess
import tomllib

import requests
from support.consortium import wait_until

MEMBER_COUNT = 6
PORT_COUNT = 64


def is_complete(answer):
    """Release 0.2.0 has no covers, and so no field `complete`."""
    return answer.get("complete", answer.get("responders") == MEMBER_COUNT)


class Node:
    def __init__(self, directory):
        self.directory, self.name = directory, directory.name
        settings = tomllib.loads((directory / "node.toml").read_text())
        self.role = "member" if "member" in settings else "aggregator"
        self.url = f"http://{settings['http']['listen']}"
        self.token = settings["http"]["api_token"]
        self.process = None

    def start(self, executable, environment):
        with open(self.directory / "node.log", "ab") as log:
            command = [executable, self.role, "--config", self.directory / "node.toml"]
            self.process = subprocess.Popen(command, stderr=log, env=os.environ | environment)

    def send_request(self, method, path, body=None, token=None):
        """Returns the first response whose status is not 503."""
        headers = {"Authorization": f"Bearer {token or self.token}"}

        def try_request():
            assert self.process.poll() is None, (self.directory / "node.log").read_text()
            with requests.Session() as session:
                session.trust_env = False
                try:
                    response = session.request(
                        method, self.url + path, json=body, headers=headers, timeout=60
                    )
                except requests.ConnectionError:
                    return None
            return response.status_code != 503 and [response]

        return wait_until(try_request, f"{method} {path} at {self.name}", interval_s=0.05)[0]

    def get_status(self):
        return self.send_request("GET", "/v1/status").json()

    def run_command(self, executable, *arguments, **environment):
        command = [executable, *arguments, "--url", self.url, "--token", self.token]
        subprocess.run(command, check=True, env=os.environ | environment)

    def query_until(self, query, condition):
        """Repeats `query`, and returns the text of the first answer that meets `condition`."""

        def try_query():
            response = self.send_request("POST", "/v1/verdicts", query)
            assert response.status_code == 200, response.text
            return condition(response.json()) and response.text

        return wait_until(try_query, f"an answer at {self.name}", interval_s=0.05)

    def get_complete_verdict(self, identifiers):
        """Returns the text of the first verdict that counts every member."""
        query = {"identifiers": identifiers}
        return self.query_until(query, is_complete)

    def get_sums(self, identifiers):
        return json.loads(self.get_complete_verdict(identifiers))["identifiers"]

    def export_reports(self):
        export, path = {"reports": [], "retracted_ids": []}, "/v1/reports"
        while path:
            page = self.send_request("GET", path).json()
            for key, values in export.items():
                values.extend(page.get(key, []))
            path = page.get("next_after") and f"/v1/reports?after={page['next_after']}"
        return export


class StoredCluster:
    def __init__(self, directory):
        self.directory = directory
        self.nodes = {path.name: Node(path) for path in sorted((directory / "nodes").iterdir())}

    def list_member_nodes(self, index):
        return [node for name, node in self.nodes.items() if name.startswith(f"m{index:02}")]

    def start_processes(self, executable, runtime_directory, **environment):
        for name, node in self.nodes.items():
            (runtime_directory / name).mkdir(mode=0o700, exist_ok=True)
            node.start(executable, environment | {"NILHAVEN_RUNTIME_DIR": runtime_directory / name})

    def start(self, executable, runtime_directory, **environment):
        """Returns once every node is ready."""
        self.start_processes(executable, runtime_directory, **environment)
        for node in self.nodes.values():
            assert node.send_request("GET", "/readyz").status_code == 200

    def stop(self):
        """Kills every second node, and lets the others shut down."""
        processes = [node.process for node in self.nodes.values() if node.process]
        for index, process in enumerate(processes):
            process.send_signal(signal.SIGKILL if index % 2 else signal.SIGTERM)
        for process in processes:
            process.wait()

    def close(self):
        for node in self.nodes.values():
            if node.process:
                node.process.kill()
                node.process.wait()
