"""Decodes paths, and spares decoding again the record batches that recur.

Paths that share a trunk come as the same record batches, byte for byte, and decompressing those is most of
a client's work. A kept batch stands in only for exactly the bytes that it was decoded from, so it can change
no answer, and its memory is read-only, so no table can change another.
"""

import threading
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from itertools import accumulate
from typing import Self

import pyarrow as pa

from rootline import compact, tables
from rootline.messages import Message, messages

#: A batch is looked up by this many first bytes, which is its header and more. A shorter one is not kept.
KEY_BYTES = 4096
#: A few bytes of runs stand for many nodes, so every such batch is worth keeping. The end marker is shorter.
LEAST_COMPACT_BYTES = 16
#: How many batches are remembered as having come once.
SEEN_BATCHES = 16_384
#: Batches are decoded together up to about this size, since each call gives up Python's lock.
GROUP_BYTES = 1 << 20
#: Handing a batch's buffers to other threads costs more than it gains, as one of them is most of the work.
ONE_THREAD = pa.ipc.IpcReadOptions(use_threads=False)


@dataclass(frozen=True)
class Kept:
    #: The message of the stream's schema, and the batch's own.
    schema: bytes
    message: bytes
    table: pa.Table
    size: int


class Decoder:
    """Keeps batches that come a second time, up to `cache_bytes`, and drops the least recently used."""

    def __init__(self, cache_bytes: int) -> None:
        self._cache_bytes = cache_bytes
        self._seen: set[int] = set()
        self._kept: OrderedDict[int, Kept] = OrderedDict()
        self._kept_bytes = 0
        self._keeping = threading.Lock()

    def __reduce__(self) -> tuple[type[Self], tuple[int]]:
        return type(self), (self._cache_bytes,)

    def decode(self, chunks: Iterator[bytes], *, is_compact: bool = False) -> pa.Table:
        """An Arrow IPC stream of nodes or of runs, as `NODE_SCHEMA`."""
        least = LEAST_COMPACT_BYTES if is_compact else KEY_BYTES
        stream = messages(chunks)
        schema = b"".join(next(stream, []))
        parts: list[pa.Table] = []
        group: Message = []
        group_bytes = 0
        for message in stream:
            length = sum(map(len, message))
            kept = self._look_up(schema, message, length) if least <= length < self._cache_bytes else None
            if group and (kept or group_bytes >= GROUP_BYTES):
                parts.append(_decode(schema, group))
                group, group_bytes = [], 0
            if kept:
                parts.append(kept.table)
            else:
                group += message
                group_bytes += length
        return pa.concat_tables([*parts, _decode(schema, group)])

    def _look_up(self, schema: bytes, message: Message, length: int) -> Kept | None:
        start = message[0] if len(message[0]) >= KEY_BYTES else b"".join(message)
        key = hash(bytes(start[:KEY_BYTES]))
        kept = self._kept.get(key)
        if not (
            kept and kept.schema == schema and len(kept.message) == length and _begins(kept.message, message)
        ):
            return self._keep(key, schema, message) if self._has_come_before(key) else None
        with suppress(KeyError):  # Another thread has just dropped it.
            self._kept.move_to_end(key)
        return kept

    def _has_come_before(self, key: int) -> bool:
        if key in self._seen:
            self._seen.discard(key)
            return True
        if len(self._seen) >= SEEN_BATCHES:
            self._seen.clear()
        self._seen.add(key)
        return False

    def _keep(self, key: int, schema: bytes, message: Message) -> Kept:
        table, encoded = _read_only(_decode(schema, message)), b"".join(message)
        kept = Kept(schema, encoded, table, len(schema) + len(encoded) + table.get_total_buffer_size())
        # Never waits, because a fork can inherit the lock held.
        if kept.size <= self._cache_bytes and self._keeping.acquire(blocking=False):
            try:
                replaced = self._kept.pop(key, None)
                self._kept[key] = kept
                self._kept_bytes += kept.size - (replaced.size if replaced else 0)
                while self._kept_bytes > self._cache_bytes:
                    self._kept_bytes -= self._kept.popitem(last=False)[1].size
            finally:
                self._keeping.release()
        return kept


def _begins(whole: bytes, slices: Message) -> bool:
    # `startswith` compares as memcmp does, and `==` on views byte by byte.
    starts = accumulate(map(len, slices), initial=0)
    return all(map(whole.startswith, slices, starts))


def _decode(schema: bytes, batches: Message) -> pa.Table:
    table = pa.ipc.open_stream(pa.py_buffer(b"".join([schema, *batches])), options=ONE_THREAD).read_all()
    if "jump" in table.schema.names:
        return compact.expand(table)
    return table.select(tables.NODE_SCHEMA.names).cast(tables.NODE_SCHEMA)


def _read_only(table: pa.Table) -> pa.Table:
    def copy(batch: pa.RecordBatch) -> pa.RecordBatch:
        plain = batch.serialize()
        return pa.ipc.read_record_batch(pa.foreign_buffer(plain.address, plain.size, plain), table.schema)

    return pa.Table.from_batches(map(copy, table.to_batches()), table.schema)
