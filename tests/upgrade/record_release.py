"""Usage: record_release.py EXECUTABLE [BASE_PORT]

Has a release found a consortium and use it, and stores its directories and what it answered in
fixtures/VERSION.tar.xz. Run it once for each release. The keys in a fixture protect nothing.
"""

import contextlib
import datetime
import json
import secrets
import subprocess
import sys
import tarfile
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "known_issues/reproductions"))

from stored_cluster import MEMBER_COUNT, PORT_COUNT, StoredCluster
from support.consortium import VISIBILITY_DELAY_S, list_devices, wait_until

# The signed manifest fixes the ports. These lie below the range from which other tests choose.
FIRST_PORT = 15_360
BACKUP_NAME = "last-member.backup"
COMMON_DEVICE = "reported-by-all"
# Their normalization differs between releases.
SPELLINGS = [
    *list_devices(["00008030-001A2B3C4D5E802E", "0000810100AABBCCDDEE001E", "1A2B-3C4D"]),
    {"type": "iban", "value": "GB82 WEST 1234 5698 7654 32"},
    {"type": "email", "value": "Mule.Account+shop@googlemail.com"},
    {"type": "phone", "value": "+44 7911 123456"},
]
# Each is saved if the release accepts it, and must match its other forms after the upgrade.
OTHER_FORMS = {
    "00008110-000a1b2c3d4e801e": ["00008110-000A1B2C3D4E801E", "00008110000a1b2c3d4e801e"],
    "352,099,001,761,481": ["352099001761481"],
    "5E6F-7A8B": ["5e6f-7a8b"],
}


def create_report(report_id, identifiers, confirmed_unix_s=None):
    """Every built-in scorer gives the report a level above 0."""
    confirmed_at = datetime.datetime.fromtimestamp(
        int(confirmed_unix_s or time.time()), datetime.UTC
    )
    return {
        "report_id": report_id,
        "identifiers": identifiers,
        "category": "mule_account",
        "confirmed_at": confirmed_at.isoformat(),
        "expires_at": (confirmed_at + datetime.timedelta(days=400)).isoformat(),
        "amount_minor": 500_000,
        "currency": "EUR",
    }


def write_reports(node, member_index):
    """Returns the reports that `node` has saved, and those that it has then retracted."""
    names = [COMMON_DEVICE, *(f"member-{member_index}-case-{index}" for index in range(4))]
    reports = [create_report(name, list_devices([name])) for name in names]
    reports.insert(1, create_report("spelling", [SPELLINGS[member_index]]))
    for report in reports:
        node.send_request("POST", "/v1/reports", report).raise_for_status()
    node.send_request("DELETE", f"/v1/reports/{names[-1]}").raise_for_status()
    return {"live": reports[:-1], "retracted": reports[-1:]}


def write_device_forms(node):
    """Returns the other forms of the devices that `node` has saved."""
    saved_forms = []
    for index, (device, forms) in enumerate(OTHER_FORMS.items()):
        report = create_report(f"form-{index}", list_devices([device]))
        response = node.send_request("POST", "/v1/reports", report)
        if response.status_code != 422:
            response.raise_for_status()
            saved_forms += forms
    return saved_forms


def write_api_tokens(node):
    """Returns the HTTP status that each new token must get."""
    statuses = {}
    for name, status in [("kept", 200), ("revoked", 401)]:
        body = {"name": name, "scopes": ["query"], "token": f"nh_{secrets.token_hex(24)}"}
        response = node.send_request("POST", "/v1/tokens", body)
        if response.status_code == 404:  # Release 0.2.0 has no such route.
            return {}
        response.raise_for_status()
        statuses[body["token"]] = status
    node.send_request("DELETE", "/v1/tokens/revoked").raise_for_status()
    return statuses


