"""Records outcomes of queries with retries and corrections, and checks their totals."""

import json
import random
import string
import uuid
from collections import Counter
from typing import Any

from .client import read_clock
from .cluster import Node
from .recorder import Recorder

TOTAL_NAMES = {
    ("suspicious", "fraud"): "confirmed_hits",
    ("suspicious", "legitimate"): "false_alarms",
    ("clear", "fraud"): "missed_fraud",
    ("clear", "legitimate"): "confirmed_clear",
}
CORRECTION_PROBABILITY = 0.4


class Outcomes:
    def __init__(self, recorder: Recorder, generator: random.Random) -> None:
        self._recorder = recorder
        self._random = generator
        # Separates the totals of clients that share a cluster, so it is unseeded.
        self._currency = "".join(random.choices(string.ascii_uppercase, k=3))
        # Each member's highest revision of each query ID, and the acknowledged revisions.
        self._latest: list[dict[str, dict[str, Any]]] = [{} for _ in recorder.cluster.members]
        self._acknowledged: set[tuple[str, int]] = set()

    async def _send_outcome(self, node: Node, outcome: dict[str, Any]) -> None:
        document = {"outcomes": [outcome]}
        response = await self._recorder.client.send_request(node, "POST", "/v1/outcomes", document)
        if response.status == 200:
            self._acknowledged.add((outcome["query_id"], outcome["revision"]))

    async def record_outcome(self, member: int, node: Node) -> None:
        """Sends a new outcome or corrects an earlier one, once."""
        latest = self._latest[member]
        if latest and self._random.random() < CORRECTION_PROBABILITY:
            query_id = self._random.choice(list(latest))
        else:
            random_bits = uuid.uuid4().int & ((1 << 76) - 1)
            query_id = str(uuid.UUID(int=int(read_clock() * 1000) << 80 | 7 << 76 | random_bits))
        verdict, outcome = self._random.choice(list(TOTAL_NAMES))
        latest[query_id] = {
            "query_id": query_id,
            "verdict": verdict,
            "outcome": outcome,
            "amount_minor": self._random.randrange(1, 1 << 32),
            "currency": self._currency,
            "revision": latest[query_id]["revision"] + 1 if query_id in latest else 1,
        }
        await self._send_outcome(node, latest[query_id])

    async def check_totals(self, member: int) -> None:
        """Repeats the unacknowledged outcomes, after which every node must have the exact sums."""
        nodes = self._recorder.cluster.members[member]
        expected: Counter[str] = Counter()
        for query_id, outcome in self._latest[member].items():
            expected[TOTAL_NAMES[outcome["verdict"], outcome["outcome"]]] += outcome["amount_minor"]
            if (query_id, outcome["revision"]) not in self._acknowledged:
                await self._send_outcome(nodes[0], outcome)
        for node in nodes:
            statistics = json.loads(await self._recorder.client.get_text(node, "/v1/statistics"))
            for name in TOTAL_NAMES.values():
                actual = statistics[name]["amounts_minor"].get(self._currency, 0)
                if actual != expected[name]:
                    message = f"{node.name} has {name} of {actual}, expected {expected[name]}"
                    self._recorder.record_failure("outcomes", message)
