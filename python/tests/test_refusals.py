"""A provisional refusal that is not retried, while another attempt is in flight."""

import asyncio
from contextlib import closing

import pytest
from simulation import SimulatedNode, create_client, create_virtual_loop

from nilhaven import Identifier, RetryPolicy

POLICY = RetryPolicy(timeout_s=1, attempt_timeout_s=1, hedge_delay_s=0.05)


@pytest.mark.parametrize(
    ("behavior", "expected_cause", "expected_latency_s"),
    [
        ({}, "too_few_responders", 0.125),
        ({"provisional_cause": "quorum_unreachable"}, "quorum_unreachable", 0.125),
        ({"query_s": 0.7}, "overloaded", 0.198),
        # The node stalls after 60 ms, and its next probe is due after 72 ms.
        ({"stall_s": 0.5}, "overloaded", 0.094),
    ],
)
def test_a_refused_hedge_waits_for_a_running_node_until_the_deadline(
    monkeypatch, behavior, expected_cause, expected_latency_s
):
    refusing = SimulatedNode(query_s=0.001, provisional_cause="overloaded")
    nodes = [SimulatedNode(query_s=0.001), SimulatedNode(**behavior), refusing]
    start_s = 0.44

    async def send_query():
        await asyncio.sleep(start_s)
        client, _ = create_client(monkeypatch, nodes, query_policy=POLICY)
        async with client:
            response = await client.query([Identifier("device", "d-17")])
            return response.cause, asyncio.get_running_loop().time() - start_s

    with closing(create_virtual_loop(monkeypatch)) as loop:
        cause, latency_s = loop.run_until_complete(send_query())
    assert cause == expected_cause
    assert latency_s == pytest.approx(expected_latency_s, abs=0.001)
