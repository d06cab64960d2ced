"""What a worker of `multiprocessing` needs to end well. A pool ends it by SIGTERM, and ignores its status."""

import hashlib
import itertools
import multiprocessing
import multiprocessing.queues
import multiprocessing.util
import os
import signal
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from rootline.bell import Bell

#: How long SIGTERM's handler holds the main thread up, and how long that thread has to begin the handler.
HANDLER_WAIT_S = 1.0
#: In the place of a signal's number, the handler's own call to the thread that saves.
_SAVE_NOW = 0
#: How long the queues have to pass on what they hold, which they cannot while nobody reads them.
FLUSH_WAIT_S = 5.0
#: Not `tempfile.gettempdir`, which takes a lock that SIGTERM's handler could find held.
_TEMPORARY = Path(
    next(filter(os.path.isdir, (os.environ.get(name, "") for name in ("TMPDIR", "TEMP"))), "/tmp")
).absolute()
_IMPORTED_BY = os.getpid()


def is_worker() -> bool:
    # A spawned worker has no parent yet while it imports the main module.
    is_starting = getattr(multiprocessing.current_process(), "_inheriting", False)
    return is_starting or multiprocessing.parent_process() is not None


def leave_note(topic: str) -> None:
    """For the program's first process, which fails at its end if the note is still there."""
    if is_worker():
        with suppress(OSError):
            _notes().mkdir(mode=0o700, exist_ok=True)
            _note(topic).touch()


class UnsavedNotes:
    """A note for each unsaved batch of a writer that SIGTERM would end unseen, since it has no handler."""

    _numbers = itertools.count()

    def __init__(self) -> None:
        self.are_needed = False
        self._first_ids: dict[str, int] = {}

    def leave(self, first_id: int) -> str | None:
        if not self.are_needed:
            return None
        topic = str(next(self._numbers))
        self._first_ids[topic] = first_id
        leave_note(topic)
        return topic

    def withdraw(self, topic: str | None) -> None:
        if topic:
            with suppress(OSError):
                _note(topic).unlink()
            self._first_ids.pop(topic, None)

    def withdraw_before(self, end: float) -> None:
        for topic, first_id in self._first_ids.copy().items():
            if first_id < end:
                self.withdraw(topic)


def take_notes() -> set[str]:
    """The process ids of the workers that have ended and left one. A plain fork takes only its children's."""
    ended = set()
    with suppress(OSError):
        if not is_worker() and _notes().exists():
            running = {str(child.pid) for child in multiprocessing.active_children()}
            for note in _notes().iterdir():
                pid, parent, _ = note.name.split("-")
                if pid not in running and os.getpid() in (_IMPORTED_BY, int(parent)):
                    ended.add(pid)
                    note.unlink()
            _notes().rmdir()
    return ended


def _note(topic: str) -> Path:
    return _notes() / f"{os.getpid()}-{os.getppid()}-{topic}"


def _notes() -> Path:
    # The key is random, and every start method passes it on.
    program = hashlib.sha256(b"rootline" + multiprocessing.current_process().authkey).hexdigest()
    return _TEMPORARY / f"rootline-{program[:32]}"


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
    for thread in feeders:
        while thread in threading.enumerate() and is_busy(thread):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.005)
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
    """

    def __init__(self, save: Callable[[], None], exit_now: Callable[[int], object]) -> None:
        self._save, self._exit_now = save, exit_now
        self._is_saved = self._has_gone_on = self._has_let_go = False
        self._bell = Bell()
        self._pipe: tuple[socket.socket, socket.socket] | None = None
        self._masks: dict[int, set[int | signal.Signals]] = {}
        if hasattr(os, "register_at_fork"):
            os.register_at_fork(before=self._hold, after_in_parent=self._release, after_in_child=self._forget)

    def catch(self) -> bool:
        """Says whether SIGTERM has a handler now, be it the program's own."""
        if signal.getsignal(signal.SIGTERM) != signal.SIG_DFL:
            return True
        if threading.current_thread() is not threading.main_thread():
            return False
        if not self._pipe:
            self._pipe = socket.socketpair()  # Under gevent, reading a real pipe would block every thread.
            self._pipe[0].settimeout(None)
            self._pipe[1].setblocking(False)
            threading.Thread(target=self._stand_by, args=self._pipe[:1], daemon=True).start()
        _replace_wakeup_fd(-1, self._pipe[1].fileno())
        self._has_let_go = False
        signal.signal(signal.SIGTERM, self._handle)
        return True

    def let_go(self) -> None:
        """No thread can act on the signal while C code holds Python's lock, so the default is better."""
        if self._pipe and self._is_caught() and threading.current_thread() is threading.main_thread():
            self._has_let_go = True
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            _replace_wakeup_fd(self._pipe[1].fileno(), -1)

    def _is_caught(self) -> bool:
        return signal.getsignal(signal.SIGTERM) == self._handle

    def _handle(self, number: int, _frame: object) -> None:
        if self._pipe:
            self._pipe[1].send(bytes([_SAVE_NOW]))
        if not self._pipe or self._bell.wait_for(lambda: self._is_saved, HANDLER_WAIT_S):
            signal.signal(number, signal.SIG_DFL)
            signal.raise_signal(number)
        self._has_gone_on = True

    def _stand_by(self, pipe: socket.socket) -> None:
        while numbers := pipe.recv(4096):
            is_ours = self._is_caught() or self._has_let_go
            if _SAVE_NOW in numbers or (signal.SIGTERM in numbers and is_ours):
                self._save()
                self._is_saved = True
                self._bell.ring()
                if self._has_gone_on and self._is_caught():
                    os.kill(os.getpid(), signal.SIGTERM)
                time.sleep(HANDLER_WAIT_S)
                self._exit_now(128 + signal.SIGTERM)

    def _hold(self) -> None:
        """Until a child has let go of the pipe, its SIGTERM would read as this process's own."""
        if self._pipe:
            self._masks[threading.get_ident()] = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])

    def _release(self) -> None:
        if (mask := self._masks.pop(threading.get_ident(), None)) is not None:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def _forget(self) -> None:
        if self._pipe:
            _replace_wakeup_fd(self._pipe[1].fileno(), -1)
            if self._is_caught():
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
            for end in self._pipe:
                end.close()
            self._pipe, self._is_saved = None, False
        self._release()


def _replace_wakeup_fd(old: int, new: int) -> None:
    """Leaves an event loop's in place, which wakes the main thread itself."""
    if (other := signal.set_wakeup_fd(new, warn_on_full_buffer=False)) != old:
        signal.set_wakeup_fd(other)
