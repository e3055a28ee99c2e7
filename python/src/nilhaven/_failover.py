"""Retries and node selection."""

import ipaddress
import itertools
import json
import os
import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TypeVar

import urllib3

from ._errors import ProblemError, UnavailableError, UnexpectedResponseError
from ._models import JsonObject

T = TypeVar("T")

# Time for which a node that failed is tried last.
SUSPICION_PERIOD_S = 5.0
INITIAL_BACKOFF_S = 0.025
MAX_BACKOFF_S = 1.0
MAX_IDLE_CONNECTIONS_PER_NODE = 64


@dataclass(frozen=True, slots=True)
class RetryPolicy:
    """`timeout_s` limits the whole call, and `attempt_timeout_s` the wait for one node."""

    timeout_s: float
    attempt_timeout_s: float


@dataclass(frozen=True, slots=True)
class Request:
    method: str
    path: str
    body: JsonObject | None = None


class TransientError(Exception):
    """An attempt failed with `cause`, and may succeed at this node after `retry_after_s`."""

    def __init__(self, cause: Exception, retry_after_s: float = 0.0) -> None:
        super().__init__(cause, retry_after_s)
        self.cause = cause
        self.retry_after_s = retry_after_s


def check_url(url: str) -> str:
    """Return `url` without a trailing slash, if it keeps the token and identifiers private."""
    parsed = urllib3.util.parse_url(url)
    if parsed.scheme not in ("http", "https") or not parsed.host:
        raise ValueError(f"{url!r} is not an http:// or https:// URL")
    try:
        is_loopback = ipaddress.ip_address(parsed.host.strip("[]")).is_loopback
    except ValueError:
        is_loopback = parsed.host == "localhost"
    if parsed.scheme == "http" and not is_loopback:
        raise ValueError(f"{url!r} is not encrypted; use https:// or a loopback address")
    return url.rstrip("/")


class NodePool:
    """One member's nodes, and which of them failed lately. Thread-safe."""

    def __init__(
        self, urls: Sequence[str], token: str, ca_file: str | os.PathLike[str] | None
    ) -> None:
        if not urls:
            raise ValueError("urls is empty")
        if not token or not token.isprintable():
            raise ValueError("token is empty or contains a control character")
        if ca_file is not None and not os.path.isfile(ca_file):
            raise FileNotFoundError(f"ca_file {os.fspath(ca_file)!r} is not a file")
        self._suspected_until = {check_url(url): 0.0 for url in urls}
        # Short-lived processes would otherwise all use the first node.
        self._offsets = itertools.count(random.randrange(len(urls)))
        self._http = urllib3.PoolManager(
            num_pools=len(urls),
            maxsize=MAX_IDLE_CONNECTIONS_PER_NODE,
            headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
            ca_certs=None if ca_file is None else os.fspath(ca_file),
        )

    def close(self) -> None:
        self._http.clear()

    def execute(
        self,
        request: Request,
        decode: Callable[[JsonObject], T],
        policy: RetryPolicy,
        is_final: Callable[[T], bool] = lambda _: True,
        provisional_retries: int = 0,
    ) -> T:
        """Send `request` until a response is accepted, an error is permanent, or time runs out.

        A response for which `is_final` is false is retried `provisional_retries` times, and is the
        result if no final one arrives.
        """
        deadline = time.monotonic() + policy.timeout_s
        not_before = dict.fromkeys(self._order_urls(), 0.0)
        backoff_s = dict.fromkeys(not_before, INITIAL_BACKOFF_S)
        provisional: list[T] = []
        last_error: Exception | None = None
        while True:
            url = min(not_before, key=not_before.__getitem__)
            now = time.monotonic()
            start = max(now, not_before[url])
            if start >= deadline:
                break
            if start > now:
                time.sleep(start - now)
            delay_s = backoff_s[url] * random.uniform(0.5, 1.0)
            try:
                timeout_s = min(policy.attempt_timeout_s, deadline - start)
                result = self._send_request(url, request, decode, timeout_s)
                if is_final(result) or len(provisional) >= provisional_retries:
                    return result
                provisional.append(result)
            except TransientError as error:
                delay_s += error.retry_after_s
                # A running node's problem document explains more than a stopped node's error.
                if isinstance(error.cause, ProblemError) or not isinstance(
                    last_error, ProblemError
                ):
                    last_error = error.cause
            now = time.monotonic()
            self._suspected_until[url] = now + SUSPICION_PERIOD_S
            not_before[url] = now + delay_s
            backoff_s[url] = min(2 * backoff_s[url], MAX_BACKOFF_S)
        if provisional:
            return provisional[-1]
        message = f"no attempt succeeded within {policy.timeout_s} s: {last_error}"
        raise UnavailableError(message) from last_error

    def _order_urls(self) -> list[str]:
        """Return the healthy nodes in round-robin order, then the suspected ones, oldest first."""
        now = time.monotonic()
        suspected_until = self._suspected_until.copy()
        healthy = [url for url, until in suspected_until.items() if until <= now]
        suspected = sorted(suspected_until.keys() - healthy, key=suspected_until.__getitem__)
        offset = next(self._offsets) % max(len(healthy), 1)
        return healthy[offset:] + healthy[:offset] + suspected

    def _send_request(
        self, url: str, request: Request, decode: Callable[[JsonObject], T], timeout_s: float
    ) -> T:
        try:
            response = self._http.request(
                request.method,
                url + request.path,
                body=None if request.body is None else json.dumps(request.body).encode(),
                timeout=urllib3.Timeout(total=timeout_s),
                retries=False,
                redirect=False,
            )
        except urllib3.exceptions.HTTPError as error:
            raise TransientError(error) from error
        status = response.status
        failure: Exception
        try:
            body = response.json()
            if 200 <= status < 300:
                return decode(body)
            failure = ProblemError(status, body["code"], body["detail"], body.get("field"))
        except (ValueError, KeyError, TypeError):
            failure = UnexpectedResponseError(
                f"{url} answered with HTTP {status} and a body that is not part of the Nilhaven API"
            )
        if status in (408, 429) or status >= 500:
            retry_after = response.headers.get("Retry-After", "")
            raise TransientError(failure, int(retry_after) if retry_after.isdecimal() else 0)
        raise failure
