"""The web page with nodes whose usual page is more JSON than a browser can hold in a string."""

import pytest
from browsing import Visit
from playwright.sync_api import expect

import rootline

NODES = 150
SLOW_MS = 120_000


@pytest.fixture
def path(tree: rootline.Tree) -> list[int]:
    ids: list[int] = []
    with tree.writer() as w:
        for step in range(NODES):
            ids.append(w.append(ids[-1] if ids else None, [("state", b"step %d." % step + bytes(1_000_000))]))
    return ids


@pytest.mark.parametrize("depth", [0, 70, NODES - 1])
def test_a_path_of_snapshots_opens_without_a_gap(
    visit: Visit, tree: rootline.Tree, path: list[int], depth: int
) -> None:
    page = visit(f"{tree.name}/path/{path[-1]}?at={depth}")
    expect(page.locator(f'.node[data-id="{path[depth]}"]')).to_be_visible(timeout=SLOW_MS)
    shown = [
        int(id)
        for id in page.locator(".node[data-id]").evaluate_all("rows => rows.map(row => row.dataset.id)")
    ]
    first = path.index(shown[0])
    assert shown == path[first : first + len(shown)]


def test_a_search_lists_snapshots(visit: Visit, tree: rootline.Tree, path: list[int]) -> None:
    page = visit(f"{tree.name}?kinds=state")
    expect(page.locator(".results footer")).to_contain_text("so far", timeout=SLOW_MS)
    expect(page.locator(".results .body").first).to_contain_text("step 0.")
