"""Reads one reply from a socket. `http.client` parses it, and this adds what RFC 9110 and 9112 ask beyond."""

import io
from collections.abc import Callable
from typing import Any

from rootline import waits
from rootline.host import http, socket, time

#: A thread gives up Python's lock at every read of a socket, and must win it back from the others.
READ_BUFFER_BYTES = 1 << 20
#: The least silence after which a reply's node is suspected, and the least that it gets to answer a probe.
BRIEF_S = 0.1
MOST_INTERIM_REPLIES = 1000

#: While the node is silent, it is given so many seconds to say whether to give up early.
IsFrozen = Callable[[float], bool]


class _Watched(io.RawIOBase):
    """Reads a socket, and asks in each silence whether its node is frozen. An older reply waits longer."""

    def __init__(self, sock: socket.socket, file: Any, is_frozen: IsFrozen | None) -> None:
        self._sock, self._file, self._is_frozen = sock, file, is_frozen
        self._silence_s, self._began = sock.gettimeout() or 0.0, time.monotonic()
        self.has_ended = False

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return 0 if self.has_ended else self._receive(buffer)

    def _receive(self, buffer: Any) -> int:
        if not self._is_frozen:
            return waits.receive_into(self._sock, buffer)
        give_up_at = time.monotonic() + self._silence_s
        while True:
            now = time.monotonic()
            patience_s = max(BRIEF_S, (now - self._began) / 4)
            self._sock.settimeout(max(0.001, min(patience_s, give_up_at - now)))
            try:
                return waits.receive_into(self._sock, buffer)
            except TimeoutError:
                if time.monotonic() >= give_up_at:
                    raise
            if self._is_frozen(patience_s):
                give_up_at = now  # After one more look, since the reply may have come meanwhile.

    def close(self) -> None:
        self._file.close()
        super().close()


class _Reader(io.BufferedReader):
    raw: _Watched
    #: It was closed with no byte left over.
    is_used_up = False

    def readline(self, size: int | None = -1, /) -> bytes:
        """`http.client` would take the connection's end for the end of a head or a trailer."""
        line = super().readline(size)
        if not line.endswith(b"\n") and len(line) != size:
            raise http.RemoteDisconnected("the connection was closed before the reply's end")
        return line

    def close(self) -> None:
        if not self.closed:
            self.raw.has_ended = True
            self.is_used_up = not self.peek()
        super().close()


class Response(http.HTTPResponse):
    def __init__(self, sock: socket.socket, is_frozen: IsFrozen | None = None, **named: Any) -> None:
        super().__init__(sock, **named)
        self.fp = self._reader = _Reader(_Watched(sock, self.fp.detach(), is_frozen), READ_BUFFER_BYTES)

    def _read_status(self) -> tuple[str, int, str]:
        """`http.client` passes over the status 100 only, and would take another interim reply as final."""
        for _ in range(MOST_INTERIM_REPLIES):
            version, status, reason = super()._read_status()  # type: ignore[misc]
            if status >= 200:
                return version, status, reason
            if status == 101:
                break
            http.parse_headers(self.fp)
        raise http.HTTPException(f"no final reply came after the status {status}")

    def begin(self) -> None:
        """Refuses a reply whose end is in doubt."""
        super().begin()
        lengths = {length.strip() for length in self.headers.get_all("Content-Length", [])}
        codings = self.headers.get_all("Transfer-Encoding", [])
        is_sound = self.chunked if codings else all(each.isascii() and each.isdecimal() for each in lengths)
        if not is_sound or len(lengths) + len(codings) > 1:
            raise http.HTTPException(f"the reply's length is in doubt: {[*lengths, *codings]!r:.80}")

    def has_marked_end(self) -> bool:
        """If not, the body ends with the connection, and a cut does not show."""
        return self.chunked or self.length is not None

    def is_read(self) -> bool:
        """To its end, behind which nothing had come. Means nothing after a read has failed."""
        return self._reader.is_used_up and not self.length
