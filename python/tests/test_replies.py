"""Whatever HTTP a proxy speaks, and wherever it breaks off, a call gets its own answer or is retried."""

import socket
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import parse_headers

import pytest

from rootline import Unavailable, connections
from rootline.transport import Reply, Request, Transport

OK = b"HTTP/1.1 200 OK\r\n"
CHUNKED = OK + b"Transfer-Encoding: chunked\r\n\r\n"
FRAMINGS: dict[str, Callable[[bytes], bytes]] = {
    "length": lambda body: OK + b"Content-Length: %d\r\n\r\n%s" % (len(body), body),
    "chunks": lambda body: CHUNKED + b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body),
    "the connection's end": lambda body: OK + b"\r\n" + body,
}
whole = FRAMINGS["length"]
OWN, STALE = b'{"to": "/0"}', whole(b'{"to": "an earlier call"}')


class Echo:
    """Answers each request with its target."""

    def __init__(self, listener: socket.socket) -> None:
        self.transport = Transport([f"http://127.0.0.1:{listener.getsockname()[1]}"], {}, None, 20)
        #: Replaces the next reply: what is sent, and what follows on the next request. `None` hangs up.
        self.faults: list[tuple[bytes, bytes | None]] = []
        self.before_reply: Callable[[], object] = int
        #: The connections, and how many of the first get no more replies.
        self.accepted = self.forgotten = 0
        threading.Thread(target=self._accept, args=[listener], daemon=True).start()

    def ask(self, number: int, *, silence_s: float = 10, retries: int = 1) -> None:
        tries, request = iter(range(retries, -1, -1)), Request("GET", f"/{number}", silence_s=silence_s)
        answer = self.transport.call(request, Reply.json, try_again=lambda _: next(tries) > 0)
        assert answer == {"to": f"/{number}"}

    def _accept(self, listener: socket.socket) -> None:
        with suppress(OSError):
            while client := listener.accept()[0]:
                self.accepted += 1
                threading.Thread(target=self._serve, args=[client, self.accepted], daemon=True).start()

    def _serve(self, client: socket.socket, number: int) -> None:
        late: bytes | None = b""
        with client, client.makefile("rb") as requests, suppress(OSError):
            while late is not None and (line := requests.readline()):
                parse_headers(requests)
                self.before_reply()
                if number > self.forgotten:
                    client.sendall(late)
                    own = whole(b'{"to": "%s"}' % line.split()[1]), b""
                    reply, late = self.faults.pop() if self.faults else own
                    client.sendall(reply)


@pytest.fixture
def echo() -> Iterator[Echo]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield Echo(listener)
        listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("statuses", [[100], [102, 102], [103], [103, 100, 199]])
def test_interim_replies_are_passed_over(echo: Echo, statuses: list[int]) -> None:
    interim = b"".join(b"HTTP/1.1 %d Wait\r\nLink: </a>\r\n\r\n" % status for status in statuses)
    echo.faults.append((interim + whole(OWN), b""))
    for number in range(3):
        echo.ask(number, retries=0)
    assert echo.accepted == 1


@pytest.mark.parametrize(
    "reply",
    [
        b"HTTP/1.1 101 Switching Protocols\r\n\r\n",
        b"HTTP/1.1 102 Processing\r\n\r\n" * 1000,
        CHUNKED + b"no size\r\n",
        OK + b"Content-Length: 2\r\nContent-Length: 70\r\n\r\n{}",
        OK + b"Content-Length: 2\r\nTransfer-Encoding: gzip, chunked\r\n\r\n{}",
        whole(OWN) + b"more",
    ],
    ids=["101", "only interim", "bad chunk", "two lengths", "length and coding", "surplus"],
)
def test_a_connection_that_is_out_of_step_is_not_used_again(echo: Echo, reply: bytes) -> None:
    echo.faults.append((reply, STALE))
    for number in range(3):
        echo.ask(number)


@pytest.mark.parametrize("framing", FRAMINGS)
def test_a_reply_that_is_cut_anywhere_is_retryable(echo: Echo, framing: str) -> None:
    reply = FRAMINGS[framing](OWN)
    for length in range(len(reply)):
        echo.faults.append((reply[:length], None))
        with pytest.raises(Unavailable):
            echo.ask(0, retries=0)
    echo.faults.append((reply, None))
    echo.ask(0, retries=0)


@pytest.mark.parametrize("have_expired", [False, True])
def test_forgotten_connections_cost_one_attempt_at_most(
    echo: Echo, monkeypatch: pytest.MonkeyPatch, have_expired: bool
) -> None:
    echo.before_reply = threading.Barrier(8).wait
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(echo.ask, range(8)))
    echo.before_reply, echo.forgotten = int, 8
    if have_expired:
        monkeypatch.setattr(connections, "IDLE_S", 0)
    echo.ask(0, silence_s=2, retries=0 if have_expired else 1)
