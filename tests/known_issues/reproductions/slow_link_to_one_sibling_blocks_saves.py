"""Saves must succeed although the link between a leader and one of two followers is too slow.

The other follower has fast links to both. In the control, the link is cut.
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
from support.sibling_links import PARTITION_DELAY_S, SiblingLinks, is_leader, sort_by_role

LINK_DELAY_S = PARTITION_DELAY_S if IS_CONTROL else 1.6
HANDOVER_TIMEOUT_S = 20
MEASUREMENT_S = 12


def find_violation(consortium):
    consortium.generate_cluster(nodes_per_member=3, member_count=2, min_responders=2)
    member = consortium.members[0]
    links = SiblingLinks(member)
    start_nodes(consortium.list_nodes())
    save_reports(member, [create_report([create_identifier()])])
    leader, distant_follower, near_follower = sort_by_role(member)
    links.set_delay(leader, distant_follower, LINK_DELAY_S)
    statuses, measurement_start = [], time.monotonic() + HANDOVER_TIMEOUT_S
    while (sent_time := time.monotonic()) < measurement_start + MEASUREMENT_S:
        report = create_report([create_identifier()])
        status = near_follower.send_request("POST", "/v1/reports", report)[0]
        if sent_time > measurement_start:
            statuses.append(status)
        time.sleep(0.2)
    is_leader_unchanged = is_leader(leader)
    print(f"{statuses.count(503)} of {len(statuses)} saves got 503; {is_leader_unchanged=}")
    if 503 in statuses:
        return f"saves get 503, from {HANDOVER_TIMEOUT_S} s after one link became slow"


run_scenario(find_violation)
