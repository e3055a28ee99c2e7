"""Open-loop traffic of queries and reports, with retries, races, amendments and retractions.

Each subject identifier belongs to one member and has at most three reports, so a lost or doubled
report changes its sum.
"""

import asyncio
import itertools
import random
import uuid
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from typing import Any, NamedTuple

from .client import read_clock
from .cluster import Node
from .history import (
    NO_RESPONSE,
    PAYMENT_PREFIX,
    SKEWED_ID_SUFFIX,
    Content,
    Exchange,
    suspend_content,
)
from .outcomes import Outcomes
from .probes import MEMBERS_PER_PROBE, get_probe_level, list_probes
from .recorder import Recorder
from .report_model import SAVED_OUTCOMES, VISIBILITY_S
from .scan import ERASED_MARKER, compute_marker

MAX_QUERY_IDENTIFIERS = 8
RETRY_DELAY_S = 1.0
RECENT_SUBJECT_COUNT = 300
IMPORT_BATCH_SIZE = 1000
QUERIED_SUBJECTS_PER_IMPORT = 25
LEVELS = (None, 1, 2, 3, 4)
REPORT_CASE_WEIGHTS = {
    **dict.fromkeys(["plain", "race", "conflict", "retract", "overtake", "batch", "amend"], 4),
    "stage": 1,
    "dispute": 1,
    "outcome": 4,
}

Operation = Callable[[Node], Awaitable[Exchange]]


class Dispute(NamedTuple):
    disputer: int
    dispute_id: str


def create_content(subject: str) -> Content:
    return Content(frozenset([subject]))


