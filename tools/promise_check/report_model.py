"""What the client's own exchanges prove about a report at a given time."""

from math import inf

from .history import Exchange, History

VISIBILITY_S = 5.0
SAVED_OUTCOMES = ("created", "duplicate")

Content = tuple[str, ...]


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
        for exchange in exchanges:
            outcome, content = exchange.get_outcome(), tuple(exchange.identifiers)
            if exchange.operation == "save":
                self.sent_s[content] = min(self.sent_s.get(content, inf), exchange.sent_s)
                if outcome in SAVED_OUTCOMES:
                    self.saved_s[content] = min(self.saved_s.get(content, inf), exchange.received_s)
                elif outcome == "conflict":
                    self.rejected.add(content)
            elif exchange.operation == "retract":
                self.retraction_sent_s = min(self.retraction_sent_s, exchange.sent_s)
                if outcome in ("retracted", "report_not_found"):
                    self.retracted_s = min(self.retracted_s, exchange.received_s)

    def must_be_live(self, content: Content, start_s: float, end_s: float) -> bool:
        """Whether every read between `start_s` and `end_s` has to see `content`."""
        is_visible = self.saved_s.get(content, inf) + VISIBILITY_S <= start_s
        return is_visible and end_s < self.retraction_sent_s

    def may_be_live(
        self, content: Content, start_s: float, end_s: float, visibility_s: float = VISIBILITY_S
    ) -> bool:
        """Whether a read between `start_s` and `end_s`, `visibility_s` stale, may see `content`."""
        has_lost = content in self.rejected or (self.saved_s and content not in self.saved_s)
        is_sent = self.sent_s.get(content, inf) <= end_s
        return is_sent and not has_lost and start_s < self.retracted_s + visibility_s


def list_reports(history: History) -> list[Report]:
    return [Report(group) for group in history.group_exchanges("save", "retract", "read")]
