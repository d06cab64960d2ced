import multiprocessing
import random
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from cluster import Cluster, append_chain
from proxy import Answer, Call, Proxy, refusal

import rootline
from rootline import BadRequest, TooLarge, Tree

MIB = 1 << 20


def test_a_node_is_readable_and_a_parent_for_others_once_durable(tree: Tree) -> None:
    with tree.writer(linger=3600) as first, tree.writer() as second:
        root = first.append(None, [("log", "boot")])
        assert (root, first.durable_until) == (first.first_id, first.first_id)
        first.wait_durable(root)
        assert first.durable_until == root + 1
        child = second.append(root)
        second.wait_durable()
        assert tree.path(child)["id"].to_pylist() == [root, child]
        with pytest.raises(BadRequest, match="not appended by this writer"):
            first.wait_durable(child)
    with pytest.raises(BadRequest, match="closed"):
        first.append(root)


def test_a_lone_node_is_sent_without_anyone_waiting_for_it(tree: Tree, proxy: Proxy) -> None:
    with rootline.Client(proxy.url).tree(tree.name).writer() as w:
        sent = threading.Event()

        def watch(call: Call) -> Answer:
            sent.set()
            return call.forward()

        proxy.rule = watch
        w.append(None)
        assert sent.wait(30)


def test_threads_share_a_writer(tree: Tree) -> None:
    with tree.writer(batch_bytes=20_000) as w, ThreadPoolExecutor(4) as threads:
        chains = list(threads.map(lambda _: append_chain(w, None, 3000), range(4)))
    for chain in chains:
        assert tree.path(chain[-1])["id"].to_pylist() == chain


@pytest.mark.parametrize(
    ("node", "error", "message"),
    [
        ({"events": ("log", "boot")}, TypeError, "list of"),
        ({"events": [("log", 5)]}, TypeError, "body"),
        ({"events": [(5, "boot")]}, TypeError, "kind"),
        ({"events": [("log", "boot", 1.5)]}, TypeError, "integer"),
        ({"events": [{"kind": "log", "text": "boot"}]}, TypeError, "text"),
        ({"events": [("log", "boot", 2**63)]}, BadRequest, "64 bits"),
        ({"events": [("log", "\ud800")]}, UnicodeError, "surrogate"),
        ({"events": [("a,b", "")]}, BadRequest, "comma"),
        ({"events": [("é" * 128, "")]}, TooLarge, "256 bytes"),
        ({"events": [("log", bytes(4 * MIB + 1))]}, TooLarge, "a body"),
        ({"events": [("log", bytes(4 * MIB))] * 16}, TooLarge, "a node"),
        ({"events": [("log", "")] * 65_537}, TooLarge, "65,537 events"),
        ({"key": "k" * 1025}, TooLarge, "a key"),
        ({"key": 7}, TypeError, "key"),
        ({"parent": -1}, BadRequest, "not a node id"),
        ({"parent": "7"}, rootline.UnknownNode, "integer"),
        ({"parent": 7.0}, TypeError, "integer"),
        ({"events": [("log", {"a": float("nan")})]}, ValueError, "JSON"),
        ({"events": [("log", {"a": {1}})]}, TypeError, "JSON"),
    ],
)
def test_a_bad_node_is_refused_at_once_and_spoils_nothing(
    tree: Tree, node: dict[str, Any], error: type[Exception], message: str
) -> None:
    with tree.writer() as w:
        root = w.append(None)
        with pytest.raises(error, match=message):
            w.append(**{"parent": root, **node})
        leaf = w.append(root)
    assert tree.path(leaf)["id"].to_pylist() == [root, root + 1]


def test_nodes_at_the_limits_are_saved(tree: Tree) -> None:
    with tree.writer(batch_bytes=32 * MIB, linger=3600) as w:
        big = w.append(None, [("k" * 255, bytes(4 * MIB))], key="k" * 1024)
        busy = w.append(big, [("tick", "")] * 65_536)
        with pytest.raises(BadRequest, match="not been appended"):
            w.append(busy + 1)
        for _ in range(70_000):  # More than one batch may hold.
            leaf = w.append(busy)
    events = rootline.events(tree.path(leaf))
    assert (events.num_rows, events["body"][0].as_py()) == (65_537, bytes(4 * MIB))


def test_changing_a_buffer_after_the_append_changes_nothing(tree: Tree) -> None:
    body = bytearray(b"before")
    events: list[Any] = [("log", body)]
    with tree.writer(linger=3600) as w:
        node = w.append(None, events)
        body[:] = b"after"
        events.clear()
    assert rootline.events(tree.path(node))["body"].to_pylist() == [b"before"]


def test_a_dict_is_stored_as_json(tree: Tree) -> None:
    state: dict[str, Any] = {"term": 3, "leader": "é", "log": [None]}
    with tree.writer(linger=3600) as w:
        node = w.append(None, [("state", state), {"kind": "state", "body": {}}])
        state.clear()
    bodies = rootline.events(tree.path(node), text=True)["body"].to_pylist()
    assert bodies == ['{"term":3,"leader":"é","log":[null]}', "{}"]


