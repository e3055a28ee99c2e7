"""Runs the manual's procedures in a seeded order under traffic, and checks the recorded history.

PROCEDURE_SEEDS, such as 10-19, selects other seeds.
"""

import argparse
import asyncio
import contextlib
import os
import random
import tempfile
import time
from dataclasses import replace

import pytest
from port_ranges import reserve_ports
from procedures import PROCEDURE_NAMES, Procedures, configure_scorer
from promise_check import cluster
from promise_check.audit import wait_until_covered
from promise_check.checker import check_history, print_findings
from promise_check.recorder import create_recorder
from promise_check.runs import record_run
from promise_check.workload import Workload
from support.consortium import Consortium, create_identifier, create_report, start_nodes, wait_until

FIRST_SEED, LAST_SEED = map(int, os.environ.get("PROCEDURE_SEEDS", "1-1").split("-"))
OUTAGE_PROBABILITY = 0.3
TRAFFIC_OPTIONS = argparse.Namespace(query_rate=10, report_rate=3, audit_concurrency=4)
# A busy machine breaks these rules. The promise check and the benchmarks judge them on an idle one.
LATENCY_RULES = {"late", "late_during_client_stall", "connection_failed"}


@pytest.fixture
def consortium(tmp_path):
    with (
        reserve_ports() as ports,
        tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory,
        contextlib.closing(Consortium(tmp_path, runtime_directory, ports)) as consortium,
    ):
        consortium.generate_cluster(nodes_per_member=3, member_options=["--share-details=true"])
        for member in consortium.members:
            for node in member.nodes:
                configure_scorer(node)
        start_nodes(consortium.list_nodes())
        yield consortium


def describe_nodes(organization, member_index=None):
    def describe_node(node):
        url, data_directory = f"http://127.0.0.1:{node.http_port}", node.directory / "data"
        token = organization.token
        return cluster.Node(node.name, member_index, "127.0.0.1", url, token, data_directory, ())

    return [describe_node(node) for node in organization.nodes]


def describe_aggregators(consortium):
    return [node for aggregator in consortium.aggregators for node in describe_nodes(aggregator)]


async def record_history(consortium, seed):
    members = [describe_nodes(member, index) for index, member in enumerate(consortium.members)]
    aggregators = describe_aggregators(consortium)
    recorder = await create_recorder(
        cluster.Cluster(consortium.directory, members, aggregators, None)
    )
    generator = random.Random(seed)
    procedures = Procedures(consortium, generator)

    async def run_procedures():
        for name in generator.sample(PROCEDURE_NAMES, len(PROCEDURE_NAMES)):
            procedure = getattr(procedures, name)
            if generator.random() < OUTAGE_PROBABILITY:
                recorder.record_phase(f"{name} during an outage")
                await asyncio.to_thread(procedures.run_during_outage, procedure)
            else:
                recorder.record_phase(name)
                await asyncio.to_thread(procedure)
        recorder.cluster.aggregators = describe_aggregators(consortium)
        # The added committee must get queries too.
        await asyncio.sleep(max(0, procedures.committee_start_s + 3 - time.time()))
        await wait_until_covered(recorder)

    await record_run(recorder, Workload(recorder, seed), TRAFFIC_OPTIONS, run_procedures)
    return replace(recorder.history, downtimes=procedures.downtimes)


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_procedures_keep_the_promises_and_leave_no_outage(consortium, seed):
    history = asyncio.run(record_history(consortium, seed))
    findings = check_history(history)
    findings.violations = [item for item in findings.violations if item.rule not in LATENCY_RULES]
    print_findings(history, findings)
    assert not findings.violations
    assert findings.counts["decisions_compared"] > 0

    for node in consortium.list_nodes():
        wait_until(node.is_ready, f"{node.name} is ready")
    for member in consortium.members:
        request = ("POST", "/v1/reports", create_report([create_identifier()]))
        wait_until(
            lambda member=member, request=request: (
                member.nodes[0].send_request(*request)[0] in (200, 201)
            ),
            f"{member.name} saves a report",
        )
