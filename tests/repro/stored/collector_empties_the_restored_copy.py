"""Trees are dropped, and 10 s later the store goes back to a copy from before the drops, as in a failover or a hasty undo, under running nodes.

Promises: R11 and R12 (the nodes exit, and "started again, the nodes serve what the copy holds"). The documented exception is a request that
was begun BEFORE the restore. Here the listing and every delete begin after it, and what they delete is whatever the copy holds.
Cause: jobs/collect.rs `empty` sleeps for the grace period, and then lists and deletes until nothing is left, without reading the manifest,
the descriptor or the witness again. store/mod.rs `delete_if_still` asks the witness only after a failure. The node learns of the loss from the
roster a second or two later. A large tree is open to this for as long as it takes to empty.
Expected: the restarted nodes serve every tree of the copy.
--control goes back 1 s after the last drop, so that the nodes have exited before the grace period ends.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
# So that another node is the coordinator, which is the first to notice.
c.stop("compact0", signal.SIGTERM)
c.start("compact0")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
leaves = {}
for tree in "abcdefghijkl":
    must(ingest, "PUT", f"/v1/trees/{tree}?partitions=1")
    f = stream(ingest, tree)
    append(ingest, tree, [node(f + i, f + i - 1 if i else None, ("log", f"line {i}")) for i in range(20)])
    leaves[tree] = f + 19
time.sleep(20)
c.signal("store0", signal.SIGSTOP)
shutil.copytree(c.dir + "/store", c.dir + "/copy")
c.signal("store0", signal.SIGCONT)
time.sleep(5)

began = time.time()
for tree in leaves:
    must(ingest, "DELETE", f"/v1/trees/{tree}")
    time.sleep(0.3)
time.sleep(1 if "--control" in sys.argv else began + 12.9 - time.time())
files = sum("/data/" in key for key in objects(store, "trees/"))
c.stop("store0")
os.rename(c.dir + "/store", c.dir + "/gone")
os.rename(c.dir + "/copy", c.dir + "/store")
c.start("store0")
for name in ("compact0", "ingest0", "query0"):
    wait_for(lambda: not c.alive(name), 15)
print(
    f"{files} data files were still there when the store went back; the copy has had {must(store, 'GET', '/_stats')['deletes']} deletes"
)
for name in ("compact0", "ingest0", "query0"):
    c.stop(name)
    c.start(name)
answers = {tree: call(query, "GET", f"/v1/trees/{tree}/nodes/{leaf}/path") for tree, leaf in leaves.items()}
lost = {tree: body for tree, (status, body, _) in answers.items() if status != 200}
print(*lost.values(), sep="\n")
verdict(lost, f"the collector deleted the data of {len(lost)} of {len(leaves)} trees from the restored copy")
