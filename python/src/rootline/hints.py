"""Keeps the token and the nodes from an address that `Rootline-Route` named, until it is proven.

A given node says what the member answers to a challenge. Every new connection to the address is asked that
first, without the token, so a server that takes the address over later gets nothing either. The first try
runs behind the calls, which meanwhile go to the given nodes: a useless hint costs them nothing.
"""

import sys
from collections.abc import Callable
from contextlib import suppress

from rootline.connections import FAILURES, Pool
from rootline.errors import RootlineError
from rootline.host import Thread, time

#: Between attempts to prove one address. It doubles while they fail.
FIRST_PAUSE_S, LONGEST_PAUSE_S = 1.0, 60.0


class Hints:
    """What one process knows of the hinted addresses."""

    def __init__(self) -> None:
        #: For each proven URL, connections that check the proof.
        self.proven: dict[str, Pool] = {}
        #: For the others, when to try again, and the pause after that.
        self._attempts: dict[str, tuple[float, float]] = {}

    def consider(self, url: str, prove: Callable[[], Pool]) -> None:
        """Calls `prove` in the background, once in a while, until it returns."""
        # No lock, which an interrupt could leave held: a race costs only a second attempt.
        now = time.monotonic()
        due, pause = self._attempts.get(url, (0.0, FIRST_PAUSE_S))
        if url in self.proven or now < due or sys.is_finalizing():
            return
        self._attempts[url] = now + pause, min(2 * pause, LONGEST_PAUSE_S)

        def attempt() -> None:
            with suppress(RootlineError, *FAILURES, ValueError, KeyError, TypeError):
                self.proven[url] = prove()
                self._attempts[url] = 0.0, FIRST_PAUSE_S

        with suppress(RuntimeError):  # No thread starts once the interpreter is ending.
            Thread(attempt, "rootline-hint").start()

    def forget(self, url: str) -> None:
        """A node that failed must be proven again, since it may come back as another process."""
        self.proven.pop(url, None)
