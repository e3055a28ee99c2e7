"""The asyncio client for one member's nodes."""

import os
import re
import secrets
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import replace
from datetime import date, datetime
from functools import partial
from operator import itemgetter
from typing import Literal, TypeVar
from urllib.parse import quote, urlencode
from uuid import UUID

from ._audit import AuditPage, create_reason_headers, decode_audit_page
from ._disputes import (
    Decision,
    Dispute,
    FlagDetails,
    IncomingDispute,
    decode_dispute,
    decode_flag_details,
    decode_incoming_dispute,
)
from ._failover import NodePool, RetryPolicy
from ._loop_pools import LoopPools
from ._models import (
    Identifier,
    JsonObject,
    LevelChange,
    Refusal,
    RefusalCause,
    Report,
    ReportOutcome,
    ReportPage,
    SavedReport,
    Scope,
    TokenInfo,
    VerdictResponse,
    decode_outcome,
    decode_outcomes,
    decode_query_response,
    decode_report_page,
    decode_saved_report,
    decode_token_info,
    drop_none,
    encode_identifiers,
    encode_level_change,
    encode_report,
    encode_time,
)
from ._query_id import create_query_id
from ._statistics import (
    OutcomeRecord,
    Statistics,
    decode_outcome_results,
    decode_statistics,
    encode_outcome_record,
)
from ._transport import Request, Transport, check_url, create_authorization, create_tls_context

T = TypeVar("T")

# A running node answers a query within 200 ms; the rest of an attempt is for connecting.
DEFAULT_QUERY_POLICY = RetryPolicy(timeout_s=1.0, attempt_timeout_s=0.3)
# Long enough for the member's store to elect a new leader. On slow disks, a write takes up to 12 s.
DEFAULT_REPORT_POLICY = RetryPolicy(timeout_s=15.0, attempt_timeout_s=12.0, hedge_delay_s=2.0)
# A node awaits the members' flag details for 8 s, and each attempt spends an inquiry.
MIN_INQUIRY_TIMEOUT_S = 9.0
# Any other value could fail the query. The node checks the format.
SENDABLE_TRACEPARENT = re.compile("[!-~]{1,512}")


