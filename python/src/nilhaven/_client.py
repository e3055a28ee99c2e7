"""The client for one member's nodes."""

import os
from collections.abc import Iterator, Sequence
from datetime import datetime
from typing import Literal
from urllib.parse import quote, urlencode
from uuid import UUID

from ._failover import NodePool, Request, RetryPolicy
from ._models import (
    Identifier,
    JsonObject,
    Refusal,
    Report,
    ReportOutcome,
    SavedReport,
    VerdictResponse,
    decode_outcome,
    decode_query_response,
    decode_saved_report,
    drop_none,
    encode_identifiers,
    encode_report,
    encode_time,
)
from ._query_id import create_query_id

# A running node answers a query within 200 ms; the rest of an attempt is for connecting.
DEFAULT_QUERY_POLICY = RetryPolicy(timeout_s=1.0, attempt_timeout_s=0.3)
# Long enough for the member's store to elect a new leader.
DEFAULT_REPORT_POLICY = RetryPolicy(timeout_s=15.0, attempt_timeout_s=5.0)


class Client:
    """A thread-safe client that spreads requests over one member's nodes.

    A request that fails or times out is sent to another node with the same ID, so a query has one
    answer and a report counts once. Methods raise `ProblemError` if a node rejects the request,
    and `UnavailableError` if no attempt succeeds in time.

    `urls` is a sequence, or one string of URLs separated by commas, as in `NILHAVEN_URL`.
    Whitespace around `token`, such as the last newline of a file, is ignored.
    `ca_file` holds PEM certificates to trust instead of the operating system's.
    `provisional_refusal_retries` is the number of retries after a `Refusal` that is not final;
    each may add 200 ms.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        query_policy: RetryPolicy = DEFAULT_QUERY_POLICY,
        report_policy: RetryPolicy = DEFAULT_REPORT_POLICY,
        provisional_refusal_retries: int = 1,
    ) -> None:
        if isinstance(urls, str):
            urls = [url.strip() for url in urls.split(",")]
        self._pool = NodePool(urls, token.strip(), ca_file)
        self._query_policy = query_policy
        self._report_policy = report_policy
        self._provisional_refusal_retries = provisional_refusal_retries

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Release the idle connections."""
        self._pool.close()

    def query(
        self,
        identifiers: Sequence[Identifier],
        *,
        query_id: UUID | None = None,
        payment_id: str | None = None,
        created_at: datetime | None = None,
        deadline_ms: int | None = None,
    ) -> VerdictResponse | Refusal:
        """Ask the consortium about 1 to 8 identifiers.

        To get the same answer again later, pass `query_id`, or `payment_id` with `created_at`.
        With neither, one new query ID is used for all attempts.
        """
        if query_id is None and payment_id is None:
            query_id = create_query_id()
        body = {
            "query_id": None if query_id is None else str(query_id),
            "payment_id": payment_id,
            "created_at": encode_time("created_at", created_at),
            "identifiers": encode_identifiers(identifiers),
            "deadline_ms": deadline_ms,
        }
        return self._pool.execute(
            Request("POST", "/v1/verdicts", drop_none(body)),
            decode_query_response,
            self._query_policy,
            is_final=lambda response: isinstance(response, VerdictResponse) or response.final,
            provisional_retries=self._provisional_refusal_retries,
        )

    def save_report(self, report: Report) -> ReportOutcome:
        """Save `report` durably.

        The outcome is `duplicate` also if an earlier attempt of this call saved it. Other content
        under the same ID raises `ProblemError` with the code `report_id_conflict`.
        """
        request = Request("POST", "/v1/reports", encode_report(report))
        return self._pool.execute(request, decode_outcome, self._report_policy)

    def save_reports(
        self, reports: Sequence[Report], *, allowance: Literal["live", "import"] = "live"
    ) -> list[ReportOutcome]:
        """Save up to 1,000 reports, charged to the quota `allowance`.

        If one is invalid, none is saved. A conflict is the outcome of its report.
        """
        body = {"reports": [encode_report(report) for report in reports], "allowance": allowance}
        return self._pool.execute(
            Request("POST", "/v1/reports/batch", body),
            lambda response: [decode_outcome(receipt) for receipt in response["results"]],
            self._report_policy,
        )

    def get_report(self, report_id: str) -> SavedReport:
        """Read a report. Raises `ProblemError` with `report_not_found` or `report_retracted`."""
        request = Request("GET", build_report_path(report_id))
        return self._pool.execute(request, decode_saved_report, self._report_policy)

    def retract_report(self, report_id: str) -> None:
        """Retract a report permanently. The ID cannot be used again, even if it had no report."""
        request = Request("DELETE", build_report_path(report_id))
        self._pool.execute(request, decode_outcome, self._report_policy)

    def list_reports(self) -> Iterator[SavedReport]:
        """Yield the member's reports in the order of their IDs, fetching one page at a time."""

        def decode_page(page: JsonObject) -> tuple[list[SavedReport], str | None]:
            return [decode_saved_report(record) for record in page["reports"]], page["next_after"]

        after: str | None = ""
        while after is not None:
            request = Request("GET", f"/v1/reports?{urlencode({'after': after})}")
            reports, after = self._pool.execute(request, decode_page, self._report_policy)
            yield from reports


def build_report_path(report_id: str) -> str:
    if report_id in ("", ".", ".."):
        raise ValueError(f"report_id {report_id!r} cannot be a URL path segment")
    return f"/v1/reports/{quote(report_id, safe='')}"
