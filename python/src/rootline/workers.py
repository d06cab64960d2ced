"""What a worker of `multiprocessing` needs to end well. A pool ends it by SIGTERM, and ignores its status."""

import hashlib
import multiprocessing
import multiprocessing.util
import os
import signal
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

#: How long the main thread has to begin SIGTERM's handler, before another thread does its work.
HANDLER_WAIT_S = 0.5
#: How long the queues have to pass on what they hold, which they cannot while nobody reads them.
FLUSH_WAIT_S = 5.0
#: Not `tempfile.gettempdir`, which takes a lock that SIGTERM's handler could find held.
_TEMPORARY = Path(os.environ.get("TMPDIR") or os.environ.get("TEMP") or "/tmp").absolute()


def is_worker() -> bool:
    # A spawned worker has no parent yet while it imports the main module.
    is_starting = getattr(multiprocessing.current_process(), "_inheriting", False)
    return is_starting or multiprocessing.parent_process() is not None


def leave_note(topic: str) -> None:
    """For the program's first process, which fails at its end if the note is still there."""
    if is_worker():
        with suppress(OSError):
            _notes().mkdir(mode=0o700, exist_ok=True)
            (_notes() / f"{os.getpid()}-{topic}").touch()


def withdraw_note(topic: str) -> None:
    if is_worker():
        with suppress(OSError):
            (_notes() / f"{os.getpid()}-{topic}").unlink()


def take_notes() -> set[str]:
    """The process ids of the workers that have ended and left one."""
    ended = set()
    with suppress(OSError):
        if not is_worker() and _notes().exists():
            running = {str(child.pid) for child in multiprocessing.active_children()}
            for note in _notes().iterdir():
                if (pid := note.name.partition("-")[0]) not in running:
                    ended.add(pid)
                    note.unlink()
            _notes().rmdir()
    return ended


def _notes() -> Path:
    # The key is random, and every start method passes it on.
    program = hashlib.sha256(b"rootline" + multiprocessing.current_process().authkey).hexdigest()
    return _TEMPORARY / f"rootline-{program[:32]}"


def flush_queues() -> bool:
    """Does what `multiprocessing` would if the worker returned. A queue's `put` only fills a buffer."""
    finalize = vars(multiprocessing.util)["_run_finalizers"]
    flushing = threading.Thread(target=finalize, daemon=True)
    flushing.start()
    flushing.join(FLUSH_WAIT_S)
    return not flushing.is_alive()


class Sigterm:
    """Saves before SIGTERM ends the process.

    Python runs a handler only when the main thread next runs bytecode, which may be never: the signal can
    come just before that thread blocks. So another thread learns of the signal too, through a pipe.
    """

    def __init__(self, save: Callable[[], None], exit_now: Callable[[int], object]) -> None:
        self._save, self._exit_now = save, exit_now
        self._has_begun = self._has_let_go = False
        self._pipe: tuple[int, int] | None = None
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
            self._pipe = os.pipe()
            os.set_blocking(self._pipe[1], False)
            threading.Thread(target=self._stand_by, args=self._pipe[:1], daemon=True).start()
        _replace_wakeup_fd(-1, self._pipe[1])
        self._has_let_go = False
        signal.signal(signal.SIGTERM, self._handle)
        return True

    def let_go(self) -> None:
        """No thread can act on the signal while C code holds Python's lock, so the default is better."""
        if self._pipe and self._is_caught() and threading.current_thread() is threading.main_thread():
            self._has_let_go = True
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            _replace_wakeup_fd(self._pipe[1], -1)

    def _is_caught(self) -> bool:
        return signal.getsignal(signal.SIGTERM) == self._handle

    def _handle(self, number: int, _frame: object) -> None:
        self._has_begun = True
        self._save()
        signal.signal(number, signal.SIG_DFL)
        signal.raise_signal(number)

    def _stand_by(self, pipe: int) -> None:
        while numbers := os.read(pipe, 4096):
            if signal.SIGTERM in numbers and (self._is_caught() or self._has_let_go):
                time.sleep(HANDLER_WAIT_S)
                if not self._has_begun:
                    self._save()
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
            _replace_wakeup_fd(self._pipe[1], -1)
            if self._is_caught():
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
            for end in self._pipe:
                os.close(end)
            self._pipe, self._has_begun = None, False
        self._release()


def _replace_wakeup_fd(old: int, new: int) -> None:
    """Leaves an event loop's in place, which wakes the main thread itself."""
    if (other := signal.set_wakeup_fd(new, warn_on_full_buffer=False)) != old:
        signal.set_wakeup_fd(other)
