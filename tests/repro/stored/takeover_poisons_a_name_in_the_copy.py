"""The store goes back to a copy from before a tree was created. A node that was left running makes that name `corrupt` in the copy, for good.

Promise R11, R12 and W1 (docs/operating/deploying.md: "Started again, the nodes serve what the copy holds"). No write is on its way at the restore: the
request comes afterwards.

Cause: ingest/owner.rs runs `note_name` beside the fence, and so before the look at the witness and with none at the descriptor. It writes
`used-names/NAME` into a store that has no `catalog/NAME`, which catalog/used_names.rs takes for a lost descriptor.

Expected: after a restart the tree is unknown, and `PUT` creates it.
--control sends no request after the restore."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
nodes, folder = ["ingest0", "query0", "compact0"], c.dir + "/store"
for name in nodes:
    c.stop(name, signal.SIGTERM)
c.stop("store0")
shutil.copytree(folder, folder + ".copy")
for name in ["store0", *nodes]:
    c.start(name)

must(ingest, "PUT", "/v1/trees/t")
time.sleep(6)
must(ingest, "GET", "/v1/trees/t")
c.stop("store0")
shutil.rmtree(folder)
os.rename(folder + ".copy", folder)
c.start("store0")
if "--control" not in sys.argv:
    print("opening a stream:", call(ingest, "POST", "/v1/trees/t/streams", timeout=20)[:2])
time.sleep(1)
for name in nodes:
    c.stop(name)
for name in nodes:
    c.start(name)

print("the copy has", [key for key in objects(store) if key.endswith("/t")])
described, created = call(query, "GET", "/v1/trees/t"), call(ingest, "PUT", "/v1/trees/t")
print("GET:", *described[:2], "\nPUT:", created[0])
verdict(
    described[0] != 404 or created[0] not in (200, 201),
    f"a tree that the copy never held gives {described[0]}, and creating it {created[0]}",
)
