"""One of three stores goes back to before a takeover. It held no copy of the new owner's log. `recover` runs before any node, and
finds no loss. Some trees then lack acknowledged nodes, which the log has twice.

Promise, docs/reference/limits.md: `recover` takes such a takeover's appends from the logs.
Cause: the search of the logs looked only at slots with one copy. A log lies in two of the stores.
Right: each tree has all its nodes. The control takes back a store that held a copy.
"""

# By hand: the hash of the keys decides which trees are hit

from rig_stripes import *


class ThreeStores(TwoStores):
    count = 3


c = ThreeStores({**KEYS, "ROOTLINE_REPLICA_LAG": "900"})
names, pool = [f"t{n}" for n in range(48)], ThreadPoolExecutor(8)
list(pool.map(lambda name: Chain(c.url, name).grow(2), names))
c.copy()
earlier = {slot for store in c.stores for slot in stored_slots(store)}
c.go_back()
list(pool.map(lambda name: Chain(c.url, name).grow(3), names))
c.go_back([bool(set(stored_slots(store)) - earlier) for store in c.stores].index(CONTROL))
for process in c.processes[:2]:
    process.kill()
code, said = c.run("recover")
assert "gave up" not in said, said
c.go_back()
short = {name: count for name in names if (count := counted(c.url, name)) == 2}
verdict(short, f"`recover` exits with {code} and gives nothing up, but of 5 nodes {short} are left")
