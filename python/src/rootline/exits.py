"""However a process ends by itself, it first saves what its writers hold, or else fails.

| the end                                     | is noticed by                                          |
|---------------------------------------------|--------------------------------------------------------|
| the last line, `sys.exit`, an exception     | `atexit`, which cannot set the status but by `_exit`   |
| `os._exit`, as in every forked worker       | a wrapper, since it has no hook; also `os.exec*`       |
| SIGTERM in a worker of `multiprocessing`    | a handler, since a pool ends them so and tells nobody  |

Any other death by a signal is a failure already.
"""

import atexit
import functools
import multiprocessing
import os
import signal
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any

#: For each open writer, a call that returns once its nodes are saved or their loss is reported.
_savers: set[Callable[[], None]] = set()
_has_lost = False
#: While this is set nothing may be left to the background, which will not get to run.
is_ending = False

_exit_now = os._exit


def watch(save: Callable[[], None]) -> None:
    _savers.add(save)
    if multiprocessing.parent_process():
        _replace_sigterm_handler(signal.SIG_DFL, _on_sigterm)


def unwatch(save: Callable[[], None]) -> None:
    _savers.discard(save)
    if not _savers:
        _replace_sigterm_handler(_on_sigterm, signal.SIG_DFL)


def report_loss(message: str) -> None:
    """For a loss that no call can raise. The process will end with status 1."""
    global _has_lost
    _has_lost = True
    with suppress(OSError):
        os.write(2, f"rootline: {message}\n".encode(errors="backslashreplace"))


def _save_or_fail() -> None:
    global is_ending
    is_ending = True
    try:
        for save in list(_savers):
            save()
    except BaseException as interruption:
        report_loss(f"nodes may be lost, since saving them was interrupted by {interruption!r}")
    if _has_lost:
        for output in (sys.stdout, sys.stderr):
            with suppress(Exception):
                output.flush()
        _exit_now(1)


def _replace_sigterm_handler(old: Any, new: Any) -> None:
    if threading.current_thread() is threading.main_thread() and signal.getsignal(signal.SIGTERM) == old:
        signal.signal(signal.SIGTERM, new)


def _on_sigterm(number: int, _frame: object) -> None:
    _save_or_fail()
    signal.signal(number, signal.SIG_DFL)
    signal.raise_signal(number)


def _saving_first(end: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(end)
    def wrapper(*arguments: Any, **named: Any) -> Any:
        global is_ending
        _save_or_fail()
        try:
            return end(*arguments, **named)
        finally:
            is_ending = False

    return wrapper


def _forget_parent() -> None:
    global _has_lost, is_ending
    _savers.clear()
    _has_lost = is_ending = False


# On import and not with the first writer: `os._exit(work())` looks the function up before the work.
atexit.register(_save_or_fail)
for _name in ("_exit", "execv", "execve"):
    setattr(os, _name, _saving_first(getattr(os, _name)))
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
