"""Outlier detection: finds nodes that miss far more queries than the member's other nodes.

A node that stalls again and again is healthy between its stalls, so its health does not show it.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

HALF_LIFE_S = 5.0
# Decays to 1 in 12 half-lives, so a node is an outlier for at most a minute after its last miss.
MAX_SCORE = 4096.0


@dataclass(slots=True)
class DecayingCount:
    """An exponentially decaying count of events at one node."""

    value: float = 0.0
    updated_at: float = -math.inf

    def get_value(self, now: float) -> float:
        return self.value * math.pow(0.5, (now - self.updated_at) / HALF_LIFE_S)

    def record_event(self, now: float) -> None:
        self.value = min(self.get_value(now) + 1, MAX_SCORE)
        self.updated_at = now


def find_outliers(
    miss_scores: Sequence[float], overload_scores: Sequence[float], node_count: int
) -> list[int]:
    """Return the indexes of the outliers among the healthy nodes with these scores, the worst last.

    The other healthy nodes are never reduced below a majority of `node_count`. Their `overloaded`
    refusals are part of the baseline, so an outlier returns if they cannot carry its load.
    """
    total_loss = sum(miss_scores) + sum(overload_scores)

    def is_outlier(index: int) -> bool:
        own_loss = miss_scores[index] + overload_scores[index]
        baseline = (total_loss - own_loss) / (len(miss_scores) - 1)
        return miss_scores[index] >= 1 + 2 * baseline

    indexes = sorted(range(len(miss_scores)), key=miss_scores.__getitem__)
    return list(filter(is_outlier, indexes[node_count // 2 + 1 :]))
