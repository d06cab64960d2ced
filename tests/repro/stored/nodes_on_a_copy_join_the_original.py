"""The prefix is copied as docs/operating/deploying.md "Copying the whole prefix" says (ingest and compact nodes stopped, query nodes left
running). The original goes on. Later an ingest node is started on the copy, as for a staging cluster or a test of the copy.

Promises: B1 and B6 (an acknowledged append survives and is seen), D1 (each prefix is its own cluster).
Cause: nothing ties a member or a call between nodes to its store. The copy has `members/roster`, so its nodes send heartbeats to the
original's coordinator (cluster/membership/mod.rs `join`, `beat`), which seats them (membership/answer.rs `answer`). The original's
nodes then forward appends to the copy's ingest node (ingest/route.rs `forward`). That has the same tree and incarnation, commits to
the copy, and the client gets 200 with a right receipt. The original never has those nodes, and `verify` calls it sound.
Expected: every append that the original's nodes acknowledge is in the original. The copy's node may exit, or form its own cluster.
--control leaves `members/` out of the copy.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
must(ingest, "PUT", "/v1/trees/t")
root = stream(ingest, "t")
append(ingest, "t", [node(root, None, ("log", "root"))])

for name in ("ingest0", "compact0"):
    c.stop(name, signal.SIGTERM)
time.sleep(3)
for key in objects(store):
    status, data, _ = call(store, "GET", "/rootline/" + key)
    if status == 200 and not ("--control" in sys.argv and key.startswith("members/")):
        assert call(store, "PUT", "/staging/copy/" + key, data)[0] == 200
for name in ("ingest0", "compact0"):
    c.start(name)
time.sleep(5)

other = Node("ingest", "s3://staging/copy", store)
time.sleep(6)
print(
    "the original's members:",
    [member["url"] for member in must(query, "GET", "/v1/status")["members"]],
    "the copy's node:",
    other.url,
)
acknowledged = []
for n in range(40):
    first = stream(ingest, "t")
    append(ingest, "t", [node(first, root, ("log", f"run {n}"))])
    acknowledged.append(first)
other.process.terminate()
other.process.wait()
time.sleep(5)
lost = [id for id in acknowledged if call(query, "GET", f"/v1/trees/t/nodes/{id}/path")[0] == 404]
print("verify:", c.verify("t"))
verdict(
    lost,
    f"{len(lost)} of {len(acknowledged)} appends that the original cluster acknowledged went into the copy, and are lost",
)
