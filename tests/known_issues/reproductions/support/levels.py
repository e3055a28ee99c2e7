"""Gives members known levels, and reads them from the verdicts that one member gets."""

import threading
import time

from .consortium import VISIBILITY_DELAY_S, create_identifier, create_report, poll_until, wait_until

# The number of reports that gives each level under the default scorer.
REPORT_COUNTS = [0, 1, 2, 3, 5]
# Each row is one member's levels. No row equals a sum or a difference of other rows, because each
# member alone reports one of the first six identifiers.
LEVELS = [
    [1, 0, 0, 0, 0, 0, 2, 0],
    [0, 2, 0, 0, 0, 0, 0, 3],
    [0, 0, 3, 0, 0, 0, 1, 1],
    [0, 0, 0, 4, 0, 0, 3, 0],
    [0, 0, 0, 0, 4, 0, 4, 1],
    [0, 0, 0, 0, 0, 3, 4, 1],
]
IDENTIFIERS = [create_identifier() for _ in LEVELS[0]]
POLL_INTERVAL_S = 0.05


def save_reports(member, reports):
    request = ("POST", "/v1/reports/batch", {"reports": reports})
    wait_until(lambda: member.nodes[0].send_request(*request)[0] == 200, f"{member.name} saves")


def save_levels(member, levels, **report_fields):
    """Saves the reports that give `member` these `levels` for IDENTIFIERS."""
    reports = [
        create_report([identifier]) | report_fields
        for identifier, level in zip(IDENTIFIERS, levels, strict=False)
        for _ in range(REPORT_COUNTS[level])
    ]
    save_reports(member, reports)


def save_all_levels(consortium):
    """Saves LEVELS, and returns once they are in a verdict of the first member."""
    for member, levels in zip(consortium.members, LEVELS, strict=True):
        save_levels(member, levels)
    time.sleep(VISIBILITY_DELAY_S)
    wait_for_sums(consortium.members[0], list(map(sum, zip(*LEVELS, strict=True))))


def get_sums(verdict):
    return [entry["score_sum"] for entry in verdict["identifiers"]]


def subtract_sums(left, right):
    return [first - second for first, second in zip(left, right, strict=True)]


def wait_for_verdict(querier, **expected_fields):
    """Returns the first verdict on IDENTIFIERS that has `expected_fields`."""

    def send_query():
        answer = querier.nodes[0].send_query(IDENTIFIERS)
        return "identifiers" in answer and expected_fields.items() <= answer.items() and answer

    return wait_until(send_query, f"{querier.name} gets a verdict with {expected_fields}")


def wait_for_sums(querier, sums):
    """Waits for a complete verdict whose first sums are `sums`."""
    wait_until(
        lambda: get_sums(wait_for_verdict(querier, complete=True))[: len(sums)] == sums,
        f"{querier.name} gets the sums {sums}",
    )


def poll_complete_verdict(querier, timeout_s=10):
    """Returns whether one of the verdicts of `timeout_s` is complete."""
    return bool(poll_until(lambda: wait_for_verdict(querier)["complete"], timeout_s))


class VerdictRecorder:
    """Repeats the query on IDENTIFIERS under new query IDs until the `with` block ends."""

    def __init__(self, querier):
        self.querier, self.verdicts = querier, []
        self.is_stopped = threading.Event()
        self.thread = threading.Thread(target=self.send_queries, daemon=True)

    def __enter__(self):
        self.verdicts.append(wait_for_verdict(self.querier, complete=True))
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_stopped.set()
        self.thread.join()

    def send_queries(self):
        while not self.is_stopped.wait(POLL_INTERVAL_S):
            answer = self.querier.nodes[0].send_query(IDENTIFIERS)
            if "identifiers" in answer:
                self.verdicts.append(answer)

    def has_difference(self, levels):
        """Returns whether the sums of two verdicts differ by `levels`."""
        all_sums = {tuple(get_sums(verdict)) for verdict in self.verdicts}
        return any(subtract_sums(left, right) == levels for left in all_sums for right in all_sums)
