"""Both copies of a slot are lost. `rootline recover` is killed just after it has ended that partition, is run again, and exits with 0.
Meanwhile another owner's write of a slot is slow. It holds a child of a node that was given up, and is acknowledged afterwards.

Promises B4 and F9, and docs/operating/recovery.md: no append is acknowledged on a lost parent, and the command may be killed and run again.
Cause: crates/engine/admin/src/repair/recover/mod.rs, run_round, calls stop_late_children only if the same process has made the cut.
Expected: the child is refused, or else its path is whole.
--control lets the first run finish."""

from rig_log import reroute
from rig_recovery import *

c = small_cluster(ingest=2)
store, url, NODES = c.url("store0"), c.url("query0"), ("ingest0", "ingest1", "query0")
c.stop("compact0", signal.SIGTERM)
proxy = Proxy(store)
for name in NODES[:2]:
    reroute(c, name, proxy.url)
restart(c, NODES[:2])
must(url, "PUT", "/v1/trees/t?partitions=8")
is_cut, is_sent, may_land = (threading.Event() for _ in range(3))


def slot_of(*nodes):
    before = stored_slots(store)
    append(url, "t", list(nodes))
    return [slot for slot in stored_slots(store) if slot not in before][-1]


def follows_the_cut(method, path):
    if method == "PUT" and path.endswith("/manifest"):
        is_cut.set()
    return is_cut.is_set() and method == "GET" and "/catalog/" in path


def delay_slots(method, path, _):
    if is_slot_write(method, path):
        is_sent.set()
        may_land.wait()


streams = [stream(url, "t") for _ in range(24)]
by_log = {place_of(slot_of(node(first, None, ("log", "root"))))[0]: first for first in streams}
a, b = list(by_log.values())[-2:]
slot = slot_of(node(a + 1, a, ("log", "lost")))
append(url, "t", [node(a + 2, a, ("log", "given up"))])
# The other partitions read on past the gap, so there is only one cut.
for first in set(streams) - {a}:
    append(url, "t", [node(first + 1, first, ("log", "kept"))])
lose(store, slot)

proxy.answer = delay_slots
batch = {"nodes": [node(b + 2, a + 2, ("log", "its child"))]}
sent = ThreadPoolExecutor().submit(final, url, "POST", "/v1/trees/t/nodes", batch, patience=30)
assert is_sent.wait(30)
first_run = Held(store, lambda endpoint: ["recover", *at(endpoint)], follows_the_cut)
if not IS_CONTROL:
    first_run.process.kill()
first_run.end()
do("recover", *at(store))
may_land.set()
status, body, _ = sent.result()
print("the child:", status, body[:200])

restart(c, NODES)
parent, child = path_status(url, "t", a + 2), path_status(url, "t", b + 2)
counts = final(url, "GET", "/v1/trees/t/counts")[0]
verdict(
    status == 200 and child != 200 or counts != 200,
    f"after the second recovery the child got {status}; its parent's path gives {parent}, its own {child}, and counts {counts}",
)
