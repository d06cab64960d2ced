"""Waiting without a lock, which an interrupt could leave held and a signal handler could wait behind."""

import math
from collections.abc import Callable

from rootline import greenlets, standstill
from rootline.host import time

#: A waiter looks this often unasked, since a caller can be interrupted between a change and its ring.
LOOK_PERIOD_S = 0.5


class Bell:
    """Is rung after each change that someone may wait for."""

    def __init__(self, *, may_yield: bool = True) -> None:
        self._new_waiter = greenlets.waiter if may_yield else greenlets.Waiter
        self._waiters: set[greenlets.Waiter] = set()

    def ring(self) -> None:
        for waiter in self._waiters.copy():
            waiter.wake()
            self._waiters.discard(waiter)

    def wait_for(self, is_met: Callable[[], object], timeout: float = math.inf) -> bool:
        deadline = time.monotonic() + timeout
        while True:
            waiter = self._new_waiter()
            self._waiters.add(waiter)
            try:
                if is_met():
                    return True
                if (left := deadline - time.monotonic()) <= 0:
                    return False
                standstill.rest(waiter.wait, min(left, LOOK_PERIOD_S))
            finally:
                self._waiters.discard(waiter)


def sleep(seconds: float) -> None:
    Bell().wait_for(bool, seconds)
