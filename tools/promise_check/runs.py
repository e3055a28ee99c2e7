"""Complete runs: traffic, faults, then the audit."""

import argparse
import asyncio
import gc
import subprocess
from collections.abc import Awaitable, Callable
from dataclasses import replace

from .audit import audit_cluster, wait_until_covered
from .cluster import Cluster, configure_scorers, load_cluster
from .history import History
from .processes import Processes
from .recorder import Recorder, create_recorder
from .scan import scan_node
from .scenarios import CLOCK_SCENARIO_NAMES, CONSISTENCY_SCENARIO_NAMES, Scenarios
from .workload import Workload


async def record_run(
    recorder: Recorder,
    workload: Workload,
    options: argparse.Namespace,
    run_faults: Callable[[], Awaitable[None]],
) -> None:
    # A full collection over the growing history would stall the client for over 100 ms.
    gc.set_threshold(700, 10, 1_000_000)
    stall_monitor = asyncio.create_task(recorder.record_stalls())
    recorder.record_phase("start")
    await workload.start_traffic(options.query_rate, options.report_rate)
    try:
        try:
            await run_faults()
        finally:
            await workload.stop_traffic()
        await audit_cluster(recorder, workload, options.audit_concurrency)
    except TimeoutError as error:
        recorder.record_failure("P6", str(error))
    stall_monitor.cancel()


async def run_remote(options: argparse.Namespace) -> History:
    recorder = await create_recorder(load_cluster(options.dir))
    workload = Workload(recorder, options.seed)
    await record_run(recorder, workload, options, lambda: asyncio.sleep(options.duration_s))
    return recorder.history


async def create_local_cluster(options: argparse.Namespace) -> Cluster:
    """Has `cluster up` create the directory, and stops it so that the nodes can be our children."""
    options.dir.mkdir(parents=True)
    command = [
        options.binary,
        "cluster",
        "up",
        f"--dir={options.dir}",
        *options.cluster_options,
    ]
    with subprocess.Popen(command) as launcher:
        try:
            while not (options.dir / "cluster.json").exists():
                if launcher.poll() is not None:
                    raise RuntimeError(f"cluster up exited with status {launcher.returncode}")
                await asyncio.sleep(0.1)
            cluster = load_cluster(options.dir)
        finally:
            launcher.terminate()
    configure_scorers(options.dir)
    return cluster


async def run_local(options: argparse.Namespace) -> History:
    cluster = await create_local_cluster(options)
    processes = Processes(cluster, options.binary)
    try:
        processes.start_nodes(cluster.list_nodes())
        recorder = await create_recorder(cluster)
        workload = Workload(recorder, options.seed)
        scenarios = Scenarios(recorder, workload, processes, options.seed)

        async def run_faults() -> None:
            for name in options.scenarios:
                await asyncio.sleep(3)
                await wait_until_covered(recorder)
                is_consistent = name in CONSISTENCY_SCENARIO_NAMES
                recorder.record_phase(name, name in CLOCK_SCENARIO_NAMES, is_consistent)
                await getattr(scenarios, name)()
                await recorder.client.wait_until_ready(cluster.list_nodes())

        await record_run(recorder, workload, options, run_faults)
        for message in processes.list_crashes():
            recorder.record_failure("P6", message)
    finally:
        await processes.kill_all_nodes()
    for node in cluster.list_nodes():
        for message in scan_node(cluster, node, options.decryptor):
            recorder.record_failure("P3", message)
    return replace(recorder.history, downtimes=processes.downtimes)
