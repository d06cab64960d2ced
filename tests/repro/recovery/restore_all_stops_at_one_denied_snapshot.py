"""The backups' bucket denies the object `snapshot` of one tree. `restore --all` then restores no tree at all. It used to restore the others.

Promise, docs/operating/recovery.md: `--all` restores every tree that has a finished backup there. One that fails does not stop the others.
Cause: crates/engine/admin/src/backup/mod.rs, `newest_first`, reads every snapshot first, and ends the command at any error but `corrupt`.
Right: the other trees are restored, and the command names the one that is not.
--control denies nothing."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
for tree in "abc":
    plant(url, tree)
do(*backup(store, "--all"))


def deny(method, path, _):
    if method in ("GET", "HEAD") and path.endswith("/b/snapshot") and not IS_CONTROL:
        return s3_error(403, "AccessDenied", "Access Denied")


show(*restore(Proxy(store, deny).url, "--all"))
missing = [tree for tree in "ac" if run("verify", tree, *at(store, RESTORED))[0]]
verdict(missing, f"the trees {missing} have sound backups, and were not restored")
