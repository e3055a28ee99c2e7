"""The command line. The exit status is 1 if a promise is broken."""

import argparse
import asyncio
import json
import sys
from pathlib import Path

from .checker import check_history, print_findings
from .client import Client
from .cluster import configure_scorers, load_cluster
from .heartbeats import load_downtimes, write_heartbeats
from .history import Downtime, History, Phase, load_history, save_history
from .padding import pad_log
from .runs import run_local, run_remote
from .scan import scan_node
from .scenarios import SCENARIO_NAMES


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promise_check")
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a cluster, inject faults, record and check")
    configure = commands.add_parser("configure", help="give a prepared cluster auditable scorers")
    record = commands.add_parser("record", help="record a history from a running cluster")
    check = commands.add_parser("check", help="check a recorded history")
    scan = commands.add_parser("scan", help="search one host's files for leaked identifiers")
    heartbeat = commands.add_parser("heartbeat", help="log the times at which a host runs")
    heartbeat.add_argument("--log", type=Path, required=True, help="the file to append to")
    pad = commands.add_parser("pad", help="make a member's store purge its Raft log")
    pad.add_argument("--member", type=int, required=True, help="the member's index")
    for command in (local, configure, record, scan, heartbeat, pad):
        command.add_argument("--dir", type=Path, required=True, help="the cluster directory")
    for command in (local, record, check):
        command.add_argument("--history", type=Path, required=True, help="a .jsonl.gz file")
    for command in (local, record):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--query-rate", type=float, default=50, help="query cases per second")
        command.add_argument(
            "--report-rate", type=float, default=15, help="report cases per second"
        )
        command.add_argument("--audit-concurrency", type=int, default=8)
    local.add_argument("--binary", required=True, help="the nilhaven executable")
    local.add_argument("--scenarios", nargs="+", choices=SCENARIO_NAMES, default=SCENARIO_NAMES)
    local.add_argument("cluster_options", nargs="*", help="options of `cluster up`, after --")
    record.add_argument("--duration-s", type=float, required=True)
    check.add_argument("--faults", type=Path, help="a JSON list; see docs/promise-check.md")
    check.add_argument("--heartbeats", type=Path, nargs="+", default=[], help="the hosts' logs")
    for command in (scan, heartbeat):
        command.add_argument("--host", required=True)
    for command in (local, scan):
        command.add_argument("--decryptor", type=Path, help="the example program decrypt_store")
    options = parser.parse_args()
    if options.command in ("local", "scan"):
        directory = Path(options.binary).parent if "binary" in options else Path("target/release")
        options.decryptor = (options.decryptor or directory / "examples/decrypt_store").resolve()
        if not options.decryptor.is_file():
            parser.error(
                f"{options.decryptor} is missing: run `cargo build --release -p nilhaven "
                "--example decrypt_store`, or pass --decryptor"
            )
    return options


def add_faults(history: History, path: Path) -> None:
    for fault in json.loads(path.read_text()):
        if "name" in fault:
            flags = {
                key: fault.get(key, False) for key in ("has_wrong_clocks", "expects_consistency")
            }
            history.phases.append(Phase(fault["name"], fault["start_s"], **flags))
        if "confirmed_s" in fault:
            history.lag_periods_s.append((fault["start_s"], fault["confirmed_s"]))
        for node in fault.get("stopped", []):
            history.downtimes.append(Downtime(node, fault["start_s"], fault["end_s"]))
        for node in fault.get("paused", []):
            history.downtimes.append(
                Downtime(node, fault["start_s"], fault["end_s"], is_pause=True)
            )


def main() -> int:
    options = parse_options()
    if options.command == "configure":
        configure_scorers(options.dir)
        return 0
    if options.command == "pad":
        cluster = load_cluster(options.dir)
        asyncio.run(pad_log(Client(cluster.ca_file), cluster.members[options.member]))
        return 0
    if options.command in ("scan", "heartbeat"):
        cluster = load_cluster(options.dir)
        nodes = [node for node in cluster.list_nodes() if node.host == options.host]
        if not nodes:
            sys.exit(f"{options.dir} has no node on the host {options.host}")
        if options.command == "heartbeat":
            write_heartbeats(options.log, [node.name for node in nodes])
        messages = [
            message for node in nodes for message in scan_node(cluster, node, options.decryptor)
        ]
        print(*messages, f"nodes: {len(nodes)}, violations: {len(messages)}", sep="\n")
        return int(bool(messages))
    if options.command == "check":
        history = load_history(options.history)
        if options.faults:
            add_faults(history, options.faults)
        for path in options.heartbeats:
            history.downtimes += load_downtimes(path)
    else:
        run_cluster = run_local if options.command == "local" else run_remote
        history = asyncio.run(run_cluster(options))
        save_history(history, options.history)
        if options.command == "record":
            return 0
    findings = check_history(history)
    print_findings(history, findings)
    return int(bool(findings.violations))


if __name__ == "__main__":
    sys.exit(main())
