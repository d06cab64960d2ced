import itertools
import random
import re
import time
from collections.abc import Callable
from typing import Any

import duckdb
import polars as pl
import pytest
from cluster import append_chain

import rootline
from rootline import Event, Tree


def test_a_path_has_every_node_in_order_with_its_key_and_events(tree: Tree) -> None:
    with tree.writer() as w:
        root = w.append(None, [("log", "bööt"), Event("raw", b"\xff\x00", time=-(2**63))], key="start")
        w.append(root, [("log", "a sibling")])
        empty = w.append(root)
        leaf = w.append(empty, [{"kind": "crash", "time": 2**63 - 1}], key="")

    path = tree.path(leaf)
    assert path.schema == rootline.NODE_SCHEMA
    assert path.drop_columns("events").to_pydict() == {
        "depth": [0, 1, 2],
        "id": [root, empty, leaf],
        "key": ["start", None, ""],
    }
    assert rootline.events(path).to_pydict() == {
        "depth": [0, 0, 2],
        "id": [root, root, leaf],
        "key": ["start", "start", ""],
        "kind": ["log", "raw", "crash"],
        "time": [None, -(2**63), 2**63 - 1],
        "body": ["bööt".encode(), b"\xff\x00", b""],
    }
    assert rootline.events(path, text=True)["body"].to_pylist() == ["bööt", "\\xff\x00", ""]
    assert tree.search().drop_columns("parent").slice(0, 1).to_pylist() == path.slice(0, 1).to_pylist()
    assert tree.path(leaf, contains=b"\xff", matching_only=True)["id"].to_pylist() == [root]


def test_narrowing_agrees_with_filtering_the_whole_path(tree: Tree) -> None:
    with tree.writer() as w:
        leaf = append_chain(w, None, 2500)[-1]
    whole = tree.path(leaf).to_pylist()
    choices: Any = itertools.product(
        [None, [], ["fault"], ["log", "fault"]], [None, "t 1"], [False, True],
        [(None, None), (1000, 2100), (None, 0), (2499, 9999), (2500, None)], [None, 0, 1, 7, 9999],
    )  # fmt: skip
    for kinds, contains, matching_only, (start, end), last in random.Random(1).sample(list(choices), 120):
        expected = []
        for node in whole[start : None if end is None else end + 1]:
            events = [e for e in node["events"] if kinds is None or e["kind"] in kinds]
            events = [e for e in events if (contains or "").encode() in e["body"]]
            if events or not matching_only:
                expected.append({**node, "events": events})
        path = tree.path(
            leaf, kinds=kinds, contains=contains, matching_only=matching_only,
            from_depth=start, to_depth=end, last=last,
        )  # fmt: skip
        assert path.to_pylist() == expected[0 if last is None else max(0, len(expected) - last) :]
        assert rootline.summary(path).nodes == 2500
        assert rootline.events(path, text=True).num_rows == sum(len(n["events"]) for n in path.to_pylist())


def test_keys_come_as_they_are_asked_for_from_a_path_that_is_in_the_levels(tree: Tree) -> None:
    keys = [f"{random.Random(step).getrandbits(128):032x}" for step in range(100_000)]
    with tree.writer() as w:
        leaf = w.append(None, key=keys[0])
        for step, key in enumerate(keys[1:], 1):
            leaf = w.append(leaf, [] if step % 100 else [("fault", "lost packet")], key=key)
    of_faults = [key if step and step % 100 == 0 else None for step, key in enumerate(keys)]
    deadline = time.monotonic() + 60
    while (found := tree.describe()).merge_lag_s or found.pack_lag_s:
        assert time.monotonic() < deadline
        time.sleep(0.2)

    for kinds in (None, ["fault"]):
        assert tree.path(leaf, kinds=kinds)["key"].to_pylist() == keys
        assert tree.path(leaf, kinds=kinds, keys="matching")["key"].to_pylist() == of_faults
        assert tree.paths([leaf], kinds=kinds, keys="matching")["key"].to_pylist() == of_faults
        assert tree.path(leaf, kinds=kinds, keys="none")["key"].null_count == len(keys)
    with pytest.raises(ValueError, match="matching"):
        tree.path(leaf, keys=False)  # type: ignore[arg-type]


def test_pandas_polars_and_duckdb_take_a_long_path_directly(tree: Tree) -> None:
    with tree.writer() as w:
        ids = append_chain(w, None, 30_000)
    path = tree.path(ids[-1])
    events = rootline.events(path, text=True)  # noqa: F841 (DuckDB finds it by name)

    assert path.to_pandas()["id"].tolist() == ids
    assert pl.DataFrame(path)["id"].to_list() == ids
    assert duckdb.execute("select sum(len(events)), max(id) from path").fetchone() == (30_300, ids[-1])
    faults = duckdb.execute("select id, body from events where kind = 'fault' order by depth").fetchall()
    assert faults == [(ids[step], f"lost packet {step}") for step in range(0, 30_000, 100)]
    cells: list[Any] = [path["id"][9], path.to_pandas()["id"].iloc[9]]
    for cell in cells:
        assert tree.path(cell).num_rows == 10
    with pytest.raises(TypeError, match="integer"):
        tree.path(float(ids[9]))  # type: ignore[arg-type]


