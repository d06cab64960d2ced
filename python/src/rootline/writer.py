"""The writer: numbers nodes at once, and leaves it to its outbox to make them durable."""

import weakref
from collections.abc import Callable, Iterable
from types import TracebackType
from typing import NoReturn, Self

from rootline.batch import EventLike, check_id, check_node, exact_text
from rootline.durable import Durable
from rootline.errors import is_same
from rootline.keys import NodeName, resolve
from rootline.outbox import Outbox


class Writer:
    """One stream of a tree; `Tree.writer` opens it. Threads and signal handlers can share it.

    A retryable error from `append` or `wait_durable` loses nothing: the writer keeps resending, and the
    call can be repeated. A final error from the server ends the writer, and every later call raises it.

    A writer that is collected, or is still open when its process ends, saves its nodes. If it cannot, that
    is printed and the exit status is 1, even if a call has raised the failure. Only `abandon` or `Tree.seal`
    excuses unsaved nodes.
    """

    def __init__(self, outbox: Outbox, find_node: Callable[[str], int]) -> None:
        self._outbox, self._find_node = outbox, find_node
        #: The stream's name, for `Tree.seal`, and the id of its first node.
        self.first_id = outbox.first_id
        weakref.finalize(self, outbox.note_collected).atexit = False
        outbox.start()

    @property
    def durable_until(self) -> int:
        """The ids from `first_id` up to this one, which is excluded, are saved."""
        return self._outbox.durable_until

    def append(
        self, parent: NodeName | None, events: Iterable[EventLike] = (), *, key: str | None = None
    ) -> int:
        """Adds a node and returns its id, which this writer can use as a parent at once.

        `parent` is an id, a key, or `None` for a root. One from another writer must be durable already,
        unless this writer was opened with `wait_for_parents`.
        If this raises, the node was not added, unless a signal handler raised: then it may be, and whole.
        """
        if parent is not None:
            parent = check_id(parent) if isinstance(parent, int) else resolve(parent, self._look_up)
        checked, size = check_node(key, events)
        return self._outbox.add(parent, None if key is None else exact_text(key), checked, size)

    def durable(self, node: NodeName) -> Durable:
        """A future that gives the id of `node` once it and all before it are saved. It does not block.

        Callbacks run one at a time on a thread of this writer, or at once if the future is done already.
        If one raises, `close` raises `CallbackFailed`, and the exit status is 1 unless `abandon` follows.
        """
        return self._outbox.durable(resolve(node, self._look_up))

    def wait_durable(self, node: NodeName | None = None, *, timeout: float | None = None) -> None:
        """Returns once `node` and all before it are saved; by default, all that was appended so far.

        Raises a retryable error after `timeout` seconds without progress (default: the client's `retry_for`).
        """
        self._outbox.wait_durable(None if node is None else resolve(node, self._look_up), timeout)

    def close(self) -> None:
        """Takes no more nodes, and returns once all are saved and their callbacks have run.

        After a retryable error or an interrupt the writer goes on sending, and this can be called again.
        The futures of unsaved nodes give that retryable error.
        """
        self._outbox.close()

    def abandon(self) -> None:
        """Stops the writer at once. Its unsaved nodes and failed callbacks no longer fail the program.

        It needs no cluster. Nodes from `durable_until` on may be saved or not, and `Tree.seal` tells which.
        """
        self._outbox.abandon()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if self._outbox.is_inherited():
            return
        # A search that crashed still wants its last nodes saved.
        try:
            self._outbox.close()
        except Exception as failure:
            if not is_same(failure, error):
                raise

    def __reduce__(self) -> NoReturn:
        raise TypeError("a writer belongs to one process; pass its tree, and open a writer there")

    def _look_up(self, key: str) -> int:
        node = self._outbox.recent_node(key)
        return self._find_node(key) if node is None else node
