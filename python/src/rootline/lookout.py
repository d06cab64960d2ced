"""Has a pool's owner look for its workers' `notes`, even if it never imports the client.

The only way there is the queue of results, so a worker sends something whose unpickling runs `post`. That
happens on a thread of the pool, so this file imports nothing that the pool has not: a worker that is forked
meanwhile would inherit the import's lock.

It goes with a true result, since an executor would take the worker for idle.
"""

import multiprocessing
import multiprocessing.util
import operator
import os
import pickle
import sys
from contextlib import suppress
from typing import Any

#: A setting of `multiprocessing` that holds a process id. Each run of this file has its own variables.
_POSTED = "rootline-lookout"
#: A sixteenth of a pipe.
_MOST_UNREAD_BYTES = 4096


class _Call:
    """Is made by whoever unpickles it."""

    def __init__(self, function: object, *arguments: object) -> None:
        self._reduced = function, arguments

    def __reduce__(self) -> tuple[object, ...]:
        return self._reduced


def post(notes_file: str) -> None:
    """In the first process, or else on the way there."""
    process = vars(multiprocessing.current_process())
    if process["_config"].get(_POSTED) == os.getpid():
        return
    if not multiprocessing.parent_process():
        multiprocessing.util.Finalize(None, _look, (notes_file,), exitpriority=-1000)
    else:
        with suppress(OSError):  # The pool is gone, or this file is in an archive.
            _send_to_owner(notes_file)
    process["_config"][_POSTED] = os.getpid()


def _send_to_owner(notes_file: str) -> None:
    with open(__file__, encoding="utf-8") as source:  # noqa: PTH123
        code = f"{source.read()}\npost({notes_file!r})"
    posting = _Call(exec, code, {"__name__": __name__, "__file__": __file__})
    process = vars(multiprocessing.current_process())
    work = process.get("_target")
    match getattr(work, "__module__", None), getattr(work, "__name__", None), process.get("_args"):
        case "concurrent.futures.process", "_process_worker", (_, results, *_):

            def put(result: object) -> None:
                type(results).put(results, _Call(operator.getitem, (posting, result), 1))
                del results.put

            results.put = put
        case "multiprocessing.pool", "worker", (_, results, *_) if os.name == "posix":
            _send_through(results._writer, posting)


def _send_through(pipe: Any, posting: _Call) -> None:
    """A `Pool` stops reading before its workers end, and hangs if its pipe fills."""
    import fcntl
    import termios

    def send_bytes(result: bytes) -> None:
        # The queue's lock is held, so no other worker adds anything meanwhile.
        if int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), sys.byteorder) < _MOST_UNREAD_BYTES:
            result = pickle.dumps(_Call(operator.getitem, (posting, _Call(pickle.loads, bytes(result))), 1))
            del pipe.send_bytes
        type(pipe).send_bytes(pipe, result)

    pipe.send_bytes = send_bytes


def _look(notes_file: str) -> None:
    import runpy

    if "rootline.exits" not in sys.modules:
        runpy.run_path(notes_file, run_name="__main__")
