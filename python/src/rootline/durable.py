"""The future of a node's durability, and the threads that complete futures and run their callbacks."""

import heapq
import itertools
import math
from collections.abc import Callable, Generator
from concurrent.futures import CancelledError, Future
from functools import partial
from typing import TYPE_CHECKING, Any

from rootline import c_exit, exits, greenlets
from rootline.errors import is_same
from rootline.host import Thread, os, thread
from rootline.senders import Senders
from rootline.workers import HANDLER_WAIT_S

if TYPE_CHECKING:
    from rootline.outbox import Outbox


class Agenda:
    """A thread that makes each call once its node is saved or is waited for no more, in id order.

    Under gevent a greenlet makes them in its place, unless the hub stands still.
    """

    def __init__(self, senders: Senders, name: str) -> None:
        self._senders = senders
        #: By node, and then by order of asking. Whoever takes a call out of its list makes it.
        self._heap: list[tuple[int, int, list[Callable[[], None]]]] = []
        self._asked = itertools.count()
        self._is_calling = self._is_over = False
        self._doorway: greenlets.Doorway | None = None
        self._is_in_greenlet, self._pid = False, os.getpid()
        self.thread = Thread(self._run, name)

    def add(self, node: int, call: Callable[[], None]) -> None:
        """The caller makes it if it is due already, since the thread may have ended."""
        once = [call]
        if not self.is_due(node):
            if doorway := greenlets.doorway():
                if not self._doorway:
                    c_exit.precede_thread_hooks()  # Those of `greenlet` end its use.
                self._doorway = doorway
                doorway.hold(id(once))
            heapq.heappush(self._heap, (node, next(self._asked), once))
        if self.is_due(node):
            self._make(once)

    def is_due(self, node: int) -> bool:
        senders = self._senders
        return node < senders.durable_until or senders.has_ended() or senders.given_up is not None

    def is_idle(self) -> bool:
        """A call that was added as the thread ended stays in the heap, though its caller has made it."""
        return self._is_over or not (self._has_due_call() or self._is_calling)

    def is_suspended(self) -> bool:
        """A call is under way that cannot go on while this thread waits."""
        return self._is_in_greenlet and greenlets.is_hubs_thread() and not greenlets.may_yield()

    def _has_due_call(self) -> bool:
        return any(self.is_due(node) for node, _, _ in self._heap[:1])

    def _run(self) -> None:
        while not self._is_over:
            self._senders.bell.wait_for(lambda: self._has_due_call() or self._senders.has_ended())
            has_ended, self._is_calling = self._senders.has_ended(), True
            if self._doorway and self._has_due_call():
                self._lend_to_greenlet(self._doorway)
            else:
                self._make_due_calls()
            self._is_over, self._is_calling = has_ended or os.getpid() != self._pid, False
            self._senders.bell.ring()

    def _lend_to_greenlet(self, doorway: greenlets.Doorway) -> None:
        is_done = False

        def work() -> None:
            nonlocal is_done
            self._is_in_greenlet = greenlets.is_hubs_thread()
            try:
                self.thread.stand_in(self._make_due_calls)
            finally:
                is_done, self._is_in_greenlet = True, False
                self._senders.bell.ring()

        once: list[Callable[[], None]] = [work]
        doorway.spawn(partial(_call_once, once))
        self._senders.bell.wait_for(lambda: is_done or greenlets.is_stalled() or exits.is_ending())
        # A process that is ending cannot wait for a main thread that computes.
        self._senders.bell.wait_for(lambda: is_done or greenlets.is_stalled(), HANDLER_WAIT_S)
        _call_once(once)
        self._senders.bell.wait_for(lambda: is_done)

    def _make_due_calls(self) -> None:
        """A child inherits this loop if a call forks, or if it runs in a greenlet."""
        while self._has_due_call() and os.getpid() == self._pid:
            self._make(heapq.heappop(self._heap)[2])

    def _make(self, once: list[Callable[[], None]]) -> None:
        try:
            _call_once(once)
        finally:
            if self._doorway:
                self._doorway.release(id(once))


