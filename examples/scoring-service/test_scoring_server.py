"""Tests of the example service, alone and behind a real cluster."""

import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from contextlib import ExitStack, contextmanager
from pathlib import Path

import grpc
import pytest
import scoring_server
from scoring_server import Scorer, messages, read_cases, services, start_server

TIMEOUT_S = 60
FIXTURE = Path(__file__).parents[2] / "crates/scoring/tests/fixtures/request-v1-identifiers.bin"


@pytest.mark.parametrize(
    ("cases", "expected"),
    [("", [1, 3, 1]), ("case-20,1\ncase-21,2\ncase-30,4\n", [1, 2, 4])],
)
def test_scores_the_request_that_a_node_sends(cases, expected, tmp_path):
    cases_path = tmp_path / "cases.csv"
    cases_path.write_text(f"report_id,level\n{cases}")
    request = messages.ScoreBatchRequest.FromString(FIXTURE.read_bytes())
    server, port = start_server(Scorer(cases_path), 0)
    try:
        with grpc.insecure_channel(f"127.0.0.1:{port}") as channel:
            response = services.ScorerStub(channel).ScoreBatch(request, timeout=TIMEOUT_S)
    finally:
        server.stop(grace=None).wait()
    assert list(response.levels) == expected


def test_invalid_case_names_its_line(tmp_path):
    path = tmp_path / "cases.csv"
    path.write_text("report_id,level\na,4\nb,9\n")
    with pytest.raises(ValueError, match=r"cases\.csv:3: expected"):
        read_cases(path)


@contextmanager
def run_process(command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_until(is_satisfied):
    deadline = time.monotonic() + TIMEOUT_S
    while not is_satisfied():
        assert time.monotonic() < deadline, f"timeout in {is_satisfied.__name__}"
        time.sleep(0.05)


def send_request(member, path, body):
    """Returns the response's JSON, or an empty object while the node is unavailable."""
    request = urllib.request.Request(
        member["nodes"][0]["url"] + path,
        data=json.dumps(body).encode(),
        headers={
            "Authorization": f"Bearer {member['api_token']}",
            "Content-Type": "application/json",
        },
    )
    try:
        with urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        assert error.code == 503, error.read()
        return {}
    except OSError:
        return {}


@pytest.mark.skipif("NILHAVEN_BINARY" not in os.environ, reason="NILHAVEN_BINARY is not set")
def test_case_level_reaches_a_peer_verdict(tmp_path):
    cluster_path = tmp_path / "cluster/cluster.json"
    shape = ["--members=4", "--nodes-per-member=3", "--aggregators=3"]
    command = [
        os.environ["NILHAVEN_BINARY"],
        "cluster",
        "up",
        f"--dir={cluster_path.parent}",
    ]
    with ExitStack() as processes:
        processes.enter_context(run_process([*command, *shape]))
        wait_until(cluster_path.exists)
        querier, _, reporter, _ = json.loads(cluster_path.read_text())["members"]

        server_command = [
            sys.executable,
            scoring_server.__file__,
            "--port=0",
            f"--cases={Path(__file__).with_name('cases.csv')}",
        ]
        server = processes.enter_context(
            run_process(server_command, stdout=subprocess.PIPE, text=True)
        )
        address = server.stdout.readline().removeprefix("listening on ").strip()
        scorer_table = f'[scorer]\nkind = "grpc"\nurl = "http://{address}"\n\n'
        for node in reporter["nodes"]:
            config_path = Path(node["command"][-1])
            config = re.sub(r"(?ms)^\[scorer[].].*?(?=^\[|\Z)", "", config_path.read_text())
            config_path.write_text(f"{config}\n{scorer_table}")
            os.kill(node["pid"], signal.SIGKILL)
            wait_until(lambda node=node: not Path(f"/proc/{node['pid']}").exists())
            processes.enter_context(run_process(node["command"]))

        identifiers = [{"type": "device", "value": "d-17"}]
        # From its features alone, this report would get level 1.
        report = {
            "report_id": "case-2291",
            "identifiers": identifiers,
            "category": "other",
            "confirmed_at": "2020-01-05T09:30:00Z",
        }
        wait_until(lambda: send_request(reporter, "/v1/reports", report))

        def is_case_level_counted():
            answer = send_request(querier, "/v1/verdicts", {"identifiers": identifiers})
            return answer.get("responders") == 4 and answer["identifiers"][0]["score_sum"] == 4

        wait_until(is_case_level_counted)
