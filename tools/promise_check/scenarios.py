"""Fault scenarios for a cluster on this machine. Each stays within the fault model."""

import asyncio
import json
import random
import re
import signal
from collections.abc import Awaitable, Callable, Sequence
from datetime import UTC, datetime, timedelta

from .audit import fetch_final_votes, wait_until_covered
from .cluster import Node
from .padding import pad_log
from .processes import Processes, replace_boot_id
from .recorder import Recorder
from .report_model import VISIBILITY_S
from .workload import Workload

SNAPSHOT_PATTERN = re.compile(r"^nilhaven_store_snapshots_received_total [1-9]", re.MULTILINE)
# Long enough that the writes just before a fault must count during it.
OUTAGE_S = VISIBILITY_S + 3
COMMIT_TIMEOUT_S = 60
DIRECTIONS = ("partition_inbound", "partition_outbound")
# Scenarios that leave every member enough holders, so that no verdict may change.
CONSISTENCY_SCENARIO_NAMES = (
    "stall_members",
    "stop_members",
    "partition_member_links",
    "pause_uplinks",
    "kill_uplinks",
)
# Scenarios in which most aggregators have a wrong clock, so that a valid query ID may be rejected.
CLOCK_SCENARIO_NAMES = (
    "skew_all_clocks",
    "restart_with_wrong_clocks",
    "purge_with_wrong_clocks",
    "reboot_with_wrong_clocks",
)
# Longer than the 10 s for which siblings avoid an uplink node that has fallen silent.
UPLINK_CYCLE_S = 12
# Moves a clock past the retention period, but not past the reports' expiry.
SMALL_OFFSET_S = 2 * 3600
LARGE_OFFSET_S = 30 * 86_400
TAKEOVER_PATTERN = re.compile(
    r'^nilhaven_coordinated_queries_total\{origin="takeover"\} (\d+)', re.MULTILINE
)


