"""What the client's own exchanges prove about a report at a given time."""

from math import inf

from .history import Content, Exchange, History

VISIBILITY_S = 5.0
SAVED_OUTCOMES = ("created", "duplicate", "amended", "decided")
AMENDING_OPERATIONS = ("amend", "set_level", "decide")
CONTENT_OPERATIONS = ("save", "stage", "commit", *AMENDING_OPERATIONS)


class Report:
    """One report ID of one member. Times are infinite for what never happened."""

    def __init__(self, exchanges: list[Exchange]) -> None:
        self.member = exchanges[0].member
        self.report_id = exchanges[0].key
        self.exchanges = exchanges
        self.sent_s: dict[Content, float] = {}
        self.saved_s: dict[Content, float] = {}
        self.rejected: set[Content] = set()
        self.retraction_sent_s = inf
        self.retracted_s = inf
        possible_amendments: set[Content] = set()
        staged_outcome = ""
        for exchange in exchanges:
            outcome, content = exchange.get_outcome(), exchange.get_content()
            if exchange.operation in CONTENT_OPERATIONS:
                self.sent_s[content] = min(self.sent_s.get(content, inf), exchange.sent_s)
                # A commit acknowledges the receipt that the report got when it was staged.
                if outcome == "committed":
                    outcome = staged_outcome
                if (exchange.operation, exchange.status) == ("stage", 202):
                    staged_outcome = outcome
                elif outcome in SAVED_OUTCOMES:
                    self.saved_s[content] = min(self.saved_s.get(content, inf), exchange.received_s)
                if outcome in ("conflict", "report_not_found"):
                    self.rejected.add(content)
                elif exchange.operation in AMENDING_OPERATIONS:
                    possible_amendments.add(content)
            elif exchange.operation == "retract":
                self.retraction_sent_s = min(self.retraction_sent_s, exchange.sent_s)
                if outcome in ("retracted", "decided", "report_not_found"):
                    self.retracted_s = min(self.retracted_s, exchange.received_s)
        # The retry of an applied amendment gets a conflict once a higher revision is saved.
        self.rejected -= possible_amendments
        self.first_saved_s = min(self.saved_s.values(), default=inf)

    def get_replaced_s(self, content: Content) -> float:
        """Returns when a later state than `content` was first acknowledged."""
        return min(
            (time_s for other, time_s in self.saved_s.items() if other.order > content.order),
            default=inf,
        )

    def may_be_live(
        self, content: Content, start_s: float, end_s: float, visibility_s: float = VISIBILITY_S
    ) -> bool:
        """Whether a read between `start_s` and `end_s`, `visibility_s` stale, may see `content`."""
        winners = [other for other in self.saved_s if other.order == content.order]
        has_lost = content in self.rejected or (winners and content not in winners)
        is_sent = self.sent_s.get(content, inf) <= end_s
        removed_s = min(self.retracted_s, self.get_replaced_s(content))
        return is_sent and not has_lost and start_s < removed_s + visibility_s

    def list_visible_states(self, start_s: float, end_s: float) -> list[Content | None]:
        """Returns what a verdict between `start_s` and `end_s` may count. None is no report."""
        states: list[Content | None] = [
            content for content in self.sent_s if self.may_be_live(content, start_s, end_s)
        ]
        is_required = (
            self.first_saved_s + VISIBILITY_S <= start_s and end_s < self.retraction_sent_s
        )
        # Only contradictory receipts, which check_reports finds, leave a required report no state.
        return states if is_required and states else [*states, None]


def list_reports(history: History) -> list[Report]:
    groups = history.group_exchanges(*CONTENT_OPERATIONS, "retract", "read")
    return [Report(group) for group in groups]
