"""The machine's own clock, threads, sockets and randomness, whatever the program has replaced.

A simulation freezes `time`, seeds `os.urandom`, or swaps `socket` and `threading` for models, before or after
it imports the client. So the client loads private copies of the modules that it needs, and neither depends
on the program's nor uses them up.
"""

import builtins
import os as programs_os
import sys
import threading
from collections.abc import Callable
from importlib import import_module
from importlib.machinery import BuiltinImporter, PathFinder
from importlib.util import module_from_spec
from types import ModuleType
from typing import TYPE_CHECKING, Any

__all__ = ["Thread", "current_thread", "http", "os", "queue", "socket", "ssl", "thread", "threads", "time"]

_copies: dict[str, ModuleType] = {}


def _copy_of_c_module(name: str) -> Any:
    spec: Any = BuiltinImporter.find_spec(name) or PathFinder.find_spec(name)
    _copies[name] = module_from_spec(spec)
    spec.loader.exec_module(_copies[name])
    return _copies[name]


def _copy_of_python_module(name: str) -> Any:
    """Its imports get the copies that were made before it."""

    def import_copy(imported: str, *rest: Any, **named: Any) -> ModuleType:
        return _copies.get(imported) or builtins.__import__(imported, *rest, **named)

    package = name.rpartition(".")[0]
    spec: Any = PathFinder.find_spec(name, import_module(package).__path__ if package else None)
    copy = _copies[name] = ModuleType(f"{__name__}.{name}")
    vars(copy)["__builtins__"] = {**vars(builtins), "__import__": import_copy}
    sys.modules[copy.__name__] = copy  # `enum` looks it up there.
    exec(spec.loader.get_code(name), vars(copy))
    del sys.modules[copy.__name__]
    return copy


if TYPE_CHECKING:
    import _thread as thread
    import http.client as http
    import os
    import queue
    import socket
    import ssl
    import time
else:
    os, queue, thread, time = map(_copy_of_c_module, (programs_os.name, "_queue", "_thread", "time"))
    socket, ssl, http = map(_copy_of_python_module, ("socket", "ssl", "http.client"))

_running: dict[int, "Thread"] = {}
#: The greenlets that do a thread's work. A frame tells each, since in C's `exit` greenlet cannot.
_stand_ins: dict[object, "Thread"] = {}


class Thread:
    """A thread of the operating system, which `threading` does not list and Python does not wait for."""

    def __init__(self, run: Callable[[], object], name: str) -> None:
        self._run, self.name = run, name
        self._alive = thread.allocate_lock()

    def start(self) -> None:
        self._alive.acquire()
        thread.start_new_thread(self._main, ())

    def join(self, timeout: float = -1) -> None:
        if self._alive.acquire(timeout=timeout):
            self._alive.release()

    def stand_in(self, run: Callable[[], object]) -> None:
        """Meanwhile, the current greenlet counts as this thread."""
        _stand_ins[frame := sys._getframe()] = self
        try:
            run()
        finally:
            _stand_ins.pop(frame, None)
            del frame

    def _main(self) -> None:
        _running[thread.get_ident()] = self
        try:
            self._run()
        finally:
            del self._run
            _leave_threading()
            _running.pop(thread.get_ident(), None)
            self._alive.release()


def current_thread() -> Thread | None:
    """`None` on a thread of the program's. In a forked child, the thread that forked is the program's."""
    frame = sys._getframe() if _stand_ins else None
    while frame and frame not in _stand_ins:
        frame = frame.f_back
    return _stand_ins.get(frame) or _running.get(thread.get_ident())


def threads() -> list[Thread]:
    return list(_running.values())


def _leave_threading() -> None:
    """A callback that logs gives its thread a stand-in there. In Python 3.11 that stays, and fails a fork."""
    if thread.get_ident() in _running:
        vars(threading)["_active"].pop(thread.get_ident(), None)


def _import_multiprocessing() -> None:
    """Its import draws the key that tells this program's workers from another's."""
    programs_urandom, programs_os.urandom = programs_os.urandom, os.urandom
    try:
        import_module("multiprocessing")
    finally:
        programs_os.urandom = programs_urandom


_import_multiprocessing()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_leave_threading, after_in_child=_running.clear)
    os.register_at_fork(after_in_child=_stand_ins.clear)
