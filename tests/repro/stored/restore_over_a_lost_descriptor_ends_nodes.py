"""The descriptor of a tree that has once gained partitions is lost, and calls get `corrupt`. The operator restores the tree, as the manual
says. Each node that has the tree open then exits, and so stops serving all other trees too.

Promises: R8 (a restore may run beside a live cluster), F8, and docs/operating/operating.md: "Put the descriptor back, or restore the tree".
Cause: backup/restore.rs `publish` counts the descriptor's versions from 1 again. catalog/directory.rs `read` takes a version below one that
it has seen for a store that has gone back. The drop of a damaged descriptor avoids this by taking the time as its version.
Expected: every node serves the restored tree.
--control does not grow the tree, so that both descriptors have version 1.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
places = ("--store", "s3://rootline", "--endpoint", store, "--backups", "s3://backups")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
if "--control" not in sys.argv:
    must(ingest, "PUT", "/v1/trees/t?partitions=2")
first = stream(ingest, "t")
append(ingest, "t", [node(first, None, ("log", "x"))])
paths = lambda: [call(url, "GET", f"/v1/trees/t/nodes/{first}/path")[0] for url in (ingest, query)]
assert paths() == [200, 200]
assert run("backup", "t", *places)[0] == 0

call(store, "DELETE", "/rootline/catalog/t")
assert wait_for(lambda: paths() == [500, 500], 20)
assert all(map(c.alive, c.procs))
restored = run("restore", "t", *places)
print("restore:", restored)
assert restored[0] == 0
served = wait_for(lambda: paths() == [200, 200], 10)
ended = [name for name in c.procs if not c.alive(name)]
verdict(ended or not served, f"the restore ends {ended}")
