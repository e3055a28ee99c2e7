"""Support for programs in which gevent or eventlet has patched the standard library.

There, `threading.Thread` is a greenlet. asyncio records the running loop per operating system
thread, so a loop in a greenlet would count as running in every other greenlet too.
"""

import _socket
import asyncio
import socket
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

# A loop without calls in progress stops within this time.
BLOCKING_JOIN_S = 0.02
JOIN_POLL_INTERVAL_S = 0.005


def is_patched_by_eventlet() -> bool:
    patcher = sys.modules.get("eventlet.patcher")
    return bool(patcher and patcher.already_patched)


def is_patched() -> bool:
    monkey = sys.modules.get("gevent.monkey")
    return bool(monkey and monkey.saved) or is_patched_by_eventlet()


def get_original(module: str, name: str) -> Any:
    """Return the attribute `name` of `module` as it was before any patch."""
    if is_patched_by_eventlet():
        return getattr(sys.modules["eventlet.patcher"].original(module), name)
    return sys.modules["gevent.monkey"].get_original(module, name)


def destroy_hub() -> None:
    """Close the descriptors of the scheduler that this thread's first patched socket created."""
    if not is_patched_by_eventlet():
        sys.modules["gevent"].get_hub().destroy(destroy_loop=True)
        return
    # Only the epoll hub has a descriptor.
    with suppress(AttributeError):
        sys.modules["eventlet.hubs"].get_hub().poll.close()


class GreenSignal:
    """Wakes one greenlet, once, from another operating system thread. Other greenlets keep running.

    It has the methods of the `SimpleQueue` that it replaces.
    """

    def __init__(self) -> None:
        reader, self._writer = _socket.socketpair()
        self._reader = socket.socket(reader.family, reader.type, 0, reader.detach())
        self._reader.settimeout(None)

    def put(self, _item: object) -> None:
        # Closing alone would not end the stream while a forked process has the descriptor.
        with suppress(OSError):
            self._writer.shutdown(socket.SHUT_WR)
        self._writer.close()

    def get(self) -> None:
        with self._reader:
            self._reader.recv(1)


class NativeLoop(asyncio.SelectorEventLoop):
    """An event loop that resolves host names without the patched threads and locks."""

    def __init__(self) -> None:
        # eventlet keeps no usable original, and its own selector works in any thread.
        has_original = not is_patched_by_eventlet()
        super().__init__(get_original("selectors", "DefaultSelector")() if has_original else None)

    async def getaddrinfo(
        self,
        host: Any,
        port: Any,
        *,
        family: int = 0,
        type: int = 0,
        proto: int = 0,
        flags: int = 0,
    ) -> Any:
        addresses = self.create_future()

        def complete_lookup(set_outcome: Callable[[Any], None], outcome: object) -> None:
            if not addresses.cancelled():
                set_outcome(outcome)

        def resolve_host() -> None:
            # `RuntimeError` means that the loop was closed meanwhile.
            with suppress(RuntimeError):
                try:
                    result = _socket.getaddrinfo(host, port, family, type, proto, flags)
                except Exception as error:
                    self.call_soon_threadsafe(complete_lookup, addresses.set_exception, error)
                else:
                    self.call_soon_threadsafe(complete_lookup, addresses.set_result, result)

        get_original("_thread", "start_new_thread")(resolve_host, ())
        return await addresses


class NativeLoopThread:
    """An operating system thread that creates `loop` and calls `run_loop` with it."""

    loop: asyncio.AbstractEventLoop

    def __init__(self, run_loop: Callable[[asyncio.AbstractEventLoop], None]) -> None:
        allocate_lock = get_original("_thread", "allocate_lock")
        self._starting, self._running = allocate_lock(), allocate_lock()
        self._start_error: Exception | None = None
        self._starting.acquire()
        self._running.acquire()
        get_original("_thread", "start_new_thread")(self._run_thread, (run_loop,))
        self._starting.acquire()
        if self._start_error:
            raise self._start_error

    def join(self) -> None:
        # The garbage collector can call this in the scheduler's greenlet, which must not sleep.
        if not self._running.acquire(timeout=BLOCKING_JOIN_S):
            while self._running.locked():
                time.sleep(JOIN_POLL_INTERVAL_S)

    def _run_thread(self, run_loop: Callable[[asyncio.AbstractEventLoop], None]) -> None:
        try:
            try:
                # A patched socket belongs to the thread that creates it.
                self.loop = NativeLoop()
            except Exception as error:
                self._start_error = error
                return
            finally:
                self._starting.release()
            run_loop(self.loop)
            destroy_hub()
        finally:
            self._running.release()
