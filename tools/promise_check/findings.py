"""The checker's result: violations, and counts of what the checks covered."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass
class Violation:
    promise: str
    rule: str
    time_s: float
    evidence: str


@dataclass
class Findings:
    violations: list[Violation] = field(default_factory=list)
    # Violations that docs/known-issues.md lists. They are printed, but do not fail the run.
    expected_failures: list[Violation] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)

    def add_violation(self, promise: str, rule: str, time_s: float, evidence: object) -> None:
        self.violations.append(Violation(promise, rule, time_s, str(evidence)))

    def add_expected_failure(
        self, promise: str, rule: str, time_s: float, evidence: object
    ) -> None:
        self.expected_failures.append(Violation(promise, rule, time_s, str(evidence)))
