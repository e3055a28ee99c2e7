"""Starts NILHAVEN_BINARY on the directories that a whole consortium of each release has left.

No running node can make up for what another's disk has lost. The nodes' wall clocks continue from
the recording, so that its query IDs are within the retention period.
"""

import contextlib
import json
import os
import re
import shutil
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

import pytest
from port_ranges import lock_ports
from record_release import BACKUP_NAME, COMMON_DEVICE, OTHER_FORMS, create_report
from stored_cluster import MEMBER_COUNT, PORT_COUNT, StoredCluster
from support.consortium import list_devices, wait_until

DIRECTORY = Path(__file__).parent
RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in DIRECTORY.glob("fixtures/*.tar.xz"))
DOWNTIME_S = 5
# A UDID has three forms, each with its own token.
MAX_OTHER_FORM_COUNT = 2


@pytest.fixture
def clock_library(tmp_path):
    path = tmp_path / "wall_clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", path, DIRECTORY / "wall_clock.c"], check=True)
    return path


def wait_for_ports(base_port):
    """Returns the locks of the fixture's ports, which a run in another checkout may hold."""

    def try_lock_ports():
        with contextlib.suppress(OSError), contextlib.ExitStack() as locks:
            lock_ports(range(base_port, base_port + PORT_COUNT), locks)
            return locks.pop_all()

    return wait_until(try_lock_ports, f"the ports from {base_port} are free", timeout_s=300)


def wait_for_flags(gateway, identifiers, flag_count):
    wait_until(
        lambda: {result["flagged_by"] for result in gateway.get_sums(identifiers)} == {flag_count},
        f"{flag_count} members flag each of {identifiers}",
    )


def check_exports(cluster, recording):
    for index, member in enumerate(recording["members"]):
        # Release 0.2.0 also exports the content of retracted reports.
        exported = member["export"]["reports"]
        expected_reports = [report for report in exported if report["state"] != "retracted"]
        assert len(expected_reports) > len(member["live"]), "the fixture has no synthetic history"
        for node in cluster.list_member_nodes(index):
            export = node.export_reports()
            assert export["retracted_ids"] == [item["report_id"] for item in member["retracted"]]
            reports = [report for report in export["reports"] if report["report_id"] != "suspended"]
            for report, expected in zip(reports, expected_reports, strict=True):
                # A later release may add fields.
                assert {key: report[key] for key in expected} == expected, node.name


def check_identifier_counts(cluster, recording):
    """Each index must have the identifiers of the live reports, and only other forms besides."""
    for index, member in enumerate(recording["members"]):
        reports = [report for report in member["export"]["reports"] if report["state"] == "live"]
        identifiers = [identifier for report in reports for identifier in report["identifiers"]]
        min_count = len({(identifier["type"], identifier["value"]) for identifier in identifiers})
        if recording.get("suspension") and index == MEMBER_COUNT - 1:
            min_count += 1  # The undisputed identifier.
        max_count = min_count + MAX_OTHER_FORM_COUNT * sum(map(may_have_other_forms, reports))
        for node in cluster.list_member_nodes(index):
            wait_for_identifier_count(node, range(min_count, max_count + 1))


def may_have_other_forms(report):
    is_device = report["identifiers"][0]["type"] == "device"
    return is_device and report["report_id"].startswith(("form-", "spelling"))


def wait_for_identifier_count(node, expected_counts):
    wait_until(
        lambda: node.get_status()["store"]["identifier_count"] in expected_counts,
        f"the identifier_count of {node.name} is in {expected_counts}",
    )


def check_sums(cluster, recording, gateway):
    """The first complete verdict must be right: a migration may only omit its member."""
    for member in recording["members"]:
        expected = json.loads(member["answer"])["identifiers"]
        assert cluster.nodes[gateway].get_sums(member["query"]["identifiers"]) == expected
    results = cluster.nodes[gateway].get_sums(list_devices(recording["other_forms"]))
    assert {result["flagged_by"] for result in results} == {1}


def check_stored_answers(cluster, recording):
    for index, member in enumerate(recording["members"]):
        for node in cluster.list_member_nodes(index):
            answer = node.query_until(member["query"], lambda answer: answer["final"])
            if '"complete"' in member["answer"]:
                assert answer == member["answer"], node.name
            else:
                # An answer of release 0.2.0 gains the fields about covers.
                assert json.loads(member["answer"]).items() <= json.loads(answer).items()


