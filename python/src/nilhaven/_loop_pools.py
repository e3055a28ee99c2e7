"""A `NodePool` for each event loop, because connections and tasks belong to one loop."""

import asyncio
from collections.abc import AsyncGenerator, Callable

from ._failover import NodePool


class LoopPools:
    def __init__(self, create_pool: Callable[[], NodePool]) -> None:
        self._create_pool = create_pool
        self._pools: dict[
            asyncio.AbstractEventLoop, tuple[NodePool, AsyncGenerator[None, None]]
        ] = {}

    async def get_pool(self) -> NodePool:
        """Return the running loop's pool, which is closed when that loop shuts down."""
        loop = asyncio.get_running_loop()
        if entry := self._pools.get(loop):
            return entry[0]
        pool = self._create_pool()
        finalizer = close_at_shutdown(pool)
        self._pools[loop] = pool, finalizer
        await anext(finalizer)
        await self._discard_closed_loops()
        return pool

    async def close(self) -> None:
        """Close the running loop's pool."""
        if entry := self._pools.pop(asyncio.get_running_loop(), None):
            await entry[1].aclose()
        await self._discard_closed_loops()

    async def _discard_closed_loops(self) -> None:
        # Another thread's loop may change the dictionary meanwhile.
        for loop in list(self._pools):
            if loop.is_closed() and (entry := self._pools.pop(loop, None)):
                await entry[0].close()


async def close_at_shutdown(pool: NodePool) -> AsyncGenerator[None, None]:
    """`asyncio.run` closes suspended generators before its loop, and has no other such hook."""
    try:
        yield
    finally:
        await pool.close()
