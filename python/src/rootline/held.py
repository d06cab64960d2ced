"""The paths that a client holds, so that it fetches only the rest of the next one.

A node never changes, and neither does its parent. So two paths that have one node in common are the same from
the root down to it. The server finds the deepest such node and starts its reply there. But after a restore,
or in another cluster, an id may name another node. So a path is held under the tag that the server gave it,
and used only by a reply that confirms it.

Paths are held in memory, and behind that on `disk`. One that shares most of its nodes with a held path
belongs to that path's **family**, which is named after its first leaf. Only one place offers a family.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, nullcontext
from dataclasses import dataclass, field, replace
from typing import NamedTuple, Self

import pyarrow as pa

from rootline.bell import Bell
from rootline.disk import PATHS_OF_A_SORT, DiskCache, Entry, SharedFile, Sort
from rootline.host import time

#: The server looks for a common ancestor with each path that is offered, and takes no more than the last.
OFFERED_PATHS, OFFERED_FOR_KEYS, MOST_OFFERED = 4, 2, 8
#: Less than this is fetched as quickly as it is looked up.
WORTH_HOLDING_BYTES = 256 << 10
#: A path is written whole, so it must also have added this share of itself.
WORTH_WRITING_SHARE = 64
#: After a write, a client writes only the first paths of sorts for so many times as long.
REST_AFTER_WRITING = 20
#: After its first query of a sort, a client takes the folder to stay as it is for so long.
LISTING_S = 1.0
#: A path's end comes in many small record batches, which would pile up in a path that is extended often.
JOINED_BYTES = 2 << 20
#: How long the first path of a sort may stand still and hold up others, which probably share most of it.
FIRST_WAIT_S = 2.0
REMEMBERED_SORTS = 1024
#: After so many unrelated paths in a row none is offered, since the server would only lose time on them.
MOST_MISSES = 2


class Allocation(NamedTuple):
    #: Of the first node that keeps it alive.
    row: int
    size: int


@dataclass(frozen=True, eq=False)
class Held:
    #: Only paths of one sort can stand in for one another.
    sort: Sort
    tag: str
    family: int
    #: From the root on, or all that match.
    nodes: pa.Table
    memory: list[Allocation]
    size: int

    @classmethod
    def of(cls, sort: Sort, tag: str, family: int, nodes: pa.Table, memory: list[Allocation]) -> Self:
        return cls(sort, tag, family, nodes, memory, sum(each.size for each in memory))

    def rows_above(self, depth: int) -> int:
        depths = self.nodes["depth"]
        if depth < len(depths) and depths[depth].as_py() == depth:
            return depth
        return bisect_left(range(len(depths)), depth, key=lambda row: depths[row].as_py() or 0)

    def fits(self, depth: int, rest: pa.Table) -> bool:
        """Whether it agrees with a reply about that node, which neither has if it does not match."""
        return _id_at(self.nodes, self.rows_above(depth), depth) == _id_at(rest, 0, depth)

    def has_middle_of(self, other: pa.Table) -> bool:
        middle = len(other) // 2
        return middle < min(len(self.nodes), len(other)) and self.nodes["id"][middle] == other["id"][middle]


class Continued(NamedTuple):
    """An offered path that the server has confirmed."""

    base: Held | Entry
    depth: int
    #: To be shown for it from now on.
    renewed_tag: str


@dataclass
class Offer:
    """What one query may continue."""

    sort: Sort
    #: Those of another sort come last, and lend only their keys.
    paths: Sequence[Held | Entry]
    #: Of this tree, unless there is no folder.
    stored: Sequence[Entry] | None
    files: dict[Entry, SharedFile] = field(default_factory=dict)
    has_lock: bool = False
    #: The file that has been read for it.
    loaded: Entry | None = None


class HeldPaths:
    """Takes no lock, which a fork could inherit. A race between threads only forgets a path."""

    def __init__(self, most_bytes: int, disk: DiskCache | None = None) -> None:
        self.most_bytes = most_bytes
        self._disk = disk
        #: The most recently used first.
        self._paths: list[Held] = []
        #: For each sort, until when others wait for its first path.
        self._first_until: dict[Sort, float] = {}
        self._misses: dict[Sort, int] = {}
        self._listings: dict[Sort, tuple[float, Sequence[Entry] | None]] = {}
        self._rests_until = 0.0
        self._bell = Bell()

    @classmethod
    def of_this_user(cls, most_bytes: int) -> Self:
        return cls(most_bytes, DiskCache.from_environment() if most_bytes else None)

    def __reduce__(self) -> tuple[Callable[[int], Self], tuple[int]]:
        return self.of_this_user, (self.most_bytes,)

    @contextmanager
    def offer(self, sort: Sort) -> Iterator[Offer]:
        """In a burst, one thread of one process fetches the trunk and the others only their own ends."""
        if len(self._first_until) > REMEMBERED_SORTS:
            for each in self._first_until, self._misses, self._listings:
                each.clear()
        mine = time.monotonic() + FIRST_WAIT_S
        until = self._first_until.setdefault(sort, mine)
        try:
            if until is not mine and until:
                self._bell.wait_for(lambda: not self._first_until.get(sort), until - time.monotonic())
            latest = self._latest(sort)
            stored = self._stored(sort, may_be_old=until is not mine)
            with ExitStack() as held:
                has_lock = False
                if until is mine and self._disk and stored is not None and not _has(stored, sort):
                    has_lock = held.enter_context(self._disk.turn(sort, FIRST_WAIT_S))
                    stored = self._stored(sort, may_be_old=False)
                paths = _chosen(sort, latest, stored or ()) if self._misses.get(sort, 0) < MOST_MISSES else []
                files = (
                    self._disk.open((p for p in paths if isinstance(p, Entry)), held) if self._disk else {}
                )
                paths = [path for path in paths if isinstance(path, Held) or path in files]
                yield Offer(sort, paths, stored, files, has_lock)
        finally:
            if until is mine:
                self._first_until[sort] = 0
                self._bell.ring()

    def note_progress(self, offer: Offer) -> None:
        if offer.has_lock and self._disk:
            self._disk.note_progress(offer.sort)

    def load(self, offer: Offer, continued: Continued) -> Held | None:
        """`None` if its file is gone or damaged."""
        if isinstance(entry := continued.base, Held):
            return entry
        self._listings.clear()
        if not (found := self._disk and self._disk.read(entry, offer.files[entry], continued.renewed_tag)):
            return None
        nodes, offer.loaded = found
        return Held.of(entry.sort, entry.tag, entry.family, _read_only(nodes), _memory_of(nodes, 0))

    def join(
        self, offer: Offer, new: Entry | None, base: Held | None, continued: Continued | None, rest: pa.Table
    ) -> pa.Table:
        """The whole path, read-only. It is held from now on as `new`, if `rest` adds enough to the `base`."""
        sort, rest_bytes = offer.sort, rest.get_total_buffer_size()
        shared = base.rows_above(continued.depth) if base and continued else 0
        used = [replace(base, tag=continued.renewed_tag)] if base and continued else []
        new = new if rest_bytes >= (WORTH_HOLDING_BYTES // 8 if base else WORTH_HOLDING_BYTES) else None
        if new:
            rest = rest.combine_chunks() if base and rest_bytes < JOINED_BYTES else rest
            memory = [each for each in (base.memory if base else ()) if each.row < shared]
            memory += _memory_of(rest, shared)
        rest = _read_only(rest)
        nodes = pa.concat_tables([base.nodes[:shared], rest]) if base else rest
        if is_replaced := bool(base and new and base.nodes[shared:].nbytes < WORTH_HOLDING_BYTES):
            used = []
        if latest := self._latest(sort):
            is_related = continued and continued.depth > len(nodes) // 2
            is_related = is_related or any(path.has_middle_of(nodes) for path in latest)
            self._misses[sort] = 0 if is_related else self._misses.get(sort, 0) + 1
        if new:
            used.insert(0, Held.of(sort, new.tag, new.family, nodes, memory))
        replaced = {(sort, path.tag) for path in (*used, base) if path}
        self._keep(used + [path for path in self._paths if (path.sort, path.tag) not in replaced])
        if new and rest_bytes >= max(WORTH_HOLDING_BYTES, used[0].size // WORTH_WRITING_SHARE):
            self._write(offer, new, nodes, is_replaced)
        return nodes

    def _write(self, offer: Offer, new: Entry, nodes: pa.Table, is_replacing: bool) -> None:
        began = time.monotonic()
        if (
            not self._disk
            or offer.stored is None
            or (began < self._rests_until and _has(offer.stored, new.sort))
        ):
            return
        self._rests_until = began + FIRST_WAIT_S
        if self._latest(new.sort):  # This process's other threads need not wait for the file.
            self._first_until[new.sort] = 0
            self._bell.ring()
        # Whoever else is writing a path of this sort probably has much the same one.
        with nullcontext(True) if offer.has_lock else self._disk.turn(new.sort) as may_write:
            is_written = may_write and self._disk.write(new, nodes)
        if is_written and is_replacing and offer.loaded and offer.loaded.tag != new.tag:
            self._disk.remove(offer.loaded.name)
        self._listings.clear()
        self._rests_until = time.monotonic() + REST_AFTER_WRITING * (time.monotonic() - began)

    def _stored(self, sort: Sort, *, may_be_old: bool) -> Sequence[Entry] | None:
        until, stored = self._listings.get(sort, (0.0, None))
        if self._disk and not (may_be_old and time.monotonic() < until):
            stored = self._disk.list(sort)
            self._listings[sort] = time.monotonic() + LISTING_S, stored
        return stored

    def _latest(self, sort: Sort) -> list[Held]:
        return [path for path in self._paths if path.sort == sort][:OFFERED_PATHS]

    def _keep(self, paths: list[Held]) -> None:
        room, kept = self.most_bytes, []
        for path in paths:
            if path.size <= room:
                room -= path.size
                kept.append(path)
        self._paths = kept


def _has(stored: Sequence[Entry], sort: Sort) -> bool:
    return any(entry.sort == sort for entry in stored)


def _chosen(sort: Sort, in_memory: Sequence[Held], stored: Sequence[Entry]) -> list[Held | Entry]:
    stored = [entry for entry in stored if all(path.family != entry.family for path in in_memory)]
    own = [entry for entry in stored if entry.sort == sort][:PATHS_OF_A_SORT]
    chosen: list[Held | Entry] = [*in_memory, *own]
    del chosen[MOST_OFFERED - OFFERED_FOR_KEYS :]
    most = len(chosen) + OFFERED_FOR_KEYS
    for other in stored:
        lends_keys = sort.has_keys and other.sort.has_keys and other.sort != sort
        if lends_keys and len(chosen) < most and all(path.family != other.family for path in chosen):
            chosen.append(other)
    return chosen


def _id_at(nodes: pa.Table, row: int, depth: int) -> int | None:
    return nodes["id"][row].as_py() if row < len(nodes) and nodes["depth"][row].as_py() == depth else None


def _read_only(nodes: pa.Table) -> pa.Table:
    """The same memory, which Arrow's C data interface hands over as immutable."""
    return pa.RecordBatchReader.from_stream(nodes).read_all()


def _memory_of(nodes: pa.Table, row: int) -> list[Allocation]:
    """For nodes from this row on. A buffer that came uncompressed keeps its whole part of the reply."""
    by_address: dict[int, Allocation] = {}
    for batch in nodes.to_batches():
        for column in batch.columns:
            for buffer in filter(None, column.buffers()):
                while buffer.parent:
                    buffer = buffer.parent
                by_address.setdefault(buffer.address, Allocation(row, buffer.size))
        row += len(batch)
    return list(by_address.values())
