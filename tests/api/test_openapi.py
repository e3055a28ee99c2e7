"""Runs schemathesis against the OpenAPI document of each node type."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

CONFIG_FILE = Path(__file__).with_name("schemathesis.toml")


@pytest.mark.parametrize("role", ["aggregator", "member"])
def test_node_conforms_to_its_document(cluster, role, tmp_path):
    node = cluster.get_node(role)
    command = [
        *(
            sys.executable,
            "-m",
            "schemathesis.cli",
            f"--config-file={CONFIG_FILE}",
            "run",
        ),
        f"{node.url}/openapi.json",
        f"--header=Authorization: Bearer {node.token}",
        "--checks=all",
        "--max-examples=25",
        "--seed=1",
        # Generated faults would cut the node off, and leave the other routes only 503 to return.
        "--exclude-operation-id=setInjection",
        # It could revoke the token of this run.
        "--exclude-operation-id=revokeToken",
    ]
    environment = {**os.environ, "PYTHONPATH": str(CONFIG_FILE.parent)}
    result = subprocess.run(
        command,
        cwd=tmp_path,
        env=environment,
        capture_output=True,
        text=True,
        check=False,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert node.send_request("GET", "/healthz").status_code == 200
