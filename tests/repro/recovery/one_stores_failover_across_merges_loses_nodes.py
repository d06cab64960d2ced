"""Trees grow to four partitions, whose nodes have parents in one another, and are merged twice. Then one of two stores fails over
to a copy from before all that. The other still has a copy of every slot.

Promises R8 (`recover` makes trees serve again) and R10 (it keeps all that the replica held).
Cause: a partition that has lost all its objects passes for an empty one, so `recover` gives up the children of its nodes.
Right: after the steps of docs/operating/recovery.md, every tree is sound and has all its nodes. The control takes no store back.
"""

# By hand: it waits for merges, and the hash of the keys decides which trees are hit

from rig_stripes import *

c = TwoStores({**KEYS, "ROOTLINE_REPLICA_LAG": "900"})
names, pool = [f"t{n}" for n in range(48)], ThreadPoolExecutor(16)


def is_merged(name):
    return not any(part["log_slots"] for part in must(c.url, "GET", f"/v1/trees/{name}/status")["partitions"])


def branch_out(trunk):
    for _ in range(4):
        side, tip = Chain(c.url, trunk.tree, 4).first, trunk.first + trunk.count - 1
        append(c.url, trunk.tree, [node(side, tip, ("log", "side"))])
        append(c.url, trunk.tree, [node(tip + 1, side, ("log", "trunk"))])
        trunk.count += 1


trunks = list(pool.map(lambda name: Chain(c.url, name).grow(2), names))
c.copy()
for _ in range(2):
    list(pool.map(branch_out, trunks))
    assert wait_for(lambda: all(map(is_merged, names)), 120)
c.go_back(*([] if CONTROL else [0]))
c.run("recover")
list(pool.map(lambda name: c.run("verify", name, "--repair"), names))
code, said = c.run("recover")
damaged = [said for code, said in pool.map(lambda name: c.run("verify", name), names) if code]
short = {name: count for name in names if (count := counted(c.url, name)) != 18}
verdict(
    code or damaged or short, f"recover exits with {code}; of 18 nodes, {short} are left; damage: {damaged}"
)
