"""The questions across a tree, each against a plain walk."""

import pickle
import random
import re
import subprocess
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import duckdb
import pandas
import pyarrow as pa
import pytest
from cluster import Cluster, program
from proxy import Answer, Call, Proxy, refusal

import rootline
from rootline import Event, Tree, forest


@dataclass
class Grown:
    tree: Tree
    parents: dict[int, int | None]
    events: dict[int, list[Event]]

    def path(self, leaf: int) -> list[int]:
        parent = self.parents[leaf]
        return [leaf] if parent is None else [*self.path(parent), leaf]

    def having(self, kind: str) -> list[int]:
        return [node for node, events in self.events.items() if events[0].kind == kind]


@pytest.fixture(scope="module")
def grown(client: rootline.Client) -> Grown:
    """Node N has the key `nN`, the time N, and one event."""
    grown, rng = Grown(client.create_tree("across", partitions=8), {}, {}), random.Random(5)
    with grown.tree.writer() as w:
        for number in range(600):
            parent = rng.choice(list(grown.parents)[-12:]) if number else None
            kind = rng.choice(["log", "log", "log", "fault", "crash", "pass"])
            events = [Event(kind, rng.choice([b"disk 1", b"disk 22", b"net \xff"]), number)]
            node = w.append(parent, events, key=f"n{number}")
            grown.parents[node], grown.events[node] = parent, events
    return grown


def ids(nodes: pa.Table) -> list[Any]:
    return nodes["id"].to_pylist()


def links(nodes: pa.Table) -> list[tuple[Any, Any]]:
    return sorted(zip(ids(nodes), nodes["parent"].to_pylist(), strict=True))


@pytest.mark.parametrize("kinds", ["fualt", "", "fault,", [], ["fault", "fualt"]])
def test_an_unknown_kind_in_a_negative_filter_is_refused(grown: Grown, kinds: str | list[str]) -> None:
    for ask in (grown.tree.counts, grown.tree.search):
        with pytest.raises(rootline.BadRequest, match=r'its kinds are .*"crash"'):
            ask("crash", not_preceded_by=kinds)


def test_several_conditions_and_an_excluded_text_apply(grown: Grown) -> None:
    tree, crashes = grown.tree, grown.having("crash")

    def follows(node: int, kind: str, text: bytes) -> bool:
        earlier = [grown.events[above][0] for above in grown.path(node)[-11:-1]]
        return any(event.kind == kind and text in event.body for event in earlier)

    both = [node for node in crashes if follows(node, "fault", b"disk") and follows(node, "fault", b"net")]
    assert ids(tree.search("crash", also_preceded_by=["fault:disk", "fault:net"], within=10)) == both != []
    one = [node for node in crashes if follows(node, "fault", b"disk") and node not in both]
    found = tree.search("crash", also_preceded_by="fault:disk", also_not_preceded_by="fault:net", within=10)
    assert ids(found) == one != []

    others = [node for node in grown.having("fault") if b"disk" not in grown.events[node][0].body]
    assert ids(tree.search("fault", not_contains="disk")) == others != []
    (group,) = tree.counts("fault", not_contains="disk").groups
    assert (group.count, group.first, group.newest) == (len(others), others[0], others[-1])


def test_an_export_by_kind_has_every_node(grown: Grown) -> None:
    nodes = grown.tree.export(kinds="fault").read_all()
    assert links(nodes) == sorted(grown.parents.items())
    assert sorted(ids(rootline.events(nodes))) == grown.having("fault")


@pytest.mark.parametrize("narrowing", [{}, {"last": 3}, {"from_depth": 30}])
def test_kept_parents_tie_a_filtered_union_together(grown: Grown, narrowing: dict[str, Any]) -> None:
    leaves, faults, expected = grown.having("crash"), set(grown.having("fault")), dict[int, int | None]()
    for leaf in leaves:
        kept = [node for node in grown.path(leaf)[narrowing.get("from_depth", 0) :] if node in faults]
        kept = kept[-narrowing.get("last", 0) :]
        for node, above in zip(kept, [None, *kept], strict=False):
            expected[node] = expected.get(node) or above
    nodes = grown.tree.paths(leaves, kinds="fault", matching_only=True, parents="kept", **narrowing)
    assert links(nodes) == sorted(expected.items())


