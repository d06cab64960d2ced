"""Wrote the bucket `v10-release` of the format tests. ROOTLINE must name the released 0.9.0. The argument is the new folder."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/repro"))
from rig_recovery import *

DEEP_NODES = 40_000


def grow(tree, numbers, ids):
    """Node N has the key nN and the parent N - 2, or else the root. Each ten nodes have a stream."""
    for start in numbers[::10]:
        first, batch = stream(url, tree), []
        for n in range(start, start + 10):
            ids.append(first + n - start)
            event = (
                ("crash", f"no quorum for {['bob', 'eve'][n // 10 % 2]}")
                if n % 10 == 7
                else ("log", f"step {n}")
            )
            batch.append(node(ids[n], ids[max(n - 2, 0)] if n else None, event, key=f"n{n}"))
        append(url, tree, batch)
    return ids


def deepen(numbers):
    """Node N has the parent N - 20, and every 99th an event. Two named streams take turns."""
    for turn in numbers[::500]:
        first, batch = named[turn // 500 % 2] + turn // 1000 * 500, []
        for n in range(turn, turn + 500):
            deep.append(first + n - turn)
            events = [("fault", f"at {n}")] * (n % 99 == 0)
            batch.append(node(deep[n], deep[n - 20] if n >= 20 else None, *events))
        append(url, "deep", batch)


def client(*words):
    return do(*words, "--url", url)


def back_up():
    do("backup", "--all", *at(store), "--backups", LIVE)


c = small_cluster(ingest=2)
url, store = c.url("query0"), c.url("store0")
trees = {}
for tree in ("raft-closed", "raft-open", "raft-pruned"):
    must(url, "PUT", f"/v1/trees/{tree}?partitions=2")
    trees[tree] = grow(tree, range(40), [])
must(url, "PUT", "/v1/trees/deep?partitions=2")
named = [
    int(must(url, "POST", f"/v1/trees/deep/streams?name={name}")["first_id"]) for name in ("even", "odd")
]
deep = []
deepen(range(DEEP_NODES - 1000))
since = must(url, "GET", "/v1/trees/deep/export/plan")["since"]

client("rules", "raft-open", "--mask", "bob|eve")
signature = must(url, "GET", "/v1/trees/raft-open/bugs")["bugs"][0]["signature"]
client("mark", "raft-open", signature, "--status", "known")
signature = must(url, "GET", "/v1/trees/deep/bugs?kinds=fault")["bugs"][0]["signature"]
client("mark", "deep", signature, "--kinds", "fault", "--status", "fixed", "--link", "https://example.com/1")
client("copy-paths", "raft-closed", "raft-copy", "n37")
client("close", "raft-closed")
client("close", "raft-pruned")
client("retain", "raft-open", "--after", "30d", "--drop", "--yes")
client("retain", "raft-closed", "--after", "30d", "--keep", "crash", "--yes")
back_up()
client("prune", "raft-pruned", "--keep", "crash", "--yes")
assert wait_for(lambda: " 0 spans" not in do("verify", "deep", *at(store)), 100, pause=10)
# The merged slots and the pruning's original are collected.
time.sleep(90)

# These stay in the logs, on both sides of a takeover.
c.stop("compact0")
grow("raft-open", range(40, 50), trees["raft-open"])
c.stop("ingest0")
grow("raft-open", range(50, 60), trees["raft-open"])
deepen(range(DEEP_NODES - 1000, DEEP_NODES))
back_up()
for name in ("ingest1", "query0"):
    c.stop(name)
do("verify", "deep", *at(store))

for key in objects(store):
    if not key.startswith("stripe"):
        file = Path(sys.argv[1]) / key
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(call(store, "GET", f"/rootline/{key}")[1])
print("streams", named, "since", since)
