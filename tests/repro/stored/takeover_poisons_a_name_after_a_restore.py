"""The store goes back to a copy from before a tree was created, and a writer then opens a stream. The name is `corrupt` from then on: it cannot
be created, read or dropped, also after every node has been restarted.

Promise R12 (docs/operating/deploying.md: "Started again, the nodes serve what the copy holds"). The exceptions in docs/internals/promises.md are requests that were
begun before the restore. This one is sent after it.

Cause: ingest/owner.rs, take_over, runs `note_name` beside the fence and not behind its look at the witness. The fence is refused, but
`used-names/NAME` is written into the copy, and catalog/used_names.rs takes that for the proof of a lost descriptor.

Expected: the tree is unknown, and can be created.
--control sends no request between the restore and the restart."""

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, gateway = c.url("ingest0"), Gateway(c)
gateway.replicate()
must(ingest, "PUT", "/v1/trees/t")
append(ingest, "t", [node(stream(ingest, "t"), None, ("log", "lost"))])
must(ingest, "GET", "/v1/trees/t")
gateway.store = gateway.replica
if "--control" not in sys.argv:
    with ThreadPoolExecutor(8) as pool:
        opened = pool.map(lambda _: call(ingest, "POST", "/v1/trees/t/streams", timeout=8)[0], range(8))
    print("streams after the restore:", list(opened))
time.sleep(1)
gateway.restart_nodes()

print("the copy has", [key for key in objects(gateway.store) if key.startswith(("catalog", "used", "trees"))])
replies = {method: call(ingest, method, "/v1/trees/t")[:2] for method in ("GET", "DELETE", "PUT")}
print(replies)
verdict(replies["PUT"][0] != 200, f"creating a tree that the copy never had gives {replies['PUT'][0]}")