def test_filters_and_selections_apply(grown: Grown) -> None:
    tree, crashes, leaf = grown.tree, grown.having("crash"), max(grown.parents)
    top = grown.path(leaf)[40]
    assert links(tree.search("crash")) == [(node, grown.parents[node]) for node in crashes]
    key = f"n{top - min(grown.parents)}"
    assert ids(tree.search("crash", under=key)) == [node for node in crashes if top in grown.path(node)]

    def is_net_fault(node: int) -> bool:
        return (grown.events[node][0].kind, grown.events[node][0].body) == ("fault", b"net \xff")

    near: dict[str, Any] = {"preceded_by_contains": b"\xff", "within": 3}
    after = [node for node in crashes if any(map(is_net_fault, grown.path(node)[-4:]))]
    assert ids(tree.search("crash", preceded_by=["fault"], **near)) == after != []
    assert tree.counts("crash", not_preceded_by="fault", **near).total == len(crashes) - len(after)

    where: dict[str, Any] = {"regex": r"\d\d$", "from_time": 100, "to_time": 400}
    kept = [node for node in list(grown.events)[100:401] if grown.events[node][0].body == b"disk 22"]
    on_path = [node for node in grown.path(leaf) if node in kept]
    assert ids(tree.search(**where)) == kept
    assert ids(rootline.events(tree.path(leaf, **where))) == on_path != []
    assert ids(tree.paths([leaf], matching_only=True, **where)) == on_path
    assert ids(tree.diff("n0", leaf, matching_only=True, **where).b) == on_path


def test_wrong_filters_are_refused(grown: Grown) -> None:
    wrong: list[dict[str, Any]] = [
        {"regex": re.compile("a")},
        {"contain": "a"},
        {"under": "n0"},
        {"from_time": 1.5},
    ]
    for where in wrong:
        with pytest.raises(TypeError):
            grown.tree.path("n0", **where)
    with pytest.raises(rootline.BadRequest, match="regular expression"):
        grown.tree.search(regex="(")
    with pytest.warns(rootline.UnknownKindWarning, match="fault"):
        grown.tree.counts("crash", preceded_by="fualt")


def test_children_counts_and_outcomes(grown: Grown) -> None:
    tree, crashes = grown.tree, grown.having("crash")
    root = min(grown.parents)
    assert links(tree.children("n0")) == [link for link in grown.parents.items() if link[1] == root]

    counts = tree.counts("crash", group_by="body")
    assert {group.body: group.count for group in counts.groups} == Counter(
        grown.events[n][0].body for n in crashes
    )
    for group in counts.groups:
        members = [(len(grown.path(n)) - 1, n) for n in crashes if grown.events[n][0].body == group.body]
        assert (group.shallowest_depth, group.shallowest) == min(members)
    assert "net \\xff" in [group.text for group in counts.groups]
    assert [(group.kind, group.body) for group in tree.counts(limit=1).groups] == [("log", None)]

    forks: list[rootline.Fork] = []
    for depth, node in enumerate(grown.path(crashes[-1])):
        below = {kind: sum(node in grown.path(n) for n in grown.having(kind)) for kind in ("crash", "pass")}
        if not forks or forks[-1].counts != below:
            forks.append(rootline.Fork(depth, node, below))
    assert tree.outcomes(crashes[-1], "crash,pass").forks == forks


