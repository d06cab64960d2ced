"""Passing nodes, trees and clients to other workers."""

import asyncio
import multiprocessing
import pickle
import queue
from concurrent import futures
from concurrent.futures import Future, ProcessPoolExecutor

import pytest
from proxy import Proxy, refusal

import rootline
from rootline import Client, Tree, keys


def test_callbacks_run_once_their_nodes_can_be_read(tree: Tree) -> None:
    readable: list[int] = []
    with tree.writer(batch_bytes=200) as w:
        ids = [w.append(None) for _ in range(40)]
        w.durable(ids[-1]).cancel()
        for node in ids:
            w.durable(node).add_done_callback(
                lambda saved: readable.append(tree.path(saved.result())["id"][0].as_py())
            )
        with pytest.raises(rootline.BadRequest, match="not appended by this writer"):
            w.durable(ids[-1] + 1)
    assert sorted(readable) == ids
    assert w.durable(ids[0]).result(0) == ids[0]


def test_a_callback_lets_its_batch_fill_and_waiting_sends_it(tree: Tree, proxy: Proxy) -> None:
    handed: queue.Queue[int] = queue.Queue()
    with Client(proxy.url).tree(tree.name).writer(linger=3600) as w:
        for _ in range(100):
            last = w.durable(w.append(None))
            last.add_done_callback(lambda saved: handed.put(saved.result()))
        assert last.result(60) == w.first_id + 99
    assert list(handed.queue) == list(range(w.first_id, w.first_id + 100))
    assert sum(call.target.endswith("/nodes") for call in proxy.calls) == 1


def test_a_callback_may_append_while_the_writer_closes(tree: Tree) -> None:
    def add_children(saved: Future[int]) -> None:
        for _ in range(5):
            w.append(saved.result())

    with tree.writer(in_flight=1, batch_bytes=50, linger=3600) as w:
        w.durable(w.append(None)).add_done_callback(add_children)
    assert tree.describe().nodes == 6


def test_closing_raises_for_a_callback_that_failed_and_the_others_still_run(tree: Tree) -> None:
    w, full, last = tree.writer(linger=3600), queue.Queue[int](maxsize=1), queue.Queue[int]()
    for _ in range(2):
        w.durable(w.append(None)).add_done_callback(lambda saved: full.put_nowait(saved.result()))
    w.durable(w.append(None)).add_done_callback(lambda saved: last.put(saved.result()))
    with pytest.raises(rootline.CallbackFailed) as raised:
        w.close()
    w.abandon()
    assert isinstance(raised.value.__cause__, queue.Full)
    assert (last.get_nowait(), w.durable_until) == (w.first_id + 2, w.first_id + 3)


def test_a_future_can_be_awaited_and_gives_the_writers_failure(tree: Tree, proxy: Proxy) -> None:
    w = Client(proxy.url).tree(tree.name).writer(linger=3600)

    async def search() -> None:
        ids = [w.append(None) for _ in range(3)]
        assert [await w.durable(node) for node in ids] == ids
        assert await asyncio.gather(*map(asyncio.wrap_future, map(w.durable, ids))) == ids
        proxy.rule = lambda call: refusal(409, "conflict")
        await w.durable(w.append(None))

    with pytest.raises(rootline.Conflict):
        asyncio.run(search())
    assert isinstance(w.durable(w.first_id + 3).exception(0), rootline.Conflict)
    with pytest.raises(rootline.Conflict):
        w.close()


def test_a_used_tree_and_client_go_to_another_process(client: Client, tree: Tree) -> None:
    with tree.writer() as w:
        node = w.append(None, key="root")
        with pytest.raises(TypeError, match="pass its tree"):
            pickle.dumps(w)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as worker:
        assert worker.submit(tree.node, "root").result() == node
        assert tree.name in worker.submit(client.trees).result()


def test_a_key_works_wherever_an_id_does(tree: Tree) -> None:
    with tree.writer(linger=3600) as w:
        root = w.append(None, key="root")
        left = w.append("root", key="left")
        assert w.durable_until == w.first_id
        w.wait_durable("left")
        assert w.durable("left").result(0) == left
    with tree.writer(linger=3600) as w:
        right = w.append("root", key="right")
        w.append("right", key="twin")
        w.append("right", key="twin")
        with pytest.raises(rootline.AmbiguousKey):
            w.append("twin")
        with pytest.raises(rootline.UnknownNode, match="an id is an integer"):
            w.append(str(root))
    assert tree.path("left")["id"].to_pylist() == [root, left]
    assert tree.path(tree.path(right)["key"][-1])["id"].to_pylist() == [root, right]
    assert tree.common_ancestor(["left", right]) == tree.diff("left", "right").ancestor
    assert tree.common_ancestor(["left", right]) == rootline.CommonAncestor(root, 0)
    with pytest.raises(TypeError, match="list"):
        tree.common_ancestor("left")


def test_a_key_that_the_writer_forgot_before_it_was_saved_is_found(
    tree: Tree, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(keys, "RECENT_KEYS", 2)
    with tree.writer(linger=3600) as w:
        ids = [w.append(None, key=f"k{number}") for number in range(7)]
        children = [w.append(f"k{number}") for number in range(7)]
    assert [tree.path(child)["id"][0].as_py() for child in children] == ids


def test_two_writers_pass_a_state_back_and_forth_without_waiting(tree: Tree) -> None:
    ids = list[int]()
    with tree.writer(wait_for_parents=True) as a, tree.writer(wait_for_parents=True) as b:
        for w in [a, a, b, b, b] * 20:
            ids.append(w.append(ids[-1] if ids else None))
    assert tree.path(ids[-1])["id"].to_pylist() == ids


def test_a_parent_that_does_not_come_is_pending_until_its_stream_is_sealed(
    tree: Tree, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("rootline.streams.PARENT_WAIT_MS", 10)
    with tree.writer() as dead:
        w = tree.writer(wait_for_parents=True)
        w.append(dead.first_id)
        while not w._outbox._senders.last_setback:
            with pytest.raises(rootline.RetryableError):
                w.wait_durable(timeout=0.1)
        with pytest.raises(rootline.ParentPending):
            w.wait_durable(timeout=0)
        tree.seal(dead.first_id)
        with pytest.raises(rootline.UnknownParent):
            w.close()


def test_a_parent_that_another_writer_waits_for_does_not_linger(tree: Tree) -> None:
    with tree.writer(linger=3600) as w, tree.writer(wait_for_parents=True) as other:
        other.append(w.append(None))
    assert tree.describe().nodes == 2


def test_no_way_of_waiting_for_a_future_lets_its_node_linger(tree: Tree) -> None:
    async def wrap(saved: rootline.Durable) -> int:
        return await asyncio.wait_for(asyncio.wrap_future(saved), 30)

    with tree.writer(linger=3600) as w:
        assert futures.wait([w.durable(w.append(None))], 30).done
        assert list(futures.as_completed([w.durable(w.append(None))], 30))
        assert asyncio.run(wrap(w.durable(w.append(None)))) == w.first_id + 2
