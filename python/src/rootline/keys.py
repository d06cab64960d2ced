"""Nodes as a caller names them: by id or by key."""

import itertools
from collections.abc import Callable
from typing import SupportsIndex

import pyarrow as pa

from rootline.batch import check_id, exact_text

#: An integer is an id, and text is a key.
NodeName = SupportsIndex | str

#: A writer remembers at least this many of its latest keys, and at most twice as many.
RECENT_KEYS = 65_536


def plain(name: NodeName) -> int | str:
    if isinstance(name, pa.StringScalar) and name.is_valid:
        name = name.as_py()
    return exact_text(name) if isinstance(name, str) else check_id(name)


def resolve(name: NodeName, look_up: Callable[[str], int]) -> int:
    name = plain(name)
    return look_up(name) if isinstance(name, str) else name


class RecentKeys:
    """Spares a writer a query, and a wait for durability, for each key that it has just appended.

    Like a batch, it is sound after every single step, so it needs no lock.
    """

    def __init__(self) -> None:
        #: By number, each with `RECENT_KEYS` keys. `None` stands for a key that came more than once.
        self._generations: dict[int, dict[str, int | None]] = {}
        self._added = itertools.count()
        #: The keys of appends that are under way or were interrupted, whose nodes may be in.
        self.unsure: dict[object, str] = {}
        #: No forgotten node comes after this one.
        self.forgotten_until: int | None = None

    def add(self, key: str, node: int) -> None:
        number = next(self._added) // RECENT_KEYS
        generation = self._generations.setdefault(number, {})
        if generation.setdefault(key, node) != node:
            generation[key] = None
        if len(self._generations) > 2:
            self.forgotten_until = max(self.forgotten_until or 0, node)
            for old in sorted(self._generations.copy())[:-2]:
                self._generations.pop(old, None)

    def look_up(self, key: str) -> list[int | None]:
        """One id if exactly one recent node has this key, and nothing if none has."""
        if key in self.unsure.copy().values():
            return [None]
        return [keys[key] for keys in self._generations.copy().values() if key in keys]
