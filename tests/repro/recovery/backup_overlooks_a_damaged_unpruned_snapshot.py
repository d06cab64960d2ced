"""A backup loses a file of its snapshot from before a pruning, which is the only copy of the removed nodes. The next run exits with 0
and says nothing, so the loss shows only when `restore --before-pruning` fails, perhaps after the bucket's old versions have expired.

Promise: that snapshot stays, and "a run that exits with 0 can be restored" (docs/operating/recovery.md#backup).
Cause: backup/save.rs reads only the new image back, and carries `before_prunings` over unseen.
Right: the run names the lost object.
--control loses nothing."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
shelf = ("--backups", LIVE + "/shelf")
plant(url, "t", ("crash", "boom"), ("pass", "ok"))
do("close", "t", "--url", url)
do("backup", "t", *at(store), *shelf)
sizes = objects(store, "shelf/backups/t/trees/")
lost = max(sizes, key=sizes.get)
prune(url, "t")
do("backup", "t", *at(store), *shelf)
if not IS_CONTROL:
    assert call(store, "DELETE", "/rootline/" + lost)[0] == 204

code, said = show("backup", "t", *at(store), *shelf)
is_silent = code == 0 and len(said.splitlines()) == 1
has_failed, _ = show("restore", "t", "--before-pruning", *at(store, RESTORED), *shelf)
verdict(is_silent and has_failed, "the backup exits with 0, and its unpruned snapshot cannot be restored")
