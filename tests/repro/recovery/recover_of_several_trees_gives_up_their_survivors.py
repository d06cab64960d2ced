"""Three trees each lose one slot, and have later appends of another stream. One `rootline recover` covers them all. It keeps those appends
in one tree, and gives them up in the others, since it finds its own new log damaged.

Promise: `recover` keeps the appends that depend on nothing lost (docs/operating/recovery.md).

Cause: the command gives every tree's recovery a clone of one `Environment`, and so the same seed. Each then draws the same seal, and the
same name for its new log (crates/engine/admin/src/repair/recover/give_up.rs, `write_epoch`). That takes another tree's slot for its own,
since it checks only that the key holds no fence.

Expected: each tree keeps its later nodes.
--control runs the command once for each tree."""

from rig_log import *

TREES = ("red", "green", "blue")
c = small_cluster()
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
c.stop("compact0", signal.SIGTERM)
lost, later = [], {}
for tree in TREES:
    Chain(ingest, tree).grow(2, tree)
    lost.append(stored_slots(store)[-1])
    later[tree] = Chain(ingest, tree).grow(3, tree)
for name in ("ingest0", "query0"):
    c.stop(name)
lose(store, *lost)

for names in [[tree] for tree in TREES] if CONTROL else [[]]:
    code, said = run("recover", *names, "--store", "s3://rootline", "--endpoint", store)
    print(f"recover exits with {code}: {said}")
c.start("query0")
paths = {tree: f"/v1/trees/{tree}/nodes/{chain.first + 2}/path" for tree, chain in later.items()}
bereft = [tree for tree, path in paths.items() if final(query, "GET", path)[0] != 200]
verdict(bereft, f"acknowledged nodes that depend on nothing lost are gone from {bereft}")
