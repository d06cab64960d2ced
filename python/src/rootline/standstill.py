"""Keeps the client's code from running on other threads while the process ends.

C's `exit` destroys Arrow's objects, and Python aborts if it has to end a thread that is inside Arrow.
Every call and every thread of the client soon waits, for a socket or a bell. There it is kept.
"""

import atexit
import sys
from collections.abc import Callable, Iterator
from types import FrameType
from typing import TypeVar, TypeVarTuple

from rootline.errors import BadRequest
from rootline.host import os, thread, time

A = TypeVarTuple("A")
R = TypeVar("R")

#: How long an ending process waits for threads that may be inside Arrow.
EXIT_WAIT_S = 2.0
#: A later hook of C's may wait for such a thread, so it is not kept for good.
LONGEST_S = 30.0
LOOK_PERIOD_S = 0.005

_resting: set[int] = set()
#: The thread that ends the process, and until when the others are kept.
_ending: tuple[int, float] | None = None
#: For each generator that Arrow is reading, its last thread, and whether that is one of Arrow's own.
_feeding: dict[object, tuple[int, bool]] = {}
#: The program's threads among those, once they sleep through Python's shutdown. `None` until that begins.
_asleep: set[int] | None = None


def rest(wait: Callable[[*A], R], *arguments: *A) -> R:
    this = thread.get_ident()
    try:
        _resting.add(this)
        return wait(*arguments)
    finally:
        _resting.discard(this)
        if _asleep is not None and _ending and _ending[0] != this:
            if this in _feeders(of_arrow=True):  # C's `exit` joins it, so it has to leave.
                raise BadRequest("the process is ending")
            if this in _feeders(of_arrow=False):
                _asleep.add(this)
                time.sleep(max(0.0, _ending[1] - time.monotonic()))
        if _ending and _ending[0] == this and not sys.is_finalizing():  # A later hook uses the client.
            begin()
        while _ending and _ending[0] not in {this, *_resting} and time.monotonic() < _ending[1]:
            _resting.add(this)
            time.sleep(LOOK_PERIOD_S)
            _resting.discard(this)


def feed_arrow(batches: Iterator[R]) -> Iterator[R]:
    """For what Arrow reads. Its waits are inside Arrow, so none may end during the shutdown."""
    generator = object()
    try:
        while True:
            _feeding[generator] = thread.get_ident(), sys._getframe().f_back is None
            if _asleep is not None:
                rest(lambda: None)
            if (batch := next(batches, None)) is None:
                return
            yield batch
    finally:
        _feeding.pop(generator, None)


def _feeders(*, of_arrow: bool) -> set[int]:
    return {feeder for feeder, is_arrows in _feeding.copy().values() if is_arrows == of_arrow}


def begin() -> None:
    """Returns once each thread that was inside the client rests. They go on only while this one rests."""
    global _ending
    _ending = thread.get_ident(), time.monotonic() + LONGEST_S
    deadline, users = time.monotonic() + EXIT_WAIT_S, set[int]()
    if _asleep is not None and _feeders(of_arrow=True):  # Nothing shows when it is done with Python.
        time.sleep(EXIT_WAIT_S)
        deadline += EXIT_WAIT_S
    while time.monotonic() < deadline:
        frames = sys._current_frames()
        feeding = set() if _asleep is None else _feeders(of_arrow=False)
        users = {other for other, frame in frames.items() if other in users | feeding or _is_in_client(frame)}
        if users <= {_ending[0], *(_resting - feeding), *(_asleep or ())}:
            return
        time.sleep(LOOK_PERIOD_S)


def _is_in_client(frame: FrameType | None) -> bool:
    while frame and not frame.f_globals.get("__name__", "").startswith("rootline."):
        frame = frame.f_back
    return frame is not None


class _AfterExitHooks:
    """`atexit` drops it once all hooks have run, of which any may still wait for a thread."""

    _has_run = False

    def __call__(self) -> None:
        self._has_run = True

    def __del__(self) -> None:
        global _asleep
        if self._has_run:
            _asleep = set()
            begin()


def _forget_parent() -> None:
    global _ending
    _ending = None
    _resting.clear()
    _feeding.clear()


atexit.register(_AfterExitHooks())
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
