"""Times search, tokens, purge and compaction through HTTP and the CLI, on a running local cluster.

The member must have no reports. A fifth of the generated reports share one identifier, and a tenth
have expired. It needs the Python client.
"""

import argparse
import hashlib
import json
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

from nilhaven import Client, Identifier


def create_device(index: int) -> str:
    return "hot-device" if index % 5 == 0 else hashlib.sha256(b"%d" % index).hexdigest()[:24]


def write_history(path: Path, row_count: int) -> None:
    with path.open("w") as file:
        file.write("report_id,type,value,category,confirmed_at,expires_at\n")
        for index in range(row_count):
            expiry = {1: "2024-02-01", 11: "2024-04-01"}.get(index % 20, "")
            file.write(f"case-{index},device,{create_device(index)},other,2024-01-25,{expiry}\n")


def measure_call(label: str, call: Callable[[int], object], call_count: int = 1) -> None:
    durations_ms = []
    for index in range(call_count):
        start = time.perf_counter()
        call(index)
        durations_ms.append(1000 * (time.perf_counter() - start))
    print(f"{label:<32} {statistics.median(durations_ms):9.1f} ms", flush=True)


def measure_features(client: Client, run_command: Callable[[str], object]) -> None:
    def count_reports(device: str) -> int:
        return sum(1 for _ in client.search_reports(Identifier("device", device)))

    hot, march = Identifier("device", "hot-device"), datetime(2024, 3, 1, tzinfo=UTC)
    print(f"{count_reports(hot.value)} reports on the hot identifier")
    measure_call("search, HTTP", lambda index: count_reports(create_device(5 * index + 2)), 100)
    measure_call(
        "search, CLI", lambda _: run_command(f"report search device:{create_device(2)}"), 9
    )
    measure_call("hot search, first page, HTTP", lambda _: next(client.search_reports(hot)), 9)
    measure_call(
        "hot search, all pages, CLI", lambda _: run_command("report search device:hot-device"), 3
    )
    measure_call("retract, HTTP", lambda index: client.retract_report(f"case-{5 * index + 3}"), 20)
    measure_call("retract, CLI", lambda index: run_command(f"report retract case-{5 * index}"), 9)
    measure_call("create token, HTTP", lambda index: client.create_token(f"h{index}", ["query"]), 9)
    measure_call(
        "create token, CLI", lambda index: run_command(f"token create c{index} --scope query"), 9
    )
    measure_call("revoke token, HTTP", lambda index: client.revoke_token(f"h{index}"), 9)
    measure_call("revoke token, CLI", lambda index: run_command(f"token revoke c{index}"), 9)
    measure_call("purge a twentieth, HTTP", lambda _: client.purge_reports(march))
    measure_call(
        "purge a twentieth, CLI", lambda _: run_command("report purge --expired-before now")
    )
    measure_call("compact and wait, CLI", lambda _: run_command("compact"), 3)
    measure_call("request a compaction, HTTP", lambda _: client.request_compaction())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/nilhaven")
    parser.add_argument("--dir", required=True, help="directory of `nilhaven cluster up`")
    parser.add_argument("--rows", type=int, default=1_000_000, help="0 uses an earlier import")
    parser.add_argument("--member", default="m00")
    args = parser.parse_args()
    members = json.loads(Path(args.dir, "cluster.json").read_text())["members"]
    member = next(member for member in members if member["id"] == args.member)

    def run_command(arguments: str) -> None:
        command = [args.binary, *arguments.split(), "--dir", args.dir, "--member", args.member]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    if args.rows:
        with tempfile.TemporaryDirectory() as directory:
            write_history(Path(directory, "history.csv"), args.rows)
            measure_call("import", lambda _: run_command(f"import {directory}/history.csv"))
    with Client([node["url"] for node in member["nodes"]], member["api_token"]) as client:
        measure_features(client, run_command)


if __name__ == "__main__":
    main()
