"""The command line behind a proxy, with a payment ID, and with unusable output."""

import json
import os
import subprocess
from datetime import UTC, datetime

import pytest
from mock_nodes import MockGroup, Reply


@pytest.fixture
def run_command(executable, members, tmp_path):
    def run(*arguments, extra_urls=(), token=members[0]["api_token"], stdout=subprocess.PIPE):
        urls = [*extra_urls, members[0]["nodes"][0]["url"]]
        environment = os.environ | {"NILHAVEN_URL": ",".join(urls), "NILHAVEN_TOKEN": token}
        options = {"cwd": tmp_path, "env": environment, "stdout": stdout, "stderr": subprocess.PIPE}
        return subprocess.run([executable, *arguments], **options, text=True, check=False)

    return run


@pytest.mark.parametrize("status", [200, 403, 404, 502])
def test_commands_fail_over_from_a_proxy_page(run_command, tmp_path, status):
    # Each command starts at a random URL, so 7 of 8 start at a proxy.
    proxies = MockGroup([Reply(status, b"<html>no route</html>")], node_count=7, tls=None)
    (tmp_path / "cases.csv").write_text(f"report_id,email\nproxy-{status},proxy@example.org\n")
    try:
        for arguments in [
            ["query", "email:proxy@example.org"],
            ["import", "cases.csv", "--category=other", "--confirmed-at=2024-01-05"],
            ["report", "get", f"proxy-{status}"],
            ["backup", "reports.backup"],
        ]:
            result = run_command(*arguments, extra_urls=proxies.urls)
            assert result.returncode == 0, result.stderr
    finally:
        proxies.stop_nodes()


def test_a_query_is_explained_by_its_payment_id(run_command):
    payment = ["--payment-id=a/b é", f"--created-at={datetime.now(UTC).isoformat()}", "--json"]
    assert "no node of this member remembers" in run_command("explain", *payment).stderr
    answer = json.loads(run_command("query", "email:payee@example.org", *payment).stdout)
    explanation = json.loads(run_command("explain", *payment).stdout)
    assert explanation["query_id"] == answer["query_id"]
    assert explanation["attempts"]
    reader = json.loads(run_command("token", "create", "reader", "--scope=read", "--json").stdout)
    assert "forbidden" in run_command("explain", *payment, token=reader["token"]).stderr
    for arguments in [[], payment[:1], payment[1:], [answer["query_id"], *payment]]:
        assert run_command("explain", *arguments).returncode == 2


def test_a_closed_pipe_is_ignored_and_a_full_disk_is_an_error(run_command, cluster_directory):
    arguments = ["config", "check", "--config", next(cluster_directory.rglob("node.toml"))]
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "w") as closed_pipe, open("/dev/full", "w") as full_disk:
        result = run_command(*arguments, stdout=closed_pipe)
        assert result.returncode == 0, result.stderr
        result = run_command(*arguments, stdout=full_disk)
        assert result.returncode == 1 and "cannot write standard output" in result.stderr


def test_a_closed_pipe_ends_a_listing_but_fails_a_command_that_prints_a_secret(run_command):
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "w") as closed_pipe:
        result = run_command("token", "create", "unread", "--scope=read", stdout=closed_pipe)
        assert result.returncode == 1
        result = run_command("audit", "list", stdout=closed_pipe)
        assert (result.returncode, result.stderr) == (0, "")