def _call_once(once: list[Callable[[], None]]) -> None:
    try:
        call = once.pop()
    except IndexError:
        return
    call()


class _Lock(thread.RLock):  # type: ignore[misc]
    """Stands in for a future's `threading.Condition`, which may be a simulation's. Nobody waits on it."""

    def notify_all(self) -> None:
        pass


class _Waiters(list[object]):
    """`concurrent.futures.wait` and `as_completed` call no method of a future, and only add to this."""

    def __init__(self, hurry: Callable[[], None]) -> None:
        self._hurry = hurry

    def append(self, waiter: object) -> None:
        super().append(waiter)
        self._hurry()


class Durable(Future[int]):
    """Gives the node's id once it is saved, or the error that ended its writer or its `close`.

    Waiting for it in any way sends the node's batch at once. A callback lets the batch fill.
    What a callback raises fails the writer's `close`, and the process unless the writer is then abandoned.
    """

    # The methods ask the writer and not the base class, whose lock an interrupt could leave held. The base
    # is completed only for `concurrent.futures.wait` and `as_completed`.

    def __init__(self, outbox: "Outbox", node: int) -> None:
        super().__init__()
        vars(self).update(_condition=_Lock(), _waiters=_Waiters(partial(outbox.hurry, node + 1)))
        self._outbox, self._node = outbox, node
        #: Gets one entry, by `setdefault`: the error, or `None` if the node is saved.
        self._outcome: dict[int, BaseException | None] = {}
        outbox.completions.add(node, self._complete)

    def done(self) -> bool:
        if self._outbox.completions.is_due(self._node):
            self._outcome.setdefault(self._node, self._outbox.why_unsaved(self._node))
        return bool(self._outcome)

    def running(self) -> bool:
        return False

    def cancel(self) -> bool:
        if not self.done():
            self._outcome.setdefault(self._node, CancelledError())
        return self.cancelled()

    def cancelled(self) -> bool:
        return isinstance(self._outcome.get(self._node), CancelledError)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if not self.done():
            self._outbox.hurry(self._node + 1)
            if not self._outbox.wait_for(self.done, math.inf if timeout is None else timeout):
                raise TimeoutError
        if self.cancelled():
            raise CancelledError
        return self._outcome[self._node]

    def result(self, timeout: float | None = None) -> int:
        if error := self.exception(timeout):
            raise error
        return self._node

    def add_done_callback(self, fn: Callable[[Future[int]], object]) -> None:
        def call() -> None:
            try:
                fn(self)
            except BaseException as error:
                is_echo = is_same(error, self._outcome.get(self._node))
                self._outbox.callback_failed(self._node, error, is_echo=is_echo)
                if isinstance(error, KeyboardInterrupt) and not self._outbox.is_in_callback():
                    raise
                if isinstance(error, KeyboardInterrupt | SystemExit) and self._outbox.is_in_callback():
                    greenlets.pass_to_main(error)
            finally:
                exits.count_callback_step()

        if self.done():
            call()
        else:
            self._outbox.callbacks.add(self._node, call)
            if getattr(fn, "__module__", None) == "asyncio.futures":  # So `wrap_future` waits.
                self._outbox.hurry(self._node + 1)

    def __await__(self) -> Generator[Any, None, int]:
        import asyncio  # Not earlier, since its import fails if the program has replaced `socket`.

        if self._outbox.is_in_callback():  # The callback that wakes the loop would wait behind this one.
            self.exception()
        return (yield from asyncio.wrap_future(self).__await__())

    def _complete(self) -> None:
        if self.done() and self.cancelled():
            super().cancel()
            self.set_running_or_notify_cancel()
        elif error := self.exception():
            self.set_exception(error)
        else:
            self.set_result(self._node)
