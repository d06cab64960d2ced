"""Times handing states between workers on a running cluster: `python benchmarks/hand_over.py [TREE]`.

Each worker has a writer. It takes a state from a shared queue, extends it by a rollout, and gives the last
node back once that is durable. Every lineage's path is checked afterwards.
"""

import queue
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import rootline

WORKERS, LINEAGES, ROLLOUT_NODES, SECONDS = 4, 2000, 20, 5
#: Calls back with a node's id once it is durable.
HandOver = Callable[[rootline.Writer, int, Callable[[int], None]], None]


def by_waiting(w: rootline.Writer, node: int, give: Callable[[int], None]) -> None:
    w.wait_durable(node)
    give(node)


def by_callback(w: rootline.Writer, node: int, give: Callable[[int], None]) -> None:
    w.durable(node).add_done_callback(lambda saved: give(saved.result()))


def measure(tree: rootline.Tree, hand_over: HandOver) -> float:
    states: queue.SimpleQueue[tuple[int | None, int]] = queue.SimpleQueue()
    for _ in range(LINEAGES):
        states.put((None, 0))
    started = time.perf_counter()

    def rollout(w: rootline.Writer) -> None:
        node, length = states.get()
        for step in range(ROLLOUT_NODES):
            node = last = w.append(node, [("log", "a line of the simulation's log", step)])
        hand_over(w, last, lambda saved: states.put((saved, length + ROLLOUT_NODES)))

    def work(_: int) -> None:
        with tree.writer() as w:
            while time.perf_counter() < started + SECONDS:
                rollout(w)

    with ThreadPoolExecutor(WORKERS) as threads:
        list(threads.map(work, range(WORKERS)))
        seconds = time.perf_counter() - started
        ends = [states.get_nowait() for _ in range(LINEAGES)]
        found = threads.map(lambda end: 0 if end[0] is None else len(tree.path(end[0], kinds=[])), ends)
        assert list(found) == [length for _, length in ends]
    return sum(length for _, length in ends) / ROLLOUT_NODES / seconds


if __name__ == "__main__":
    tree = rootline.Client().create_tree(sys.argv[1] if len(sys.argv) > 1 else "python-hand-over")
    for way in (by_waiting, by_callback):
        print(f"{way.__name__}: {measure(tree, way):,.0f} hand-overs/s")
