"""A pool of connections for each node: urllib3's, with four changes.

The read buffer suits replies of many megabytes. A thread gives up Python's lock at every read of a socket,
and must win it back from the others. With the standard 8 KiB that happens three times for each chunk.

A connection to an address that was only hinted must answer a challenge before it carries anything else.

Idle connections are kept without a lock. An interrupt can leave the lock of the standard queue held for good.

A connection that times out is reset. Closed in the usual way, it would go on sending megabytes that nobody
waits for, and take a slow link from the next attempt.
"""

import http.client
import io
import queue
import socket
import ssl
import struct
import threading
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

import urllib3

from rootline import forks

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


class _Idle:
    """What urllib3 uses of a `LifoQueue`, in a pool that does not block."""

    def __init__(self, most: int) -> None:
        self._most = most
        self._connections: deque[Any] = deque()

    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        try:
            connection = self._connections.pop()
        except IndexError:
            raise queue.Empty from None
        connection.user = threading.get_ident()
        return connection

    def put(self, connection: Any, block: bool = True) -> None:
        # After an interrupt one can be given back twice, and two calls would then read each other's replies.
        if connection and connection.user == threading.get_ident():
            if self.qsize() >= self._most:
                raise queue.Full
            connection.user = None
            self._connections.append(connection)

    def qsize(self) -> int:
        return len(self._connections)


def new_pool(url: str, tls: ssl.SSLContext | None, proof: Proof | None = None) -> urllib3.HTTPConnectionPool:
    parts = urllib3.util.parse_url(url)
    base: Any = urllib3.HTTPSConnectionPool if parts.scheme == "https" else urllib3.HTTPConnectionPool

    class Connection(base.ConnectionCls):  # type: ignore[misc]
        response_class = _Response

        def __init__(self, *arguments: Any, **named: Any) -> None:
            super().__init__(*arguments, **named)
            self.user = threading.get_ident()

        def request(self, *arguments: Any, **named: Any) -> None:
            with _reset_on_timeout(self):
                super().request(*arguments, **named)

        def getresponse(self) -> Any:
            with _reset_on_timeout(self):
                return super().getresponse()

        def connect(self) -> None:
            with forks.held_back() if parts.scheme == "https" else nullcontext():
                super().connect()
            if proof and _ask(self.sock, parts, proof.challenge) != proof.answer.encode():
                self.close()
                raise ConnectionError("this is not the node that was hinted")

    class Pool(base):  # type: ignore[misc]
        ConnectionCls, QueueCls = Connection, _Idle

    manager = urllib3.PoolManager(maxsize=IDLE_CONNECTIONS, ssl_context=tls)
    manager.pool_classes_by_scheme = dict.fromkeys(("http", "https"), Pool)
    return manager.connection_from_url(url)


@contextmanager
def _reset_on_timeout(connection: http.client.HTTPConnection) -> Iterator[None]:
    try:
        yield
    except TimeoutError:
        if connection.sock:
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        raise


def _ask(sock: socket.socket, node: urllib3.util.Url, challenge: str) -> bytes:
    # On the bare socket, since `http.client` connects in the middle of sending a request.
    target = f"{node.path or ''}/v1/proof/{quote(challenge)}"
    sock.sendall(f"GET {target} HTTP/1.1\r\nHost: {node.netloc}\r\n\r\n".encode())
    with http.client.HTTPResponse(sock) as response:
        response.begin()
        return response.read(ANSWER_BYTES)
