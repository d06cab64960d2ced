"""The store fails over to a replica that lags by 6 s, while a commit is on its way whose parent, in another partition, the replica lacks.

Promise R12 (the tree stays sound), X1 (no node without its ancestors), B4. 0.7.0 left the child out by itself.

Cause: the late slot vouches for the lost one, so the replica has the same bytes as a store that has lost an acknowledged slot.

Expected: the child is absent, or its path can be read; `verify` finds the tree sound. That must be so after `rootline recover`.
--control lets the commit land just before the failover."""

# Open: A commit that reaches a replica without the slot before it leaves the tree `corrupt` until `rootline recover`.

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
c.stop("compact0", signal.SIGTERM)
must(ingest, "PUT", "/v1/trees/t?partitions=2")
a, b = stream(ingest, "t"), stream(ingest, "t")  # in two partitions
append(ingest, "t", [node(a, None, ("log", "root"))])
gateway.replicate()
append(ingest, "t", [node(a + 1, a, ("log", "lost"))])
time.sleep(6)
gateway.holds = lambda method, path: is_slot_write(method, path)
child = ThreadPoolExecutor().submit(
    call, ingest, "POST", "/v1/trees/t/nodes", {"nodes": [node(b, a + 1, ("crash", "child"))]}
)
gateway.fail_over(lands_before="--control" in sys.argv)
print("the child's append:", child.result()[0])
gateway.restart_nodes()

path, counts = call(query, "GET", f"/v1/trees/t/nodes/{b}/path"), call(query, "GET", "/v1/trees/t/counts")
code, said = c.verify("t", gateway.store)
print(
    f"its path: {path[0]} {path[1][:170]}\ncounts: {counts[0]} {counts[1][:300]}\nverify exits {code}: {said[-200:]!r}"
)
assert counts[0] != 200 or json.loads(counts[1])["total"] == 1, "the child counts without its parent"
gateway.recover(events=1)
verdict(
    path[0] not in (200, 404) or code,
    f"after the restart the child's path gives {path[0]}, and verify exits {code}",
)
