"""After a restore into an empty data directory, repeating a retraction gives 404 instead of 200.

The control keeps the directory.
"""

import shutil

from support.consortium import (
    IS_CONTROL,
    create_identifier,
    create_report,
    run_scenario,
    stop_nodes,
    wait_until,
)
from support.levels import save_reports


def find_violation(consortium):
    consortium.start_cluster(member_count=2, min_responders=2)
    member = consortium.members[0]
    node, report = member.nodes[0], create_report([create_identifier()])
    backup_path, options = consortium.directory / "backup", member.get_connection_options()

    def retract_report():
        status = node.send_request("DELETE", f"/v1/reports/{report['report_id']}")[0]
        return status in (200, 404) and status

    save_reports(member, [report])
    wait_until(lambda: retract_report() == 200, "the report is retracted")
    consortium.run_command("backup", backup_path, *options)
    if not IS_CONTROL:
        stop_nodes([node])
        shutil.rmtree(node.directory / "data")
        node.start()
        wait_until(
            lambda: node.get_status().get("store", {}).get("history") == "behind",
            "the store is behind",
        )
    consortium.run_command("restore", backup_path, *options)
    if wait_until(retract_report, "the retraction has an answer") == 404:
        return "the repeated retraction gives 404"


run_scenario(find_violation)
