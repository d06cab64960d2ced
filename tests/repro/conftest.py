"""Starts the longest scripts first, so that none of them is left to run alone at the end."""

import os
from itertools import chain
from pathlib import Path

import pytest

SLOWEST = Path(__file__).resolve().parents[1] / "slowest.txt"
# The scripts leave the user's cache of paths alone.
os.environ["ROOTLINE_PATH_CACHE"] = "off"


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "by_hand: the script has the mark `# By hand`")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    seconds_of = {name: int(seconds) for seconds, name in map(str.split, SLOWEST.read_text().splitlines())}
    items.sort(key=lambda item: -seconds_of.get(item.name, 0))
    # Each worker begins with two neighbours, so a short script goes behind each of the longest.
    pairs = min(int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "0")), len(items) // 2)
    shortest = [items.pop() for _ in range(pairs)]
    items[:pairs] = chain.from_iterable(zip(items[:pairs], shortest, strict=True))
