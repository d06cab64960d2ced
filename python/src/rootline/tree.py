"""The calls about one tree."""

import re
import warnings
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from types import EllipsisType
from typing import SupportsIndex

import pyarrow as pa

from rootline import limits, streams, tables
from rootline.batch import check_id, check_kind
from rootline.decoding import Decoder
from rootline.errors import AmbiguousKey, BadRequest, TooLarge, UnknownKindWarning, UnknownNode
from rootline.keys import NodeName, resolve
from rootline.outbox import Outbox
from rootline.path import PathQuery
from rootline.reports import (
    CommonAncestor,
    Diff,
    LevelStatus,
    PartitionStatus,
    SearchPage,
    TreeDescription,
    TreeStatus,
    from_json,
)
from rootline.transport import Transport
from rootline.writer import Writer

#: One kind, several joined by commas, or a collection. `None` keeps every event, an empty list none.
Kinds = str | Iterable[str] | None
#: A search without a `limit` is refused past this many nodes, before it fills the caller's memory.
SEARCH_NODES = 1_000_000
#: This many ids fit the 8 KB that proxies allow a URL.
ANCESTOR_GROUP = 300


class Tree:
    """One named tree; `Client.tree` and `Client.create_tree` return it.

    Safe to share between threads and to pickle. Wherever a node is asked for, text is taken as its key.
    """

    def __init__(self, transport: Transport, decoder: Decoder, name: str) -> None:
        if not re.fullmatch(r"[a-z0-9][a-z0-9_-]{0,62}", name):
            rule = "1 to 63 of a-z, 0-9, _ and -, starting with a letter or a digit"
            raise BadRequest(f"{name!r} is not a tree's name: use {rule}")
        self.name = name
        self._transport = transport
        self._decoder = decoder
        self._path = f"/v1/trees/{name}"

    def __repr__(self) -> str:
        return f"Tree({self.name!r})"

    def writer(self, *, batch_bytes: int = 2 << 20, in_flight: int = 8, linger: float = 0.05) -> Writer:
        """Opens a new stream. It holds at most `in_flight + 1` batches of `batch_bytes`.

        A batch is sent when it is full, when it is `linger` seconds old, or when someone waits for it.
        """
        if not 1 <= in_flight <= limits.STREAM_BATCHES_IN_FLIGHT:
            raise BadRequest(f"in_flight is from 1 to {limits.STREAM_BATCHES_IN_FLIGHT}")
        if not 1 <= batch_bytes <= limits.BATCH_BYTES // 2:
            raise BadRequest(f"batch_bytes is from 1 to {limits.BATCH_BYTES // 2:,}")
        stream = streams.Stream(self._transport, self.name)
        return Writer(Outbox(stream, batch_bytes, in_flight, linger), self.node)

    def seal(self, first_id: SupportsIndex) -> int:
        """Ends the stream that starts at `first_id` for good. Exactly its ids below the result are saved."""
        return streams.seal(self._transport, self.name, check_id(first_id))

    def path(
        self,
        leaf: NodeName,
        *,
        kinds: Kinds = None,
        contains: str | bytes | None = None,
        matching_only: bool = False,
        from_depth: int | None = None,
        to_depth: int | None = None,
        last: int | None = None,
    ) -> pa.Table:
        """Every node from the root to `leaf`, in order and checked to be whole, as `NODE_SCHEMA`.

        Args:
            kinds: Keeps the events of these kinds.
            contains: Keeps the events whose body holds this exact text, or these bytes.
            matching_only: Leaves out the nodes with no event left.
            from_depth: The first depth to keep; the root has depth 0.
            to_depth: The last depth to keep.
            last: Keeps the last N nodes of what remains.
        """
        names, contains = _kind_names(kinds), _needle(contains)
        table = self._fetch(
            PathQuery(resolve(leaf, self.node), names, contains, matching_only, from_depth, to_depth, last)
        )
        self._warn(self._unknown_among(names, table))
        return table

    def search(
        self,
        kinds: Kinds = None,
        *,
        contains: str | bytes | None = None,
        limit: int | EllipsisType | None = ...,
    ) -> pa.Table:
        """Every node of the whole tree with a matching event, in id order.

        Args:
            limit: Keeps only the first so many. Left out, more than a million raise `TooLarge`; `None`
                takes any number.
        """
        most = SEARCH_NODES + 1 if limit is ... else limit
        names, pages, found, cursor = _kind_names(kinds), [], 0, None
        while True:
            wanted = limits.SEARCH_PAGE_NODES if most is None else min(most - found, limits.SEARCH_PAGE_NODES)
            page = self.search_page(names, contains=contains, limit=wanted, cursor=cursor)
            if cursor is None:
                self._warn(page.unknown_kinds)
            pages.append(page.nodes)
            found, cursor = found + page.nodes.num_rows, page.cursor
            if found == most and limit is ...:
                raise TooLarge(
                    f"over {SEARCH_NODES:,} nodes match: narrow the search, or pass a limit (None for all)"
                )
            if cursor is None or found == most:
                return pa.concat_tables(pages)

    def search_page(
        self,
        kinds: Kinds = None,
        *,
        contains: str | bytes | None = None,
        limit: int = 100,
        cursor: str | None = None,
    ) -> SearchPage:
        """One page of a search. Pass its `cursor` to get the next."""
        names = _kind_names(kinds)
        joined = None if names is None else ",".join(names)
        page = self._transport.json(
            "GET",
            f"{self._path}/events",
            kinds=joined,
            contains=_needle(contains),
            limit=limit,
            cursor=cursor,
        )
        return SearchPage(tables.from_json(page["nodes"]), page["cursor"], page.get("unknown_kinds", {}))

    def find_key(self, key: str) -> list[int]:
        """The ids of all nodes with this key."""
        if not isinstance(key, str):
            raise TypeError(f"a key is text, not {key!r:.80}")
        return [int(node) for node in self._transport.json("GET", f"{self._path}/keys", key=key)["ids"]]

    def node(self, key: str) -> int:
        """The id of the one node with this key."""
        ids = self.find_key(key)
        if not ids:
            advice = "; an id is an integer, not text" if key.isdecimal() else ""
            raise UnknownNode(f"no node of {self.name} has the key {key!r}{advice}")
        if len(ids) > 1:
            error = AmbiguousKey(f"{len(ids):,} nodes have the key {key!r}, among them {ids[:10]}")
            error.ids = ids
            raise error
        return ids[0]

    def common_ancestor(self, nodes: Iterable[NodeName]) -> CommonAncestor | None:
        """The deepest node on the paths of all `nodes`; `None` if they share no root."""
        if isinstance(nodes, str | bytes):
            raise TypeError(f"nodes is a list of ids or keys, not {nodes!r:.80}")
        ids = [resolve(node, self.node) for node in nodes]
        if len(ids) > ANCESTOR_GROUP:
            starts = range(0, len(ids), ANCESTOR_GROUP)
            groups = [self.common_ancestor(ids[start : start + ANCESTOR_GROUP]) for start in starts]
            return None if None in groups else self.common_ancestor(group.id for group in groups if group)
        found = self._transport.json("GET", f"{self._path}/common-ancestor", ids=",".join(map(str, ids)))
        return None if found["id"] is None else CommonAncestor(int(found["id"]), found["depth"])

    def diff(
        self,
        a: NodeName,
        b: NodeName,
        *,
        kinds: Kinds = None,
        contains: str | bytes | None = None,
        matching_only: bool = False,
    ) -> Diff:
        """Where the paths to `a` and `b` part, and what each saw after that, filtered as in `path`."""
        names, contains = _kind_names(kinds), _needle(contains)
        leaves = [resolve(leaf, self.node) for leaf in (a, b)]
        ancestor = self.common_ancestor(leaves)
        start = 0 if ancestor is None else ancestor.depth + 1
        queries = [PathQuery(leaf, names, contains, matching_only, start, None, None) for leaf in leaves]
        with ThreadPoolExecutor(2) as threads:
            sides = list(threads.map(self._fetch, queries))
        self._warn(self._unknown_among(names, pa.concat_tables(sides)))
        return Diff(ancestor, *sides)

    def unknown_kinds(self, kinds: str | Iterable[str]) -> dict[str, list[str]]:
        """Those of `kinds` that the tree has never seen, each with the nearest ones that it has."""
        joined = ",".join(_kind_names(kinds) or [])
        return dict(self._transport.json("GET", f"{self._path}/kinds", kinds=joined)["unknown_kinds"])

    def describe(self) -> TreeDescription:
        return from_json(TreeDescription, self._transport.json("GET", self._path))

    def status(self) -> TreeStatus:
        """Who serves each partition, and how far merging and the levels lag."""
        status = self._transport.json("GET", f"{self._path}/status")
        partitions = [from_json(PartitionStatus, partition) for partition in status["partitions"]]
        levels = [from_json(LevelStatus, level) for level in status["levels"]]
        return from_json(TreeStatus, {**status, "partitions": partitions, "levels": levels})

    def _fetch(self, query: PathQuery) -> pa.Table:
        return self._transport.call(query.request(self._path), lambda reply: query.read(reply, self._decoder))

    def _unknown_among(self, kinds: list[str] | None, nodes: pa.Table) -> dict[str, list[str]]:
        absent = tables.kinds_not_in(nodes, kinds) if kinds else None
        return self.unknown_kinds(absent) if absent else {}

    def _warn(self, unknown: Mapping[str, list[str]]) -> None:
        for kind, nearest in unknown.items():
            advice = f"; did you mean {' or '.join(map(repr, nearest))}?" if nearest else ""
            warnings.warn(
                f"{self.name} has no event of kind {kind!r}{advice}", UnknownKindWarning, stacklevel=3
            )


def _needle(contains: str | bytes | None) -> str | bytes | None:
    if not isinstance(contains, str | bytes | bytearray | memoryview | None):
        raise TypeError(f"contains is one exact text or bytes, not {contains!r:.80}")
    return contains


def _kind_names(kinds: Kinds) -> list[str] | None:
    if kinds is None:
        return None
    names = [name for name in kinds.split(",") if name] if isinstance(kinds, str) else list(kinds)
    for name in names:
        check_kind(name)
    return names
