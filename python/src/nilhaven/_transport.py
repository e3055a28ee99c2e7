"""HTTP requests to a node, and the decoding of its responses."""

import asyncio
import ipaddress
import json
import math
import os
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

import aiohttp
from yarl import URL

from ._errors import ProblemError, UnexpectedResponseError
from ._models import JsonObject

T = TypeVar("T")
OptionalPath = str | os.PathLike[str] | None

# Below the 120 s after which a node closes an idle connection by default.
IDLE_CONNECTION_TIMEOUT_S = 90
# Limits the handshakes that a client causes at a node that is only slow.
MIN_RESET_INTERVAL_S = 5.0
PROBLEM_TYPE_PREFIX = "urn:nilhaven:problem:"


@dataclass(frozen=True)
class Request(Generic[T]):
    method: str
    path: str
    decode: Callable[[JsonObject], T]
    body: JsonObject | None = None
    headers: dict[str, str] | None = None


@dataclass(frozen=True, slots=True)
class Response:
    url: str
    status: int
    retry_after_s: int
    body: bytes

    def is_transient_failure(self) -> bool:
        return self.status in (408, 429) or self.status >= 500

    def decode_body(self, decode: Callable[[JsonObject], T]) -> T:
        try:
            body = json.loads(self.body)
            if 200 <= self.status < 300:
                return decode(body)
            # API gateways have problem documents of their own, with the same fields.
            if body["type"].startswith(PROBLEM_TYPE_PREFIX):
                needs_operator = body.get("needs_operator", False)
                raise ProblemError(
                    self.status, body["code"], body["detail"], body.get("field"), needs_operator
                )
        except (ValueError, LookupError, TypeError, AttributeError, RecursionError):
            pass
        raise UnexpectedResponseError(
            f"{self.url} answered with HTTP {self.status} and a body that is not part of the "
            "Nilhaven API"
        )


def check_url(url: str) -> str:
    """Return `url` without a trailing slash, if it keeps the token and identifiers private."""
    parsed = URL(url)
    if parsed.scheme not in ("http", "https") or not parsed.host:
        raise ValueError(f"{url!r} is not an http:// or https:// URL")
    try:
        is_loopback = ipaddress.ip_address(parsed.host).is_loopback
    except ValueError:
        is_loopback = parsed.host == "localhost"
    if parsed.scheme == "http" and not is_loopback:
        raise ValueError(f"{url!r} is not encrypted; use https:// or a loopback address")
    return str(parsed).rstrip("/")


def create_authorization(token: str) -> dict[str, str]:
    if not (token := token.strip()) or not token.isprintable():
        raise ValueError("token is empty or contains a control character")
    return {"Authorization": f"Bearer {token}"}


def create_tls_context(
    ca_file: OptionalPath, cert_file: OptionalPath, key_file: OptionalPath
) -> ssl.SSLContext | None:
    for name, path in [("ca_file", ca_file), ("cert_file", cert_file), ("key_file", key_file)]:
        if path is not None and not os.path.isfile(path):
            raise FileNotFoundError(f"{name} {os.fspath(path)!r} is not a file")
    if cert_file is None and key_file is not None:
        raise ValueError("key_file requires cert_file")
    if ca_file is None and cert_file is None:
        return None
    context = ssl.create_default_context(cafile=ca_file)
    if cert_file is not None:
        # With the default, OpenSSL would prompt for the password of an encrypted key.
        context.load_cert_chain(cert_file, key_file, password="")
    return context


@dataclass(eq=False, slots=True)
class ConnectionPool:
    """The connections to one node, until the next reset."""

    session: aiohttp.ClientSession
    request_count: int = 0


class Transport:
    """The connections to a member's nodes. They belong to the event loop that opens them."""

    def __init__(self, headers: dict[str, str], tls: ssl.SSLContext | None) -> None:
        self._headers = headers
        self._tls = tls
        self._pools: dict[str, ConnectionPool] = {}
        # Replaced pools, which are closed once they have no request in flight.
        self._retired_pools: set[ConnectionPool] = set()
        self._closings: set[asyncio.Task[None]] = set()
        self._reset_at: dict[str, float] = {}

    async def close(self) -> None:
        pools = [*self._pools.values(), *self._retired_pools]
        self._pools, self._retired_pools = {}, set()
        closings = [task for task in self._closings if not task.get_loop().is_closed()]
        await asyncio.gather(*(pool.session.close() for pool in pools), *closings)

    def reset_connections(self, url: str) -> None:
        """Make later requests to `url` use new connections, at most once in `MIN_RESET_INTERVAL_S`.

        A firewall or proxy that has dropped one connection has usually dropped the others.
        """
        now = time.monotonic()
        if url in self._pools and now - self._reset_at.get(url, -math.inf) >= MIN_RESET_INTERVAL_S:
            self._retired_pools.add(self._pools.pop(url))
            self._reset_at[url] = now

    def _create_pool(self) -> ConnectionPool:
        connector = aiohttp.TCPConnector(
            limit=0, keepalive_timeout=IDLE_CONNECTION_TIMEOUT_S, ssl=self._tls or True
        )
        return ConnectionPool(
            aiohttp.ClientSession(
                connector=connector, headers=self._headers, cookie_jar=aiohttp.DummyCookieJar()
            )
        )

    def _close_unused_pools(self) -> None:
        for pool in [pool for pool in self._retired_pools if pool.request_count == 0]:
            self._retired_pools.remove(pool)
            # A task, since closing a dead TLS connection can wait for its peer.
            closing = asyncio.create_task(pool.session.close())
            self._closings.add(closing)
            closing.add_done_callback(self._closings.discard)

    async def send_request(
        self,
        method: str,
        url: str,
        path: str,
        body: bytes | None,
        timeout_s: float,
        headers: dict[str, str] | None = None,
    ) -> Response:
        """Raise `ConnectionError` if no complete response arrives within `timeout_s`."""
        if url not in self._pools:
            self._pools[url] = self._create_pool()
        pool = self._pools[url]
        pool.request_count += 1
        try:
            async with pool.session.request(
                method,
                URL(url + path, encoded=True),
                data=body,
                headers=headers,
                timeout=aiohttp.ClientTimeout(total=timeout_s if timeout_s < math.inf else None),
                allow_redirects=False,
            ) as response:
                retry_after = response.headers.get("Retry-After", "")
                retry_after_s = int(retry_after[:10]) if retry_after.isdecimal() else 0
                return Response(url, response.status, retry_after_s, await response.read())
        except asyncio.TimeoutError as error:
            self.reset_connections(url)
            raise ConnectionError(f"{url} did not answer within {timeout_s} s") from error
        except aiohttp.ClientError as error:
            if not isinstance(error, aiohttp.ClientConnectorError):
                self.reset_connections(url)
            raise ConnectionError(f"{url}: {error}") from error
        finally:
            pool.request_count -= 1
            if self._retired_pools:
                self._close_unused_pools()
