"""A backup with several reports per identifier must not pass the budget check and then fail.

In the control, all identifiers differ, and the restore is refused before it spends any.
"""

import shutil

from support.consortium import (
    IS_CONTROL,
    SetupError,
    create_identifier,
    create_report,
    run_scenario,
    stop_nodes,
    wait_until,
)
from support.levels import save_reports

# Three aggregators allow three times the declared volume.
DECLARED_IDENTIFIER_COUNT = 4_000
REPORT_COUNT = 30_000
DISTINCT_IDENTIFIER_COUNT = REPORT_COUNT if IS_CONTROL else 10_000
BATCH_SIZE = 500


def find_violation(consortium):
    declaration = [f"--import-identifiers={DECLARED_IDENTIFIER_COUNT}"]
    consortium.start_cluster(member_count=2, min_responders=2, last_member_options=declaration)
    member = consortium.members[-1]
    node, options = member.nodes[0], member.get_connection_options()
    identifiers = [create_identifier() for _ in range(DISTINCT_IDENTIFIER_COUNT)]
    identifiers *= REPORT_COUNT // DISTINCT_IDENTIFIER_COUNT
    reports = [create_report([identifier]) for identifier in identifiers]
    for start in range(0, REPORT_COUNT, BATCH_SIZE):
        save_reports(member, reports[start : start + BATCH_SIZE])
    backup_path = consortium.directory / "reports.backup"
    consortium.run_command("backup", "--plaintext", backup_path, *options)
    stop_nodes([node])
    shutil.rmtree(node.directory / "data")
    node.start()
    wait_until(lambda: node.get_status().get("store", {}).get("history") == "behind", "a loss")
    initial_count = node.get_status()["remaining_import_identifiers"]
    try:
        consortium.run_command("restore", backup_path, *options)
    except SetupError as error:
        if "nothing was restored" in str(error):
            return None
        final_count = node.get_status()["remaining_import_identifiers"]
        if final_count >= initial_count:
            raise
        print(error)
        return f"a failed restore lowered the budget from {initial_count} to {final_count}"


run_scenario(find_violation)
