"""Opening a stream, appending to it and sealing it. A 200 counts only with a receipt for what was asked."""

from collections.abc import Callable
from contextlib import suppress

from rootline.batch import EncodedBatch
from rootline.errors import Conflict, RetryableError, Unavailable, UnknownNode
from rootline.transport import ARROW, Reply, Request, Transport

#: Ten times a slow acknowledgement, and short enough to leave a frozen node within 5 s.
SILENCE_S = 3.0
#: Of one attempt, which must still be acknowledged within that silence.
PARENT_WAIT_MS = int(SILENCE_S * 1000 / 2)
INCARNATION_DIGITS = 16


class Stream:
    """A new stream, bound to the incarnation of the tree that it was opened in."""

    def __init__(self, transport: Transport, tree: str, waits_for_parents: bool) -> None:
        self.transport, self.tree, self.waits_for_parents = transport, tree, waits_for_parents
        self._route: str | None = None

        def read(reply: Reply) -> tuple[str, range]:
            receipt = _receipt(reply, tree, lambda ids: not ids)
            self._route = transport.take_hint(tree, reply)
            return receipt

        self._incarnation, ids = transport.call(Request("POST", f"/v1/trees/{tree}/streams"), read)
        self.first_id = ids.start

    def append(self, batch: EncodedBatch, try_again: Callable[[RetryableError], bool]) -> None:
        """Returns once the batch is durable."""

        def read(reply: Reply) -> None:
            if _receipt(reply, self.tree, lambda ids: ids == batch.ids)[0] != self._incarnation:
                # Only a tree that was made from ours has this stream.
                raise Conflict(
                    f"{self.tree} was restored after this writer was opened. tree.seal({self.first_id}) "
                    "tells which of its nodes the tree has; append the others with a new writer"
                )
            self._route = self.transport.take_hint(self.tree, reply)

        path = f"/v1/trees/{self.tree}/nodes"
        query = {"wait_for_parents_ms": PARENT_WAIT_MS if self.waits_for_parents else None}
        request = Request("POST", path, query, {"Content-Type": ARROW}, batch.body, SILENCE_S)
        self.transport.call(request, read, route=self._route, try_again=try_again)

    def fail_if_lost(self, acknowledged: int) -> None:
        """A gap may be stale news, as from a replaced owner. Only a query proves that a node is absent."""
        request = Request("GET", f"/v1/trees/{self.tree}/common-ancestor", {"ids": acknowledged})
        try:
            with suppress(RetryableError):
                self.transport.call(request, Reply.body, try_again=lambda _: False)
        except UnknownNode:
            raise Conflict(
                f"{self.tree} has lost this writer's nodes from id {acknowledged} on, although some were "
                "acknowledged: its store has gone back to an older copy. Append them again with a new writer"
            ) from None


def seal(transport: Transport, tree: str, first_id: int) -> int:
    def read(reply: Reply) -> int:
        return _receipt(reply, tree, lambda ids: ids.start == first_id)[1].stop

    return transport.call(Request("POST", f"/v1/trees/{tree}/streams/{first_id}/seal"), read)


def _receipt(reply: Reply, tree: str, is_expected: Callable[[range], bool]) -> tuple[str, range]:
    """The incarnation and the ids. Another reply is retried: a load balancer may do better next time."""
    reply.body()
    match reply.headers.get("Rootline-Receipt", "").split(" "):
        case [name, incarnation, first_id, next_id] if first_id.isdecimal() and next_id.isdecimal():
            ids = range(int(first_id), int(next_id))
            if name == tree and len(incarnation) == INCARNATION_DIGITS and is_expected(ids):
                return incarnation, ids
    raise Unavailable(f"{reply.url} answered 200 without a receipt for this call: it is another server")
