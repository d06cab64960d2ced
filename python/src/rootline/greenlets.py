"""Lets a program under gevent go on while the client waits.

The client's threads and sockets are the machine's, since greenlets would live on in a forked child, and
cannot run in a signal handler, in C's `exit` or while Python shuts down. Only two things go through the main
thread's hub: a caller's waits, and the callbacks, which may use the program's queues.
"""

import functools
import sys
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from rootline.host import os, queue, thread, time

TURN_S = 0.002

_is_given_up = _holds_main = False
#: For each ending that another greenlet than the main one has begun, whether it is sure to end the process.
_endings: dict[object, bool] = {}
#: The waits of the main thread during which its hub stands still.
_stalls: set[object] = set()


def is_patched() -> bool:
    """With fewer patches, a program also waits in ways that hold its hub up."""
    is_module_patched = getattr(sys.modules.get("gevent.monkey"), "is_module_patched", None)
    return bool(is_module_patched and all(map(is_module_patched, ("threading", "socket", "time", "queue"))))


def is_hubs_thread() -> bool:
    return thread.get_ident() == getattr(sys.modules.get("gevent.hub"), "MAIN_THREAD_IDENT", None)


def _has_hub() -> bool:
    return not (_is_given_up or sys.is_finalizing()) and is_hubs_thread() and is_patched()


def may_yield() -> bool:
    """A signal handler or a destructor may run in the hub itself, which cannot."""
    return _has_hub() and sys.modules["gevent"].getcurrent() is not sys.modules["gevent"].get_hub()


def is_stalled() -> bool:
    return _is_given_up or bool(_stalls)


def give_up() -> None:
    """The process is ending, and its hub may never run again."""
    global _is_given_up
    _is_given_up = True


def pass_to_main(interrupt: BaseException) -> None:
    """A signal's handler raises in whichever greenlet is running."""
    if _has_hub():
        sys.modules["gevent"].get_hub().handle_system_error(type(interrupt), interrupt)


@contextmanager
def main_held(*, is_final: bool) -> Iterator[None]:
    """The program must not go on while a handler or a watchdog ends the process.

    A handler in the hub stands for the main greenlet. Beside any other greenlet that one runs until
    `halt_main`, since it may hold a lock that a callback needs.
    """
    gevent = (
        sys.modules.get("gevent") if not sys.is_finalizing() and is_hubs_thread() and is_patched() else None
    )
    if not gevent or _holds_main or gevent.getcurrent() is gevent.get_hub().parent:
        yield
    elif gevent.getcurrent() is gevent.get_hub():
        with _main_frozen():
            yield
    else:
        _endings[token := object()] = is_final
        try:
            yield
        finally:
            _endings.pop(token, None)


def halt_main(*, may_unwind: bool = False) -> None:
    """Before an append or an ending. To unwind frees the main greenlet's locks."""
    if (
        not (_endings and is_hubs_thread())
        or (gevent := sys.modules["gevent"]).getcurrent().parent is not None
    ):
        return
    if may_unwind and any(_endings.values()):
        raise SystemExit
    thrown = None
    while _endings:
        try:
            gevent.sleep(TURN_S)
        except BaseException as error:
            thrown = error
    if thrown is not None:
        raise thrown


@contextmanager
def _main_frozen() -> Iterator[None]:
    global _holds_main
    greenlet, hub = sys.modules["greenlet"], sys.modules["gevent"].get_hub()
    is_waiting = False

    def hold(_event: str, switch: tuple[object, object]) -> None:
        nonlocal is_waiting
        if switch[1] is hub.parent and not is_waiting:
            is_waiting, thrown = True, None
            while _holds_main:
                try:
                    hub.switch()
                except BaseException as error:  # Such as its `gevent.Timeout`.
                    thrown = error
            if thrown is not None:
                raise thrown

    _holds_main, tracer = True, greenlet.settrace(hold)
    try:
        yield
    finally:
        _holds_main = False
        greenlet.settrace(tracer)
        if is_waiting:  # An `exec` that fails comes back.
            hub.loop.run_callback(hub.parent.switch)


