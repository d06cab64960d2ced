"""A signal handler or a destructor can run between any two bytecodes, and use the writer there or raise."""

import asyncio
import concurrent.futures
import functools
import gc
import math
import random
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from types import FrameType
from typing import Any, TypeVar

import pytest
from proxy import Answer, Call, Proxy, refusal

import rootline
from rootline import Client, Tree

T = TypeVar("T")


class Interrupt(BaseException):
    pass


def interrupt() -> None:
    raise Interrupt


def interrupted(call: Callable[[], T], at: int, handler: Callable[[], object]) -> T | None:
    """Runs `handler` before the bytecode number `at` of `call`, if that has so many."""
    left = at

    def trace(frame: FrameType, event: str, _: object) -> Any:
        nonlocal left
        frame.f_trace_opcodes = True
        if event == "opcode" and (left := left - 1) == 0:
            handler()
        return trace

    sys._getframe().f_trace_opcodes = True  # Python 3.12 needs this before the tracing starts.
    sys.settrace(trace)
    try:
        return call()
    except Interrupt:
        return None
    finally:
        sys.settrace(None)


def without_hanging(call: Callable[[], object]) -> None:
    ended: concurrent.futures.Future[object] = concurrent.futures.Future()

    def run() -> None:
        try:
            ended.set_result(call())
        except BaseException as error:
            ended.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    ended.result(300)


@pytest.mark.parametrize("seed", range(4))
def test_an_id_is_its_nodes_wherever_the_writer_is_interrupted(tree: Tree, seed: int) -> None:
    rng, w = random.Random(seed), tree.writer(batch_bytes=400, in_flight=2)
    given = list[tuple[int, int | None, str]]([(w.append(None, [("log", "root")], key="root"), None, "root")])
    asked, handed, handled = list[int](), list[concurrent.futures.Future[int]](), list[None]()

    def append() -> None:
        (parent, _, key), name = rng.choice(given), f"{rng.random()}"
        node = w.append(parent if rng.random() < 0.5 else key, [("log", name)], key=name)
        given.append((node, parent, name))

    def hand_over() -> None:
        node = given[-1][0]
        # A callback in C, so that the interrupt does not fail it.
        w.durable(node).add_done_callback(handed.append)
        asked.append(node)

    def wait() -> None:
        node = given[-1][0]
        w.wait_durable() if rng.random() < 0.5 else w.durable(node).result()
        assert w.durable_until > node

    def handler() -> None:
        handled.append(None)
        rng.choices([interrupt, append, hand_over, wait], [8, 8, 2, 1])[0]()

    def search() -> None:
        for _ in range(1500):
            interrupted(rng.choices([append, hand_over, wait], [20, 5, 1])[0], rng.randint(1, 450), handler)
        for _ in range(20):
            with suppress(rootline.CallbackFailed):
                interrupted(w.close, rng.randint(1, 300), interrupt)
        with suppress(rootline.CallbackFailed):
            w.close()
        w.abandon()

    without_hanging(search)
    rows = tree.export().read_all().to_pylist()
    saved = {(row["id"], row["parent"], row["key"]) for row in rows}
    assert len(handled) > 500
    assert set(given) <= saved
    assert len({node for node, _, _ in given}) == len(given)
    assert all(row["events"][0]["body"].decode() == row["key"] for row in rows)
    assert set(asked) <= {future.result(0) for future in handed}


def test_a_node_that_meets_a_close_is_saved_or_refused(tree: Tree) -> None:
    def meet(at: int, close_is_outer: bool) -> None:
        w, given = tree.writer(in_flight=1), []

        def append() -> None:
            with suppress(rootline.BadRequest):
                given.append(w.append(None))

        calls = (w.close, append) if close_is_outer else (append, w.close)
        interrupted(calls[0], at, calls[1])
        w.close()
        assert tree.seal(w.first_id) == w.durable_until == w.first_id + len(given)

    for at in range(1, 280, 3):
        for close_is_outer in (True, False):
            without_hanging(functools.partial(meet, at, close_is_outer))


