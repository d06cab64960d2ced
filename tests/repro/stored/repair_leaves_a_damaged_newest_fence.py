"""One bit of a log's newest fence flips after that was merged. `verify --repair` leaves it as it is, and no backup of the tree can be made any more,
although every node is whole. Both advise to put the object back from a backup.

Promise: of a log's merged fences that are damaged, "`--repair` can write only the newest again" (docs/operating/operating.md).

Cause: `repair` in verify/fences.rs writes the fence only if it is absent. A damaged one makes `read_slot` fail, which `repair_logs` passes over.

Expected: the repair and then the backup exit with 0.
--control deletes the fence instead."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("query0"), c.url("store0")
STORE = ("t", "--store", "s3://rootline", "--endpoint", store)
must(url, "PUT", "/v1/trees/t?partitions=1")
append(url, "t", [node(stream(url, "t"), None, ("log", "boot"))])
assert wait_for(lambda: must(url, "GET", "/v1/trees/t")["merge_lag_s"] == 0, 30)

fence = "/rootline/" + receipts(store)[0]
if "--control" in sys.argv:
    call(store, "DELETE", fence)
else:
    sound = call(store, "GET", fence)[1]
    call(store, "PUT", fence, sound[:-1] + bytes([sound[-1] ^ 1]))
repair, backup = run("verify", *STORE, "--repair"), run("backup", *STORE, "--backups", "s3://backups")
print(repair, backup, sep="\n")
verdict(repair[0] or backup[0], f"the repair exits with {repair[0]}, and the backup with {backup[0]}")
