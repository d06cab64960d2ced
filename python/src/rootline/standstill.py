"""Keeps the client's code from running on other threads while the process ends.

C's `exit` destroys Arrow's objects, and Python aborts if it has to end a thread that is inside Arrow.
Every call and every thread of the client soon waits, for a socket or a bell. There it is kept.
"""

import atexit
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from types import FrameType
from typing import TypeVar, TypeVarTuple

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
#: The thread of each generator that Arrow is reading.
_feeding: dict[object, int] = {}
#: Such threads, once they sleep through Python's shutdown. `None` until that begins.
_asleep: set[int] | None = None


def rest(wait: Callable[[*A], R], *arguments: *A) -> R:
    this = thread.get_ident()
    try:
        _resting.add(this)
        return wait(*arguments)
    finally:
        _resting.discard(this)
        if _asleep is not None and _ending and _ending[0] != this and this in _feeding.copy().values():
            _asleep.add(this)
            time.sleep(max(0.0, _ending[1] - time.monotonic()))
        if _ending and _ending[0] == this and not sys.is_finalizing():  # A later hook uses the client.
            begin()
        while _ending and _ending[0] not in {this, *_resting} and time.monotonic() < _ending[1]:
            _resting.add(this)
            time.sleep(LOOK_PERIOD_S)
            _resting.discard(this)


@contextmanager
def feeding_arrow() -> Iterator[None]:
    """For a generator that Arrow calls. Its waits are inside Arrow, so none may end during the shutdown."""
    _feeding[generator := object()] = thread.get_ident()
    try:
        yield
    finally:
        _feeding.pop(generator, None)


def begin() -> None:
    """Returns once each thread that was inside the client rests. They go on only while this one rests."""
    global _ending
    _ending = thread.get_ident(), time.monotonic() + LONGEST_S
    deadline, users = time.monotonic() + EXIT_WAIT_S, set[int]()
    while time.monotonic() < deadline:
        frames = sys._current_frames()
        feeding = set(_feeding.copy().values() if _asleep is not None else ())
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
