"""The future of a node's durability."""

import asyncio
from collections.abc import Callable, Generator
from concurrent.futures import Future
from typing import Any


class Durable(Future[int]):
    """Gives the node's id once it is saved, or the error that ended its writer. It can also be awaited.

    Waiting for it, by `result` or `await`, sends the node's batch at once. A callback lets the batch fill.
    What a callback raises fails the writer's `close`, or else the process.
    """

    def __init__(self, hurry: Callable[[], None], callback_failed: Callable[[BaseException], None]) -> None:
        super().__init__()
        self._hurry, self._callback_failed = hurry, callback_failed

    def add_done_callback(self, fn: Callable[[Future[int]], object]) -> None:
        def call(future: Future[int]) -> None:
            try:
                fn(future)
            except BaseException as error:  # A future would only log it.
                # That the node is not saved is for the writer to tell.
                if future.cancelled() or error is not future.exception():
                    self._callback_failed(error)

        super().add_done_callback(call)

    def result(self, timeout: float | None = None) -> int:
        if not self.done():
            self._hurry()
        return super().result(timeout)

    def __await__(self) -> Generator[Any, None, int]:
        self._hurry()
        return asyncio.wrap_future(self).__await__()
