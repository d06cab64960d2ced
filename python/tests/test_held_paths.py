"""A client that holds a path fetches only the rest of a related one, and gives the same table."""

import pickle
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pytest
import urllib3
from cluster import append_chain, cluster_up
from proxy import Answer, Call, Proxy

import rootline
from rootline import Client, Tree, held

TRUNK = 8000


@pytest.fixture(autouse=True)
def _only_in_memory(monkeypatch: pytest.MonkeyPatch) -> None:
    """These tests count what is offered, which on disk depends on how long the writes have taken."""
    monkeypatch.setenv("ROOTLINE_PATH_CACHE", "off")


@pytest.fixture
def trunk(tree: Tree) -> list[int]:
    with tree.writer() as w:
        return append_chain(w, None, TRUNK)


def count_rows(proxy: Proxy) -> list[int]:
    def rule(call: Call) -> Answer:
        answer = call.forward()
        if "rootline-rows" in answer.headers:
            rows.append(int(answer.headers["rootline-rows"]))
        return answer

    rows = list[int]()
    proxy.rule = rule
    return rows


def test_only_the_rest_of_a_path_is_fetched(tree: Tree, trunk: list[int], proxy: Proxy) -> None:
    with tree.writer() as w:
        child, cousin = append_chain(w, trunk[-1], 5), append_chain(w, trunk[6999], 7)
        stranger = append_chain(w, None, TRUNK)
    rows, watched = count_rows(proxy), Client(proxy.url).tree(tree.name)
    paths = [trunk, trunk + child, trunk[:7000] + cousin, trunk[:50], stranger, trunk, stranger, trunk[:1]]
    for ids in paths:
        path = watched.path(ids[-1])
        assert (path["id"].to_pylist(), rootline.summary(path).nodes) == (ids, len(ids))
    assert rows == [TRUNK, 6, 8, 1, TRUNK, 1, 1, 1]


def test_paths_share_the_read_only_memory_of_their_trunk(tree: Tree, trunk: list[int]) -> None:
    with tree.writer() as w:
        leaves = [append_chain(w, trunk[-1], nodes)[-1] for nodes in (5, TRUNK)]
    paths = [tree.path(leaf) for leaf in (trunk[-1], *leaves, leaves[-1])]
    first_ids = [path["id"].chunk(0).buffers()[1] for path in paths]
    assert len({buffer and buffer.address for buffer in first_ids}) == 1
    chunks = [chunk for path in paths for column in path.columns for chunk in column.chunks]
    assert not any(buffer.is_mutable for chunk in chunks for buffer in chunk.buffers() if buffer)


def test_no_write_into_an_answer_changes_a_later_one(tree: Tree, trunk: list[int]) -> None:
    for _ in range(2):
        path = tree.path(trunk[-1])
        ids: Any = path["id"].chunk(0)
        for view in np.frombuffer(ids.buffers()[1], np.uint8), ids.to_numpy():
            with pytest.raises(ValueError, match="read-only"):
                view[0] = 1
        frame = path.to_pandas(split_blocks=True)
        frame.loc[0, "id"] = 1
        assert tree.path(trunk[-1])["id"].to_pylist() == trunk


def test_nothing_is_offered_while_the_paths_are_unrelated(tree: Tree, proxy: Proxy) -> None:
    with tree.writer() as w:
        leaves = [append_chain(w, None, TRUNK)[-1] for _ in range(5)]
    watched = Client(proxy.url).tree(tree.name)
    for leaf in [*leaves, leaves[3], leaves[4]]:
        watched.path(leaf)
    assert ["Rootline-Held-Tags" in call.headers for call in proxy.calls] == [
        False,
        True,
        True,
        False,
        False,
        False,
        True,
    ]