class Workload:
    def __init__(self, recorder: Recorder, seed: int) -> None:
        self._recorder = recorder
        self._setup = recorder.history.setup
        self._random = random.Random(seed)
        self._serial_numbers = itertools.count()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._stop_event = asyncio.Event()
        self._changed_subjects: deque[tuple[float, str]] = deque()
        self._sent_queries: list[tuple[int, str, list[str]]] = []
        self.probes = list_probes(self._setup)
        self.subjects: list[str] = []
        self.pending_retractions: list[tuple[int, str]] = []
        self.disputes: list[Dispute] = []
        self.outcomes = Outcomes(recorder, self._random)
        self.subjects_per_query = MAX_QUERY_IDENTIFIERS - len(self.probes)
        if self.subjects_per_query < 2:
            raise ValueError(f"member_count is {self._setup.member_count}, but the limit is 18")

    def select_node(self, member: int) -> Node:
        return self._random.choice(self._recorder.cluster.members[member])

    def create_query_id(self) -> str:
        # Unseeded, so that clients with equal seeds can share a cluster.
        random_bits = uuid.uuid4().int & ((1 << 76) - 1)
        offset_s = self._recorder.clock_offset_s * (random_bits & 1)
        timestamp_ms = int((read_clock() + offset_s) * 1000)
        query_id = str(uuid.UUID(int=timestamp_ms << 80 | 7 << 76 | random_bits))
        return query_id[: -len(SKEWED_ID_SUFFIX)] + SKEWED_ID_SUFFIX if offset_s else query_id

    def _create_name(self, kind: str) -> str:
        return f"{self._setup.run_id}-{kind}-{next(self._serial_numbers)}"

    def _create_subject(self, member: int, suffix: str = "") -> str:
        self.subjects.append(self._create_name(f"m{member:02}-{compute_marker(member)}{suffix}"))
        return self.subjects[-1]

    def _spawn_task(self, coroutine: Coroutine[Any, Any, Any]) -> None:
        def handle_done(task: asyncio.Task[Any]) -> None:
            self._tasks.discard(task)
            if not task.cancelled() and task.exception():
                self._recorder.record_failure("API", f"client error: {task.exception()!r}")

        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(handle_done)

    async def _sleep_randomly(self, max_delay_s: float) -> None:
        with suppress(asyncio.TimeoutError):
            await asyncio.wait_for(self._stop_event.wait(), self._random.uniform(0, max_delay_s))

    def _schedule_queries(self, subjects: Iterable[str]) -> None:
        """Has `subjects` queried as soon as a write that was just acknowledged must show."""
        self._changed_subjects += [(read_clock() + VISIBILITY_S, subject) for subject in subjects]

    async def _retry_write(
        self, member: int, subjects: list[str], operation: Operation
    ) -> Exchange | None:
        """Repeats a write at random nodes, reads it at once, and has `subjects` queried when due.

        Returns None if the traffic stopped before the write had a definite outcome.
        """
        while True:
            exchange = await operation(self.select_node(member))
            if 200 <= exchange.status < 500 and exchange.status != 429:
                self._schedule_queries(subjects)
                await self._recorder.read_report(self.select_node(member), exchange.key)
                return exchange
            if self._stop_event.is_set():
                return None
            await self._sleep_randomly(2 * RETRY_DELAY_S)

    async def _save_report(self, member: int, report_id: str, subject: str) -> None:
        content = create_content(subject)
        operation = partial(self._recorder.save_report, report_id=report_id, content=content)
        await self._retry_write(member, [subject], operation)

    async def _retract_report(self, member: int, report_id: str, subject: str) -> None:
        operation = partial(self._recorder.retract_report, report_id=report_id)
        if not await self._retry_write(member, [subject], operation):
            self.pending_retractions.append((member, report_id))

    async def _run_amendment_case(self, member: int) -> None:
        """Changes one report's level, suspects and victims, with races and late retries."""
        recorder, report_id = self._recorder, self._create_name("r")
        # `kept` is a suspect of every revision, and `erased` only until the first amendment.
        kept, moved = self._create_subject(member), self._create_subject(member)
        erased = self._create_subject(member, ERASED_MARKER)
        operations: list[Operation] = []

        async def write_content(send: Callable[..., Any], content: Content) -> Exchange | None:
            operations.append(partial(send, report_id=report_id, content=content))
            subjects = [kept, self._random.choice([moved, erased])]
            return await self._retry_write(member, subjects, operations[-1])

        def draw_content(revision: int, suspects: list[str]) -> Content:
            victims: list[str] = []
            self._random.choice([suspects, victims, []]).append(moved)
            level = self._random.choice(LEVELS)
            return Content(frozenset(suspects), frozenset(victims), level, revision)

        for _ in range(self._random.choice([0, 0, 0, 1, 2])):
            await self._save_report(member, self._create_name("r"), kept)
        receipts = [await write_content(recorder.save_report, draw_content(1, [kept, erased]))]
        while True:
            saved = [item for item in receipts if item and item.get_outcome() in SAVED_OUTCOMES]
            if not saved or None in receipts:
                self.pending_retractions.append((member, report_id))
                return
            await self._sleep_randomly(self._random.choice([0, 20]))
            current = max(saved, key=lambda exchange: exchange.revision).get_content()
            if erased not in current.identifiers and self._random.random() < 0.6:
                break
            increments = self._random.choice([[1], [1], [1, 1], [1, 2]])
            contents = [draw_content(current.revision + step, [kept]) for step in increments]
            send = self._random.choice([recorder.amend_report, recorder.set_level])
            if send == recorder.set_level:
                contents = [
                    current._replace(level=item.level, revision=item.revision) for item in contents
                ]
            receipts = await asyncio.gather(*(write_content(send, item) for item in contents))
        if self._random.random() < 0.2:
            await self._retract_report(member, report_id, kept)
        # A late retry of the last write would repair its loss, so it is left out.
        await self._retry_write(member, [kept], self._random.choice(operations[:-1]))

    async def _stage_and_commit(self, member: int, batch: dict[str, Content]) -> None:
        positions = None
        while not self._stop_event.is_set():
            node = self.select_node(member)
            if positions is None:
                positions = await self._recorder.stage_batch(node, batch)
            elif (status := await self._recorder.commit_batch(node, batch, positions)) == 200:
                report_id, content = self._random.choice(list(batch.items()))
                self._schedule_queries(content.identifiers)
                await self._recorder.read_report(self.select_node(member), report_id)
                return
            elif status == 409:
                positions = None
            await self._sleep_randomly(2 * RETRY_DELAY_S)

    async def _run_staging_case(self, member: int) -> None:
        """Stages three reports, while the first is saved, amended or retracted."""
        subject, other_subject = self._create_subject(member), self._create_subject(member)
        report_id, content = self._create_name("r"), create_content(subject)
        batch = {
            report_id: content,
            self._create_name("r"): content,
            self._create_name("r"): Content(
                frozenset([other_subject]), content.identifiers, self._random.choice(LEVELS)
            ),
        }
        amendment = content._replace(level=4, revision=2)
        operations: list[Operation] = [
            partial(self._recorder.save_report, report_id=report_id, content=content),
            partial(self._recorder.amend_report, report_id=report_id, content=amendment),
            partial(self._recorder.set_level, report_id=report_id, content=amendment),
            partial(self._recorder.retract_report, report_id=report_id),
        ]
        self._spawn_task(self._stage_and_commit(member, batch))
        await self._sleep_randomly(2 * RETRY_DELAY_S)
        await self._retry_write(member, [subject], self._random.choice(operations))

    async def _deliver_dispute(self, member: int, report_id: str, subject: str) -> str | None:
        """Returns the ID under which `member` lists a new dispute about `subject`.

        Returns None if the traffic stops first, or if the disputer has reached its daily limit.
        """
        disputer = self._random.randrange(self._setup.member_count)
        dispute, status = Dispute(disputer, self._create_name("d")), NO_RESPONSE
        while status != 429 and not self._stop_event.is_set():
            if status not in (200, 201):
                node = self.select_node(disputer)
                status = await self._recorder.open_dispute(node, dispute.dispute_id, subject)
                self.disputes += [dispute] * (status in (200, 201))
            elif found := await self._recorder.find_incoming_dispute(
                self.select_node(member), report_id
            ):
                return found
            await self._sleep_randomly(2 * RETRY_DELAY_S)
        return None

    async def _run_dispute_case(self, member: int) -> None:
        """Suspends a disputed report, amends it, and then upholds or retracts it."""
        subject, report_id = self._create_subject(member), self._create_name("r")
        await self._save_report(member, report_id, subject)
        await self._sleep_randomly(2 * VISIBILITY_S)
        if not (dispute_id := await self._deliver_dispute(member, report_id, subject)):
            return
        content = create_content(subject)
        decide = partial(self._recorder.decide_dispute, dispute_id=dispute_id, report_id=report_id)
        amended = content._replace(revision=2)
        amend = partial(self._recorder.amend_report, report_id=report_id, content=amended)
        for write in (
            partial(decide, content=suspend_content(content)),
            partial(amend, is_suspended=True),
            partial(decide, content=self._random.choice([amended, amended, None])),
        ):
            if not await self._retry_write(member, [subject], write):
                self.pending_retractions.append((member, report_id))
                return
            await self._sleep_randomly(20)

    async def _run_report_case(self) -> None:
        member = self._random.randrange(self._setup.member_count)
        (case,) = self._random.choices(
            list(REPORT_CASE_WEIGHTS), list(REPORT_CASE_WEIGHTS.values())
        )
        if case == "amend":
            await self._run_amendment_case(member)
        elif case == "stage":
            await self._run_staging_case(member)
        elif case == "outcome":
            await self.outcomes.record_outcome(member, self.select_node(member))
        elif case == "dispute":
            await self._run_dispute_case(member)
        else:
            await self._run_save_case(member, case)

    async def _run_save_case(self, member: int, case: str) -> None:
        suffix = ERASED_MARKER if case in ("retract", "overtake") else ""
        subject, report_id = self._create_subject(member, suffix), self._create_name("r")
        save = partial(self._save_report, member, report_id, subject)
        retract = partial(self._retract_report, member, report_id, subject)
        if case == "race":
            await asyncio.gather(save(), save(), save())
        elif case == "conflict":
            other_subject = self._create_subject(member)
            await asyncio.gather(save(), self._save_report(member, report_id, other_subject))
        elif case == "overtake":
            await asyncio.gather(retract(), save())
        elif case == "batch":
            report_ids = [report_id, self._create_name("r"), self._create_name("r")]
            batch = dict.fromkeys(report_ids, create_content(subject))
            await self._recorder.save_batch(self.select_node(member), batch)
        else:
            await save()
        if case == "retract" or (case == "batch" and self._random.random() < 0.5):
            await self._sleep_randomly(20)
            await retract()
        await self._sleep_randomly(20)
        await self._recorder.read_report(self.select_node(member), report_id)
        # A repeated save would repair a lost report, so most reports get none.
        if self._random.random() < 0.3:
            await save()

    async def import_reports(self, member: int, is_staged: bool = False) -> None:
        """Saves three concurrent batches, each with one report on the same new subjects."""
        subjects = [self._create_subject(member) for _ in range(QUERIED_SUBJECTS_PER_IMPORT)]
        subjects += [f"{subjects[0]}-{index}" for index in range(len(subjects), IMPORT_BATCH_SIZE)]

        async def save_batch() -> None:
            batch = {self._create_name("r"): create_content(subject) for subject in subjects}
            if is_staged:
                await self._stage_and_commit(member, batch)
                return
            save = partial(self._recorder.save_batch, batch=batch, allowance="import")
            while not await save(self.select_node(member)) and not self._stop_event.is_set():
                await self._sleep_randomly(2 * RETRY_DELAY_S)

        await asyncio.gather(save_batch(), save_batch(), save_batch())

    def _select_identifiers(self) -> list[str]:
        subjects: list[str] = []
        changed = self._changed_subjects
        while changed and changed[0][0] < read_clock() and len(subjects) < 2:
            subjects.append(changed.popleft()[1])
        while len(subjects) < self.subjects_per_query and self.subjects:
            window = self._random.choice([RECENT_SUBJECT_COUNT, len(self.subjects)])
            subjects.append(
                self.subjects[-self._random.randint(1, min(window, len(self.subjects)))]
            )
        return self.probes + subjects

    async def _retry_query(
        self, member: int, key: str, identifiers: list[str], complete_attempt_count: int = 0
    ) -> None:
        """The first `complete_attempt_count` attempts have `require_complete`."""
        for attempt in range(3):
            exchange = await self._recorder.send_query(
                self.select_node(member), key, identifiers, attempt < complete_attempt_count
            )
            if exchange.is_final() or exchange.status == 409:
                return
            # A prompt retry meets the accepts that coordinators repeat for a failed gateway.
            if exchange.status != NO_RESPONSE:
                await self._sleep_randomly(RETRY_DELAY_S)

    async def _run_query_case(self) -> None:
        cases = {"plain": 60, "payment": 5, "race": 10, "conflict": 5, "repeat": 20, "details": 2}
        (case,) = self._random.choices(list(cases), list(cases.values()))
        if case == "repeat" and self._sent_queries:
            window = self._random.choice([self._sent_queries[-500:], self._sent_queries])
            await self._retry_query(*self._random.choice(window))
            return
        member = self._random.randrange(self._setup.member_count)
        key, identifiers = self.create_query_id(), self._select_identifiers()
        if case == "details":
            subject = identifiers[min(len(self.probes), len(identifiers) - 1)]
            await self._recorder.ask_details(self.select_node(member), subject)
            return
        if case == "payment":
            created_at = datetime.fromtimestamp(read_clock(), UTC).isoformat()
            key = f"{PAYMENT_PREFIX}{created_at}@{self._create_name('p')}"
        variants = [identifiers]
        if case == "race":
            variants = [identifiers] * 3
        elif case == "conflict":
            variants.append([*self.probes, self._create_name("unreported")])
        self._sent_queries += [(member, key, variant) for variant in variants]
        complete_attempt_count = self._random.choice([0] * 8 + [1, 3])
        await asyncio.gather(
            *(
                self._retry_query(member, key, variant, complete_attempt_count)
                for variant in variants
            )
        )

    async def _start_cases(
        self, run_case: Callable[[], Coroutine[Any, Any, None]], rate: float
    ) -> None:
        due_s = read_clock()
        while not self._stop_event.is_set():
            self._spawn_task(run_case())
            due_s += self._random.expovariate(rate)
            await asyncio.sleep(due_s - read_clock())

    async def start_traffic(self, query_rate: float, report_rate: float) -> None:
        """Saves the probes, waits until they must count, and starts the background traffic."""
        await asyncio.gather(
            *(
                self._save_report(
                    member, self._create_name("r"), self.probes[member // MEMBERS_PER_PROBE]
                )
                for member in range(self._setup.member_count)
                for _ in range(get_probe_level(member))
            )
        )
        self._changed_subjects.clear()
        await asyncio.sleep(VISIBILITY_S)
        self._spawn_task(self._start_cases(self._run_report_case, report_rate))
        self._spawn_task(self._start_cases(self._run_query_case, query_rate))

    async def stop_traffic(self) -> None:
        """Waits for the cases in progress, so that every request is in the history."""
        self._stop_event.set()
        while self._tasks:
            await asyncio.wait(self._tasks)
