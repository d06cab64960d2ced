"""An owner is killed between a takeover and its first commit, and the next one acknowledges appends. Then one of two stores goes
back to before both. `recover` runs before any node and finds no loss, but some trees lack those appends, which the log still has.

Promise, docs/reference/limits.md: `recover` takes such a takeover's appends from the logs.
Cause: the first opening has used the number at which the older manifest ends, and `starts_of_written_epochs` in
crates/engine/src/log/search.rs leaves out epochs with no piece. So `add_epochs_from_logs` finds no start at that end.
Right: each tree has all its nodes, or its loss is reported. The control kills the owner before it is asked for anything.
"""

# Open: `recover` silently misses a lost takeover that follows one with no commit
# By hand: the hash of the keys decides which trees are hit

from rig_stripes import *

c = TwoStores({**KEYS, "ROOTLINE_REPLICA_LAG": "900"})
names, pool = [f"t{n}" for n in range(32)], ThreadPoolExecutor(32)
list(pool.map(lambda name: Chain(c.url, name).grow(2), names))
c.copy()
for process in c.processes[:2]:
    process.kill()
writes, swapped = set(), set()


def hold_the_swaps_reply(store):
    def answer(method, path, headers):
        if method == "PUT" and path.endswith("/0/manifest"):
            if path in writes:
                assert call(store, method, path, headers.body, dict(headers))[0] == 200
                swapped.add(path)
                threading.Event().wait()
            writes.add(path)

    return answer


proxies = [Proxy(store, hold_the_swaps_reply(store)) for store in c.stores]
owner = Node("ingest", "s3://rootline", ",".join(proxy.url for proxy in proxies), c.env)
if not CONTROL:
    list(pool.map(lambda name: call(owner.url, "POST", f"/v1/trees/{name}/streams", timeout=4), names))
    assert swapped
owner.process.kill()
c.go_back()
list(pool.map(lambda name: Chain(c.url, name).grow(3), names))
c.go_back(0)
for process in c.processes[:2]:
    process.kill()
code, said = c.run("recover")
c.go_back()
unreported = [name for name in names if f"{name}: its logs have no gap" in said.splitlines()]
short = [name for name in unreported if counted(c.url, name) == 2]
verdict(short, f"`recover` exits with {code} and finds no gap in {short}, but they have 2 of their 5 nodes")
