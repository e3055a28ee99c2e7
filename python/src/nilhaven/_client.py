"""The blocking client, which runs an `AsyncClient` on a background thread."""

import asyncio
import os
import threading
import weakref
from collections.abc import Callable, Coroutine, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial, wraps
from queue import SimpleQueue
from typing import Any, Concatenate, ParamSpec, TypeVar

from ._async_client import (
    DEFAULT_QUERY_POLICY,
    DEFAULT_REPORT_POLICY,
    AsyncClient,
    create_export_request,
    create_recent_request,
    create_search_request,
)
from ._failover import RetryPolicy
from ._green import GreenSignal, NativeLoopThread, is_patched
from ._models import Identifier, ReportPage, SavedReport
from ._transport import Request

P = ParamSpec("P")
T = TypeVar("T")


class DaemonExecutor(ThreadPoolExecutor):
    """Runs each host name lookup on a daemon thread of its own.

    The standard pool refuses work once the main thread has returned, while other threads still run.
    An event loop accepts only that class as its executor.
    """

    def submit(
        self, function: Callable[P, T], /, *arguments: P.args, **keywords: P.kwargs
    ) -> Future[T]:
        future: Future[T] = Future()

        def run_function() -> None:
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(function(*arguments, **keywords))
                except Exception as error:
                    future.set_exception(error)

        try:
            threading.Thread(target=run_function, name="nilhaven-lookup", daemon=True).start()
        except RuntimeError:
            # From Python 3.12, no thread starts while `atexit` handlers run.
            run_function()
        return future


class CallState(threading.local):
    """What one thread is doing in a `Client`. A signal handler can interrupt it."""

    depth = 0
    is_close_requested = False


class ClientThread:
    """An `AsyncClient` and the thread of its event loop, which exists in one process only."""

    def __init__(self, client: AsyncClient, owner: "Client") -> None:
        self.client = client
        self.process_id = os.getpid()
        self._thread: threading.Thread | NativeLoopThread
        self._native_thread_id: int | None = None
        if is_patched():
            self._thread = NativeLoopThread(self._run_loop)
            self.loop = self._thread.loop
        else:
            self.loop = asyncio.new_event_loop()
            self.loop.set_default_executor(DaemonExecutor())
            self._thread = threading.Thread(
                target=self._run_loop, args=[self.loop], name="nilhaven", daemon=True
            )
            self._thread.start()
        # Runs at most once: when called, when `owner` is collected, or at exit.
        self.stop = weakref.finalize(owner, self._stop_loop)

    def _stop_loop(self) -> None:
        """Finish the calls in progress, close the connections, and end the thread."""
        if self.process_id != os.getpid():
            INHERITED_THREADS.append(self)
            return
        self.loop.call_soon_threadsafe(self.loop.stop)
        # The garbage collector can call this on any thread.
        if threading.get_native_id() != self._native_thread_id:
            self._thread.join()

    def _run_loop(self, loop: asyncio.AbstractEventLoop) -> None:
        self._native_thread_id = threading.get_native_id()
        loop.run_forever()
        while tasks := asyncio.all_tasks(loop):
            loop.run_until_complete(asyncio.wait(tasks))
        loop.run_until_complete(self.client.close())
        loop.close()


# A forked process shares its parent's epoll instance. Finalizing an inherited loop's connections
# would unregister the parent's sockets, so they stay referenced.
INHERITED_THREADS: list[ClientThread] = []


