"""Calls on threads of their own. A `ThreadPoolExecutor` takes no work once the main thread has ended."""

import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import Any, TypeVar

from rootline import greenlets, host, standstill
from rootline.bell import Bell, sleep
from rootline.errors import BadRequest

T = TypeVar("T")
R = TypeVar("R")

READER_THREAD = "rootline-reader"


def as_finished(call: Callable[[T], R], arguments: Iterable[T], at_once: int) -> Iterator[R]:
    """At most `at_once` results are being made, waiting, or in the caller's hands."""
    finished: host.queue.SimpleQueue[tuple[int, Any]] = host.queue.SimpleQueue()
    bell, pid = Bell(), host.os.getpid()

    def run(number: int, argument: T) -> None:
        try:
            finished.put((number, call(argument)))
        except BaseException as error:
            finished.put((number, error))
        bell.ring()

    waiting = enumerate(arguments)
    running: dict[int, T] = {}
    while True:
        for number, argument in islice(waiting, at_once - len(running)):
            running[number] = argument
            if not sys.is_finalizing():
                _start_or_run(partial(run, number, argument))
        if not running:
            return
        if sys.is_finalizing() and finished.empty():  # No other thread starts or goes on any more.
            run(*next(iter(running.items())))
        bell.wait_for(lambda: not finished.empty() or host.os.getpid() != pid)
        if finished.empty():
            raise BadRequest("the process has forked, and this call goes on only in its parent")
        number, result = finished.get()
        del running[number]
        if isinstance(result, BaseException):
            raise result
        yield result


def _start_or_run(run: Callable[[], None]) -> None:
    try:
        host.Thread(run, READER_THREAD).start()
    except RuntimeError:  # Python 3.12 starts no thread in an exit hook.
        run()
        sleep(standstill.LOOK_PERIOD_S)  # Or a greenlet that asks in a loop would keep the hub for good.


def beside_greenlets(call: Callable[[], R]) -> R:
    """For a call that blocks its thread."""
    return next(as_finished(lambda _: call(), [None], 1)) if greenlets.may_yield() else call()


def map_on_threads(call: Callable[[T], R], arguments: Iterable[T], threads: int) -> list[R]:
    """This thread makes the arguments while others work on them, and then joins in. One starts no thread."""
    waiting: host.queue.SimpleQueue[tuple[int, T] | None] = host.queue.SimpleQueue()
    results, errors, helpers = dict[int, R](), list[Exception](), list[host.Thread]()

    def work() -> None:
        for number, argument in iter(lambda: standstill.rest(waiting.get), None):
            try:
                results[number] = call(argument)
            except Exception as error:
                errors.append(error)

    try:
        for number, argument in enumerate(arguments):
            waiting.put((number, argument))
            if 0 < number < threads and not sys.is_finalizing():
                with suppress(RuntimeError):  # Python 3.12 starts no thread in an exit hook.
                    (helper := host.Thread(work, READER_THREAD)).start()
                    helpers.append(helper)
    finally:
        for _ in range(threads):
            waiting.put(None)
    work()
    for helper in helpers:
        standstill.rest(helper.join)
    if errors:
        raise errors[0]
    return [results[number] for number in range(len(results))]
