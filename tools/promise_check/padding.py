"""Fills a member's Raft log, so that a node with an old or empty disk needs a snapshot."""

import asyncio
import itertools
import secrets

from .client import Client, read_clock
from .cluster import Node
from .history import Content
from .recorder import encode_report

# A store purges its log at 160 MiB.
PADDING_BYTES = 180 << 20
IDENTIFIER_BYTES = 512
IDENTIFIERS_PER_REPORT = 64
REPORTS_PER_BATCH = 32
TIMEOUT_S = 300.0


async def pad_log(client: Client, nodes: list[Node]) -> None:
    """Saves large reports at `nodes`. No query names them, and their IDs sort before a run's."""
    identifiers = [secrets.token_hex(IDENTIFIER_BYTES // 2) for _ in range(IDENTIFIERS_PER_REPORT)]
    content = Content(frozenset(identifiers))
    remaining_count = PADDING_BYTES // (IDENTIFIER_BYTES * IDENTIFIERS_PER_REPORT)
    deadline_s = read_clock() + TIMEOUT_S
    for node in itertools.cycle(nodes):
        report_ids = [f"padding-{secrets.token_hex(8)}" for _ in range(REPORTS_PER_BATCH)]
        reports = [encode_report(report_id, content) for report_id in report_ids]
        document = {"reports": reports, "allowance": "import"}
        response = await client.send_request(node, "POST", "/v1/reports/batch", document)
        if response.status == 200:
            remaining_count -= REPORTS_PER_BATCH
        elif read_clock() > deadline_s or 400 <= response.status < 429:
            raise TimeoutError(f"padding at {node.name} gave {response.status}: {response.body}")
        else:
            await asyncio.sleep(0.2)
        if remaining_count <= 0:
            return
