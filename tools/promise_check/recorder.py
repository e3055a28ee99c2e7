"""The API operations, each recorded in the history."""

import asyncio
import json
import os
import secrets
from collections.abc import Iterable
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import Any

from .client import Client, Response, read_clock
from .cluster import Cluster, Node
from .history import (
    PAYMENT_PREFIX,
    Content,
    Exchange,
    Failure,
    History,
    Phase,
    Setup,
    Stall,
    suspend_content,
)

QUERY_TIMEOUT_S = 2.0
STALL_TICK_S = 0.002
REVIEW_PERIOD_S = 10
# Outlasts a run, but not the largest injected clock error.
EXPIRES_AT = (datetime.now(UTC) + timedelta(days=2)).isoformat(timespec="seconds")


def encode_identifiers(identifiers: Iterable[str], **fields: str) -> list[dict[str, str]]:
    return [{"type": "device", "value": value, **fields} for value in identifiers]


def encode_report(report_id: str, content: Content) -> dict[str, Any]:
    victims = encode_identifiers(content.victims, role="victim")
    document: dict[str, Any] = {
        "report_id": report_id,
        "identifiers": victims + encode_identifiers(content.identifiers),
        "category": "mule_account",
        "confirmed_at": "2020-01-01T00:00:00Z",
        "expires_at": EXPIRES_AT,
    }
    if content.level is not None:
        document["level"] = content.level
    if content.revision > 1:
        document["revision"] = content.revision
    return document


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

    def _record_write(
        self, operation: str, node: Node, report_id: str, content: Content, response: Response
    ) -> Exchange:
        identifiers = sorted(content.identifiers)
        exchange = self._record_exchange(operation, node, report_id, identifiers, response)
        exchange.victims = sorted(content.victims)
        exchange.level, exchange.revision = content.level, content.revision
        return exchange

    def _record_batch(
        self, operation: str, node: Node, batch: dict[str, Content], response: Response
    ) -> None:
        """Records one exchange for each report, whose body is that report's receipt."""
        receipts = json.loads(response.body)["results"] if response.status in (200, 202) else None
        for index, (report_id, content) in enumerate(batch.items()):
            body = response.body if receipts is None else json.dumps(receipts[index])
            self._record_write(operation, node, report_id, content, replace(response, body=body))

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

    async def send_query(
        self, node: Node, key: str, identifiers: list[str], requires_complete: bool = False
    ) -> Exchange:
        """`key` is a query ID, or a payment ID of the form payment@TIME@SUFFIX."""
        document: dict[str, Any] = {"identifiers": encode_identifiers(identifiers)}
        if key.startswith(PAYMENT_PREFIX):
            document.update(payment_id=key, created_at=key.split("@")[1])
        else:
            document.update(query_id=key)
        if requires_complete:
            document.update(require_complete=True)
        response = await self.client.send_request(
            node, "POST", "/v1/verdicts", document, QUERY_TIMEOUT_S
        )
        exchange = self._record_exchange("query", node, key, identifiers, response)
        exchange.requires_complete = requires_complete
        return exchange

    async def ask_details(self, node: Node, subject: str) -> None:
        document = {"identifier": encode_identifiers([subject])[0]}
        response = await self.client.send_request(node, "POST", "/v1/flag-details", document)
        self._record_exchange("details", node, subject, [subject], response)

    async def save_report(self, node: Node, report_id: str, content: Content) -> Exchange:
        document = encode_report(report_id, content)
        response = await self.client.send_request(node, "POST", "/v1/reports", document)
        return self._record_write("save", node, report_id, content, response)

    async def amend_report(
        self, node: Node, report_id: str, content: Content, is_suspended: bool = False
    ) -> Exchange:
        document = encode_report(report_id, content)
        response = await self.client.send_request(node, "PUT", f"/v1/reports/{report_id}", document)
        state = suspend_content(content) if is_suspended else content
        return self._record_write("amend", node, report_id, state, response)

    async def set_level(self, node: Node, report_id: str, content: Content) -> Exchange:
        """Sends the level and revision of `content`, whose identifiers must be the saved ones."""
        document = {"revision": content.revision, "level": content.level}
        path = f"/v1/report-levels/{report_id}"
        response = await self.client.send_request(node, "PUT", path, document)
        return self._record_write("set_level", node, report_id, content, response)

    async def save_batch(self, node: Node, batch: dict[str, Content], **options: str) -> bool:
        """Returns whether the reports in `batch` were acknowledged."""
        document = {"reports": [encode_report(*item) for item in batch.items()], **options}
        response = await self.client.send_request(node, "POST", "/v1/reports/batch", document)
        self._record_batch("save", node, batch, response)
        return response.status == 200

    async def stage_batch(self, node: Node, batch: dict[str, Content]) -> list[Any] | None:
        """Returns the positions to commit, or None if the request failed."""
        document = {"reports": [encode_report(*item) for item in batch.items()]}
        response = await self.client.send_request(node, "POST", "/v1/staged-batches", document)
        self._record_batch("stage", node, batch, response)
        return json.loads(response.body)["positions"] if response.status == 202 else None

    async def commit_batch(
        self, node: Node, batch: dict[str, Content], positions: list[Any]
    ) -> int:
        """Records the commit of `positions` for each report in `batch`, and returns its status."""
        document = {"positions": positions}
        path = "/v1/staged-batches/commit"
        response = await self.client.send_request(node, "POST", path, document)
        for report_id, content in batch.items():
            self._record_write("commit", node, report_id, content, response)
        return response.status

    async def retract_report(self, node: Node, report_id: str) -> Exchange:
        response = await self.client.send_request(node, "DELETE", f"/v1/reports/{report_id}")
        return self._record_exchange("retract", node, report_id, [], response)

    async def open_dispute(self, node: Node, dispute_id: str, subject: str) -> int:
        """Returns the response's status. The history has only the decisions of a dispute."""
        document = {
            "dispute_id": dispute_id,
            "identifier": encode_identifiers([subject])[0],
            "review_period_s": REVIEW_PERIOD_S,
        }
        return (await self.client.send_request(node, "POST", "/v1/disputes", document)).status

    async def find_incoming_dispute(self, node: Node, report_id: str) -> str | None:
        """Returns the ID of the pending dispute about `report_id`, if `node` lists one."""
        response = await self.client.send_request(node, "GET", "/v1/incoming-disputes?pending=true")
        disputes = json.loads(response.body)["disputes"] if response.status == 200 else []
        return next((item["id"] for item in disputes if report_id in item["report_ids"]), None)

    async def decide_dispute(
        self, node: Node, dispute_id: str, report_id: str, content: Content | None
    ) -> Exchange:
        """Sends the decision that gives `report_id` its `content`, or retracts it for None."""
        decision = "retract" if content is None else "suspend" if content.victims else "uphold"
        path = f"/v1/incoming-disputes/{dispute_id}/decision"
        response = await self.client.send_request(node, "PUT", path, {"decision": decision})
        if content is None:
            return self._record_exchange("retract", node, report_id, [], response)
        return self._record_write("decide", node, report_id, content, response)

    async def read_report(self, node: Node, report_id: str) -> Exchange:
        response = await self.client.send_request(node, "GET", f"/v1/reports/{report_id}")
        return self._record_exchange("read", node, report_id, [], response)
