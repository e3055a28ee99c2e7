"""The blocking client across forks, signals and the end of the main thread."""

import math
import subprocess
import sys
from datetime import datetime, timedelta, timezone

import pytest
from test_hedging import DEVICE, nodes  # noqa: F401

from nilhaven import Client, RetryPolicy
from nilhaven._models import encode_time

PREAMBLE = """
import asyncio, faulthandler, os, signal, sys, threading
from nilhaven import Client, Identifier, RetryPolicy
faulthandler.dump_traceback_later(60, exit=True)
client = Client(sys.argv[1], "token", query_policy=RetryPolicy(20, 60))
device = [Identifier("device", "d-17")]
submit = asyncio.BaseEventLoop.call_soon_threadsafe
"""


@pytest.fixture
def run_script(nodes):  # noqa: F811
    def run(script):
        url = nodes[0].url.replace("127.0.0.1", "localhost")
        command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", PREAMBLE + script, url]
        result = subprocess.run(command, capture_output=True, text=True, timeout=90, check=False)
        assert (result.returncode, result.stderr) == (0, "")
        return result.stdout

    return run


def test_a_process_that_is_forked_during_a_submission_can_query(run_script):
    script = """
is_submitting, is_forked = threading.Event(), threading.Event()
def submit_after_fork(*arguments):
    asyncio.BaseEventLoop.call_soon_threadsafe = submit
    is_submitting.set()
    is_forked.wait()
    return submit(*arguments)
asyncio.BaseEventLoop.call_soon_threadsafe = submit_after_fork
thread = threading.Thread(target=client.query, args=[device])
thread.start()
is_submitting.wait()
if os.fork() == 0:
    signal.alarm(30)
    print(client.query(device).verdict, flush=True)
    os._exit(0)
is_forked.set()
thread.join()
assert os.wait()[1] == 0
"""
    assert run_script(script) == "clear\n"


def test_close_in_a_signal_handler_lets_the_interrupted_call_finish(run_script):
    script = """
def submit_after_signal(*arguments):
    asyncio.BaseEventLoop.call_soon_threadsafe = submit
    signal.raise_signal(signal.SIGTERM)
    return submit(*arguments)
signal.signal(signal.SIGTERM, lambda *_: client.close())
asyncio.BaseEventLoop.call_soon_threadsafe = submit_after_signal
print(client.query(device).verdict, "nilhaven" in [thread.name for thread in threading.enumerate()])
"""
    assert run_script(script) == "clear False\n"


def test_a_signal_handler_may_query_at_any_line_of_an_interrupted_call(run_script):
    script = """
def interrupt_at_line(frame, event, argument):
    global remaining_count
    remaining_count -= event == "line"
    if event == "line" and remaining_count == 0:
        signal.raise_signal(signal.SIGTERM)
    return interrupt_at_line
signal.signal(signal.SIGTERM, lambda *_: client.query(device))
for line_number in range(1, 1000):
    remaining_count = line_number
    sys.settrace(interrupt_at_line)
    verdict = client.query(device).verdict
    sys.settrace(None)
    if remaining_count > 0:
        break
print(verdict, line_number > 10)
"""
    assert run_script(script) == "clear True\n"


def test_a_signal_handler_that_queries_while_the_client_reopens_leaks_no_thread(run_script):
    script = """
def start_after_signal(thread):
    threading.Thread.start = start
    signal.raise_signal(signal.SIGTERM)
    start(thread)
signal.signal(signal.SIGTERM, lambda *_: client.query(device))
client.close()
start, threading.Thread.start = threading.Thread.start, start_after_signal
client.query(device)
client.close()
print([thread.name for thread in threading.enumerate()].count("nilhaven"))
"""
    assert run_script(script) == "0\n"


def test_a_query_does_not_wait_for_a_close_in_another_thread(run_script):
    script = """
is_closing, is_answered = threading.Event(), threading.Event()
def join_after_answer(thread):
    threading.Thread.join = join
    is_closing.set()
    is_answered.wait()
    join(thread)
join, threading.Thread.join = threading.Thread.join, join_after_answer
threading.Thread(target=client.close).start()
is_closing.wait()
print(client.query(device).verdict)
is_answered.set()
"""
    assert run_script(script) == "clear\n"


def test_a_worker_resolves_host_names_after_the_main_thread_has_returned(run_script):
    script = """
def query_after_main():
    threading.main_thread().join()
    print(client.query(device).verdict)
threading.Thread(target=query_after_main).start()
"""
    assert run_script(script) == "clear\n"


def test_infinite_timeouts_mean_none(nodes):  # noqa: F811
    with Client(nodes[0].url, "token", query_policy=RetryPolicy(math.inf, math.inf)) as client:
        assert client.query(DEVICE).verdict == "clear"


@pytest.mark.parametrize("date", [(9999, 12, 31), (1, 1, 1)])
def test_a_time_at_the_end_of_the_range_keeps_its_date(date):
    time = datetime(*date, tzinfo=timezone(timedelta(hours=1)))
    assert encode_time("expires_at", time) == f"{time.date()}T00:00:00+01:00"
