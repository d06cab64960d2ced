"""A nightly `backup --all` covers `raft-1`. That tree is dropped, the project's rules are changed, and the next backup covers `raft-2`.
Then `restore --all` fills an empty store.

Promise R4, and docs/triage.md#projects: a backup includes its project's rules, and a restore adds those that the store lacks.
Cause: crates/engine/src/backup/project.rs. Each tree's backup has its own copy of the rules, with no time. restore_project keeps the
first that it meets, which is that of the first name in the alphabet.
Expected: the restored project has the rules of the last backup, and so `raft-2` has the bugs and marks that it had.
--control keeps `raft-1`, so that the second backup covers it too."""

# Open: restore all brings back old rules

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
CRASHES = ("crash", "no quorum for bob"), ("crash", "no quorum for eve")


def bugs(url):
    found = must(url, "GET", "/v1/trees/raft-2/bugs")["bugs"]
    return sorted((bug["text"], bug["status"]) for bug in found)


plant(url, "raft-1", *CRASHES)
must(url, "PUT", "/v1/trees/raft-1/project/rules", {"rules": [{"mask": "quorum"}]})
do(*backup(store, "--all"))
if not IS_CONTROL:
    do("drop", "raft-1", "--url", url)
plant(url, "raft-2", *CRASHES)
must(url, "PUT", "/v1/trees/raft-2/project/rules", {"rules": [{"mask": "bob|eve"}]})
(bug,) = must(url, "GET", "/v1/trees/raft-2/bugs")["bugs"]
must(url, "PUT", f"/v1/trees/raft-2/bugs/{bug['signature']}/mark?status=known")
do(*backup(store, "--all"))

do(*restore(store, "--all"))
before, after = bugs(url), bugs(Node("ingest", RESTORED, store).url)
verdict(
    after != before,
    f"the restored project has the rules that were replaced: its bugs are {after}, and were {before}",
)
