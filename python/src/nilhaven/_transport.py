"""HTTP requests to a node, and the decoding of its responses."""

import asyncio
import ipaddress
import json
import os
import ssl
from collections.abc import Callable
from dataclasses import dataclass
from typing import Generic, TypeVar

import aiohttp
from yarl import URL

from ._errors import ProblemError, UnexpectedResponseError
from ._models import JsonObject

T = TypeVar("T")

# Below the 120 s after which a node closes an idle connection.
IDLE_CONNECTION_TIMEOUT_S = 90


@dataclass(frozen=True)
class Request(Generic[T]):
    method: str
    path: str
    decode: Callable[[JsonObject], T]
    body: JsonObject | None = None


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
            raise ProblemError(self.status, body["code"], body["detail"], body.get("field"))
        except (ValueError, KeyError, TypeError):
            raise UnexpectedResponseError(
                f"{self.url} answered with HTTP {self.status} and a body that is not part of the "
                "Nilhaven API"
            ) from None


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


class Transport:
    """The connections to a member's nodes. They belong to the event loop that opens them."""

    def __init__(self, token: str, ca_file: str | os.PathLike[str] | None) -> None:
        if not token or not token.isprintable():
            raise ValueError("token is empty or contains a control character")
        if ca_file is not None and not os.path.isfile(ca_file):
            raise FileNotFoundError(f"ca_file {os.fspath(ca_file)!r} is not a file")
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._tls = ca_file is None or ssl.create_default_context(cafile=ca_file)
        self._session: aiohttp.ClientSession | None = None

    async def close(self) -> None:
        session, self._session = self._session, None
        if session is not None:
            await session.close()

    async def send_request(
        self, method: str, url: str, path: str, body: bytes | None, timeout_s: float
    ) -> Response:
        """Raise `ConnectionError` if no complete response arrives within `timeout_s`."""
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(
                    limit=0, keepalive_timeout=IDLE_CONNECTION_TIMEOUT_S, ssl=self._tls
                ),
                headers=self._headers,
                cookie_jar=aiohttp.DummyCookieJar(),
            )
        try:
            async with self._session.request(
                method,
                URL(url + path, encoded=True),
                data=body,
                timeout=aiohttp.ClientTimeout(total=timeout_s),
                allow_redirects=False,
            ) as response:
                retry_after = response.headers.get("Retry-After", "")
                retry_after_s = int(retry_after) if retry_after.isdecimal() else 0
                return Response(url, response.status, retry_after_s, await response.read())
        except asyncio.TimeoutError as error:
            raise ConnectionError(f"{url} did not answer within {timeout_s} s") from error
        except aiohttp.ClientError as error:
            raise ConnectionError(f"{url}: {error}") from error
