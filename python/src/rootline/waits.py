"""Waits for a socket. Only the wait is a rest: C's `exit` frees OpenSSL's tables under a thread inside it."""

from collections.abc import Callable
from typing import Any, TypeVar

from rootline import standstill
from rootline.host import socket, ssl, time

R = TypeVar("R")


def tls_context(ca_file: str | None) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=ca_file)
    # As the nodes do, and whatever this Python's defaults are: any certificate in the file is an authority,
    # also one without the `keyUsage` that `openssl req -x509` leaves out.
    context.verify_flags = context.verify_flags & ~ssl.VERIFY_X509_STRICT | ssl.VERIFY_X509_PARTIAL_CHAIN
    context.sslsocket_class = _SecureSocket
    return context


def receive_into(sock: socket.socket, buffer: Any) -> int:
    if isinstance(sock, _SecureSocket):
        return sock.in_steps(lambda: sock.recv_into(buffer))
    return standstill.rest(sock.recv_into, buffer)


class _SecureSocket(ssl.SSLSocket):
    def do_handshake(self, block: bool = False) -> None:
        self.in_steps(super().do_handshake)

    def in_steps(self, step: Callable[[], R]) -> R:
        """Repeats a step of TLS that does not block, until it ends or the socket's timeout has passed."""
        timeout = self.gettimeout() or 0.0
        deadline = time.monotonic() + timeout
        standstill.rest(lambda: None)  # A reply that never pauses stands still too.
        try:
            while True:
                self.settimeout(0)
                try:
                    return step()
                except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as wanted:
                    wants_to_read = isinstance(wanted, ssl.SSLWantReadError)
                if (left := deadline - time.monotonic()) <= 0:
                    raise TimeoutError("timed out")
                self.settimeout(left)
                if wants_to_read:
                    standstill.rest(socket.socket.recv, self, 1, socket.MSG_PEEK)
                else:
                    standstill.rest(time.sleep, standstill.LOOK_PERIOD_S)
        finally:
            self.settimeout(timeout)
