"""After the last fault: reads back every query ID, subject, report and decision."""

import asyncio
import json
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import replace
from functools import partial
from typing import Any
from urllib.parse import quote

from .client import read_clock
from .cluster import Node
from .history import Decision, Exchange, Export, get_timestamp_s, parse_content
from .member_records import check_audit_log, check_dispute_counts
from .recorder import Recorder
from .report_model import VISIBILITY_S
from .workload import Workload

TIMEOUT_S = 20.0
STATUS_TIMEOUT_S = 60.0
DECISION_PAGE_MS = 20_000
RECENT_DECISION_MS = 500
MAX_TIMESTAMP_MS = 2**48


async def run_concurrently(jobs: Iterable[Callable[[], Awaitable[None]]], limit: int) -> None:
    queue = iter(jobs)

    async def run_worker() -> None:
        for job in queue:
            await job()

    await asyncio.gather(*(run_worker() for _ in range(limit)))


async def wait_for_status(
    recorder: Recorder, node: Node, is_expected: Callable[[dict[str, Any]], bool]
) -> None:
    deadline_s = read_clock() + STATUS_TIMEOUT_S
    while not is_expected(status := json.loads(await recorder.client.get_text(node, "/v1/status"))):
        if read_clock() > deadline_s:
            raise TimeoutError(
                f"{node.name} still has coverage={status['coverage']} and store={status['store']}"
            )
        await asyncio.sleep(0.2)


async def repeat_query(recorder: Recorder, workload: Workload, first: Exchange) -> None:
    deadline_s = read_clock() + TIMEOUT_S
    while read_clock() < deadline_s:
        node = workload.select_node(first.member)
        exchange = await recorder.send_query(node, first.key, first.identifiers)
        # check_rejected_ids judges 410 and 422.
        if exchange.is_final() or exchange.status in (410, 422):
            return
        await asyncio.sleep(0.1)
    raise TimeoutError(f"query {first.key} no longer gets its final answer: {exchange.body}")


async def query_all_members(recorder: Recorder, workload: Workload, subjects: list[str]) -> None:
    member_count = recorder.history.setup.member_count
    deadline_s = read_clock() + TIMEOUT_S
    while read_clock() < deadline_s:
        exchange = await recorder.send_query(
            workload.select_node(0), workload.create_query_id(), workload.probes + subjects
        )
        if exchange.parse_body().get("responders") == member_count:
            return
        await asyncio.sleep(0.1)
    raise TimeoutError(f"no verdict counts all {member_count} members: {exchange.body}")


async def wait_until_covered(recorder: Recorder) -> None:
    """Waits until every member's holders have its tables."""
    for nodes in recorder.cluster.members:
        await wait_for_status(recorder, nodes[0], lambda status: status["coverage"]["covered"])


async def export_reports(recorder: Recorder, member: int, node: Node) -> None:
    export = Export(member, node.name, {}, [])
    prefix = after = recorder.history.setup.run_id
    while after and after.startswith(prefix):
        page = json.loads(await recorder.client.get_text(node, f"/v1/reports?after={quote(after)}"))
        export.retracted += [name for name in page["retracted_ids"] if name.startswith(prefix)]
        for report in page["reports"]:
            if not report["report_id"].startswith(prefix):
                continue
            if report["state"] == "live":
                identifiers, victims, level, revision = parse_content(report)
                export.live[report["report_id"]] = sorted(identifiers)
                export.attributes[report["report_id"]] = sorted(victims), level, revision
            else:
                recorder.record_failure("API", f"{node.name} exports {report}")
        after = page["next_after"]
    recorder.history.exports.append(export)


async def fetch_decision_page(
    recorder: Recorder, node: Node, from_ms: int, to_ms: int
) -> list[Decision]:
    text = await recorder.client.get_text(node, f"/v1/decisions?from_ms={from_ms}&to_ms={to_ms}")
    return [
        Decision(
            node.name,
            entry["ballot"],
            entry["digest"],
            entry["answered"],
            [query_id for _, query_id in entry["queries"]],
            [cover["owner"] for cover in entry["covered"]],
            entry["copied"],
        )
        for entry in map(json.loads, text.splitlines())
    ]


async def fetch_final_votes(recorder: Recorder, nodes: list[Node]) -> None:
    """Records the logs of the aggregators in `nodes`, which are about to lose their disks.

    A recovery restores only copies. The short second read leaves few votes before the kill.
    """
    aggregators = [node for node in nodes if node in recorder.cluster.aggregators]
    for from_ms in (0, round(time.time() * 1000) - RECENT_DECISION_MS):
        pages = await asyncio.gather(
            *(
                fetch_decision_page(recorder, node, from_ms, MAX_TIMESTAMP_MS)
                for node in aggregators
            )
        )
        for page in pages:
            recorder.history.decisions += [replace(line, is_on_replaced_disk=True) for line in page]


async def fetch_decisions(recorder: Recorder, query_ids: set[str]) -> None:
    timestamps_ms = (round(get_timestamp_s(query_id) * 1000) for query_id in query_ids)
    page_starts_ms = sorted({time_ms - time_ms % DECISION_PAGE_MS for time_ms in timestamps_ms})
    for node in recorder.cluster.aggregators:
        for from_ms in page_starts_ms:
            page = await fetch_decision_page(recorder, node, from_ms, from_ms + DECISION_PAGE_MS)
            for line in page:
                if own_ids := [query_id for query_id in line.query_ids if query_id in query_ids]:
                    recorder.history.decisions.append(replace(line, query_ids=own_ids))


async def compact_store(recorder: Recorder, nodes: list[Node]) -> None:
    """Has one member's `nodes` remove retracted reports from their files, for the scan."""
    client = recorder.client
    response = await client.send_request(nodes[0], "POST", "/v1/compactions", {})
    if response.status != 202:
        raise TimeoutError(f"POST /v1/compactions at {nodes[0].name} gave {response.status}")
    log_index = json.loads(response.body)["log_index"]
    for node in nodes:
        await wait_for_status(
            recorder, node, lambda status: (status["store"]["compacted_index"] or 0) >= log_index
        )


async def audit_cluster(recorder: Recorder, workload: Workload, concurrency: int) -> None:
    """Raises TimeoutError if the cluster does not recover completely."""
    history = recorder.history
    await recorder.client.wait_until_ready(recorder.cluster.list_nodes())
    await check_dispute_counts(recorder, workload.disputes)
    for member, report_id in workload.pending_retractions:
        await recorder.retract_report(workload.select_node(member), report_id)
    await asyncio.sleep(VISIBILITY_S)
    for member, nodes in enumerate(recorder.cluster.members):
        for node in nodes:
            await export_reports(recorder, member, node)
        await check_audit_log(recorder, member)
        await workload.outcomes.check_totals(member)

    finals = [item for item in history.exchanges if item.operation == "query" and item.is_final()]
    first_finals = {exchange.key: exchange for exchange in reversed(finals)}
    query_ids = {exchange.parse_body()["query_id"] for exchange in first_finals.values()}
    # Before the retries, which write every value to the aggregators again.
    await fetch_decisions(recorder, query_ids)

    recorder.record_phase("audit")
    subjects, step = workload.subjects, workload.subjects_per_query
    chunks = [subjects[index : index + step] for index in range(0, len(subjects), step)]
    jobs = [partial(query_all_members, recorder, workload, chunk) for chunk in chunks]
    jobs += [partial(repeat_query, recorder, workload, first) for first in first_finals.values()]
    await run_concurrently(jobs, concurrency)
    await asyncio.gather(*(compact_store(recorder, nodes) for nodes in recorder.cluster.members))
