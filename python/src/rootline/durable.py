"""The future of a node's durability."""

import asyncio
from collections.abc import Callable, Generator
from concurrent.futures import Future
from typing import Any


class Durable(Future[int]):
    """Gives the node's id once it is saved, or the error that ended its writer. It can also be awaited.

    Waiting for it, by `result` or `await`, sends the node's batch at once. A callback lets the batch fill.
    """

    def __init__(self, hurry: Callable[[], None]) -> None:
        super().__init__()
        self._hurry = hurry

    def result(self, timeout: float | None = None) -> int:
        if not self.done():
            self._hurry()
        return super().result(timeout)

    def __await__(self) -> Generator[Any, None, int]:
        self._hurry()
        return asyncio.wrap_future(self).__await__()
