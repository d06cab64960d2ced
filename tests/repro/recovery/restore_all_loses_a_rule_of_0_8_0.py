"""Under 0.8.0 a project gets a rule, is backed up, drops that night's tree, and gets a second rule. The cluster is upgraded, and the new
`backup --all` exits with 0. `restore --all` into an empty store also does, but leaves the second rule out. So one bug shows as two.

Promises R4 and T8: a backup includes its project's rules. The changelog says that `restore` leaves out no rule in silence.
Cause: crates/engine/base/src/format/project.rs, `merge`: rules of format 8 have the order 0 for good, also in a record of format 9, and of two
lists for one scope the one that is there stays. So the first tree in the alphabet decides, which is the dropped one with the oldest backup.
Right: the restored tree has both rules. The old records' versions tell which list is the later.
--control upgrades before it adds the second rule."""

# Needs: RELEASE_0_8_0

import rig
from rig_recovery import *

rig.BIN = os.environ["RELEASE_0_8_0"]
c = small_cluster()
store, url = c.url("store0"), c.url("query0")


def upgrade():
    rig.BIN = BIN
    for name in nodes_of(c):
        c.procs[name]["command"][0] = BIN
    restart(c, nodes_of(c))


def bugs(url):
    return sorted(bug["text"] for bug in must(url, "GET", "/v1/trees/raft-2/bugs")["bugs"])


plant(url, "raft-1")
do("rules", "raft-1", "--mask", "alpha|beta", "--url", url)
do(*backup(store, "--all"))
do("drop", "raft-1", "--yes", "--url", url)
plant(url, "raft-2", ("crash", "lost a write of bob"), ("crash", "lost a write of eve"))
if IS_CONTROL:
    upgrade()
do("rules", "raft-2", "--mask", "bob|eve", "--url", url)
do(*backup(store, "--all"))
if not IS_CONTROL:
    upgrade()

do(*backup(store, "--all"))
do(*restore(store, "--all"))
live, restored = bugs(url), bugs(Node("query", RESTORED, store).url)
verdict(restored != live, f"the live tree has the bugs {live}, and the restored one {restored}")
