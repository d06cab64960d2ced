"""Nodes as a caller names them: by id or by key."""

from collections.abc import Callable
from typing import SupportsIndex

import pyarrow as pa

from rootline.batch import check_id

#: An integer is an id, and text is a key.
NodeName = SupportsIndex | str

#: A writer remembers at least this many of its latest keys, and at most twice as many.
RECENT_KEYS = 65_536


def plain(name: NodeName) -> int | str:
    if isinstance(name, pa.StringScalar) and name.is_valid:
        name = name.as_py()
    return name if isinstance(name, str) else check_id(name)


def resolve(name: NodeName, look_up: Callable[[str], int]) -> int:
    name = plain(name)
    return look_up(name) if isinstance(name, str) else name


class RecentKeys:
    """Spares a writer a query, and a wait for durability, for each key that it has just appended."""

    def __init__(self) -> None:
        #: `None` stands for a key that came more than once.
        self._newer: dict[str, int | None] = {}
        self._older: dict[str, int | None] = {}
        #: The last node of those forgotten, of `_older`, and of all.
        self._last_forgotten: int | None = None
        self._last_older: int | None = None
        self._last: int | None = None

    def add(self, key: str, node: int) -> None:
        if len(self._newer) >= RECENT_KEYS:
            self._older, self._newer = self._newer, {}
            self._last_forgotten, self._last_older = self._last_older, self._last
        self._newer[key] = None if key in self._newer or key in self._older else node
        self._last = node

    def look_up(self, key: str) -> tuple[int | None, int | None]:
        """The one recent node with this key, or else the node to wait for before asking the cluster."""
        for known in (self._newer, self._older):
            if key in known:
                return (None, self._last) if known[key] is None else (known[key], None)
        return None, self._last_forgotten