def test_a_callback_that_meets_a_close_runs_and_holds_up_no_later_close(tree: Tree) -> None:
    def meet(at: int) -> None:
        w, handed = tree.writer(in_flight=1, linger=math.inf), list[object]()
        future = w.durable(w.append(None))

        def close() -> None:
            w.close()
            w._outbox.callbacks.thread.join()

        interrupted(lambda: future.add_done_callback(handed.append), at, close)
        w.close()
        assert handed == [future]

    for at in range(1, 200, 3):
        without_hanging(functools.partial(meet, at))


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")  # It meets destructors too.
def test_an_interrupted_query_leaves_the_client_sound(tree: Tree) -> None:
    with tree.writer() as w:
        ids = {key: w.append(None, key=key) for key in "ab"}

    def ask() -> None:
        # The connection is taken early in a call, and given back late.
        for at in range(1, 14_000, 4):
            interrupted(lambda: tree.find_key("a"), at, interrupt)
            assert tree.find_key("b") == [ids["b"]]

    without_hanging(ask)


def test_a_close_returns_only_once_the_nodes_are_saved_however_often_it_is_called(
    tree: Tree, proxy: Proxy
) -> None:
    w = Client(proxy.url, retry_for=1).tree(tree.name).writer()
    proxy.rule = lambda call: refusal(503, "unavailable")
    w.append(None)
    for _ in range(2):
        with pytest.raises(rootline.Unavailable):
            w.close()
    proxy.rule = lambda call: call.forward()
    w.wait_durable(timeout=60)
    w.close()
    assert tree.describe().nodes == 1

    w = tree.writer()
    w.append(w.first_id - 1)
    for _ in range(2):
        with pytest.raises(rootline.FinalError):
            w.close()


def test_a_callback_can_wait_for_another_future(tree: Tree) -> None:
    waited: list[int] = []

    async def awaited(future: rootline.Durable) -> int:
        return await future

    def mark(_: object) -> None:
        waited.append(w.durable(w.append(None)).result())
        waited.append(asyncio.run(awaited(w.durable(w.append(None)))))
        future = w.durable(w.append(None))
        w.wait_durable()
        waited.append(concurrent.futures.wait([future]).done.pop().result())

    w = tree.writer(linger=3600)
    w.durable(w.append(None)).add_done_callback(mark)
    without_hanging(w.close)
    assert waited == [w.first_id + 1, w.first_id + 2, w.first_id + 3]


def test_a_destructor_on_the_writers_own_thread_can_fill_batches(
    tree: Tree, monkeypatch: pytest.MonkeyPatch
) -> None:
    class Run:
        def __del__(self) -> None:
            given.extend(w.append(None) for _ in range(5))

    def encode(batch: Any) -> Any:
        runs.clear()
        gc.collect()
        return real_encode(batch)

    runs, given, real_encode = [Run()], list[int](), rootline.batch.Batch.encode
    monkeypatch.setattr(rootline.batch.Batch, "encode", encode)
    w = tree.writer(batch_bytes=1, in_flight=1)
    w.wait_durable(w.append(None), timeout=20)
    w.close()
    assert (len(given), tree.describe().nodes) == (5, 6)


def test_a_writer_can_linger_for_ever(tree: Tree) -> None:
    with tree.writer(linger=math.inf) as w:
        node = w.append(None)
        saved = w.durable(node)
        time.sleep(0.3)
        assert not saved.done()
    assert tree.describe().nodes == 1


def test_batches_that_fail_together_on_a_narrow_link_go_one_by_one(tree: Tree, proxy: Proxy) -> None:
    on_link: dict[int, bool] = {}

    def share_the_link(call: Call) -> Answer:
        on_link[id(call)] = False
        threading.Event().wait(0.05)
        # An upload takes longer than any pause between attempts, and fails if it meets another.
        for _ in range(32):
            on_link[id(call)] |= len(on_link) > 1
            threading.Event().wait(0.05)
        return refusal(503, "unavailable") if on_link.pop(id(call)) else call.forward()

    with Client(proxy.url).tree(tree.name).writer(batch_bytes=1, in_flight=4) as w:
        proxy.rule = share_the_link
        for _ in range(4):
            w.append(None)
        try:
            w.wait_durable(w.first_id, timeout=20)
        finally:
            proxy.rule = lambda call: call.forward()
    assert tree.describe().nodes == 4
