"""The clients under gevent and eventlet, and on several event loops."""

import subprocess
import sys

import pytest
from test_hedging import nodes  # noqa: F401

IMPORTS = """
import asyncio, faulthandler, gc, os, sys, threading, time
from nilhaven import AsyncClient, Client, Identifier, RetryPolicy, UnavailableError
faulthandler.dump_traceback_later(25, exit=True)
url, paused_url = sys.argv[1:]
options = {"token": "token", "query_policy": RetryPolicy(50, 50)}
device = [Identifier("device", "d-17")]
def count_descriptors():
    gc.collect()
    return len(os.listdir("/proc/self/fd"))
"""
GEVENT = "from gevent import monkey; monkey.patch_all({})\n"
PATCHES = {
    "gevent": GEVENT.format(""),
    "gevent_after_import": "import nilhaven\n" + GEVENT.format("ssl=False"),
    "gevent_without_threads": GEVENT.format("thread=False"),
    "gevent_without_select": GEVENT.format("select=False"),
    "eventlet": "import warnings; warnings.simplefilter('ignore')\n"
    "import eventlet; eventlet.monkey_patch()\n",
}


@pytest.fixture
def run_script(nodes):  # noqa: F811
    def run(script, patch=""):
        nodes[1].is_running.clear()
        urls = [node.url.replace("127.0.0.1", "localhost") for node in nodes]
        command = [sys.executable, "-c", patch + IMPORTS + script, *urls]
        result = subprocess.run(command, capture_output=True, text=True, timeout=90, check=False)
        assert (result.returncode, result.stderr) == (0, ""), result.stderr
        return result.stdout

    return run


@pytest.mark.parametrize("patch", PATCHES)
def test_patched_programs_share_several_clients_and_see_no_event_loop(run_script, patch):
    script = """
clients, verdicts = [Client(url, **options) for _ in range(2)], []
def query_each_client():
    verdicts.extend([client.query(device).verdict for client in clients])
threads = [threading.Thread(target=query_each_client) for _ in range(4)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
# Django refuses database calls while this returns a loop.
print(verdicts.count("clear"), asyncio._get_running_loop())
"""
    assert run_script(script, PATCHES[patch]) == "8 None\n"


@pytest.mark.parametrize("library", ["gevent", "eventlet"])
def test_a_waiting_call_blocks_no_other_greenlet_and_can_be_killed(run_script, library):
    script = f"""
from {library} import sleep, spawn
with Client(paused_url, **options) as paused_client, Client(url, **options) as client:
    waiting = spawn(paused_client.query, device)
    sleep(0)
    print(client.query(device).verdict, waiting.dead)
    waiting.kill()
"""
    assert run_script(script, PATCHES[library]) == "clear False\n"


@pytest.mark.parametrize("library", ["gevent", "eventlet"])
def test_patched_programs_can_reopen_and_fork_a_client(run_script, library):
    script = """
client, counts = Client(url, **options), []
for _ in range(10):
    with client:
        client.query(device)
    counts.append(count_descriptors())
client.query(device)
if (child_id := os.fork()) == 0:
    print(client.query(device).verdict, counts[-1] - counts[0], flush=True)
    os._exit(0)
os.waitpid(child_id, 0)
"""
    assert run_script(script, PATCHES[library]) == "clear 0\n"


def test_an_async_client_serves_successive_event_loops_and_leaks_nothing(run_script):
    script = """
client, counts = AsyncClient(url, **options), []
for _ in range(10):
    verdict = asyncio.run(client.query(device)).verdict
    counts.append(count_descriptors())
print(verdict, counts[-1] - counts[0])
"""
    assert run_script(script) == "clear 0\n"


def test_an_async_client_serves_loops_that_are_stopped_or_closed_without_shutdown(run_script):
    script = """
client = AsyncClient(url, **options)
loops = [asyncio.new_event_loop() for _ in range(2)]
print(*(loop.run_until_complete(client.query(device)).verdict for loop in loops * 2))
[loop.close() for loop in loops]
print(asyncio.run(client.query(device)).verdict)
asyncio.run(client.close())
"""
    assert run_script(script).split() == ["clear"] * 5


def test_an_async_client_serves_the_loops_of_several_threads_at_once(run_script):
    script = """
from concurrent.futures import ThreadPoolExecutor
client, barrier = AsyncClient(url, **options), threading.Barrier(3)
async def query_twice():
    await client.query(device)
    barrier.wait()
    return (await client.query(device)).verdict
print(*ThreadPoolExecutor(3).map(lambda _: asyncio.run(query_twice()), range(3)))
"""
    assert run_script(script) == "clear clear clear\n"
