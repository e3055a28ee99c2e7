"""Builds histories by hand: eight members in pairs, k = 4, and five aggregators."""

import json
from dataclasses import replace

from promise_check.check_queries import VERDICTS, classify_sums
from promise_check.checker import check_history
from promise_check.history import Decision, Exchange, History, Setup
from promise_check.probes import get_probe_level, list_probes

ALL_MEMBERS = range(8)
STATUSES = {"created": 201, "conflict": 409, "report_not_found": 404, "not_saved": 503}


class Builder:
    """Starts as a valid history with the probes and one verdict."""

    def __init__(self):
        self.history = History(Setup("run", [[0, 1], [2, 3], [4, 5], [6, 7]], 4, 5, 3600, 5, 3))
        self.probes = list_probes(self.history.setup)
        for member in ALL_MEMBERS:
            for index in range(get_probe_level(member)):
                self.add_write(0, "created", self.probes[member // 3], f"probe-{index}", member)
        self.add_verdict(10, 0)

    def add_exchange(self, operation, member, key, identifiers, time_s, status, document):
        body = json.dumps(document)
        exchange = Exchange(
            operation, member, "node", key, identifiers, time_s, time_s + 0.1, status, body
        )
        self.history.exchanges.append(exchange)
        return exchange

    def add_write(self, time_s, outcome, subject="subject", report_id="report", member=2):
        """Adds a save, or a retraction if `subject` is None."""
        operation, identifiers = ("save", [subject]) if subject else ("retract", [])
        status = STATUSES.get(outcome, 200)
        document = {"outcome": outcome}
        self.add_exchange(operation, member, report_id, identifiers, time_s, status, document)

    def add_change(self, operation, time_s, outcome, suspects=("subject",), **attributes):
        """Adds a write of member 2's report. `attributes` are its victims, level and revision."""
        status = STATUSES.get(outcome, 200)
        if operation == "stage" or outcome == "pending":
            status = 202
        document = {"outcome": outcome}
        if operation == "commit":
            document = {"committed": outcome == "committed"}
        exchange = self.add_exchange(
            operation, 2, "report", list(suspects), time_s, status, document
        )
        self.history.exchanges[-1] = replace(exchange, **attributes)

    def add_query(self, time_s, status, document, key=None, subject="subject"):
        key = key or f"query-{time_s}"
        document = {"query_id": key, "min_responders": 4, **document}
        return self.add_exchange("query", 6, key, [*self.probes, subject], time_s, status, document)

    def add_verdict(
        self,
        time_s,
        level,
        counted=ALL_MEMBERS,
        answered=None,
        covered=(),
        key=None,
        subject="subject",
        **edits,
    ):
        """Adds a verdict for member 6 in which one member gives `subject` the level `level`."""
        groups = [
            [get_probe_level(member) for member in counted if member // 3 == index]
            for index in range(3)
        ] + [[level] if level else []]
        results = [
            {
                "score_sum": sum(levels),
                "flagged_by": len(levels),
                "verdict": classify_sums(self.history.setup, sum(levels), len(levels)),
            }
            for levels in groups
        ]
        document = {
            "status": "verdict",
            "final": True,
            "verdict": max((result["verdict"] for result in results), key=VERDICTS.index),
            "responders": len(counted) - len(covered),
            "members_counted": len(counted),
            "member_count": len(ALL_MEMBERS),
            "complete": len(counted) == len(ALL_MEMBERS),
            "identifiers": results,
        }
        if covered:
            document["may_include_expired"] = True
        exchange = self.add_query(time_s, 200, document | edits, key, subject)
        live = [member for member in counted if member not in covered]
        self.add_decision(exchange.key, answered or live, covered)
        return exchange

    def add_decision(self, key, answered, covered=(), ballot=1, voter_count=3):
        for index in range(voter_count):
            self.history.decisions.append(
                Decision(
                    f"a{index}", [1, ballot, 0], "digest", list(answered), [key], list(covered)
                )
            )

    def list_broken_rules(self):
        return {violation.rule for violation in check_history(self.history).violations}

    def list_expected_failures(self):
        return {violation.rule for violation in check_history(self.history).expected_failures}
