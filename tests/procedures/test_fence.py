"""Stale member nodes: those of a member that was restored elsewhere, and those on old disks."""

import contextlib
import shutil
import signal
import tempfile

import pytest
from port_ranges import reserve_ports
from support.consortium import Consortium, create_report, start_nodes, stop_nodes, wait_until
from support.levels import IDENTIFIERS, save_reports, wait_for_sums


@pytest.fixture
def consortium(tmp_path):
    with (
        reserve_ports() as ports,
        tempfile.TemporaryDirectory(prefix="nilhaven-", dir="/dev/shm") as runtime_directory,
        contextlib.closing(Consortium(tmp_path, runtime_directory, ports)) as consortium,
    ):
        yield consortium


def list_committee(consortium, number):
    return [aggregator.nodes[number] for aggregator in consortium.aggregators]


def wait_for_status(node, expected_statuses, *request, **options):
    wait_until(
        lambda: node.send_request(*request, **options)[0] in expected_statuses,
        f"{node.name} gives one of {expected_statuses} for {request[:2]}",
    )


def test_old_node_that_reaches_only_another_committee_stops_answering(consortium):
    consortium.committee_count = 2
    consortium.start_cluster(member_count=2, min_responders=2)
    querier, owner = consortium.members
    [old_node] = owner.nodes
    save_reports(owner, [create_report(IDENTIFIERS[:1])])
    wait_for_sums(querier, [1])

    old_node.pause()
    owner.name += "-new"
    owner.generate_nodes(1)
    [new_node] = owner.nodes
    new_node.start()
    wait_until(lambda: "behind" in str(new_node.get_status()), "the new node is behind")
    consortium.run_command("accept-loss", *owner.get_connection_options())
    report = create_report(IDENTIFIERS[1:2])
    save_reports(owner, [report])
    wait_for_sums(querier, [0, 1])

    # Committee 1 keeps only what it has on its disks.
    stop_nodes([new_node, *list_committee(consortium, 0)], signal.SIGKILL)
    stop_nodes(list_committee(consortium, 1), signal.SIGKILL)
    for node in list_committee(consortium, 1):
        node.start()
    old_node.process.send_signal(signal.SIGCONT)
    wait_until(lambda: "has accepted a loss" in str(old_node.get_status()), "the node is fenced")
    assert old_node.send_request("GET", f"/v1/reports/{report['report_id']}")[0] == 503
    for _ in range(10):
        assert "identifiers" not in querier.nodes[0].send_query(IDENTIFIERS)


def test_revocation_without_a_witness_outlives_a_start_from_older_disks(consortium):
    consortium.start_cluster(member_count=4, min_responders=2, nodes_per_member=3)
    nodes, token = consortium.members[0].nodes, "nh_" + "5" * 48
    creation = {"name": "leaked", "scopes": ["read"], "token": token}
    wait_for_status(nodes[0], (200, 201), "POST", "/v1/tokens", creation)
    aggregators = list_committee(consortium, 0)
    stop_nodes(aggregators, signal.SIGKILL)
    for node in nodes:
        node.pause()
        shutil.copytree(node.directory, f"{node.directory}-old")
        node.process.send_signal(signal.SIGCONT)
    # Without the fence the revocation takes effect, but is not acknowledged.
    assert nodes[0].send_request("DELETE", "/v1/tokens/leaked")[0] == 503
    for node in nodes:
        wait_for_status(node, (401,), "GET", "/v1/status", token=token)

    # Only a follower stays up, so that no node publishes a witness.
    nodes = sorted(nodes, key=lambda node: node.get_status()["store"]["role"] == "leader")
    stop_nodes(nodes[1:], signal.SIGKILL)
    wait_for_status(nodes[0], (503,), "GET", "/v1/tokens")
    start_nodes(aggregators)
    wait_for_status(nodes[0], (200,), "GET", "/readyz/queries")
    wait_until(lambda: nodes[0].send_query(IDENTIFIERS).get("final"), "a query is decided")
    stop_nodes(nodes[:1], signal.SIGKILL)
    for node in nodes:
        shutil.rmtree(node.directory)
        shutil.rmtree(node.runtime_directory)
        shutil.move(f"{node.directory}-old", node.directory)
    start_nodes(nodes)
    for node in nodes:
        wait_for_status(node, (200,), "GET", "/v1/reports")
        assert node.send_request("GET", "/v1/reports", token=token)[0] == 401
