"""Outlier avoidance, on simulated nodes in virtual time."""

import asyncio
from collections import Counter

import pytest
from simulation import SimulatedNode, create_client, create_virtual_loop

from nilhaven import Identifier, Refusal
from nilhaven._outliers import DecayingCount, find_outliers

DEVICE = [Identifier("device", "d-17")]
DEADLINE_S = 0.2


@pytest.fixture
def run_queries(monkeypatch):
    """Returns the lost fraction, and how many queries tried each node first after 2 s."""
    loop = create_virtual_loop(monkeypatch)

    async def is_query_lost(client, start):
        await asyncio.sleep(start)
        response = await client.query(DEVICE)
        assert isinstance(response, Refusal)
        return not response.final or loop.time() - start > DEADLINE_S

    async def run(nodes, interval_s, query_count, **options):
        client, transport = create_client(monkeypatch, nodes, **options)
        async with client:
            queries = [is_query_lost(client, index * interval_s) for index in range(query_count)]
            lost_count = sum(await asyncio.gather(*queries))
        counts = Counter(url for url, time in transport.first_attempts.values() if time >= 2)
        return lost_count / query_count, [counts[url] for url in transport.nodes]

    yield lambda *arguments, **options: loop.run_until_complete(run(*arguments, **options))
    loop.close()


def test_a_node_that_stalls_every_second_loses_few_queries(run_queries):
    nodes = [SimulatedNode(query_s=0.15, stall_s=0.08), SimulatedNode(), SimulatedNode()]
    lost_fraction, _ = run_queries(nodes, 0.031, 2000)
    # Rotation over all nodes loses a third of 30 ms in each second: 0.01.
    assert lost_fraction < 0.003


@pytest.mark.parametrize(
    ("behavior", "expected"),
    [
        ({"query_s": 0.21}, [0, 150, 150]),
        ({"provisional_cause": "quorum_unreachable"}, [0, 150, 150]),
        ({"stall_s": 0.4}, [0, 150, 150]),
        ({"provisional_cause": "overloaded"}, [100, 100, 100]),
    ],
)
def test_misses_move_a_nodes_queries_evenly_to_the_others(run_queries, behavior, expected):
    _, counts = run_queries(
        [SimulatedNode(**behavior), SimulatedNode(), SimulatedNode()], 0.01, 500
    )
    assert counts == expected


def test_a_retried_overload_refusal_leaves_its_node_in_the_rotation(run_queries):
    # Faster than the silence limit, so that no probe ends a suspicion.
    nodes = [SimulatedNode(0.001, provisional_cause=cause) for cause in ("overloaded", None, None)]
    _, counts = run_queries(nodes, 0.01, 500, provisional_refusal_retries=1)
    assert counts == [100, 100, 100]


@pytest.mark.parametrize("interval_s", [0.02, 1, 10])
def test_a_client_that_is_far_from_all_nodes_uses_them_evenly(run_queries, interval_s):
    _, counts = run_queries([SimulatedNode(query_s=0.21) for _ in range(3)], interval_s, 300)
    assert max(counts) - min(counts) <= 2


def test_an_outlier_returns_when_the_others_cannot_carry_its_load(run_queries):
    # Three nodes are 83% busy, and two would refuse a fifth of the queries.
    nodes = [SimulatedNode(0.15, stall_s, service_s=0.01) for stall_s in (0.08, 0, 0)]
    lost_fraction, _ = run_queries(nodes, 0.004, 2500)
    assert lost_fraction < 0.1


@pytest.mark.parametrize(
    ("miss_scores", "node_count", "expected"),
    [
        ([9], 1, []),
        ([9, 0], 2, []),
        ([9, 0], 3, []),
        ([], 3, []),
        ([0, 9, 0], 3, [1]),
        ([9, 9, 0], 3, []),
        ([9, 8, 0, 0, 0], 5, [1, 0]),
        ([9, 8, 0, 0], 5, [0]),
    ],
)
def test_a_majority_of_the_nodes_stays_in_rotation(miss_scores, node_count, expected):
    assert find_outliers(miss_scores, [0] * len(miss_scores), node_count) == expected


def test_a_score_decays_to_1_within_a_minute():
    score = DecayingCount()
    for _ in range(20_000):
        score.record_event(0)
    assert score.get_value(60) == 1
