"""A follower that is cut only from the leader must serve reads through another sibling.

In the control, it is cut from another follower.
"""

import time

from support.consortium import (
    IS_CONTROL,
    create_identifier,
    create_report,
    run_scenario,
    start_nodes,
)
from support.levels import save_reports
from support.sibling_links import PARTITION_DELAY_S, SiblingLinks, sort_by_role

SETTLING_DELAY_S = 20
READ_COUNT = 3


def find_violation(consortium):
    consortium.generate_cluster(nodes_per_member=5, member_count=2, min_responders=2)
    member = consortium.members[0]
    links = SiblingLinks(member)
    start_nodes(consortium.list_nodes())
    report = create_report([create_identifier()])
    save_reports(member, [report])
    leader, follower, other_follower, *_ = sort_by_role(member)
    links.set_delay(other_follower if IS_CONTROL else leader, follower, PARTITION_DELAY_S)
    time.sleep(SETTLING_DELAY_S)
    path = f"/v1/reports/{report['report_id']}"
    if all(follower.send_request("GET", path)[0] != 200 for _ in range(READ_COUNT)):
        return f"every read fails {SETTLING_DELAY_S} s after one link was cut"


run_scenario(find_violation)
