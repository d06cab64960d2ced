"""A path query, and the check that its reply is whole."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal, get_args

import pyarrow as pa
import pyarrow.compute as pc

from rootline import tables
from rootline.decoding import decode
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


def _continued(reply: Reply, offered: Sequence[Held], rest: pa.Table, start: int) -> Continued | None:
    match reply.headers.get("Rootline-Continues", "").split(" "):
        case [tag, depth, renewed_tag] if depth == str(start):
            for path in offered:
                if path.tag == tag and path.nodes.slice(start, 1) == rest[:1]:
                    return Continued(path, renewed_tag)
    return None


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
        narrowed = narrowing(self.matching_only, self.from_depth, self.to_depth, self.last, self.keys)
        query = {**self.filter, **narrowed}
        request = Request("GET", f"{tree_path}/nodes/{self.leaf}/path", query, {"Accept": ARROW})
        if self.matching_only or any(
            each is not None for each in (self.from_depth, self.to_depth, self.last)
        ):
            rest, summary, *_ = transport.call(request, lambda reply: self._read(reply, []))
            return tables.with_summary(rest, summary)

        sort = replace(request, path=tree_path).target()
        with held.offer(sort) as offered:
            if offered:
                tags = ",".join(path.tag for path in offered)
                request = replace(request, headers={**request.headers, "Rootline-Held-Tags": tags})
            rest, summary, tag, continued = transport.call(request, lambda reply: self._read(reply, offered))
            return tables.with_summary(held.join(sort, tag, continued, rest), summary)

    def _read(
        self, reply: Reply, offered: Sequence[Held]
    ) -> tuple[pa.Table, PathSummary, str | None, Continued | None]:
        """Also gives its tag, and the held path that it continues if it starts later than it was asked to."""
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
            table = decode(reply.read_into)
        except IncompleteReply as error:
            raise IncompleteReply(f"the path from {reply.url} {error}") from error.__cause__
        start = nodes - rows
        continued = _continued(reply, offered, table, start) if rows and start > 0 else None
        if flaw := (replace(self, from_depth=start) if continued else self).flaw(table, rows, nodes):
            raise IncompleteReply(f"the path from {reply.url} {flaw}")
        return table, summary, reply.headers.get("Rootline-Path-Tag"), continued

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
