"""After a rollback, the new `restore` finds a conflict between a store and that store's own backup.

In the control, the report has 21 UDIDs, whose 63 forms are within the identifier limit.
"""

from support.consortium import (
    IS_CONTROL,
    SetupError,
    build_release,
    create_report,
    run_scenario,
    start_nodes,
    stop_nodes,
    wait_until,
)
from support.levels import save_reports

SCAN_MARKER_PATH = "data/incoming-release-1/equivalents"
UDID_COUNT = 21 if IS_CONTROL else 22


def restart_nodes(nodes, executable):
    for node in nodes:
        stop_nodes([node])
        node.executable = executable
        start_nodes([node])


def find_violation(consortium):
    current_executable, consortium.executable = consortium.executable, build_release("0.4.0")
    consortium.start_cluster(nodes_per_member=3, member_count=2, min_responders=2)
    member = consortium.members[0]
    udids = [f"00008030-001A2B3C4D5E{index:04X}" for index in range(UDID_COUNT)]
    save_reports(member, [create_report(udids)])
    restart_nodes(member.nodes, current_executable)
    wait_until(
        lambda: all((node.directory / SCAN_MARKER_PATH).exists() for node in member.nodes),
        "the scan has added the other forms",
    )
    restart_nodes(member.nodes, consortium.executable)
    consortium.executable = current_executable
    arguments = [consortium.directory / "reports.backup", *member.get_connection_options()]
    consortium.run_command("backup", *arguments)
    try:
        consortium.run_command("restore", *arguments)
    except SetupError as error:
        if "conflict" not in str(error):
            raise
        return " ".join(str(error).split())


run_scenario(find_violation)
