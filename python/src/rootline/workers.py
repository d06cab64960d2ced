"""What a worker of `multiprocessing` needs to end well. A pool ends it by SIGTERM, and ignores its status."""

import multiprocessing
import multiprocessing.queues
import multiprocessing.util
import signal
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from rootline import greenlets, standstill
from rootline.bell import Bell, sleep
from rootline.host import Thread, current_thread, os, socket, thread, time

#: How long SIGTERM's handler holds the main thread up, and how long that thread has to begin the handler.
HANDLER_WAIT_S = 1.0
#: In the place of a signal's number, the handler's own call to the thread that saves.
_SAVE_NOW = 0
#: How long the queues have to pass on what they hold, which they cannot while nobody reads them.
FLUSH_WAIT_S = 5.0
#: `signal.signal` looks its C function up here at each call, so a wrapper here also reaches earlier imports.
_C_SIGNALS: Any = vars(signal)["_signal"]
_set_handler, _set_wakeup_fd = _C_SIGNALS.signal, signal.set_wakeup_fd


def is_main_thread() -> bool:
    """Under gevent `threading` speaks of greenlets, and fails once they have ended."""
    if sys.is_finalizing():
        return True
    if greenlets.is_patched():
        return not current_thread() and greenlets.is_hubs_thread()
    return not current_thread() and threading.current_thread() is threading.main_thread()


def flush_queues() -> bool:
    """A queue's `put` only fills a buffer. Its one public flush closes it, but an `exec` may come back."""

    def is_busy(feeder: threading.Thread) -> bool:
        match vars(feeder).get("_args"):
            case (buffer, wake_up, *_):
                return bool(buffer or not wake_up._waiters)
        return False

    # A queue has no such finalizer after `cancel_join_thread`.
    join = vars(multiprocessing.queues.Queue)["_finalize_join"].__func__
    finalizers = map(vars, vars(multiprocessing.util)["_finalizer_registry"].copy().values())
    feeders = [each["_args"][0]() for each in map(dict, finalizers) if each["_callback"] is join]
    deadline = time.monotonic() + FLUSH_WAIT_S
    for feeder in feeders:
        while feeder in threading.enumerate() and is_busy(feeder):
            if time.monotonic() > deadline:
                return False
            sleep(0.005)
    return True


def end_helpers() -> None:
    """Ends managers, pools and daemons, as `multiprocessing` would, but waits for no other process."""
    vars(multiprocessing.util)["_run_finalizers"](0)
    for child in multiprocessing.active_children():
        if child.daemon and child.is_alive():  # That raises in a plain fork, whose children these are not.
            child.terminate()


class Sigterm:
    """Saves before SIGTERM ends the process.

    A thread of its own does that, and learns of the signal through a pipe. The main thread could not: it may
    hold a lock that a callback needs, or block just after the signal has come, and so never run the handler.

    While `is_needed`, a program that puts the default back, as a closing event loop does, gets this instead.
    """

    def __init__(self, is_needed: Callable[[], bool], save: Callable[[], None]) -> None:
        self._is_needed, self._save = is_needed, save
        self._is_saved = self._has_gone_on = self._has_let_go = False
        self._bell = Bell()
        self._pipe: tuple[socket.socket, socket.socket] | None = None
        self._masks: dict[int, set[int | signal.Signals]] = {}
        if hasattr(os, "register_at_fork"):
            os.register_at_fork(before=self._hold, after_in_parent=self._release, after_in_child=self._forget)

    def catch(self) -> bool:
        """Says whether SIGTERM has a handler now, be it the program's own."""
        _C_SIGNALS.signal, vars(signal)["set_wakeup_fd"] = self._set_handler, self._set_wakeup_fd
        if signal.getsignal(signal.SIGTERM) != signal.SIG_DFL:
            return True
        if not is_main_thread():
            return False
        self._install()
        return True

    def _install(self) -> object:
        if not self._pipe:
            self._pipe = socket.socketpair()
            self._pipe[0].settimeout(None)
            self._pipe[1].setblocking(False)
            Thread(partial(self._stand_by, self._pipe[0]), "rootline-sigterm").start()
        _replace_wakeup_fd(-1, self._pipe[1].fileno())
        self._has_let_go = False
        return _set_handler(signal.SIGTERM, self._handle)

    def _set_handler(self, number: int, handler: object, /) -> object:
        if number != signal.SIGTERM or not is_main_thread():
            return _set_handler(number, handler)
        if handler in (signal.SIG_DFL, self._handle) and self._is_needed():
            return self._install()
        if self._pipe:  # The signal is now the program's own business.
            _replace_wakeup_fd(self._pipe[1].fileno(), -1)
        return _set_handler(number, handler)

    def _set_wakeup_fd(self, fd: int, /, **options: bool) -> int:
        if fd == -1 and self._pipe and self._is_caught():
            return _set_wakeup_fd(self._pipe[1].fileno(), warn_on_full_buffer=False)
        return _set_wakeup_fd(fd, **options)

    def let_go(self) -> None:
        """No thread can act on the signal while C code holds Python's lock, so the default is better."""
        if self._pipe and self._is_caught() and is_main_thread():
            self._has_let_go = True
            _set_handler(signal.SIGTERM, _C_SIGNALS.SIG_DFL)
            _replace_wakeup_fd(self._pipe[1].fileno(), -1)

    def _is_caught(self) -> bool:
        return signal.getsignal(signal.SIGTERM) == self._handle

    def _handle(self, number: int, _frame: object) -> None:
        if self._pipe:
            self._pipe[1].send(bytes([_SAVE_NOW]))
        if not self._pipe or self._bell.wait_for(lambda: self._is_saved, HANDLER_WAIT_S):
            _set_handler(number, _C_SIGNALS.SIG_DFL)
            signal.raise_signal(number)
        self._has_gone_on = True

    def _stand_by(self, pipe: socket.socket) -> None:
        while numbers := standstill.rest(pipe.recv, 4096):
            is_ours = self._is_caught() or self._has_let_go
            if _SAVE_NOW in numbers or (signal.SIGTERM in numbers and is_ours):
                self._save()
                self._is_saved = True
                self._bell.ring()
                if self._has_gone_on and self._is_caught():
                    os.kill(os.getpid(), signal.SIGTERM)
                time.sleep(HANDLER_WAIT_S)
                os._exit(128 + signal.SIGTERM)

    def _hold(self) -> None:
        """Until a child has let go of the pipe, its SIGTERM would read as this process's own."""
        if self._pipe:
            self._masks[thread.get_ident()] = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])

    def _release(self) -> None:
        if (mask := self._masks.pop(thread.get_ident(), None)) is not None:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def _forget(self) -> None:
        if self._pipe:
            _replace_wakeup_fd(self._pipe[1].fileno(), -1)
            if self._is_caught():
                _set_handler(signal.SIGTERM, _C_SIGNALS.SIG_DFL)
            for end in self._pipe:
                end.close()
            self._pipe, self._is_saved = None, False
        self._release()


def _replace_wakeup_fd(old: int, new: int) -> None:
    """Leaves an event loop's in place, which wakes the main thread itself."""
    if (other := _set_wakeup_fd(new, warn_on_full_buffer=False)) != old:
        with suppress(OSError, ValueError):  # A loop that is closing has closed it first.
            _set_wakeup_fd(other)