def write_suspension(cluster, executable):
    """Suspends one of a report's two identifiers at the last member, and writes its backup.

    Returns the dispute's ID and the report as it was saved, or None if the release has no disputes.
    """
    node = cluster.list_member_nodes(MEMBER_COUNT - 1)[0]
    if node.send_request("GET", "/v1/incoming-disputes").status_code == 404:
        return None
    report = create_report("suspended", list_devices(["disputed", "undisputed"]))
    node.send_request("POST", "/v1/reports", report).raise_for_status()
    saved = node.send_request("GET", "/v1/reports/suspended").json()
    time.sleep(VISIBILITY_DELAY_S)
    body = {"dispute_id": "complaint", "identifier": report["identifiers"][0]}
    cluster.nodes["m00-0"].send_request("POST", "/v1/disputes", body).raise_for_status()
    [dispute] = wait_until(
        lambda: node.send_request("GET", "/v1/incoming-disputes").json()["disputes"],
        "the dispute is listed",
    )
    path = f"/v1/incoming-disputes/{dispute['id']}/decision"
    node.send_request("PUT", path, {"decision": "suspend"}).raise_for_status()
    node.run_command(executable, "backup", cluster.directory / BACKUP_NAME)
    return {"dispute_id": dispute["id"], "report": saved}


def record_state(cluster, executable):
    gateways = [cluster.list_member_nodes(index)[0] for index in range(MEMBER_COUNT)]
    with ThreadPoolExecutor() as executor:
        members = list(executor.map(write_reports, gateways, range(MEMBER_COUNT)))
    token_statuses = write_api_tokens(gateways[0])
    other_forms = write_device_forms(gateways[0])
    time.sleep(VISIBILITY_DELAY_S)
    for node, member in zip(gateways, members, strict=True):
        identifiers = [report["identifiers"][0] for report in member["live"] + member["retracted"]]
        member["answer"] = node.get_complete_verdict(identifiers)
        answer = json.loads(member["answer"])
        flag_counts = [result["flagged_by"] for result in answer["identifiers"]]
        assert flag_counts == [MEMBER_COUNT, 1, 1, 1, 1, 0], answer
        member["query"] = {"query_id": answer["query_id"], "identifiers": identifiers}
        member["export"] = node.export_reports()
    suspension = write_suspension(cluster, executable)
    status = gateways[0].send_request("GET", "/v1/status").json()
    return {
        "members": members,
        "suspension": suspension,
        "other_forms": other_forms,
        "token_statuses": token_statuses,
        "manifest_hash": status.get("manifest_hash"),
    }


def found_consortium(executable, directory, base_port):
    options = [f"--dir={directory}", f"--base-port={base_port}", f"--members={MEMBER_COUNT}"]
    options += ["--nodes-per-member=3", "--aggregators=3", "--min-responders=4"]
    with subprocess.Popen(
        [executable, "cluster", "up", *options, "--identifiers=2000"]
    ) as launcher:
        try:
            wait_until((directory / "cluster.json").exists, "the cluster is ready")
        finally:
            launcher.terminate()


def select_entry(entry):
    """Omits logs, and all but one node's standby tables, which are large and are fetched again."""
    is_table = "/data/standby/" in entry.name and not entry.name.startswith("nodes/m00-0/")
    return None if is_table or entry.name.endswith("/node.log") else entry


def write_fixture(directory, version):
    # With another boot ID, the fixture behaves alike on the recording machine and on any other.
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    for path in directory.glob("nodes/*/manifests/clock.json"):
        assert boot_id in path.read_text()
        path.write_text(path.read_text().replace(boot_id, str(uuid.UUID(int=0))))
    with tarfile.open(Path(__file__).parent / f"fixtures/{version}.tar.xz", "w:xz") as archive:
        for name in ("recording.json", "consortium", "nodes", BACKUP_NAME):
            if (directory / name).exists():
                archive.add(directory / name, name, filter=select_entry)


def main(executable, base_port=None):
    version = subprocess.check_output([executable, "--version"], text=True).split()[1]
    base_port = int(base_port or FIRST_PORT + PORT_COUNT * int(version.split(".")[1]))
    with (
        tempfile.TemporaryDirectory() as directory_name,
        tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory,
    ):
        directory = Path(directory_name)
        found_consortium(executable, directory, base_port)
        with contextlib.closing(StoredCluster(directory)) as cluster:
            cluster.start(executable, Path(runtime_directory))
            recording = record_state(cluster, executable)
            cluster.stop()
        recording |= {"base_port": base_port, "stopped_unix_s": time.time()}
        (directory / "recording.json").write_text(json.dumps(recording))
        write_fixture(directory, version)


if __name__ == "__main__":
    main(*sys.argv[1:])
