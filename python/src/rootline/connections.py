"""The connections to one node."""

import io
import struct
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar
from urllib.parse import quote, urlsplit

from rootline import forks
from rootline.host import http, socket, ssl, time

T = TypeVar("T")

IDLE_CONNECTIONS = 64
#: A thread gives up Python's lock at every read of a socket, and must win it back from the others.
READ_BUFFER_BYTES = 1 << 20
ANSWER_BYTES = 1024
#: The least silence after which a reply's node is suspected, and the least that it gets to answer a probe.
BRIEF_S = 0.1
#: What an exchange raises when the node or the network fails.
FAILURES = (OSError, http.HTTPException)


class CannotConnect(ConnectionError):
    pass


@dataclass(frozen=True)
class Proof:
    """A question that needs no token, and the answer that only one running process gives to it."""

    challenge: str
    answer: str


class _Watched(io.RawIOBase):
    """Reads a socket, and asks in each silence whether its node is frozen. An older reply waits longer."""

    def __init__(self, sock: socket.socket, file: Any, is_frozen: Callable[[float], bool]) -> None:
        self._sock, self._file, self._is_frozen = sock, file, is_frozen
        self._silence_s, self._began = sock.gettimeout() or 0.0, time.monotonic()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        give_up_at = time.monotonic() + self._silence_s
        while True:
            now = time.monotonic()
            patience_s = max(BRIEF_S, (now - self._began) / 4)
            self._sock.settimeout(max(0.001, min(patience_s, give_up_at - now)))
            try:
                return self._sock.recv_into(buffer)
            except TimeoutError:
                if time.monotonic() >= give_up_at:
                    raise
            if self._is_frozen(patience_s):
                give_up_at = now  # After one more look, since the reply may have come meanwhile.

    def close(self) -> None:
        self._file.close()
        super().close()


class _Response(http.HTTPResponse):
    def __init__(self, sock: socket.socket, is_frozen: Callable[[float], bool] | None, **named: Any) -> None:
        super().__init__(sock, **named)
        file = self.fp.detach()
        self.fp = io.BufferedReader(_Watched(sock, file, is_frozen) if is_frozen else file, READ_BUFFER_BYTES)


class Pool:
    """Takes no lock, which an interrupt could leave held. A connection that fails is never used again.

    Given a `proof`, each new connection must answer it before it carries anything else.
    """

    def __init__(self, url: str, tls: Callable[[], ssl.SSLContext], proof: Proof | None = None) -> None:
        self._idle: deque[http.HTTPConnection] = deque()
        self._url, self._tls, self._proof = urlsplit(url), tls, proof
        self._prefix = quote(self._url.path, safe="/%")

    def __del__(self) -> None:
        for connection in self._idle:
            connection.close()

    def exchange(
        self,
        method: str,
        target: str,
        headers: Mapping[str, str],
        body: bytes | None,
        silence_s: float,
        read: Callable[[http.HTTPResponse], T],
        is_frozen: Callable[[float], bool] | None = None,
    ) -> T:
        """While the node is silent, `is_frozen` is given so many seconds to say whether to give up early."""
        connection: Any = self._take_idle(silence_s) or self._connect(silence_s)
        connection.response_class, response = partial(_Response, is_frozen=is_frozen), None
        try:
            # A proxy may refuse a body and hang up before all of it is sent. Its reply says why.
            with suppress(BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                connection.request(method, self._prefix + target, body, headers)
            response = connection.getresponse()
            return read(response)
        except TimeoutError:
            _reset(connection)
            raise
        finally:
            # A reply closes itself once it is read to its end.
            is_read = response is not None and response.isclosed() and not response.length
            if is_read and connection.sock and len(self._idle) < IDLE_CONNECTIONS:
                self._idle.append(connection)
            else:
                connection.close()
                if response:
                    response.close()

    def _take_idle(self, silence_s: float) -> http.HTTPConnection | None:
        while True:
            try:
                connection = self._idle.pop()
            except IndexError:
                return None
            if _is_quiet(connection.sock):
                connection.sock.settimeout(silence_s)
                return connection
            connection.close()

    def _connect(self, silence_s: float) -> http.HTTPConnection:
        address, is_tls = self._url.netloc.rpartition("@")[2], self._url.scheme == "https"
        with forks.held_back() if is_tls else nullcontext():
            if is_tls:
                connection: Any = http.HTTPSConnection(address, timeout=silence_s, context=self._tls())
            else:
                connection = http.HTTPConnection(address, timeout=silence_s)
            connection.auto_open = False  # Such a connection would not be proven.
            try:
                connection.connect()
            except (TimeoutError, ssl.SSLError):
                raise
            except OSError as cause:
                raise CannotConnect(cause) from None
        if self._proof:
            try:
                connection.request("GET", f"{self._prefix}/v1/proof/{quote(self._proof.challenge)}")
                if connection.getresponse().read(ANSWER_BYTES) != self._proof.answer.encode():
                    raise ConnectionError("this is not the node that was hinted")
            except BaseException:
                connection.close()
                raise
        return connection  # type: ignore[no-any-return]


def _is_quiet(sock: socket.socket) -> bool:
    """An idle connection has something to read only if the node has closed it."""
    try:
        sock.settimeout(0)
        sock.recv(1)
    except OSError as error:
        return isinstance(error, BlockingIOError | ssl.SSLWantReadError)
    return False


def _reset(connection: http.HTTPConnection) -> None:
    """Closed in the usual way, it would go on sending megabytes, and take a slow link from the retry."""
    if connection.sock:
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
