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
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from types import ModuleType
from typing import Any

from rootline import lookout, notes, workers
from rootline.errors import BadRequest
from rootline.references import replace_references

CALLBACK_THREAD = "rootline-callbacks"
#: Grows whenever a callback on such a thread returns, or appends while the process ends.
callback_steps = 0

#: For each open writer, a call that returns once its nodes are saved or their loss is reported.
_savers: set[Callable[[], None]] = set()
_losses: set[str] = set()
#: Two threads that find one loss print it once, and neither ends the process before it is printed.
_reporting = threading.RLock()
#: When each ending that is under way began.
_endings: dict[object, float] = {}
_SIGTERM = object()
_is_saving_over = False
#: What a destructor's calls need, kept from the exit hook on.
_libraries: dict[str, ModuleType] = {}


class WriterThread(threading.Thread):
    def __init__(self, run: Callable[[], None], name: str) -> None:
        super().__init__(target=run, name=name, daemon=True)
        self.pid = os.getpid()


class Stopped(BadRequest):
    """Ends a callback of a worker that was told to stop. That is no failure."""


def writer_thread() -> str | None:
    """This thread's name, if it is a writer's. In a child that it has forked it is the main thread."""
    thread = threading.current_thread()
    return thread.name if isinstance(thread, WriterThread) and thread.pid == os.getpid() else None


def is_ending() -> bool:
    """While this holds nothing may be left to the background, which will not get to run."""
    return bool(_endings)


def count_callback_step() -> None:
    global callback_steps
    if writer_thread() == CALLBACK_THREAD:
        callback_steps += 1


def refuse_late_callback(allowed_s: float) -> None:
    """Callbacks that append without end would keep the process from ending."""
    endings, now = _endings.copy(), time.monotonic()
    if writer_thread() == CALLBACK_THREAD and now - min(endings.values(), default=now) > allowed_s:
        refusal = Stopped if _SIGTERM in endings else BadRequest
        raise refusal(f"the process began to end over {allowed_s:g} s ago, so callbacks may append no more")


def will_save_again() -> bool:
    """Whether the saving that is under way will come back for a node that this thread appends now."""
    return writer_thread() == CALLBACK_THREAD and not _is_saving_over


def watch(save: Callable[[], None]) -> bool:
    """Says whether it is called even if a pool ends the process."""
    _savers.add(save)
    if not notes.has_reader():
        lookout.post(notes.__file__)
    return not notes.is_worker() or _sigterm.catch()


def unwatch(save: Callable[[], None]) -> None:
    _savers.discard(save)
    if not _savers:
        _sigterm.let_go()
        if _needs_sigterm():  # Another thread has just opened one.
            _sigterm.catch()


def _needs_sigterm() -> bool:
    return bool(_savers) and notes.is_worker()


def report_loss(message: str) -> None:
    """For a loss that no call can raise. The process will end with status 1."""
    with _reporting:
        if message not in _losses:
            _losses.add(message)
            with suppress(OSError):
                os.write(2, f"rootline: {message}\n".encode(errors="backslashreplace"))
            notes.leave(notes.LOST)


def fail_if_saving_is_over() -> None:
    """For a loss in an exit hook that runs after ours."""
    if _is_saving_over and threading.current_thread() is threading.main_thread():
        _fail_if_lost()


def put_libraries_back() -> None:
    """Python empties `sys.modules` before the last destructors, but libraries import inside functions."""
    if sys.is_finalizing():
        sys.modules.update(_libraries)
        _keep_pandas_off_threads()


@functools.cache
def _keep_pandas_off_threads() -> None:
    """Python ends a thread of Arrow's that asks for its lock so late, and `to_pandas` would wait for it."""
    module: Any = _libraries.get("pyarrow.pandas_compat")
    if convert := getattr(module, "table_to_dataframe", None):
        module.table_to_dataframe = lambda options, *rest, **named: convert(
            {**options, "use_threads": False}, *rest, **named
        )


@contextmanager
def _ending() -> Iterator[None]:
    _endings[token := object()] = time.monotonic()
    try:
        yield
    finally:
        _endings.pop(token, None)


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
    for pid in notes.take():
        report_loss(notes.WORKERS_LOSS.format(pid))


def _fail_if_lost() -> None:
    _report_workers()
    if _losses:
        for output in (sys.stdout, sys.stderr):
            with suppress(Exception):
                output.flush()
        _exit_now(1)


def _save_for_good(ending: object) -> bool:
    global _is_saving_over
    _endings[ending] = time.monotonic()
    have_callbacks_run = _save()
    _is_saving_over = True
    return have_callbacks_run


def _at_exit() -> None:
    _save_for_good(object())
    needed = {*sys.stdlib_module_names, "numpy", "pandas", "pyarrow", "urllib3"}
    _libraries.update(each for each in sys.modules.copy().items() if each[0].partition(".")[0] in needed)
    _report_workers()
    try:
        if _losses:
            workers.end_helpers()
    finally:
        _fail_if_lost()


def _at_sigterm() -> None:
    if _save_for_good(_SIGTERM):
        workers.flush_queues()  # What nobody reads from a worker that was told to stop is not wanted.
    _fail_if_lost()


def _saving_first(end: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(end)
    def wrapper(*arguments: Any, **named: Any) -> Any:
        with _ending():  # An `exec` that fails comes back.
            if _save() and not workers.flush_queues() and notes.is_worker():
                report_loss("what the last callbacks put into a queue may be lost, since nobody reads it")
            _fail_if_lost()
            return end(*arguments, **named)

    return wrapper


def _save_before(name: str) -> Callable[..., Any]:
    """Returns the function of `os` that does not save."""
    end: Callable[..., Any] = getattr(os, name)
    # It is hashed by what it points to.
    can_take_fd = end in os.supports_fd
    os.supports_fd.discard(end)
    built_in = getattr(sys.modules[os.name], name)  # Another library may have wrapped `end` around it.
    original = None
    with suppress(ImportError):  # A Python may be built without `ctypes`.
        from rootline.redirect import redirect

        original = redirect(built_in, _saving_first)
    if not original:
        replace_references(end, _saving_first)
    if can_take_fd:
        os.supports_fd.add(getattr(os, name))
    return original or end


def _before_queues_close() -> None:
    with _ending():  # Threads that are no daemons may go on afterwards.
        _save()


def _after_workers_end() -> None:
    if not notes.is_worker():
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


_exit_now = _save_before("_exit")
_save_before("execv")
_save_before("execve")
_sigterm = workers.Sigterm(_needs_sigterm, _at_sigterm, _exit_now)
atexit.register(_at_exit)
_add_finalizers()
multiprocessing.util.register_after_fork(_sigterm, _add_finalizers)  # A worker starts without finalizers.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
