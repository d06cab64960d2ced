"""One burst: many path queries at the same moment through the Python client, checked once all are answered."""

import multiprocessing
import os
import queue
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pyarrow as pa
import rootline
from tree import NAME, Tree

CORES = len(os.sched_getaffinity(0))
TIMEOUT_S = 300


@dataclass(frozen=True)
class Burst:
    kinds: str
    connections: int
    processes: int


@dataclass
class Answer:
    ended: float
    cost: rootline.PathSummary
    right: bool


@dataclass
class Outcome:
    began: float
    cpu_s: float
    answers: list[Answer]


def run(addresses: list[str], tree: Tree, leaves: list[int], burst: Burst) -> Outcome:
    """The queries share the connections, so latency includes the wait for one.

    The clients' caches, in memory and on disk, start empty. Answers are checked for those leaves whose digests the tree has.
    """
    fork = multiprocessing.get_context("fork")
    together = fork.Barrier(burst.processes, timeout=TIMEOUT_S)
    outcomes: multiprocessing.Queue[Outcome] = fork.Queue()
    cache = tempfile.TemporaryDirectory()
    kinds = None if burst.kinds == "all" else burst.kinds

    def process(number: int) -> None:
        url = f"http://{addresses[number % len(addresses)]}"
        os.environ["ROOTLINE_PATH_CACHE"] = cache.name
        client = rootline.Client(url)
        remote, threads = client.tree(NAME), len(range(number, burst.connections, burst.processes))
        waiting: queue.SimpleQueue[int | None] = queue.SimpleQueue()
        for leaf in [*leaves[number :: burst.processes], *[None] * threads]:
            waiting.put(leaf)
        got: dict[int, tuple[pa.Table, float]] = {}
        outcome = Outcome(0, 0, [])

        def begin() -> None:
            together.wait()
            outcome.began, outcome.cpu_s = time.monotonic(), time.process_time()

        gate = threading.Barrier(threads, begin)

        def work(_: int) -> None:
            gate.wait()
            while (leaf := waiting.get()) is not None:
                got[leaf] = remote.path(tree.first_id + leaf, kinds=kinds), time.monotonic()

        def check(leaf: int) -> Answer:
            path, ended = got.pop(leaf)
            right = leaf in tree.leaves and tree.is_right(path, burst.kinds, leaf)
            return Answer(ended, rootline.summary(path), right)

        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(work, range(threads)))
        outcome.cpu_s = time.process_time() - outcome.cpu_s
        together.wait()
        with ThreadPoolExecutor(CORES // burst.processes) as pool:
            outcome.answers = list(pool.map(check, list(got)))
        outcomes.put(outcome)

    clients = [fork.Process(target=process, args=(number,), daemon=True) for number in range(burst.processes)]
    for client in clients:
        client.start()
    parts = [outcomes.get(timeout=TIMEOUT_S) for _ in clients]
    for client in clients:
        client.join()
    cache.cleanup()
    answers = [answer for part in parts for answer in part.answers]
    return Outcome(min(part.began for part in parts), sum(part.cpu_s for part in parts), answers)