class Scenarios:
    def __init__(
        self, recorder: Recorder, workload: Workload, processes: Processes, seed: int
    ) -> None:
        self._recorder = recorder
        self._workload = workload
        self._processes = processes
        self._random = random.Random(seed)
        self._members = recorder.cluster.members
        self._aggregators = recorder.cluster.aggregators

    async def _shuffle_groups(self) -> list[list[Node]]:
        """Returns the committee, then each member's nodes, in random order with a leader first."""
        groups = [self._random.sample(self._aggregators, len(self._aggregators))]
        for nodes in self._members:
            status = json.loads(await self._recorder.client.get_text(nodes[0], "/v1/status"))
            leader = nodes[status["store"]["leader"] or 0]
            shuffled = self._random.sample(nodes, len(nodes))
            groups.append(sorted(shuffled, key=lambda node: node != leader))
        return groups

    async def _select_minorities(self) -> list[Node]:
        return [node for group in await self._shuffle_groups() for node in group[: len(group) // 2]]

    async def _restart_nodes(self, nodes: list[Node], downtime_s: float) -> None:
        await self._processes.kill_nodes(nodes)
        await asyncio.sleep(downtime_s)
        self._processes.start_nodes(nodes)

    async def _restart_with_bad_disks(self, restarts_whole_groups: bool) -> None:
        """Gives each group an old and an empty disk; a committee of three gets the old one only."""
        groups = await self._shuffle_groups()
        old = [group[0] for group in groups]
        empty = [group[1] for group in groups[len(self._aggregators) < 5 :]]
        await self._processes.back_up_disks(old)
        await asyncio.sleep(4)
        nodes = self._recorder.cluster.list_nodes() if restarts_whole_groups else old + empty
        await fetch_final_votes(self._recorder, old + empty)
        await self._processes.kill_nodes(nodes)
        for node in old:
            await self._processes.restore_disk(node)
        for node in empty:
            await self._processes.erase_disk(node)
        # The nodes with bad disks get a chance to form a group without the others.
        self._processes.start_nodes(old + empty)
        for node in self._random.sample(nodes, len(nodes)):
            if node not in old + empty:
                await asyncio.sleep(0.15)
                self._processes.start_nodes([node])

    async def _restart_majorities_first(self, restores_disk: bool) -> None:
        """Restarts a majority of each group of which one node has the latest writes.

        With `restores_disk` that node loses them too, so the majority must wait for the others.
        """
        groups = await self._shuffle_groups()
        lagging = [node for group in groups for node in group[len(group) // 2 + 1 :]]
        overlapping = [group[len(group) // 2] for group in groups]
        current = [node for group in groups for node in group[: len(group) // 2]]
        await self._processes.kill_nodes(lagging)
        await self._processes.back_up_disks(overlapping if restores_disk else [])
        await asyncio.sleep(4)
        await fetch_final_votes(self._recorder, overlapping if restores_disk else [])
        await self._processes.kill_nodes(overlapping + current)
        for node in overlapping if restores_disk else []:
            await self._processes.restore_disk(node)
        self._processes.start_nodes(lagging + overlapping)
        await asyncio.sleep(OUTAGE_S + 4)
        self._processes.start_nodes(current)

    async def _set_injection(self, nodes: list[Node], injection: dict[str, object]) -> None:
        for node in nodes:
            client = self._recorder.client
            response = await client.send_request(node, "PUT", "/v1/injection", injection)
            if not 200 <= response.status < 300:
                raise RuntimeError(f"PUT /v1/injection at {node.name} gave {response.status}")

    async def _stop_member_during(self, run_fault: Callable[[], Awaitable[None]]) -> None:
        """Keeps member 1 down, and runs the fault once its last reports must count."""
        await self._processes.kill_nodes(self._members[1])
        await asyncio.sleep(OUTAGE_S)
        await run_fault()
        await asyncio.sleep(8)
        self._processes.start_nodes(self._members[1])

    async def _partition_from_member(
        self, nodes: list[Node], member: int, directions: Sequence[str] = DIRECTIONS
    ) -> None:
        injection: dict[str, object] = dict.fromkeys(directions, True)
        await self._set_injection(nodes, injection | {"partition_members": [member]})

    async def _pause_nodes(self, nodes: list[Node], pause_s: float) -> None:
        self._processes.pause_nodes(nodes)
        await asyncio.sleep(pause_s)
        self._processes.resume_nodes(nodes)

    async def _count_takeovers(self) -> int:
        client = self._recorder.client
        texts = [await client.get_text(node, "/metrics") for node in self._aggregators]
        return sum(int(count) for text in texts for count in TAKEOVER_PATTERN.findall(text))

    def _set_clocks(self, nodes: list[Node], offset_s: int) -> None:
        for node in nodes:
            self._processes.clocks.set_offset(node.name, offset_s)

    def _set_all_clocks(self, offset_s: int) -> None:
        self._set_clocks(self._recorder.cluster.list_nodes(), offset_s)
        self._recorder.clock_offset_s = offset_s

    async def _purge_reports(self, offset_s: int) -> None:
        """Asks every member node to erase what has expired by a clock that is `offset_s` ahead."""
        wrong_time = datetime.now(UTC) + timedelta(seconds=offset_s)
        document = {"expired_before": wrong_time.isoformat(timespec="seconds")}
        nodes = [node for nodes in self._members for node in nodes]
        send_request = self._recorder.client.send_request
        responses = await asyncio.gather(
            *(send_request(node, "POST", "/v1/report-purges", document) for node in nodes)
        )
        for node, response in zip(nodes, responses, strict=True):
            evidence = f"a purge at {node.name} gave {response.status}: {response.body}"
            if response.status not in (200, 503):
                self._recorder.record_failure("P7", f"inconclusive: {evidence}")
            elif response.status == 200 and json.loads(response.body)["purged"]:
                self._recorder.record_failure("P7", evidence)

    async def _run_member_on_backups(self, member: int) -> None:
        """Runs every node of `member` on its backup, then returns the leader's real directory.

        Meanwhile the committee restarts, and later the holders, which then cover it no longer.
        """
        nodes = self._members[member]
        leader = (await self._shuffle_groups())[1 + member][0]
        await self._processes.kill_nodes(nodes)
        for node in nodes:
            self._processes.swap_disk(node)
        self._processes.start_nodes(nodes)
        await asyncio.sleep(OUTAGE_S)
        await self._restart_nodes(self._aggregators + nodes, 0)
        await asyncio.sleep(OUTAGE_S)
        others = [node for group in self._members for node in group if node not in nodes]
        await self._restart_nodes(others, 0)
        await asyncio.sleep(OUTAGE_S)
        await self._processes.kill_nodes([leader])
        self._processes.swap_disk(leader)
        self._processes.start_nodes([leader])

    async def stall_members(self) -> None:
        """Pauses all nodes of one member at a time, for less and more than the deadline."""
        for pause_s in (0.03, 0.08, 0.15, 0.3, 1, 2.5) * 2:
            await self._pause_nodes(self._random.choice(self._members), pause_s)
            await asyncio.sleep(0.7)

    async def stop_members(self) -> None:
        """Kills one member, and after its return shuts another one down."""
        members = self._random.sample(self._members, 2)
        for nodes, number in zip(members, (signal.SIGKILL, signal.SIGTERM), strict=True):
            await self._processes.kill_nodes(nodes, number)
            await asyncio.sleep(OUTAGE_S)
            self._processes.start_nodes(nodes)
            await self._recorder.client.wait_until_ready(nodes)

    async def partition_member_links(self) -> None:
        """Partitions each aggregator from another member: in each direction, then in both."""
        for directions in (DIRECTIONS[:1], DIRECTIONS[1:], DIRECTIONS):
            for index, node in enumerate(self._aggregators):
                await self._partition_from_member([node], index % len(self._members), directions)
            await asyncio.sleep(OUTAGE_S)
            await self._set_injection(self._aggregators, {})
            await asyncio.sleep(2)

    async def partition_member_from_majority(self) -> None:
        """Leaves one member a minority of the aggregators, and another one the rest."""
        minority_count = len(self._aggregators) // 2
        await self._partition_from_member(self._aggregators[minority_count:], 0)
        await self._partition_from_member(self._aggregators[:minority_count], 2)
        await asyncio.sleep(OUTAGE_S + 2)
        await self._set_injection(self._aggregators, {})

    async def partition_leaders_from_siblings(self) -> None:
        """Every deposed store leader still reaches the aggregators, with stale levels."""
        leaders = [group[0] for group in (await self._shuffle_groups())[1:]]
        for member, leader in enumerate(leaders):
            await self._partition_from_member([leader], member)
        await asyncio.sleep(OUTAGE_S + 4)
        await self._set_injection(leaders, {})

    async def kill_minorities(self) -> None:
        await self._restart_nodes(await self._select_minorities(), 4)

    async def pause_minorities(self) -> None:
        await self._pause_nodes(await self._select_minorities(), 8)

    async def pause_coordinators(self) -> None:
        """Resumes coordinators before, during and after the takeover of their queries."""
        for pause_s in (0.02, 0.04, 0.06, 0.09, 0.13, 0.25) * 4:
            count = self._random.randint(1, len(self._aggregators) // 2)
            await self._pause_nodes(self._random.sample(self._aggregators, count), pause_s)
            await asyncio.sleep(0.5)

    async def provoke_false_takeovers(self) -> None:
        """Pauses any number of aggregators for 10 to 60 ms, several times a second."""
        initial_count = await self._count_takeovers()
        for _ in range(150):
            count = self._random.choice(
                [1, 1, 1, 2, self._random.randint(1, len(self._aggregators))]
            )
            nodes = self._random.sample(self._aggregators, count)
            await self._pause_nodes(nodes, self._random.uniform(0.01, 0.06))
            await asyncio.sleep(self._random.uniform(0, 0.3))
        takeover_count = await self._count_takeovers() - initial_count
        print(f"queries taken over: {takeover_count}", flush=True)
        if not takeover_count:
            self._recorder.record_failure("P2", "inconclusive: no query was taken over")

    async def pause_uplinks(self) -> None:
        """Pauses the node that sends its siblings' queries, in one member at a time."""
        for nodes in self._members * 3:
            pause_s = self._random.choice([0.02, 0.04, 0.08, 0.15, 0.4, 1])
            await self._pause_nodes(nodes[:1], pause_s)
            await asyncio.sleep(UPLINK_CYCLE_S / len(self._members))

    async def kill_uplinks(self) -> None:
        for nodes in self._members * 2:
            number = self._random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
            await self._processes.kill_nodes(nodes[:1], number)
            await asyncio.sleep(UPLINK_CYCLE_S / len(self._members))
            self._processes.start_nodes(nodes[:1])

    async def skew_single_clocks(self) -> None:
        """Moves each store leader's clock, then one aggregator's, past the reports' expiry."""
        aggregator, *leaders = [group[0] for group in await self._shuffle_groups()]
        for nodes in (leaders, [aggregator]):
            for offset_s in (LARGE_OFFSET_S, -LARGE_OFFSET_S):
                self._set_clocks(nodes, offset_s)
                await asyncio.sleep(4)
            # Without aggregators, a member node has no other clock than its own.
            self._set_clocks(nodes, LARGE_OFFSET_S)
            await self._restart_nodes(self._aggregators, OUTAGE_S)
            await asyncio.sleep(5)
            self._set_clocks(nodes, 0)
            await asyncio.sleep(2)

    async def skew_all_clocks(self) -> None:
        """Makes all clocks jump together, twice to each time, and then independently."""
        for offset_s in (SMALL_OFFSET_S, -SMALL_OFFSET_S) * 2:
            self._set_all_clocks(offset_s)
            await asyncio.sleep(5)
        self._set_all_clocks(0)
        for _ in range(30):
            for node in self._recorder.cluster.list_nodes():
                offsets_s = [0, 0, 0, 3, -3, 25, -25, 45, SMALL_OFFSET_S, -SMALL_OFFSET_S]
                self._set_clocks([node], self._random.choice(offsets_s))
            await asyncio.sleep(0.5)
        self._set_all_clocks(0)

    async def restart_with_wrong_clocks(self) -> None:
        """Restarts every node from bad disks while all clocks are ahead, and in an outage."""
        self._set_all_clocks(SMALL_OFFSET_S)
        await self._restart_with_bad_disks(restarts_whole_groups=True)
        await self._recorder.client.wait_until_ready(self._recorder.cluster.list_nodes())
        await wait_until_covered(self._recorder)

        async def correct_clocks() -> None:
            self._set_all_clocks(0)
            await self._restart_nodes(self._aggregators, 1)

        await self._stop_member_during(correct_clocks)

    async def empty_member_disks(self) -> None:
        for node in self._members[2]:
            self._processes.delete_backup(node)
        await self._run_member_on_backups(2)

    async def roll_back_member_disks(self) -> None:
        await self._processes.back_up_disks(self._members[3])
        await asyncio.sleep(4)
        await self._run_member_on_backups(3)

    async def install_snapshots(self) -> None:
        """Replaces two disks of member 0 after its log was purged, so both need a snapshot."""
        client = self._recorder.client
        old, empty, *others = self._members[0]
        await self._processes.back_up_disks([old])
        await pad_log(client, others)
        await asyncio.sleep(3)
        await self._processes.kill_nodes([old, empty])
        await self._processes.restore_disk(old)
        await self._processes.erase_disk(empty)
        self._processes.start_nodes([old, empty])
        await client.wait_until_ready([old, empty])
        for node in (old, empty):
            if SNAPSHOT_PATTERN.search(await client.get_text(node, "/metrics")) is None:
                self._recorder.record_failure("P6", f"inconclusive: {node.name} got no snapshot")
        await self._restart_nodes(others[: len(self._members[0]) // 2], 6)

    async def interrupt_snapshots(self) -> None:
        """Empties a disk of member 0, and kills or pauses any of its nodes during the transfer."""
        nodes = self._members[0]
        await pad_log(self._recorder.client, nodes)
        for receiver in self._random.sample(nodes, 3):
            await self._processes.kill_nodes([receiver])
            await self._processes.erase_disk(receiver)
            self._processes.start_nodes([receiver])
            for _ in range(5):
                await asyncio.sleep(self._random.uniform(0.3, 2))
                node = self._random.choice([receiver, self._random.choice(nodes)])
                interrupt = self._random.choice([self._restart_nodes, self._pause_nodes])
                await interrupt([node], self._random.choice([0.1, 3]))
            await self._recorder.client.wait_until_ready(nodes)

    async def partition_minorities(self) -> None:
        for direction in DIRECTIONS:
            nodes = await self._select_minorities()
            await self._set_injection(nodes, {direction: True})
            await asyncio.sleep(7)
            await self._set_injection(nodes, {})
            await self._recorder.client.wait_until_ready(nodes)

    async def replace_disks(self) -> None:
        await self._restart_with_bad_disks(restarts_whole_groups=False)

    async def restart_all_with_bad_disks(self) -> None:
        await self._restart_with_bad_disks(restarts_whole_groups=True)

    async def restart_majorities(self) -> None:
        await self._restart_majorities_first(restores_disk=False)

    async def restart_stale_majorities(self) -> None:
        await self._restart_majorities_first(restores_disk=True)

    async def stop_too_many_members(self) -> None:
        members = self._members[self._recorder.history.setup.min_responders - 1 :]
        await self._restart_nodes([node for nodes in members for node in nodes], 4)

    async def stop_holders_in_outage(self) -> None:
        """Restarts the other members two at a time, so that they lose member 1's tables."""

        async def restart_holders() -> None:
            for index in range(2, len(self._members), 2):
                nodes = [node for nodes in self._members[index : index + 2] for node in nodes]
                await self._restart_nodes(nodes, 2)
                await self._recorder.client.wait_until_ready(nodes)

        await self._stop_member_during(restart_holders)

    async def stop_owner_of_stale_tables(self) -> None:
        """Kills member 1 after writes that its holders and a minority of aggregators missed."""
        owner = self._members[1]
        holders = [node for nodes in self._members for node in nodes if node not in owner]
        stale_aggregators = self._aggregators[: len(self._aggregators) // 2]
        await self._processes.back_up_disks(stale_aggregators)
        self._processes.pause_nodes(holders)
        await asyncio.sleep(OUTAGE_S)
        await fetch_final_votes(self._recorder, stale_aggregators)
        await self._processes.kill_nodes(owner + self._aggregators)
        for node in stale_aggregators:
            await self._processes.restore_disk(node)
        self._processes.start_nodes(self._aggregators)
        self._processes.resume_nodes(holders)
        await asyncio.sleep(2 * OUTAGE_S)
        self._processes.start_nodes(owner)

    async def stop_owner_during_import(self) -> None:
        """Kills member 1 while an import lets it acknowledge writes that its holders lack."""
        padding = asyncio.create_task(pad_log(self._recorder.client, self._members[1]))
        await asyncio.sleep(4)
        await self._processes.kill_nodes(self._members[1])
        padding.cancel()
        await asyncio.sleep(OUTAGE_S)
        self._processes.start_nodes(self._members[1])

    async def roll_committee_in_outage(self) -> None:
        async def roll_committee() -> None:
            for node in self._aggregators:
                await self._processes.kill_nodes([node], signal.SIGTERM)
                self._processes.start_nodes([node])
                await self._recorder.client.wait_until_ready([node])

        await self._stop_member_during(roll_committee)

    async def restart_committee_in_outage(self) -> None:
        await self._stop_member_during(lambda: self._restart_nodes(self._aggregators, 1))

    async def restart_all_in_outage(self) -> None:
        nodes = [node for node in self._recorder.cluster.list_nodes() if node.member != 1]
        await self._stop_member_during(lambda: self._restart_nodes(nodes, 1))

    async def interrupt_recoveries(self) -> None:
        """Kills random nodes faster than they recover."""
        nodes = self._recorder.cluster.list_nodes()
        for _ in range(25):
            await self._restart_nodes(self._random.sample(nodes, len(nodes) // 6), 0)
            await asyncio.sleep(self._random.uniform(0, 0.8))

    async def kill_replicas_during_import(self) -> None:
        """Kills a minority of member 0 with its leader, or all of it, while batches are applied."""
        nodes = self._members[0]
        for count in (len(nodes) // 2, len(nodes)) * 6:
            selected = (await self._shuffle_groups())[1][:count]
            imports = []
            # An acknowledgement comes long after the apply, so the kill does not wait for one.
            for _ in range(4):
                imports.append(asyncio.create_task(self._workload.import_reports(0)))
                await asyncio.sleep(self._random.uniform(0.02, 0.15))
            await self._restart_nodes(selected, 0)
            await self._recorder.client.wait_until_ready(nodes)
            await asyncio.gather(*imports)

    async def kill_owner_during_staging(self) -> None:
        """Kills member 1's leader, or all of it, before, during and after a staged commit."""
        nodes = self._members[1]
        for count, timeout_s in ((1, 0.5), (len(nodes), 1), (1, 2), (len(nodes), 30)):
            selected = (await self._shuffle_groups())[2][:count]
            staging = asyncio.create_task(self._workload.import_reports(1, is_staged=True))
            await asyncio.wait([staging], timeout=timeout_s)
            await self._restart_nodes(selected, OUTAGE_S if count > 1 else 0)
            await self._recorder.client.wait_until_ready(nodes)
            _, pending = await asyncio.wait([staging], timeout=COMMIT_TIMEOUT_S)
            if pending:
                raise TimeoutError(f"staged batches are uncommitted after {COMMIT_TIMEOUT_S} s")

    async def purge_with_wrong_clocks(self) -> None:
        """Purges while all clocks are past the reports' expiry, also after a restart."""
        self._set_all_clocks(LARGE_OFFSET_S)
        await asyncio.sleep(OUTAGE_S)
        await self._purge_reports(LARGE_OFFSET_S)
        await self._restart_with_bad_disks(restarts_whole_groups=True)
        await self._recorder.client.wait_until_ready(self._recorder.cluster.list_nodes())
        for _ in range(3):
            await self._purge_reports(LARGE_OFFSET_S)
            await asyncio.sleep(5)
        self._set_all_clocks(0)

    async def reboot_with_wrong_clocks(self) -> None:
        """Reboots all of member 1 while all clocks are past the reports' expiry.

        The second time the committee restarts too, so that no uptime covers the member's downtime.
        """
        for other_nodes in ([], self._aggregators):
            nodes = self._members[1] + other_nodes
            await self._processes.kill_nodes(nodes)
            self._set_all_clocks(LARGE_OFFSET_S)
            for node in self._members[1]:
                replace_boot_id(node)
            self._processes.start_nodes(nodes)
            await asyncio.sleep(2 * OUTAGE_S)
            self._set_all_clocks(0)
            await self._recorder.client.wait_until_ready(self._recorder.cluster.list_nodes())
            await wait_until_covered(self._recorder)


SCENARIO_NAMES = [name for name in vars(Scenarios) if not name.startswith("_")]