def make_blocking(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @wraps(method)
    def call_method(self: "Client", /, *arguments: P.args, **keywords: P.kwargs) -> T:
        # A `concurrent.futures.Future` has a lock, which a signal handler can leave held.
        finished: GreenSignal | SimpleQueue[object] = (
            GreenSignal() if is_patched() else SimpleQueue()
        )
        tasks: list[asyncio.Task[T]] = []

        def start_task(client: AsyncClient) -> None:
            async def run_method() -> T:
                return await method(client, *arguments, **keywords)

            tasks.append(asyncio.create_task(run_method()))
            tasks[0].add_done_callback(finished.put)

        with self._track_call():
            with self._get_lock():
                thread = self._get_thread()
                thread.loop.call_soon_threadsafe(start_task, thread.client)
            try:
                finished.get()
            except BaseException:
                # After an interrupt, `close` lets the call finish.
                if not self._call_state.is_close_requested:
                    with suppress(RuntimeError):
                        thread.loop.call_soon_threadsafe(lambda: tasks[0].cancel())
                raise
            return tasks[0].result()

    return call_method


class Client:
    """The blocking form of `AsyncClient`, with the same parameters, methods and exceptions.

    It may be shared between threads, and used in a process that was forked after its creation.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str | Callable[[], str],
        *,
        ca_file: str | os.PathLike[str] | None = None,
        cert_file: str | os.PathLike[str] | None = None,
        key_file: str | os.PathLike[str] | None = None,
        query_policy: RetryPolicy = DEFAULT_QUERY_POLICY,
        report_policy: RetryPolicy = DEFAULT_REPORT_POLICY,
        provisional_refusal_retries: int = 1,
    ) -> None:
        self._create_client = partial(
            AsyncClient,
            urls,
            token,
            ca_file=None if ca_file is None else os.path.abspath(ca_file),
            cert_file=None if cert_file is None else os.path.abspath(cert_file),
            key_file=None if key_file is None else os.path.abspath(key_file),
            query_policy=query_policy,
            report_policy=report_policy,
            provisional_refusal_retries=provisional_refusal_retries,
        )
        # By process ID, since a forked process can inherit a lock that another thread held.
        self._locks: dict[int, threading.RLock] = {}
        self._threads: dict[int, ClientThread] = {}
        self._call_state = CallState()
        self._get_thread()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Wait for the calls in progress and close the connections. A later call opens new ones.

        In a signal handler that has interrupted a call, this happens when that call ends.
        """
        with self._track_call():
            self._call_state.is_close_requested = True

    query = make_blocking(AsyncClient.query)
    save_report = make_blocking(AsyncClient.save_report)
    save_reports = make_blocking(AsyncClient.save_reports)
    amend_report = make_blocking(AsyncClient.amend_report)
    change_level = make_blocking(AsyncClient.change_level)
    change_levels = make_blocking(AsyncClient.change_levels)
    get_report = make_blocking(AsyncClient.get_report)
    retract_report = make_blocking(AsyncClient.retract_report)
    get_flag_details = make_blocking(AsyncClient.get_flag_details)
    open_dispute = make_blocking(AsyncClient.open_dispute)
    get_dispute = make_blocking(AsyncClient.get_dispute)
    list_disputes = make_blocking(AsyncClient.list_disputes)
    list_incoming_disputes = make_blocking(AsyncClient.list_incoming_disputes)
    decide_dispute = make_blocking(AsyncClient.decide_dispute)
    record_outcomes = make_blocking(AsyncClient.record_outcomes)
    get_statistics = make_blocking(AsyncClient.get_statistics)
    purge_reports = make_blocking(AsyncClient.purge_reports)
    request_compaction = make_blocking(AsyncClient.request_compaction)
    create_token = make_blocking(AsyncClient.create_token)
    list_tokens = make_blocking(AsyncClient.list_tokens)
    revoke_token = make_blocking(AsyncClient.revoke_token)
    read_audit_page = make_blocking(AsyncClient.read_audit_page)
    _fetch_page = make_blocking(AsyncClient._fetch_page)

    def list_reports(self) -> Iterator[SavedReport]:
        """Yield the member's reports in the order of their IDs, fetching one page at a time."""
        return self._iterate_reports(create_export_request)

    def list_recent_reports(self) -> Iterator[SavedReport]:
        """Yield the member's 10,000 latest saves, newest first, fetching one page at a time."""
        return self._iterate_reports(create_recent_request)

    def search_reports(self, identifier: Identifier) -> Iterator[SavedReport]:
        """Yield the member's reports on `identifier`, in the order of their IDs."""
        return self._iterate_reports(partial(create_search_request, identifier))

    def _iterate_reports(
        self, create_request: Callable[[str], Request[ReportPage]]
    ) -> Iterator[SavedReport]:
        after: str | None = ""
        while after is not None:
            reports, after = self._fetch_page(create_request(after))
            yield from reports

    def _get_lock(self) -> "threading.RLock":
        return self._locks.setdefault(os.getpid(), threading.RLock())

    @contextmanager
    def _track_call(self) -> Iterator[None]:
        """Close the client at the end of the thread's outermost call, if that was requested.

        An interrupted call may hold a lock that the event loop needs in order to stop.
        """
        state = self._call_state
        state.depth += 1
        try:
            yield
        finally:
            state.depth -= 1
            if state.depth == 0 and state.is_close_requested:
                state.is_close_requested = False
                with self._get_lock():
                    thread = self._threads.pop(os.getpid(), None)
                # Outside the lock, so that other threads' calls do not wait for those in progress.
                if thread:
                    thread.stop()

    def _get_thread(self) -> ClientThread:
        process_id = os.getpid()
        if thread := self._threads.get(process_id):
            if thread.stop.alive:
                return thread
            self._threads.pop(process_id, None)
        new_thread = ClientThread(self._create_client(), self)
        # A signal handler's call may have started another meanwhile.
        thread = self._threads.setdefault(process_id, new_thread)
        if thread is not new_thread:
            new_thread.stop()
        return thread
