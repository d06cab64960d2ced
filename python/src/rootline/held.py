"""The paths that a client holds, so that it fetches only the rest of the next one.

A node never changes, and neither does its parent. So two paths that have one node in common are the same from
the root down to it. The server finds the deepest such node and starts its reply there. But after a restore,
or in another cluster, an id may name another node. So a path is held under the tag that the server gave it,
and used only by a reply that confirms it.
"""

from collections.abc import Hashable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from typing import NamedTuple, Self

import pyarrow as pa

from rootline.bell import Bell
from rootline.host import time

#: The server looks for a common ancestor with each path that is offered.
OFFERED_PATHS = 4
#: Less than this is fetched as quickly as it is looked up.
WORTH_HOLDING_BYTES = 256 << 10
#: A path's end comes in many small record batches, which would pile up in a path that is extended often.
JOINED_BYTES = 2 << 20
#: How long the first path of a sort may hold up others, which probably share most of it.
FIRST_WAIT_S = 2.0
REMEMBERED_SORTS = 1024
#: After so many unrelated paths in a row none is offered, since the server would only lose time on them.
MOST_MISSES = 2


class Allocation(NamedTuple):
    #: Of the first node that keeps it alive.
    depth: int
    size: int


@dataclass(frozen=True, eq=False)
class Held:
    #: The tree and the filter. Only paths of one sort can stand in for one another.
    sort: Hashable
    tag: str
    nodes: pa.Table
    memory: list[Allocation]
    size: int

    def has_middle_of(self, other: pa.Table) -> bool:
        middle = len(other) // 2
        return middle < len(self.nodes) and self.nodes["id"][middle] == other["id"][middle]


class Continued(NamedTuple):
    """A held path that the server has confirmed."""

    base: Held
    #: To be shown for it from now on.
    renewed_tag: str


class HeldPaths:
    """Takes no lock, which a fork could inherit. A race between threads only forgets a path."""

    def __init__(self, most_bytes: int) -> None:
        self._most_bytes = most_bytes
        #: The most recently used first.
        self._paths: list[Held] = []
        #: For each sort, until when others wait for its first path.
        self._first_until: dict[Hashable, float] = {}
        self._misses: dict[Hashable, int] = {}
        self._bell = Bell()

    def __reduce__(self) -> tuple[type[Self], tuple[int]]:
        return type(self), (self._most_bytes,)

    @contextmanager
    def offer(self, sort: Hashable) -> Iterator[list[Held]]:
        """In a burst, one thread fetches the trunk and the others only their own ends."""
        if len(self._first_until) > REMEMBERED_SORTS:
            self._first_until.clear()
            self._misses.clear()
        mine = time.monotonic() + FIRST_WAIT_S
        until = self._first_until.setdefault(sort, mine)
        try:
            if until is not mine and until and self._most_bytes:
                self._bell.wait_for(lambda: not self._first_until.get(sort), until - time.monotonic())
            yield self._latest(sort) if self._misses.get(sort, 0) < MOST_MISSES else []
        finally:
            if until is mine:
                self._first_until[sort] = 0
                self._bell.ring()

    def join(self, sort: Hashable, tag: str | None, continued: Continued | None, rest: pa.Table) -> pa.Table:
        """The whole path, read-only, which is held from now on if it has a tag and `rest` adds enough."""
        if not self._most_bytes:
            return rest
        base = continued.base if continued else None
        used = [replace(continued.base, tag=continued.renewed_tag)] if continued else []
        rest_bytes = rest.get_total_buffer_size()
        is_worth_holding = tag and rest_bytes >= (WORTH_HOLDING_BYTES // 8 if base else WORTH_HOLDING_BYTES)
        shared = rest["depth"][0].as_py()
        if is_worth_holding:
            rest = rest.combine_chunks() if base and rest_bytes < JOINED_BYTES else rest
            memory = [each for each in (base.memory if base else ()) if each.depth < shared]
            memory += _memory_of(rest, shared)
        rest = _read_only(rest)
        nodes = pa.concat_tables([base.nodes[:shared], rest]) if base else rest
        if base and is_worth_holding and base.nodes[shared:].nbytes < WORTH_HOLDING_BYTES:
            used = []
        if latest := self._latest(sort):
            is_related = shared > len(nodes) // 2 or any(path.has_middle_of(nodes) for path in latest)
            self._misses[sort] = 0 if is_related else self._misses.get(sort, 0) + 1
        if tag and is_worth_holding:
            used.insert(0, Held(sort, tag, nodes, memory, sum(each.size for each in memory)))
        replaced = {(sort, path.tag) for path in (*used, base) if path}
        self._keep(used + [path for path in self._paths if (path.sort, path.tag) not in replaced])
        return nodes

    def _latest(self, sort: Hashable) -> list[Held]:
        return [path for path in self._paths if path.sort == sort][:OFFERED_PATHS]

    def _keep(self, paths: list[Held]) -> None:
        room, kept = self._most_bytes, []
        for path in paths:
            if path.size <= room:
                room -= path.size
                kept.append(path)
        self._paths = kept


def _read_only(nodes: pa.Table) -> pa.Table:
    """The same memory, which Arrow's C data interface hands over as immutable."""
    return pa.RecordBatchReader.from_stream(nodes).read_all()


def _memory_of(nodes: pa.Table, depth: int) -> list[Allocation]:
    """For nodes from this depth on. A buffer that came uncompressed keeps its whole part of the reply."""
    by_address: dict[int, Allocation] = {}
    for batch in nodes.to_batches():
        for column in batch.columns:
            for buffer in filter(None, column.buffers()):
                while buffer.parent:
                    buffer = buffer.parent
                by_address.setdefault(buffer.address, Allocation(depth, buffer.size))
        depth += len(batch)
    return list(by_address.values())
