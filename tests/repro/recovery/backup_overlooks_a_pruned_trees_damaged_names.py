"""A tree with a named stream is backed up, pruned, and backed up again. One of the backup's two objects for that name is damaged, and
a later run exits with 0 and leaves it so. When the other is damaged too, runs still exit with 0, but no snapshot can be restored,
not even the pruned tree's, which has no use for the name.

Promise: docs/operating/recovery.md says that a run that exits with 0 can be restored, and that one names a damaged object from before a pruning.
Cause: crates/engine/admin/src/backup. `copy_names` goes by the live tree, and a pruned one has no names. `unpruned::read_back` does not read them
either. But every restore copies all the names under the salt.
Right: the run mends a name from its twin, or names the object and exits with 1.
--control does not prune."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
plant(url, "t", ("crash", "boom"), ("pass", "ok"))
must(url, "POST", "/v1/trees/t/streams?name=job")
do("close", "t", "--url", url)
do(*backup(store, "t"))
if not IS_CONTROL:
    prune(url, "t")
    do(*backup(store, "t"))

names = re.findall("<Key>([^<]*/job)</Key>", call(store, "GET", "/backups?list-type=2")[1].decode())
assert len(names) == 2
for key in names:
    assert call(store, "PUT", "/backups/" + key, b"x" * 30)[0] == 200
    saved, _ = show(*backup(store, "t"))
restored, _ = show(*restore(store, "t"))
unpruned, _ = show(*restore(store, "t", "s3://unpruned"), "--before-pruning")
verdict(
    restored or unpruned != saved,
    f"the backup exits with {saved}, and its restores with {restored} and {unpruned}",
)
