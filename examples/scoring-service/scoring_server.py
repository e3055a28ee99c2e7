"""An example of a member's own scoring service. See docs/scoring.md.

The member's case file assigns a level to each report ID. The service learns the tokens of those
reports from a member node, and scores any other reported token from its features alone.
"""

import argparse
import csv
import json
import logging
import os
import sys
import time
import urllib.parse
import urllib.request
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc

# grpcio-tools compiles scoring.proto, which is beside this file, at start-up.
messages: Any
services: Any
messages, services = grpc.protos_and_services("scoring.proto")

MILLISECONDS_PER_DAY = 86_400_000
RECENT_DAYS = 90
HTTP_TIMEOUT_S = 30

logger = logging.getLogger("scoring_server")


class Scorer:
    """Implements nilhaven.scoring.v1.Scorer."""

    def __init__(self, levels_by_token: Mapping[bytes, int]) -> None:
        self.levels_by_token = levels_by_token

    def ScoreBatch(self, request: Any, context: grpc.ServicerContext) -> Any:
        today = request.unix_ms // MILLISECONDS_PER_DAY
        levels = [self.score_item(item, today) for item in request.items]
        return messages.ScoreBatchResponse(levels=levels)

    def score_item(self, item: Any, today: int) -> int:
        """Replace this method with the real model. It must not do I/O for each item."""
        if not item.HasField("features"):
            return 0
        if (level := self.levels_by_token.get(item.token)) is not None:
            return level
        is_mule = messages.CATEGORY_MULE_ACCOUNT in item.features.categories
        is_recent = today - item.features.confirmed_unix_day <= RECENT_DAYS
        return 1 + int(is_mule) + int(is_recent)


def read_cases(path: Path) -> dict[str, int]:
    """Returns the level of each report ID in a CSV file."""
    levels = {}
    with path.open(newline="", encoding="utf-8-sig") as file:
        reader = csv.DictReader(file)
        for row in reader:
            if not row.get("report_id") or row.get("level") not in {"1", "2", "3", "4"}:
                raise ValueError(
                    f"{path}:{reader.line_num}: expected a report_id and a level from 1 to 4"
                )
            levels[row["report_id"]] = int(row["level"])
    return levels


def fetch_reports(node_url: str, api_token: str) -> Iterator[dict[str, Any]]:
    """Yields every report of the member."""
    after = ""
    while after is not None:
        request = urllib.request.Request(
            f"{node_url.rstrip('/')}/v1/reports?after={urllib.parse.quote(after, safe='')}",
            headers={"Authorization": f"Bearer {api_token}"},
        )
        with urllib.request.urlopen(request, timeout=HTTP_TIMEOUT_S) as response:
            page = json.load(response)
        yield from page["reports"]
        after = page["next_after"]


def load_token_levels(cases: Path, node_url: str, api_token: str) -> dict[bytes, int]:
    """Returns the highest level of the live reports on each token that has a case."""
    levels_by_report = read_cases(cases)
    levels: dict[bytes, int] = {}
    for report in fetch_reports(node_url, api_token):
        level = levels_by_report.get(report["report_id"])
        if level is not None and report["state"] == "live":
            for token in map(bytes.fromhex, report["tokens"]):
                levels[token] = max(level, levels.get(token, 0))
    return levels


def start_server(scorer: Scorer, port: int) -> tuple[grpc.Server, int]:
    """Serves `scorer` on loopback, and returns the server and its port."""
    # Beyond the limit, calls fail at once instead of queueing until they are too late.
    server = grpc.server(
        ThreadPoolExecutor(max_workers=2),
        maximum_concurrent_rpcs=64,
        options=[("grpc.so_reuseport", 0)],
    )
    services.add_ScorerServicer_to_server(scorer, server)
    port = server.add_insecure_port(f"127.0.0.1:{port}")
    server.start()
    return server, port


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="The node's API token is read from NILHAVEN_TOKEN."
    )
    parser.add_argument("--port", type=int, default=50051, help="loopback port")
    parser.add_argument("--cases", type=Path, help="CSV file: report_id,level")
    parser.add_argument("--node-url", help="a member node's HTTP API")
    parser.add_argument("--refresh-s", type=float, default=60, help="reload interval")
    arguments = parser.parse_args()
    api_token = os.environ.get("NILHAVEN_TOKEN", "")
    if arguments.cases and not (arguments.node_url and api_token):
        parser.error("--cases requires --node-url and NILHAVEN_TOKEN")
    logging.basicConfig(level=logging.INFO, stream=sys.stdout, format="%(message)s")

    scorer = Scorer({})
    server, port = start_server(scorer, arguments.port)
    logger.info("listening on 127.0.0.1:%d", port)
    try:
        while True:
            try:
                if arguments.cases:
                    scorer.levels_by_token = load_token_levels(
                        arguments.cases, arguments.node_url, api_token
                    )
                    logger.info("loaded %d tokens", len(scorer.levels_by_token))
            except (OSError, ValueError) as error:
                logger.warning("cannot reload the cases: %s", error)
            time.sleep(arguments.refresh_s)
    except KeyboardInterrupt:
        server.stop(grace=1).wait()


if __name__ == "__main__":
    main()
