"""A path query, and the check that its reply is whole."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Literal, NamedTuple, get_args

import pyarrow as pa
import pyarrow.compute as pc

from rootline import tables
from rootline.decoding import decode
from rootline.disk import Entry, Sort
from rootline.errors import IncompleteReply, UnexpectedReply
from rootline.filters import Parameters, exact_number
from rootline.held import Continued, Held, HeldPaths
from rootline.reports import PathSummary
from rootline.transport import ARROW, Reply, Request, Transport

#: Which nodes of a reply carry their key.
Keys = Literal["all", "matching", "none"]


def narrowing(
    matching_only: bool, from_depth: int | None, to_depth: int | None, last: int | None, keys: Keys
) -> Parameters:
    if keys not in get_args(Keys):
        raise ValueError(f'keys is "all", "matching" or "none", not {keys!r:.80}')
    return {
        "nodes": "matching" if matching_only else None,
        "from_depth": exact_number(from_depth),
        "to_depth": exact_number(to_depth),
        "last": exact_number(last),
        "keys": None if keys == "all" else keys,
    }


def _continued(reply: Reply, offered: Sequence[Held | Entry], rest: pa.Table) -> Continued | None:
    match reply.headers.get("Rootline-Continues", "").split(" "):
        case [tag, depth, renewed_tag] if depth.isdecimal():
            for path in offered:
                if path.tag == tag and (isinstance(path, Entry) or path.fits(int(depth), rest)):
                    return Continued(path, int(depth), renewed_tag)
    return None


class Fetched(NamedTuple):
    nodes: pa.Table
    summary: PathSummary
    tag: str | None
    #: If it starts later than it was asked to.
    continued: Continued | None


@dataclass(frozen=True)
class PathQuery:
    leaf: int
    filter: Parameters
    matching_only: bool
    from_depth: int | None
    to_depth: int | None
    last: int | None
    keys: Keys = "all"

    def fetch(self, transport: Transport, tree_path: str, held: HeldPaths) -> pa.Table:
        if not held.most_bytes or any(
            each is not None for each in (self.from_depth, self.to_depth, self.last)
        ):
            return tables.with_summary(*self._ask(transport, tree_path)[:2])
        with held.offer(self._sort(transport, tree_path)) as offer:
            moved = partial(held.note_progress, offer) if offer.has_lock else None
            rest, summary, tag, continued = self._ask(transport, tree_path, offer.paths, moved)
            base, family = None, self.leaf
            if continued:
                base = held.load(offer, continued)
                above = self._above(base, continued.depth, rest)
                if base and above is not None and base.sort != offer.sort:
                    above, base = self._with_events(above, transport, tree_path, tag), None
                if above is None:
                    base, (rest, summary, tag, continued) = None, self._ask(transport, tree_path)
                else:
                    rest = rest if base else pa.concat_tables([above, rest])
                    family = continued.base.family if continued.depth >= summary.nodes // 2 else family
            new = Entry(offer.sort, family, tag) if tag else None
            return tables.with_summary(held.join(offer, new, base, continued, rest), summary)

    def _above(self, base: Held | None, depth: int, rest: pa.Table) -> pa.Table | None:
        if not base or not base.fits(depth, rest):
            return None
        rows = base.rows_above(depth)
        return base.nodes[:rows] if self.matching_only or rows == depth else None

    def _parameters(self) -> Parameters:
        narrowed = narrowing(self.matching_only, self.from_depth, self.to_depth, self.last, self.keys)
        return {**self.filter, **narrowed}

    def _sort(self, transport: Transport, tree_path: str) -> Sort:
        query = self._parameters()
        if isinstance(kinds := query.get("kinds"), str):
            query["kinds"] = ",".join(sorted(set(kinds.split(","))))
        tree, text = tree_path.rpartition("/")[2], Request("GET", "", query).target()[1:]
        return Sort.of(transport.urls, tree, text, self.keys == "all" and not self.matching_only)

    def _ask(
        self,
        transport: Transport,
        tree_path: str,
        offered: Sequence[Held | Entry] = (),
        moved: Callable[[], None] | None = None,
    ) -> Fetched:
        headers = {"Accept": ARROW}
        if offered:
            headers["Rootline-Held-Tags"] = ",".join(path.tag for path in offered)
        target = f"{tree_path}/nodes/{self.leaf}/path"
        request = Request("GET", target, self._parameters(), headers, is_path=True)
        return transport.call(request, lambda reply: self._read(reply, offered, moved))

    def _with_events(
        self, keyed: pa.Table, transport: Transport, tree_path: str, tag: str | None
    ) -> pa.Table | None:
        """Gives the `keyed` nodes, with which the path of this tag begins, this query's events.

        `None` if the leaf may have become another node since.
        """
        if not len(keyed):
            return keyed
        events = replace(self, keys="none", to_depth=len(keyed) - 1)._ask(transport, tree_path)
        is_same = tag and events.tag == tag and events.nodes["id"].equals(keyed["id"])
        return events.nodes.set_column(2, "key", keyed["key"]) if is_same else None

    def _read(
        self, reply: Reply, offered: Sequence[Held | Entry], moved: Callable[[], None] | None
    ) -> Fetched:
        def read_into(view: memoryview) -> int:
            if moved:
                moved()
            return reply.read_into(view)

        try:
            rows, nodes, *cost = (
                int(reply.headers[f"Rootline-{name}"])
                for name in ("Rows", "Nodes", "Store-Reads", "Store-Bytes", "Store-Rounds")
            )
            reads, bytes_read, rounds = cost
            snapshot, is_partial = reply.headers["Rootline-Snapshot"], "Trailer" in reply.headers
            summary = PathSummary(nodes, snapshot, reads, bytes_read, rounds, is_partial)
        except (KeyError, ValueError) as cause:
            raise UnexpectedReply(f"{reply.url} sent a path without Rootline's headers ({cause})") from None
        try:
            table = decode(read_into)
        except IncompleteReply as error:
            raise IncompleteReply(f"the path from {reply.url} {error}") from error.__cause__
        continued = _continued(reply, offered, table)
        if flaw := (replace(self, from_depth=continued.depth) if continued else self).flaw(
            table, rows, nodes
        ):
            raise IncompleteReply(f"the path from {reply.url} {flaw}")
        if self.matching_only and not continued and "Rootline-Continues" in reply.headers:
            raise IncompleteReply(f"the path from {reply.url} continues one that is not held")
        return Fetched(table, summary, reply.headers.get("Rootline-Path-Tag"), continued)

    def flaw(self, table: pa.Table, rows: int, nodes: int) -> str | None:
        from_depth, to_depth, last = map(exact_number, (self.from_depth, self.to_depth, self.last))
        end = nodes if to_depth is None else min(nodes, to_depth + 1)
        start = from_depth or 0
        if last is not None and not self.matching_only:
            start = max(start, end - last)
        if table.num_rows != rows:
            return f"has {table.num_rows:,} of its {rows:,} rows"
        if not self.matching_only and rows != max(0, end - start):
            return f"has {rows:,} rows where {max(0, end - start):,} were asked for"
        if rows == 0:
            return None
        depths = table["depth"]
        if not self.matching_only:
            if not depths.equals(pa.chunked_array([pa.arange(start, end).cast(pa.uint32(), safe=False)])):
                return "has other depths than were asked for"
        elif pc.any(pc.less_equal(depths[1:], depths[:-1])).as_py():
            return "is out of order"
        elif depths[0].as_py() < start or depths[-1].as_py() >= end:
            return "has depths that were not asked for"
        if depths[-1].as_py() == nodes - 1 and table["id"][-1].as_py() != self.leaf:
            return "ends at another node"
        return None