class AsyncClient:
    """A client that spreads requests over one member's nodes.

    A request that fails or is slow is sent to another node with the same ID, so a query has one
    answer and a report counts once. Methods raise `ProblemError` if a node rejects the request,
    and `UnavailableError` if no attempt succeeds in time. Cancelling a call is safe.
    Each event loop that uses the client has its own connections, which `asyncio.run` closes.

    `urls` is a sequence, or one string of URLs separated by commas, as in `NILHAVEN_URL`.
    Whitespace around `token`, such as the last newline of a file, is ignored. For a token that
    expires, pass a function that returns the current one without blocking; each call runs it.
    `ca_file` holds PEM certificates to trust instead of the operating system's.
    `cert_file` holds a PEM client certificate, and its private key unless `key_file` does.
    `provisional_refusal_retries` is the number of retries after a `Refusal` that is not final;
    each may add 200 ms.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str | Callable[[], str],
        *,
        ca_file: str | os.PathLike[str] | None = None,
        cert_file: str | os.PathLike[str] | None = None,
        key_file: str | os.PathLike[str] | None = None,
        query_policy: RetryPolicy = DEFAULT_QUERY_POLICY,
        report_policy: RetryPolicy = DEFAULT_REPORT_POLICY,
        provisional_refusal_retries: int = 1,
    ) -> None:
        if isinstance(urls, str):
            urls = [url.strip() for url in urls.split(",")]
        if not (node_urls := [check_url(url) for url in urls]):
            raise ValueError("urls is empty")
        headers = {"Content-Type": "application/json"}
        tls = create_tls_context(ca_file, cert_file, key_file)
        if isinstance(token, str):
            headers |= create_authorization(token)
        self._read_token = None if isinstance(token, str) else token
        self._pools = LoopPools(lambda: NodePool(node_urls, Transport(headers, tls)))
        self._query_policy = query_policy
        self._report_policy = report_policy
        self._provisional_refusal_retries = provisional_refusal_retries

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the running event loop's connections. A later call opens new ones."""
        await self._pools.close()

    async def query(
        self,
        identifiers: Sequence[Identifier],
        *,
        query_id: UUID | None = None,
        payment_id: str | None = None,
        created_at: datetime | None = None,
        deadline_ms: int | None = None,
        skip_invalid: bool = False,
        require_complete: bool = False,
        priority: Literal["live", "background"] | None = None,
        traceparent: str | None = None,
    ) -> VerdictResponse | Refusal:
        """Ask the consortium about 1 to 8 identifiers.

        To get the same answer again later, pass `query_id`, or `payment_id` with `created_at`.
        With neither, one new query ID is used for all attempts.

        With `skip_invalid`, an invalid identifier becomes a `SkippedIdentifier` in the response
        instead of raising `ProblemError`, unless none is valid.

        With `require_complete`, a provisional `Refusal` replaces a verdict that omits a member.

        A query whose `priority` is `"background"` has its own quota, and is shed before live ones.

        `traceparent` is sent as the W3C header of that name. A malformed value is ignored.
        """
        if query_id is None and payment_id is None:
            query_id = create_query_id()
        body = {
            "query_id": None if query_id is None else str(query_id),
            "payment_id": payment_id,
            "created_at": encode_time("created_at", created_at),
            "identifiers": encode_identifiers(identifiers),
            "deadline_ms": deadline_ms,
            "skip_invalid": skip_invalid or None,
            "require_complete": require_complete or None,
            "priority": priority,
        }
        headers = None
        if traceparent and SENDABLE_TRACEPARENT.fullmatch(traceparent):
            headers = {"traceparent": traceparent}
        pool = await self._pools.get_pool()
        return await pool.execute(
            Request(
                "POST",
                "/v1/verdicts",
                decode_query_response,
                drop_none(body),
                self._add_token(headers),
            ),
            self._query_policy,
            is_query=True,
            get_provisional_cause=get_provisional_cause,
            provisional_retries=self._provisional_refusal_retries,
        )

    async def save_report(self, report: Report) -> ReportOutcome:
        """Save `report` durably.

        The outcome is `duplicate` also if an earlier attempt of this call saved it. Other content
        under the same ID raises `ProblemError` with the code `report_id_conflict`. Under a
        retracted ID the outcome is `retracted`, and nothing is saved.
        """
        request = Request("POST", "/v1/reports", decode_outcome, encode_report(report))
        return await self._execute(request)

    async def save_reports(
        self, reports: Sequence[Report], *, allowance: Literal["live", "import"] = "live"
    ) -> list[ReportOutcome]:
        """Save up to 1,000 reports, charged to the quota `allowance`.

        If one is invalid, none is saved. A conflict is the outcome of its report.
        """
        body = {"reports": [encode_report(report) for report in reports], "allowance": allowance}
        decode = partial(decode_outcomes, len(body["reports"]))
        request = Request("POST", "/v1/reports/batch", decode, body)
        return await self._execute(request)

    async def amend_report(self, report: Report, revision: int) -> ReportOutcome:
        """Replace a saved report durably. The outcome is `amended`, or `duplicate` on a retry.

        A save has revision 1. If `revision` does not exceed the saved one, or the ID is retracted,
        it raises `ProblemError` with the code `report_id_conflict`.
        """
        path = f"/v1/reports/{encode_path_segment('report_id', report.report_id)}"
        request = Request(
            "PUT", path, decode_outcome, {**encode_report(report), "revision": revision}
        )
        return await self._execute(request)

    async def change_level(self, change: LevelChange) -> ReportOutcome:
        """Change a report's own level durably. The outcome is `amended`, or `duplicate` on a retry.

        An outdated revision or a retracted ID raises `ProblemError` with `report_id_conflict`.
        """
        path = f"/v1/report-levels/{encode_path_segment('report_id', change.report_id)}"
        body = {"revision": change.revision, "level": change.level}
        request = Request("PUT", path, decode_outcome, body)
        return await self._execute(request)

    async def change_levels(self, changes: Sequence[LevelChange]) -> list[ReportOutcome]:
        """Change up to 1,000 levels. A conflict or an unknown ID is the outcome of its change."""
        body = {"levels": [encode_level_change(change) for change in changes]}
        decode = partial(decode_outcomes, len(body["levels"]))
        request = Request("POST", "/v1/report-levels", decode, body)
        return await self._execute(request)

    async def get_report(self, report_id: str) -> SavedReport:
        """Read a report. Raises `ProblemError` with `report_not_found` or `report_retracted`."""
        path = f"/v1/reports/{encode_path_segment('report_id', report_id)}"
        request = Request("GET", path, decode_saved_report)
        return await self._execute(request)

    async def retract_report(self, report_id: str, *, revision: int | None = None) -> None:
        """Retract a report and erase it. The ID cannot be used again, even if it had no report.

        With `revision`, a report that has another one stays, which raises `ProblemError` with
        `report_id_conflict`.
        """
        path = f"/v1/reports/{encode_path_segment('report_id', report_id)}"
        if revision is not None:
            path += f"?revision={revision:d}"
        await self._execute(Request("DELETE", path, decode_outcome))

    def list_reports(self) -> AsyncIterator[SavedReport]:
        """Yield the member's reports in the order of their IDs, fetching one page at a time."""
        return self._iterate_reports(create_export_request)

    def list_recent_reports(self) -> AsyncIterator[SavedReport]:
        """Yield the member's 10,000 latest saves, newest first, fetching one page at a time."""
        return self._iterate_reports(create_recent_request)

    def search_reports(self, identifier: Identifier) -> AsyncIterator[SavedReport]:
        """Yield the member's reports on `identifier`, in the order of their IDs."""
        return self._iterate_reports(partial(create_search_request, identifier))

    async def get_flag_details(self, identifier: Identifier) -> FlagDetails:
        """Count the flaggers of `identifier` by category and recency. It needs every member."""
        body = {"identifier": encode_identifiers([identifier])[0]}
        request = Request("POST", "/v1/flag-details", decode_flag_details, body)
        attempt_timeout_s = max(self._report_policy.attempt_timeout_s, MIN_INQUIRY_TIMEOUT_S)
        hedge_delay_s = max(self._report_policy.hedge_delay_s or 0, MIN_INQUIRY_TIMEOUT_S)
        policy = RetryPolicy(self._report_policy.timeout_s, attempt_timeout_s, hedge_delay_s)
        return await self._execute(request, policy)

    async def open_dispute(
        self, dispute_id: str, identifier: Identifier, *, review_period_s: int | None = None
    ) -> Dispute:
        """Ask every member that flags `identifier` to review its reports, by default in 30 days.

        Other content under `dispute_id` raises `ProblemError` with `dispute_id_conflict`.
        """
        body = {
            "dispute_id": dispute_id,
            "identifier": encode_identifiers([identifier])[0],
            "review_period_s": review_period_s,
        }
        return await self._execute(Request("POST", "/v1/disputes", decode_dispute, body))

    async def get_dispute(self, dispute_id: str) -> Dispute:
        """Read one of the member's own disputes, with its count once it is closed."""
        path = f"/v1/disputes/{encode_path_segment('dispute_id', dispute_id)}"
        return await self._execute(Request("GET", path, decode_dispute))

    async def list_disputes(self) -> list[Dispute]:
        """Return the member's own disputes, in the order of their IDs."""
        return await self._fetch_disputes("/v1/disputes", {}, decode_dispute)

    async def list_incoming_disputes(self, *, pending: bool = False) -> list[IncomingDispute]:
        """Return the disputes about the member's reports, oldest first.

        With `pending`, it omits those that are upheld or retracted.
        """
        parameters = {"pending": "true" if pending else "false"}
        return await self._fetch_disputes(
            "/v1/incoming-disputes", parameters, decode_incoming_dispute
        )

    async def decide_dispute(self, id: str, decision: Decision) -> IncomingDispute:
        """Apply `decision` to the reports of an incoming dispute.

        If the dispute has a later decision, it raises `ProblemError` with `decision_conflict`.
        """
        path = f"/v1/incoming-disputes/{encode_path_segment('id', id)}/decision"
        body = {"decision": decision}
        return await self._execute(Request("PUT", path, decode_incoming_dispute, body))

    async def record_outcomes(self, records: Sequence[OutcomeRecord]) -> list[ReportOutcome]:
        """Record what up to 1,000 queried payments turned out to be, and return each effect."""
        body = {"outcomes": [encode_outcome_record(record) for record in records]}
        decode = partial(decode_outcome_results, len(body["outcomes"]))
        return await self._execute(Request("POST", "/v1/outcomes", decode, body))

    async def get_statistics(
        self, from_date: date | None = None, to_date: date | None = None
    ) -> Statistics:
        """Return the statistics of a range of UTC days; by default, of the last 30."""
        dates = {"from": from_date, "to": to_date}
        parameters = {name: day.isoformat() for name, day in dates.items() if day}
        path = f"/v1/statistics?{urlencode(parameters)}"
        return await self._execute(Request("GET", path, decode_statistics))

    async def purge_reports(self, expired_before: datetime) -> int:
        """Retract the expired reports whose `expires_at` is before `expired_before`.

        Returns their number, without those of any attempt whose response was lost.
        """
        body = {"expired_before": encode_time("expired_before", expired_before)}
        purged_count = 0
        while True:
            request = Request("POST", "/v1/report-purges", itemgetter("purged", "next_after"), body)
            page_count, body["after"] = await self._execute(request)
            purged_count += int(page_count)
            if body["after"] is None:
                return purged_count

    async def request_compaction(self) -> int:
        """Ask every node to remove erased content from its files now.

        A node has finished once the `store.compacted_index` of its status reaches the result.
        """
        request = Request("POST", "/v1/compactions", lambda receipt: int(receipt["log_index"]), {})
        return await self._execute(request)

    async def create_token(
        self,
        name: str,
        scopes: Sequence[Scope],
        secret: str | None = None,
        *,
        expires_at: datetime | None = None,
    ) -> str:
        """Create an API token and return its secret, which cannot be read again.

        To repeat the call after an `UnavailableError`, pass the same `secret` each time: `nh_` and
        48 random hexadecimal digits. The token stops working at `expires_at`.
        """
        secret = secret or f"nh_{secrets.token_hex(24)}"
        body = {
            "name": name,
            "scopes": list(scopes),
            "token": secret,
            "expires_at": encode_time("expires_at", expires_at),
        }
        request = Request("POST", "/v1/tokens", lambda created: str(created["token"]), body)
        return await self._execute(request)

    async def list_tokens(self) -> list[TokenInfo]:
        """Return the member's API tokens, revoked ones included, without their secrets."""
        request = Request(
            "GET", "/v1/tokens", lambda body: [decode_token_info(item) for item in body["tokens"]]
        )
        return await self._execute(request)

    async def revoke_token(self, name: str) -> None:
        """Revoke an API token permanently. The name of `http.api_token` is `config`."""
        path = f"/v1/tokens/{encode_path_segment('name', name)}"
        await self._execute(Request("DELETE", path, decode_token_info))

    async def read_audit_page(
        self, after: int = 0, *, caller: str | None = None, report_id: str | None = None
    ) -> AuditPage:
        """Return the audit log's next entries after the sequence number `after` that match."""
        parameters = drop_none({"after": after, "caller": caller, "report_id": report_id})
        request = Request("GET", f"/v1/audit?{urlencode(parameters)}", decode_audit_page)
        return await self._execute(request)

    def _add_token(self, headers: dict[str, str] | None) -> dict[str, str] | None:
        if self._read_token is None:
            return headers
        return create_authorization(self._read_token()) | (headers or {})

    async def _execute(self, request: Request[T], policy: RetryPolicy | None = None) -> T:
        request = replace(request, headers=self._add_token(create_reason_headers()))
        pool = await self._pools.get_pool()
        return await pool.execute(request, policy or self._report_policy)

    async def _fetch_disputes(
        self, path: str, parameters: dict[str, str], decode: Callable[[JsonObject], T]
    ) -> list[T]:
        def decode_page(page: JsonObject) -> tuple[list[T], str | None]:
            return [decode(dispute) for dispute in page["disputes"]], page["next_after"]

        disputes: list[T] = []
        after: str | None = ""
        while after is not None:
            query = urlencode({**parameters, "after": after})
            page, after = await self._execute(Request("GET", f"{path}?{query}", decode_page))
            disputes += page
        return disputes

    async def _fetch_page(self, request: Request[ReportPage]) -> ReportPage:
        return await self._execute(request)

    async def _iterate_reports(
        self, create_request: Callable[[str], Request[ReportPage]]
    ) -> AsyncIterator[SavedReport]:
        after: str | None = ""
        while after is not None:
            reports, after = await self._fetch_page(create_request(after))
            for report in reports:
                yield report


def get_provisional_cause(response: VerdictResponse | Refusal) -> RefusalCause | None:
    return response.cause if isinstance(response, Refusal) and not response.final else None


def create_export_request(after: str) -> Request[ReportPage]:
    return Request("GET", f"/v1/reports?{urlencode({'after': after})}", decode_report_page)


def create_recent_request(after: str) -> Request[ReportPage]:
    parameters = urlencode({"order": "newest", "after": after})
    return Request("GET", f"/v1/reports?{parameters}", decode_report_page)


def create_search_request(identifier: Identifier, after: str) -> Request[ReportPage]:
    body = {"identifier": encode_identifiers([identifier])[0], "after": after or None}
    return Request("POST", "/v1/report-searches", decode_report_page, body)


def encode_path_segment(name: str, value: str) -> str:
    if value in ("", ".", ".."):
        raise ValueError(f"{name} {value!r} cannot be a URL path segment")
    return quote(value, safe="")
