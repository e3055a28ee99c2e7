"""The API operations, each recorded in the history."""

import asyncio
import json
import os
import secrets
from datetime import UTC, datetime, timedelta
from typing import Any

from .client import Client, Response, read_clock
from .cluster import Cluster, Node
from .history import PAYMENT_PREFIX, Exchange, Failure, History, Phase, Setup, Stall

QUERY_TIMEOUT_S = 2.0
STALL_TICK_S = 0.002
# Outlasts a run, but not the largest injected clock error.
EXPIRES_AT = (datetime.now(UTC) + timedelta(days=2)).isoformat(timespec="seconds")


def encode_identifiers(identifiers: list[str]) -> list[dict[str, str]]:
    return [{"type": "device", "value": value} for value in identifiers]


def encode_report(report_id: str, identifiers: list[str]) -> dict[str, Any]:
    return {
        "report_id": report_id,
        "identifiers": encode_identifiers(identifiers),
        "category": "mule_account",
        "confirmed_at": "2020-01-01T00:00:00Z",
        "expires_at": EXPIRES_AT,
    }


async def create_recorder(cluster: Cluster) -> "Recorder":
    """Waits until every node is ready, and starts a history with the manifest's terms."""
    client = Client(cluster.ca_file)
    await client.wait_until_ready(cluster.list_nodes())
    manifest = json.loads(await client.get_text(cluster.aggregators[0], "/v1/manifest"))["manifest"]
    setup = Setup(
        run_id=f"pc{secrets.token_hex(3)}",
        cohorts=manifest["cohorts"],
        min_responders=manifest["min_responders"],
        aggregator_count=len(manifest["aggregators"]),
        retention_s=manifest["retention_s"],
        **manifest["policy"],
    )
    return Recorder(cluster, client, History(setup))


class Recorder:
    def __init__(self, cluster: Cluster, client: Client, history: History) -> None:
        self.cluster = cluster
        self.client = client
        self.history = history
        # An error of the whole consortium's clocks, which half of the new query IDs share.
        self.clock_offset_s = 0

    def _record_exchange(
        self, operation: str, node: Node, key: str, identifiers: list[str], response: Response
    ) -> Exchange:
        assert node.member is not None, f"{node.name} is not a member node"
        exchange = Exchange(operation, node.member, node.name, key, identifiers, **vars(response))
        self.history.exchanges.append(exchange)
        return exchange

    def record_phase(
        self, name: str, has_wrong_clocks: bool = False, expects_consistency: bool = False
    ) -> None:
        phase = Phase(name, read_clock(), has_wrong_clocks, expects_consistency)
        self.history.phases.append(phase)
        print(f"{phase.start_s:.1f} {name} (load average {os.getloadavg()[0]:.0f})", flush=True)

    def record_failure(self, promise: str, message: str) -> None:
        self.history.failures.append(Failure(promise, message, read_clock()))

    async def record_stalls(self) -> None:
        """Records the times at which the event loop runs late, until cancelled."""
        while True:
            due_s = read_clock() + STALL_TICK_S
            await asyncio.sleep(STALL_TICK_S)
            if read_clock() > due_s + STALL_TICK_S:
                self.history.stalls.append(Stall(due_s, read_clock()))

    async def send_query(self, node: Node, key: str, identifiers: list[str]) -> Exchange:
        """`key` is a query ID, or a payment ID of the form payment@TIME@SUFFIX."""
        document: dict[str, Any] = {"identifiers": encode_identifiers(identifiers)}
        if key.startswith(PAYMENT_PREFIX):
            document.update(payment_id=key, created_at=key.split("@")[1])
        else:
            document.update(query_id=key)
        response = await self.client.send_request(
            node, "POST", "/v1/verdicts", document, QUERY_TIMEOUT_S
        )
        return self._record_exchange("query", node, key, identifiers, response)

    async def save_report(self, node: Node, report_id: str, identifiers: list[str]) -> Exchange:
        document = encode_report(report_id, identifiers)
        response = await self.client.send_request(node, "POST", "/v1/reports", document)
        return self._record_exchange("save", node, report_id, identifiers, response)

    async def save_batch(self, node: Node, subjects: dict[str, str], **options: str) -> bool:
        """Saves a report for each ID in `subjects`, and returns whether they were acknowledged.

        Records one exchange for each report, whose body is that report's receipt.
        """
        reports = [encode_report(report_id, [subject]) for report_id, subject in subjects.items()]
        document = {"reports": reports, **options}
        response = await self.client.send_request(node, "POST", "/v1/reports/batch", document)
        receipts = json.loads(response.body)["results"] if response.status == 200 else None
        for index, (report_id, subject) in enumerate(subjects.items()):
            if receipts is not None:
                response.body = json.dumps(receipts[index])
            self._record_exchange("save", node, report_id, [subject], response)
        return receipts is not None

    async def retract_report(self, node: Node, report_id: str) -> Exchange:
        response = await self.client.send_request(node, "DELETE", f"/v1/reports/{report_id}")
        return self._record_exchange("retract", node, report_id, [], response)

    async def read_report(self, node: Node, report_id: str) -> Exchange:
        response = await self.client.send_request(node, "GET", f"/v1/reports/{report_id}")
        return self._record_exchange("read", node, report_id, [], response)
