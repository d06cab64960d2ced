"""A node notices a failover and leaves its note, but an owner that has started a moment earlier gives a lost id out again.

The store fails over to a replica that lacks the acknowledged node `lost` of a named stream. The ingest and compact nodes die with
it, and a supervisor starts them again. The query node is paused for some seconds. It then notices, writes `rollbacks/last` and
exits. Only after that does the job go on. Its node `other` is saved under the lost id, and a worker's child of `lost` is
acknowledged below `other`. Once the partition has changed hands, the same stream is ended.

Promise: no id is given twice (W3, B4).

Cause: an owner looks for the note when it takes a stream up, and `open_named` does when a job opens its name. Here the owner has
taken the stream up before the note, and the job does not open its name again.

Right result: `other` is refused. --control wakes the query node before the others start."""

# Open: an owner misses a note of a rollback that comes after it has taken a named stream up
from rig_core import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
gateway, url = Gateway(c), c.url("ingest0")
must(url, "PUT", "/v1/trees/t?partitions=1")
named = lambda: int(must(url, "POST", "/v1/trees/t/streams?name=job")["first_id"])
root = named()
append(url, "t", [node(root, None, key="root")])
gateway.replicate()
append(url, "t", [node(root + 1, root, key="lost")])
for _ in range(6):
    assert path_of(c.url("query0"), root + 1) == "200"
    time.sleep(1)


def notice():
    c.signal("query0", signal.SIGCONT)
    has_exited = lambda: (
        call(c.url("query0"), "GET", "/v1/trees/t/counts", timeout=2) and not c.alive("query0")
    )
    assert wait_for(has_exited, 40), "the query node has not noticed"
    assert objects(gateway.store, "rollbacks/"), "it has left no note"
    c.stop("query0")
    c.start("query0", wait=False)


c.signal("query0", signal.SIGSTOP)
c.stop("ingest0")
c.stop("compact0")
gateway.store, began = gateway.replica, time.time()
if "--control" in sys.argv:
    notice()
c.start("compact0", wait=False)
c.start("ingest0")
worker = stream(url, "t")
print(f"a worker has opened a stream {time.time() - began:.1f} s after the failover")
for _ in range(15):
    append(url, "t", [node(root, None, key="root")])
    time.sleep(1)
if "--control" not in sys.argv:
    notice()
time.sleep(10)
other, child = (
    send(url, node(root + 1, root, key="other")),
    send(url, node(worker, root + 1, key="child-of-lost")),
)
print(f"10 s after the note, `other` gets {other} and the child of `lost` gets {child}")
keys = [row["key"] for row in must(url, "GET", f"{NODES}/{worker}/path")["nodes"]] if child == "200" else []
verdict(
    other == "200", f"a node has left its note, yet the lost id is given again; the child's path is {keys}"
)
