"""Decodes a stream of nodes while it arrives, on several cores.

    stream  = message* 0xFFFFFFFF 0x00000000
    message = 0xFFFFFFFF (header length: 4 bytes) header body     the header gives the body's length

pyarrow decodes a stream one record batch after another. So a long reply is cut between its messages into
shorter streams, which each begin with the schema. A cut in a wrong place can only make decoding fail.
"""

import io
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import lru_cache, partial

import pyarrow as pa

from rootline.errors import IncompleteReply
from rootline.parallel import map_on_threads
from rootline.tables import EVENTS, FOREST_SCHEMA, NODE_SCHEMA

PREFIX_BYTES = 8
END_MARKER = b"\xff\xff\xff\xff\x00\x00\x00\x00"
#: Where a flatbuffer's table of fields has the fourth, which in Arrow's `Message` is `bodyLength`.
BODY_LENGTH_SLOT = 10
#: A damaged length could otherwise ask for any amount of memory. The server's messages are far smaller.
HEADER_BYTES, BODY_BYTES = 1 << 20, 1 << 31
#: A shorter reply is decoded whole, without a look at its messages.
SHORT_BYTES = 128 << 10
#: Decoding this much takes a millisecond or two, which is worth a thread.
PART_BYTES = 512 << 10
#: A part is read from a socket in about a quarter of the time that it takes to decode.
MOST_THREADS = 5
#: Arrow's own threads each take one buffer of a batch, which costs more than it gains.
ONE_THREAD = pa.ipc.IpcReadOptions(use_threads=False)


_KIND, _TIME, _BODY = EVENTS.value_type
_EVENT = pa.struct([_KIND.with_nullable(False), _TIME, _BODY.with_nullable(False)])
#: `NODE_SCHEMA`, with nulls ruled out where there can be none.
SENT_SCHEMA = pa.schema([
    pa.field("depth", pa.uint32(), False),
    pa.field("id", pa.uint64(), False),
    pa.field("key", pa.string()),
    pa.field("events", pa.list_(pa.field("item", _EVENT, False)), False),
])  # fmt: skip
SENT_FOREST_SCHEMA = SENT_SCHEMA.insert(2, FOREST_SCHEMA.field("parent"))

#: Fills the view, and gives fewer bytes only at the stream's end.
ReadInto = Callable[[memoryview], int]


def decode(read_into: ReadInto, schema: pa.Schema = NODE_SCHEMA, start: bytes | None = None) -> pa.Table:
    """An Arrow IPC stream of nodes, with these columns. `start` is what `read_start` has taken of it."""
    start = read_start(read_into) if start is None else start
    if len(start) < SHORT_BYTES:
        length = PREFIX_BYTES + _number(start, 4, 4)
        table = _decode(schema, pa.py_buffer(_loosened(start[:length]) + start[length:]))
        _check_end(start[-PREFIX_BYTES:])
        return table
    parts = _parts(partial(_read_after, io.BytesIO(start), read_into))
    return pa.concat_tables(
        map_on_threads(partial(_decode, schema), parts, min(pa.cpu_count(), MOST_THREADS))
    )


def decode_in_place(stream: bytes) -> pa.Table:
    """A whole stream of a path. The table uses its bytes where they are not compressed."""
    length, content = PREFIX_BYTES + _number(stream, 4, 4), pa.py_buffer(stream)
    _check_end(stream[-PREFIX_BYTES:])
    try:
        schema = pa.ipc.read_schema(pa.py_buffer(_loosened(stream[:length])))
        messages = pa.ipc.MessageReader.open_stream(content.slice(length))
        return pa.Table.from_batches(
            [pa.ipc.read_record_batch(each, schema) for each in messages], NODE_SCHEMA
        )
    except (pa.ArrowException, OSError, ValueError) as cause:
        raise IncompleteReply(f"cannot be decoded: {cause}") from cause


def read_start(read_into: ReadInto) -> bytes:
    """The whole stream, if that is shorter than `SHORT_BYTES`."""
    return _read(read_into, SHORT_BYTES)


def _decode(schema: pa.Schema, part: pa.Buffer) -> pa.Table:
    try:
        table = pa.ipc.open_stream(part, options=ONE_THREAD).read_all()
        return table if table.schema == schema else table.select(schema.names).cast(schema)
    except (pa.ArrowException, OSError, KeyError, ValueError) as cause:
        raise IncompleteReply(f"cannot be decoded: {cause}") from cause


def _check_end(last: bytes) -> None:
    """pyarrow accepts a stream that is cut between its batches."""
    if last != END_MARKER:
        raise IncompleteReply("is cut short")


def _parts(read_into: ReadInto) -> Iterator[pa.Buffer]:
    """The socket fills Arrow's memory, since each copy would cost about as much as the transfer."""

    def head() -> bytes:
        prefix = _read(read_into, PREFIX_BYTES)
        return prefix + _read(read_into, min(_number(prefix, 4, 4), HEADER_BYTES))

    schema, next_head = _loosened(head()), head()
    while True:
        part = pa.allocate_buffer(len(schema) + max(PART_BYTES, _length(next_head)), resizable=True)
        with memoryview(part).cast("B") as view:
            view[: (end := len(schema))] = schema
            while len(next_head) > PREFIX_BYTES and (stop := end + _length(next_head)) <= len(view):
                body = end + len(next_head)
                view[end:body] = next_head
                end = body + read_into(view[body:stop])
                next_head = head()
        part.resize(end, shrink_to_fit=True)  # A table keeps it, for the buffers that came uncompressed.
        yield part
        if len(next_head) <= PREFIX_BYTES:
            return _check_end(next_head + _read(read_into, 1))


def _read(read_into: ReadInto, length: int) -> bytes:
    view = memoryview(bytearray(length))
    return bytes(view[: read_into(view)])


def _read_after(start: io.BytesIO, read_into: ReadInto, view: memoryview) -> int:
    count = start.readinto(view)
    return count + read_into(view[count:]) if count < len(view) else count


@lru_cache(maxsize=8)
def _loosened(schema: bytes) -> bytes:
    """The server's record batches also fit the client's schemas, so they need no cast."""
    with suppress(pa.ArrowException, OSError):  # Decoding will say so.
        for sent, loose in (SENT_SCHEMA, NODE_SCHEMA), (SENT_FOREST_SCHEMA, FOREST_SCHEMA):
            if pa.ipc.open_stream(schema).schema == sent:
                return loose.serialize().to_pybytes()
    return schema


def _length(head: bytes) -> int:
    return len(head) + min(_body_length(head[PREFIX_BYTES:]), BODY_BYTES)


def _body_length(header: bytes) -> int:
    table = _number(header, 0, 4)
    fields = table - int.from_bytes(header[table : table + 4], "little", signed=True)
    place = (
        _number(header, fields + BODY_LENGTH_SLOT, 2) if _number(header, fields, 2) > BODY_LENGTH_SLOT else 0
    )
    return _number(header, table + place, 8) if place else 0


def _number(data: bytes, start: int, length: int) -> int:
    return int.from_bytes(data[start : start + length], "little")