def turn_hub(is_needed: Callable[[], bool]) -> None:
    """Lets the other greenlets go on while the process ends."""
    gevent = sys.modules["gevent"]
    with main_held(is_final=_is_given_up):
        while is_needed():
            if gevent.getcurrent() is gevent.get_hub():
                gevent.get_hub().loop.run(nowait=True)
                time.sleep(TURN_S)
            else:
                gevent.sleep(TURN_S)


@functools.cache
def _parents_greenlet() -> Any:
    base = sys.modules["greenlet"].greenlet

    class ParentsGreenlet(base):  # type: ignore[misc, valid-type]
        """A forked child never resumes it. To end it there would run the callback's `finally` blocks."""

        def __init__(self, call: Callable[[], object]) -> None:
            super().__init__(parent=sys.modules["gevent"].get_hub())
            self._call, self._pid = call, os.getpid()

        def run(self) -> None:
            self._call()

        def switch(self, *arguments: object) -> object:
            return super().switch(*arguments) if os.getpid() == self._pid else None

        def throw(self, *arguments: object) -> object:
            return super().throw(*arguments) if os.getpid() == self._pid else None

    def go_on_if_it_forked() -> None:
        if isinstance(this := sys.modules["greenlet"].getcurrent(), ParentsGreenlet):
            this._pid = os.getpid()

    if hasattr(os, "register_at_fork"):
        os.register_at_fork(after_in_child=go_on_if_it_forked)
    return ParentsGreenlet


class Doorway:
    """Other threads post calls through it to the hub, which waits for them while anyone `holds` it."""

    def __init__(self, loop: Any) -> None:
        self.loop, self._watcher = loop, loop.async_(ref=False)
        self._calls: deque[Callable[[], object]] = deque()
        self._holders: set[object] = set()
        self._watcher.start(self._make_calls)

    def hold(self, holder: object) -> None:
        """On the hub's thread."""
        self._holders.add(holder)
        self._watcher.ref = True

    def release(self, holder: object) -> None:
        self._holders.discard(holder)
        if not self._holders:
            self._watcher.send()

    def post(self, call: Callable[[], object]) -> None:
        self._calls.append(call)
        self._watcher.send()

    def spawn(self, run: Callable[[], object]) -> None:
        self.post(lambda: self.loop.run_callback(_parents_greenlet()(run).switch))

    def close(self) -> None:
        self._calls.clear()
        self._watcher.stop()

    def _make_calls(self) -> None:
        self._watcher.ref = bool(self._holders)
        while self._calls:
            self._calls.popleft()()


_doorway: Doorway | None = None


def doorway() -> Doorway | None:
    """`None` unless this thread has the hub."""
    global _doorway
    if not _has_hub():
        return None
    loop = sys.modules["gevent"].get_hub().loop
    if not _doorway or _doorway.loop is not loop:
        _doorway = Doorway(loop)
    return _doorway


class Waiter:
    """Blocks its thread until another wakes it."""

    def __init__(self) -> None:
        self._wakes: queue.SimpleQueue[None] = queue.SimpleQueue()

    def wake(self) -> None:
        self._wakes.put(None)

    def wait(self, timeout: float) -> None:
        try:
            if is_hubs_thread():
                _stalls.add(self)
            self._wakes.get(timeout=timeout)
        except queue.Empty:
            pass
        finally:
            _stalls.discard(self)


class _YieldingWaiter(Waiter):
    def __init__(self, doorway: Doorway) -> None:
        from gevent.event import Event  # type: ignore[import-untyped]

        self._doorway, self._woken = doorway, Event()

    def wake(self) -> None:
        self._doorway.post(self._woken.set)

    def wait(self, timeout: float) -> None:
        self._woken.wait(timeout)


def waiter() -> Waiter:
    """One that blocks only this greenlet, where that can be."""
    return _YieldingWaiter(door) if may_yield() and (door := doorway()) else Waiter()


def _forget_parent() -> None:
    global _doorway, _is_given_up, _holds_main
    if _doorway:
        _doorway.close()
    _doorway, _is_given_up, _holds_main = None, False, False
    _stalls.clear()
    _endings.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
