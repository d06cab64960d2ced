"""Times the Python client on a running cluster: `python benchmarks/speed.py [TREE]`.

It appends one deep path to TREE, which it leaves in place, and then reads that path.
"""

import random
import statistics
import sys
import time
from collections.abc import Callable

import rootline

NODES, DEPTH = 2_000_000, 400_000


def write(tree: rootline.Tree) -> int:
    """Chains of DEPTH nodes, each with a 64-byte log line, 1% with a fault too. Returns the last leaf."""
    rng = random.Random(1)
    lines = [
        f"request {rng.randbytes(16).hex()} took {rng.randrange(10**6):>12} micros" for _ in range(NODES)
    ]
    started, node = time.perf_counter(), 0
    with tree.writer() as w:
        for step, line in enumerate(lines):
            events = [("log", line, step)]
            if step % 100 == 0:
                events.append(("fault", "dropped a packet", step))
            node = w.append(node if step % DEPTH else None, events)
    print(f"append, durable: {NODES / (time.perf_counter() - started):,.0f} nodes/s; leaf {node}")
    return node


def report(name: str, call: Callable[[], object]) -> None:
    times = []
    for _ in range(11):
        started = time.perf_counter()
        call()
        times.append(1000 * (time.perf_counter() - started))
    print(f"{name}: first {times[0]:.1f} ms, then a median of {statistics.median(times[1:]):.1f} ms")


if __name__ == "__main__":
    tree = rootline.Client().create_tree(sys.argv[1] if len(sys.argv) > 1 else "python-speed")
    leaf = write(tree)
    while (description := tree.describe()).merge_lag_s or description.pack_lag_s:
        time.sleep(0.5)
    report("path, all events", lambda: tree.path(leaf))
    report("path, faults", lambda: tree.path(leaf, kinds="fault"))
    report("path, last 200 faults", lambda: tree.path(leaf, kinds="fault", matching_only=True, last=200))
    report("search, 100 faults", lambda: tree.search("fault", limit=100))
    path = tree.path(leaf)
    report("one row for each event", lambda: rootline.events(path, text=True))
