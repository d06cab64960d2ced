"""Calls on threads of their own. A `ThreadPoolExecutor` takes no work once the main thread has ended."""

import _thread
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
    finished: SimpleQueue[tuple[int, R | BaseException]] = SimpleQueue()

    def run(number: int, argument: T) -> None:
        try:
            finished.put((number, call(argument)))
        except BaseException as error:
            finished.put((number, error))

    waiting = enumerate(arguments)
    running: dict[int, T] = {}
    while True:
        for number, argument in islice(waiting, at_once - len(running)):
            running[number] = argument
            if not sys.is_finalizing():
                _start(threading.Thread(target=run, args=[number, argument], name="rootline-reader"))
        if not running:
            return
        if sys.is_finalizing() and finished.empty():  # No other thread starts or goes on any more.
            run(*next(iter(running.items())))
        number, result = finished.get()
        del running[number]
        if isinstance(result, BaseException):
            raise result
        yield result


def _start(thread: threading.Thread) -> None:
    """From a thread that gets no signals. An interrupt inside `Thread.start` can leave a lock held that the
    new thread needs, and Python waits for that thread at its exit."""
    outcome: SimpleQueue[BaseException | None] = SimpleQueue()

    def start() -> None:
        try:
            thread.start()
        except BaseException as error:
            outcome.put(error)
        else:
            outcome.put(None)

    _thread.start_new_thread(start, ())
    if error := outcome.get():
        raise error
