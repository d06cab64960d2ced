"""One of two stores goes back to before a takeover. The trees that read as they did then are closed. `recover` adds nodes to them.

Promise E1: closing is final.
Cause: `add_epochs_from_logs` in crates/engine/src/log/partition/rebuild.rs adds epochs whether or not the tree is closed, and a
close does not look for them.
Right: a closed tree keeps its count, or the close is refused until `recover` has run. The control recovers before it closes.
"""

# Open: `recover` adds the nodes of a lost takeover to a tree that has been closed since
# By hand: the hash of the keys decides which trees are hit

from rig_stripes import *

c = TwoStores({**KEYS, "ROOTLINE_REPLICA_LAG": "900"})
names, pool = [f"t{n}" for n in range(24)], ThreadPoolExecutor(8)
list(pool.map(lambda name: Chain(c.url, name).grow(2), names))
c.copy()
c.go_back()
list(pool.map(lambda name: Chain(c.url, name).grow(3), names))
c.go_back(0)
short = [name for name in names if counted(c.url, name) == 2]
assert short, "by chance no tree has lost all small objects of its takeover"
if CONTROL:
    c.run("recover", *short)
closed = [name for name in short if final(c.url, "POST", f"/v1/trees/{name}/close")[0] == 200]
before = [counted(c.url, name) for name in closed]
c.run("recover", *short)
after = [counted(c.url, name) for name in closed]
verdict(before != after, f"the counts of closed trees have gone from {before} to {after}")
