"""An example of a member's own scoring service. See docs/scoring.md.

The member's case file assigns a level to each report ID. An identifier without a case is scored
from its features. After editing the file, run `nilhaven rescore` or wait for the next sweep.
"""

import argparse
import csv
import logging
from collections.abc import Mapping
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


class Scorer:
    """Implements nilhaven.scoring.v1.Scorer."""

    def __init__(self, cases_path: Path | None) -> None:
        self.cases_path = cases_path

    def ScoreBatch(self, request: Any, context: grpc.ServicerContext) -> Any:
        # No query waits for this call, so it may read a file or a database.
        case_levels = read_cases(self.cases_path) if self.cases_path else {}
        today = request.unix_ms // MILLISECONDS_PER_DAY
        levels = [self.score_item(item, case_levels, today) for item in request.items]
        return messages.ScoreBatchResponse(levels=levels)

    def score_item(self, item: Any, case_levels: Mapping[str, int], today: int) -> int:
        """Replace this method with the real model."""
        if report_ids := case_levels.keys() & set(item.report_ids):
            return max(case_levels[report_id] for report_id in report_ids)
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


def start_server(scorer: Scorer, port: int) -> tuple[grpc.Server, int]:
    """Serves `scorer` on loopback, and returns the server and its port."""
    server = grpc.server(ThreadPoolExecutor(max_workers=8), options=[("grpc.so_reuseport", 0)])
    services.add_ScorerServicer_to_server(scorer, server)
    port = server.add_insecure_port(f"127.0.0.1:{port}")
    server.start()
    return server, port


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=50051, help="loopback port")
    parser.add_argument("--cases", type=Path, help="CSV file: report_id,level")
    arguments = parser.parse_args()
    # grpc logs the exceptions of ScoreBatch, such as an invalid case file.
    logging.basicConfig()

    server, port = start_server(Scorer(arguments.cases), arguments.port)
    print(f"listening on 127.0.0.1:{port}", flush=True)
    try:
        server.wait_for_termination()
    except KeyboardInterrupt:
        server.stop(grace=1).wait()


if __name__ == "__main__":
    main()
