"""A node whose existing connections stop answering, while new ones work."""

import asyncio

import pytest
from aiohttp import web
from test_hedging import DEVICE, VERDICT

from nilhaven import AsyncClient, RetryPolicy, UnavailableError

POOL_SIZE = 20


async def count_failed_queries(policy):
    """Fill a client's pool, stall those connections, and send POOL_SIZE more queries."""
    dead_connections, is_pool_full, is_finished = set(), asyncio.Event(), asyncio.Event()

    async def answer_query(request):
        if not is_pool_full.is_set():
            dead_connections.add(request.transport)
            if len(dead_connections) == POOL_SIZE:
                is_pool_full.set()
            await is_pool_full.wait()
        elif request.transport in dead_connections:
            await is_finished.wait()
        return web.json_response(VERDICT)

    runner = web.ServerRunner(web.Server(answer_query))
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    url = f"http://127.0.0.1:{runner.addresses[0][1]}"
    failure_count = 0
    async with AsyncClient([url], "token", query_policy=policy) as client:
        await asyncio.gather(*(client.query(DEVICE) for _ in range(POOL_SIZE)))
        for _ in range(POOL_SIZE):
            try:
                await client.query(DEVICE)
            except UnavailableError:
                failure_count += 1
    is_finished.set()
    await runner.cleanup()
    return failure_count


@pytest.mark.parametrize(
    ("policy", "expected_failure_count"),
    [
        (RetryPolicy(timeout_s=6, attempt_timeout_s=2), 0),
        (RetryPolicy(timeout_s=2, attempt_timeout_s=60), 1),
    ],
)
def test_at_most_one_query_fails(policy, expected_failure_count):
    assert asyncio.run(count_failed_queries(policy)) == expected_failure_count
