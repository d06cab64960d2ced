"""A proxy in front of a real node, through which a test watches, delays or damages the traffic."""

import ssl
import threading
from collections.abc import Callable
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import urllib3


@dataclass
class Answer:
    status: int
    headers: dict[str, str]
    body: bytes
    #: The connection closes after this many bytes of the body.
    cut_at: int | None = None


@dataclass
class Call:
    node: str
    method: str
    target: str
    headers: dict[str, str]
    body: bytes

    def forward(self) -> Answer:
        url = self.node + self.target
        reply = urllib3.request(
            self.method, url, body=self.body, headers=self.headers, retries=False, timeout=60
        )
        # A route hint would lead the client round the proxy.
        left_out = ("content-length", "transfer-encoding", "connection", "rootline-route")
        headers = {name.lower(): value for name, value in reply.headers.items()}
        return Answer(reply.status, {k: v for k, v in headers.items() if k not in left_out}, reply.data)


def refusal(status: int, code: str) -> Answer:
    return Answer(status, {}, b'{"error": {"code": "%s", "message": "refused"}}' % code.encode())


class Proxy(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, node: str, tls: ssl.SSLContext | None = None) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.node = node
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{self.server_port}"
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.calls: list[Call] = []
        #: Decides each answer; `None` closes the connection without one.
        self.rule: Callable[[Call], Answer | None] = lambda call: call.forward()
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()


class Handler(BaseHTTPRequestHandler):
    server: Proxy
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def relay(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        call = Call(self.server.node, self.command, self.path, dict(self.headers), body)
        self.server.calls.append(call)
        answer = self.server.rule(call)
        self.close_connection = not answer or answer.cut_at is not None
        if answer:
            self.send_response(answer.status)
            for name, value in {**answer.headers, "content-length": str(len(answer.body))}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(answer.body[: answer.cut_at])

    do_GET = do_POST = do_PUT = do_DELETE = relay

    def log_message(self, format: str, *args: object) -> None:
        pass
