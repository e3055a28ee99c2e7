"""A scoring service in the script's process."""

import contextlib
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import grpc

from .consortium import REPOSITORY_DIRECTORY, start_nodes, stop_nodes, wait_until

# grpcio-tools searches sys.path for scoring.proto.
sys.path.append(str(REPOSITORY_DIRECTORY / "crates/scoring/proto"))
messages, services = grpc.protos_and_services("scoring.proto")


@contextlib.contextmanager
def switch_to_service(member, score_item):
    """Restarts the nodes of `member` with a service. `score_item` returns an item's level."""

    def score_batch(request, _context):
        return messages.ScoreBatchResponse(levels=[score_item(item) for item in request.items])

    address = member.consortium.allocate_address()
    server = grpc.server(ThreadPoolExecutor(2))
    services.add_ScorerServicer_to_server(SimpleNamespace(ScoreBatch=score_batch), server)
    server.add_insecure_port(address)
    server.start()
    try:
        table = f'[scorer]\nkind = "grpc"\nurl = "http://{address}"\nsweep_interval_s = 86400\n'
        for node in member.nodes:
            path = node.directory / "node.toml"
            settings = re.sub(r"(?ms)^\[scorer\].*?(?=^\[|\Z)", "", path.read_text())
            path.write_text(f"{settings}\n{table}")
        stop_nodes(member.nodes)
        start_nodes(member.nodes)
        wait_until(
            lambda: not member.nodes[0].get_status()["store"]["scorer_overridden"],
            "the service is in effect",
        )
        yield
    finally:
        server.stop(None).wait()
