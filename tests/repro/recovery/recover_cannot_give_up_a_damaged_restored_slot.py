"""A restored tree has its unmerged slots in its folder, and one of them is damaged at its start. Calls get `corrupt`, and say that
`rootline recover` gives up the appends from there on. That exits with 1 each time.

Promise R8: an append is lost if each copy is absent or damaged, and `recover` makes the tree serve again.
Cause: crates/engine/storage/src/partition/follow.rs, `prove_up_to_a_hole`, takes a missing slot of a folder for the end, but passes the
error of a damaged one on. So the recovery fails before it has a plan.
Right: the recovery sets the slot aside, and the nodes before it are served.
--control deletes the slot instead."""

from rig_recovery import *

c = small_cluster()
store, url, place = c.url("store0"), c.url("query0"), LIVE + "/new"
c.signal("compact0", signal.SIGSTOP)
root = plant(url, "t")
append(url, "t", [node(root + 1, root, ("log", "damaged"))])
do(*backup(store, "t"))
do(*restore(store, "t", place))

path = "/rootline/" + receipts(store, "new/")[-1]
content = call(store, "GET", path)[1]
if IS_CONTROL:
    assert call(store, "DELETE", path)[0] == 204
else:
    assert call(store, "PUT", path, bytes([content[0] ^ 1]) + content[1:])[0] == 200

assert show("verify", "t", "--repair", *at(store, place))[0] == 1
codes = [show("recover", *at(store, place))[0] for _ in range(2)]
status = final(Node("query", place, store).url, "GET", "/v1/trees/t/counts")[0]
verdict(codes[-1] or status != 200, f"two recoveries exit with {codes}, and counts get {status}")
