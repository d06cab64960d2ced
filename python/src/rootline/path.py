"""A path query, and the check that its reply is whole."""

from dataclasses import dataclass
from typing import Literal, get_args

import pyarrow as pa
import pyarrow.compute as pc

from rootline import compact, tables
from rootline.decoding import Decoder
from rootline.errors import IncompleteReply, UnexpectedReply
from rootline.filters import Parameters, exact_number
from rootline.reports import PathSummary
from rootline.transport import ARROW, Reply, Request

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


@dataclass(frozen=True)
class PathQuery:
    leaf: int
    filter: Parameters
    matching_only: bool
    from_depth: int | None
    to_depth: int | None
    last: int | None
    keys: Keys = "all"

    def request(self, tree_path: str) -> Request:
        narrowed = narrowing(self.matching_only, self.from_depth, self.to_depth, self.last, self.keys)
        query = {**self.filter, **narrowed}
        # The compact format saves only where most nodes of the reply have nothing to say.
        has_bare_nodes = any(value is not None for value in self.filter.values()) and not self.matching_only
        headers = {"Accept": f"{compact.MEDIA_TYPE}, {ARROW}" if has_bare_nodes else ARROW}
        return Request("GET", f"{tree_path}/nodes/{self.leaf}/path", query, headers)

    def read(self, reply: Reply, decoder: Decoder) -> pa.Table:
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
        body = reply.body()
        try:
            is_compact = reply.headers.get("Content-Type") == compact.MEDIA_TYPE
            table = decoder.decode(iter([body]), is_compact=is_compact)
        except (pa.ArrowException, OSError, KeyError) as cause:
            raise IncompleteReply(f"the path from {reply.url} cannot be decoded: {cause}") from cause
        if flaw := self._flaw(table, rows, nodes):
            raise IncompleteReply(f"the path from {reply.url} {flaw}")
        return tables.with_summary(table, summary)

    def _flaw(self, table: pa.Table, rows: int, nodes: int) -> str | None:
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
        # Rising depths inside the range, and as many as the range holds, leave no room for a gap.
        depths = table["depth"].combine_chunks()
        if pc.any(pc.less_equal(depths[1:], depths[:-1])).as_py():
            return "is out of order"
        if depths[0].as_py() < start or depths[-1].as_py() >= end:
            return "has depths that were not asked for"
        if depths[-1].as_py() == nodes - 1 and table["id"][-1].as_py() != self.leaf:
            return "ends at another node"
        return None
