"""A minimal HTTP/1.1 client that never retries, and times each request at the socket."""

import asyncio
import json
import ssl
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from .cluster import Node
from .history import NO_RESPONSE, NOT_CONNECTED

# Bounds how long after a power loss a request can still be sent on a dead connection.
IDLE_TIMEOUT_S = 2.0
CONNECT_TIMEOUT_S = 1.0
REQUEST_TIMEOUT_S = 5.0
CLOCK_OFFSET_S = time.time() - time.monotonic()

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def read_clock() -> float:
    """Returns Unix seconds that do not jump."""
    return time.monotonic() + CLOCK_OFFSET_S


@dataclass
class Response:
    sent_s: float
    received_s: float
    status: int
    body: str = ""


async def read_response(reader: asyncio.StreamReader) -> tuple[float, int, str]:
    """Returns the arrival time, status and body of the next response."""
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
    headers = dict(line.split(": ", 1) for line in lines if line)
    if headers.get("transfer-encoding") == "chunked":
        chunks = []
        while size := int(await reader.readuntil(b"\r\n"), 16):
            chunks.append((await reader.readexactly(size + 2))[:-2])
        await reader.readexactly(2)
        body = b"".join(chunks)
    else:
        body = await reader.readexactly(int(headers.get("content-length", 0)))
    return read_clock(), int(status_line.split()[1]), body.decode()


class Client:
    def __init__(self, ca_file: Path | None) -> None:
        self._tls = ssl.create_default_context(cafile=ca_file) if ca_file else None
        self._idle: dict[str, list[tuple[float, Connection]]] = {}

    async def _connect(self, node: Node) -> Connection:
        idle = self._idle.setdefault(node.name, [])
        while idle:
            idle_since_s, (reader, writer) = idle.pop()
            if read_clock() - idle_since_s < IDLE_TIMEOUT_S and not reader.at_eof():
                return reader, writer
            writer.transport.abort()
        url = urlsplit(node.url)
        connecting = asyncio.open_connection(url.hostname, url.port, ssl=self._tls)
        return await asyncio.wait_for(connecting, CONNECT_TIMEOUT_S)

    async def send_request(
        self,
        node: Node,
        method: str,
        path: str,
        document: Any = None,
        timeout_s: float = REQUEST_TIMEOUT_S,
    ) -> Response:
        """Sends one request. A network error or a timeout gives a status of at most 0."""
        body = b"" if document is None else json.dumps(document).encode()
        header = (
            f"{method} {path} HTTP/1.1\r\nHost: {node.host}\r\n"
            f"Authorization: Bearer {node.api_token}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        try:
            reader, writer = await self._connect(node)
        except (TimeoutError, OSError):
            return Response(read_clock(), read_clock(), NOT_CONNECTED)
        sent_s = read_clock()
        try:
            writer.write(header.encode() + body)
            response = Response(sent_s, *await asyncio.wait_for(read_response(reader), timeout_s))
        except (TimeoutError, OSError, EOFError):
            writer.transport.abort()
            return Response(sent_s, read_clock(), NO_RESPONSE)
        self._idle[node.name].append((response.received_s, (reader, writer)))
        return response

    async def get_text(self, node: Node, path: str, timeout_s: float = 30.0) -> str:
        """Repeats a GET until it succeeds, and raises TimeoutError after `timeout_s`."""
        deadline_s = read_clock() + timeout_s
        while True:
            response = await self.send_request(node, "GET", path, timeout_s=timeout_s)
            if response.status == 200:
                return response.body
            if read_clock() > deadline_s:
                raise TimeoutError(
                    f"GET {path} at {node.name} still gives status {response.status} "
                    f"after {timeout_s} s: {response.body}"
                )
            await asyncio.sleep(0.2)

    async def wait_until_ready(self, nodes: list[Node], timeout_s: float = 60.0) -> None:
        await asyncio.gather(*(self.get_text(node, "/readyz", timeout_s) for node in nodes))
