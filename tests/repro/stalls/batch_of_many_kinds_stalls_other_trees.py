"""One writer's legal batches hold up the appends of every other tree on its ingest node, for about ten seconds each.

A fuzzer names each coverage hit by its edge, so that its tree has 30,000 kinds. It sends batches of 65,536 nodes with 110 such events each,
which is within every limit, one at a time. A light writer of another tree, under another name, sends one small node every 0.1 s. It then
gets about one acknowledgement for each heavy batch. The node has the default --memory and idle cores, and the store is well.

Promises: M12 and M10 (one tree or caller does not hold the others up; a light batch waits for at most 0.5 s of the link or one batch's
upload, which takes about a second here), and D9's bound of 1 s for appends.
Cause: crates/engine/ingest/src/ingest/owner.rs, `try_append`, takes the batch's seat in the shared log before `Draft::encode` has run.
The slot, and so every later one, waits for that one thread, and then for `index_rows::write`, which hashes all kinds once more for each
524,288 of them, in time that is quadratic. The window counts only half of the payload's bytes.
Right result: the light writer never waits for over 4 s. --control gives the same events a single kind.
"""

# Open: batch of many kinds stalls other trees
# By hand: it times something, or takes much of the machine
from rig_doors import *

NODES, EVENTS, KINDS = 65_536, 65_536 * 110, 1 if CONTROL else 30_000
c = Cluster(*SMALL)
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/heavy?partitions=1")
first, parent, light = stream(url, "heavy"), 0, LightWriter(url)
names = pa.array([f"e{kind:05}" for kind in range(KINDS)])
kinds = pa.DictionaryArray.from_arrays(
    np.random.default_rng(1).integers(0, KINDS, EVENTS).astype(np.int16), names
)
events = events_of(NODES, kinds, repeated(b"", EVENTS))
light.start()
for _ in range(3):
    began = time.time()
    must(
        url,
        "POST",
        "/v1/trees/heavy/nodes",
        arrow(first, lineage(first, NODES, parent), events),
        AS_ARROW | caller("heavy"),
    )
    print(f"a heavy batch took {time.time() - began:.1f} s")
    first, parent = first + NODES, first + NODES - 1
longest = light.end()
verdict(longest > 4, f"a small append to another tree waited {longest:.1f} s")