def test_a_text_narrows_only_the_outcomes_in_question(grown: Grown) -> None:
    tree, leaf = grown.tree, max(grown.parents)
    every = {kind: len(grown.having(kind)) for kind in ("crash", "pass")}
    some = {kind: sum(grown.events[n][0].body == b"disk 1" for n in grown.having(kind)) for kind in every}
    at_root = tree.outcomes(leaf, ["crash", "pass"], contains="disk 1").forks[0].counts
    assert at_root == {"crash": some["crash"], "pass": every["pass"]}
    at_root = tree.outcomes(leaf, ["crash", "pass"], of="pass", regex="1$").forks[0].counts
    assert at_root == {"crash": every["crash"], "pass": some["pass"]}
    assert tree.outcomes(leaf, "crash,pass", of="crash,pass", contains="disk 1").forks[0].counts == some


def test_a_turning_point_needs_more_than_the_one_crash(tree: Tree) -> None:
    with tree.writer() as w:
        root = w.append(None)
        for _ in range(30):
            w.append(root, [("pass", "")])
        fault = w.append(w.append(root), [("fault", "kill")])
        crash = w.append(fault, [("crash", "")])
        w.wait_durable()
        assert tree.outcomes(crash, "crash,pass").turning_point("crash") is None
        for _ in range(5):
            w.append(fault, [("crash", "")])
    outcomes = tree.outcomes(crash, "pass,crash")
    assert outcomes.turning_points == {"crash": rootline.TurningPoint(fork=1, from_depth=1, to_depth=2)}
    assert outcomes.turning_point("crash") == 1


def test_pandas_keeps_every_digit(tree: Tree, cluster: Cluster, tmp_path: Path) -> None:
    time = 2**62 + 1
    with tree.writer() as w:
        root = w.append(None, [("log", "", time), ("log", "")])
        leaf = w.append(root, [("log", "")])
    for command in (["export", tree.name], ["paths", tree.name, str(leaf)], ["search", tree.name]):
        file = tmp_path / f"{command[0]}.parquet"
        subprocess.run([program(), *command, "-o", file, "--url", cluster.url], check=True)
    frames = [pandas.read_parquet(file) for file in tmp_path.glob("*.parquet")]
    tables = [tree.paths([leaf]), tree.search(), tree.follow().poll(), tree.export().read_all()]
    tables += [tree.search_page().nodes, pa.Table.from_batches(list(tree.export(under=root)))]
    frames += [tree.export().read_pandas(), *(table.to_pandas() for table in tables)]
    for frame in frames:
        assert (str(frame["parent"].dtype), frame["parent"].dropna().tolist()) == ("UInt64", [root])
    for table in [tree.path(leaf), *tables]:
        assert rootline.events(table).to_pandas()["time"].dropna().tolist() == [time]


def test_unions_and_exports(grown: Grown) -> None:
    tree, leaves, first = grown.tree, grown.having("crash")[-5:], min(grown.parents)
    union = sorted({(node, grown.parents[node]) for leaf in leaves for node in grown.path(leaf)})
    keys = [f"n{leaf - first}" for leaf in leaves]
    namings: list[list[Any]] = [leaves, keys, [*keys[:2], *leaves[2:]]]
    for names in namings:
        assert links(tree.paths(names)) == union
    assert tree.paths([]).schema == rootline.FOREST_SCHEMA
    with pytest.raises(rootline.UnknownNode):
        tree.paths([first, "nowhere"])

    assert links(tree.export().read_all()) == list(grown.parents.items())
    top = grown.path(leaves[-1])[30]
    below = [(n, None if n == top else parent) for n, parent in grown.parents.items() if top in grown.path(n)]
    assert links(tree.export(under=top).read_all()) == below
    assert duckdb.from_arrow(tree.export()).aggregate("count(*)").fetchall() == [(600,)]


@pytest.mark.parametrize("damage", ["cut", "no end marker", "short"])
def test_a_damaged_stream_is_fetched_again(grown: Grown, proxy: Proxy, damage: str) -> None:
    seen: set[str] = set()

    def damage_once(call: Call) -> Answer:
        answer = call.forward()
        if call.target not in seen and answer.body.startswith(b"\xff"):
            if damage == "cut":
                answer.cut_at = len(answer.body) // 2
            else:
                answer.body = answer.body[: -8 if damage == "no end marker" else -100]
        seen.add(call.target)
        return answer

    proxy.rule = damage_once
    tree, leaf = rootline.Client(proxy.url).tree("across"), max(grown.parents)
    assert ids(tree.paths([leaf])) == grown.path(leaf)
    assert [call.method for call in proxy.calls] == ["POST", "POST"]
    assert links(tree.export().read_all()) == list(grown.parents.items())


