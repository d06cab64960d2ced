"""The connections to one node."""

import math
import struct
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar
from urllib.parse import quote, urlsplit

from rootline import forks, standstill
from rootline.errors import RootlineError
from rootline.host import http, socket, ssl, time
from rootline.responses import IsFrozen, Response

T = TypeVar("T")

IDLE_CONNECTIONS = 64
#: A firewall may forget a connection that rests for longer, and then drops what is sent on it.
IDLE_S = 20.0
ANSWER_BYTES = 1024
#: What an exchange raises when the node or the network fails.
FAILURES = (OSError, http.HTTPException)


class CannotConnect(ConnectionError):
    pass


@dataclass(frozen=True)
class Proof:
    """A question that needs no token, and the answer that only one running process gives to it."""

    challenge: str
    answer: str


class Pool:
    """Takes no lock, which an interrupt could leave held. Only a whole exchange frees a connection.

    Given a `proof`, each new connection must answer it before it carries anything else.
    """

    def __init__(self, url: str, tls: Callable[[], ssl.SSLContext], proof: Proof | None = None) -> None:
        #: Each with the time of its last use.
        self._idle: deque[tuple[http.HTTPConnection, float]] = deque()
        self._failed_at = -math.inf
        self._url, self._tls, self._proof = urlsplit(url), tls, proof
        self._prefix = quote(self._url.path, safe="/%")

    def __del__(self) -> None:
        for connection, _ in self._idle:
            connection.close()

    def exchange(
        self,
        method: str,
        target: str,
        headers: Mapping[str, str],
        body: bytes | None,
        silence_s: float,
        read: Callable[[Response], T],
        is_frozen: IsFrozen | None = None,
    ) -> T:
        connection: Any = self._take_idle(silence_s) or self._connect(silence_s)
        connection.response_class, response = partial(Response, is_frozen=is_frozen), None
        is_sent = is_in_step = False
        try:
            # A proxy may refuse a body and hang up before all of it is sent. Its reply says why.
            with suppress(BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                connection.request(method, self._prefix + target, body, headers)
                is_sent = True
            response = connection.getresponse()
            answer, is_in_step = read(response), is_sent
            return answer
        except RootlineError:
            is_in_step = is_sent and response is not None and response.status != 200
            raise
        except FAILURES as failure:
            if isinstance(failure, TimeoutError):
                _reset(connection)
            self._failed_at = time.monotonic()
            raise
        finally:
            is_read = is_in_step and response is not None and response.is_read()
            if is_read and connection.sock and len(self._idle) < IDLE_CONNECTIONS:
                self._idle.append((connection, time.monotonic()))
            else:
                connection.close()
                if response:
                    response.close()

    def _take_idle(self, silence_s: float) -> http.HTTPConnection | None:
        """What has broken one connection has probably broken those that were idle then."""
        while True:
            try:
                connection, used_at = self._idle.pop()
            except IndexError:
                return None
            if used_at > max(self._failed_at, time.monotonic() - IDLE_S) and _is_quiet(connection.sock):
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
            connection._create_connection = lambda *to: standstill.rest(lambda: socket.create_connection(*to))
            try:
                connection.connect()
            except (TimeoutError, ssl.SSLError):
                raise
            except OSError as cause:
                raise CannotConnect(cause) from None
        if self._proof:
            try:
                connection.response_class = Response
                connection.request("GET", f"{self._prefix}/v1/proof/{quote(self._proof.challenge)}")
                response = connection.getresponse()
                if response.read(ANSWER_BYTES) != self._proof.answer.encode() or not response.is_read():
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
