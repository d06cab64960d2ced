"""A description counts nodes of one partition whose parents in another it leaves out, so it shows a tree that never existed.

The promise: each query reads one committed snapshot. `GET …/counts` keeps it in the same runs.

The cause: `describe` adds up the views of `prove_all`, each of its own moment, and takes no `snapshot`. Other queries extend the view of
a partition whose manifest is slow to read. No acknowledged node is missed.

The right result: in a chain whose nodes alternate between two partitions, their counts differ by one at most.
`--control` asks for the counts instead.
"""

# Open: a description counts children without parents
# By hand: it times something, or takes much of the machine
from rig_owners import *

store, is_slow = start_store(), False
ingest = start_node("ingest", store).url


def delay(_, path, __):
    if is_slow and partition_of(path) == 1:
        time.sleep(1)


query = start_node("query", Proxy(store, delay).url).url
must(ingest, "PUT", "/v1/trees/t?partitions=2")
gaps, is_over = [], False


def grow(firsts):
    parent, number = None, 0
    while not is_over:
        for kind, first in zip("ab", firsts):
            append(ingest, "t", [node(first + number, parent, (kind + str(firsts[0]), ""))])
            parent = first + number
        number += 1


def ask():
    reply = must(query, "GET", "/v1/trees/t/counts" if CONTROL else "/v1/trees/t")
    counts = (
        {group["kind"]: group["count"] for group in reply["groups"]} if CONTROL else reply["events_by_kind"]
    )
    gaps.extend(counts.get(f"a{first}", 0) - counts.get(f"b{first}", 0) for first, _ in chains)


def look_up():
    """Of a node that the second partition does not have yet."""
    while not is_over:
        others = [pool.submit(call, query, "GET", f"/v1/trees/t/nodes/{chains[0][1] + 10**6}/path")]
        time.sleep(0.3)
    others[0].result()


chains = [(stream(ingest, "t"), stream(ingest, "t")) for _ in range(6)]
with ThreadPoolExecutor(32) as pool:
    writers = [pool.submit(grow, firsts) for firsts in chains]
    time.sleep(2)
    others = [*writers, pool.submit(look_up)]
    is_slow = True
    for _ in range(4):
        ask()
    is_over = True
    for each in others:
        each.result()
wrong = [gap for gap in gaps if gap not in (0, 1)]
verdict(
    wrong, f"{len(wrong)} of {len(gaps)} chains were counted with nodes but not their parents: {wrong[:8]}"
)