def check_retried_saves(cluster, recording):
    for index, member in enumerate(recording["members"]):
        body = {"reports": member["live"] + member["retracted"]}
        node = cluster.list_member_nodes(index)[1]
        results = node.send_request("POST", "/v1/reports/batch", body).json()["results"]
        expected = ["duplicate"] * len(member["live"]) + ["retracted"] * len(member["retracted"])
        assert [result.get("outcome") for result in results] == expected, results


def check_access(cluster, recording):
    for node in cluster.list_member_nodes(0):
        for token, expected in recording["token_statuses"].items():
            assert node.send_request("GET", "/v1/status", token=token).status_code == expected
    if expected := recording["manifest_hash"]:
        for node in cluster.nodes.values():
            assert node.send_request("GET", "/v1/status").json()["manifest_hash"] == expected


def check_retractions(cluster, recording):
    """Retracts the report of each member whose normalization differs between releases."""
    reports = [member["live"][1] for member in recording["members"]]
    for index, report in enumerate(reports):
        node = cluster.list_member_nodes(index)[2]
        node.send_request("DELETE", f"/v1/reports/{report['report_id']}").raise_for_status()
    identifiers = [report["identifiers"][0] for report in reports]
    wait_for_flags(cluster.nodes["m01-0"], identifiers, 0)


def check_device_forms(cluster, recording):
    """Repeats, finds and retracts the reports whose devices were saved in a former form."""
    node, gateway = cluster.nodes["m00-1"], cluster.nodes["m01-0"]
    exported = recording["members"][0]["export"]["reports"]
    reports = [report for report in exported if report["report_id"].startswith("form-")]
    assert reports, "the fixture has no device in a former form"
    for report in reports:
        report_id = report["report_id"]
        identifiers = list_devices([list(OTHER_FORMS)[int(report_id.removeprefix("form-"))]])
        request = {key: report[key] for key in create_report(report_id, identifiers)}
        retry = node.send_request("POST", "/v1/reports", request | {"identifiers": identifiers})
        assert retry.json().get("outcome") == "duplicate", retry.text
        search = node.send_request("POST", "/v1/report-searches", {"identifier": identifiers[0]})
        assert [found["report_id"] for found in search.json()["reports"]] == [report_id]
        node.send_request("DELETE", f"/v1/reports/{report_id}").raise_for_status()
    wait_for_flags(gateway, list_devices(recording["other_forms"]), 0)


def check_new_reports(cluster, recording):
    identifiers = list_devices(["reported-after-the-upgrade"])
    # The nodes' wall clocks continue from the recording, so this process's time is in their future.
    report = create_report("new", identifiers, recording["stopped_unix_s"] + DOWNTIME_S)
    for index in range(MEMBER_COUNT):
        node = cluster.list_member_nodes(index)[0]
        response = node.send_request("POST", "/v1/reports", report)
        assert response.ok, f"{node.name}: {response.text}"
    wait_for_flags(cluster.nodes["m01-0"], identifiers, MEMBER_COUNT)


def check_suspension(cluster, suspension, release):
    """The report must have its own content again, and count for its undisputed identifier."""
    expected, nodes = suspension["report"], cluster.list_member_nodes(MEMBER_COUNT - 1)
    disputed, undisputed = expected["identifiers"]
    if release == "0.6.0":
        # Its suspension was an amendment, and the migration undoes that with another.
        expected = expected | {"revision": 3}
    wait_for_flags(cluster.nodes["m01-0"], [undisputed], 1)
    assert cluster.nodes["m01-0"].get_sums([disputed])[0]["flagged_by"] == 0
    for node in nodes:
        report = node.send_request("GET", "/v1/reports/suspended").json()
        assert report == expected | {"suspended_identifiers": [disputed]}


def check_uphold(cluster, suspension):
    path = f"/v1/incoming-disputes/{suspension['dispute_id']}/decision"
    node = cluster.list_member_nodes(MEMBER_COUNT - 1)[1]
    node.send_request("PUT", path, {"decision": "uphold"}).raise_for_status()
    wait_for_flags(cluster.nodes["m01-0"], suspension["report"]["identifiers"], 1)


def check_cover(cluster, recording):
    owner_nodes = cluster.list_member_nodes(MEMBER_COUNT - 1)
    get_status = owner_nodes[0].send_request
    wait_until(
        lambda: get_status("GET", "/v1/status").json()["coverage"]["maintenance"] == "safe",
        "the last member is covered",
    )
    for node in owner_nodes:
        node.process.kill()
        node.process.wait()
    check_sums(cluster, recording, "m02-0")


