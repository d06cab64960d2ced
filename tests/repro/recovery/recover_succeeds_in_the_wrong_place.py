"""A tree is corrupt, and the operator runs `rootline recover` with a typo in the prefix.

Promise R9: the exit status says whether damage remains. `backup --all` and `restore --all` fail where they find no tree.
Cause: crates/server/src/recover.rs, run_recover, takes an empty list of trees for success, even in a place that no node has marked.
Expected: the command fails, since that place holds no cluster.
--control gives the right place."""

# Open: recover succeeds in the wrong place

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
slot = gap_in(c, "t")
lose_while_stopped(c, slot)
code, said = show("recover", *at(store, LIVE if IS_CONTROL else LIVE + "/typo"))
status = final(url, "GET", "/v1/trees/t/counts")[0]
verdict(
    code == 0 and status != 200,
    f"recover exits with 0 and says {said!r} in a place with no cluster, and the tree still gives {status}",
)
