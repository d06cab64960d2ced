"""A byte of a running ingest node's object under `births/` is damaged. `verify --repair` says that the tree is sound, and after
the next append `verify` calls it damaged again. That repeats for as long as the node runs.

Promise, docs/operating/recovery.md: `--repair` mends a damaged object under `births/`.
Cause: `repair` in crates/engine/admin/src/verify/logs.rs only fences the log. The node's next log has the same birth.
Right: the tree stays sound after its repair. --control damages nothing."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
root = plant(url, "t")
for key in [] if IS_CONTROL else objects(store, "births/"):
    content = bytearray(call(store, "GET", "/rootline/" + key)[1])
    content[7] ^= 1
    put_back(store, {key: bytes(content)})
do("verify", "t", "--repair", *at(store))
append(url, "t", [node(root + 1, root)])
code, said = show("verify", "t", *at(store))
verdict(code, f"after the repair and one append, verify says: {said.splitlines()[0]}")
