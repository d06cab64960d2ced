"""Searches and children, which come a page at a time, and following a search."""

import io
import json
from collections.abc import Callable
from dataclasses import dataclass, replace
from types import EllipsisType
from typing import Self

import pyarrow as pa

from rootline import forest, limits
from rootline.bell import sleep
from rootline.errors import IncompleteReply, TooLarge
from rootline.filters import Parameters, exact_number
from rootline.host import time
from rootline.reports import SearchPage
from rootline.transport import ARROW, Reply, Request, Transport

#: The least time between the starts of two searches of a follower.
FOLLOW_PERIOD_S = 0.2


@dataclass(frozen=True)
class Pages:
    transport: Transport
    path: str
    parameters: Parameters
    since: str | None = None

    def page(self, limit: int, cursor: str | None) -> SearchPage:
        query = {**self.parameters, "limit": limit, "cursor": cursor, "since": self.since}
        return self.transport.call(Request("GET", self.path, query, {"Accept": ARROW}), self._read)

    def join(self, limit: int | EllipsisType | None, refused_past: int) -> SearchPage:
        """All pages as one, up to `limit` nodes."""
        most = refused_past + 1 if limit is ... else exact_number(limit)
        parts, found, cursor = [], 0, None
        while True:
            wanted = limits.SEARCH_PAGE_NODES if most is None else min(most - found, limits.SEARCH_PAGE_NODES)
            page = self.page(wanted, cursor)
            parts.append(page.nodes)
            found, cursor = found + page.nodes.num_rows, page.cursor
            if found == most and limit is ...:
                raise TooLarge(
                    f"over {refused_past:,} nodes match: narrow the search, or pass a limit (None for all)"
                )
            if cursor is None or found == most:
                return replace(page, nodes=pa.concat_tables(parts))

    def _read(self, reply: Reply) -> SearchPage:
        body = reply.body()
        nodes = forest.read(io.BytesIO(body).readinto, reply.url)
        try:
            page = json.loads((pa.ipc.open_stream(body).schema.metadata or {})[b"rootline.page"])
            return SearchPage(
                nodes, page["cursor"], page["unknown_kinds"], page.get("since"), page.get("thinned", False)
            )
        except (KeyError, ValueError) as cause:
            raise IncompleteReply(f"the page from {reply.url} does not say where it ends") from cause


class Follower:
    """An endless iterator of tables, which together hold each matching node once. `Tree.follow` returns it.

    It moves on only when it hands over a table, so after an error it can be iterated further. To go on in
    another process, pickle it, or give its `since` and `cursor` to `Tree.follow`.
    """

    def __init__(self, pages: Pages, cursor: str | None) -> None:
        self._pages = pages
        self.cursor = cursor
        self._searched_at = 0.0

    @property
    def since(self) -> str | None:
        return self._pages.since

    def __reduce__(self) -> tuple[Callable[..., Self], tuple[object, ...]]:
        return type(self), (self._pages, self.cursor)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> pa.Table:
        while not (nodes := self.poll()).num_rows:
            pass
        return nodes

    def poll(self) -> pa.Table:
        """The next nodes, without waiting for any: the table is empty if nothing is new."""
        if self.cursor is None:
            sleep(max(0, self._searched_at + FOLLOW_PERIOD_S - time.monotonic()))
            self._searched_at = time.monotonic()
        page = self._pages.page(limits.SEARCH_PAGE_NODES, self.cursor)
        pages = self._pages if page.cursor else replace(self._pages, since=page.since)
        self._pages, self.cursor = pages, page.cursor
        return page.nodes
