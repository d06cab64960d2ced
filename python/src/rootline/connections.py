"""A pool of connections for each node: urllib3's, with two changes.

The read buffer suits replies of many megabytes. A thread gives up Python's lock at every read of a socket,
and must win it back from the others. With the standard 8 KiB that happens three times for each chunk.

A connection to an address that was only hinted must answer a challenge before it carries anything else.
"""

import http.client
import io
import socket
import ssl
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

import urllib3

IDLE_CONNECTIONS = 64
READ_BUFFER_BYTES = 1 << 20
ANSWER_BYTES = 1024


@dataclass(frozen=True)
class Proof:
    """A question that needs no token, and the answer that only one running process gives to it."""

    challenge: str
    answer: str


class _Response(http.client.HTTPResponse):
    def __init__(self, sock: socket.socket, *arguments: Any, **named: Any) -> None:
        super().__init__(sock, *arguments, **named)
        self.fp = io.BufferedReader(self.fp.detach(), READ_BUFFER_BYTES)


def new_pool(url: str, tls: ssl.SSLContext | None, proof: Proof | None = None) -> urllib3.HTTPConnectionPool:
    parts = urllib3.util.parse_url(url)
    pool = urllib3.PoolManager(maxsize=IDLE_CONNECTIONS, ssl_context=tls).connection_from_url(url)
    base: Any = pool.ConnectionCls

    class Connection(base):  # type: ignore[misc]
        response_class = _Response

        def connect(self) -> None:
            super().connect()
            if proof and _ask(self.sock, parts, proof.challenge) != proof.answer.encode():
                self.close()
                raise ConnectionError("this is not the node that was hinted")

    pool.ConnectionCls = Connection
    return pool


def _ask(sock: socket.socket, node: urllib3.util.Url, challenge: str) -> bytes:
    # On the bare socket, since `http.client` connects in the middle of sending a request.
    target = f"{node.path or ''}/v1/proof/{quote(challenge)}"
    sock.sendall(f"GET {target} HTTP/1.1\r\nHost: {node.netloc}\r\n\r\n".encode())
    with http.client.HTTPResponse(sock) as response:
        response.begin()
        return response.read(ANSWER_BYTES)
