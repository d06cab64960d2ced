"""However a process ends by itself, it first saves what its writers hold, or else fails.

| the end                                     | is noticed by                                          |
|---------------------------------------------|--------------------------------------------------------|
| the last line, `sys.exit`, an exception     | `atexit`, which cannot set the status but by `_exit`   |
| `multiprocessing` closes its queues         | a finalizer, so that callbacks can still hand over     |
| `os._exit`, as in every forked worker       | a wrapper inside that function; also `os.exec*`        |
| SIGTERM in a worker of `multiprocessing`    | a handler, since a pool ends them so and tells nobody  |
| C's `exit`, as in a fuzzer                  | a hook in C                                            |

Any other death by a signal is a failure already. A worker's loss also fails the program's first process.
"""

import atexit
import functools
import multiprocessing.util
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from types import ModuleType
from typing import Any

from rootline import c_exit, greenlets, host, lookout, notes, standstill, workers
from rootline.errors import BadRequest
from rootline.host import time
from rootline.references import precede_pending_call, replace_references

CALLBACK_THREAD = "rootline-callbacks"
#: Grows whenever a callback on such a thread returns, or appends while the process ends.
callback_steps = 0

#: For each open writer, a call that returns once its nodes are saved or their loss is reported.
_savers: set[Callable[[], None]] = set()
_losses: set[str] = set()
_printed: set[str] = set()
#: Two threads that find one loss print it once, and neither ends the process before it is printed.
_reporting = host.thread.RLock()
#: When each ending that is under way began.
_endings: dict[object, float] = {}
_SIGTERM = object()
_is_saving_over = False
#: Whose these all are. A child that C has forked learns of that only by its process id.
_pid = host.os.getpid()
#: What a destructor's calls need, kept from the exit hook on.
_libraries: dict[str, ModuleType] = {}


class Stopped(BadRequest):
    """Ends a callback of a worker that was told to stop. That is no failure."""


def _is_in_callback() -> bool:
    thread = host.current_thread()
    return thread is not None and thread.name == CALLBACK_THREAD


def is_ending() -> bool:
    """While this holds nothing may be left to the background, which will not get to run."""
    return bool(_endings)


def count_callback_step() -> None:
    global callback_steps
    if _is_in_callback():
        callback_steps += 1


def refuse_late_callback(allowed_s: float) -> None:
    """Callbacks that append without end would keep the process from ending."""
    endings, now = _endings.copy(), time.monotonic()
    if _is_in_callback() and now - min(endings.values(), default=now) > allowed_s:
        refusal = Stopped if _SIGTERM in endings else BadRequest
        raise refusal(f"the process began to end over {allowed_s:g} s ago, so callbacks may append no more")


def will_save_again() -> bool:
    """Whether the saving that is under way will come back for a node that this thread appends now."""
    return _is_in_callback() and not _is_saving_over


def watch(save: Callable[[], None]) -> bool:
    """Says whether it is called even if a pool ends the process."""
    _forget_parent()
    _savers.add(save)
    c_exit.hook(_at_c_exit)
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


def print_loss(message: str) -> None:
    with _reporting:
        if message not in _printed:
            _printed.add(message)
            with suppress(OSError):
                host.os.write(2, f"rootline: {message}\n".encode(errors="backslashreplace"))


def report_loss(message: str) -> None:
    """For a loss that nothing can excuse any more. The process will end with status 1."""
    with _reporting:
        if message not in _losses:
            _losses.add(message)
            print_loss(message)
            notes.leave(notes.LOST)


def fail_if_saving_is_over() -> None:
    """For a loss in an exit hook that runs after ours."""
    if _is_saving_over and workers.is_main_thread():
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
    _forget_parent()
    greenlets.halt_main()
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
        host.os._exit(1)


def _save_for_good(ending: object) -> bool:
    global _is_saving_over
    _endings[ending] = time.monotonic()
    have_callbacks_run = _save()
    _is_saving_over = True
    return have_callbacks_run


def _at_exit() -> None:
    _save_for_good(object())
    needed = {*sys.stdlib_module_names, "numpy", "pandas", "pyarrow"}
    _libraries.update(each for each in sys.modules.copy().items() if each[0].partition(".")[0] in needed)
    _report_workers()
    try:
        if _losses:
            workers.end_helpers()
    finally:
        _fail_if_lost()


class _ExitHook:
    """`atexit` does not call a hook that another hook has added, but it still drops it."""

    _has_run = False

    def __call__(self) -> None:
        self._has_run = True
        _at_exit()

    def __del__(self) -> None:
        # A caller would be code that clears the hooks, and goes on.
        if not (self._has_run or sys._getframe().f_back):
            _at_exit()
            standstill.begin()


def _at_c_exit() -> None:
    greenlets.give_up()
    _save_for_good(object())
    _fail_if_lost()
    standstill.begin()


def _at_sigterm() -> None:
    if _save_for_good(_SIGTERM):
        workers.flush_queues()  # What nobody reads from a worker that was told to stop is not wanted.
    _fail_if_lost()


def _saving_first(end: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(end)
    def wrapper(*arguments: Any, **named: Any) -> Any:
        # An `exec`, which has more arguments, comes back if it fails.
        with _ending(), greenlets.main_held(is_final=len(arguments) + len(named) == 1):
            if _save() and not workers.flush_queues() and notes.is_worker():
                report_loss("what the last callbacks put into a queue may be lost, since nobody reads it")
            _fail_if_lost()
            return end(*arguments, **named)

    return wrapper


def _save_before(*names: str) -> None:
    # Another library may have wrapped those of `os` around them.
    built_ins, left = {name: getattr(sys.modules[os.name], name) for name in names}, list(names)
    with suppress(ImportError):  # A Python may be built without `ctypes`.
        from rootline.redirect import redirect

        left = [name for name in names if not redirect(built_ins[name], _saving_first)]
    if left:
        precede_pending_call([built_ins[name] for name in left], _saving_first(lambda: None))
    for name in left:
        can_take_fd = (end := getattr(os, name)) in os.supports_fd
        replace_references(end, _saving_first)
        if can_take_fd:
            os.supports_fd.add(getattr(os, name))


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
    global _reporting, _is_saving_over, _pid
    if _pid != host.os.getpid():
        _savers.clear()
        _endings.clear()
        _losses.clear()
        _printed.clear()
        _reporting, _is_saving_over, _pid = host.thread.RLock(), False, host.os.getpid()


_save_before("_exit", "execv", "execve")
c_exit.hook(_at_c_exit)
_sigterm = workers.Sigterm(_needs_sigterm, _at_sigterm)
atexit.register(_ExitHook())
_add_finalizers()
multiprocessing.util.register_after_fork(_sigterm, _add_finalizers)  # A worker starts without finalizers.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
