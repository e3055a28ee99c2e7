"""A power cut keeps only an unsynced write's later block in two logs, which is no loss.

In the control, it keeps neither block.
"""

import shutil
import signal
import struct
import zlib

from support.consortium import IS_CONTROL, create_query, run_scenario, stop_nodes, wait_until
from support.levels import IDENTIFIERS, wait_for_verdict

HEADER_BYTES = 28
FRAME_HEADER = struct.Struct("<4sII")
BLOCK_BYTES = 4096


def append_frame_after_hole(node):
    """Appends a block of zeros to the only segment, and then a valid copy of its first frame."""
    [path] = node.directory.glob("data/decisions/*.segment")
    content = path.read_bytes() + bytes(BLOCK_BYTES)
    marker, length, _ = FRAME_HEADER.unpack_from(content, HEADER_BYTES)
    body = content[HEADER_BYTES + FRAME_HEADER.size :][:length]
    checksum = zlib.crc32(struct.pack("<Q", len(content) - HEADER_BYTES) + body)
    path.write_bytes(content + FRAME_HEADER.pack(marker, length, checksum) + body)


def find_loss_reason(gateway):
    reasons = gateway.get_status().get("not_ready_reasons", [])
    return next((reason for reason in reasons if "empty or old disks" in reason), None)


def wait_for_final_answer(gateway, query):
    def send_query():
        answer = gateway.send_request("POST", "/v1/verdicts", query)[1]
        return answer.get("final") is not False and answer

    return wait_until(send_query, "the query gets a final answer or a problem")


def find_violation(consortium):
    consortium.start_cluster(member_count=2, min_responders=2)
    querier = consortium.members[0]
    wait_for_verdict(querier, complete=True)
    gateway, query = querier.nodes[0], create_query(IDENTIFIERS)
    first_answer = wait_for_final_answer(gateway, query)
    stop_nodes(consortium.list_nodes(), signal.SIGKILL)
    if not IS_CONTROL:
        for aggregator in consortium.aggregators[:2]:
            append_frame_after_hole(aggregator.nodes[0])
    for node in consortium.list_nodes():
        shutil.rmtree(node.runtime_directory)
        node.start()
    wait_until(
        lambda: "verdict" in gateway.send_query(IDENTIFIERS) or find_loss_reason(gateway),
        "the gateway gives a verdict or reports a loss",
    )
    if reason := find_loss_reason(gateway):
        return reason
    retry = wait_for_final_answer(gateway, query)
    return None if retry == first_answer else f"the retry gets {retry}"


run_scenario(find_violation)