def check_manifest_change(cluster, executable, environment):
    """The release's organization directories must make a version that every node installs."""
    directory = cluster.directory / "consortium"
    environment = environment | {"NILHAVEN_EXCHANGE": directory / "exchange"}

    def run_step(organization, *arguments):
        variables = environment | {"NILHAVEN_ORG": directory / "organizations" / organization}
        command = [executable, "manifest", *arguments]
        return subprocess.check_output(command, text=True, env=os.environ | variables)

    run_step("a0", "draft", "--rotate-seeds=m00", "--rotate-sealing-key")
    run_step("m00", "contribute")
    manifest_hash = re.search(r"(?m)^hash: ([0-9a-f]{64})", run_step("a0", "assemble"))[1]
    for aggregator in ("a0", "a1", "a2"):
        run_step(aggregator, "sign", "--hash", manifest_hash)
    run_step("a0", "finalize")
    cluster.nodes["a0"].run_command(executable, "manifest", "publish", **environment)
    nodes = cluster.nodes.values()
    wait_until(
        lambda: all(node.get_status()["manifest_hash"] == manifest_hash for node in nodes),
        "every node has the new version",
    )
    wait_for_flags(cluster.nodes["m01-0"], list_devices([COMMON_DEVICE]), MEMBER_COUNT)


@contextlib.contextmanager
def open_fixture(release, directory, clock_library):
    """Yields the cluster, the recording, the nodes' runtime directory and their environment."""
    with tarfile.open(DIRECTORY / f"fixtures/{release}.tar.xz") as archive:
        archive.extractall(directory)
    recording = json.loads((directory / "recording.json").read_text())
    offset_s = round(recording["stopped_unix_s"] + DOWNTIME_S - time.time())
    environment = {"LD_PRELOAD": clock_library, "WALL_CLOCK_OFFSET_S": str(offset_s)}
    with (
        wait_for_ports(recording["base_port"]),
        tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory,
        contextlib.closing(StoredCluster(directory)) as cluster,
    ):
        yield cluster, recording, Path(runtime_directory), environment


def test_backup_of_release_0_6_0_restores_its_suspension(tmp_path, clock_library):
    executable = os.environ["NILHAVEN_BINARY"]
    with open_fixture("0.6.0", tmp_path, clock_library) as fixture:
        cluster, recording, runtime_directory, environment = fixture
        nodes = cluster.list_member_nodes(MEMBER_COUNT - 1)
        for node in nodes:
            shutil.rmtree(node.directory / "data")
        cluster.start_processes(executable, runtime_directory, **environment)

        def is_behind(node):
            return node.send_request("GET", "/v1/status").json()["store"].get("history") == "behind"

        wait_until(lambda: all(map(is_behind, nodes)), "the empty store is behind")
        nodes[0].run_command(executable, "restore", tmp_path / BACKUP_NAME, **environment)
        check_suspension(cluster, recording["suspension"], "0.6.0")
        check_uphold(cluster, recording["suspension"])


@pytest.mark.parametrize("release", RELEASES)
def test_stored_data_opens_whole(release, tmp_path, clock_library):
    executable = os.environ["NILHAVEN_BINARY"]
    with open_fixture(release, tmp_path, clock_library) as fixture:
        cluster, recording, runtime_directory, environment = fixture
        cluster.start(executable, runtime_directory, **environment)
        check_sums(cluster, recording, "m01-1")
        check_stored_answers(cluster, recording)
        check_exports(cluster, recording)
        check_identifier_counts(cluster, recording)
        check_access(cluster, recording)
        check_retried_saves(cluster, recording)
        if suspension := recording.get("suspension"):
            check_suspension(cluster, suspension, release)
        check_cover(cluster, recording)

        # The migrated directories must open too.
        cluster.close()
        cluster.start(executable, runtime_directory, **environment)
        check_sums(cluster, recording, "m03-2")
        check_exports(cluster, recording)
        check_access(cluster, recording)
        check_retractions(cluster, recording)
        check_device_forms(cluster, recording)
        check_new_reports(cluster, recording)
        if suspension:
            check_suspension(cluster, suspension, release)
            check_uphold(cluster, suspension)
        check_stored_answers(cluster, recording)
        check_manifest_change(cluster, executable, environment)
        check_stored_answers(cluster, recording)
