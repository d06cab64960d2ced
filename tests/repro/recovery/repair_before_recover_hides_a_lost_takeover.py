"""One of two stores goes back to before a takeover. The operator runs `verify --repair` on the trees, as docs/operating/recovery.md advises
first for `corrupt`, and then `recover`, before any node starts. Some trees lack acknowledged nodes that the logs have, and nothing
says so.

Promise, docs/reference/limits.md: `recover` takes such a takeover's appends from the logs.
Cause: the search of the logs looked only at slots with one copy, and the repair of any tree in the
same log had written their second.
Right: each tree has all its nodes. The control recovers first.
"""

# By hand: the hash of the keys decides which trees are hit

from rig_stripes import *

c = TwoStores({**KEYS, "ROOTLINE_REPLICA_LAG": "900"})
names, pool = [f"t{n}" for n in range(16)], ThreadPoolExecutor(4)
list(pool.map(lambda name: Chain(c.url, name).grow(2), names))
c.copy()
c.go_back()
list(pool.map(lambda name: Chain(c.url, name).grow(3), names))
c.go_back(0)
for process in c.processes[:2]:
    process.kill()
if not CONTROL:
    list(pool.map(lambda name: c.run("verify", name, "--repair"), names))
code, said = c.run("recover")
assert code == 0 and "gave up" not in said, said
c.go_back()
short = {name: count for name in names if (count := counted(c.url, name)) != 5}
verdict(short, f"`recover` has found no loss, but of 5 nodes {short} are left")
