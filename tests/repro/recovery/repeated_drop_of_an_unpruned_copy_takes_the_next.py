"""A policy has pruned a tree. In another store an operator restores it with `--before-pruning`, drops that copy, and restores the last
snapshot. A repeat of the drop, with the first copy's incarnation and revision, then gets 200 and drops the second.

Promise W2: a drop that names its incarnation never drops a successor. docs/guides/retention.md gives 404 for another tree of the name.
Cause: crates/engine/base/src/format/descriptor.rs, `restore_as`, disowns the incarnations from before a pruning only if the restored tree gets
another id than the backup's. Here both copies keep theirs, so `is_or_was` takes the first for the second's past. The revision does not
help, since the second has the first's among its own, and a policy's pruning is no conflict for a drop.
Right: the repeat gets 404, and the tree stays.
--control does not repeat the drop."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
plant(url, "t", ("crash", "lost write"), ("pass", ""))
unpruned = must(url, "GET", "/v1/trees/t/incarnation")["incarnation"]
c.stop("compact0", signal.SIGTERM)
do("retain", "t", "--after", "1s", "--keep", "crash", "--url", url)
do(*backup(store, "t"))
c.start("compact0")
assert wait_for(lambda: must(url, "GET", "/v1/trees/t/incarnation")["incarnation"] != unpruned, 120)
do(*backup(store, "t"))

do(*restore(store, "t"), "--before-pruning")
other = Node("ingest", RESTORED, store).url
drop = "/v1/trees/t?incarnation={incarnation}&revision={revision}".format_map(
    must(other, "GET", "/v1/trees/t/incarnation")
)
must(other, "DELETE", drop)
do(*restore(store, "t"))
status = None if IS_CONTROL else final(other, "DELETE", drop)[0]
verdict(
    must(other, "GET", "/v1/trees")["trees"] != ["t"],
    f"the repeated drop gets {status}, and the tree that was restored after it is gone",
)
