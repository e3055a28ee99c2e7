"""Scripted HTTP servers. The n-th request to any node of a group gets the n-th reply."""

import json
import threading
from dataclasses import dataclass, field
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

# The node answers neither this request nor a later probe.
PAUSE = "pause"


@dataclass
class Reply:
    status: int
    body: object
    headers: dict = field(default_factory=dict)
    delay_s: float = 0


@dataclass
class ReceivedRequest:
    url: str
    path: str
    headers: Message
    body: object


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def answer_request(self):
        node, group = self.server, self.server.group
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.endswith("/readyz"):
            reply = PAUSE if node.is_paused else Reply(200, b"ready\n")
        else:
            document = json.loads(body) if body else None
            reply = group.take_reply(ReceivedRequest(node.url, self.path, self.headers, document))
        self.close_connection = not isinstance(reply, Reply)
        if reply is PAUSE:
            node.is_paused = True
            group.is_stopped.wait()
        elif isinstance(reply, bytes):
            self.wfile.write(reply)
        else:
            group.is_stopped.wait(reply.delay_s)
            self.send_reply(reply)

    do_GET = do_POST = do_PUT = do_DELETE = answer_request

    def send_reply(self, reply):
        body = reply.body if isinstance(reply.body, bytes) else json.dumps(reply.body).encode()
        self.send_response(reply.status)
        for name, value in {"Content-Length": len(body), **reply.headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments):
        pass


class MockNode(ThreadingHTTPServer):
    is_paused = False

    def __init__(self, group, tls):
        super().__init__(("127.0.0.1", 0), Handler)
        self.group = group
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{self.server_port}"
        if tls:
            self.socket = tls.wrap_socket(
                self.socket, server_side=True, do_handshake_on_connect=False
            )
        threading.Thread(target=self.serve_forever, args=[0.005]).start()

    def handle_error(self, request, client_address):
        """A client closes the connection of an attempt that it cancels."""


class MockGroup:
    """A reply is a `Reply`, `PAUSE`, or bytes that precede a close. The last one repeats."""

    def __init__(self, replies, node_count, tls):
        self.replies = replies
        self.requests = []
        self.lock = threading.Lock()
        self.is_stopped = threading.Event()
        self.nodes = [MockNode(self, tls) for _ in range(node_count)]
        self.urls = [node.url for node in self.nodes]

    def take_reply(self, request):
        with self.lock:
            self.requests.append(request)
            return self.replies[min(len(self.requests), len(self.replies)) - 1]

    def stop_nodes(self):
        self.is_stopped.set()
        for node in self.nodes:
            node.shutdown()
            node.server_close()
