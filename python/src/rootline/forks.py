"""Keeps a fork apart from the setting up of TLS.

OpenSSL takes locks for that while Python lets other threads run. A child that inherits one hangs for good
in its first handshake. So each side announces itself and then looks for the other, without a lock.
"""

from collections.abc import Iterator
from contextlib import contextmanager

from rootline import host
from rootline.bell import Bell
from rootline.host import os, time

#: A setup that is older waits for a silent node, and holds no lock meanwhile.
SETUP_S = 2.0

#: By thread, since when.
_setups: dict[int, float] = {}
_forks: dict[int, float] = {}
_bell = Bell(may_yield=False)


@contextmanager
def held_back() -> Iterator[None]:
    thread = host.thread.get_ident()
    try:
        while True:
            _setups[thread] = time.monotonic()
            if _are_over(_forks, 2 * SETUP_S):
                break
            _withdraw(_setups)
            _bell.wait_for(lambda: _are_over(_forks, 2 * SETUP_S))
        yield
    finally:
        _withdraw(_setups)


def _are_over(others: dict[int, float], within_s: float) -> bool:
    thread, now = host.thread.get_ident(), time.monotonic()
    return all(other == thread or now - since > within_s for other, since in others.copy().items())


def _withdraw(announced: dict[int, float]) -> None:
    announced.pop(host.thread.get_ident(), None)
    _bell.ring()


def _before_fork() -> None:
    _forks[host.thread.get_ident()] = time.monotonic()
    _bell.wait_for(lambda: _are_over(_setups, SETUP_S))


def _forget_parent() -> None:
    global _bell
    _setups.clear()
    _forks.clear()
    _bell = Bell(may_yield=False)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_before_fork, after_in_parent=lambda: _withdraw(_forks), after_in_child=_forget_parent
    )
