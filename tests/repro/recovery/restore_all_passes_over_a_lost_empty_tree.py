"""A tree with no appends is backed up beside another, and the backups' bucket loses its `snapshot`.

Promise: `restore --all` exits with 0 only if it has restored every tree that was backed up.
Cause: that object is the tree's whole backup, so nothing is left to show the loss.
Expected: the command restores both trees, or does not exit with 0.
--control loses nothing."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
plant(url, "full")
must(url, "PUT", "/v1/trees/empty")
do(*backup(store, "--all"))
if not IS_CONTROL:
    call(store, "DELETE", "/backups/backups/empty/snapshot")
code, said = show(*restore(store, "--all"))
verdict(code == 0 and "restored empty" not in said, "restore --all exits with 0, and lacks the empty tree")
