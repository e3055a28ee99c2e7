"""Probe identifiers, whose sums tell the client which members a verdict counts.

Three members share a probe, and hold 1, 2 and 4 reports on it, so each is one bit of its sum.
"""

from typing import Any

from .history import Setup

MEMBERS_PER_PROBE = 3


def list_probes(setup: Setup) -> list[str]:
    probe_count = -(-setup.member_count // MEMBERS_PER_PROBE)
    return [f"{setup.run_id}-probe-{index}" for index in range(probe_count)]


def get_probe_level(member: int) -> int:
    return 1 << member % MEMBERS_PER_PROBE


def decode_counted_members(setup: Setup, results: list[dict[str, Any]]) -> frozenset[int]:
    """Reads the counted members from the results of a query that starts with the probes."""
    return frozenset(
        member
        for member in range(setup.member_count)
        if results[member // MEMBERS_PER_PROBE]["score_sum"] & get_probe_level(member)
    )
