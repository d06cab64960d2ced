"""The loss of one long-merged fence makes earlier `since` tokens final errors, and stops a query node that had the tree open.

Promise R14, docs/internals/promises.md, "A store that loses one object": for "a fence that was merged", what happens is "Nothing, unless the owner that it
replaced is still stalled". That owner is dead here. X6: any node takes a token while the tree lives. `verify` finds nothing wrong.

Cause: lsm/continuity.rs, merged_epoch_before, finds an old slot's epoch from the next object in log/, on the ground that fences stay for good.
Without the fence it finds another epoch or none. query/across/token.rs then refuses the token as one that a restore has lost, and
Partition::continues takes the sound manifest for another history, so read_manifest stops the node.

Expected: the token gives the two later nodes, and no node stops.
--control deletes nothing."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
since = must(query, "GET", "/v1/trees/t/events")["since"]
append(ingest, "t", [node(a + 1, a, ("log", "before the takeover"))])
c.stop("ingest0")
c.start("ingest0")
append(ingest, "t", [node(a + 2, a + 1, ("log", "after it"))])
fences = lambda: receipts(store)
collect_logs(c)
assert len(fences()) == 2
print("the fences:", {key: objects(store, "trees/")[key] for key in fences()})
if "--control" not in sys.argv:
    call(store, "DELETE", "/rootline/" + fences()[1])

print("a count at the query node that had the tree open:", *call(query, "GET", "/v1/trees/t/counts")[:2])
time.sleep(1)
has_stopped = not c.alive("query0")
if has_stopped:
    print("it has stopped:", open(c.dir + "/logs/query-0.log").read().strip().splitlines()[-1][:200])
    c.start("query0")
status, body, _ = call(query, "GET", f"/v1/trees/t/events?since={since}")
print("the token:", status, body[:260].decode())
print("verify:", c.verify("t"))
verdict(
    has_stopped or status != 200 or len(json.loads(body)["nodes"]) != 2,
    f"after the loss of a merged fence a token gets {status}" + ", and a query node stopped" * has_stopped,
)