def test_batches_are_cut_to_pass_a_proxys_limit_and_a_node_past_it_is_an_error(
    tree: Tree, proxy: Proxy
) -> None:
    proxy.rule = lambda call: Answer(413, {}, b"<html>") if len(call.body) > 50_000 else call.forward()
    w = rootline.Client(proxy.url).tree(tree.name).writer(batch_bytes=400_000, linger=3600)
    bodies, node = [bytes([step % 256]) * (step * 37 % 2000) for step in range(5000)], None
    for body in bodies:
        node = leaf = w.append(node, [("log", body)])
    w.wait_durable()
    assert rootline.events(tree.path(leaf))["body"].to_pylist() == bodies
    assert 0 < sum(len(call.body) > 50_000 for call in proxy.calls) < 60, "the limit was not learned"

    w.append(None, [("log", bytes(50_000))])
    with pytest.raises(TooLarge, match="413"):
        w.close()


def test_lost_replies_and_refusals_are_retried_with_the_same_bytes(tree: Tree, proxy: Proxy) -> None:
    attempts: dict[bytes, int] = {}
    rng = random.Random(1)

    def misbehave(call: Call) -> Answer | None:
        attempts[call.body] = attempts.get(call.body, 0) + 1
        if attempts[call.body] > 1:
            return call.forward()
        if rng.random() < 0.5:
            call.forward()
            return None
        return rng.choice([refusal(429, "overloaded"), Answer(502, {}, b"<h1>Bad Gateway</h1>")])

    with rootline.Client(proxy.url).tree(tree.name).writer(batch_bytes=50_000) as w:
        proxy.rule = misbehave
        ids = append_chain(w, None, 10_000)
    assert len(attempts) > 8
    assert min(attempts.values()) >= 2
    assert tree.path(ids[-1])["id"].to_pylist() == ids
    assert tree.describe().nodes == 10_000


def test_batches_behind_one_that_an_overloaded_node_refused_wait_until_it_is_saved(
    tree: Tree, proxy: Proxy
) -> None:
    bodies: list[bytes] = []

    def refuse_at_first(call: Call) -> Answer:
        bodies.append(call.body)
        return refusal(429, "overloaded") if len(bodies) <= 10 else call.forward()

    with rootline.Client(proxy.url).tree(tree.name).writer(batch_bytes=1500, in_flight=4) as w:
        proxy.rule = refuse_at_first
        for number in range(4):
            w.append(None, [("log", b"%d" % number * 1000)])
    assert all(b"0" * 1000 in body for body in bodies[8:11])
    assert tree.describe().nodes == 4


def test_an_outage_fills_a_bounded_window_and_then_the_same_call_succeeds(tree: Tree, proxy: Proxy) -> None:
    batches = set()

    def refuse(call: Call) -> Answer:
        batches.add(call.body)
        return refusal(429, "overloaded")

    client = rootline.Client(proxy.url, retry_for=3)
    with client.tree(tree.name).writer(batch_bytes=10_500, in_flight=3, linger=3600) as w:
        proxy.rule = refuse
        events = [("log", bytes(1000))]
        ids = [w.append(None, events) for _ in range(4 * 10)]
        with pytest.raises(rootline.Overloaded, match="no node was saved for 3 s"):
            w.append(None, events)
        with pytest.raises(rootline.RetryableError):
            w.wait_durable(ids[0], timeout=0)
        assert (len(batches), w.durable_until) == (3, w.first_id)

        proxy.rule = lambda call: call.forward()
        w.wait_durable(timeout=60)
        assert w.append(None, events) == ids[-1] + 1
    assert tree.describe().nodes == 41


def test_an_unknown_parent_ends_the_writer_and_a_seal_tells_what_is_saved(tree: Tree) -> None:
    with tree.writer() as other:
        never_appended = other.first_id
    w = tree.writer()
    root = w.append(None)
    w.wait_durable()
    w.append(never_appended)
    for call in (w.wait_durable, lambda: w.append(root), w.close):
        with pytest.raises(rootline.UnknownParent) as caught:
            call()
        assert caught.value.parent == never_appended
    assert w.durable_until == tree.seal(w.first_id) == root + 1


def test_a_sealed_stream_takes_no_more(tree: Tree) -> None:
    w = tree.writer()
    assert tree.seal(w.first_id) == w.first_id
    with pytest.raises(rootline.Conflict), w:
        w.append(None)


def test_the_last_nodes_are_saved_when_the_search_raises(tree: Tree) -> None:
    def search() -> None:
        with tree.writer(linger=3600) as w:
            w.append(None, key="last words")
            raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        search()
    assert len(tree.find_key("last words")) == 1


def test_a_writer_left_open_is_flushed_at_exit(cluster: Cluster, tree: Tree) -> None:
    script = (
        "import rootline as r, sys; r.Client(sys.argv[1]).tree(sys.argv[2]).writer(linger=99).append(None)"
    )
    subprocess.run([sys.executable, "-c", script, cluster.url, tree.name], check=True, timeout=60)
    assert tree.describe().nodes == 1


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_may_use_the_tree_but_not_the_writer(tree: Tree) -> None:
    def child() -> None:
        with pytest.raises(BadRequest, match="fork"):
            w.append(None)
        with tree.writer() as own:
            own.append(None, key="child")

    with tree.writer() as w:
        process = multiprocessing.get_context("fork").Process(target=child)
        process.start()
        process.join()
    assert (process.exitcode, len(tree.find_key("child"))) == (0, 1)
