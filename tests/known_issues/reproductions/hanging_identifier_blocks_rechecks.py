"""A scoring service hangs on one scored identifier, and other reports get no repeated call.

The service knows each case 1.5 s after its first call. In the control, it never hangs.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from support import scoring_service
from support.consortium import (
    IS_CONTROL,
    create_identifier,
    create_report,
    poll_until,
    run_scenario,
)
from support.levels import get_sums, save_reports

POLL_DELAY_S = 1.5
# Above the default `timeout_ms`.
HANG_S = 10.5
# Four timeouts, which is over 25 times the delay of the poll.
LEVEL_TIMEOUT_S = 40
TEST_DURATION_S = 150


def find_violation(consortium):
    consortium.start_cluster(nodes_per_member=3, member_count=2, min_responders=2)
    querier, owner = consortium.members
    identifiers = [create_identifier() for _ in range(500)]
    first_call_times, call_counts = {}, collections.Counter()

    def score_item(item):
        value, now = item.identifier_value, time.monotonic()
        call_counts[value] += 1
        if now < first_call_times.setdefault(value, now) + POLL_DELAY_S:
            return 1
        if value == identifiers[0] and not IS_CONTROL:
            time.sleep(HANG_S)
        return 4

    def get_level(identifier):
        answer = querier.nodes[0].send_query([identifier])
        return get_sums(answer)[0] if answer.get("complete") else None

    # The calls that hang must not occupy all of the service's threads.
    executor = mock.patch.object(
        scoring_service, "ThreadPoolExecutor", lambda _: ThreadPoolExecutor(16)
    )
    with executor, scoring_service.switch_to_service(owner, score_item):
        save_reports(owner, [create_report([identifier]) for identifier in identifiers])
        deadline = time.monotonic() + TEST_DURATION_S
        while time.monotonic() < deadline:
            time.sleep(5)
            identifier = create_identifier()
            save_reports(owner, [create_report([identifier])])
            poll_until(lambda value=identifier: get_level(value) == 4, LEVEL_TIMEOUT_S)
            if get_level(identifier) == 1:
                return (
                    f"a new report has the fallback level after {LEVEL_TIMEOUT_S} s and "
                    f"{call_counts[identifier]} calls; its case was known after {POLL_DELAY_S} s"
                )


run_scenario(find_violation)
