"""The descriptor of a tree's records of copies is damaged, and the operator drops them after their tree, as docs/operating/operating.md says. Later the tree is dropped and
copied into again. If that descriptor is damaged a second time, within about 25 days, its drop ends each node that has seen it.

Promises: no process ends by itself (F8); a damaged descriptor costs only its tree (docs/internals/promises.md).
Cause: `give_up_if_damaged` and `least_version` take the clock's milliseconds for a version above any that a node has seen. But
`begin_to_drop_records` in catalog/lifecycle.rs raises the version by up to 2^32, which is 50 days. About 840 drops pass the clock with no first damage.

Expected: the records are dropped, and the nodes go on. --control does not drop the tree in between.
"""

from rig import *

RECORDS = "t--rootline-copies"
c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/from")
leaf = stream(url, "from")
append(url, "from", [node(leaf, None, ("crash", "disk full"))])


def copy():
    code, said = run("copy-paths", "from", "t", leaf, "--url", url)
    assert code == 0, said


def damage_and_drop_the_records():
    assert call(c.url("store0"), "PUT", f"/rootline/catalog/{RECORDS}", b"damaged")[0] == 200
    assert call(url, "DELETE", f"/v1/trees/{RECORDS}")[0] == 409, "they go only with their tree"
    print(call(url, "DELETE", "/v1/trees/t")[:2])
    status, reply, _ = call(url, "DELETE", f"/v1/trees/{RECORDS}")
    print(status, reply.decode())
    return status


copy()
assert damage_and_drop_the_records() == 200
copy()
if "--control" not in sys.argv:
    must(url, "DELETE", "/v1/trees/t")
    copy()
damage_and_drop_the_records()
verdict(
    wait_for(lambda: not c.alive("query0"), 9),
    "the query node has ended, and says that the store has lost a write",
)
