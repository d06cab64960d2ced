"""A manifest that is lost after `recover` is rebuilt with the pieces that `recover` gave up. The tree is `corrupt` again.

After a failover, `recover` gives up two orphans, and the tree is sound.
Before that partition gets another append, the store loses its manifest, and nothing else. The nodes rebuild it from the logs,
which still hold the orphans. Questions across the tree get `corrupt`, `verify --repair` says to restore a backup, and only a
second `recover` helps, which ends all streams again. The window is `--replica-lag`, 15 minutes by default.

Promise: a lost manifest is rebuilt if the logs hold everything (F8), and what `recover` gave up stays out (R16, J2).

Cause: `manifest_by_receipts` in admin/src/repair/mend/manifests.rs leaves the last epoch open. The cut is recorded only in the
manifest: a recovery with no survivors writes no epoch, and its void is passed over (`is_a_repairs_void`).

Expected: the rebuilt partition ends where `recover` has cut it.
--control appends to both partitions before the manifest is lost."""

# Open: a rebuilt manifest has the pieces that a recovery gave up
import rig_core
from rig_core import *


class LaggingGateway(Gateway):
    def __init__(self, c):
        for name in c.names("ingest") + c.names("compact"):
            c.procs[name]["env"]["ROOTLINE_REPLICA_LAG"] = "900"
        super().__init__(c)


rig_core.Gateway = LaggingGateway
s = late_orphan(has_parent=False)
s.gateway.restart_nodes()
assert after_recovery(s, s.first_id + 1) == "unknown_node"
store, query = s.gateway.store, s.c.url("query0")
for _ in range(4 if "--control" in sys.argv else 0):
    append(s.url, "t", [node(stream(s.url, "t"), s.first_id, ("log", "later"))])
assert s.c.verify("t", store)[0] == 0
for name in s.gateway.nodes:
    s.c.stop(name)
stray = next(key for key in objects(store, "trees/") if "/strays/" in key)
assert call(store, "DELETE", "/rootline/" + re.sub(r"strays/(\d+).*", r"\1/manifest", stray))[0] == 204
s.gateway.restart_nodes()
print(*run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", store))
path, counts = path_of(query, s.first_id + 1), outcome(final(query, "GET", "/v1/trees/t/counts"))
verdict(
    (path, counts) != ("unknown_node", "200"),
    f"after the loss of one manifest, a node that `recover` gave up is {path}, and counts get {counts}",
)
