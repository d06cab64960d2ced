"""Nodes on their way in: checked one by one, then encoded together as Arrow."""

import functools
import itertools
import json
import operator
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple, Self, SupportsIndex, cast

import pyarrow as pa

from rootline import limits
from rootline.errors import BadRequest, TooLarge
from rootline.tables import EVENTS

#: Text is stored as UTF-8, and a dict as JSON.
Body = str | bytes | dict[Any, Any]


class Event(NamedTuple):
    kind: str
    body: Body = b""
    #: The simulation's clock. It orders nothing.
    time: int | None = None


#: An `Event`, a plain tuple of its fields, or a mapping of them.
EventLike = tuple[str, Body] | tuple[str, Body, int | None] | Mapping[str, Any]
#: Kind, time and body, for each event in turn.
EventFields = list[Any]

_SCHEMA = pa.schema({"id": pa.uint64(), "parent": pa.uint64(), "key": pa.string(), "events": EVENTS})
_JSON = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))
#: Arrow's ids, offsets, times and validity bits, rounded up.
_NODE_OVERHEAD, _EVENT_OVERHEAD = 25, 17
#: What is left of a batch's limit after Arrow's framing and padding.
_NODE_BYTES = limits.BATCH_BYTES - 4096


def check_id(node: SupportsIndex) -> int:
    """Takes NumPy's and Arrow's integers too, but no float: it has lost the low bits of an id."""
    try:
        number = operator.index(node)
    except TypeError:
        raise TypeError(f"a node id is an integer, not {node!r}") from None
    if not 0 <= number < 1 << 64:
        raise BadRequest(f"{number} is not a node id")
    return number


def exact_text(text: str) -> str:
    """A subclass may print, hash or compare as something else, as a member of a `(str, Enum)` does."""
    return str.__str__(text)


@functools.lru_cache(maxsize=4096)
def check_kind(kind: str) -> int:
    """Returns the kind's size in bytes."""
    if not isinstance(kind, str):
        raise TypeError(f"a kind is text, not {kind!r}")
    if not kind or "," in kind:
        raise BadRequest(f"a kind is not empty and has no comma: {kind!r}")
    return _within("a kind", len(kind.encode()), limits.KIND_BYTES)


def check_node(key: str | None, events: Iterable[EventLike]) -> tuple[EventFields, int]:
    """Returns a copy of the events that cannot change or fail to encode, and the node's size in a batch."""
    size = _NODE_OVERHEAD
    if key is not None:
        if not isinstance(key, str):
            raise TypeError(f"a key is text, not {key!r}")
        size += _within("a key", len(key.encode()), limits.KEY_BYTES)
    checked: EventFields = []
    for event in events:
        if isinstance(event, tuple) and len(event) == 3:
            kind, body, time = event
        elif isinstance(event, tuple) and len(event) == 2:
            (kind, body), time = event, None
        elif isinstance(event, Mapping):
            kind, body, time = Event(**event)
        else:
            raise TypeError(
                f"events is a list of (kind, body) or (kind, body, time), but holds {event!r:.80}"
            )
        if isinstance(body, str):
            body = body.encode()
        elif not isinstance(body, bytes):
            body = _as_bytes(body)
        if time is not None and not -(1 << 63) <= (time := operator.index(time)) < 1 << 63:
            raise BadRequest(f"the time {time} does not fit in 64 bits")
        size += _EVENT_OVERHEAD + check_kind(kind) + _within("a body", len(body), limits.BODY_BYTES)
        checked += kind, time, body
    if len(checked) > 3 * limits.NODE_EVENTS:
        raise TooLarge(f"a node has {len(checked) // 3:,} events; the limit is {limits.NODE_EVENTS:,}")
    return checked, _within("a node", size, _NODE_BYTES)


def _as_bytes(body: object) -> bytes:
    if isinstance(body, dict):
        return _JSON.encode(body).encode()
    if not isinstance(body, bytearray | memoryview):
        raise TypeError(f"a body is text, bytes or a dict, not {body!r:.80}")
    return bytes(body)


def _within(what: str, size: int, limit: int) -> int:
    if size > limit:
        raise TooLarge(f"{what} has {size:,} bytes; the limit is {limit:,}")
    return size


@dataclass(frozen=True)
class EncodedBatch:
    ids: range
    #: An Arrow IPC stream.
    body: bytes

    @classmethod
    def of(cls, ids: range, nodes: pa.RecordBatch) -> Self:
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, _SCHEMA) as stream:
            stream.write_batch(nodes)
        return cls(ids, sink.getvalue().to_pybytes())

    def halves(self) -> tuple[Self, Self]:
        nodes, middle = pa.ipc.open_stream(self.body).read_next_batch(), len(self.ids) // 2
        return self.of(self.ids[:middle], nodes[:middle]), self.of(self.ids[middle:], nodes[middle:])


class Batch:
    """Consecutive nodes of one stream, and once it is cut, the batch that follows them.

    Each change is one `setdefault` on the first free slot, which nothing can interrupt. So a node's id is
    its slot's, and no node gets in behind the cut, whoever else uses the batch meanwhile and without a lock.
    """

    def __init__(self, first_id: int, *, ends_stream: bool = False) -> None:
        self.first_id, self.ends_stream = first_id, ends_stream
        #: For each node the batch's size so far, parent, key and events' fields. The garbage collector
        #: soon stops looking at such a flat tuple.
        self._slots: dict[int, tuple[Any, ...] | Batch | None] = {}

    def tail(self) -> "Tail | None":
        """The first free slot of this batch or a later one, unless one on the way is unlinked."""
        batch = self
        while count := len(batch._slots):
            last = batch._slots[count - 1]
            if last is None:
                return None
            if not isinstance(last, Batch):
                return batch, count, last[0]
            batch = last
        return batch, 0, 0

    def put(self, slot: int, content: "tuple[Any, ...] | Batch") -> bool:
        """Fails if the slot has been filled since `tail` gave it."""
        return self._slots.setdefault(slot, content) is content

    def cut(self) -> None:
        while (tail := self.tail()) and tail[0] is self:
            self.put(tail[1], Batch(self.first_id + tail[1]))

    def following(self) -> "Batch":
        """Of a batch that is cut and still linked."""
        return cast(Batch, self._slots[len(self._slots) - 1])

    def unlink(self) -> None:
        """Or whatever keeps this batch, such as a traceback, would keep all later ones."""
        self._slots[len(self._slots) - 1] = None

    def encode(self) -> EncodedBatch:
        """Of a batch that is cut."""
        nodes: list[Any] = list(self._slots.values())[:-1]
        ids, event = range(self.first_id, self.first_id + len(nodes)), EVENTS.value_type
        events = [field for node in nodes for field in node[3:]]
        fields = [pa.array(events[at::3], event.field(at).type) for at in range(3)]
        offsets = pa.array(
            itertools.accumulate((len(node) // 3 - 1 for node in nodes), initial=0), pa.int32()
        )
        columns = [
            pa.array(ids, pa.uint64()),
            pa.array([node[1] for node in nodes], pa.uint64()),
            pa.array([node[2] for node in nodes], pa.string()),
            pa.ListArray.from_arrays(offsets, pa.StructArray.from_arrays(fields, fields=list(event))),
        ]
        return EncodedBatch.of(ids, pa.RecordBatch.from_arrays(columns, schema=_SCHEMA))


#: The open batch, its number of nodes, and their size.
Tail = tuple[Batch, int, int]
