"""Three young trees lose their manifests and receipts, as when one of several stores goes back. One `rootline recover` covers them all, exits
with 0, and says that their nodes are written again from the logs. Only one tree has them. The others give 404 for their own, and count that tree's.

Promises: `recover` keeps the appends that depend on nothing lost (docs/operating/recovery.md), and a tree holds only what was appended to it.

Cause: the command gives every tree's recovery a clone of one `Environment`, and so the same seed. Each then draws the same seal, and the
same name for its new log (crates/engine/admin/src/repair/recover/give_up.rs, `write_epoch`). That takes another tree's slot for its own,
since it checks only that the key holds no fence.

Expected: each tree has its own nodes, and no other tree's.
--control runs the command once for each tree."""

from rig_log import *

TREES = ("red", "green", "blue")
c = small_cluster()
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
c.stop("compact0", signal.SIGTERM)
chains = {tree: Chain(ingest, tree).grow(3, tree) for tree in TREES}
time.sleep(2)  # Until the descriptors say that the partitions are written.
for name in ("ingest0", "query0"):
    c.stop(name)
for key in objects(store, "trees/"):
    if key.endswith("/manifest") or is_folder_slot(key):
        assert call(store, "DELETE", "/rootline/" + key)[0] == 204

for names in [[tree] for tree in TREES] if CONTROL else [[]]:
    code, said = run("recover", *names, "--store", "s3://rootline", "--endpoint", store)
    print(f"recover exits with {code}: {said}")
c.start("query0")
wrong, roots = [], {str(chain.first): tree for tree, chain in chains.items()}
for tree, chain in chains.items():
    status = final(query, "GET", f"/v1/trees/{tree}/nodes/{chain.first + 2}/path")[0]
    groups = json.loads(final(query, "GET", f"/v1/trees/{tree}/counts?kinds=log")[1]).get("groups", [])
    sources = [roots.get(group["first"]) for group in groups]
    if status != 200 or sources != [tree]:
        wrong.append(f"{tree} gives {status} for its last node, and counts the events of {sources}")
verdict(wrong, "; ".join(wrong))
