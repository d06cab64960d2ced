"""However a process ends by itself, it first saves what its writers hold, or else fails.

| the end                                     | is noticed by                                          |
|---------------------------------------------|--------------------------------------------------------|
| the last line, `sys.exit`, an exception     | `atexit`, which cannot set the status but by `_exit`   |
| `multiprocessing` closes its queues         | a finalizer, so that callbacks can still hand over     |
| `os._exit`, as in every forked worker       | a wrapper, since it has no hook; also `os.exec*`       |
| SIGTERM in a worker of `multiprocessing`    | a handler, since a pool ends them so and tells nobody  |

Any other death by a signal is a failure already. A worker's loss also fails the program's first process.
"""

import atexit
import functools
import multiprocessing.util
import os
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from types import ModuleType
from typing import Any

from rootline import workers

CALLBACK_THREAD = "rootline-callbacks"
#: Grows whenever a callback on such a thread returns, or appends while the process ends.
callback_steps = 0

#: For each open writer, a call that returns once its nodes are saved or their loss is reported.
_savers: set[Callable[[], None]] = set()
_losses: set[str] = set()
#: Two threads that find one loss print it once, and neither ends the process before it is printed.
_reporting = threading.RLock()
#: One token for each ending that is under way.
_endings: set[object] = set()
_is_saving_over = False

#: In a list, where `_wrap_everywhere` does not find it.
_unwrapped = [os._exit]


def is_ending() -> bool:
    """While this holds nothing may be left to the background, which will not get to run."""
    return bool(_endings)


def count_callback_step() -> None:
    global callback_steps
    if threading.current_thread().name == CALLBACK_THREAD:
        callback_steps += 1


def will_save_again() -> bool:
    """Whether the saving that is under way will come back for a node that this thread appends now."""
    return threading.current_thread().name == CALLBACK_THREAD and not _is_saving_over


def watch(save: Callable[[], None]) -> bool:
    """Says whether it is called even if a pool ends the process."""
    _savers.add(save)
    return not workers.is_worker() or _sigterm.catch()


def unwatch(save: Callable[[], None]) -> None:
    _savers.discard(save)
    if not _savers:
        _sigterm.let_go()
        if _savers and workers.is_worker():  # Another thread has just opened one.
            _sigterm.catch()


def report_loss(message: str) -> None:
    """For a loss that no call can raise. The process will end with status 1."""
    with _reporting:
        if message not in _losses:
            _losses.add(message)
            with suppress(OSError):
                os.write(2, f"rootline: {message}\n".encode(errors="backslashreplace"))
            workers.leave_note("lost")


def fail_if_saving_is_over() -> None:
    """For a loss in an exit hook that runs after ours."""
    if _is_saving_over and threading.current_thread() is threading.main_thread():
        _fail_if_lost()


@contextmanager
def _ending() -> Iterator[None]:
    _endings.add(token := object())
    try:
        yield
    finally:
        _endings.discard(token)


def _save() -> bool:
    """Goes round until the callbacks rest, since they may append to any writer. Says whether one ran."""
    before, seen = callback_steps, None
    try:
        while seen != callback_steps:
            seen = callback_steps
            for save in _savers.copy():
                save()
    except BaseException as interruption:
        if _savers:
            report_loss(f"nodes may be lost, since saving them was interrupted by {interruption!r}")
        return False
    return callback_steps != before


def _report_workers() -> None:
    for pid in workers.take_notes():
        report_loss(f"the worker {pid} has ended, and may have lost nodes or their hand-overs")


def _fail_if_lost() -> None:
    _report_workers()
    if _losses:
        for output in (sys.stdout, sys.stderr):
            with suppress(Exception):
                output.flush()
        _unwrapped[0](1)


def _save_for_good() -> bool:
    global _is_saving_over
    _endings.add(object())
    have_callbacks_run = _save()
    _is_saving_over = True
    return have_callbacks_run


def _at_exit() -> None:
    _save_for_good()
    _report_workers()
    try:
        if _losses:
            workers.end_helpers()
    finally:
        _fail_if_lost()


def _at_sigterm() -> None:
    if _save_for_good():
        workers.flush_queues()  # What nobody reads from a worker that was told to stop is not wanted.
    _fail_if_lost()


def _saving_first(end: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(end)
    def wrapper(*arguments: Any, **named: Any) -> Any:
        with _ending():  # An `exec` that fails comes back.
            if _save() and not workers.flush_queues() and workers.is_worker():
                report_loss("what the last callbacks put into a queue may be lost, since nobody reads it")
            _fail_if_lost()
            return end(*arguments, **named)

    return wrapper


def _wrap_everywhere(*ends: Callable[..., Any]) -> None:
    """Also in the modules that have run `from os import _exit` already."""
    wrappers = {id(end): _saving_first(end) for end in ends}
    for module in sys.modules.copy().values():
        if issubclass(type(module), ModuleType):
            names = object.__getattribute__(module, "__dict__")  # `vars` would load a lazy module.
            names.update(
                {name: wrappers[id(old)] for name, old in names.copy().items() if id(old) in wrappers}
            )


def _before_queues_close() -> None:
    with _ending():  # Threads that are no daemons may go on afterwards.
        _save()


def _after_workers_end() -> None:
    if not workers.is_worker():
        _fail_if_lost()


def _add_finalizers(_: object = None) -> None:
    # The standard library's own priorities are from 15 down to -100.
    multiprocessing.util.Finalize(None, _before_queues_close, exitpriority=1000)
    multiprocessing.util.Finalize(None, _after_workers_end, exitpriority=-1000)


def _forget_parent() -> None:
    global _reporting, _is_saving_over
    _savers.clear()
    _endings.clear()
    _losses.clear()
    _reporting, _is_saving_over = threading.RLock(), False


# On import and not with the first writer: `os._exit(work())` looks the function up before the work.
_sigterm = workers.Sigterm(_at_sigterm, _unwrapped[0])
atexit.register(_at_exit)
_wrap_everywhere(os._exit, os.execv, os.execve)
_add_finalizers()
multiprocessing.util.register_after_fork(_sigterm, _add_finalizers)  # A worker starts without finalizers.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