def test_an_export_that_lacks_a_part_is_an_error(grown: Grown, proxy: Proxy) -> None:
    proxy.rule = lambda call: Answer(200, {}, b'{"nodes": 600, "parts": [], "since": "s"}')
    with pytest.raises(rootline.IncompleteReply):
        rootline.Client(proxy.url).tree("across").export().read_all()


def test_a_follower_misses_and_repeats_nothing(
    tree: Tree, proxy: Proxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("rootline.limits.SEARCH_PAGE_NODES", 3)
    writers = [tree.writer() for _ in range(3)]

    def crash_in_each() -> list[int]:
        nodes = [w.append(None, [("crash", "x")]) for w in writers for _ in range(2)]
        for w in writers:
            w.wait_durable()
        return nodes

    old = crash_in_each()
    tokens = [rootline.since(tree.search("crash")), rootline.since(tree.export())]
    behind_proxy = rootline.Client(proxy.url, retry_for=0).tree(tree.name)
    follower, from_now = behind_proxy.follow("crash"), tree.follow("crash", since="now")
    followed: list[int] = []
    new, rng = [], random.Random(1)
    # A reply is lost after the node has made it, or the call is refused.
    proxy.rule = lambda call: rng.choice([call.forward(), None, refusal(503, "unavailable")])
    for _ in range(3):
        new += crash_in_each()
        while len(followed) < len(old + new):
            try:
                followed += ids(next(follower))
            except rootline.RetryableError:
                follower = pickle.loads(pickle.dumps(follower))
    assert sorted(followed) == sorted(old + new)
    assert tree.follow("crash", since=follower.since, cursor=follower.cursor).poll().num_rows == 0
    assert [node for _ in range(6) for node in ids(next(from_now))] == sorted(new)
    assert [ids(tree.search("crash", since=token)) for token in tokens] == [sorted(new)] * 2
    for w in writers:
        w.close()


def test_a_union_passes_only_if_it_has_each_node_once_with_its_parent_and_the_leaves() -> None:
    rng, query = random.Random(1), dict.fromkeys(["nodes", "last", "from_depth", "to_depth"])
    verdicts = set()
    for _ in range(3000):
        found, leaves = rng.choices(range(7), k=rng.randrange(6)), rng.choices(range(7), k=rng.randrange(3))
        parents = [rng.choice([None, *range(7), *found * 5]) for _ in found]
        rows = [
            {"depth": rng.randrange(2), "id": id, "parent": p} for id, p in zip(found, parents, strict=True)
        ]
        wanted = {row["parent"] for row in rows if row["depth"]} | set(leaves)
        flaw = forest._flaw(pa.Table.from_pylist(rows, rootline.FOREST_SCHEMA), leaves, query)
        assert (flaw is None) == (len(set(found)) == len(found) and wanted <= set(found))
        verdicts.add(flaw)
    assert len(verdicts) == 4


def test_exports_that_go_on_from_one_another_hold_each_node_once(tree: Tree) -> None:
    with tree.writer() as w:
        below, others = [top := w.append(None)], [w.append(None)]
    marks = []
    for _ in range(6):
        marks.append((rootline.since(tree.export()), len(below)))
        with tree.writer() as w:
            for events in [[], [("log", "")]] * 50:
                below.append(w.append(below[-1], events))
                others.append(w.append(others[0]))
    for since, seen in [*marks, (rootline.since(tree.export()), len(below))]:
        for under, later in (None, below[seen:] + others[seen:]), (top, below[seen:]):
            nodes = tree.export(under=under, kinds="log", since=since).read_all()
            assert sorted(row["id"] for row in nodes.to_pylist()) == sorted(later)
