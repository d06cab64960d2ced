"""A slot is lost. `recover` is killed before it has given anything up, and the slot is put back, so the tree is whole.
Then the young partition's manifest is lost. `verify --repair` does not rebuild it, and `recover` gives up the nodes of the sound slot.

Promise, docs/operating/recovery.md: a lost manifest is written again from the logs, and a stored node is given up only if it lacks an ancestor or
an earlier node of its stream.
Cause: crates/engine/admin/src/repair/recover/stranded.rs counts every piece of a recovery's epoch as acknowledged, although no manifest or
receipt ever named it. `keep_one_history` then prefers it to the real log, whose pieces have the same times.
Right: all nodes stay.
--control runs no recovery before the slot is put back."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t")
other = stream(url, "t")
append(url, "t", [node(root + 1, root)])
slot = stored_slots(store)[-1]
append(url, "t", [node(root + 2, root + 1)])
append(url, "t", [node(other, root)])
manifest = partition_folder(receipts(store)[0]) + "manifest"
for name in nodes_of(c):
    c.stop(name, signal.SIGTERM)


def is_the_cut(method, path):
    has_set_aside = any("/strays/" in key for key in objects(store, "trees/"))
    return method == "PUT" and path.endswith(manifest) and has_set_aside


copies = lose(store, slot)
if not IS_CONTROL:
    killed = Held(store, lambda endpoint: ["recover", *at(endpoint)], is_the_cut).process
    killed.kill()
    killed.wait()
put_back(store, copies)
assert "gave up" not in do("recover", *at(store))
assert "4 nodes" in do("verify", "t", *at(store))

assert call(store, "DELETE", "/rootline/" + manifest)[0] == 204
show("verify", "t", "--repair", *at(store))
do("recover", *at(store))
c.start("query0")
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != 4, f"every slot is stored, and the recovery has left {nodes} of 4 nodes")
