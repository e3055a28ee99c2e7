"""Starts, signals and damages the node processes of a cluster on this machine."""

import asyncio
import json
import shutil
import signal
import subprocess
import uuid
from collections.abc import Sequence
from math import inf
from pathlib import Path

from .client import read_clock
from .cluster import Cluster, Node
from .history import Downtime
from .wall_clocks import WallClocks


def get_backup_directory(node: Node) -> Path:
    return node.data_directory.with_name("old-data")


def replace_boot_id(node: Node) -> None:
    """Makes the observed time of the stopped member `node` one from an earlier boot."""
    path = node.data_directory.with_name("manifests") / "clock.json"
    document = json.loads(path.read_text())
    document["content"]["boot_id"] = f"{uuid.uuid4()}\n"
    path.write_text(json.dumps(document))


def copy_directory(source: Path, destination: Path) -> None:
    """Keeps the inodes of the directories in `destination`, as a volume's rollback does."""
    for path in sorted(destination.rglob("*"), reverse=True):
        if not path.is_dir():
            path.unlink()
        elif not (source / path.relative_to(destination)).is_dir():
            path.rmdir()
    # cp keeps the holes of preallocated files.
    subprocess.run(["cp", "-aT", source, destination], check=True)


class Processes:
    def __init__(self, cluster: Cluster, binary: str) -> None:
        self._cluster = cluster
        self._binary = binary
        self.clocks = WallClocks(cluster.directory / "clocks")
        self._children: dict[Node, subprocess.Popen[bytes]] = {}
        self._open_downtimes: dict[Node, Downtime] = {}
        self.downtimes: list[Downtime] = []

    def _begin_downtime(self, node: Node, is_pause: bool) -> None:
        if node not in self._open_downtimes:
            self._open_downtimes[node] = Downtime(node.name, read_clock(), inf)
            self.downtimes.append(self._open_downtimes[node])
        self._open_downtimes[node].is_pause = is_pause

    def _end_downtime(self, node: Node) -> None:
        if downtime := self._open_downtimes.pop(node, None):
            downtime.end_s = read_clock()

    def start_nodes(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            command = [self._binary, *node.command[1:]]
            environment = self.clocks.create_environment(node.name)
            with self._cluster.get_log_path(node).open("ab") as log:
                self._children[node] = subprocess.Popen(
                    command, stdout=log, stderr=log, env=environment
                )
            self._end_downtime(node)

    async def kill_nodes(self, nodes: Sequence[Node], number: int = signal.SIGKILL) -> None:
        """Sends the signal `number`, and waits for the processes to exit."""
        for node in nodes:
            self._begin_downtime(node, is_pause=False)
            self._children[node].send_signal(number)
        for node in nodes:
            await asyncio.to_thread(self._children[node].wait)
            del self._children[node]

    def pause_nodes(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            self._begin_downtime(node, is_pause=True)
            self._children[node].send_signal(signal.SIGSTOP)

    def resume_nodes(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            self._children[node].send_signal(signal.SIGCONT)
            self._end_downtime(node)

    async def back_up_disks(self, nodes: Sequence[Node]) -> None:
        """Copies each data directory while its node is paused, like a volume snapshot."""
        for node in nodes:
            self.pause_nodes([node])
            await asyncio.sleep(0.02)
            await asyncio.to_thread(copy_directory, node.data_directory, get_backup_directory(node))
            self.resume_nodes([node])

    async def restore_disk(self, node: Node) -> None:
        await asyncio.to_thread(copy_directory, get_backup_directory(node), node.data_directory)

    async def erase_disk(self, node: Node) -> None:
        await asyncio.to_thread(shutil.rmtree, node.data_directory)

    def swap_disk(self, node: Node) -> None:
        """Exchanges the data directory of the stopped `node` with its backup, or an empty one."""
        data, backup = node.data_directory, get_backup_directory(node)
        backup.mkdir(mode=0o700, exist_ok=True)
        temporary = data.rename(data.with_name("swapped-data"))
        backup.rename(data)
        temporary.rename(backup)

    def delete_backup(self, node: Node) -> None:
        shutil.rmtree(get_backup_directory(node), ignore_errors=True)

    def list_crashes(self) -> list[str]:
        return [
            f"{node.name} exited by itself with status {child.returncode}"
            for node, child in self._children.items()
            if child.poll() is not None
        ]

    async def kill_all_nodes(self) -> None:
        await self.kill_nodes(list(self._children))
