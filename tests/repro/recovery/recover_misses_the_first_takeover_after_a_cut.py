"""`recover` has given up a lost slot. The nodes start and acknowledge appends, and then one of two stores goes back to just after
that recovery. `recover` runs before any node and finds no gap, but some trees lack those appends, which the log still has.

Promise, docs/reference/limits.md: `recover` takes such a takeover's appends from the logs.
Cause: `was_cut_here` in crates/engine/src/log/partition/rebuild.rs adds no epoch where the last recovery has cut, which is also
where the next owner begins.
Right: each tree has all its nodes, or the new loss is reported. The control loses no slot, so the first `recover` cuts nothing.
"""

# Open: `recover` silently misses a lost takeover that begins where an earlier recovery cut
# By hand: the hash of the keys decides which trees are hit

from rig_stripes import *

c = TwoStores({**KEYS, "ROOTLINE_REPLICA_LAG": "900"})
names, pool = [f"t{n}" for n in range(32)], ThreadPoolExecutor(32)


def slots():
    return {slot for store in c.stores for slot in stored_slots(store)}


def recover_alone():
    for process in c.processes[:2]:
        process.kill(), process.wait()
    return c.run("recover")


chains = list(pool.map(lambda name: Chain(c.url, name).grow(2), names))
earlier = slots()
if not CONTROL:
    list(pool.map(Chain.grow, chains))
    later = slots() - earlier
    for store in c.stores:
        lose(store, *later)
code, said = recover_alone()
assert code == 0 and ("gave up" in said) != CONTROL, said
c.copy()
c.go_back()
list(pool.map(lambda name: Chain(c.url, name).grow(3), names))
c.go_back(0)
code, said = recover_alone()
c.go_back()
unreported = [name for name in names if f"{name}: its logs have no gap" in said.splitlines()]
short = [name for name in unreported if counted(c.url, name) == 2]
verdict(short, f"`recover` exits with {code} and finds no gap in {short}, but they have 2 of their 5 nodes")