def test_search_follows_pages_to_its_limit_or_the_end(tree: Tree) -> None:
    with tree.writer() as w:
        ids = append_chain(w, None, 12_000)
    assert tree.search("log")["id"].to_pylist() == ids
    assert tree.search("log", limit=10_500)["id"].to_pylist() == ids[:10_500]
    assert tree.search("log", limit=None)["id"].to_pylist() == ids
    assert tree.search(contains="packet 11900")["id"].to_pylist() == [ids[11_900]]
    assert tree.search(contains="nowhere").schema == rootline.FOREST_SCHEMA

    pages = [tree.search_page("fault", limit=50)]
    while pages[-1].cursor is not None:
        pages.append(tree.search_page("fault", limit=50, cursor=pages[-1].cursor))
    assert [node for page in pages for node in page.nodes["id"].to_pylist()] == ids[::100]


def test_a_mistyped_kind_is_pointed_out_and_a_merely_absent_one_is_not(tree: Tree) -> None:
    with tree.writer() as w:
        root = w.append(None, [("log", "boot")])
        leaf = w.append(root, [("fault", "disk")])
    for call in (
        lambda: tree.search("fualt"),
        lambda: tree.path(leaf, kinds=["log", "fualt"]),
        lambda: tree.diff(root, leaf, kinds="fualt"),
    ):
        with pytest.warns(rootline.UnknownKindWarning, match="'fualt'; did you mean 'fault'") as caught:
            call()
        assert [warning.filename for warning in caught] == [__file__]
    for unknown in (tree.search_page("fualt").unknown_kinds, tree.unknown_kinds("log,fualt")):
        assert {kind: nearest[0] for kind, nearest in unknown.items()} == {"fualt": "fault"}
    assert tree.path(root, kinds="fault").num_rows == 1  # A warning would fail the test.


def test_keys_find_their_nodes(tree: Tree) -> None:
    odd = "1. e4 & e5+ #mate 100% é/?"
    with tree.writer() as w:
        one, twins = w.append(None, key=odd), [w.append(None, key="twin") for _ in range(2)]
    assert tree.node(odd) == one
    assert sorted(tree.find_key("twin")) == twins
    assert tree.find_key("absent") == []
    with pytest.raises(rootline.UnknownNode, match="absent"):
        tree.node("absent")
    with pytest.raises(rootline.AmbiguousKey) as caught:
        tree.node("twin")
    assert sorted(caught.value.ids) == twins


def test_diff_shows_what_each_path_saw_after_they_part(tree: Tree) -> None:
    with tree.writer() as w:
        trunk = append_chain(w, None, 500)
        a, b = append_chain(w, trunk[-1], 150), append_chain(w, trunk[-1], 3)
        stranger = w.append(None)
    fork = rootline.CommonAncestor(trunk[-1], 499)
    assert tree.common_ancestor([a[-1], b[-1], a[7]]) == fork
    assert tree.common_ancestor([*a] * 20 + [b[0]]) == fork
    assert tree.common_ancestor([*a] * 20 + [stranger]) is None

    diff = tree.diff(a[-1], b[-1])
    assert (diff.ancestor, diff.a["id"].to_pylist(), diff.b["id"].to_pylist()) == (fork, a, b)
    assert tree.diff(a[-1], b[-1], kinds="fault", matching_only=True).a["id"].to_pylist() == a[::100]
    nested = tree.diff(trunk[-1], b[-1])
    assert (nested.ancestor, nested.a.num_rows, nested.b.num_rows) == (fork, 0, 3)
    apart = tree.diff(stranger, b[-1])
    assert (apart.ancestor, apart.a.num_rows, apart.b.num_rows) == (None, 1, 503)


def test_trees_are_listed_described_and_dropped(client: rootline.Client) -> None:
    tree = client.create_tree("short-lived", partitions=3)
    with tree.writer() as w:
        leaf = append_chain(w, None, 250)[-1]
    assert "short-lived" in client.trees()
    description = client.create_tree("short-lived").describe()
    assert (description.nodes, description.max_depth, description.partitions) == (250, 249, 3)
    assert description.events_by_kind == {"log": 250, "fault": 3}
    assert sum(partition.nodes for partition in tree.status().partitions) == 250
    assert {member.role for member in client.status()} >= {"ingest", "compact"}
    with pytest.raises(rootline.UnknownNode) as caught:
        tree.path(leaf + 1)
    assert not caught.value.retryable
    assert caught.value.request_id

    client.drop_tree("short-lived")
    with pytest.raises(rootline.UnknownTree):
        tree.writer()


def test_a_search_without_a_limit_is_whole_or_refused(tree: Tree, monkeypatch: pytest.MonkeyPatch) -> None:
    with tree.writer() as w:
        append_chain(w, None, 5)
    monkeypatch.setattr("rootline.tree.SEARCH_NODES", 5)
    assert tree.search("log").num_rows == 5
    monkeypatch.setattr("rootline.tree.SEARCH_NODES", 4)
    with pytest.raises(rootline.TooLarge, match="pass a limit"):
        tree.search("log")
    assert tree.search("log", limit=None).num_rows == tree.search("log", limit=5).num_rows == 5


@pytest.mark.parametrize("wrong", [re.compile("step"), ["step"], ("step",), {"step"}, 1])
def test_what_is_not_text_is_refused_and_not_searched_for(tree: Tree, wrong: Any) -> None:
    with tree.writer() as w:
        (node,) = append_chain(w, None, 1)
    calls: list[Callable[[], object]] = [
        lambda: tree.search(contains=wrong),
        lambda: tree.search_page(contains=wrong),
        lambda: tree.path(node, contains=wrong),
        lambda: tree.diff(node, node, contains=wrong),
        lambda: tree.find_key(wrong),
    ]
    for call in calls:
        with pytest.raises(TypeError):
            call()
    buffer: Any = bytearray(b"step")
    assert tree.search(contains=buffer).num_rows == 1
