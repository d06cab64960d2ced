"""Calls on threads of their own. A `ThreadPoolExecutor` takes no work once the main thread has ended."""

import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from queue import SimpleQueue
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")


def as_finished(call: Callable[[T], R], arguments: Iterable[T], at_once: int) -> Iterator[R]:
    """At most `at_once` results are being made, waiting, or in the caller's hands."""
    if sys.is_finalizing():  # No thread starts any more, and Python 3.11 would wait for it.
        yield from map(call, arguments)
        return
    finished: SimpleQueue[R | BaseException] = SimpleQueue()

    def run(argument: T) -> None:
        try:
            finished.put(call(argument))
        except BaseException as error:
            finished.put(error)

    waiting, running = iter(arguments), 0
    while True:
        for argument in islice(waiting, at_once - running):
            threading.Thread(target=run, args=[argument], name="rootline-reader").start()
            running += 1
        if not running:
            return
        result = finished.get()
        running -= 1
        if isinstance(result, BaseException):
            raise result
        yield result
