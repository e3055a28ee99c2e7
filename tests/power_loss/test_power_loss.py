"""Every machine loses power under load: each data file keeps only what was synced.

Creations, renames and deletions of files are kept, so a missing sync of a directory does not show.
"""

import contextlib
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from port_ranges import reserve_ports
from support.consortium import (
    VISIBILITY_DELAY_S,
    WAIT_TIMEOUT_S,
    Consortium,
    create_identifier,
    create_query,
    create_report,
    start_nodes,
    stop_nodes,
    wait_until,
)

WRITER_COUNT = 4
MIN_NEW_COUNT = 10
FAILED_SYNC_DURATION_S = 3
# A member node that could not save its record refuses query IDs for this long after the power cut.
UNSAVED_RECORD_DELAY_S = 61


@pytest.fixture
def consortium(tmp_path):
    library, source = tmp_path / "sync_recorder.so", Path(__file__).with_name("sync_recorder.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
    (tmp_path / "synced").mkdir()
    with (
        reserve_ports() as ports,
        tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory,
        contextlib.closing(Consortium(tmp_path, runtime_directory, ports)) as consortium,
    ):
        consortium.node_environment.update(LD_PRELOAD=library, SYNCED_DIRECTORY=tmp_path / "synced")
        consortium.start_cluster(nodes_per_member=3, member_count=2, min_responders=2)
        yield consortium


class Clients:
    """The first member saves reports, and the second one queries an identifier without any."""

    def __init__(self, consortium):
        self.consortium = consortium
        self.owner, self.querier = consortium.members
        self.queried_identifier = create_identifier()
        self.report_ids, self.verdicts = [], []

    def save_report(self, identifier):
        report = create_report([identifier])
        is_saved = self.owner.nodes[0].send_request("POST", "/v1/reports", report)[0] == 201
        if is_saved:
            self.report_ids.append(report["report_id"])
        return is_saved

    def send_query(self, query):
        answer = self.querier.nodes[0].send_request("POST", "/v1/verdicts", query)[1]
        return answer if "verdict" in answer else None

    def record_verdict(self):
        query = create_query([self.queried_identifier])
        if verdict := self.send_query(query):
            self.verdicts.append((query, verdict))

    @contextlib.contextmanager
    def run_load(self):
        """Starts the load, and yields once it has MIN_NEW_COUNT new reports and verdicts."""
        is_stopped = threading.Event()
        report_count, verdict_count = len(self.report_ids), len(self.verdicts)

        def repeat_request(send_request):
            while not is_stopped.wait(0.01):
                send_request()

        with ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
            senders = [self.record_verdict]
            senders += [lambda: self.save_report(create_identifier())] * WRITER_COUNT
            futures = [executor.submit(repeat_request, sender) for sender in senders]
            try:
                wait_until(
                    lambda: (
                        len(self.report_ids) >= report_count + MIN_NEW_COUNT
                        and len(self.verdicts) >= verdict_count + MIN_NEW_COUNT
                    ),
                    "the load gets acknowledgements and verdicts",
                )
                yield
            finally:
                is_stopped.set()
        for future in futures:
            future.result()

    def list_lost_reports(self, node):
        """Reads the store of `node` even if it is behind, so that a loss shows as one."""

        def export_page(after):
            path = f"/v1/reports?unverified=true{f'&after={after}' if after else ''}"
            status, page = node.send_request("GET", path)
            return status == 200 and page

        lost_ids, after = set(self.report_ids), ""
        while after is not None:
            page = wait_until(lambda after=after: export_page(after), f"{node.name} exports")
            lost_ids -= {report["report_id"] for report in page["reports"]}
            after = page["next_after"]
        return lost_ids

    def list_changed_verdicts(self):
        """Changes the sums of the queried identifier, and then repeats every query."""
        wait_until(lambda: self.save_report(self.queried_identifier), "a report is saved")
        time.sleep(VISIBILITY_DELAY_S)
        return [
            verdict
            for query, verdict in self.verdicts
            if wait_until(lambda query=query: self.send_query(query), "a retry") != verdict
        ]


def cut_power(consortium):
    nodes = consortium.list_nodes()
    stop_nodes(nodes, signal.SIGKILL)
    for node in nodes:
        shutil.rmtree(node.runtime_directory)
        for path in filter(Path.is_file, (node.directory / "data").rglob("*")):
            synced_path = consortium.directory / "synced" / str(path.stat().st_ino)
            source = synced_path if synced_path.exists() else "/dev/null"
            subprocess.run(["cp", "--sparse=always", source, path], check=True)


@pytest.mark.parametrize("has_failed_syncs", [False, True])
def test_power_loss_loses_no_report_and_changes_no_verdict(consortium, has_failed_syncs):
    clients, flag = Clients(consortium), consortium.directory / "synced/fail"
    start_timeout_s = WAIT_TIMEOUT_S + (UNSAVED_RECORD_DELAY_S if has_failed_syncs else 0)
    for _ in range(2):
        with clients.run_load():
            if has_failed_syncs:
                flag.touch()
                time.sleep(FAILED_SYNC_DURATION_S)
            cut_power(consortium)
        flag.unlink(missing_ok=True)
        start_nodes(consortium.list_nodes(), start_timeout_s)
        for node in clients.owner.nodes:
            assert not clients.list_lost_reports(node), node.name
    assert not clients.list_changed_verdicts()


def test_control_syncs_without_effect_lose_reports(consortium):
    clients = Clients(consortium)
    (consortium.directory / "synced/ignore").touch()
    with clients.run_load():
        cut_power(consortium)
    for node in consortium.list_nodes():
        node.start()
    assert clients.list_lost_reports(clients.owner.nodes[0])