def test_every_table_is_what_a_client_without_a_cache_gets(
    tree: Tree, proxy: Proxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(held, "WORTH_HOLDING_BYTES", 2000)
    rng, ids = random.Random(1), list[int]()
    with tree.writer() as w:
        for _ in range(60):
            parent = rng.choice(ids[-500:]) if ids and rng.random() < 0.9 else None
            ids += append_chain(w, parent, rng.randint(1, 300))
            ids.append(w.append(ids[-1], key=rng.choice(["", "größe"])))
    filters: list[dict[str, Any]] = [
        {},
        {"kinds": "fault"},
        {"kinds": []},
        {"keys": "none"},
        {"contains": "7"},
    ]
    filters += [{"last": 200}, {"from_depth": 9}, {"to_depth": 99}, {"kinds": "log", "matching_only": True}]
    questions = [(rng.choice(ids), rng.choice(filters)) for _ in range(400)]
    cached, plain = (Client(proxy.url, cache_bytes=size).tree(tree.name) for size in (1 << 20, 0))
    with ThreadPoolExecutor(4) as threads:
        tables = list(threads.map(lambda each: cached.path(each[0], **each[1]), questions))
    assert sum("Rootline-Held-Tags" in call.headers for call in proxy.calls) > 100
    proxy.calls.clear()
    assert tables == [plain.path(leaf, **where) for leaf, where in questions]
    assert not any("Rootline-Held-Tags" in call.headers for call in proxy.calls)


def test_a_burst_fetches_its_trunk_once(
    tree: Tree, trunk: list[int], proxy: Proxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(held, "FIRST_WAIT_S", 60)
    with tree.writer() as w:
        leaves = [w.append(trunk[-1]) for _ in range(30)]
    rows, watched = count_rows(proxy), Client(proxy.url).tree(tree.name)
    with ThreadPoolExecutor(30) as threads:
        assert [path["id"][-1].as_py() for path in threads.map(watched.path, leaves)] == leaves
    assert rows == [TRUNK + 1] + [2] * 29


def test_a_rest_that_does_not_continue_a_held_path_is_never_returned(
    tree: Tree, trunk: list[int], proxy: Proxy
) -> None:
    with tree.writer() as w:
        stranger = append_chain(w, None, TRUNK)

    def claim_the_stranger(call: Call) -> Answer:
        call.headers["Rootline-Held"] = str(stranger[100])
        return call.forward()

    watched = Client(proxy.url, retry_for=0).tree(tree.name)
    watched.path(trunk[-1])
    proxy.rule = claim_the_stranger
    with pytest.raises(rootline.IncompleteReply):
        watched.path(stranger[-1])


def test_a_node_that_ignores_what_is_held_gives_the_whole_path(
    tree: Tree, trunk: list[int], proxy: Proxy
) -> None:
    watched = Client(proxy.url).tree(tree.name)
    whole = watched.path(trunk[-1])
    proxy.rule = lambda call: call.forward() if call.headers.pop("Rootline-Held-Tags") else None
    assert watched.path(trunk[-2]) == whole[:-1]


def test_a_held_path_of_a_dropped_tree_answers_nothing(client: Client, tree: Tree, trunk: list[int]) -> None:
    tree.path(trunk[-1])
    client.drop_tree(tree.name)
    with client.create_tree(tree.name).writer() as w:
        ids = append_chain(w, None, 10)
    assert tree.path(ids[-1])["id"].to_pylist() == ids
    with pytest.raises(rootline.UnknownNode):
        tree.path(trunk[-1])


def append_line(url: str, ids: range, parent: int | None, first_key: str) -> None:
    """All but the first node look the same in every such line."""
    nodes = [{"id": str(id), "parent": str(id - 1), "key": f"{id:100}"} for id in ids]
    first = {**nodes[0], "parent": parent and str(parent), "key": first_key}
    reply = urllib3.request(
        "POST", f"{url}/v1/trees/t/nodes", json={"nodes": [first, *nodes[1:]]}, timeout=60
    )
    assert reply.status == 200, reply.data


def test_a_path_of_another_history_with_the_same_ids_is_never_used(tmp_path: Path) -> None:
    """Two copies of one store go on differently, in the same incarnation, stream and slots."""
    with cluster_up(tmp_path / "a") as cluster:
        Client(cluster.url).create_tree("t")
        root = int(
            urllib3.request("POST", f"{cluster.url}/v1/trees/t/streams", timeout=60).json()["first_id"]
        )
        append_line(cluster.url, range(root, root + TRUNK), None, "root")
    (tmp_path / "a/cluster.json").unlink(missing_ok=True)
    shutil.copytree(tmp_path / "a", tmp_path / "b")
    fork, leaf = root + TRUNK, root + 2 * TRUNK - 1
    with cluster_up(tmp_path / "a") as a, cluster_up(tmp_path / "b") as b, Proxy(a.url) as proxy:
        for name, cluster in ("a", a), ("b", b):
            append_line(cluster.url, range(fork, leaf + 1), fork - 1, name)
        rows, watched = count_rows(proxy), Client(proxy.url).tree("t")
        watched.path(fork - 1)
        for name, cluster in ("a", a), ("b", b), ("a", a), ("b", b):
            proxy.node = cluster.url
            path = watched.path(leaf)
            assert path["key"][TRUNK].as_py() == name
            assert path == Client(cluster.url).tree("t").path(leaf)
        assert rows[1] == TRUNK + 1
        proxy.shutdown()


def test_a_path_without_a_tag_is_not_held(tree: Tree, trunk: list[int], proxy: Proxy) -> None:
    def as_an_older_node(call: Call) -> Answer:
        answer = call.forward()
        answer.headers.pop("rootline-path-tag", None)
        return answer

    proxy.rule, watched = as_an_older_node, Client(proxy.url).tree(tree.name)
    assert watched.path(trunk[-1]) == watched.path(trunk[-1])
    assert not any("Rootline-Held-Tags" in call.headers for call in proxy.calls)


def test_the_held_paths_stay_within_their_size_and_out_of_pickles(tree: Tree, proxy: Proxy) -> None:
    with tree.writer() as w:
        leaves = [append_chain(w, None, TRUNK)[-1] for _ in range(12)]
    before, watched = pa.total_allocated_bytes(), Client(proxy.url, cache_bytes=2 << 20).tree(tree.name)
    for leaf in leaves:
        watched.path(leaf)
    assert 1 << 20 < pa.total_allocated_bytes() - before <= 2 << 20
    assert len(pickle.dumps(watched)) < 1000


def test_a_lineage_that_is_followed_node_by_node_does_not_fall_to_pieces(
    tree: Tree, trunk: list[int]
) -> None:
    with tree.writer() as w:
        ids = append_chain(w, trunk[-1], 200)
    tree.path(trunk[-1])
    assert max(tree.path(leaf)["id"].num_chunks for leaf in ids) < 100
