"""After the last fault: checks each member's disputes and audit log."""

import asyncio
import json
from collections.abc import AsyncIterator
from typing import Any

from .client import read_clock
from .cluster import Node
from .recorder import Recorder
from .workload import Dispute

COUNT_TIMEOUT_S = 60.0
AUDITED_ACTIONS = {"amend": "amend", "set_level": "change_level", "retract": "retract"}


async def check_dispute_counts(recorder: Recorder, disputes: list[Dispute]) -> None:
    """Each acknowledged dispute must close, and count its one flagger."""
    deadline_s = read_clock() + COUNT_TIMEOUT_S
    for dispute in disputes:
        node = recorder.cluster.members[dispute.disputer][0]
        path = f"/v1/disputes/{dispute.dispute_id}"
        while True:
            document = json.loads(await recorder.client.get_text(node, path))
            if document["state"] != "open" or read_clock() > deadline_s:
                break
            await asyncio.sleep(0.2)
        if document["state"] != "closed" or document["count"]["flagged_by"] != 1:
            recorder.record_failure("disputes", f"{node.name} has {document}, expected 1 flagger")


async def read_audit_entries(recorder: Recorder, node: Node) -> AsyncIterator[dict[str, Any]]:
    after = 0
    while after is not None:
        page = json.loads(await recorder.client.get_text(node, f"/v1/audit?after={after}"))
        for entry in page["entries"]:
            yield entry
        after = page["next_after"]


async def check_audit_log(recorder: Recorder, member: int) -> None:
    """Every node must have the same chain, with an entry for each acknowledged change."""
    expected = {
        (AUDITED_ACTIONS[exchange.operation], exchange.key)
        for exchange in recorder.history.exchanges
        if exchange.member == member
        and exchange.operation in AUDITED_ACTIONS
        and exchange.get_outcome() in ("amended", "retracted")
    }
    hashes: dict[int, str] = {0: "0" * 64}
    for node in recorder.cluster.members[member]:
        missing = set(expected)
        async for entry in read_audit_entries(recorder, node):
            missing.discard((entry["action"], entry.get("detail")))
            is_chained = entry["previous_hash"] == hashes.get(entry["sequence"] - 1)
            if (
                hashes.setdefault(entry["sequence"], entry["hash"]) != entry["hash"]
                or not is_chained
            ):
                recorder.record_failure("audit", f"{node.name} breaks the chain at {entry}")
                break
        if missing:
            message = f"{node.name} lacks {len(missing)} entries, such as {min(missing)}"
            recorder.record_failure("audit", message)
