"""Nodes on their way in: checked one by one, then encoded together as Arrow."""

import functools
import itertools
import json
import operator
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple, Self, SupportsIndex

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
    """Consecutive nodes of one stream.

    They lie in two flat lists: an object for each node would keep the garbage collector busy.
    """

    def __init__(self, first_id: int) -> None:
        self.first_id = self.end_id = first_id
        self.size = 0
        #: Parent, key and number of events, for each node in turn.
        self._nodes: list[Any] = []
        self._events: EventFields = []

    def add(self, parent: int | None, key: str | None, events: EventFields, size: int) -> None:
        count = len(events) // 3
        # No call comes between these, so Ctrl-C cannot leave half a node.
        self._nodes += parent, key, count
        self._events += events
        self.size += size
        self.end_id += 1

    def encode(self) -> EncodedBatch:
        ids = range(self.first_id, self.end_id)
        nodes, event = self._nodes, EVENTS.value_type
        fields = [pa.array(self._events[at::3], event.field(at).type) for at in range(3)]
        offsets = pa.array(list(itertools.accumulate(nodes[2::3], initial=0)), pa.int32())
        columns = [
            pa.array(ids, pa.uint64()),
            pa.array(nodes[0::3], pa.uint64()),
            pa.array(nodes[1::3], pa.string()),
            pa.ListArray.from_arrays(offsets, pa.StructArray.from_arrays(fields, fields=list(event))),
        ]
        return EncodedBatch.of(ids, pa.RecordBatch.from_arrays(columns, schema=_SCHEMA))
