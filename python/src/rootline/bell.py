"""Waiting without a lock, which an interrupt could leave held and a signal handler could wait behind."""

import math
from collections.abc import Callable
from contextlib import suppress

from rootline.host import queue, time

#: A waiter looks this often unasked, since a caller can be interrupted between a change and its ring.
LOOK_PERIOD_S = 0.5


class Bell:
    """Is rung after each change that someone may wait for."""

    def __init__(self) -> None:
        self._waiters: set[queue.SimpleQueue[None]] = set()

    def ring(self) -> None:
        for waiter in self._waiters.copy():
            waiter.put(None)
            self._waiters.discard(waiter)

    def wait_for(self, is_met: Callable[[], object], timeout: float = math.inf) -> bool:
        deadline = time.monotonic() + timeout
        while True:
            waiter: queue.SimpleQueue[None] = queue.SimpleQueue()
            self._waiters.add(waiter)
            try:
                if is_met():
                    return True
                if (left := deadline - time.monotonic()) <= 0:
                    return False
                with suppress(queue.Empty):
                    waiter.get(timeout=min(left, LOOK_PERIOD_S))
            finally:
                self._waiters.discard(waiter)
