"""A tree's descriptor is lost, and the operator gives the tree up as the error and docs/operating/operating.md advise. If that is by deleting `used-names/NAME`, each node that
has the tree open then exits at its next look at the name, so one query of it stops the appends to all other trees.

Promises: no process ends by itself (F8); the loss of a descriptor costs only its tree (docs/internals/promises.md, "A store that loses one object").

Cause: `Catalog::read` takes a descriptor whose version is below the one that it has seen for a store that has gone back, and an absent one has version 0.

Expected: the name is free, and the nodes go on.
--control does not follow the advice."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
store, urls = c.url("store0"), [c.url("query0"), c.url("ingest0")]
for tree in "lost", "other":
    must(urls[0], "PUT", f"/v1/trees/{tree}")
    append(urls[0], tree, [node(stream(urls[0], tree), None, ("log", "before"))])
call(store, "DELETE", "/rootline/catalog/lost")
print(advice := call(urls[0], "GET", "/v1/trees/lost")[1].decode())
if "--control" not in sys.argv:
    if "delete used-names/lost" in advice:
        call(store, "DELETE", "/rootline/used-names/lost")
    else:
        assert "drop it" in advice and run("drop", "lost", "--yes", "--url", urls[0])[0] == 0
        must(urls[0], "PUT", "/v1/trees/lost")
for url in urls:
    print(call(url, "GET", "/v1/trees/lost")[1].decode())
time.sleep(8)
ended = [name for name in c.procs if not c.alive(name)]
verdict(ended, f"these nodes have ended: {ended}")
