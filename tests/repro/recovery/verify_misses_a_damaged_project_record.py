"""One of the two copies of a project's record has a flipped bit. The other is whole.

Promises R6 and R7: `verify` names each damaged object and exits with 1, and `--repair` writes a record that repeats others again.
Cause: crates/engine/src/verify/records.rs, flaws, never reads `projects/`. crates/engine/src/project.rs, load, fails if either copy does.
Expected: after `verify --repair`, the bugs answer and the tree can be backed up. At the least, `verify` must not call it sound.
--control damages nothing."""

# Open: verify misses a damaged project record

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
plant(url, "raft", ("crash", "no quorum for bob"))
must(url, "PUT", "/v1/trees/raft/project/rules", {"rules": [{"mask": "bob|eve"}]})
if not IS_CONTROL:
    whole = call(store, "GET", "/rootline/projects/raft.copy")[1]
    put_back(store, {"projects/raft.copy": whole[:-1] + bytes([whole[-1] ^ 1])})
verified, _ = show("verify", "raft", "--repair", *at(store))
status = final(url, "GET", "/v1/trees/raft/bugs")[0]
backed_up, _ = show(*backup(store, "raft"))
verdict(
    status != 200 or backed_up != 0,
    f"verify --repair exits with {verified}, and then the bugs give {status} and a backup exits with {backed_up}",
)
